//! The slots that this process has reported missing or invalid, if slots follow consensus.
//!
//! A replay needs them, since the store cannot tell such a slot from a gap in the numbering, and the schedule remembers
//! only the latest openings. Everything here counts places.

use std::collections::{BTreeMap, VecDeque};

use kestrel_protocol::{Event, Schedule};
use kestrel_shred::{BlockRef, Lanes, Slot};

use crate::client::replay::Resume;
use crate::client::replay::refusals::Refusals;

/// The most runs, late verdicts and refused roots, of each, that are kept. Lanes share them.
///
/// Those since a lane's root are kept beyond that, since a subscriber has no later root to resume from.
const CAPACITY: usize = 1 << 17;

/// Slots at equal distances, all of which were opened.
#[derive(Clone, Copy)]
struct Run {
    last: Slot,
    step: u64,
}

/// The verdicts of one lane.
pub(crate) struct Verdicts {
    lanes: Lanes,
    root: Option<Slot>,
    /// Runs that hold every verdict and do not overlap, by their first slots. So an engine that leaves no gaps, or equal
    /// ones, needs few runs, however many of its slots in a row are missing.
    runs: BTreeMap<Slot, Run>,
    /// The slots that were opened behind the root, each after that root; the oldest first.
    late: VecDeque<(Slot, Slot)>,
    /// A replay from this slot or an earlier one needs a verdict that has been dropped.
    forgotten: Option<Slot>,
    refusals: Refusals,
}

/// The verdicts that one replay needs.
#[derive(Default)]
pub(crate) struct Recalled {
    runs: Vec<(Slot, Run)>,
    /// The earlier slots that were reported after the subscriber's root.
    pub(crate) late: Vec<Slot>,
    /// The first slot from which a replay is whole, if this one is not.
    pub(crate) whole_from: Option<Slot>,
}

impl Verdicts {
    pub(crate) fn new(lanes: Lanes, root: Option<Slot>) -> Self {
        let refusals = Refusals::new(CAPACITY / lanes.shares());
        Self {
            lanes,
            root,
            runs: BTreeMap::new(),
            late: VecDeque::new(),
            forgotten: None,
            refusals,
        }
    }

    pub(crate) fn note(&mut self, schedule: &Schedule, event: &Event) {
        match *event {
            Event::Rooted(block) => {
                self.root = self.root.max(Some(block.slot));
                self.refusals.note_root(block.slot);
            }
            Event::RootRefused(block) => self.refusals.add(block),
            Event::Missing(slot) if schedule.is_opened_by_client() => self.add(schedule, slot),
            Event::Invalid(slot) if schedule.named_leader(slot).is_some() => {
                self.add(schedule, slot)
            }
            _ => {}
        }
    }

    fn add_to_runs(&mut self, schedule: &Schedule, slot: Slot) {
        let alone = Run { last: slot, step: self.lanes.count() as u64 };
        let has_no_gap_after = |last: Slot| {
            let mut between = (last.0..slot.0).step_by(self.lanes.count()).skip(1);
            between.all(|it| !schedule.may_be_gap(Slot(it)))
        };
        match self.runs.range_mut(..=slot).next_back() {
            Some((_, run)) if run.step == alone.step && has_no_gap_after(run.last) => {
                run.last = slot.max(run.last)
            }
            Some((first, run)) if slot <= run.last => {
                let before = Slot(slot.0 - (slot.0 - first.0) % run.step);
                if before < slot {
                    let rest = std::mem::replace(run, Run { last: before, ..*run });
                    self.runs.extend([(slot, alone), (Slot(before.0 + rest.step), rest)]);
                }
            }
            Some((&first, run)) if first == run.last || slot.0 - run.last.0 == run.step => {
                *run = Run { last: slot, step: slot.0 - run.last.0 }
            }
            _ => _ = self.runs.insert(slot, alone),
        }
    }

    fn add(&mut self, schedule: &Schedule, slot: Slot) {
        self.add_to_runs(schedule, slot);
        self.late.extend(self.root.filter(|&root| slot < root).map(|root| (root, slot)));
        let capacity = CAPACITY / self.lanes.shares();
        let is_passed = |slot: Slot| Some(slot) < self.root;
        if self.runs.len() > capacity
            && self.runs.values().next().is_some_and(|run| is_passed(run.last))
        {
            self.forgotten = self.forgotten.max(self.runs.pop_first().map(|(_, run)| run.last));
        }
        if self.late.len() > capacity && is_passed(self.late[0].0) {
            self.forgotten = self.forgotten.max(self.late.pop_front().map(|(root, _)| root));
        }
    }

    /// The refusals that a subscriber may have missed, and a slot from which they are whole, if these are not.
    pub(super) fn refusals(&self, resume: Resume) -> (VecDeque<BlockRef>, Option<Slot>) {
        let forgotten = self.refusals.forgotten_until(resume);
        (self.refusals.since(resume).collect(), forgotten.map(|it| next_in_lane(self.lanes, it)))
    }

    /// What a subscriber whose last root was in the slot `from` may have missed.
    pub(crate) fn since(&self, from: Slot) -> Recalled {
        let earlier = self.runs.range(..from).next_back().filter(|(_, run)| run.last >= from);
        let runs = earlier.into_iter().chain(self.runs.range(from..));
        let late = self.late.range(self.late.partition_point(|&(root, _)| root < from)..);
        Recalled {
            runs: runs.map(|(&first, &run)| (first, run)).collect(),
            late: late.map(|&(_, slot)| slot).filter(|&slot| slot < from).collect(),
            whole_from: self
                .forgotten
                .filter(|&slot| slot >= from)
                .map(|it| next_in_lane(self.lanes, it)),
        }
    }
}

impl Recalled {
    /// The slots of the runs from `first` on, in order.
    pub(crate) fn slots_from(&self, first: Slot) -> impl Iterator<Item = Slot> {
        let runs = &self.runs[self.runs.partition_point(|(_, run)| run.last < first)..];
        let slots = move |&(start, Run { last, step }): &(Slot, Run)| {
            let skipped = first.0.saturating_sub(start.0).div_ceil(step);
            (skipped..=(last.0 - start.0) / step).map(move |nth| start.0 + nth * step)
        };
        runs.iter().flat_map(slots).map(Slot)
    }

    pub(crate) fn bytes(&self) -> usize {
        size_of_val(&*self.runs) + size_of_val(&*self.late)
    }
}

pub(super) fn next_in_lane(lanes: Lanes, place: Slot) -> Slot {
    Slot(place.0.saturating_add(lanes.count() as u64))
}

#[cfg(test)]
mod tests {
    use kestrel_protocol::{Cluster, ScheduleKind, Validator, ValidatorFile};
    use kestrel_shred::{ClusterId, SecretKey};

    use super::*;

    /// More slots than there is room for, with such gaps between them that each run has two.
    fn too_many() -> impl Iterator<Item = Slot> {
        (1..=CAPACITY as u64 + 1).flat_map(|number| [10 * number - 3, 10 * number]).map(Slot)
    }

    fn rooted(slot: u64) -> Event {
        Event::Rooted(BlockRef::made_up(Slot(slot), 0))
    }

    fn after(events: impl IntoIterator<Item = Event>) -> Verdicts {
        let key = SecretKey::from_seed([1; 32]).public();
        let validators = vec![Validator::new(key, 1, ([127, 0, 0, 1], 1000).into())];
        let file = ValidatorFile::new(ClusterId([1; 32]), 0, validators);
        let cluster =
            Cluster::new(ValidatorFile { schedule: ScheduleKind::Consensus, ..file }).unwrap();
        let mut verdicts = Verdicts::new(Lanes::ONE, None);
        for event in events {
            verdicts.note(cluster.schedule(), &event);
        }
        verdicts
    }

    // Bug 775.
    #[test]
    fn a_replay_learns_that_it_needs_a_verdict_which_has_been_dropped() {
        let mut events = Vec::from_iter(too_many().map(Event::Missing));
        events.insert(2, rooted(11));
        let verdicts = after(events);
        assert_eq!(verdicts.since(Slot(10)).whole_from, Some(Slot(11)));
        let whole = verdicts.since(Slot(11));
        assert_eq!((whole.whole_from, whole.slots_from(Slot(11)).count()), (None, 2 * CAPACITY));
    }

    // Bug 1115.
    #[test]
    #[should_panic(expected = "the runs have no bound")]
    fn the_verdicts_take_bounded_memory_while_the_root_stands_still() {
        let verdicts = after([rooted(1)].into_iter().chain(too_many().map(Event::Missing)));
        assert!(verdicts.runs.len() <= CAPACITY, "the runs have no bound");
    }

    // Bug 1115.
    #[test]
    fn slots_with_equal_gaps_take_one_run() {
        let slots = || (1..=2 * CAPACITY as u64).map(|height| Slot(height << 16));
        let verdicts = after(slots().map(Event::Missing));
        assert_eq!(verdicts.runs.len(), 1);
        assert!(verdicts.since(Slot(0)).slots_from(Slot(0)).eq(slots()));
    }

    #[test]
    fn the_runs_hold_exactly_their_slots_in_whatever_order_those_come() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..500 {
            let mut slots = Vec::from_iter((0..12).map(|_| Slot(rng.u64(..10) * rng.u64(1..5))));
            let verdicts = after(slots.iter().copied().map(Event::Missing));
            slots.sort();
            slots.dedup();
            for from in (0..40).map(Slot) {
                slots.retain(|&slot| slot >= from);
                assert_eq!(Vec::from_iter(verdicts.since(from).slots_from(from)), slots);
            }
        }
    }

    // Bug 1020.
    #[test]
    fn a_replay_from_the_present_root_has_every_later_verdict() {
        let events = [rooted(1)].into_iter().chain(too_many().map(Event::Missing));
        let recalled = after(events).since(Slot(1));
        assert_eq!(recalled.whole_from, None);
        assert!(recalled.slots_from(Slot(1)).eq(too_many()));
    }

    // Bug 1020.
    #[test]
    fn a_replay_from_the_present_root_has_every_late_verdict() {
        let root = 20 * CAPACITY as u64;
        let events = [rooted(root)].into_iter().chain(too_many().map(Event::Missing));
        let recalled = after(events).since(Slot(root));
        assert_eq!(recalled.whole_from, None);
        assert!(recalled.late.into_iter().eq(too_many()));
    }
}
