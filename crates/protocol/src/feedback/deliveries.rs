//! Keeping score of the first waves: how much of them arrives, and which relays fail to deliver.
//!
//! Trees are deterministic, so shortly after a slot a node can work out who owed it each shred: the
//! tree's head, and its relay if this node was a leaf. Each is compared with the others of the same slot, and not with a fixed standard, so that a
//! lossy link of this node's own makes nobody a suspect. A shred that came late, or that was refused
//! because its relay garbles, counts as not delivered.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use kestrel_shred::Slot;
use rustc_hash::FxHashMap;

use crate::cluster::epoch::{Epoch, ValidatorIndex};
use crate::ingest::assembly::Assembly;
use crate::io::counters::Counter;
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::relay::maps::RelayMaps;
use crate::time::{Time, ms};
use crate::wire::feedback::Bitmap;
use crate::wire::relay_map::RelayMapId;

/// A slot is scored this long after its end.
const SCORING_DELAY: Duration = ms(450);

/// Scoring costs a search of the tree for each shred, so a large block's sets are sampled.
const MOST_SETS_SCORED: usize = 24;

/// After a slot of which less than this arrived, the next is scored in full, to find the culprits sooner.
const POOR_DELIVERY: f32 = 0.6;

/// A slot is not scored on fewer shreds than this.
const FEWEST_SHREDS_SCORED: usize = 100;

/// A relay is expected to deliver at least this share, even if the others do no better. Otherwise a
/// node that all its relays starve would suspect none of them.
const LEAST_EXPECTED_DELIVERY: f32 = 0.3;

/// The reported delivery is the median of this many slots, or the better of the last two if that is
/// less. So no single leader decides it, and a lasting failure shows after two slots.
const SLOTS_REPORTED: usize = 5;
const REPORT_LIFETIME: Duration = ms(10_000);

/// A relay becomes a suspect when this many shreds were to be expected of it, and it delivered less
/// than this share of them. An honest relay has such bad luck about once in 10,000 times.
const SHREDS_FOR_VERDICT: f32 = 6.0;
const SUSPECT_BELOW: f32 = 0.4;

/// A relay's past is scaled down to this many shreds before each new slot is added, so that a good
/// record cannot hide a failure for long.
const SHREDS_REMEMBERED: f32 = 8.0;

/// One slot counts for no more shreds than this. It then takes three bad slots in a row to spoil a
/// good record, so one leader cannot frame a relay by not sending it its shreds.
const MOST_SHREDS_FROM_ONE_SLOT: f32 = 4.0;

/// A suspect has no duty by which to clear itself, so suspicion expires. The time differs from relay
/// to relay, so that a group of withholders is not let back all at once.
const SHORTEST_SUSPICION: Duration = ms(30_000);
const SUSPICION_SPREAD: Duration = ms(20_000);

#[derive(Clone, Copy, Default)]
struct Score {
    /// What an average relay would have delivered of the shreds that this one owed.
    expected: f32,
    delivered: f32,
}

impl Score {
    fn at_most(self, shreds: f32) -> Self {
        let scale = shreds / self.expected.max(shreds);
        Self { expected: self.expected * scale, delivered: self.delivered * scale }
    }

    /// Adds one slot's score, and returns whether the relay has now failed.
    fn add(&mut self, slot: Self) -> bool {
        let (past, slot) =
            (self.at_most(SHREDS_REMEMBERED), slot.at_most(MOST_SHREDS_FROM_ONE_SLOT));
        *self = Self {
            expected: past.expected + slot.expected,
            delivered: past.delivered + slot.delivered,
        };
        self.expected >= SHREDS_FOR_VERDICT && self.delivered < SUSPECT_BELOW * self.expected
    }
}

/// A node is scored apart in each role, or it could hide failing in one by doing well in the other.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Role {
    Head,
    Relay,
}

/// One shred that this node should have been sent.
struct Owed {
    /// Those who had to pass it on, leaving out the leader and this node.
    head: Option<ValidatorIndex>,
    relay: Option<ValidatorIndex>,
    has_arrived: bool,
}

#[derive(Default)]
pub(crate) struct Deliveries {
    /// The live slots of which shreds have come, and which are not yet due to be scored.
    unscored: BTreeSet<Slot>,
    /// The share of the first wave that arrived in each of the latest slots, and when it was scored.
    recent: VecDeque<(f32, Time)>,
    /// At most two for each validator.
    scores: FxHashMap<(ValidatorIndex, Role), Score>,
    /// Until when each is a suspect.
    suspects: BTreeMap<ValidatorIndex, Time>,
}

impl Deliveries {
    /// Notes that a set of `slot` has been seen.
    pub(crate) fn set_seen(&mut self, env: &Env, slot: Slot) {
        if env.now < env.schedule().end(slot) + SCORING_DELAY {
            self.unscored.insert(slot);
        }
    }

    pub(crate) fn wake_at(&self, env: &Env) -> Time {
        self.unscored.first().map_or(Time::NEVER, |&slot| env.schedule().end(slot) + SCORING_DELAY)
    }

    pub(crate) fn tick(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        assembly: &Assembly,
        maps: &mut RelayMaps,
    ) {
        self.suspects.retain(|_, until| env.now < *until);
        while env.now >= self.wake_at(env)
            && let Some(slot) = self.unscored.pop_first()
        {
            let is_poor = self.recent.front().is_some_and(|&(share, _)| share < POOR_DELIVERY);
            let most_sets = if is_poor { usize::MAX } else { MOST_SETS_SCORED };
            let owed = shreds_owed(env, assembly, maps, slot, most_sets);
            let arrived = owed.iter().filter(|shred| shred.has_arrived).count();
            let delivery = arrived as f32 / owed.len() as f32;
            if owed.len() >= FEWEST_SHREDS_SCORED {
                self.recent.truncate(SLOTS_REPORTED - 1);
                self.recent.push_front((delivery, env.now));
                self.score(env, out, &owed, delivery);
            }
        }
    }

    fn score(&mut self, env: &Env, out: &mut Outputs, owed: &[Owed], delivery: f32) {
        let mut in_this_slot = FxHashMap::<_, Score>::default();
        for shred in owed {
            let debtors =
                [shred.head.map(|it| (it, Role::Head)), shred.relay.map(|it| (it, Role::Relay))];
            for debtor in debtors.into_iter().flatten() {
                let score = in_this_slot.entry(debtor).or_default();
                score.expected += match debtor {
                    (_, Role::Head) => delivery,
                    (_, Role::Relay) => delivery.max(LEAST_EXPECTED_DELIVERY),
                };
                score.delivered += f32::from(shred.has_arrived);
            }
        }
        for (debtor @ (validator, _), score) in in_this_slot {
            if self.scores.entry(debtor).or_default().add(score) {
                self.scores.remove(&debtor);
                let spread = SUSPICION_SPREAD * u32::from(env.cluster.key(validator).0[0]) / 256;
                self.suspects.insert(validator, env.now + SHORTEST_SUSPICION + spread);
                out.count(Counter::RelaysSuspected);
            }
        }
    }

    /// The share of recent first waves that arrived, if any have been scored.
    pub(crate) fn percent(&self, now: Time) -> Option<u8> {
        let fresh = self.recent.iter().filter(|(_, scored)| now < *scored + REPORT_LIFETIME);
        let mut percents = Vec::from_iter(fresh.map(|(share, _)| (100.0 * share).round() as u8));
        let better_of_last_two =
            percents.first_chunk().map_or(100, |&[last, before]| last.max(before));
        percents.sort_unstable();
        percents.get(percents.len() / 2).map(|&median| median.min(better_of_last_two))
    }

    /// The ranks in `epoch` of the relays that have lately failed this node.
    pub(crate) fn suspects(&self, now: Time, epoch: &Epoch) -> Bitmap {
        let current = self.suspects.iter().filter(|(_, until)| now < **until);
        current.filter_map(|(&relay, _)| epoch.rank(relay)).collect()
    }
}

/// For a sample of the first wave of `slot`: who owed this node each shred, and whether it came.
fn shreds_owed(
    env: &Env,
    assembly: &Assembly,
    maps: &mut RelayMaps,
    slot: Slot,
    most_sets: usize,
) -> Vec<Owed> {
    let (Some(me), Some(trees)) = (env.me, maps.trees(env, slot, RelayMapId::FIRST_WAVE)) else {
        return Vec::new();
    };
    let settled = Vec::from_iter(assembly.sets(slot).filter(|set| set.first_wave_is_over(env.now)));
    // Relays send each index for one version only, so a leader that signs two would frame them.
    if settled.windows(2).any(|pair| pair[0].header.number == pair[1].header.number) {
        return Vec::new();
    }
    let sample = settled.iter().step_by(settled.len().div_ceil(most_sets).max(1));
    let owed = sample.flat_map(|set| {
        trees.first_wave_indices(&set.header).filter_map(move |index| {
            let tree = trees.tree(set.header.number, index);
            let parent = tree.parent(me).filter(|&parent| parent != trees.leader())?;
            let (head, has_arrived) = (tree.head(), set.punctual.contains(index));
            let relay = Some(parent).filter(|&parent| parent != head);
            Some(Owed {
                head: Some(head).filter(|&head| head != trees.leader()),
                relay,
                has_arrived,
            })
        })
    });
    owed.collect()
}
