//! The ledger as one state machine. [`Ledger`] owns the parts, and each module follows the input that it is named
//! after.

mod on_clock;
mod on_cut;
mod on_evidence;
mod on_fill;
mod on_forget;
mod on_leaders;
mod on_message;
mod on_output;
mod on_proof;
mod on_publish;
mod on_readiness;
mod on_root;
mod on_write;
mod timers;

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;

use kestrel_broadcast::{Broadcast, InOrder};
use kestrel_link::Link;
use kestrel_link::cluster::Cluster;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::time::Time;
use kestrel_shred::{BlockId, BlockInfo, BlockRef, Lane, PerLane, PublicKey, Slot};

use crate::chain::deadlines::Deadlines;
use crate::chain::finality::Finality;
use crate::chain::forgetting::Forgetting;
use crate::chain::forks::{Forks, Trace};
use crate::chain::orphans::Orphans;
use crate::chain::records::Records;
use crate::chain::write_queue::WriteQueue;
use crate::equivocation::Equivocations;
use crate::equivocation::versions::Versions;
use crate::equivocation::witnesses::WitnessLog;
use crate::io::action::Action;
use crate::io::actions::Actions;
use crate::io::errors::StartError;
use crate::io::storage::{Dropped, Recovered};
use crate::readiness::Readiness;
use crate::sync::mending::Mending;
use crate::sync::status::StatusPoller;
use crate::sync::wants::{Reason, Wants};

/// What is known of the blocks that are named as a root.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Naming {
    /// The client says now that they are final.
    Root,
    /// The client also says that no later block is.
    LastRoot,
    /// The client says now that they are final, and that a lane without a root is to start there.
    Start,
    /// The same from some time in the past, which shows nothing of how far the chain has got since.
    RecalledStart,
    /// A trusted upstream says that they are final, and if it can tell, from when their age counts.
    Relayed(Option<Time>),
}

/// What one node keeps of the blocks that its broadcast brings: forks, roots, evidence and readiness.
///
/// Give it each [`Output`](kestrel_broadcast::Output) of the broadcast, and drain [`poll_action`](Self::poll_action).
/// Any call that borrows the broadcast mutably can make that give out more. The time is the link's.
pub struct Ledger {
    out: Actions,
    /// The blocks that this node has sent and is still writing, each with when its slot was forgotten. They are
    /// those of a few seconds.
    unstored: Vec<(BlockRef, Time)>,
    write_queue: WriteQueue,
    /// The sets that the store has confirmed, and those of them that the client has been told of.
    stored_sets: InOrder,
    deadlines: Deadlines,
    forks: Forks,
    orphans: Orphans,
    finality: Finality,
    records: Records,
    forgetting: Forgetting,
    /// Whether a node without a root leaves old blocks alone until it is told of one.
    waits_to_be_told: bool,
    /// By how many held blocks the store is extending each chain backwards.
    extensions: PerLane<usize>,
    equivocations: Equivocations,
    versions: Versions,
    witnesses: WitnessLog,
    wants: Wants,
    mending: Mending,
    status_poller: StatusPoller,
    /// The lane whose tip went into the latest answer to each peer. Former guests go when a peer is added.
    told_lanes: BTreeMap<ValidatorIndex, Lane>,
    readiness: Readiness,
}

impl Ledger {
    /// The cluster with the epochs that the store holds, for the link to start from.
    pub fn cluster_after(
        mut cluster: Arc<Cluster>,
        recovered: &Recovered,
    ) -> Result<Arc<Cluster>, StartError> {
        let last_file = recovered.instructions.file_digest.filter(|_| holds_blocks(recovered));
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
        Ok(cluster)
    }

    /// Takes up what the store holds, and tells the broadcast of it.
    pub fn new(link: &mut Link, broadcast: &mut Broadcast, mut recovered: Recovered) -> Self {
        if holds_blocks(&recovered) {
            link.note_earlier_process();
        }
        broadcast.recall_led(recovered.led.clone());
        recovered.blocks.iter().for_each(|&info| broadcast.have(link, info));
        let mut this = Self {
            unstored: Vec::new(),
            write_queue: WriteQueue::default(),
            stored_sets: InOrder::default(),
            deadlines: Deadlines::new(&link.env, &recovered),
            forks: Forks::new(&recovered, link.env.lanes()),
            orphans: Orphans::default(),
            finality: Finality::new(link.env.lanes()),
            records: Records::new(&recovered),
            forgetting: Forgetting::default(),
            waits_to_be_told: false,
            extensions: PerLane::new(link.env.lanes(), |_| 0),
            equivocations: Equivocations::default(),
            versions: Versions::new(take(&mut recovered.witnessed)),
            witnesses: WitnessLog::default(),
            wants: Wants::default(),
            mending: Mending::default(),
            told_lanes: BTreeMap::new(),
            status_poller: StatusPoller::new(&link.env, &mut link.out),
            readiness: Readiness::new(&link.env),
            out: Actions::default(),
        };
        this.recall_older_witnesses(link);
        this.resume(link, broadcast);
        this.recall_proofs(link, broadcast, recovered.proofs);
        this
    }

    /// Finishes whatever a crash may have interrupted.
    fn resume(&mut self, link: &mut Link, broadcast: &mut Broadcast) {
        self.resume_roots(link);
        self.pass_roots_down(link, broadcast);
        // If the store has lost its note of what was forgotten, the first epoch would seem to govern those slots.
        self.forget_old_epochs(link, broadcast);
        self.note_first_known_slot(link, broadcast);
        self.records.instructions.file_digest = Some(link.env.cluster.file_digest);
        self.void_usurpers(link, broadcast, Slot(0)..=Slot(u64::MAX));
        self.want_lacking_parents();
        self.resume_starts(link, broadcast);
        self.follow_roots(link, broadcast);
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

    /// Whether everything is on disk that `allow_signing_from`, `start_from` and `fill_from` have been told.
    pub fn has_saved_instructions(&self) -> bool {
        self.records.has_saved_instructions()
    }

    /// Whether a block that the store does not hold may be reported as not existing (D6).
    pub fn can_deny(&self, link: &Link, now: Time, slot: Slot, id: Option<BlockId>) -> bool {
        let has_lost = |id| self.forks.trace(BlockRef { slot, id }) == Trace::Lost;
        self.readiness(link, now).is_ok() && (self.forks.is_final(slot) || id.is_some_and(has_lost))
    }

    /// The slots that have begun or are about to, and that the client is still to be told are complete, invalid or
    /// missing.
    pub fn undecided_slots(&self, link: &Link, now: Time) -> impl Iterator<Item = Slot> {
        let last = self.reporting_schedule(link).latest().latest_live(now).unwrap_or_default();
        self.deadlines.pending(now, last).filter(|&slot| !self.forks.is_final(slot))
    }

    /// The key that must have signed a stored block of `slot`, or the one with this `id`, for it to count without being
    /// rooted.
    pub fn required_signer(
        &self,
        link: &Link,
        slot: Slot,
        id: Option<BlockId>,
    ) -> Option<PublicKey> {
        let leader = link.env.signer(slot).ok()?;
        let mut held =
            self.forks.in_slots(slot..=slot).filter(|it| id.is_none_or(|id| id == it.block.id));
        held.all(|it| it.signer == leader).then_some(leader)
    }

    /// What has been voided and no longer counts, although the store has not confirmed that yet.
    pub fn voided(&self) -> &[Dropped] {
        self.records.voided()
    }

    /// Whether writes are failing.
    pub fn has_disk_fault(&self) -> bool {
        self.write_queue.has_fault()
    }

    /// The durable root.
    pub fn root(&self) -> Option<BlockRef> {
        self.forks.latest_root()
    }

    /// The latest connected block of any lane.
    pub fn tip(&self) -> Option<BlockRef> {
        self.forks.latest_tip()
    }

    /// The latest block of `signer` that is above a root or recently rooted.
    pub fn latest_block_of(&self, signer: PublicKey) -> Option<BlockRef> {
        let rooted = self.forks.values().flat_map(|lane| lane.rooted_from(Slot(0)));
        let all = rooted.chain(self.forks().map(|(info, _)| info));
        all.filter(|it| it.signer == signer).map(|it| it.block).max()
    }

    /// The completed blocks above the root, by lane and then by slot, and whether each is connected.
    pub fn forks(&self) -> impl Iterator<Item = (BlockInfo, bool)> {
        self.forks.iter()
    }

    /// Whether `block` is complete, and above the root.
    pub fn holds(&self, block: BlockRef) -> bool {
        self.forks.holds(block)
    }

    /// How many of the latest polls are unanswered.
    pub fn unanswered_polls(&self, now: Time) -> usize {
        self.status_poller.silences(now)
    }
}

fn holds_blocks(recovered: &Recovered) -> bool {
    recovered.root().is_some() || !recovered.blocks.is_empty()
}
