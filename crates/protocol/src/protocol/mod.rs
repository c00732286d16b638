//! The whole node as one state machine. [`Protocol`] owns the layers, hands each input to them, and passes on what
//! one must tell another.
//!
//! [`on_output`] hands what the broadcast gives out to the ledger and to following, and [`layers`] has the calls that
//! need neither. Each other module follows the input that it is named after.

mod layers;
mod on_clock;
mod on_cut;
mod on_evidence;
mod on_follow;
mod on_leaders;
mod on_message;
mod on_output;
mod on_proof;
mod on_publish;
mod on_readiness;
mod on_root;
mod on_trust;
mod on_write;
mod timers;

use std::mem::take;
use std::sync::Arc;

use kestrel_broadcast::Broadcast;
use kestrel_broadcast::tree::compute::TreeCompute;
use kestrel_follow::{Following, Secrets};
use kestrel_ledger::chain::deadlines::Deadlines;
use kestrel_ledger::chain::finality::Finality;
use kestrel_ledger::chain::forks::{Forks, Trace};
use kestrel_ledger::chain::records::Records;
use kestrel_ledger::chain::write_queue::WriteQueue;
use kestrel_ledger::equivocation::Equivocations;
use kestrel_ledger::equivocation::versions::Versions;
use kestrel_ledger::equivocation::witnesses::WitnessLog;
use kestrel_ledger::io::action::Action;
use kestrel_ledger::io::actions::Actions;
use kestrel_ledger::io::errors::StartError;
use kestrel_ledger::io::storage::{Dropped, Recovered};
use kestrel_ledger::readiness::Readiness;
use kestrel_ledger::sync::mending::Mending;
use kestrel_ledger::sync::status::StatusPoller;
use kestrel_ledger::sync::wants::{Reason, Wants};
use kestrel_link::cluster::Cluster;
use kestrel_link::time::Time;
use kestrel_link::{Identity, Link};
use kestrel_shred::{BlockId, BlockInfo, BlockRef, Lane, PublicKey, Slot};

/// One validator, without sockets, threads, disk or clock.
///
/// Give it packets, ticks, and the results of its writes, queries and signature requests, each with a monotonic
/// time, and tell it of each step of the wall clock by [`set_wall_offset`](Self::set_wall_offset).
/// After each batch, drain [`poll_transmit`](Self::poll_transmit) and
/// [`poll_action`](Self::poll_action), and call [`tick`](Self::tick) again by
/// [`next_deadline`](Self::next_deadline).
pub struct Protocol {
    link: Link,
    broadcast: Broadcast,
    out: Actions,
    /// The blocks that this node has sent and is still writing, each with when its slot was forgotten. They are
    /// those of a few seconds.
    unstored: Vec<(BlockRef, Time)>,
    following: Following,
    write_queue: WriteQueue,
    deadlines: Deadlines,
    forks: Forks,
    finality: Finality,
    records: Records,
    /// Whether the store is extending the chain backwards by a block that it holds.
    is_extending: bool,
    equivocations: Equivocations,
    versions: Versions,
    witnesses: WitnessLog,
    wants: Wants,
    mending: Mending,
    status_poller: StatusPoller,
    /// The lane whose tip went into the latest answer to a poll.
    told_lane: Lane,
    readiness: Readiness,
}

impl Protocol {
    /// Starts a validator from what its store holds.
    pub fn new(
        mut cluster: Arc<Cluster>,
        identity: Identity,
        mut recovered: Recovered,
        compute: Arc<dyn TreeCompute>,
        now: Time,
    ) -> Result<Self, StartError> {
        let holds_blocks = recovered.root().is_some() || !recovered.blocks.is_empty();
        let last_file = recovered.instructions.file_digest.filter(|_| holds_blocks);
        if last_file.is_some_and(|digest| digest != cluster.file_digest) {
            return Err(StartError::OtherLeaders);
        }
        // The simulator's nodes share one cluster for as long as none changes it.
        if !(recovered.epochs.is_empty() && recovered.lost_epochs.is_empty()) {
            let stored = cluster.with_stored_epochs(&recovered.epochs)?;
            cluster = Arc::new(stored.with_lost_epochs(&recovered.lost_epochs)?);
        }
        if recovered.epochs_kept_from > cluster.kept_from() {
            cluster = Arc::new(cluster.keeping_epochs_from(recovered.epochs_kept_from));
        }
        let secrets = Secrets {
            key: identity.keys.transport_key.clone(),
            mac_key: identity.secret("kestrel turbine v4 greetings"),
        };
        let mut link = Link::new(cluster, identity, compute.clone(), now);
        if holds_blocks {
            link.note_earlier_process();
        }
        let mut broadcast = Broadcast::new(&link, compute);
        broadcast.recall_led(recovered.led.clone());
        recovered.blocks.iter().for_each(|&info| broadcast.have(&link, info));
        let mut this = Self {
            following: Following::new(secrets),
            unstored: Vec::new(),
            write_queue: WriteQueue::default(),
            deadlines: Deadlines::new(&link.env, &recovered),
            forks: Forks::new(&recovered, link.env.lanes()),
            finality: Finality::new(link.env.lanes()),
            records: Records::new(&recovered),
            is_extending: false,
            equivocations: Equivocations::default(),
            versions: Versions::new(take(&mut recovered.witnessed)),
            witnesses: WitnessLog::default(),
            wants: Wants::default(),
            mending: Mending::default(),
            told_lane: Lane(0),
            status_poller: StatusPoller::new(&link.env, &mut link.out),
            readiness: Readiness::new(&link.env),
            out: Actions::default(),
            link,
            broadcast,
        };
        this.resume();
        this.recall_proofs(recovered.proofs);
        this.take_outputs();
        Ok(this)
    }

    /// Finishes whatever a crash may have interrupted.
    fn resume(&mut self) {
        self.resume_roots();
        // If the store has lost its note of what was forgotten, the first epoch would seem to govern those slots.
        self.forget_old_epochs();
        self.note_first_known_slot();
        self.records.instructions.file_digest = Some(self.link.env.cluster.file_digest);
        self.void_usurpers(Slot(0)..=Slot(u64::MAX));
        self.want_lacking_parents();
        self.resume_starts();
        self.follow_roots();
    }

    fn want_lacking_parents(&mut self) {
        for parent in self.forks.iter().filter_map(|(info, _)| info.parent) {
            if self.forks.lacks(parent) {
                self.wants.add(parent, Reason::Ancestor);
            }
        }
    }

    /// The next event, write, query or request for a signature.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.out.next_action()
    }

    /// Whether everything is on disk that [`allow_signing_from`](Self::allow_signing_from),
    /// [`start_from`](Self::start_from) and [`fill_from`](Self::fill_from) have been told.
    pub fn has_saved_instructions(&self) -> bool {
        self.records.has_saved_instructions()
    }

    /// Whether a block that the store does not hold may be reported as not existing (D6). Without
    /// an `id`, the question is about any block of `slot`. If this is false, the node must say that
    /// it does not know yet.
    ///
    /// Only the root settles the question. The node holds the whole rooted chain, so it knows about
    /// the slots up to the root, and about the later blocks that lost to the root. Call this before
    /// looking in the store, since the root may move in between. It does not cover the slots before
    /// the node's [`start`](Self::start), which the caller must tell apart.
    pub fn can_deny(&self, now: Time, slot: Slot, id: Option<BlockId>) -> bool {
        let has_lost = |id| self.forks.trace(BlockRef { slot, id }) == Trace::Lost;
        self.readiness(now).is_ok() && (self.forks.is_final(slot) || id.is_some_and(has_lost))
    }

    /// The slots that have begun or are about to, and that the client is still to be told are complete,
    /// invalid or missing. The root itself is the verdict on the slots up to it.
    pub fn undecided_slots(&self, now: Time) -> impl Iterator<Item = Slot> {
        let last = self.reporting_schedule().clock().latest_live(now).unwrap_or_default();
        self.deadlines.pending(now, last).filter(|&slot| !self.forks.is_final(slot))
    }

    /// The key that must have signed a stored block of `slot`, or the one with this `id`, for it to count
    /// without being rooted. Only blocks that may yet be rooted are voided, so the store may still have a
    /// loser, or a block before the start, that another key signed. One that is still held as a fork is
    /// covered by a named root, and counts (I8).
    pub fn required_signer(&self, slot: Slot, id: Option<BlockId>) -> Option<PublicKey> {
        let leader = self.link.env.signer(slot).ok()?;
        let mut held =
            self.forks.in_slots(slot..=slot).filter(|it| id.is_none_or(|id| id == it.block.id));
        held.all(|it| it.signer == leader).then_some(leader)
    }

    /// The blocks of `slot` that have been voided, and do not count although the store still has them.
    pub fn voided_blocks(&self, slot: Slot) -> Vec<BlockRef> {
        self.voided().iter().filter_map(Dropped::block).filter(|it| it.slot == slot).collect()
    }

    /// What has been voided and no longer counts, although the store has not confirmed that yet.
    pub fn voided(&self) -> &[Dropped] {
        self.records.voided()
    }

    /// Whether writes are failing.
    pub fn has_disk_fault(&self) -> bool {
        self.write_queue.has_fault()
    }

    /// The durable root. With several lanes, it is the latest tip of [the cut](Self::cut).
    pub fn root(&self) -> Option<BlockRef> {
        self.forks.latest_root()
    }

    /// The latest connected block of any lane.
    pub fn tip(&self) -> Option<BlockRef> {
        self.forks.latest_tip()
    }

    /// The completed blocks above the root, by lane and then by slot, and whether each is connected.
    pub fn forks(&self) -> impl Iterator<Item = (BlockInfo, bool)> {
        self.forks.iter()
    }
}
