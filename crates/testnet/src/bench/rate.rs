//! The search for the highest rate that a node keeps up with.

use std::io;
use std::time::Duration;

use serde::Serialize;

use super::{Load, Trial};

/// The rates that are tried, in MB/s.
const RATES: [u32; 19] =
    [20, 35, 50, 64, 80, 100, 125, 160, 200, 250, 320, 400, 500, 600, 800, 1000, 1100, 1300, 1600];

/// Trials of this length narrow the search, before one of the full length decides.
const SHORT_TRIAL: Duration = Duration::from_secs(3);

/// A rate is sustained only if 99% of the blocks are complete this soon after their last needed packet. A node that
/// builds up a backlog takes longer.
const SUSTAINED_WITHIN_MS: f64 = 100.0;

/// And only if 99% of them have been read back this soon after that.
const READ_WITHIN_MS: f64 = 500.0;

/// The outcome of the search.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Search {
    /// The highest rate that the median node kept up with for the full time, or `None` if it kept up with none.
    pub sustained_mb_s: Option<f64>,
    /// Whether the next rate failed while the benchmark itself was late, so that the node may well take more.
    pub benchmark_was_the_limit: bool,
    /// Every trial of the search, in order.
    pub rate_trials: Vec<Trial>,
}

impl Trial {
    /// Whether the node was offered the trial's rate, and kept up with it.
    pub fn is_sustained(&self) -> bool {
        self.is_right()
            && self.complete_ms.p99 <= SUSTAINED_WITHIN_MS
            && self.read_ms.p99 <= READ_WITHIN_MS
            && !self.benchmark_was_late
    }
}

/// Shortens the slots of `load` until a `trial` of this `length` fails.
pub(super) fn search(
    load: Load,
    length: Duration,
    mut trial: impl FnMut(Load, Duration) -> io::Result<Trial>,
) -> io::Result<Search> {
    let mut loads = Vec::from_iter(RATES.into_iter().filter_map(|rate| load.at_rate(rate)));
    loads.dedup();
    let mut search = Search::default();
    let mut holds = |load, length| {
        let trial = trial(load, length)?;
        let is_sustained = trial.is_sustained();
        if !is_sustained {
            search.benchmark_was_the_limit = trial.benchmark_was_late;
        }
        search.rate_trials.push(trial);
        io::Result::Ok(is_sustained)
    };
    let (mut passed, mut failed) = (0, loads.len());
    while passed < failed {
        let middle = passed.midpoint(failed);
        match holds(loads[middle], length.min(SHORT_TRIAL))? {
            true => passed = middle + 1,
            false => failed = middle,
        }
    }
    for &load in loads[..passed].iter().rev() {
        if length <= SHORT_TRIAL || holds(load, length)? {
            search.sustained_mb_s = Some(load.mb_per_second());
            break;
        }
    }
    Ok(search)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE: Duration = Duration::from_secs(60);

    #[test]
    fn a_rate_counts_only_if_it_holds_for_the_full_time() {
        let trial = |load: Load, length| {
            let most = if length == MINUTE { 250.0 } else { 500.0 };
            Ok(Trial { unrelayed: usize::from(load.mb_per_second() > most), ..Trial::default() })
        };
        let found = search(Load::BRIEF, MINUTE, trial).unwrap();
        assert_eq!((found.sustained_mb_s, found.benchmark_was_the_limit), (Some(250.0), false));
    }

    #[test]
    fn a_rate_that_the_benchmark_could_not_offer_does_not_count_and_the_search_says_so() {
        let trial = |load: Load, _| {
            Ok(Trial { benchmark_was_late: load.mb_per_second() > 800.0, ..Trial::default() })
        };
        let found = search(Load::BRIEF, MINUTE, trial).unwrap();
        assert_eq!((found.sustained_mb_s, found.benchmark_was_the_limit), (Some(800.0), true));
    }
}
