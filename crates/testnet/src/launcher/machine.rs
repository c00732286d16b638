//! Measures what this machine's cores do while the slots run, from the kernel's own accounts.

use std::collections::BTreeMap;
use std::sync::Arc;

use kestrel_scenario::record::{MachineTime, RecordEvent, ThreadTime};
use procfs::process::Process;
use procfs::{CurrentSI, KernelStats};
use tokio::task::spawn_blocking;

use super::run::Run;

/// The kernel's counts at one moment.
struct Reading {
    /// The ticks of all cores in each state.
    states: [(&'static str, u64); 6],
    /// By its id, each thread's name, and the nanoseconds that it has run and has waited for a core.
    threads: BTreeMap<i32, (String, u64, u64)>,
}

/// Records the machine's time for `node`, once the last slot has ended. `pids` are the nodes' processes.
pub(super) async fn measure(run: Arc<Run>, node: usize, pids: Vec<u32>) {
    let read_at = async |at| {
        run.clock.sleep_until(at).await;
        let pids = pids.clone();
        spawn_blocking(move || Reading::take(&pids)).await.ok()?
    };
    let slots = run.script.slots_span();
    if let (Some(first), Some(last)) = (read_at(slots.from).await, read_at(slots.until).await)
        && let Some(time) = last.since(&first)
    {
        run.note(node, RecordEvent::Machine(Box::new(time)));
    }
}

impl Reading {
    fn take(nodes: &[u32]) -> Option<Self> {
        let all = KernelStats::current().ok()?.total;
        let states = [
            ("user", all.user + all.nice),
            ("system", all.system),
            ("interrupts", all.irq? + all.softirq?),
            ("stolen", all.steal?),
            ("iowait", all.iowait?),
            ("idle", all.idle),
        ];
        let processes = nodes.iter().map(|&pid| (pid, None));
        let mut threads = BTreeMap::new();
        for (pid, name) in processes.chain([(std::process::id(), Some("launcher"))]) {
            let tasks = Process::new(pid as i32).and_then(|process| process.tasks());
            threads.extend(tasks.into_iter().flatten().flatten().filter_map(|task| {
                let own = task.stat().ok()?.comm;
                let name = name.unwrap_or(own.trim_end_matches(|it: char| !it.is_alphabetic()));
                let time = task.schedstat().ok()?;
                Some((task.tid, (name.to_owned(), time.sum_exec_runtime, time.run_delay)))
            }));
        }
        Some(Self { states, threads })
    }

    /// The shares since `earlier`, or `None` if not a tick has passed.
    fn since(&self, earlier: &Self) -> Option<MachineTime> {
        let states = self.states.iter().zip(earlier.states);
        let states = states.map(|(&(name, now), (_, then))| (name, now.saturating_sub(then)));
        let ticks = states.clone().map(|(_, ticks)| ticks as f64).sum::<f64>();
        let nanos = ticks * 1e9 / procfs::ticks_per_second() as f64;
        let mut threads = BTreeMap::<String, ThreadTime>::new();
        for (id, (name, running, queued)) in &self.threads {
            let (ran, waited) = earlier.threads.get(id).map_or((0, 0), |it| (it.1, it.2));
            let time = threads.entry(name.clone()).or_default();
            time.running += running.saturating_sub(ran) as f64 / nanos;
            time.queued += queued.saturating_sub(waited) as f64 / nanos;
        }
        let states = states.map(|(name, part)| (name.to_owned(), part as f64 / ticks)).collect();
        (ticks > 0.0).then_some(MachineTime { states, threads })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reading(user: u64, idle: u64, threads: &[(i32, u64, u64)]) -> Reading {
        let second = procfs::ticks_per_second();
        let mut states = [("system", 0); 6];
        states[..2].copy_from_slice(&[("user", user * second), ("idle", idle * second)]);
        let nanos = |seconds| seconds * 1_000_000_000;
        let threads = threads.iter().map(|it| (it.0, ("shard".into(), nanos(it.1), nanos(it.2))));
        Reading { states, threads: threads.collect() }
    }

    #[test]
    fn threads_of_one_name_are_added_up_and_one_that_began_meanwhile_counts_in_full() {
        let first = reading(100, 100, &[(1, 50, 50)]);
        let time = reading(106, 102, &[(1, 53, 51), (2, 1, 1)]).since(&first).unwrap();
        assert_eq!(time.busy(), 0.75);
        assert_eq!(time.threads["shard"], ThreadTime { running: 0.5, queued: 0.25 });
        assert_eq!(first.since(&first), None);
    }
}
