//! The calls that need no ledger. A [`Node`](crate::Node) has them too.

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use kestrel_protocol::{
    BadCluster, Cluster, EpochSpec, PeerTable, PeersTime, RootError, SignerFault, Topic,
};
use kestrel_shred::{BlockId, BlockRef, Lane, Lanes, PublicKey, Slot};
use tokio::sync::watch;

use crate::client::command::Command;
use crate::client::deliveries::Deliveries;
use crate::client::epoch_check::EpochCheck;
use crate::client::mailbox::{Mailer, StopOnDrop};
use crate::client::numbering::{InSlots, View, blocks_of};
use crate::client::publisher::Publisher;
use crate::client::replay::Resume;
use crate::client::subscription::Subscription;
use crate::client::votes::Votes;
use crate::config::Config;
use crate::disk::reads::Reads;
use crate::error::Error;
use crate::open::warn_of_bad_entries;
use crate::quic::Dock;
use crate::serving::BlockRequests;
use crate::signer::Signer;
use crate::stats::Stats;
use crate::status::Status;
use crate::takeover::HostKeys;

/// The part of a validator that sends and receives blocks and votes. It runs [alone](Self::start), or inside a [`Node`](crate::Node).
/// Clones refer to the same one, which stops when the last clone is dropped.
///
/// Where a call says that it waits for the disk, a transport without a ledger does not, and forgets at a restart.
///
/// Once it has stopped, every call fails with [`Error::Stopped`].
#[derive(Clone)]
pub struct Transport {
    pub(crate) key: PublicKey,
    pub(crate) host: Arc<HostKeys>,
    pub(crate) view: View,
    pub(crate) signer: Option<Arc<dyn Signer>>,
    pub(crate) address: watch::Receiver<SocketAddr>,
    pub(crate) stop_on_drop: Arc<StopOnDrop>,
    /// The way to the store, if there is a ledger.
    pub(crate) reads: Option<Reads>,
    /// This channel closes when all the node's threads have ended.
    pub(crate) running: watch::Receiver<()>,
    /// It has this unless it runs in a rig, with no socket.
    pub(crate) quic: Option<Arc<Dock>>,
}

impl Transport {
    pub(crate) fn new(
        config: &Config,
        host: Arc<HostKeys>,
        address: watch::Receiver<SocketAddr>,
        mailer: Mailer,
        reads: Option<Reads>,
        running: watch::Receiver<()>,
    ) -> Self {
        let (view, signer) = (View::of_all(config.cluster.lanes()), config.signer.clone());
        let stop_on_drop = Arc::new(StopOnDrop(mailer));
        let key = host.validator.key;
        Self { key, host, view, signer, address, stop_on_drop, reads, running, quic: None }
    }

    /// How many lanes the cluster has.
    pub fn lanes(&self) -> Lanes {
        self.view.lanes
    }

    /// A handle for one lane of the same node. With several lanes, each call that names a slot needs one.
    /// Its events, status and cluster are those of its lane.
    pub fn lane(&self, lane: Lane) -> Result<Self, Error> {
        Ok(Self { view: self.view.of_lane(lane)?, ..self.clone() })
    }

    /// Stops the node. When this returns its writes are done, and its folder and port are free.
    ///
    /// The stop itself makes one more write, of the witnesses of unfinished blocks, and waits only a
    /// second for that. On a slower disk the folder stays locked until that write ends, and
    /// [`Node::start`](crate::Node::start) waits for it.
    pub async fn shutdown(&self) {
        self.mailer().send_now(Command::Stop);
        self.stopped().await;
    }

    /// Waits until the node has stopped: it was shut down, or one of its threads panicked.
    pub async fn stopped(&self) {
        let _closed = self.running.clone().changed().await;
    }

    /// This validator's key, also while the node [stands by](Status::stands_by).
    pub fn key(&self) -> PublicKey {
        self.key
    }

    /// The address to which the node's UDP socket is bound.
    pub fn address(&self) -> SocketAddr {
        *self.address.borrow()
    }

    /// Starts `slot` at this node and names its leader, in a cluster whose slots follow consensus.
    ///
    /// Call it at every node as its engine enters each view. Slots may be skipped, any time apart,
    /// and opened in any order. The shreds that came before the call are handled now, and blocks of the
    /// slot that another key signed are voided, except for the named roots and their known ancestors.
    /// Only opened slots are ever reported missing. A restart
    /// forgets what was opened. A slot that the root has passed may be looked up on disk, so that
    /// can fail with [`Error::Damaged`] or [`Error::ArchiveDown`]: call again later.
    pub async fn open_slot(&self, slot: Slot, leader: PublicKey) -> Result<(), Error> {
        self.open_place(self.view.place(slot)?, leader)
            .await
            .map_err(|it| it.in_slots(self.lanes()))
    }

    async fn open_place(&self, slot: Slot, leader: PublicKey) -> Result<(), Error> {
        let open = |stored| {
            self.mailer().call(move |reply| Command::OpenSlot(slot, leader, stored, reply))
        };
        if open(None).await? {
            return Ok(());
        }
        let stored = self.reads()?.start(move |it| Ok(it.lane_chain(slot, 1)?.pop())).await?;
        open(Some(stored.ok_or(Error::NotYetKnown(slot))?)).await.map(drop)
    }

    /// Promises that this validator has never signed `lowest` or any later slot. The node then signs no
    /// earlier slot, ever. The call returns once that is on disk, and a lower value than an earlier
    /// call gave changes nothing. A block of an earlier slot that has been begun, and is not fully
    /// signed yet, is given up.
    ///
    /// A node does not lead until it has been told this, **after every start**, since it cannot tell whether
    /// its disk is an old copy or its clock is behind. Give the slot after the last in which you may have asked
    /// this key to publish, from a record of your own. So 0 is right only for a key that has never signed.
    pub async fn allow_signing_from(&self, lowest: Slot) -> Result<(), Error> {
        self.mailer().call(|reply| Command::AllowSigningFrom(lowest, reply)).await
    }

    /// Says that this node is likely to lead `slot`, so that it has the slot booked now and its block need not wait.
    ///
    /// Only a validator with `books_slots` needs this, and only if its engine names the leaders. Otherwise it does nothing. Call it
    /// a round trip or two before the slot, and no earlier than need be: no other process can sign a slot that this one has booked.
    pub async fn expect_slot(&self, slot: Slot) -> Result<(), Error> {
        let expected = self.mailer().call(|reply| Command::ExpectSlot(slot, reply)).await;
        expected.map_err(|it| it.in_slots(self.lanes()))
    }

    /// Asks the other members for the time during the next 2 s or more, and returns what they have told so far. Call it
    /// again until enough are heard. A floor that is taken from this node's clock alone is false if that is behind.
    pub async fn compare_clocks(&self) -> Result<PeersTime, Error> {
        self.mailer().call(Command::CompareClocks).await
    }

    /// Publishes a whole block, as [`Self::begin_block`] and a [`Publisher`] would.
    pub async fn publish(
        &self,
        slot: Slot,
        parent: Option<BlockRef>,
        bytes: impl Into<Bytes>,
    ) -> Result<BlockRef, Error> {
        let bytes = bytes.into();
        let mut publisher = self.begin_block(slot, parent).await?;
        publisher.append(bytes).await?;
        publisher.finish().await
    }

    /// Like [`Self::publish`], but it returns as soon as the block is [signed](Publisher::sign).
    pub async fn broadcast(
        &self,
        slot: Slot,
        parent: Option<BlockRef>,
        bytes: impl Into<Bytes>,
    ) -> Result<BlockRef, Error> {
        let (bytes, parent) = (bytes.into(), parent.map(|parent| self.view.placed(parent)));
        Publisher::sign_whole(self.mailer(), self.lanes(), self.view.place(slot)?, parent, bytes)
            .await
    }

    /// Begins the block of a slot that this node leads, on `parent`, or on genesis if `None`.
    ///
    /// It may be called up to 1.5 s early; nothing is signed before the slot starts.
    pub async fn begin_block(
        &self,
        slot: Slot,
        parent: Option<BlockRef>,
    ) -> Result<Publisher, Error> {
        let parent = parent.map(|parent| self.view.placed(parent));
        Publisher::begin(self.mailer(), self.lanes(), self.view.place(slot)?, parent).await
    }

    /// Like [`Self::begin_block`], for a block that will have exactly `len` bytes. If that is too many, nothing is signed,
    /// and the slot may be begun again: it fails at once with [`TooLarge`](kestrel_protocol::PublishError::TooLarge), or
    /// when its first set is due with [`OverCapacity`](kestrel_protocol::PublishError::OverCapacity). Both say what fits.
    ///
    /// A block that is given more bytes, or ends with fewer, fails with [`WrongSize`](kestrel_protocol::PublishError::WrongSize).
    pub async fn begin_block_of_size(
        &self,
        slot: Slot,
        parent: Option<BlockRef>,
        len: usize,
    ) -> Result<Publisher, Error> {
        self.begin_block(slot, parent).await?.state_size(len).await
    }

    /// Reads each block that is verified from now on, this node's own included. The blocks come from memory, so
    /// a full node gives them before they are on its disk. They come in any order of slots, and a leader that
    /// equivocates can have several in one slot.
    ///
    /// A reader that falls [`memory_bytes`](crate::Config::memory_bytes) behind is told which blocks it has missed.
    pub async fn deliveries(&self) -> Result<Deliveries, Error> {
        self.mailer().call(|reply| Command::ReadDeliveries(self.view, reply)).await
    }

    /// Lets peers fetch from your own store the blocks that have left this node's memory. The requests are for
    /// all lanes. Answer each within a second, in any order, with [blocks made from what you kept](crate::Block::from_parts).
    ///
    /// A later call takes this one's place. A full node has its own store, and fails with [`Error::HasLedger`].
    pub async fn block_requests(&self) -> Result<BlockRequests, Error> {
        if self.reads.is_some() {
            return Err(Error::HasLedger);
        }
        self.mailer().call(Command::ServeBlocks).await
    }

    /// Sends a vote to one validator, which may be this one. A *vote* is any message of up to
    /// [`MAX_VOTE_BYTES`](crate::MAX_VOTE_BYTES). It leaves ahead of all shreds.
    ///
    /// It may be lost or overtaken, so send it again if it matters. It cannot be forged, and is
    /// delivered at most once. Only its receiver can read it.
    ///
    /// # Errors
    /// [`Error::Vote`] if it is too long, if either end is not a member, or if this node has spent its share for `to`.
    pub async fn send_vote(
        &self,
        to: PublicKey,
        topic: Topic,
        bytes: impl Into<Bytes>,
    ) -> Result<(), Error> {
        let bytes = bytes.into();
        self.mailer().call(|reply| Command::SendVote(Some(to), topic, bytes, reply)).await
    }

    /// Like [`Self::send_vote`], to every other member of the running epoch. These votes have a share of
    /// their own, so those for single members never hold them up.
    pub async fn send_vote_to_all(
        &self,
        topic: Topic,
        bytes: impl Into<Bytes>,
    ) -> Result<(), Error> {
        let bytes = bytes.into();
        self.mailer().call(|reply| Command::SendVote(None, topic, bytes, reply)).await
    }

    /// Reads the votes of `topic` that arrive from now on. Each of up to 64 readers gets all of its topic.
    ///
    /// A reader keeps 16,384 unread votes, in equal parts for the members, and a vote counts once for each 1,392 bytes.
    /// Beyond its part a sender's oldest votes are dropped, and [`Vote::missed`](crate::Vote::missed) counts them.
    pub async fn votes(&self, topic: Topic) -> Result<Votes, Error> {
        self.mailer().call(|reply| Command::ReadVotes(topic, reply)).await
    }

    /// Subscribes to the node's events. The events about single sets are left out;
    /// [`Node::follow_bytes`](crate::Node::follow_bytes) is for those.
    ///
    /// If `from` is given, the subscription first replays the events of that slot and all later
    /// ones, with no gap before the live events. The latest 2,048 events are replayed exactly.
    /// Older events are reconstructed from the store, slot by slot: each held block as complete,
    /// connected and rooted, as far as it is; each proof; and each decided slot without a block as
    /// missing, which under consensus means those opened since the node started.
    /// Before those come the blocks that were pruned or voided, out of the latest 4,096. A
    /// block before `from` is left out if it was dropped under a root that is before `from` too.
    ///
    /// The replay also has every proof for an earlier slot, and the missing slots that can have been reported after the root
    /// of `from`: those of the 1.5 s before it, or those that were opened behind it. A proof or a missing slot
    /// may be reported twice. A proof that is damaged comes later, once the node has fetched it again.
    ///
    /// Lanes take turns in a replay. A long run of missing slots after a lane's root comes among the live events.
    ///
    /// If `from` is not 0, and the node's start leaves out a rooted block after it, the replay begins with [`Error::BeforeStart`].
    /// So it does from slot 0, if the node has forgotten the start's parent. If that block is in the slot `from` itself, the replay
    /// has only its [`Event::Rooted`](crate::Event::Rooted). To accept a gap, subscribe from the start that the error names.
    /// Any replay ends with that error if the node [forgets](crate::Node::forget_before) a block that it has yet to give.
    ///
    /// A replay needs the ledger. A subscriber that falls 4,096 events behind is cut off with [`Error::Lagged`].
    pub async fn subscribe(&self, from: Option<Slot>) -> Result<Subscription, Error> {
        let has_seen_root = from > Some(Slot(0));
        let places = from.into_iter().flat_map(|slot| self.view.places(slot));
        let from = places
            .map(|from| Resume {
                from,
                has_seen_root,
                has_followed: has_seen_root,
                is_by_slot: true,
            })
            .collect();
        self.mailer().call(|reply| Command::Subscribe(self.view, from, reply)).await
    }

    /// Like [`Self::subscribe`], but replays each lane from its own tip in `cut`. Resume with the last root that
    /// you saw in each lane, and `None` for a lane in which you saw none. Only a cut without any tip accepts a late start, and none
    /// accepts forgotten blocks.
    pub async fn subscribe_from_cut(&self, cut: &[Option<BlockId>]) -> Result<Subscription, Error> {
        let cut = blocks_of(cut);
        RootError::check_cut(self.lanes(), &cut).map_err(|it| it.in_slots(self.lanes()))?;
        let first = |lane: Lane| {
            let tip = cut[usize::from(lane.0)];
            let from = tip.map_or(self.lanes().place(Slot(0), lane), |tip| tip.slot);
            Resume {
                from,
                has_seen_root: tip.is_some(),
                has_followed: cut.iter().any(Option::is_some),
                is_by_slot: false,
            }
        };
        let from = self.view.shown().map(first).collect();
        self.mailer().call(|reply| Command::Subscribe(self.view, from, reply)).await
    }

    /// Subscribes only to the changes of readiness, of currency and of the disk's health, from now on. A burst of
    /// other events cannot cut this subscription off.
    pub async fn subscribe_to_health(&self) -> Result<Subscription, Error> {
        self.mailer().call(Command::SubscribeToHealth).await
    }

    /// Adds a validator set, and returns once it is on disk. Adding one again with a later `last_slot`
    /// extends it, and with any other changes nothing. Epochs may come in any order, and must not overlap.
    /// The validator file must name the last slot of its own set.
    ///
    /// Give each epoch to every node before the one before it ends. Beyond its known epochs a node is not
    /// ready, and takes a block only by its id. A late epoch voids those of them that it rules out, with an event
    /// for each, and is refused if a rooted block contradicts it. After
    /// [`Error::DiskFault`], the node goes on trying to store the epoch. After [`Error::Damaged`] or
    /// [`Error::ArchiveDown`], call again later: a damaged index hides the rooted blocks for now.
    pub async fn add_epoch(&self, spec: EpochSpec) -> Result<(), Error> {
        warn_of_bad_entries(&spec);
        let add = |compared| {
            let spec = spec.clone();
            self.mailer().call(move |reply| Command::AddEpoch { spec, compared, reply })
        };
        let first = match add(Vec::new()).await {
            Err(Error::Epoch(BadCluster::EpochUnchecked(first))) => first,
            answer => return answer,
        };
        let cluster = self.mailer().call(Command::GetCluster).await?;
        let mut check = EpochCheck::new(&cluster, &spec, first)?;
        loop {
            let has_ended;
            (has_ended, check) = self.reads()?.start(|it| Ok((check.step(it)?, check))).await?;
            if has_ended {
                match add(check.compared.clone()).await {
                    Err(Error::Epoch(BadCluster::EpochUnchecked(_))) => {}
                    answer => return answer,
                }
            }
        }
    }

    /// The leaders of the running slot and those after it, `slots` in all and at most 1,024, as far as they are known. Each comes
    /// once, the soonest first. They are those of the handle's [lane](Self::lane), or else of all lanes. Under consensus
    /// there are none until a slot is open.
    pub async fn coming_leaders(&self, slots: usize) -> Result<Vec<PublicKey>, Error> {
        let (running, cluster) = self.mailer().call(Command::GetSchedule).await?;
        if running.is_none() && cluster.schedule().is_opened_by_client() {
            // Until a slot is opened, the chain may be anywhere. Only the clock is known to begin with slot 0.
            return Ok(Vec::new());
        }
        let slots = (running.unwrap_or_default().0..=u64::MAX).take(slots.min(1024)).map(Slot);
        let leaders =
            slots.flat_map(|slot| self.view.places(slot)).filter_map(|it| cluster.signer(it));
        let mut seen = std::collections::HashSet::new();
        Ok(leaders.filter(|&key| seen.insert(key)).copied().collect())
    }

    /// The cluster, with the epochs added so far. It says who leads each slot, and when. With several lanes,
    /// this is the handle's [lane](Cluster::lane), or else lane 0.
    pub async fn cluster(&self) -> Result<Arc<Cluster>, Error> {
        let cluster = self.mailer().call(Command::GetCluster).await?;
        let lane = || cluster.lane(self.view.only.unwrap_or_default()).expect("the lane exists");
        Ok(if self.lanes().is_one() { cluster } else { Arc::new(lane()) })
    }

    /// A snapshot of the node's readiness, root, tip and coming leader slots.
    pub async fn status(&self) -> Result<Status, Error> {
        let (mut status, cluster) =
            self.mailer().call(|reply| Command::GetStatus(self.key, self.view, reply)).await?;
        if self.signer.as_ref().is_some_and(|signer| signer.is_down()) {
            status.signer_fault = Some(SignerFault::Down);
        }
        Ok(status.with_leader_slots(&cluster, self.view))
    }

    /// What the node knows of its peers, and of its own standing as a relay. The call sends no packet. The
    /// packet thread makes the table, with a row for each member, so ask no more than a few times a second.
    pub async fn peers(&self) -> Result<PeerTable, Error> {
        self.mailer().call(Command::GetPeers).await.in_slots(self.lanes())
    }

    /// A snapshot of the node's counters and histograms, for metrics.
    pub async fn stats(&self) -> Result<Stats, Error> {
        self.mailer().call(Command::GetStats).await.in_slots(self.lanes())
    }

    fn reads(&self) -> Result<&Reads, Error> {
        self.reads.as_ref().ok_or(Error::NoLedger)
    }

    pub(crate) fn mailer(&self) -> &Mailer {
        &self.stop_on_drop.0
    }
}
