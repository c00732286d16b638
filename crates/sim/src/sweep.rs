//! Runs many simulations side by side, within a number of cores and an amount of memory.
//!
//! Separate runs use cores better than the threads of one run do, so a run usually gets one core.
//! Each core comes with an equal share of the memory. A run that needs several shares takes that
//! many cores too, and so the cores are the only thing that has to be counted.

use std::cmp::Reverse;
use std::num::NonZeroUsize;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::mpsc;

use kestrel_check::report::Report;
use kestrel_scenario::scenario::Scenario;

use crate::{NODES_FOR_A_THREAD, Options, SimError};

/// A run's peak memory, fitted to runs of 100 to 2,000 nodes and 10 to 500 MB of blocks. The blocks
/// and their shreds are shared by all nodes.
const BYTES_FOR_A_NODE: u64 = 2_000_000;
const BYTES_FOR_A_BLOCK_BYTE: u64 = 6;
/// What each further lane adds to a node, fitted to a run of 2,000 nodes and 16 lanes.
const BYTES_FOR_A_LANE: u64 = 500_000;

/// What all the runs together may use.
#[derive(Clone, Copy, Debug)]
pub struct Resources {
    /// The number of cores.
    pub cores: NonZeroUsize,
    /// The bytes of memory. A run that needs more than all of it runs alone.
    pub memory: u64,
}

impl Resources {
    /// The cores that `scenario` gets, if it is one of `runs` runs.
    fn cores_for(self, scenario: &Scenario, runs: usize) -> usize {
        let cores = self.cores.get();
        let for_memory = memory_needed(scenario).div_ceil((self.memory / cores as u64).max(1));
        let worthwhile = scenario.node_count().div_ceil(NODES_FOR_A_THREAD);
        (cores / runs).min(worthwhile).max(for_memory as usize).clamp(1, cores)
    }
}

fn memory_needed(scenario: &Scenario) -> u64 {
    let sizes = &scenario.blocks.size.0;
    let mean_size = sizes.iter().map(|size| size.0).sum::<u64>() / sizes.len() as u64;
    let lanes = u64::from(scenario.lanes.count);
    (BYTES_FOR_A_NODE + BYTES_FOR_A_LANE * (lanes - 1)) * scenario.node_count() as u64
        + BYTES_FOR_A_BLOCK_BYTE * mean_size * scenario.slots * lanes
}

/// Simulates and checks each scenario. `finished` is given each report as it comes, with the index
/// of its scenario.
pub fn sweep(
    scenarios: &[Scenario],
    resources: Resources,
    mut finished: impl FnMut(usize, Report),
) -> Result<(), SimError> {
    // The largest go first, so that the end is not spent waiting for one of them.
    let mut waiting = Vec::from_iter(scenarios.iter().enumerate());
    waiting.sort_by_key(|(_, scenario)| Reverse(memory_needed(scenario)));
    let mut waiting = waiting.into_iter().peekable();
    let cores_for = |scenario| resources.cores_for(scenario, scenarios.len());
    let (sender, results) = mpsc::channel();
    let mut free = resources.cores.get();
    std::thread::scope(|scope| {
        for _ in scenarios {
            while let Some((index, scenario)) = waiting.next_if(|(_, it)| cores_for(it) <= free) {
                let (cores, sender) = (cores_for(scenario), sender.clone());
                free -= cores;
                // A panic is passed on, because this loop would otherwise wait for ever.
                let run = AssertUnwindSafe(move || judge(scenario.clone(), cores));
                scope.spawn(move || _ = sender.send((index, catch_unwind(run))));
            }
            let (index, result) = results.recv().expect("this thread holds a sender");
            free += cores_for(&scenarios[index]);
            finished(index, result.unwrap_or_else(|panic| resume_unwind(panic))?);
        }
        Ok(())
    })
}

fn judge(scenario: Scenario, cores: usize) -> Result<Report, SimError> {
    let options = Options { threads: NonZeroUsize::new(cores), events: None };
    Ok(kestrel_check::check(&crate::run(scenario, &options, |_, _| {})?.record))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_takes_as_many_cores_as_it_takes_shares_of_the_memory() {
        let resources = Resources { cores: NonZeroUsize::new(8).unwrap(), memory: 8_000_000_000 };
        let cores = |nodes: usize, runs| {
            let scenario = Scenario::parse(&format!("validators.count = {nodes}")).unwrap();
            resources.cores_for(&scenario, runs)
        };
        assert_eq!([cores(100, 50), cores(1_200, 50), cores(10_000, 50)], [1, 3, 8]);
        assert_eq!([cores(20, 2), cores(300, 2)], [1, 4]);
    }
}
