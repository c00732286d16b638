//! Estimating how many bytes of blocks a second the network carries (O3).
//!
//! The estimate starts from the links that the validators declare. While most waves fail, it is what
//! those waves did deliver, less the redundancy that they need. Once they succeed it is at least
//! what they carry, and rises slowly, so clients that heed it find out when the network has mended.
//! Every node sees the same waves, so the leaders agree without exchanging anything.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_shred::PAYLOAD_BYTES;

use super::Stalls;
use crate::io::counters::{Counter, Counters};
use crate::io::env::Env;
use crate::time::{Time, ms};
use crate::tree::pace::{self, USABLE_SHARE};

/// What a first wave takes on a link for each byte of block, when the loss is low.
const WIRE_BYTES_PER_BLOCK_BYTE: f64 = 1.4;

/// A failing wave has a use for every shred that arrives. This share of them can be data if a wave is
/// to succeed: the rest is for recovery shreds, and for relays that send more than they receive.
const DATA_SHARE: f64 = 0.5;

/// What the waves deliver is averaged over this time.
const AVERAGED_OVER: Duration = ms(2000);

/// While the waves succeed, the estimate doubles in this time.
const DOUBLING_TIME: Duration = ms(20_000);

/// Waves that deliver next to nothing have failed for some other reason than overload, so the
/// estimate stays above this share of what the declared links carry.
const LEAST_SHARE_OF_DECLARED: f64 = 1.0 / 64.0;

#[derive(Default)]
pub(crate) struct CapacityEstimate {
    /// How many useful shreds the waves had brought, at each update of the last [`AVERAGED_OVER`].
    delivered: VecDeque<(Time, u64)>,
    /// The bytes a second that were carried when that was last measured, and when that was.
    measured: Option<(f64, Time)>,
}

impl CapacityEstimate {
    pub(super) fn update(&mut self, env: &Env, counters: &Counters, stalls: Stalls) {
        let total = counters[Counter::PacketShredNew];
        self.delivered.push_back((env.now, total));
        while self.delivered.get(1).is_some_and(|&(at, _)| at + AVERAGED_OVER <= env.now) {
            self.delivered.pop_front();
        }
        let (since, before) = self.delivered[0];
        let bytes = (total - before) as f64 * PAYLOAD_BYTES as f64;
        let rate = bytes / (env.now - since).max(AVERAGED_OVER).as_secs_f64();
        if stalls.are_many() && 2 * stalls.stalled > stalls.all {
            // As the waves dry up, whether clients have cut their blocks or this node has declined,
            // they deliver less than the network could carry. So the best stretch of a failure counts.
            let ongoing = self.measured.filter(|&(_, at)| env.now < at + AVERAGED_OVER);
            let best = ongoing.map_or(0.0, |(best, _)| best).max(rate * DATA_SHARE);
            self.measured = Some((best, env.now));
        } else if stalls.are_none() && rate > self.bytes_per_second(env, env.now) as f64 {
            self.measured = Some((rate, env.now));
        }
    }

    pub(crate) fn bytes_per_second(&self, env: &Env, now: Time) -> u64 {
        let link = pace::common_link(&env.cluster, env.schedule().running(now).unwrap_or_default());
        let declared = link.times(USABLE_SHARE).0 as f64 / 8.0 / WIRE_BYTES_PER_BLOCK_BYTE;
        let measured = self.measured.map_or(declared, |(rate, at)| {
            let doublings = (now - at).div_duration_f64(DOUBLING_TIME);
            rate.max(declared * LEAST_SHARE_OF_DECLARED) * doublings.exp2()
        });
        measured.min(declared) as u64
    }
}
