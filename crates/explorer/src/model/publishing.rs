//! When a node may sign a block, and when it may refuse to.

use kestrel_node::Error;
use kestrel_protocol::{LedSlots, PublishError, Time};
use kestrel_shred::{BlockRef, Slot};

use crate::model::ledger::{Ledger, Version};
use crate::model::node::NodeModel;
use crate::plan::ms;
use crate::story::{Checked, require};

/// What held when a node was asked to publish.
pub struct Attempt {
    asked_at: Time,
    told_leader: Option<usize>,
    floor: Option<Slot>,
    has_floor: bool,
    was_ready: bool,
    had_epoch: bool,
    had_parent: bool,
    /// The highest floor that the node may have had, before this attempt raised it.
    floor_asked: Option<Slot>,
}

impl NodeModel {
    pub fn begin_attempt(&mut self, ledger: &Ledger, now: Time, version: &Version) -> Attempt {
        let slot = version.block.slot;
        *self.attempts.entry(slot).or_default() += 1;
        let attempt = Attempt {
            asked_at: now,
            told_leader: self.told_leader(&ledger.plan, slot),
            floor: self.stored.floor,
            has_floor: self.stored.floor.is_some() || self.stored.has_published,
            was_ready: self.running.was_ready,
            had_epoch: self.has_epoch_of(&ledger.plan, slot),
            had_parent: self.has_parent(ledger, version),
            floor_asked: self.stored.floor_asked,
        };
        self.stored.floor_asked = self.stored.floor_asked.map(|floor| floor.max(slot.next()));
        attempt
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
        self.stored.has_published = true;
        require!(published == block, "publishes other bytes", "{published} for {block}");
        require!(told.is_none_or(|it| it == self.me), "leads another's slot", "{block}");
        let has_floor = plan.is_clock() || self.stored.floor_asked.is_some();
        require!(has_floor, "signs on an empty disk without a floor", "{block}");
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
            PublishError::NoSigningFloor => !attempt.has_floor || self.stored.is_state_damaged,
            PublishError::BelowSigningFloor { lowest, .. } => {
                slot < *lowest && Some(*lowest) <= attempt.floor_asked.max(self.stored.floor_asked)
            }
            // A node that has lost an epoch's file knows that the epoch before it has ended.
            PublishError::NoEpoch(_) => self.stored.is_damaged && !self.has_epoch_of(plan, slot),
            // One late epoch can take the slot away, although the next gives it back.
            PublishError::Deposed(_) => !attempt.had_epoch,
            // A full record of the signed slots takes in the gaps between them.
            PublishError::AlreadySigned(_) => {
                let is_in_gap = self.attempts.range(slot.next()..).next().is_some();
                self.attempts[&slot] > 1
                    || (is_in_gap && self.attempts.len() > LedSlots::MAX_RANGES)
            }
            PublishError::BadParent => version.parent.map(|it| it.slot) < root_asked,
            PublishError::DiskFault => is_disk_troubled,
            // Unfinished blocks crowd a disk too, and the model does not know which of those a node has.
            PublishError::DiskCrowded => {
                let had_parent = attempt.had_parent && self.has_parent(ledger, version);
                plan.archiving[self.me].is_some() && !had_parent
            }
            PublishError::TooEarly(_) if plan.is_clock() => {
                attempt.asked_at + ms(1500) <= plan.slot_start(slot)
            }
            PublishError::TooEarly(_) => !self.running.opened.contains_key(&slot),
            PublishError::BeforeStart(_) => plan.is_clock(),
            PublishError::TooLate(_) => {
                let is_passed = match plan.is_clock() {
                    true => now >= plan.slot_start(slot.next()),
                    false => self.ever_opened.last() > Some(&slot) || self.has_waited(now, slot),
                };
                is_passed || root_asked >= Some(slot) || self.has_root_above(slot)
            }
            _ => false,
        }
    }

    /// Whether the version's parent is the root, or is connected to it.
    fn has_parent(&self, ledger: &Ledger, version: &Version) -> bool {
        version.parent.map_or(self.stored.root.is_none(), |it| self.is_connected(ledger, it))
    }

    fn has_waited(&self, now: Time, slot: Slot) -> bool {
        self.running.opened.get(&slot).is_some_and(|&(_, at)| now >= at + ms(2500))
    }

    fn has_root_above(&self, slot: Slot) -> bool {
        self.stored.forks.last().is_some_and(|fork| fork.slot > slot)
    }
}
