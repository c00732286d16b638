//! How well the waves have lately served this node: the delivery that it reports to leaders, and the
//! capacity that it tells its client (O1, O2).
//!
//! Both go by most of the recent slots, so that no one leader decides them.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_shred::Slot;

use super::outcome::SlotOutcome;
use crate::io::env::Env;
use crate::policy::{EVIDENCE_LIFETIME, SLOTS_REPORTED};
use crate::time::{Time, ms};
use crate::tree::pace::{self, USABLE_SHARE};

/// The node is overloaded if the waves have failed it in at least `FAILED_SLOTS` of the latest
/// `SLOTS_KEPT`. Leaders with a tenth of the stake hold that many once in 2,000 slots.
const SLOTS_KEPT: usize = 8;
const FAILED_SLOTS: usize = 5;
const _: () = assert!(SLOTS_KEPT < 2 * FAILED_SLOTS && SLOTS_REPORTED <= SLOTS_KEPT);
/// What a first wave takes on a link for each byte of block, when the loss is low.
const WIRE_BYTES_PER_BLOCK_BYTE: f64 = 1.4;
/// What it takes without any loss, and the hops on which each shred may be lost.
const WIRE_BYTES_WITHOUT_LOSS: f64 = 1.3;
const HOPS: i32 = 3;
/// This share of what a failing wave delivers can be data if a wave is to succeed. The rest is for
/// recovery shreds, and for relays that send more than they receive.
const DATA_SHARE: f64 = 0.5;
/// After an overload the capacity doubles in this time, so that clients find out when the links mend.
const DOUBLING_TIME: Duration = ms(9000);
/// The capacity is at least this share of what the declared links carry, so it recovers within a minute.
const LEAST_SHARE_OF_DECLARED: f64 = 1.0 / 64.0;

struct Verdict {
    expires: Time,
    delivery: Option<f32>,
    is_whole: bool,
    useful_bytes: Option<usize>,
}

#[derive(Default)]
pub(crate) struct Service {
    /// At most [`SLOTS_KEPT`]. They are ordered by slot and not by when they were reached, or hostile leaders
    /// could hold their slots back, and have them judged in a row.
    recent: BTreeMap<Slot, Verdict>,
    /// The bytes a second that the waves carried when they last failed, and when that was.
    carried: Option<(f64, Time)>,
}

impl Service {
    pub(crate) fn note(&mut self, env: &Env, outcome: &SlotOutcome) {
        let SlotOutcome { slot, is_whole, useful_bytes, .. } = *outcome;
        let lifetime = EVIDENCE_LIFETIME.max(env.cluster.clock().slot_len * SLOTS_KEPT as u32);
        let (expires, delivery) = (env.now + lifetime, outcome.delivery());
        self.recent.retain(|_, verdict| env.now < verdict.expires);
        self.recent.insert(slot, Verdict { expires, delivery, is_whole, useful_bytes });
        if self.recent.len() > SLOTS_KEPT {
            self.recent.pop_first();
        }
        if !is_whole && self.is_overloaded(env.now) {
            let failed = self.fresh(env.now).filter(|verdict| !verdict.is_whole);
            let bytes =
                median(failed.filter_map(|verdict| verdict.useful_bytes).collect()).unwrap_or(0);
            self.carried = Some((
                DATA_SHARE * bytes as f64 / env.cluster.clock().slot_len.as_secs_f64(),
                env.now,
            ));
        }
    }

    /// The verdicts that still count, the latest slot's first.
    fn fresh(&self, now: Time) -> impl Iterator<Item = &Verdict> {
        self.recent.values().rev().filter(move |verdict| now < verdict.expires)
    }

    /// The share of recent first waves that arrived, if more than one was large enough to tell.
    pub(crate) fn delivery_percent(&self, now: Time) -> Option<u8> {
        let shares = self.fresh(now).filter_map(|verdict| verdict.delivery).take(SLOTS_REPORTED);
        let mut percents = Vec::from_iter(shares.map(|share| (100.0 * share).round() as u8));
        percents.sort_unstable();
        percents.get(1).copied()
    }

    /// Whether the waves have failed to bring most of the recent blocks.
    pub(crate) fn is_overloaded(&self, now: Time) -> bool {
        self.fresh(now).filter(|verdict| !verdict.is_whole).count() >= FAILED_SLOTS
    }

    /// How many bytes of blocks a second the network is thought to carry, if each hop loses the share `loss`.
    pub(crate) fn capacity(&self, env: &Env, now: Time, loss: f64) -> u64 {
        let link = pace::common_link(&env.cluster, env.schedule().running(now).unwrap_or_default());
        let declared = link.times(USABLE_SHARE).0 as f64 / 8.0 / WIRE_BYTES_PER_BLOCK_BYTE;
        let measured = self.carried.map_or(declared, |(rate, at)| {
            rate.max(declared * LEAST_SHARE_OF_DECLARED)
                * (now - at).div_duration_f64(DOUBLING_TIME).exp2()
        });
        let delivery = (1.0 - loss).powi(HOPS);
        let despite_loss = delivery * WIRE_BYTES_PER_BLOCK_BYTE / WIRE_BYTES_WITHOUT_LOSS;
        measured.min(declared * despite_loss.clamp(LEAST_SHARE_OF_DECLARED, 1.0)) as u64
    }
}

/// The higher one, if there are two.
fn median<T: Ord + Copy>(mut values: Vec<T>) -> Option<T> {
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}
