//! Handling a new validator set: check it against the rooted chain, void whatever its leaders did
//! not sign, store it, and put it in force.
//!
//! A node that is given an epoch late has judged that epoch's slots by the previous leader
//! schedule, so former leaders may have sent it anything. Only the rooted chain, which no peer can
//! move, is a reason to refuse the epoch. Everything else that conflicts with the epoch is dropped.

use std::sync::Arc;

use kestrel_shred::Slot;

use crate::cluster::BadCluster;
use crate::cluster::epoch::EpochSpec;
use crate::cluster::handover::Handover;
use crate::io::action::Event;
use crate::protocol::Protocol;
use crate::repair::wants::Reason;
use crate::time::Time;

/// The old and new leader schedules are compared over this many slots at most, since packets wait
/// meanwhile.
const COMPARED_SLOTS: usize = 1 << 16;

impl Protocol {
    /// Adds a validator set, unless it changes who led a rooted block. It is in force once
    /// [`Event::EpochAdded`] says that it is on disk. Before that, [`Event::Voided`] and
    /// [`Event::ProofVoided`] name whatever the node held that the epoch's leaders did not sign.
    pub fn add_epoch(&mut self, now: Time, spec: EpochSpec) -> Result<(), BadCluster> {
        self.env.now = now;
        if !self.env.succession.holds(&spec) {
            if self.env.succession.is_full() {
                return Err(BadCluster::TooManyWaiting);
            }
            let before = self.env.succession.coming_cluster().unwrap_or(&self.env.cluster).clone();
            let after = Arc::new(before.with_epoch(spec.clone())?);
            let is_new = after.epochs().len() > before.epochs().len();
            let handover = Handover::new(spec.first_slot, before, after);
            if let Some(slot) = self.final_slots(spec.first_slot).find(|&s| handover.changes(s)) {
                return Err(BadCluster::EpochTooLate(slot));
            }
            if is_new {
                self.end_readiness_if_late(spec.first_slot);
            }
            let voided = self.void(&handover);
            self.env.succession.push(spec, handover, voided);
        }
        self.write_next_epoch();
        Ok(())
    }

    fn end_readiness_if_late(&mut self, first: Slot) {
        if self.env.now >= self.env.schedule().start(first) {
            self.readiness.note_late_epoch(&mut self.out);
        }
    }

    /// The slots whose leaders an epoch that starts at `first` must not change: those of the rooted
    /// chain, and those of the blocks that consensus has finalized and the store is about to add to
    /// it.
    fn final_slots(&self, first: Slot) -> impl Iterator<Item = Slot> {
        let root = self.forks.root().map(|root| root.slot);
        let first = self.start().map_or(first, |start| start.block.slot.max(first));
        let passed = (first.0..=u64::MAX).map(Slot).take_while(move |&slot| Some(slot) <= root);
        let rooted = passed.take(COMPARED_SLOTS).filter(|&s| self.env.succession.may_be_rooted(s));
        let promised = self.finality.promised(&self.forks).map(|root| self.forks.path_to(root));
        rooted.chain(promised.into_iter().flatten().map(|block| block.slot))
    }

    /// Forgets everything of the slots whose leaders change. Returns the events that tell the
    /// client so.
    fn void(&mut self, handover: &Handover) -> Vec<Event> {
        let changes = |slot| handover.changes(slot);
        self.leader.resign(&mut self.out, changes);
        self.assembly.forget(&mut self.out, changes);
        self.deadlines.unsettle(changes);
        let blocks = self.forks.void(changes);
        for &block in &blocks {
            self.repair.cancel_want(block);
        }
        // A block that stays may have lost its parent, which is then wanted, as it would be after a
        // restart.
        for parent in self.forks.iter().filter_map(|(info, _)| info.parent) {
            if changes(parent.slot) && self.forks.lacks(parent) {
                self.repair.want(parent, Reason::Ancestor);
            }
        }
        let proofs = self.equivocations.void(changes).into_iter().map(Event::ProofVoided);
        blocks.into_iter().map(Event::Voided).chain(proofs).collect()
    }

    /// Hands the store the next write for the waiting epochs, or repeats the write that failed
    /// last.
    pub(super) fn write_next_epoch(&mut self) {
        if let Some(write) = self.env.succession.next_write() {
            self.out.write(write);
        }
    }

    /// Tells the client what the next epoch has voided, now that the store has dropped it.
    pub(super) fn tell_voided(&mut self) {
        self.env.succession.voided().into_iter().for_each(|event| self.out.emit(event));
        self.write_next_epoch();
    }

    /// Puts in force the epoch that starts at `first`, now that the store has kept it.
    pub(super) fn enter_epoch(&mut self, first: Slot) {
        let known = self.env.cluster.epochs().len();
        if let Some(cluster) = self.env.succession.stored().filter(|it| it.epochs().len() > known) {
            let joiners = &cluster.keys()[self.env.cluster.keys().len()..];
            let pair_keys = self.env.compute.pair_keys(cluster.id(), self.leader.key(), joiners);
            self.out.add_pair_keys(&pair_keys);
            self.env.set_cluster(cluster);
            // The trees of these slots have changed, even where their leaders have not.
            self.forget_waves(|slot| slot >= first);
            self.leader.reschedule(&self.env, first);
            self.repair.schedule_round(self.env.now);
            // A survey that was made while the epoch waited for the disk asked the old validators.
            self.end_readiness_if_late(first);
            self.handle_unopened();
        }
        self.out.emit(Event::EpochAdded(first));
        self.write_next_epoch();
    }
}
