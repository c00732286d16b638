//! When a node may sign a block, and when it may refuse to.

use kestrel_node::Error;
use kestrel_protocol::{LedSlots, PublishError, Time};
use kestrel_shred::{BlockRef, Slot};

use crate::model::ledger::{Ledger, Version};
use crate::model::node::NodeModel;
use crate::plan::{Plan, ms};
use crate::story::{Checked, require};

/// What held when a node was asked to publish.
pub struct Attempt {
    asked_at: Time,
    told_leader: Option<usize>,
    floor: Option<Slot>,
    has_floor: bool,
    was_ready: bool,
    had_epoch: bool,
    /// The highest floor that the node may have had, before this attempt raised it.
    floor_asked: Option<Slot>,
}

impl NodeModel {
    pub fn before_attempt(&self, ledger: &Ledger, now: Time, slot: Slot) -> Attempt {
        Attempt {
            asked_at: now,
            told_leader: self.told_leader(&ledger.plan, slot),
            floor: self.stored.floor,
            has_floor: self.running.has_floor,
            was_ready: self.running.was_ready,
            had_epoch: self.has_epoch_of(&ledger.plan, slot),
            floor_asked: self.stored.floor_asked,
        }
    }

    /// Notes an attempt in any lane.
    pub fn note_attempt(&mut self, plan: &Plan, slot: Slot) {
        *self.attempts.entry(slot).or_default() += 1;
        // One lane's root does not show that the gaps below it are of no use to the others.
        let root = self.root_slot().filter(|_| plan.lanes.is_one());
        self.stored.has_run_out_of_ranges |= self.ranges_above(root) >= LedSlots::MAX_RANGES;
        self.stored.floor_asked =
            self.stored.floor_asked.map(|it| it.max(plan.slots_after(slot, 1)));
    }

    pub fn check_publish(
        &mut self,
        ledger: &Ledger,
        now: Time,
        attempt: &Attempt,
        version: &Version,
        answer: &Result<BlockRef, Error>,
    ) -> Checked {
        let (plan, block) = (&ledger.plan, version.block);
        let told = attempt.told_leader.filter(|&it| self.told_leader(plan, block.slot) == Some(it));
        let Ok(published) = *answer else {
            let is_excused = self.is_disk_fault(now, answer)
                || matches!(answer, Err(Error::Publish(why))
                    if told != Some(self.me) || self.may_refuse(ledger, now, attempt, version, why));
            require!(is_excused, "refuses to lead", "{block}: {answer:?}");
            return Ok(());
        };
        self.stored.published.insert(block.slot);
        require!(published == block, "publishes other bytes", "{published} for {block}");
        require!(told.is_none_or(|it| it == self.me), "leads another's slot", "{block}");
        require!(self.running.is_floor_asked, "signs without a floor", "{block}");
        require!(Some(block.slot) >= attempt.floor, "signs below its floor", "{block}");
        Ok(())
    }

    /// Whether a node that leads the slot has this reason not to publish.
    fn may_refuse(
        &self,
        ledger: &Ledger,
        now: Time,
        attempt: &Attempt,
        version: &Version,
        why: &PublishError,
    ) -> bool {
        let (plan, slot) = (&ledger.plan, version.block.slot);
        let root_asked = (self.running.roots_asked.iter().chain(&self.stored.root))
            .filter(|it| it.is_consistent())
            .map(|root| root.slot)
            .max();
        let is_disk_troubled = now < self.disk_excused_until;
        match why {
            PublishError::NotReady => plan.is_clock() && !attempt.was_ready,
            PublishError::NoSigningFloor => !attempt.has_floor,
            PublishError::BelowSigningFloor { lowest, .. } => {
                let is_asked = Some(*lowest) <= attempt.floor_asked.max(self.stored.floor_asked);
                slot < *lowest && (is_asked || self.may_have_guessed_up_to(plan, now, *lowest))
            }
            PublishError::NoEpoch(_) => !attempt.had_epoch,
            PublishError::AlreadySigned(_) => self.attempts[&slot] > 1 || self.may_bar_gap(slot),
            PublishError::BadParent => version.parent.map(|it| it.slot) < root_asked,
            PublishError::DiskFault | PublishError::NotStored(_) => is_disk_troubled,
            PublishError::TooEarly(_) if plan.is_clock() => {
                attempt.asked_at + ms(1500) <= plan.slot_start(slot)
            }
            PublishError::Unopened(_) => {
                !plan.is_clock() && !self.running.opened.contains_key(&slot)
            }
            PublishError::BeforeStart(_) => plan.is_clock(),
            PublishError::TooLate(_) => {
                let is_passed = match plan.is_clock() {
                    true => now >= plan.slot_start(plan.slots_after(slot, 1)),
                    false => self.ever_opened.last() > Some(&slot) || self.has_waited(now, slot),
                };
                is_passed || root_asked >= Some(slot) || self.has_root_above(slot)
            }
            _ => false,
        }
    }

    /// Whether every slot before `lowest` had begun when a floor was given that may have been read off a guess (S3).
    fn may_have_guessed_up_to(&self, plan: &Plan, now: Time, lowest: Slot) -> bool {
        self.running
            .guesses
            .given_by(now)
            .is_some_and(|at| plan.slot_start(Slot(lowest.0 - 1)) <= at)
    }

    /// The most ranges of signed slots that can begin above the root. A full record gives up the gaps
    /// below the root first. A failed attempt may or may not be in the record, so only a confirmed one
    /// shows that the next slot begins no range.
    fn ranges_above(&self, root: Option<Slot>) -> usize {
        let follows_published = |it: Slot| {
            it.0.checked_sub(1).is_some_and(|before| self.stored.published.contains(&Slot(before)))
        };
        let above_root = self.attempts.keys().filter(|&&it| Some(it) > root);
        above_root.filter(|&&it| !follows_published(it)).count()
    }

    /// Whether the record of the signed slots may have joined two ranges on either side of `slot` (L1).
    fn may_bar_gap(&self, slot: Slot) -> bool {
        self.stored.has_run_out_of_ranges
            && self.attempts.keys().any(|&it| it < slot)
            && self.attempts.keys().any(|&it| it > slot)
    }

    fn has_waited(&self, now: Time, slot: Slot) -> bool {
        self.running.opened.get(&slot).is_some_and(|&(_, at)| now >= at + ms(2500))
    }

    fn has_root_above(&self, slot: Slot) -> bool {
        self.stored.forks.last().is_some_and(|fork| fork.slot > slot)
    }
}
