//! How often a thread that handles packets may be woken.
//!
//! A wake-up costs more than a small block's packets do. So a busy thread works on a *beat*: after each turn it lets
//! packets and timers collect, and then handles them together. A quiet thread saves wake-ups up, and
//! so answers at once. A beat delays each hop, so its [`length`] is a small part of what the network takes anyway.

use std::time::Duration;

use crate::io::env::Env;
use crate::peers::Peers;
use crate::time::{Time, ms};

/// The beat of a node with many blocks. A longer one would add too much to the wait.
const LONG: Duration = ms(5);

/// A long beat lasts for at least so many of its thread's mean waits for a processor, which make it up to so many times as
/// long. Most of a small block's cost is for each turn, so that is how a machine that is nearly full finds more time.
const WAITS_IN_A_BEAT: u32 = 8;
const MOST_STRETCH: u32 = 4;

/// The mean is of about so many waits.
const WAITS_IN_MIND: u32 = 16;

pub const LONGEST: Duration = LONG.saturating_mul(MOST_STRETCH);

/// The longest beat of a node with few blocks, whose cost follows its bytes and not its wake-ups.
pub const SHORT: Duration = Duration::from_micros(1500);

/// Under a load that needs several threads, wake-ups cost little beside the work. A short beat then has this many turns.
const HEAVY_TURNS: u32 = 3;

/// Each block a second allows this much, so 60 allow [`SHORT`] and 200 allow [`LONG`].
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
pub const FULLEST_SOCKET: f64 = 0.4;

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
    let by_blocks = (FOR_A_BLOCK_A_SECOND * blocks_per_second).clamp(SHORT, LONG);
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
    mean_wait: Duration,
}

impl Beat {
    /// Pays for the turn that `began` then. Returns how long after that the next may begin, which is at most `length`.
    pub fn spend(&mut self, began: Time, length: Duration) -> Duration {
        self.next_at = self.next_at.clamp(began - LONGEST_SAVING, began) + length;
        self.next_at - began
    }

    /// The `usual` length, or a short one if there has lately been a reason, or a stretched one if processors are scarce.
    pub fn length(&self, now: Time, usual: Duration) -> Duration {
        match now >= self.short_until && is_long(usual) {
            true => (self.mean_wait * WAITS_IN_A_BEAT).clamp(usual, usual * MOST_STRETCH),
            false => usual.min(SHORT),
        }
    }

    /// Notes how `late` after the end of a rest the thread has got a processor. One stall does not stretch the beat.
    pub fn note_waking(&mut self, late: Duration) {
        self.mean_wait = (self.mean_wait * (WAITS_IN_MIND - 1) + late.min(LONG)) / WAITS_IN_MIND;
    }

    /// Keeps beats short for a while, because packets are coming for which a client waits, such as votes.
    pub fn keep_short(&mut self, now: Time) {
        self.short_until = now + SHORT_FOR;
    }

    /// Notes the `share` of the socket's room that a turn has found taken.
    pub fn note_socket(&mut self, now: Time, share: f64) {
        // Short beats must be judged by what long ones would find.
        let growth = if now < self.short_until { LONG.div_duration_f64(SHORT) } else { 1.0 };
        if share * growth > FULLEST_SOCKET {
            // Short beats cost the most, so a stretched one only goes back to the usual length.
            if self.length(now, LONG) <= LONG {
                self.keep_short(now);
            }
            self.mean_wait = Duration::ZERO;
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
        assert_eq!(length_for(ms(50), ocean, 320), LONG);
        assert_eq!(length_for(ms(50), city, 320), Duration::from_micros(100));
        assert_eq!(length_for(ms(50), None, 320), SHORT);
        assert_eq!(length_for(ms(50), ocean, 20), SHORT);
        assert_eq!(length_for(ms(10), ocean, 1600), ms(1));
    }

    #[test]
    fn beats_stay_short_for_as_long_as_long_ones_would_fill_the_socket() {
        let mut beat = Beat::default();
        beat.note_socket(START, 0.3);
        assert_eq!(beat.length(START, LONG), LONG);
        beat.note_socket(START, 0.5);
        let later = START + SHORT_FOR / 2;
        beat.note_socket(later, 0.15);
        assert_eq!(beat.length(START + SHORT_FOR, LONG), SHORT);
        beat.note_socket(START + SHORT_FOR, 0.1);
        assert_eq!(beat.length(later + SHORT_FOR, LONG), LONG);
    }

    #[test]
    fn a_long_beat_stretches_with_lasting_waits_for_a_processor_as_far_as_the_socket_allows() {
        let mut beat = Beat::default();
        beat.note_waking(ms(1000));
        assert_eq!(beat.length(START, LONG), LONG);
        let mut after = |late| {
            (0..200).for_each(|_| beat.note_waking(late));
            [LONG, SHORT].map(|usual| (beat.length(START, usual).as_secs_f64() * 1e3).round())
        };
        assert_eq!([after(ms(1)), after(ms(0)), after(ms(30))], [[8., 2.], [5., 2.], [20., 2.]]);
        beat.note_socket(START, 0.5);
        assert_eq!(beat.length(START, LONG), LONG);
    }
}
