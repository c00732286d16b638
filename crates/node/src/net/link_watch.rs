//! Warning the operator of a link that is much slower than peers take it to be.
//!
//! A socket shows only how much a link carried, never how much it could have. So a low rate counts
//! only while the link is known to be offered more: inwards while the waves fail the node, and
//! outwards while datagrams are dropped for want of room. Nothing in the protocol depends on this.

use std::time::Duration;

use kestrel_protocol::Time;

/// Rates are measured over this time, which is short enough to fall within a wave.
const SAMPLE_PERIOD: Duration = Duration::from_millis(100);
/// How long an overload must last, so that a sound link has had several waves in which to show its rate.
const LEAST_OVERLOAD: Duration = Duration::from_secs(2);
/// How long a warning outlasts its evidence, since a slow link fails only some of the blocks.
const WARNING_LIFETIME: Duration = Duration::from_secs(60);
/// A link is slow if it carries less than this share of what is expected of it.
const SLOW_SHARE: f64 = 0.5;

/// What the node knows of its link at one time. The counts run from the node's start.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sample {
    pub(crate) at: Time,
    pub(crate) expected_mbit: u32,
    pub(crate) is_overloaded: bool,
    pub(crate) bytes_received: u64,
    pub(crate) bytes_sent: u64,
    /// The memory of the sent datagrams that still wait in the kernel. It is more than their length.
    pub(crate) queued_bytes: u64,
    pub(crate) socket_drops: u64,
    pub(crate) send_drops: u64,
}

/// An unbroken time in which the waves have been failing the node.
struct Overload {
    began: Sample,
    peak_mbit: f64,
}

#[derive(Default)]
pub(crate) struct LinkWatch {
    latest: Sample,
    overload: Option<Overload>,
    /// The latest sample before which some datagram had left.
    moved: Sample,
    warn_until: Time,
}

impl LinkWatch {
    /// Whether [`Self::note`] should be given a sample.
    pub(crate) fn is_due(&self, now: Time) -> bool {
        now >= self.latest.at + SAMPLE_PERIOD
    }

    pub(crate) fn latest(&self) -> Sample {
        self.latest
    }

    pub(crate) fn is_slow(&self) -> bool {
        self.latest.at < self.warn_until
    }

    pub(crate) fn note(&mut self, sample: Sample) {
        let is_low = |mbit: &f64| *mbit < SLOW_SHARE * f64::from(sample.expected_mbit);
        let inward = self.inward_limit(sample).filter(is_low).map(|mbit| ("in", mbit));
        let outward = self.outward_limit(sample).filter(is_low).map(|mbit| ("out", mbit));
        if let Some((direction, mbit)) = inward.or(outward) {
            if !self.is_slow() {
                tracing::warn!(
                    direction,
                    at_most_mbit = mbit.ceil().max(1.0),
                    expected_mbit = sample.expected_mbit,
                    "this node's link seems much slower than expected; check it, and its link_mbit"
                );
            }
            self.warn_until = sample.at + WARNING_LIFETIME;
        }
        self.latest = sample;
    }

    /// The fastest that datagrams have come during a lasting overload. If the receive buffer has
    /// overflowed, the link brought more than the node could read, and is not to blame.
    fn inward_limit(&mut self, sample: Sample) -> Option<f64> {
        if !sample.is_overloaded {
            self.overload = None;
            return None;
        }
        let mbit =
            mbit(sample.bytes_received - self.latest.bytes_received, sample.at - self.latest.at);
        let Overload { began, peak_mbit } =
            self.overload.get_or_insert(Overload { began: sample, peak_mbit: 0.0 });
        *peak_mbit = peak_mbit.max(mbit);
        let has_lasted = sample.at - began.at >= LEAST_OVERLOAD;
        (has_lasted && sample.socket_drops == began.socket_drops).then_some(*peak_mbit)
    }

    /// How fast datagrams have left at most, if some were dropped meanwhile. The kernel may take none for
    /// seconds while it sends those that it holds, so these count too.
    fn outward_limit(&mut self, sample: Sample) -> Option<f64> {
        let drained = self.moved.queued_bytes.saturating_sub(sample.queued_bytes);
        let bytes = sample.bytes_sent - self.moved.bytes_sent + drained;
        let before = (bytes > 0).then(|| std::mem::replace(&mut self.moved, sample))?;
        (sample.send_drops > before.send_drops).then(|| mbit(bytes, sample.at - before.at))
    }
}

fn mbit(bytes: u64, time: Duration) -> f64 {
    8e-6 * bytes as f64 / time.as_secs_f64()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs a link that is expected to carry 1,000 Mbit/s for `seconds`. `change` says what happens
    /// between two samples. Returns whether the link is then called slow.
    fn run(watch: &mut LinkWatch, seconds: u32, change: impl Fn(&mut Sample)) -> bool {
        for _ in 0..10 * seconds {
            let at = watch.latest.at + SAMPLE_PERIOD;
            let mut sample =
                Sample { at, expected_mbit: 1000, is_overloaded: false, ..watch.latest };
            change(&mut sample);
            watch.note(sample);
        }
        watch.is_slow()
    }

    fn bytes_per_sample(mbit: u64) -> u64 {
        mbit * 12_500
    }

    fn overloaded_at(mbit: u64) -> impl Fn(&mut Sample) {
        move |sample| {
            sample.is_overloaded = true;
            sample.bytes_received += bytes_per_sample(mbit);
        }
    }

    #[test]
    fn a_lasting_overload_at_a_low_rate_is_a_slow_link_until_a_minute_after_it_ends() {
        let watch = &mut LinkWatch::default();
        assert!(!run(watch, 1, overloaded_at(100)));
        assert!(run(watch, 2, overloaded_at(100)));
        assert!(run(watch, 59, |_| {}));
        assert!(!run(watch, 2, |_| {}));
    }

    #[test]
    fn a_link_that_is_merely_little_used_is_not_slow() {
        assert!(!run(&mut LinkWatch::default(), 10, |sample| sample.bytes_received += 1000));
    }

    #[test]
    fn a_link_that_has_shown_its_rate_is_not_blamed_for_an_overload() {
        let watch = &mut LinkWatch::default();
        run(watch, 1, overloaded_at(800));
        assert!(!run(watch, 10, overloaded_at(100)));
    }

    #[test]
    fn a_link_is_not_blamed_while_the_node_cannot_read_what_it_brings() {
        assert!(!run(&mut LinkWatch::default(), 10, |sample| {
            overloaded_at(100)(sample);
            sample.socket_drops += 1;
        }));
    }

    #[test]
    fn an_uplink_is_measured_while_the_kernel_only_drains_what_it_took_earlier() {
        // Each is 8 Mbit/s. A slow link may take several samples for one batch.
        for (samples, bytes) in [(1, 100_000), (3, 300_000)] {
            let mut watch = LinkWatch::default();
            let mut sample = Sample { queued_bytes: 4_000_000, bytes_sent: 1, ..Sample::default() };
            watch.note(sample);
            for nth in 1..=samples {
                sample.at = sample.at + SAMPLE_PERIOD;
                sample.send_drops += 1;
                sample.queued_bytes -= if nth == samples { bytes } else { 0 };
                let seen = watch.outward_limit(sample).map(f64::round);
                assert_eq!(seen, (nth == samples).then_some(8.0));
                watch.latest = sample;
            }
        }
    }

    #[test]
    fn dropped_sends_show_a_slow_link_only_at_a_low_rate() {
        for (mbit, is_slow) in [(900, false), (100, true)] {
            let dropping = |sample: &mut Sample| {
                sample.bytes_sent += bytes_per_sample(mbit);
                sample.send_drops += 1;
            };
            assert_eq!(run(&mut LinkWatch::default(), 1, dropping), is_slow);
        }
    }
}
