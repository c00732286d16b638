//! A search for broken promises: many small random scenarios, each simulated and checked.
//!
//! A scenario fails if the checker finds anything against it, including a node that has not caught
//! up once the faults are over. A failing scenario is simplified before it is reported.

mod choice;
mod draw;
mod overloads;
mod upheavals;

use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::Mutex;

use kestrel_check::check;
use kestrel_check::report::{Concern, Finding};
use kestrel_scenario::scenario::{Network, Scenario};

pub use self::draw::{draw, draw_under_consensus, draw_with_lanes, draw_with_shards};
pub use self::overloads::draw_overloaded;
use crate::Options;

/// A scenario in which a promise is broken.
#[derive(Clone, Debug)]
pub struct Failure {
    /// The scenario that [`draw`] gave, without the parts that the failure does not need.
    pub scenario: Scenario,
    /// What the checker found in it.
    pub findings: Vec<Finding>,
}

/// Runs the scenario of each seed, on `threads` threads, and returns the failures in order of seed.
/// Some seeds are run again under consensus, with lanes, with several shards or under overload. `progress` is called as each
/// seed ends.
pub fn explore(
    seeds: Range<u64>,
    threads: NonZeroUsize,
    progress: impl Fn(Option<&Failure>) + Sync,
) -> Vec<Failure> {
    let seeds = Mutex::new(seeds);
    let work = || {
        let taken = std::iter::from_fn(|| seeds.lock().expect("taking a seed cannot panic").next());
        let tried = taken.map(|seed| {
            failure(draw(seed))
                .or_else(|| failure(draw_under_consensus(seed)?))
                .or_else(|| failure(draw_with_lanes(seed)?))
                .or_else(|| failure(draw_with_shards(seed)?))
                .map(shrink)
                .or_else(|| failure(draw_overloaded(seed)?))
        });
        Vec::from_iter(tried.inspect(|failure| progress(failure.as_ref())).flatten())
    };
    let mut failures: Vec<Failure> = std::thread::scope(|scope| {
        let workers = Vec::from_iter((0..threads.get()).map(|_| scope.spawn(work)));
        workers.into_iter().flat_map(|it| it.join().expect("the simulator has a bug")).collect()
    });
    failures.sort_by_key(|failure| failure.scenario.seed);
    failures
}

/// Runs one `scenario` as the search does, and returns what is found against it.
pub fn failure(scenario: Scenario) -> Option<Failure> {
    let options = Options { threads: Some(NonZeroUsize::MIN), events: None };
    let run = crate::run(scenario.clone(), &options, |_, _| {}).expect("drawn scenarios are valid");
    let mut report = check(&run.record);
    overloads::judge(&mut report);
    let mut findings = report.findings;
    // A fault that is drawn at random may find no node to pick, which says nothing against the nodes.
    let idle = run.record.script.idle_faults();
    findings.retain(|finding| finding.concern != Concern::Note && !idle.contains(&finding.why));
    (!findings.is_empty()).then_some(Failure { scenario, findings })
}

/// Removes one part of a failing scenario after another, keeping each removal that leaves the same
/// promise broken.
fn shrink(mut smallest: Failure) -> Failure {
    let concern = smallest.findings[0].concern;
    let (faults, epochs) = (smallest.scenario.faults.len(), smallest.scenario.epochs.len());
    let mut attempt = |simplify: &dyn Fn(&mut Scenario)| {
        let mut simpler = smallest.scenario.clone();
        simplify(&mut simpler);
        if simpler != smallest.scenario
            && simpler.validate().is_ok()
            && let Some(failure) = failure(simpler)
            && failure.findings[0].concern == concern
        {
            smallest = failure;
        }
    };
    for fault in (0..faults).rev() {
        attempt(&|scenario| _ = scenario.faults.remove(fault));
    }
    for epoch in (0..epochs).rev() {
        attempt(&|scenario| _ = scenario.epochs.remove(epoch));
    }
    attempt(&|scenario| scenario.network = Network::default());
    attempt(&|scenario| scenario.protocol.clear());
    attempt(&|scenario| scenario.validators.shreds_astray = None);
    attempt(&|scenario| scenario.validators.shard_swing_ms = None);
    attempt(&|scenario| scenario.validators.shards = None);
    attempt(&|scenario| scenario.lanes.skew = 0.0);
    smallest
}
