//! How soon the packet thread may be woken again.
//!
//! A wake-up costs more than a packet does. So in the long run packets wake the thread once in each period, and
//! collect in between. But a quiet node saves wake-ups up, and so handles the few packets of a small block at once.

use std::time::{Duration, Instant};

use kestrel_protocol::Time;

/// The thread can save up the wake-ups of this much time.
const LONGEST_SAVING: Duration = Duration::from_millis(12);

#[derive(Default)]
pub(super) struct WakeUps {
    next_at: Time,
}

impl WakeUps {
    /// Pays for the turn that `began` then. Returns how long after that the next is allowed, which is at most `period`.
    pub(super) fn spend(&mut self, began: Time, period: Duration) -> Duration {
        self.next_at = self.next_at.clamp(began - LONGEST_SAVING, began) + period;
        self.next_at - began
    }
}

/// A thread that wakes this late has had to wait for a processor. It then counts as starved for the second time.
const LATE: Duration = Duration::from_millis(3);
const STARVED_FOR: Duration = Duration::from_millis(200);

/// Whether the machine is short of processor time. Wake-ups between turns would then only add to the shortage.
#[derive(Default)]
pub(super) struct Starvation {
    until: Option<Instant>,
}

impl Starvation {
    pub(super) fn note_waking(&mut self, due: Instant, now: Instant) {
        if now > due + LATE {
            self.until = Some(now + STARVED_FOR);
        }
    }

    /// How much of a `nap` to take if a `timer` is due after that long.
    pub(super) fn length_of(&self, nap: Duration, timer: Duration, now: Instant) -> Duration {
        if Some(now) < self.until { nap } else { nap.min(timer) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_micros(1500);

    /// The naps of `turns` turns from `now` on, if a packet comes every 10 µs.
    fn naps(wake_ups: &mut WakeUps, now: &mut Time, turns: usize) -> Vec<Duration> {
        let turn = |_| {
            let nap = wake_ups.spend(*now, PERIOD);
            *now = *now + nap.max(Duration::from_micros(10));
            nap
        };
        (0..turns).map(turn).collect()
    }

    #[test]
    fn a_few_packets_are_handled_at_once_and_a_stream_once_in_each_period() {
        let (mut wake_ups, mut now) = (WakeUps::default(), Time::from_unix_ms(1000));
        for _ in 0..2 {
            let naps = naps(&mut wake_ups, &mut now, 1000);
            assert_eq!(naps[..8], [Duration::ZERO; 8]);
            assert_eq!(naps[9..], [PERIOD; 991]);
            now = now + LONGEST_SAVING;
        }
    }

    #[test]
    fn a_thread_that_has_had_to_wait_for_a_processor_naps_through_its_timers_for_a_while() {
        let (mut starvation, due, timer) = (Starvation::default(), Instant::now(), PERIOD / 3);
        starvation.note_waking(due, due + LATE / 2);
        assert_eq!(starvation.length_of(PERIOD, timer, due + LATE), timer);
        let woken = due + 2 * LATE;
        starvation.note_waking(due, woken);
        assert_eq!(starvation.length_of(PERIOD, timer, woken), PERIOD);
        assert_eq!(starvation.length_of(PERIOD, timer, woken + STARVED_FOR), timer);
    }

    #[test]
    fn turns_that_came_early_leave_no_debt() {
        let (mut wake_ups, now) = (WakeUps::default(), Time::from_unix_ms(1000));
        assert_eq!((0..1000).map(|_| wake_ups.spend(now, PERIOD)).max(), Some(PERIOD));
    }
}
