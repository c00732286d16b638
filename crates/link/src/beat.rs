//! How often a thread that handles packets may be woken.
//!
//! A wake-up costs more than a small block's packets do. So a busy thread works on a *beat*: after each turn it lets
//! packets and timers collect, and then handles them together. A quiet thread saves wake-ups up, and
//! so answers at once. A beat delays each hop, so its [`length`] is a small part of what the network takes anyway.

use std::time::Duration;

use crate::io::env::Env;
use crate::peers::Peers;
use crate::time::{Time, ms};

/// Longer beats than this save little more.
pub const LONGEST: Duration = ms(5);

/// The longest beat of a node with few blocks, whose cost follows its bytes and not its wake-ups.
pub const SHORT: Duration = Duration::from_micros(1500);

/// Under a load that needs several threads, wake-ups cost little beside the work. A short beat then has this many turns.
const HEAVY_TURNS: u32 = 3;

/// Each block a second allows this much, so 60 allow [`SHORT`] and 200 allow [`LONGEST`].
const FOR_A_BLOCK_A_SECOND: Duration = Duration::from_micros(25);

const BEATS_IN_A_SLOT: u32 = 10;
const BEATS_IN_A_ROUND_TRIP: u32 = 12;

/// No member counts as further away, so that a few who answer late cannot slow a city down.
const FURTHEST: Duration = ms(180);

/// A thread can save up the wake-ups of this much time.
const LONGEST_SAVING: Duration = ms(12);

/// How long beats stay short once there has been a reason.
const SHORT_FOR: Duration = ms(10_000);

/// A beat is too long if it has let this share of the socket fill.
const FULLEST_SOCKET: f64 = 0.4;

/// The beat that suits the cluster's slots and distances, at a node that gets so many blocks.
pub fn length(env: &Env, peers: &Peers, blocks_per_second: u32) -> Duration {
    let epoch = env.cluster.epoch_at(env.now);
    let (mut sum, mut voices) = (0.0, 0.0);
    for (rank, member) in epoch.staked().iter().enumerate() {
        if let Some(distance) = peers.distance(member.index) {
            sum += epoch.voice(rank) * distance.min(FURTHEST).as_secs_f64();
            voices += epoch.voice(rank);
        }
    }
    let round_trip = (voices > 0.0).then(|| Duration::from_secs_f64(sum / voices));
    length_for(env.cluster.clock().slot_len, round_trip, blocks_per_second)
}

fn length_for(slot: Duration, round_trip: Option<Duration>, blocks_per_second: u32) -> Duration {
    let by_distance = round_trip.map_or(SHORT, |it| it / BEATS_IN_A_ROUND_TRIP);
    let by_blocks = (FOR_A_BLOCK_A_SECOND * blocks_per_second).clamp(SHORT, LONGEST);
    by_blocks.min(by_distance).min(slot / BEATS_IN_A_SLOT)
}

/// Whether a beat of this `length` is for many blocks. Only then do the results of writes wait for it.
pub fn is_long(length: Duration) -> bool {
    length > SHORT
}

/// What becomes of a beat of that `length` while the node needs several threads. A long one stays, since it joins the
/// shreds of many blocks in one send.
pub fn under_heavy_load(length: Duration) -> Duration {
    if is_long(length) { length } else { length / HEAVY_TURNS }
}

/// The wake-ups of one thread.
#[derive(Clone, Copy, Debug, Default)]
pub struct Beat {
    next_at: Time,
    short_until: Time,
}

impl Beat {
    /// Pays for the turn that `began` then. Returns how long after that the next may begin, which is at most `length`.
    pub fn spend(&mut self, began: Time, length: Duration) -> Duration {
        self.next_at = self.next_at.clamp(began - LONGEST_SAVING, began) + length;
        self.next_at - began
    }

    /// The `usual` length, or a short one if there has lately been a reason.
    pub fn length(&self, now: Time, usual: Duration) -> Duration {
        if now < self.short_until { usual.min(SHORT) } else { usual }
    }

    /// Keeps beats short for a while, because packets are coming for which a client waits, such as votes.
    pub fn keep_short(&mut self, now: Time) {
        self.short_until = now + SHORT_FOR;
    }

    /// Notes the `share` of the socket's room that a turn has found taken.
    pub fn note_socket(&mut self, now: Time, share: f64) {
        // Short beats must be judged by what long ones would find.
        let growth = if now < self.short_until { LONGEST.div_duration_f64(SHORT) } else { 1.0 };
        if share * growth > FULLEST_SOCKET {
            self.keep_short(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Time = Time(1_000_000_000);

    /// The rests after `turns` turns from `now` on, if a packet comes every 10 µs.
    fn rests(beat: &mut Beat, now: &mut Time, turns: usize) -> Vec<Duration> {
        let turn = |_| {
            let rest = beat.spend(*now, SHORT);
            *now = *now + rest.max(Duration::from_micros(10));
            rest
        };
        (0..turns).map(turn).collect()
    }

    #[test]
    fn a_few_packets_are_handled_at_once_and_a_stream_once_in_each_beat() {
        let (mut beat, mut now) = (Beat::default(), START);
        for _ in 0..2 {
            let rests = rests(&mut beat, &mut now, 1000);
            assert_eq!(rests[..8], [Duration::ZERO; 8]);
            assert_eq!(rests[9..], [SHORT; 991]);
            now = now + LONGEST_SAVING;
        }
    }

    #[test]
    fn turns_that_came_early_leave_no_debt() {
        let mut beat = Beat::default();
        assert_eq!((0..1000).map(|_| beat.spend(START, SHORT)).max(), Some(SHORT));
    }

    #[test]
    fn the_beat_is_long_only_for_many_blocks_across_oceans_in_slots_that_bear_it() {
        let (ocean, city) = (Some(ms(100)), Some(Duration::from_micros(1200)));
        assert_eq!(length_for(ms(50), ocean, 320), LONGEST);
        assert_eq!(length_for(ms(50), city, 320), Duration::from_micros(100));
        assert_eq!(length_for(ms(50), None, 320), SHORT);
        assert_eq!(length_for(ms(50), ocean, 20), SHORT);
        assert_eq!(length_for(ms(10), ocean, 1600), ms(1));
    }

    #[test]
    fn beats_stay_short_for_as_long_as_long_ones_would_fill_the_socket() {
        let mut beat = Beat::default();
        beat.note_socket(START, 0.3);
        assert_eq!(beat.length(START, LONGEST), LONGEST);
        beat.note_socket(START, 0.5);
        let later = START + SHORT_FOR / 2;
        beat.note_socket(later, 0.15);
        assert_eq!(beat.length(START + SHORT_FOR, LONGEST), SHORT);
        beat.note_socket(START + SHORT_FOR, 0.1);
        assert_eq!(beat.length(later + SHORT_FOR, LONGEST), LONGEST);
    }
}
