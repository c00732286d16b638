//! One follower's feed: the verified sets that wait for it, and how many shreds of each it is sent (F4).
//!
//! A node feeds only sets that it has whole, and sends as many shreds as this one hop's loss calls for.
//! So loss does not compound with depth. The shreds go in order of index, which lets the follower tell
//! how many were lost.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::counters::Counter;
use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::IP_UDP_BYTES;
use kestrel_link::io::run::{Parcel, Run};
use kestrel_link::rate_limiter::{Rate, RateLimiter};
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::packet::{Body, MAX_DATAGRAM_BYTES, Route};
use kestrel_shred::{CodedSet, Shape};

use kestrel_link::io::outputs::Outputs;

/// The margin for bad luck, in standard deviations. A set that falls short makes a whole subtree wait for
/// its repair, so the margin is wider than a first wave's.
const MARGIN: f64 = 4.0;

/// A hop is taken to lose at least one packet in a hundred, since loss can begin at any time.
const BEST_DELIVERY_PERCENT: u8 = 99;

/// A feed holds the sets of this many full blocks, and at least `FEWEST_QUEUED_SETS`. Beyond that it drops
/// the oldest, which the follower is by then repairing.
const QUEUED_BLOCKS: usize = 3;
const FEWEST_QUEUED_SETS: usize = 64;
const SETS_PER_OTHER_LANE: usize = 2;

/// A follower's link is not known, so a backlog goes to it no faster than this, or than twice the rate of
/// full blocks in as many lanes as it would fill.
const FASTEST: Rate = Rate::mbit(800);
const BURST: Duration = ms(3);

/// A run takes the link for at most this long, which is all that it can delay the members' traffic.
const LONGEST_RUN: Duration = Duration::from_micros(100);

const PACKET_BYTES: usize = MAX_DATAGRAM_BYTES + IP_UDP_BYTES;

#[derive(Default)]
pub(crate) struct Feed {
    /// The share of the shreds that the follower last said it gets.
    pub(crate) delivery_percent: u8,
    /// Each set, with how many of its shreds are to be sent.
    sets: VecDeque<(Arc<CodedSet>, usize)>,
    /// How many shreds of the first set have been sent.
    sent: usize,
    pace: RateLimiter,
    time_per_shred: Duration,
}

impl Feed {
    pub(crate) fn push(&mut self, env: &Env, out: &mut Outputs, coded: &Arc<CodedSet>) {
        let sets_per_block = env.cluster.settings().coding.sets(env.cluster.largest_block_bytes());
        // Most blocks are small, so the other lanes count for a few sets each.
        let other_sets = (env.lanes().count() - 1) * sets_per_block.min(SETS_PER_OTHER_LANE);
        if self.sets.len()
            >= (QUEUED_BLOCKS * (sets_per_block + other_sets)).max(FEWEST_QUEUED_SETS)
        {
            self.finish_set();
            out.count(Counter::UnfedSets);
        }
        let shreds = enough_shreds(coded.header().shape, self.delivery_percent);
        self.sets.push_back((coded.clone(), shreds));
        let blocks = self.sets.len().div_ceil(sets_per_block).min(env.lanes().count());
        let rate = FASTEST.max(full_rate(env).times(2.0 * blocks as f64));
        self.time_per_shred = rate.time_for(PACKET_BYTES);
    }

    fn finish_set(&mut self) {
        self.sets.pop_front();
        self.sent = 0;
    }

    pub(crate) fn clear(&mut self) {
        self.sets.clear();
        self.sent = 0;
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.sets.is_empty()
    }

    /// When the next shred may be sent, if there is one.
    pub(crate) fn due(&self) -> Option<Time> {
        (!self.is_empty()).then(|| self.pace.drains_to(BURST))
    }

    /// Sends the next run of shreds if it is due, and returns whether it was.
    pub(crate) fn send_next(&mut self, env: &Env, out: &mut Outputs, to: ValidatorIndex) -> bool {
        let Some((coded, shreds)) = self.sets.front() else { return false };
        let most = LONGEST_RUN.div_duration_f64(env.link_rate.time_for(PACKET_BYTES)) as usize;
        let count = most.clamp(1, Parcel::MAX_PACKETS).min(shreds - self.sent);
        if !self.pace.admit(env.now, self.time_per_shred * count as u32, BURST) {
            return false;
        }
        let body = |index| Body::Shred(Route::Feed, coded.shared_shred(index as u8).into());
        out.send_run(env, to, &Run::new((self.sent..self.sent + count).map(body)), true);
        out.count_many(Counter::FedShreds, count);
        self.sent += count;
        if self.sent == *shreds {
            self.finish_set();
        }
        true
    }
}

/// What one feed of full blocks takes of a link that loses nothing.
pub(crate) fn full_rate(env: &Env) -> Rate {
    let (coding, bytes) = (env.cluster.settings().coding, env.cluster.largest_block_bytes());
    let shreds =
        coding.sets(bytes) * enough_shreds(coding.shape(bytes.min(coding.set_bytes())), 100);
    Rate(((shreds * PACKET_BYTES * 8) as f64 / env.cluster.clock().slot_len.as_secs_f64()) as u64)
}

/// The `n` at which `n × delivery`, less [`MARGIN`] standard deviations, rebuilds a set of this shape.
fn enough_shreds(shape: Shape, delivery_percent: u8) -> usize {
    let delivery = f64::from(delivery_percent.clamp(1, BEST_DELIVERY_PERCENT)) / 100.0;
    let spread = MARGIN * (1.0 - delivery).sqrt() / 2.0;
    let shreds = (spread + (spread * spread + shape.data() as f64).sqrt()).powi(2) / delivery;
    (shreds.ceil() as usize).min(shape.total())
}
