//! Percentiles of more waits than memory could hold one by one.

use std::fmt;
use std::time::Duration;

use serde::Serialize;

const BUCKET: Duration = Duration::from_micros(10);

/// Longer waits share the last bucket.
const LONGEST: Duration = Duration::from_secs(10);

/// Percentiles of a set of waits, in milliseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
#[allow(missing_docs, reason = "the names say it all")]
pub struct Waits {
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

impl fmt::Display for Waits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "p50 {:.2}, p99 {:.2}, longest {:.1} ms", self.p50, self.p99, self.max)
    }
}

/// How many waits there were of each length. Each is rounded up.
#[derive(Default)]
pub(super) struct Histogram(Vec<u64>);

impl Extend<Duration> for Histogram {
    fn extend<I: IntoIterator<Item = Duration>>(&mut self, waits: I) {
        for wait in waits {
            let bucket =
                (wait.min(LONGEST).as_nanos() as usize).div_ceil(BUCKET.as_nanos() as usize);
            self.0.resize(self.0.len().max(bucket + 1), 0);
            self.0[bucket] += 1;
        }
    }
}

impl Histogram {
    pub fn waits(&self) -> Waits {
        let total: u64 = self.0.iter().sum();
        let at = |percent: u64| {
            let mut so_far = 0;
            let bucket = self.0.iter().position(|count| {
                so_far += count;
                100 * so_far >= percent * total
            });
            (bucket.unwrap_or(0) as u128 * BUCKET.as_micros()) as f64 / 1e3
        };
        Waits { p50: at(50), p99: at(99), max: at(100) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_are_those_of_the_waits() {
        let mut histogram = Histogram::default();
        assert_eq!(histogram.waits(), Waits::default());
        histogram.extend((1..=200).rev().map(Duration::from_millis));
        assert_eq!(histogram.waits(), Waits { p50: 100.0, p99: 198.0, max: 200.0 });
    }
}
