//! One process of one node, from its start to its exit, and the API calls that are open to it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use kestrel_api::Status;
use kestrel_scenario::record::{Counters, RecordEvent};
use rustix::process::Signal;
use tokio::io::{BufReader, Lines};
use tokio::process::ChildStdout;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::child::{ChildMessage, Tally};
use super::consensus::Consensus;
use super::run::Run;
use crate::process::{Process, cores};

/// The hidden subcommand of `kestrel` that calls [`run_node`](super::run_node). Its arguments are
/// the run's folder and the node's number.
pub const NODE_COMMAND: &str = "cluster-node";

/// How long a crash or a pause is delayed so that the process can report its counters.
const TALLY_TIMEOUT: Duration = Duration::from_millis(30);

/// How long the process has to report its counters once the run is over.
const LAST_TALLY_TIMEOUT: Duration = Duration::from_secs(5);

/// Something that the process's supervisor must act on.
pub(super) enum ProcessEvent {
    Listening,
    /// The process exited without being killed. The text has its exit status and the end of its
    /// log.
    Died(String),
}

pub(super) struct NodeProcess {
    run: Arc<Run>,
    node: usize,
    process: Process,
    notes: Lines<BufReader<ChildStdout>>,
    consensus: Option<Consensus>,
    calls: JoinSet<()>,
    paused: bool,
    tally: Tally,
    /// The CPU time to report, once `stop_counting_cpu` has fixed it.
    cpu_us: Option<u64>,
}

/// Wakes a frozen process when dropped.
pub(super) struct Frozen<'a>(&'a NodeProcess);

impl Drop for Frozen<'_> {
    fn drop(&mut self) {
        if !self.0.paused {
            self.0.process.signal(Signal::CONT);
        }
    }
}

impl NodeProcess {
    pub fn begin(run: &Arc<Run>, node: usize) -> io::Result<Self> {
        let number = node.to_string();
        let mut args = vec![NODE_COMMAND.as_ref(), run.layout.0.as_os_str(), number.as_ref()];
        // Only a node that has cores to itself can keep several shards busy.
        let (world, validators) = (&run.script.world, run.layout.validators());
        if 2 * world.nodes_on(world.host_of(node)).count() <= cores() {
            args.extend(["--validator-file".as_ref(), validators.as_os_str()]);
        }
        let (process, notes) = Process::start(&run.program, &args, &run.layout.log(node))?;
        Ok(Self {
            run: run.clone(),
            node,
            process,
            notes,
            consensus: None,
            calls: JoinSet::new(),
            paused: false,
            tally: Tally::default(),
            cpu_us: None,
        })
    }

    pub fn pid(&self) -> Option<u32> {
        self.process.id()
    }

    /// Waits for the next event. This is cancel-safe.
    pub async fn process_event(&mut self) -> ProcessEvent {
        while let Some(note) = self.next_message().await {
            if matches!(note, ChildMessage::Listening) {
                return ProcessEvent::Listening;
            }
        }
        let status = self.process.exited().await.map_or_else(|e| e.to_string(), |s| s.to_string());
        let log = std::fs::read_to_string(self.run.layout.log(self.node)).unwrap_or_default();
        let last_log_lines = Vec::from_iter(log.lines().rev().take(3));
        ProcessEvent::Died(
            last_log_lines.iter().rev().fold(status, |text, line| text + "\n  " + line),
        )
    }

    /// Reads the child's next message, and handles it unless it is `Listening`. Returns `None` once
    /// the process has ended.
    async fn next_message(&mut self) -> Option<ChildMessage> {
        let note = serde_json::from_str(&self.notes.next_line().await.ok()??).ok()?;
        match &note {
            ChildMessage::Listening => {}
            ChildMessage::Signed(slot) => {
                self.run.note(self.node, RecordEvent::Signed { slot: *slot })
            }
            ChildMessage::Cheated(slot) => {
                self.run.note(self.node, RecordEvent::Cheated { slot: *slot })
            }
            ChildMessage::Tally(tally) => self.tally.clone_from(tally),
        }
        Some(note)
    }

    pub async fn connect(&mut self) -> Result<(), Status> {
        self.consensus = Some(Consensus::connect(&self.run, self.node).await?);
        Ok(())
    }

    /// The API client, or `None` before the launcher has connected.
    pub fn consensus(&self) -> Option<Consensus> {
        self.consensus.clone()
    }

    /// Starts a call in the background, which is cancelled when the process ends. This does nothing
    /// before the launcher has connected.
    pub fn call<F>(&mut self, call: impl FnOnce(Consensus) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        while self.calls.try_join_next().is_some() {}
        if let Some(consensus) = self.consensus() {
            self.calls.spawn(call(consensus));
        }
    }

    pub async fn pause(&mut self) {
        self.take_tally().await;
        self.process.signal(Signal::STOP);
        self.paused = true;
    }

    pub fn is_paused(&self) -> bool {
        self.paused
    }

    pub fn resume(&mut self) {
        self.process.signal(Signal::CONT);
        self.paused = false;
    }

    /// Stops the process until the result is dropped. Returns once none of its threads can still be
    /// writing.
    pub async fn freeze(&self) -> Frozen<'_> {
        self.process.signal(Signal::STOP);
        while !self.process.is_still() {
            sleep(Duration::from_millis(1)).await;
        }
        Frozen(self)
    }

    pub fn stop_counting_cpu(&mut self) {
        self.cpu_us = self.process.usage().map(|usage| usage.cpu_us);
    }

    pub fn cancel_calls(&mut self) {
        self.calls.abort_all();
    }

    /// Cancels the calls, and waits until none of them can record anything more.
    pub async fn end_calls(&mut self) {
        self.calls.shutdown().await;
    }

    pub async fn kill(self) {
        self.process.kill().await;
    }

    /// Records the process's CPU time, memory and traffic.
    pub async fn account(&mut self) {
        self.take_tally().await;
        let usage = self.process.usage().unwrap_or_default();
        let cpu_us = self.cpu_us.unwrap_or(usage.cpu_us);
        let counters =
            Counters { cpu_us, max_rss_bytes: usage.max_rss_bytes, ..self.tally.counters.clone() };
        self.run.note(self.node, RecordEvent::Counters(counters));
        self.run.record_sender.add_addressed(std::mem::take(&mut self.tally.addressed));
    }

    async fn take_tally(&mut self) {
        // SIGUSR1 would kill a process that has not yet installed its handler, which it does before
        // it reports `Listening`.
        if self.paused || self.consensus.is_none() {
            return;
        }
        self.process.signal(Signal::USR1);
        let limit = if self.cpu_us.is_some() { LAST_TALLY_TIMEOUT } else { TALLY_TIMEOUT };
        let answer = async {
            while !matches!(self.next_message().await, None | Some(ChildMessage::Tally(_))) {}
        };
        // If the process does not answer, its previous tally is used.
        let _ = timeout(limit, answer).await;
    }
}
