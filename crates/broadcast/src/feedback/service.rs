//! How well the waves have lately served this node: the delivery that it reports to leaders, and the
//! capacity that it tells its client (O1, O2).
//!
//! Both go by most of the recent slots, so that no one leader decides them.

use std::collections::BTreeMap;

use kestrel_link::io::env::Env;
use kestrel_link::time::Time;
use kestrel_shred::Slot;

use super::outcome::SlotOutcome;
use crate::policy::{
    DOUBLING_TIME, EVIDENCE_LIFETIME, JUDGE_AFTER, LEAST_SHARE_OF_DECLARED, SLOTS_REPORTED,
    WAVES_END_AFTER,
};

/// The node is overloaded if the waves have failed it in at least `FAILED_SLOTS` of the latest
/// `SLOTS_KEPT`. Leaders with a tenth of the stake hold that many once in 2,000 slots.
const SLOTS_KEPT: usize = 8;
const FAILED_SLOTS: usize = 5;
/// With lanes the same share of the blocks must have failed, of as many slots of up to this many lanes.
const MOST_LANES_KEPT: usize = 16;
const _: () = assert!(SLOTS_KEPT < 2 * FAILED_SLOTS && SLOTS_REPORTED <= SLOTS_KEPT);
/// This share of what a failing wave delivers can be data if a wave is to succeed. The rest is for
/// recovery shreds, and for relays that send more than they receive.
const DATA_SHARE: f64 = 0.5;

struct Verdict {
    /// A failure shows later than a success. So with short slots a verdict displaces older ones only from this time on.
    counts_from: Time,
    expires: Time,
    delivery: Option<f32>,
    /// When the block's waves are over; [`Time::NEVER`] if they have brought it in time.
    fails_at: Time,
    useful_bytes: Option<usize>,
}

#[derive(Default)]
pub struct Service {
    /// Those of the window, and those that do not count yet. They are ordered by slot and not by when they were
    /// reached, or hostile leaders could hold their slots back, and have them judged in a row.
    recent: BTreeMap<Slot, Verdict>,
    /// How many verdicts decide whether the node is overloaded.
    window: usize,
    /// The bytes a second that the waves carried when they last failed, and when that was.
    carried: Option<(f64, Time)>,
    /// The most that they have been seen to bring since then, and when that was.
    brought: (f64, Time),
    /// Whether the node has long been unable to read all that comes. It may then see no slot in time to judge it.
    pub is_starved: bool,
}

impl Service {
    pub fn note(&mut self, env: &Env, outcome: &SlotOutcome) {
        let SlotOutcome { slot, fails_at, useful_bytes, .. } = *outcome;
        let lifetime = EVIDENCE_LIFETIME.max(env.cluster.clock().slot_len * SLOTS_KEPT as u32);
        let (expires, delivery) = (env.now + lifetime, outcome.delivery());
        self.recent.retain(|_, verdict| env.now < verdict.expires);
        let (pace, lanes) = (env.schedule().pace(), env.lanes().count());
        let wait = (WAVES_END_AFTER - JUDGE_AFTER).saturating_sub(pace);
        let counts_from = env.now + wait;
        self.recent
            .insert(slot, Verdict { counts_from, expires, delivery, fails_at, useful_bytes });
        self.window = SLOTS_KEPT * lanes.min(MOST_LANES_KEPT);
        let waiting = self.recent.values().filter(|it| env.now < it.counts_from).count();
        while self.recent.len() > self.window + waiting {
            self.recent.pop_first();
        }
        if fails_at < Time::NEVER && self.have_waves_failed(env.now) {
            let failed = self.fresh(env.now).filter(|verdict| env.now >= verdict.fails_at);
            let bytes =
                median(failed.filter_map(|verdict| verdict.useful_bytes).collect()).unwrap_or(0);
            self.carried = Some((
                DATA_SHARE * bytes as f64 / env.cluster.clock().slot_len.as_secs_f64(),
                env.now,
            ));
            self.brought = (0.0, env.now);
        } else if self.carried.is_some() && !self.have_waves_failed(env.now) {
            // An upper bound must not stay below what most of the recent waves have brought whole.
            let brought =
                |it: &Verdict| Some(it.useful_bytes? * usize::from(it.fails_at == Time::NEVER));
            let bytes = median(self.fresh(env.now).filter_map(brought).collect()).unwrap_or(0);
            let rate = bytes as f64 / env.cluster.clock().slot_len.as_secs_f64();
            self.brought = (rate.max(grown(self.brought, env.now)), env.now);
        }
    }

    /// Notes that a wave has brought a new set of `slot`. A block that its leader is still sending has not failed.
    pub fn note_set(&mut self, now: Time, slot: Slot) {
        if let Some(verdict) = self.recent.get_mut(&slot) {
            verdict.fails_at = verdict.fails_at.max(now + WAVES_END_AFTER);
        }
    }

    /// Notes that the waves have finished the block of `slot`. Pushes and laps may do so in time, after its first wave
    /// has been judged.
    pub fn note_brought(&mut self, now: Time, slot: Slot) {
        if let Some(verdict) = self.recent.get_mut(&slot).filter(|it| now < it.fails_at) {
            verdict.fails_at = Time::NEVER;
        }
    }

    /// The verdicts that still count, the latest slot's first.
    fn fresh(&self, now: Time) -> impl Iterator<Item = &Verdict> {
        self.recent.values().rev().filter(move |verdict| now < verdict.expires)
    }

    /// The share of recent first waves that arrived, if more than one was large enough to tell.
    pub fn delivery_percent(&self, now: Time) -> Option<u8> {
        let shares = self.fresh(now).filter_map(|verdict| verdict.delivery).take(SLOTS_REPORTED);
        let mut percents = Vec::from_iter(shares.map(|share| (100.0 * share).round() as u8));
        percents.sort_unstable();
        percents.get(1).copied()
    }

    pub fn is_overloaded(&self, now: Time) -> bool {
        self.is_starved || self.have_waves_failed(now)
    }

    /// Whether the waves have failed to bring most of the recent blocks.
    fn have_waves_failed(&self, now: Time) -> bool {
        let counted = || self.fresh(now).filter(|it| now >= it.counts_from).take(self.window);
        let failed = counted().filter(|verdict| now >= verdict.fails_at).count();
        failed * SLOTS_KEPT >= FAILED_SLOTS * counted().count().max(SLOTS_KEPT)
    }

    /// How many bytes of blocks a second to advise where the links should carry `declared`, and no queue has
    /// shown otherwise. Waves can fail without any, as they do behind a policer.
    pub fn capacity(&self, now: Time, declared: f64) -> f64 {
        let advised = self.carried.map_or(declared, |(rate, at)| {
            let failed = (rate.max(declared * LEAST_SHARE_OF_DECLARED), at);
            grown(failed, now).max(grown(self.brought, now))
        });
        advised.min(declared)
    }
}

/// A rate grows with its age, since only more traffic can show that the waves carry more.
fn grown((rate, at): (f64, Time), now: Time) -> f64 {
    rate * (now - at).div_duration_f64(DOUBLING_TIME).exp2()
}

/// The higher one, if there are two.
fn median<T: Ord + Copy>(mut values: Vec<T>) -> Option<T> {
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}
