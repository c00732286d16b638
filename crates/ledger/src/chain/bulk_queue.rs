//! The sets that were fetched long after their slots, on their way to the store (D8).
//!
//! The store may put them off, and they then wait here. Repair asks for no more of them while many wait, so
//! catching up goes at whatever pace the store takes them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use kestrel_broadcast::ingest::assembly::Assembly;
use kestrel_link::io::env::Env;
use kestrel_link::time::{Time, ms};
use kestrel_shred::{PerLane, Set, SetId, Slot};

use crate::chain::forks::Forks;
use crate::io::actions::Actions;
use crate::io::storage::Write;
use crate::sync::wants::Wants;

/// The most bytes of one [`Age`] that may wait, times the fetcher's breadth. Repair stops at half of this, and the rest is for what it has asked for
/// already. The store gets a quarter at a time, which is all that a live block can be queued behind.
const MAX_BYTES: usize = 16 << 20;

/// A smaller set counts as this large, which bounds their number.
const LEAST_BYTES: usize = 16 << 10;

/// Sets that were put off are offered again after this long.
const RETRY: Duration = ms(25);

/// The same if the store has taken others since the last try. Those have set its archiver going, and under a small limit
/// each try may find room for only one set.
const RETRY_AFTER_PROGRESS: Duration = ms(5);

/// Where a set's slot is. A store may put off history for as long as its archive is down, so each kind has its own
/// bound.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Age {
    AfterRoot,
    History,
}

impl Age {
    pub const ALL: [Self; 2] = [Self::AfterRoot, Self::History];

    /// The slots that are nearest to the root go first.
    fn place(self, slot: Slot) -> u64 {
        if self == Self::History { !slot.0 } else { slot.0 }
    }

    pub fn of(forks: &Forks, slot: Slot) -> Self {
        if forks[slot].root().is_some_and(|root| slot < root.slot) {
            Self::History
        } else {
            Self::AfterRoot
        }
    }
}

/// What decides which slots' sets are bulk, if repair brings them.
pub struct BulkRule {
    /// The slot of the latest root that each lane is catching up to.
    pub named: PerLane<Option<Slot>>,
    pub is_stuck: bool,
}

impl BulkRule {
    /// The age of a slot whose sets can wait for room. Those of a live slot cannot, nor those that mend the root
    /// or a later block. An awaited block waits for a slow archive, but not for one that fails.
    pub fn age(
        &self,
        env: &Env,
        assembly: &Assembly,
        forks: &Forks,
        wants: &Wants,
        slot: Slot,
    ) -> Option<Age> {
        let (schedule, age) = (env.schedule(), Age::of(forks, slot));
        let is_running =
            schedule.start(slot) != Time::NEVER && schedule.live(slot).contains(&env.now);
        let is_urgent = (is_running && Some(slot) > self.named[slot])
            || env.now < assembly.fed_by_tree(slot) + env.cluster.clock().missing_after()
            || wants.is_refetching(slot)
            || (self.is_stuck && wants.is_awaited(slot));
        (age == Age::History || !is_urgent).then_some(age)
    }
}

type Key = (Age, u64, SetId);

struct Queued {
    /// `None` while the store has it.
    set: Option<Set>,
    weight: usize,
}

#[derive(Default)]
pub struct BulkQueue {
    /// The fetcher's, as of its latest round.
    pub breadth: usize,
    sets: BTreeMap<Key, Queued>,
    /// Their bytes, by age.
    bytes: [usize; 2],
    /// The sets that the store has, and will then discard. They are not among `sets`, so they can be offered again.
    doomed: Vec<SetId>,
    /// How many bytes of both kinds the store has.
    handed_bytes: usize,
    retry_at: Option<Time>,
    /// Whether the store has taken a set since that was last set.
    has_progressed: bool,
    /// Whether the store has last put off a set because its archive fails.
    pub is_stuck: bool,
}

impl BulkQueue {
    pub fn bytes(&self) -> usize {
        self.bytes.iter().sum()
    }

    /// Whether repair should fetch more, by age.
    pub fn has_room(&self) -> [bool; 2] {
        self.bytes.map(|bytes| bytes < self.most_bytes() / 2)
    }

    fn most_bytes(&self) -> usize {
        MAX_BYTES * self.breadth.max(1)
    }

    /// Whether the store has yet to take a set of `slot`.
    pub fn has(&self, slot: Slot) -> bool {
        Age::ALL.into_iter().any(|age| self.sets.range(keys_of(age, slot)).next().is_some())
    }

    /// Notes that the store has been told to discard the unclaimed sets of `slot`.
    pub fn note_discard(&mut self, slot: Slot) {
        for age in Age::ALL {
            let handed = self.sets.extract_if(keys_of(age, slot), |_, it| it.set.is_none());
            for ((.., id), queued) in handed {
                self.bytes[age as usize] -= queued.weight;
                self.doomed.push(id);
            }
        }
    }

    /// Takes a set, unless too many wait. Returns whether it did.
    pub fn offer(&mut self, out: &mut Actions, forks: &Forks, set: Set) -> bool {
        let age = Age::of(forks, set.header().slot);
        let is_taken = self.bytes[age as usize] < self.most_bytes();
        if is_taken && self.age_of(&set).is_none() {
            self.insert(age, set);
            self.hand_over(out);
        }
        is_taken
    }

    /// Notes that the store has written a set, or has failed to.
    pub fn finish(&mut self, out: &mut Actions, set: &Set) {
        self.has_progressed = true;
        self.take_back(set);
        self.hand_over(out);
    }

    pub fn put_off(&mut self, now: Time, forks: &Forks, set: Set) {
        self.take_back(&set);
        // A doomed set may have been fetched again already.
        if self.age_of(&set).is_none() {
            self.insert(Age::of(forks, set.header().slot), set);
        }
        self.retry_at.get_or_insert_with(|| {
            now + if std::mem::take(&mut self.has_progressed) {
                RETRY_AFTER_PROGRESS
            } else {
                RETRY
            }
        });
    }

    fn age_of(&self, set: &Set) -> Option<Age> {
        Age::ALL.into_iter().find(|&age| self.sets.contains_key(&key(age, set)))
    }

    fn insert(&mut self, age: Age, set: Set) {
        self.bytes[age as usize] += weight(&set);
        self.sets.insert(key(age, &set), Queued { weight: weight(&set), set: Some(set) });
    }

    fn take_back(&mut self, set: &Set) {
        self.handed_bytes -= weight(set);
        // The store answers in order, so a doomed copy comes back before a later one.
        if let Some(doomed) = self.doomed.iter().position(|&it| it == set.header().id()) {
            self.doomed.swap_remove(doomed);
            return;
        }
        let age = self.age_of(set).expect("the store has answered a write that it was not given");
        self.sets.remove(&key(age, set));
        self.bytes[age as usize] -= weight(set);
    }

    pub fn wake_at(&self) -> Time {
        self.retry_at.unwrap_or(Time::NEVER)
    }

    pub fn tick(&mut self, out: &mut Actions) {
        self.retry_at = None;
        self.hand_over(out);
    }

    fn hand_over(&mut self, out: &mut Actions) {
        let most = self.most_bytes() / 4;
        let mut waiting = self.sets.values_mut().filter_map(|it| it.set.take());
        while self.retry_at.is_none()
            && self.handed_bytes < most
            && let Some(set) = waiting.next()
        {
            self.handed_bytes += weight(&set);
            out.write(Write::BulkSet(set));
        }
    }
}

fn key(age: Age, set: &Set) -> Key {
    (age, age.place(set.header().slot), set.header().id())
}

fn keys_of(age: Age, slot: Slot) -> RangeInclusive<Key> {
    (age, age.place(slot), SetId([0; 32]))..=(age, age.place(slot), SetId([u8::MAX; 32]))
}

fn weight(set: &Set) -> usize {
    set.data().len().max(LEAST_BYTES)
}

#[cfg(test)]
mod tests {
    use kestrel_shred::{ClusterId, CodingRule, Lanes, SecretKey, Shredder};

    use super::*;
    use crate::io::storage::Recovered;

    // Bug 1410.
    #[test]
    fn a_doomed_set_that_is_put_off_does_not_take_the_place_of_its_second_copy() {
        let (cluster, key) = (ClusterId([1; 32]), SecretKey::from_seed([1; 32]));
        let mut shredder = Shredder::new(cluster, key, CodingRule::default(), Slot(1), None);
        let set = shredder.next_set(b"bytes").set();
        let forks = Forks::new(&Recovered::default(), Lanes::ONE);
        for is_store_slow in [false, true] {
            let (mut queue, out) = (BulkQueue::default(), &mut Actions::default());
            queue.offer(out, &forks, set.clone());
            queue.note_discard(Slot(1));
            queue.offer(out, &forks, set.clone());
            assert!(out.next_action().is_some());
            queue.put_off(Time(0), &forks, set.clone());
            if is_store_slow {
                queue.tick(out);
            }
            while out.next_action().is_some() {
                queue.finish(out, &set);
            }
            assert_eq!(queue.bytes(), 0);
        }
    }
}
