//! Slowing a real node's packet thread, for a scenario's `cpu_share`.
//!
//! The thread sleeps in proportion to the processor time that it has used. That needs no privileges,
//! and the thread falls behind its socket just as it would on a slow or crowded machine.

use std::sync::Arc;
use std::time::Duration;

use kestrel_scenario::script::Script;
use kestrel_scenario::time::Micros;
use rustix::time::{ClockId, clock_gettime};

pub(super) struct Throttle {
    script: Arc<Script>,
    node: usize,
    /// The thread's processor time at the last call, if the node was slowed then.
    used: Option<Duration>,
}

impl Throttle {
    /// `None` if `node` is never slowed.
    pub fn new(script: &Arc<Script>, node: usize) -> Option<Self> {
        let mut times = script.faults_of(node).map(|(_, fault)| fault.span.from).chain([0]);
        let is_slowed = times.any(|at| script.cpu_share(node, at) < 1.0);
        is_slowed.then(|| Self { script: script.clone(), node, used: None })
    }

    /// Makes the work since the last call take as long as it would have taken at the node's share of
    /// the usual speed. It must be called on the packet thread.
    pub fn hold_back(&mut self, now: Micros) {
        let share = self.script.cpu_share(self.node, now);
        if share < 1.0 {
            let work = self.used.map_or(Duration::ZERO, |used| thread_time().saturating_sub(used));
            std::thread::sleep(work.mul_f64(1.0 / share - 1.0));
        }
        self.used = (share < 1.0).then(thread_time);
    }
}

fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
