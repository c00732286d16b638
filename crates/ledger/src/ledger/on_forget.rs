//! Forgetting history (D11). The node is then like one that has joined late, except that it never fills in those slots.

use kestrel_broadcast::Broadcast;
use kestrel_link::Link;
use kestrel_shred::{BlockInfo, Lane, Slot};

use crate::chain::forgetting::ForgetCall;
use crate::io::action::Event;
use crate::io::errors::ForgetError;
use crate::io::query::{Lookup, Query};
use crate::ledger::Ledger;

impl Ledger {
    /// Lets [`forget_before`](Self::forget_before) succeed.
    pub fn allow_forgetting(&mut self) {
        self.forgetting.is_allowed = true;
    }

    /// Forgets the blocks of the slots before `slot`, but for each lane's root. This counts true slots.
    pub fn forget_before(&mut self, link: &Link, slot: Slot) -> Result<ForgetCall, ForgetError> {
        let lanes = link.env.lanes();
        let root = self.root().map(|root| lanes.slot_of(root.slot));
        if !self.forgetting.is_allowed {
            return Err(ForgetError::NotAllowed);
        } else if slot > root.unwrap_or_default() {
            return Err(ForgetError::NotFinal { slot, root });
        }
        self.equivocations.note_leaders_of_unwritten(lanes.first_place(slot));
        Ok(self.forgetting.ask(&mut self.out, lanes.first_place(slot)))
    }

    /// Whether the store has durably done what a call has asked; `None` until that is known.
    pub fn has_forgotten_for(&self, call: ForgetCall) -> Option<bool> {
        self.forgetting.outcome(call)
    }

    /// Whether the blocks of this place are forgotten.
    pub fn has_forgotten(&self, slot: Slot) -> bool {
        self.forks[slot].has_forgotten(slot)
    }

    /// The first place of `lane` that is kept, if the lane has forgotten any.
    pub fn first_kept(&self, lane: Lane) -> Option<Slot> {
        let lanes = self.forks.lanes();
        let slot = lanes.slot_of(self.forks[lane].kept_from());
        (slot > Slot(0)).then(|| lanes.place(slot, lane))
    }

    /// Follows the store, and asks it where the chains now begin, which may be further back than memory reaches.
    pub(super) fn forgot(&mut self, broadcast: &mut Broadcast, before: Slot) {
        for lane in self.forks.lanes().iter() {
            let had_unjudged = self.forks[lane].forget_before(before);
            if let Some(first) = self.first_kept(lane).filter(|_| had_unjudged) {
                self.out.emit(Event::ForgottenBefore(first));
            }
        }
        let wanted = self.wants.iter().map(|(block, _)| block);
        let unwanted = Vec::from_iter(wanted.filter(|it| self.has_forgotten(it.slot)));
        unwanted.iter().for_each(|&block| _ = self.wants.remove(block));
        if !unwanted.is_empty() {
            broadcast.forget_slots(|slot| unwanted.iter().any(|it| it.slot == slot));
        }
        self.out.query(Query::own(Lookup::Starts));
    }

    pub(super) fn handle_starts(
        &mut self,
        link: &mut Link,
        broadcast: &mut Broadcast,
        starts: Vec<BlockInfo>,
    ) {
        starts.into_iter().for_each(|it| self.forks[it.block.slot].begin_after_forgotten(it));
        self.note_first_known_slot(link, broadcast);
        self.forgetting.conclude(&mut self.out, true);
    }
}
