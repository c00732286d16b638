//! The handle through which a client starts a node and calls it.

use std::ops::Deref;

use kestrel_protocol::{FeedPolicy, ForgetError, HeldProof, RootError, RootStatus};
use kestrel_shred::{BlockId, BlockRef, Lane, PublicKey, Slot};
use kestrel_store::{Reader, Recovery, RecoveryReport, Store};

use crate::block::Block;
use crate::client::block::BlockReader;
use crate::client::block_range::BlockRange;
use crate::client::byte_stream::ByteStream;
use crate::client::command::{Command, LedgerCommand, RootKind};
use crate::client::numbering::{InSlots, blocks_of};
use crate::client::rooted_chain::RootedChain;
use crate::config::Config;
use crate::disk::reads::Reads;
use crate::error::{Error, StartError};
use crate::net::resolver::{TrustedUpstream, Upstream};
use crate::status::Forks;
use crate::transport::Transport;

/// The result of [`Node::set_root`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum RootOutcome {
    /// The block is durably on the rooted chain.
    Rooted,
    /// The node lacks the block or an ancestor, and is fetching it. [`Event::Rooted`] or
    /// [`Event::RootRefused`] follows. A restart forgets the request, unless it is for a start.
    ///
    /// [`Event::Rooted`]: crate::Event::Rooted
    /// [`Event::RootRefused`]: crate::Event::RootRefused
    Fetching,
}

/// A running validator: a [`Transport`], whose calls it has too, and a ledger on disk. Clones refer to the
/// same node, which stops when the last clone is dropped.
///
/// Once the node has stopped, every call fails with [`Error::Stopped`].
#[derive(Clone)]
pub struct Node {
    pub(crate) transport: Transport,
    pub(crate) reads: Reads,
}

impl Deref for Node {
    type Target = Transport;

    fn deref(&self) -> &Transport {
        &self.transport
    }
}

impl From<Node> for Transport {
    fn from(node: Node) -> Self {
        node.transport
    }
}

/// The calls that go through the ledger if there is one.
impl Transport {
    /// The full node that this transport is a part of, or else [`Error::NoLedger`].
    pub fn ledger(&self) -> Result<Node, Error> {
        let reads = self.reads.clone().ok_or(Error::NoLedger)?;
        Ok(Node { transport: self.clone(), reads })
    }

    /// Waits for the block with this id, and asks the peers for it if it does not come by itself.
    ///
    /// Nothing shows that an id was made up, so give the call a deadline. While the slot's leader is unknown, the id
    /// stands in for it. So check the parent and the signer in [`Block::info`] before voting. A full node also
    /// stores the block, and fails as [`Node::await_block`] does.
    pub async fn fetch_block(&self, id: BlockId) -> Result<Block, Error> {
        let block = self.view.by_id(id)?;
        if let Ok(node) = self.ledger() {
            return node.await_block(id).await?.into_block().await;
        }
        self.mailer().call(|reply| Command::FetchBlock(block, reply)).await
    }

    /// The block with this id, if this is a transport without a ledger and has it in memory. No peer is asked.
    #[doc(hidden)]
    pub async fn recall_block(&self, id: BlockId) -> Option<Block> {
        let block = self.view.by_id(id).ok().filter(|_| self.reads.is_none())?;
        self.mailer().call(|reply| Command::RecallBlock(block, reply)).await.ok()?
    }
}

impl Node {
    /// Makes the config's data folder, and fails if there is one already.
    ///
    /// Call it when a disk is set up, and never as a part of starting. A folder that is absent at a start
    /// may be on a disk that is not mounted yet, and the mount would hide what a new one had stored.
    pub fn format(config: &Config) -> Result<(), StartError> {
        let (id, lanes) = (config.cluster.id(), config.cluster.lanes());
        Ok(Store::format_with_lanes(config.disk(), config.folder()?, id, lanes)?)
    }

    /// Fails as a start would, if the config's data folder is damaged or does not fit the config. It changes
    /// nothing, and the node may be running.
    pub fn check_folder(config: &Config) -> Result<(), StartError> {
        crate::open::check(config)
    }

    /// Rebuilds the config's data folder from its segments and its archive.
    /// `progress` is told how many segments have been read, and how many there are.
    ///
    /// Call it on an operator's order, when a start has asked for it. It accepts what is missing as lost.
    pub fn recover(
        config: &Config,
        progress: impl FnMut(usize, usize),
    ) -> Result<RecoveryReport, StartError> {
        Ok(Self::open_recovery(config)?.run(progress)?)
    }

    /// Like [`recover`](Self::recover), but looks for no damage in the history that a sound checkpoint covers,
    /// which would read the whole archive. This is enough to have a folder accept a corrected validator file.
    pub fn recover_quickly(
        config: &Config,
        progress: impl FnMut(usize, usize),
    ) -> Result<RecoveryReport, StartError> {
        let mut recovery = Self::open_recovery(config)?;
        recovery.trust_checkpoint();
        Ok(recovery.run(progress)?)
    }

    fn open_recovery(config: &Config) -> Result<Recovery, StartError> {
        let mut recovery = Recovery::open(config.disk(), config.folder()?)?;
        crate::open::check_cluster(config, recovery.cluster())?;
        crate::open::check_lanes(config, recovery.lanes())?;
        if config.allow_forgetting {
            recovery.expect_forgetting();
        }
        if let Some(history) = &config.history {
            recovery.set_archive(history.archive.clone())?;
            recovery.set_local_limit(history.local_limit_bytes);
        }
        Ok(recovery)
    }

    /// A handle for one lane of the same node, as [`Transport::lane`] gives. Its blocks, forks, rooted chain and
    /// proofs are those of its lane too. A root is always [a cut](Self::set_cut) through all lanes.
    pub fn lane(&self, lane: Lane) -> Result<Self, Error> {
        self.transport.lane(lane)?.ledger()
    }

    /// Waits until the node is ready: it has been given the root since it started, holds every root that it was
    /// given, and has the epoch of the running slot. So first call [`Self::set_root`], or
    /// [`Self::set_last_root`] with `None` if no block is final yet.
    ///
    /// A node may stop being ready, which [`Event::NotReady`](crate::Event::NotReady) and
    /// [`Transport::status`] report.
    pub async fn ready(&self) -> Result<(), Error> {
        self.mailer().call(LedgerCommand::AwaitReady).await
    }

    /// Waits until the node is current: it is [ready](Self::ready), and its root is younger than
    /// [`Config::max_root_age`](crate::Config::max_root_age). No node is current while the chain has halted, so
    /// consensus must not wait for this.
    pub async fn current(&self) -> Result<(), Error> {
        self.mailer().call(LedgerCommand::AwaitCurrent).await
    }

    /// Follows the rooted chain from the slot `from` on, or from the node's [start](Self::start_from) if
    /// that is later: first the blocks that are rooted already, and then each as it is.
    ///
    /// Unlike a subscription, this repeats nothing, and may be read as slowly as the caller likes. The blocks of
    /// different lanes come in no fixed order. It fails with [`Error::BeforeStart`] rather than leave out a
    /// [forgotten](Self::forget_before) block, even if `from` is 0.
    pub fn rooted_chain(&self, from: Slot) -> RootedChain {
        RootedChain::new(self.mailer().clone(), self.view, from)
    }

    /// Follows the bytes of every block that starts to arrive from now on, so that executing it
    /// can start before it is complete.
    ///
    /// Pieces of different slots and versions are interleaved. A version may never be finished, or
    /// may turn out to be invalid, so wait for [`Event::Complete`](crate::Event::Complete) before
    /// you commit any result. If a block completes that the stream could not give whole, because it was
    /// pruned or unreadable first, the stream ends with [`Error::LeftOut`].
    pub async fn follow_bytes(&self) -> Result<ByteStream, Error> {
        self.mailer().call(|reply| LedgerCommand::FollowBytes(self.view, reply)).await
    }

    /// Opens a completed block for reading. Without an `id`, this opens the slot's rooted block, or
    /// else its only completed version.
    ///
    /// # Errors
    /// If the block is not held, [`Error::NotFound`] means that it is not on the rooted chain and
    /// never will be. [`Error::NotYetKnown`] means that the node is not ready, or that its root has
    /// not reached the slot. [`Error::ArchiveDown`] means that the block has moved to the archive,
    /// and may be readable later. [`Error::BeforeStart`] means that the node joined late and has not
    /// filled in that slot, or has forgotten it. [`Error::WrongSlot`] means that `id` is not of `slot`.
    pub async fn block(&self, slot: Slot, id: Option<BlockId>) -> Result<BlockReader, Error> {
        let slot = match id {
            Some(id) => self.view.checked(BlockRef { slot, id })?.slot,
            None => self.view.place(slot)?,
        };
        if let Some(id) = id
            && let Some(reader) = BlockReader::read_lasting(&self.reads, self.lanes(), id).await
        {
            return Ok(reader);
        }
        // This is asked first: a block that was absent before the root moved may be rooted after.
        let standing =
            self.mailer().call(|reply| LedgerCommand::GetStanding(slot, id, reply)).await?;
        BlockReader::open(&self.reads, self.lanes(), slot, id, standing).await
    }

    /// Like [`Self::block`], for a caller that has only the block's id. An id includes its slot.
    pub async fn block_by_id(&self, id: BlockId) -> Result<BlockReader, Error> {
        self.block(id.slot(), Some(id)).await
    }

    /// Reads the rooted blocks from slot `first` to slot `last`, or to the root if that is `None`.
    ///
    /// A range never ends short in silence. If the root has not reached `last`, [`Error::NotYetKnown`] follows the
    /// blocks that are rooted. So it does without `last` if the node is neither ready nor current, since its root may be old.
    /// If the node joined after `first`, the range begins with [`Error::BeforeStart`]. That also comes in place of a
    /// block that is forgotten.
    pub fn blocks(&self, first: Slot, last: Option<Slot>) -> Result<BlockRange, Error> {
        let last = last.map(|slot| self.view.place(slot)).transpose()?;
        let first = self.view.place(first)?;
        Ok(BlockRange::new(self.mailer().clone(), self.reads.clone(), self.lanes(), first, last))
    }

    /// Waits until the block with this id is complete, and opens it for reading. If the trees do
    /// not bring the block, the node fetches it from its peers.
    ///
    /// Nothing shows that an id was made up, so this waits until it is dropped, or until the root has
    /// reached the id's slot. It then fails as [`Self::block`] does. If only another lane's root has reached that slot, it
    /// fails with [`Error::NotYetKnown`] once its own lane has stood still for 10 s of the wait.
    ///
    /// A block that the slot's leader did
    /// not sign never completes; but if the slot has not been opened, the id stands in for the leader. So
    /// check the slot, the parent and the signer in [`BlockReader::info`] before voting. Check the length
    /// too, unless the node has the slot's epoch.
    pub async fn await_block(&self, id: BlockId) -> Result<BlockReader, Error> {
        let block = self.view.by_id(id)?;
        let waited = self.mailer().call(|reply| LedgerCommand::AwaitBlock(block, reply)).await;
        waited.map_err(|it| it.in_slots(self.lanes()))?;
        self.block_by_id(id).await
    }

    /// Opens `slot` under `leader`, and waits for the block that the leader has proposed by its `id`. It
    /// is `None` unless the leader signed the block for that slot and on `parent`, and it is no larger than
    /// its epoch allows. That is all that must be checked of it before executing it and voting.
    ///
    /// It waits and fails as [`Transport::open_slot`] and [`Self::await_block`] do.
    pub async fn await_proposal(
        &self,
        slot: Slot,
        leader: PublicKey,
        parent: Option<BlockRef>,
        id: BlockId,
    ) -> Result<Option<BlockReader>, Error> {
        self.open_slot(slot, leader).await?;
        let wait = |reply| LedgerCommand::AwaitProposal(id.into(), reply);
        if id.slot() != self.view.place(slot)?
            || !self.mailer().call(wait).await.map_err(|it| it.in_slots(self.lanes()))?
        {
            return Ok(None);
        }
        let block = self.block_by_id(id).await?;
        let (info, cluster) = (block.info(), self.cluster().await?);
        // The limit of a forgotten epoch is not known, but its slots are long final.
        let fits = slot < cluster.kept_from() || info.len as usize <= cluster.max_block_bytes(slot);
        let parent = parent.map(|it| self.view.placed(it).in_slots(self.lanes()));
        Ok((info.parent == parent && info.signer == leader && fits).then_some(block))
    }

    /// Like [`Self::set_root`], for a caller that has only the block's id.
    pub async fn set_root_by_id(&self, id: BlockId) -> Result<RootOutcome, Error> {
        self.set_root(id.into()).await
    }

    /// Makes `block` final. Once that is durable, the forks that lost are dropped.
    ///
    /// The node is not ready until it holds the block and its ancestors. Naming a block that is on the
    /// rooted chain already succeeds, and changes nothing.
    pub async fn set_root(&self, block: BlockRef) -> Result<RootOutcome, Error> {
        self.root(vec![Some(block)], RootKind::Plain).await
    }

    /// Makes a *cut* final: one tip for each lane, in order, or `None` for a lane that has no final block yet.
    ///
    /// If any tip is refused, nothing changes. The tips that the node holds are saved at once, so that a crash
    /// leaves all of them or none. A lane whose tip must be fetched follows later, and the node is not ready
    /// until then.
    pub async fn set_cut(&self, cut: &[Option<BlockId>]) -> Result<RootOutcome, Error> {
        self.root(blocks_of(cut), RootKind::Plain).await
    }

    /// Like [`Self::set_last_root`], for a cut.
    pub async fn set_last_cut(&self, cut: &[Option<BlockId>]) -> Result<RootOutcome, Error> {
        self.root(blocks_of(cut), RootKind::Last).await
    }

    /// Like [`Self::start_from`], for a cut. A lane without a tip begins at genesis.
    pub async fn start_from_cut(&self, cut: &[Option<BlockId>]) -> Result<RootOutcome, Error> {
        self.root(blocks_of(cut), RootKind::Start).await
    }

    /// Like [`Self::set_root`], and says too that no later block is known to be final. That takes back the
    /// later roots that the node is still fetching, and so cures a mistyped one.
    ///
    /// If slots follow consensus, only this call makes the node current. Use it for each new decision, in
    /// order, and [`Self::set_root`] for those that your engine replays.
    ///
    /// `None` says that no block is final yet, which a node waits to hear while it is
    /// [`Unconfirmed`](crate::NotReady::Unconfirmed). It changes nothing at a node that has a root.
    pub async fn set_last_root(&self, block: Option<BlockRef>) -> Result<RootOutcome, Error> {
        let lanes = if block.is_some() { 1 } else { self.lanes().count() };
        self.root(vec![block; lanes], RootKind::Last).await
    }

    /// Joins late: makes `block` this node's first root, without fetching the blocks before it.
    /// The node needs [the epochs](Transport::add_epoch) from that of the block's slot on, and no earlier one.
    ///
    /// The node trusts the caller that `block` is final. It is not ready until it has fetched that
    /// block, and must then fetch all later ones, so name a recent block. On a node that already has
    /// a root, this is the same as [`Self::set_root`]. Until the start is held, it survives a restart,
    /// and another call replaces it.
    pub async fn start_from(&self, block: BlockRef) -> Result<RootOutcome, Error> {
        self.root(vec![Some(block)], RootKind::Start).await
    }

    /// Makes a node that joined late fetch the rooted blocks from `slot` on that are before its
    /// start. Their ids vouch for them, so no earlier epoch is needed. It leaves out those that it has forgotten.
    ///
    /// This returns once the request is on disk. The blocks come newest first and cause no events;
    /// [`Status::start`](crate::Status::start) moves back with each.
    pub async fn fill_from(&self, slot: Slot) -> Result<(), Error> {
        self.mailer().call(|reply| LedgerCommand::FillFrom(slot, reply)).await
    }

    /// Deletes the blocks of the slots before `slot`, in all lanes, if [`Config::allow_forgetting`] is set. The root of
    /// some lane must have reached `slot`. Each lane keeps its root and whatever follows that, so a lane that lags may
    /// have more to forget at the next call. Proofs, epochs and the record of signed slots stay. A handle for
    /// [one lane](Self::lane) of several refuses this call.
    ///
    /// The node is then like one that [joined](Self::start_from) at its first kept block, except that it never fetches
    /// the forgotten ones again. This returns once that is durable, and the space comes back in the background. It
    /// works on a full disk. A call that fails with [`Error::DiskFault`] or is dropped may still take effect.
    pub async fn forget_before(&self, slot: Slot) -> Result<(), Error> {
        if self.view.only.is_some() && !self.view.lanes.is_one() {
            return Err(ForgetError::OneLane.into());
        }
        self.mailer().call(|reply| LedgerCommand::ForgetBefore(slot, reply)).await
    }

    /// Replaces [`Config::feed`] until the node stops. The followers that are still allowed keep their feeds.
    pub async fn set_feed_policy(&self, policy: FeedPolicy) -> Result<(), Error> {
        self.mailer().call(|reply| LedgerCommand::SetFeedPolicy(policy, reply)).await
    }

    /// Replaces [`Config::upstreams`] and [`Config::trusted_upstreams`] until the node stops. An upstream that is named
    /// just as before keeps feeding the node. The roots and epochs that a removed one has given stand.
    pub async fn set_upstreams(
        &self,
        upstreams: Vec<Upstream>,
        trusted: Vec<TrustedUpstream>,
    ) -> Result<(), Error> {
        self.mailer().call(|reply| LedgerCommand::SetUpstreams(upstreams, trusted, reply)).await
    }

    async fn root(&self, cut: Vec<Option<BlockRef>>, kind: RootKind) -> Result<RootOutcome, Error> {
        let cut = cut.into_iter().map(|tip| Some(self.view.placed(tip?))).collect();
        self.root_places(cut, kind).await.map_err(|it| it.in_slots(self.lanes()))
    }

    async fn root_places(
        &self,
        mut cut: Vec<Option<BlockRef>>,
        kind: RootKind,
    ) -> Result<RootOutcome, Error> {
        let (status, writes) = loop {
            match self.mailer().call(|reply| LedgerCommand::SetRoot(cut.clone(), kind, reply)).await
            {
                // The protocol remembers only the end of each chain, and the store has the rest.
                Err(refusal @ Error::Root(RootError::Backwards { asked, .. })) => {
                    let is_final = self.reads.start(move |it| is_known_ancestor(it, asked)).await?;
                    is_final.then_some(()).ok_or(refusal)?;
                    cut[usize::from(self.lanes().lane_of(asked.slot).0)] = None;
                }
                answer => break answer?,
            }
        };
        for write in writes {
            write.await?;
        }
        Ok(if status == RootStatus::Fetching { RootOutcome::Fetching } else { RootOutcome::Rooted })
    }

    /// Makes the node fetch this version of a slot from its peers, without rooting it. This returns
    /// at once, and [`Event::Complete`](crate::Event::Complete) follows if the block is found.
    /// A restart forgets the request.
    pub async fn fetch(&self, block: BlockRef) -> Result<(), Error> {
        let block = self.view.checked(block)?;
        self.mailer().call(|reply| LedgerCommand::Fetch(block, reply)).await
    }

    /// The root, and the completed blocks above it.
    pub async fn forks(&self) -> Result<Forks, Error> {
        let lane = self.view.lane()?;
        let mut forks = self.mailer().call(|reply| LedgerCommand::GetForks(lane, reply)).await?;
        forks.root.renumber(self.lanes());
        forks.blocks.iter_mut().for_each(|fork| fork.info.renumber(self.lanes()));
        Ok(forks)
    }

    /// The proofs of equivocation for up to `limit` slots, from the slot `from` on, in order. A slot has more
    /// than one only if its leader was unknown. Each says whether its signer is known by now to have led its slot.
    /// If one is damaged on disk, this fails with [`Error::DamagedProof`] until a peer has sent it again.
    pub async fn proofs(&self, from: Slot, limit: usize) -> Result<Vec<HeldProof>, Error> {
        let (proofs, damaged) = self.sound_proofs(from, limit).await?;
        damaged.map_or(Ok(proofs), |slot| Err(Error::DamagedProof(slot)))
    }

    /// The same, but it passes over the damaged proofs, and gives the slot of the first.
    pub async fn sound_proofs(
        &self,
        from: Slot,
        limit: usize,
    ) -> Result<(Vec<HeldProof>, Option<Slot>), Error> {
        let (cluster, view, lanes) =
            (self.mailer().call(Command::GetCluster).await?, self.view, self.lanes());
        let read = self.reads.start(move |reader| {
            let (mut held, mut damaged) = (reader.proofs(), None);
            held.retain(|proof| {
                lanes.slot_of(proof.0) >= from && view.shows(lanes.lane_of(proof.0))
            });
            let mut read =
                |&(slot, signer): &_| {
                    let proof = reader.read_proof(slot, signer).transpose();
                    damaged = damaged.or(proof.is_none().then_some(slot));
                    Some(proof?.map(|it| {
                        HeldProof::new(it, &cluster, &mut reader.clone()).in_slots(lanes)
                    }))
                };
            let slots = held
                .chunk_by(|a, b| lanes.slot_of(a.0) == lanes.slot_of(b.0))
                .map(|it| Vec::from_iter(it.iter().filter_map(&mut read)));
            let proofs = slots.filter(|it| !it.is_empty()).take(limit).flatten();
            let proofs = proofs.collect::<Result<_, _>>()?;
            Ok((proofs, damaged.in_slots(lanes)))
        });
        read.await
    }
}

/// Of the forgotten blocks, only the last of each lane is still known, as the parent of the first that is kept.
fn is_known_ancestor(reader: &Reader, block: BlockRef) -> Result<bool, Error> {
    let start = || reader.start(reader.lanes().lane_of(block.slot));
    Ok(reader.rooted(block.slot)?.is_some_and(|info| info.block == block)
        || reader.has_forgotten(block.slot) && start().is_some_and(|it| it.parent == Some(block)))
}
