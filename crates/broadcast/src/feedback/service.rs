//! How much of the latest first waves has reached this node, which it reports to leaders.
//!
//! It goes by several slots, so that no one leader decides it.

use std::collections::BTreeMap;

use kestrel_link::io::env::Env;
use kestrel_link::time::Time;
use kestrel_shred::Slot;

use super::outcome::SlotOutcome;
use crate::policy::{EVIDENCE_LIFETIME, SLOTS_REPORTED};

/// The verdicts of so many slots are kept, of up to this many lanes.
const SLOTS_KEPT: usize = 8;
const MOST_LANES_KEPT: usize = 16;
const _: () = assert!(SLOTS_REPORTED <= SLOTS_KEPT);

struct Verdict {
    expires: Time,
    delivery: Option<f32>,
}

#[derive(Default)]
pub struct Service {
    /// They are ordered by slot and not by when they were reached, or hostile leaders could hold their slots back, and
    /// have them judged in a row.
    recent: BTreeMap<Slot, Verdict>,
}

impl Service {
    pub fn note(&mut self, env: &Env, outcome: &SlotOutcome) {
        let lifetime = EVIDENCE_LIFETIME.max(env.cluster.clock().slot_len * SLOTS_KEPT as u32);
        let verdict = Verdict { expires: env.now + lifetime, delivery: outcome.delivery() };
        self.recent.insert(outcome.slot, verdict);
        while self.recent.len() > SLOTS_KEPT * env.lanes().count().min(MOST_LANES_KEPT) {
            self.recent.pop_first();
        }
    }

    /// The share of recent first waves that arrived, if more than one was large enough to tell.
    pub fn delivery_percent(&self, now: Time) -> Option<u8> {
        let fresh = self.recent.values().rev().filter(|verdict| now < verdict.expires);
        let shares = fresh.filter_map(|verdict| verdict.delivery).take(SLOTS_REPORTED);
        let mut percents = Vec::from_iter(shares.map(|share| (100.0 * share).round() as u8));
        percents.sort_unstable();
        percents.get(1).copied()
    }
}
