//! Finding the relays and heads that fail to deliver what they owe this node.
//!
//! Each is compared with the others of the same slot, and not with a fixed standard. So neither a lossy
//! link of this node's own, nor a leader that leaves its trees empty, makes anybody a suspect.

use std::collections::BTreeMap;

use kestrel_link::cluster::epoch::{Epoch, ValidatorIndex};
use kestrel_link::io::counters::Counter;
use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::time::Time;
use kestrel_link::wire::feedback::Bitmap;
use rustc_hash::FxHashMap;

use super::outcome::SlotOutcome;
use crate::policy::{EVIDENCE_LIFETIME, SHORTEST_SUSPICION, SUSPICION_SPREAD};

/// A relay becomes a suspect when this many shreds were to be expected of it, and it delivered less than
/// this share of them. An honest relay has such bad luck about once in 10,000 times.
const SHREDS_FOR_VERDICT: f32 = 6.0;
const SUSPECT_BELOW: f32 = 0.4;
/// One slot counts for at most this many shreds, so that it takes three hostile leaders in a row to frame a relay.
const MOST_SHREDS_FROM_ONE_SLOT: f32 = 2.9;
/// The past counts for at most this many, so that a good record cannot hide a failure for long.
const MOST_SHREDS_FROM_THE_PAST: f32 = 8.0;
const _: () = assert!(2.0 * MOST_SHREDS_FROM_ONE_SLOT < SHREDS_FOR_VERDICT);

/// A score shrinks to this share in each slot that is large enough to judge, and in which its relay owed nothing.
const KEPT_WHEN_IDLE: f32 = 0.4;

#[derive(Clone, Copy, Default)]
struct Score {
    /// What an average relay would have delivered of the shreds that this one owed.
    expected: f32,
    delivered: f32,
}

impl Score {
    fn scaled(self, factor: f32) -> Self {
        Self { expected: self.expected * factor, delivered: self.delivered * factor }
    }

    fn at_most(self, shreds: f32) -> Self {
        self.scaled(shreds / self.expected.max(shreds))
    }

    /// Adds the score of one of a slot's `lanes`, and returns whether the relay has now failed.
    fn add(&mut self, slot: Self, lanes: usize) -> bool {
        let (past, slot) = (
            self.at_most(MOST_SHREDS_FROM_THE_PAST),
            slot.at_most(MOST_SHREDS_FROM_ONE_SLOT / lanes as f32),
        );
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

#[derive(Default)]
pub struct Suspects {
    /// At most two for each validator, each with when it last changed.
    scores: FxHashMap<(ValidatorIndex, Role), (Score, Time)>,
    /// Until when each is a suspect.
    until: BTreeMap<ValidatorIndex, Time>,
}

impl Suspects {
    pub(crate) fn note(&mut self, env: &Env, out: &mut Outputs, outcome: &SlotOutcome) {
        self.until.retain(|_, until| env.now < *until);
        self.scores.retain(|_, (_, changed)| env.now < *changed + EVIDENCE_LIFETIME);
        let Some(delivery) = outcome.delivery() else { return };
        let mut in_this_slot = FxHashMap::<_, Score>::default();
        for shred in &outcome.owed {
            let debtors =
                [shred.head.map(|it| (it, Role::Head)), shred.relay.map(|it| (it, Role::Relay))];
            for debtor in debtors.into_iter().flatten() {
                let score = in_this_slot.entry(debtor).or_default();
                score.expected += delivery;
                score.delivered += f32::from(shred.has_arrived);
            }
        }
        // A hostile leader can give duty to members that honest leaders give none, so that no good record
        // outweighs its word. Its slots must not add up unless they follow each other.
        let idle = self.scores.iter_mut().filter(|(debtor, _)| !in_this_slot.contains_key(debtor));
        idle.for_each(|(_, (score, _))| *score = score.scaled(KEPT_WHEN_IDLE));
        for (debtor @ (validator, _), in_slot) in in_this_slot {
            let (score, changed) = self.scores.entry(debtor).or_default();
            *changed = env.now;
            if score.add(in_slot, env.cluster.lanes().count()) {
                self.scores.remove(&debtor);
                // The time differs from relay to relay, so that a group of withholders is not let
                // back at once.
                let spread = SUSPICION_SPREAD * u32::from(env.cluster.key(validator).0[0]) / 256;
                self.until.insert(validator, env.now + SHORTEST_SUSPICION + spread);
                out.count(Counter::RelaysSuspected);
            }
        }
    }

    pub(crate) fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.scores.retain(|&(scored, _), _| scored != peer);
        self.until.remove(&peer);
    }

    pub fn contains(&self, now: Time, peer: ValidatorIndex) -> bool {
        self.until.get(&peer).is_some_and(|&until| now < until)
    }

    /// The relays that have lately failed this node, in order.
    pub fn all(&self, now: Time) -> impl Iterator<Item = ValidatorIndex> {
        self.until.iter().filter(move |(_, until)| now < **until).map(|(&relay, _)| relay)
    }

    /// The ranks in `epoch` of the relays that have lately failed this node.
    pub(crate) fn ranks(&self, now: Time, epoch: &Epoch) -> Bitmap {
        self.all(now).filter_map(|relay| epoch.rank(relay)).collect()
    }
}
