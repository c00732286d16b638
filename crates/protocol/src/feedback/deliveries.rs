//! Keeping score of the first waves: how much of them arrives, and which relays fail to deliver.
//!
//! Trees are deterministic, so shortly after a slot a node can work out who owed it each shred. A
//! relay is compared with the others of the same slot, and not with a fixed standard, so that a
//! lossy link of this node's own makes nobody a suspect. A shred that came late, or that was refused
//! because its relay garbles, counts as not delivered.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use kestrel_shred::Slot;

use crate::cluster::epoch::{Epoch, ValidatorIndex};
use crate::ingest::assembly::{Assembly, PUNCTUAL_WITHIN};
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

/// A slot is not scored on fewer shreds than this, nor if less than this share of them came. Then
/// the fault is more likely to be the leader's or this node's own.
const FEWEST_SHREDS_SCORED: usize = 100;
const LEAST_DELIVERY_SCORED: f32 = 0.15;

/// The reported delivery is the median of this many slots, so no single leader decides it.
const SLOTS_REPORTED: usize = 5;
const REPORT_LIFETIME: Duration = ms(10_000);

/// A relay becomes a suspect when this many shreds were to be expected of it, and it delivered less
/// than this share of them. An honest relay has such bad luck about once in 10,000 times.
const SHREDS_FOR_VERDICT: f32 = 6.0;
const SUSPECT_BELOW: f32 = 0.4;

/// A relay's past is scaled down to this many shreds before each new slot is added, so that a good
/// record cannot hide a failure for long.
const SHREDS_REMEMBERED: f32 = 8.0;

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

#[derive(Default)]
pub(crate) struct Deliveries {
    /// The live slots of which shreds have come, and which are not yet due to be scored.
    unscored: BTreeSet<Slot>,
    /// The share of the first wave that arrived in each of the latest slots, and when it was scored.
    recent: VecDeque<(f32, Time)>,
    /// By validator index.
    scores: Vec<Score>,
    /// Until when each is a suspect.
    suspects: BTreeMap<ValidatorIndex, Time>,
}

impl Deliveries {
    /// Notes that a set of `slot` has been seen.
    pub(crate) fn set_seen(&mut self, env: &Env, slot: Slot) {
        if env.now < env.clock().end(slot) + SCORING_DELAY {
            self.unscored.insert(slot);
        }
    }

    pub(crate) fn wake_at(&self, env: &Env) -> Time {
        self.unscored.first().map_or(Time::NEVER, |&slot| env.clock().end(slot) + SCORING_DELAY)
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
            let owed = shreds_owed(env, assembly, maps, slot);
            let arrived = owed.iter().filter(|(_, arrived)| *arrived).count();
            let delivery = arrived as f32 / owed.len() as f32;
            if owed.len() >= FEWEST_SHREDS_SCORED && delivery >= LEAST_DELIVERY_SCORED {
                self.recent.truncate(SLOTS_REPORTED - 1);
                self.recent.push_front((delivery, env.now));
                self.score(env, out, &owed, delivery);
            }
        }
    }

    fn score(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        owed: &[(ValidatorIndex, bool)],
        delivery: f32,
    ) {
        self.scores.resize(env.cluster.keys().len(), Score::default());
        for Score { expected, delivered } in &mut self.scores {
            let scale = SHREDS_REMEMBERED / expected.max(SHREDS_REMEMBERED);
            (*expected, *delivered) = (*expected * scale, *delivered * scale);
        }
        for &(relay, arrived) in owed {
            self.scores[relay.get()].expected += delivery;
            self.scores[relay.get()].delivered += f32::from(arrived);
        }
        for (relay, score) in (0..).map(ValidatorIndex).zip(&mut self.scores) {
            if score.expected >= SHREDS_FOR_VERDICT
                && score.delivered < SUSPECT_BELOW * score.expected
            {
                let spread = SUSPICION_SPREAD * u32::from(env.cluster.key(relay).0[0]) / 256;
                self.suspects.insert(relay, env.now + SHORTEST_SUSPICION + spread);
                *score = Score::default();
                out.count(Counter::RelaysSuspected);
            }
        }
    }

    /// The share of recent first waves that arrived, if any have been scored.
    pub(crate) fn percent(&self, now: Time) -> Option<u8> {
        let fresh = self.recent.iter().filter(|(_, scored)| now < *scored + REPORT_LIFETIME);
        let mut percents = Vec::from_iter(fresh.map(|(share, _)| (100.0 * share).round() as u8));
        percents.sort_unstable();
        percents.get(percents.len() / 2).copied()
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
) -> Vec<(ValidatorIndex, bool)> {
    let (Some(me), Some(trees)) = (env.me, maps.trees(env, slot, RelayMapId::FIRST_WAVE)) else {
        return Vec::new();
    };
    let settled = Vec::from_iter(
        assembly.sets(slot).filter(|set| env.now >= set.first_seen + PUNCTUAL_WITHIN),
    );
    // Relays send each index for one version only, so a leader that signs two would frame them.
    if settled.windows(2).any(|pair| pair[0].header.number == pair[1].header.number) {
        return Vec::new();
    }
    let sample = settled.iter().step_by(settled.len().div_ceil(MOST_SETS_SCORED).max(1));
    let owed = sample.flat_map(|set| {
        trees.first_wave_indices(&set.header).filter_map(move |index| {
            let parent = trees.tree(set.header.number, index).parent(me)?;
            (parent != trees.leader()).then_some((parent, set.punctual.contains(index)))
        })
    });
    owed.collect()
}
