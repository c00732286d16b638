//! How soon the packet thread may be woken again.
//!
//! A wake-up costs more than a packet does. So in the long run packets wake the thread once in each period, and
//! collect in between. But a quiet node saves wake-ups up, and so handles the few packets of a small block at once.

use std::time::Duration;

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
    fn turns_that_came_early_leave_no_debt() {
        let (mut wake_ups, now) = (WakeUps::default(), Time::from_unix_ms(1000));
        assert_eq!((0..1000).map(|_| wake_ups.spend(now, PERIOD)).max(), Some(PERIOD));
    }
}
