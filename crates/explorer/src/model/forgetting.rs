//! What a node may forget, and what it must (D11).

use kestrel_node::{Error, ForgetError};
use kestrel_protocol::Time;
use kestrel_shred::{BlockRef, Slot};

use crate::model::ledger::Ledger;
use crate::model::node::NodeModel;
use crate::model::reads::Read;
use crate::story::{Checked, require};

impl NodeModel {
    /// Whether some call that the node has not refused lets it forget this slot. None covers the root.
    pub fn may_have_forgotten(&self, slot: Slot) -> bool {
        let root = self.stored.root.max(self.stored.highest_root);
        self.stored.forgets_asked.iter().any(|&before| slot < before)
            && root.is_some_and(|root| slot < root.slot)
    }

    /// Checks the event that says that this lane's earlier places are forgotten.
    pub(super) fn check_forgotten_before(&self, ledger: &Ledger, slot: Slot) -> Checked {
        let is_true =
            self.may_have_forgotten(Slot(slot.0.saturating_sub(ledger.plan.lanes.count() as u64)));
        require!(is_true, "says that kept blocks are forgotten", "before {slot}");
        Ok(())
    }

    /// The first slot that a replay may call missing: that of the start, or the one after its parent if that is forgotten.
    pub(super) fn first_replayed_slot(&self, ledger: &Ledger) -> Slot {
        let gone = self.stored.first.and_then(|first| ledger.parent(first));
        let gone = gone.filter(|it| self.may_have_forgotten(it.slot));
        gone.map_or(self.start_slot(ledger), |it| it.slot.next())
    }

    /// Checks the answer to `forget_before`, for the first place of a slot. `roots` has the latest root of any lane
    /// when the call was made, and when it returned. `own_root` was this lane's when it was made.
    pub fn check_forget(
        &mut self,
        ledger: &Ledger,
        now: Time,
        before: Slot,
        (roots, own_root): ([Slot; 2], Option<Slot>),
        answer: &Result<(), Error>,
    ) -> Checked {
        let (is_allowed, stored) = (ledger.plan.may_forget(self.me), &mut self.stored);
        if let Err(Error::Forget(_)) = answer {
            let refused = stored.forgets_asked.iter().position(|&it| it == before);
            refused.map(|index| stored.forgets_asked.remove(index));
        } else if answer.is_ok() {
            stored.kept_from = stored.kept_from.max(before.min(own_root.unwrap_or_default()));
        }
        let is_right = match answer {
            Ok(()) => is_allowed && before <= roots[1],
            Err(Error::Forget(ForgetError::NotAllowed)) => !is_allowed,
            Err(Error::Forget(ForgetError::NotFinal { .. })) => is_allowed && before > roots[0],
            Err(_) => is_allowed && self.is_disk_fault(now, answer),
        };
        require!(is_right, "answers a call to forget wrongly", "before {before}: {answer:?}");
        Ok(())
    }

    /// Checks where a chain begins, which had begun at `self.stored.first`.
    pub(super) fn check_first(&self, ledger: &Ledger, first: Option<BlockRef>) -> Checked {
        let Some(first) = first else { return Ok(()) };
        let last_gone =
            ledger.parent(first).filter(|_| self.stored.first.is_some_and(|it| it < first));
        let is_covered =
            |gone: BlockRef| self.stored.forgets_asked.iter().any(|&it| gone.slot < it);
        require!(last_gone.is_none_or(is_covered), "loses its earliest blocks", "before {first}");
        require!(first.slot >= self.stored.kept_from, "has a forgotten block", "{first}");
        Ok(())
    }

    /// Checks the read of a slot that was forgotten when it was made. No block of it comes, and a slot that is before
    /// the start is said to be so.
    pub(super) fn check_forgotten_read(
        &self,
        ledger: &Ledger,
        slot: Slot,
        answer: &Read,
    ) -> Checked {
        require!(answer.is_err(), "has a forgotten block", "slot {slot}");
        let is_before_start = ledger.chain.range(slot..self.stored.kept_from).next().is_some();
        let says_so = matches!(answer, Err(Error::BeforeStart { .. }));
        require!(says_so || !is_before_start, "hides that it has forgotten", "{slot}: {answer:?}");
        Ok(())
    }
}
