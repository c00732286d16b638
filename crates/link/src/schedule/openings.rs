//! The slots that the client has opened, in a cluster whose slots follow consensus (S1).
//!
//! Each lane has a table of its own, which counts true slots. So opening a slot in one lane ends none in another.
//!
//! An engine may number its slots with gaps of any size, and may open them in any order. So only
//! the opened slots are stored, and nothing here ever counts through a gap.
//!
//! Opening a slot *passes* the open slots below it. A slot that has not been passed stays live
//! however long it lasts, since its leader may open it much later than this node did, or may wait
//! out a halt in it.

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use kestrel_shred::{Lanes, PublicKey, Slot};

use crate::cluster::REMOVED_VALIDATOR_GRACE;
use crate::schedule::slot_map::SlotMap;
use crate::time::{LIVE_AFTER_END, Time, ms};

/// If their leaders are known ahead, the slots within this distance of an opened slot or of the
/// root are live without being opened.
const NEARBY_SLOTS: u64 = 16;
/// The most slots that are remembered: over two minutes' worth at 100 slots a second. Lanes share them.
const REMEMBERED_SLOTS: usize = 16_384;
/// Of the slots before those, it is remembered to within this long when they were opened.
const COARSE_TIME: Duration = ms(1000);

/// When one slot was at this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct SlotTimes {
    pub(super) opened: Time,
    /// When the slot was opened, or when its block began to arrive if that was later.
    pub(super) start: Time,
    /// When a later slot was opened or rooted.
    passed: Time,
    /// The slot time of its own epoch.
    pub(super) len: Duration,
}

impl SlotTimes {
    const LONG_PAST: Self = Self::skipped_at(Time(0));
    const UNOPENED: Self = Self::skipped_at(Time::NEVER);

    const fn skipped_at(time: Time) -> Self {
        Self { opened: time, start: time, passed: time, len: Duration::ZERO }
    }

    pub(super) fn end(self) -> Time {
        self.passed.min(self.start + self.len)
    }
}

#[derive(Clone, Debug)]
struct Opened {
    times: SlotTimes,
    leader: PublicKey,
    has_block_begun: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Openings {
    capacity: usize,
    /// At most `capacity`, or up to [`REMEMBERED_SLOTS`] while the lowest is live.
    slots: SlotMap<Opened>,
    /// Those of them that were still live when a slot was last passed, and when each was passed itself.
    recent: SlotMap<Time>,
    /// The last slot of each run of forgotten ones, and when the run's first was opened. They go back just over
    /// [`REMOVED_VALIDATOR_GRACE`].
    forgotten: VecDeque<(Slot, Time)>,
    /// The lowest slot that this process has opened, even if it is forgotten.
    lowest: Option<Slot>,
    /// The slot of the durable root.
    root: Option<Slot>,
    /// The slot of the latest root that the client has named and that is not durable yet.
    named_root: Option<Slot>,
}

impl Openings {
    pub(super) fn new(lanes: Lanes) -> Self {
        Self { capacity: REMEMBERED_SLOTS / lanes.shares(), ..Self::default() }
    }

    /// Opens `slot` for `len`, unless it is open already. Returns whether it did. A slot that
    /// the root has reached is passed at once, and is live only so that this node can still relay
    /// the shreds that it has kept.
    pub fn open(&mut self, now: Time, slot: Slot, leader: PublicKey, len: Duration) -> bool {
        if self.slots.get(slot).is_some() {
            return false;
        }
        let passed = if self.is_rooted(slot) { now } else { Time::NEVER };
        let times = SlotTimes { opened: now, start: now, passed, len };
        self.pass(now, slot);
        // Room is made first, so that even the lowest slot is remembered while its opening takes effect.
        while self.is_full()
            && let Some(&(lowest, Opened { times, .. })) = self.slots.first()
        {
            self.forget(now, lowest, times.opened);
        }
        self.lowest = Some(self.lowest.map_or(slot, |it| it.min(slot)));
        self.recent.insert(slot, passed);
        self.slots.insert(slot, Opened { times, leader, has_block_begun: false });
        true
    }

    fn is_full(&self) -> bool {
        let is_lowest_live =
            self.recent.first().map(|it| it.0) == self.slots.first().map(|it| it.0);
        self.slots.len() >= if is_lowest_live { REMEMBERED_SLOTS } else { self.capacity }
    }

    fn forget(&mut self, now: Time, slot: Slot, opened: Time) {
        self.slots.remove(slot);
        self.recent.remove(slot);
        match self.forgotten.back_mut() {
            Some((last, at)) if slot <= *last || opened < *at + COARSE_TIME => {
                *last = slot.max(*last)
            }
            _ => self.forgotten.push_back((slot, opened)),
        }
        while self.forgotten.get(1).is_some_and(|&(_, at)| now >= at + REMOVED_VALIDATOR_GRACE) {
            self.forgotten.pop_front();
        }
    }

    /// When `slot` or a later one was first opened, even if that opening has been forgotten.
    pub(super) fn reached_at(&self, slot: Slot) -> Time {
        let run = self.forgotten.get(self.forgotten.partition_point(|&(last, _)| last < slot));
        run.map_or(Time::NEVER, |&(_, at)| at).min(self.times(slot).start)
    }

    /// Whether this process has ever opened a slot before `slot`.
    pub(super) fn began_before(&self, slot: Slot) -> bool {
        self.lowest.is_some_and(|it| it < slot)
    }

    /// When the last slot before `slot` was opened, unless the root has reached that.
    pub(super) fn lagged_at(&self, slot: Slot) -> Option<Time> {
        let (last, opened) = self.slots.before(slot)?;
        (!self.is_rooted(*last)).then_some(opened.times.opened)
    }

    /// Notes the slots of the durable root, and of the latest root that is still awaited.
    pub fn follow_roots(&mut self, now: Time, root: Option<Slot>, named: Option<Slot>) {
        (self.root, self.named_root) = (root, named);
        self.pass(now, root.unwrap_or_default());
    }

    /// Passes the open slots below `slot`.
    fn pass(&mut self, now: Time, slot: Slot) {
        let changes = |&(it, passed): &(Slot, Time)| {
            (it < slot && now < passed) || now >= passed + LIVE_AFTER_END
        };
        for (recent, passed) in Vec::from_iter(self.recent.onward(Slot(0)).copied().filter(changes))
        {
            if now < passed {
                self.slots.get_mut(recent).expect("a recent slot is remembered").times.passed = now;
                *self.recent.get_mut(recent).expect("it was just found") = now;
            } else {
                self.recent.remove(recent);
            }
        }
    }

    /// Starts the timers of `slot` again if it has not been passed, because its block has only now
    /// begun. Peers can cause that once in each slot. Returns whether it did.
    pub fn note_block_begun(&mut self, now: Time, slot: Slot, is_own: bool) -> bool {
        let open = self.slots.get_mut(slot).filter(|it| it.times.passed == Time::NEVER);
        let Some(open) = open.filter(|it| is_own || !it.has_block_begun) else { return false };
        (open.times.start, open.has_block_begun) = (now, true);
        true
    }

    /// The latest slot that the client has opened, or has named a root in.
    pub(super) fn latest(&self) -> Option<Slot> {
        self.slots.last().map(|it| it.0).max(self.root).max(self.named_root)
    }

    /// The latest slot that has been opened or rooted, and the nearby slots after it.
    pub(super) fn upcoming(&self) -> Range<Slot> {
        let reached = self.slots.last().map(|it| it.0).max(self.root).unwrap_or_default();
        reached..Slot(reached.0.saturating_add(NEARBY_SLOTS + 1))
    }

    /// The opened slots that are live or have lately been, in order.
    pub(super) fn recent(&self) -> impl Iterator<Item = Slot> {
        self.recent.onward(Slot(0)).map(|it| it.0)
    }

    pub(super) fn recent_count(&self) -> usize {
        self.recent.len()
    }

    /// The opened slots from `first` on, in order.
    pub(super) fn opened_from(&self, first: Slot) -> impl Iterator<Item = Slot> {
        self.slots.onward(first).map(|it| it.0)
    }

    pub(super) fn leader(&self, slot: Slot) -> Option<&PublicKey> {
        Some(&self.slots.get(slot)?.leader)
    }

    /// Whether `slot` is recent enough for the client to open it. An engine's call to open a slot may
    /// come just after its call to root it.
    pub(super) fn may_yet_open(&self, slot: Slot) -> bool {
        slot.0.saturating_add(NEARBY_SLOTS) >= self.root.unwrap_or_default().0
    }

    pub(super) fn root(&self) -> Option<Slot> {
        self.root
    }

    pub(super) fn is_rooted(&self, slot: Slot) -> bool {
        Some(slot) <= self.root
    }

    /// A slot that was skipped starts and ends when the next one was opened.
    pub(super) fn times(&self, slot: Slot) -> SlotTimes {
        match self.slots.onward(slot).next() {
            Some((next, opened)) if *next == slot => opened.times,
            Some((_, next)) if Some(slot) > self.root || self.is_nearby(slot) => {
                SlotTimes::skipped_at(next.times.opened)
            }
            _ if Some(slot) > self.root => SlotTimes::UNOPENED,
            _ => SlotTimes::LONG_PAST,
        }
    }

    pub(super) fn live(&self, slot: Slot) -> Range<Time> {
        match self.times(slot).passed {
            passed if self.is_nearby(slot) => Time(0)..passed + LIVE_AFTER_END,
            Time::NEVER => Time::NEVER..Time::NEVER,
            _ => Time(0)..Time(0),
        }
    }

    pub(super) fn is_jumped(&self, slot: Slot) -> bool {
        let (first, last) = nearby(slot).into_inner();
        self.opened_from(first).next().is_some_and(|opened| opened > last)
    }

    fn is_nearby(&self, slot: Slot) -> bool {
        let nearby = nearby(slot);
        nearby.contains(&self.root.unwrap_or_default())
            || self.opened_from(*nearby.start()).next().is_some_and(|it| it <= *nearby.end())
    }
}

/// The slots that are live once `slot` has been opened or rooted.
pub(super) fn nearby(slot: Slot) -> RangeInclusive<Slot> {
    Slot(slot.0.saturating_sub(NEARBY_SLOTS))..=Slot(slot.0.saturating_add(NEARBY_SLOTS))
}

#[cfg(test)]
mod tests {
    use super::*;

    // Bug 3482.
    #[test]
    fn an_opening_copies_few_of_the_openings_that_an_earlier_copy_holds() {
        let (mut openings, leader) = (Openings::new(Lanes::ONE), PublicKey([1; 32]));
        let mut open = |slot| {
            openings.open(Time(0) + ms(slot), Slot(slot), leader, ms(400));
            (slot >= 20_000).then(|| openings.clone())
        };
        let copies = Vec::from_iter((0..20_002).filter_map(&mut open));
        let address = |copy: &Openings, slot| copy.leader(slot).map(std::ptr::from_ref);
        let is_copied = |&slot: &Slot| address(&copies[0], slot) != address(&copies[1], slot);
        assert!(copies[1].opened_from(Slot(0)).filter(is_copied).count() < 200);
    }

    // Bug 863.
    #[test]
    fn a_slot_is_remembered_for_as_long_as_it_is_live() {
        let (mut openings, leader) = (Openings::new(Lanes::new(16).unwrap()), PublicKey([1; 32]));
        (0..1100).for_each(|slot| _ = openings.open(Time(1), Slot(slot), leader, ms(400)));
        assert_eq!(openings.leader(Slot(0)), Some(&leader));
        openings.open(Time(1) + LIVE_AFTER_END, Slot(1100), leader, ms(400));
        assert!(openings.opened_from(Slot(0)).eq((77..=1100).map(Slot)));
    }
}
