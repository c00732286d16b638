//! The slots that the client has opened, in a cluster whose slots follow consensus (S1).
//!
//! Opening a slot *passes* all earlier ones. The latest slot stays live however long it lasts, since
//! its leader may open it much later than this node did, or may wait out a halt in it.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_shred::{PublicKey, Slot};

use crate::time::Time;

/// If their leaders are known ahead, this many slots after the latest are live already.
const SLOTS_AHEAD: u64 = 16;

/// When the client skips slots, this many of them are timed from that moment. Earlier ones count as
/// long past.
const MOST_SKIPPED_SLOTS: u64 = 256;

/// The most slots that are remembered: over two minutes' worth at 100 slots a second.
const REMEMBERED_SLOTS: usize = 16_384;

/// When one slot was at this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct SlotTimes {
    pub(super) opened: Time,
    /// When the slot was opened, or when its block began to arrive if that was later.
    pub(super) start: Time,
    /// When a later slot was opened.
    pub(super) passed: Time,
}

impl SlotTimes {
    const LONG_PAST: Self = Self { opened: Time(0), start: Time(0), passed: Time(0) };
    const UNOPENED: Self = Self { opened: Time::NEVER, start: Time::NEVER, passed: Time::NEVER };

    pub(super) fn end(self, slot_len: Duration) -> Time {
        self.passed.min(self.start + slot_len)
    }
}

#[derive(Clone, Debug)]
struct Entry {
    times: SlotTimes,
    /// `None` if the client went past the slot without naming its leader.
    leader: Option<PublicKey>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Openings {
    /// At most [`REMEMBERED_SLOTS`]. The last entry is the running slot.
    slots: BTreeMap<Slot, Entry>,
    /// Whether the running slot's block has begun to arrive.
    has_block_begun: bool,
    /// The latest slot of which the store held a block when the node started.
    latest_stored: Slot,
}

impl Openings {
    /// Goes on from what the store holds.
    pub(crate) fn resume(&mut self, root: Option<Slot>, latest_stored: Option<Slot>) {
        let past = Entry { times: SlotTimes::LONG_PAST, leader: None };
        self.slots.extend(root.map(|root| (root, past)));
        self.latest_stored = latest_stored.unwrap_or_default();
        self.has_block_begun = true;
    }

    /// Makes `slot` the running slot, unless it or a later one is. Returns whether it did.
    pub(crate) fn advance_to(&mut self, now: Time, slot: Slot) -> bool {
        if self.latest() >= Some(slot) {
            return false;
        }
        let after_latest = self.latest().map_or(Slot(0), Slot::next);
        if let Some(latest) = self.slots.values_mut().next_back() {
            latest.times.passed = latest.times.passed.min(now);
        }
        let times = SlotTimes { opened: now, start: now, passed: now };
        let skipped = after_latest.0.max(slot.0.saturating_sub(MOST_SKIPPED_SLOTS))..slot.0;
        self.slots.extend(skipped.map(|slot| (Slot(slot), Entry { times, leader: None })));
        let times = SlotTimes { opened: now, start: now, passed: Time::NEVER };
        self.slots.insert(slot, Entry { times, leader: None });
        self.has_block_begun = false;
        self.forget_oldest();
        true
    }

    /// Names the leader of the running slot, or of an earlier one.
    pub(crate) fn name_leader(&mut self, slot: Slot, leader: PublicKey) {
        assert!(Some(slot) <= self.latest(), "a slot is opened before its leader is named");
        let past = Entry { times: SlotTimes::LONG_PAST, leader: None };
        self.slots.entry(slot).or_insert(past).leader = Some(leader);
        self.forget_oldest();
    }

    /// Starts the timers of `slot` again if it is running, because its block has only now begun.
    /// Peers can cause that once in each slot. Returns whether it did.
    pub(crate) fn note_block_begun(&mut self, now: Time, slot: Slot, is_own: bool) -> bool {
        let running = self.slots.get_mut(&slot).filter(|it| it.times.passed == Time::NEVER);
        let Some(entry) = running.filter(|_| is_own || !self.has_block_begun) else { return false };
        (entry.times.start, self.has_block_begun) = (now, true);
        true
    }

    fn forget_oldest(&mut self) {
        (REMEMBERED_SLOTS..self.slots.len()).for_each(|_| _ = self.slots.pop_first());
    }

    pub(super) fn latest(&self) -> Option<Slot> {
        self.slots.last_key_value().map(|(&slot, _)| slot)
    }

    /// The last slot that is live.
    pub(super) fn horizon(&self) -> Slot {
        let reached = self.latest().unwrap_or_default().max(self.latest_stored);
        Slot(reached.0.saturating_add(SLOTS_AHEAD).min(u64::MAX - 1))
    }

    pub(super) fn leader(&self, slot: Slot) -> Option<&PublicKey> {
        self.slots.get(&slot)?.leader.as_ref()
    }

    pub(super) fn times(&self, slot: Slot) -> SlotTimes {
        match self.slots.get(&slot) {
            Some(entry) => entry.times,
            None if Some(slot) > self.latest() => SlotTimes::UNOPENED,
            None => SlotTimes::LONG_PAST,
        }
    }

    /// The slot after the latest one for which `is_over` holds, or else the earliest that is known.
    pub(super) fn after_last(&self, is_over: impl Fn(SlotTimes) -> bool) -> Slot {
        let last = self.slots.iter().rfind(|(_, entry)| is_over(entry.times));
        let after = last.map_or(Slot(0), |(slot, _)| slot.next());
        self.first_timed(after)
    }

    /// The first slot from `slot` on that is not long past.
    pub(super) fn first_timed(&self, slot: Slot) -> Slot {
        let timed = self.slots.range(slot..).find(|(_, it)| it.times != SlotTimes::LONG_PAST);
        let unopened = self.latest().map_or(slot, |latest| latest.next().max(slot));
        timed.map_or(unopened, |(&slot, _)| slot)
    }
}
