//! Takes one node through a run: starts it, follows its agenda, and measures what it costs.
//!
//! A supervisor kills, pauses and restarts the node's process. The other faults take effect inside
//! that process, at the times in the script, and are only recorded here. A node that dies
//! unexpectedly is recorded as dead, and is not restarted.

use std::io;
use std::sync::Arc;
use std::time::SystemTime;

use kestrel_scenario::record::{ReadReason, RecordEvent};
use kestrel_scenario::rng;
use kestrel_scenario::scenario::FaultKind;
use kestrel_scenario::script::{Cue, ScriptedFault};
use kestrel_scenario::time::{Micros, NEVER, SECOND};
use kestrel_shred::BlockRef;
use tokio::sync::watch;
use tokio::task::{JoinHandle, spawn_blocking};

use super::consensus::{Consensus, SeenEvents};
use super::disks;
use super::node_process::{NodeProcess, ProcessEvent};
use super::run::Run;
use super::steps::{Step, crashes, steps};

/// How long after the deadline the last reads may go on, if a node is still behind by then. Nodes that
/// have collapsed may take seconds for each of thousands of reads, and the run has failed in any case.
const READING_AFTER_FAILURE: Micros = 10 * SECOND;

pub(super) struct NodeSupervisor {
    run: Arc<Run>,
    node: usize,
    /// What [`play`](Self::play) will do, in order.
    steps: Vec<(Micros, Step)>,
    seen_events: Arc<watch::Sender<SeenEvents>>,
    process: Option<NodeProcess>,
    /// A copy that is under way, and when it began.
    copying: Option<(SystemTime, JoinHandle<io::Result<()>>)>,
}

impl NodeSupervisor {
    /// Plans the node's run from the time `joined`. That is done here, so that the time it takes counts as
    /// part of the start, which puts off genesis if it is slow.
    pub fn new(run: Arc<Run>, node: usize, joined: Micros, seen_events: SeenEvents) -> Self {
        Self {
            steps: steps(&run.script, node, joined),
            run,
            node,
            seen_events: Arc::new(watch::Sender::new(seen_events)),
            process: None,
            copying: None,
        }
    }

    /// Makes the node's data folder.
    pub async fn format(&mut self) -> io::Result<()> {
        let (data, script) = (self.run.layout.data(self.node), self.run.script.clone());
        // A launcher that rejoins a run finds the folders of the one before it.
        if !data.try_exists()? {
            spawn_blocking(move || crate::scratch::format(&data, script.cluster, script.lanes()))
                .await??;
        }
        Ok(())
    }

    /// Starts the node and waits for its API. If it dies instead, the error says why.
    pub async fn start(&mut self) -> io::Result<()> {
        self.spawn()?;
        match self.wait_for_start().await {
            Some(cause) => Err(io::Error::other(format!("node {} failed: {cause}", self.node))),
            None => Ok(()),
        }
    }

    /// Follows the node's agenda, then reads its chain back.
    pub async fn play(&mut self) -> io::Result<()> {
        let script = self.run.script.clone();
        let clock = self.run.clock;
        for steps in std::mem::take(&mut self.steps).chunk_by(|one, next| one.0 == next.0) {
            match steps.iter().any(|it| matches!(it.1, Step::Cue(Cue::Publish(_)))) {
                true => self.idle(clock.sleep_until_exactly(steps[0].0)).await,
                false => self.idle(clock.sleep_until(steps[0].0)).await,
            }
            for &(_, step) in steps {
                self.take(step).await?;
            }
        }
        self.idle(self.run.clock.sleep_until(script.earliest_end())).await;
        let must_catch_up = script.must_catch_up(self.node);
        let tips = script.cut_at(NEVER);
        let has_all = |seen: &SeenEvents| tips.iter().flatten().all(|&it| seen.has_rooted(it));
        if must_catch_up && self.process.is_some() {
            let mut seen_events = self.seen_events.subscribe();
            let caught_up = async {
                tokio::select! {
                    _ = seen_events.wait_for(has_all) => {}
                    () = clock.sleep_until(script.deadline()) => {}
                }
            };
            self.idle(caught_up).await;
        }
        let (run, seen_events) = (self.run.clone(), self.seen_events.clone());
        let given_up = async {
            run.clock.sleep_until(script.deadline() + READING_AFTER_FAILURE).await;
            if must_catch_up && !has_all(&seen_events.borrow()) {
                run.is_given_up.send_replace(true);
            }
            _ = run.is_given_up.subscribe().wait_for(|&it| it).await;
        };
        // The checker reports whatever is left unread.
        tokio::select! {
            inspected = self.inspect(must_catch_up) => inspected,
            () = given_up => Ok(()),
        }
    }

    /// Reads the node's blocks for the last time, and verifies the signatures that it has stored.
    async fn inspect(&mut self, must_catch_up: bool) -> io::Result<()> {
        self.read_last(must_catch_up).await;
        let data = self.run.layout.data(self.node);
        // If the folder cannot be read, the checker finds that the record lacks this entry.
        if let Ok(signatures) = spawn_blocking(move || disks::verify_signatures(&data)).await? {
            self.run.note(self.node, signatures);
        }
        Ok(())
    }

    async fn read_last(&mut self, must_catch_up: bool) {
        let Some(process) = &mut self.process else { return };
        // The final read is the checker's work, so its CPU time is not charged to the node.
        process.stop_counting_cpu();
        let Some(consensus) = process.consensus().filter(|_| !process.is_paused()) else { return };
        let mut unread = self.run.script.chain.clone();
        if must_catch_up {
            self.idle(async { unread = consensus.read_final().await }).await;
        }
        let Some(process) = self.process.as_mut().filter(|_| !unread.is_empty()) else { return };
        // The node may go on completing blocks, and a block's last read must come after its last
        // recorded completion. So stop following its events first.
        process.end_calls().await;
        unread.retain(|&block| self.seen_events.borrow().has_completed(block));
        self.idle(consensus.read_each(unread, ReadReason::Final)).await;
    }

    /// The rooted chain's blocks that the node has completed on its present disk, newest first. The
    /// newest are the likeliest to be lost in a crash, and the first that repair would bring back.
    fn held(&self) -> Vec<BlockRef> {
        let chain = self.run.script.chain.iter().rev().copied();
        chain.filter(|&block| self.seen_events.borrow().has_completed(block)).collect()
    }

    /// The id of the node's process, if it has one.
    pub fn pid(&self) -> Option<u32> {
        self.process.as_ref()?.pid()
    }

    pub fn node(&self) -> usize {
        self.node
    }

    /// Records what the node's process has cost. Call this once, just before the process ends.
    pub async fn account(&mut self) {
        if let Some(process) = &mut self.process {
            process.account().await;
        }
    }

    /// Ends every call to the node, and leaves it running.
    pub fn cancel_calls(&mut self) {
        self.process.iter_mut().for_each(NodeProcess::cancel_calls);
    }

    pub async fn kill(&mut self) {
        if let Some(process) = self.process.take() {
            process.kill().await;
        }
    }

    async fn take(&mut self, step: Step) -> io::Result<()> {
        match step {
            Step::Cue(Cue::BeginFault(fault)) => self.begin(fault).await?,
            Step::Cue(Cue::EndFault(fault)) => self.end(fault)?,
            Step::Cue(Cue::AddEpochs(_)) => unreachable!("`launch` refuses a plan with epochs"),
            Step::Cue(Cue::OpenSlots(_)) => unreachable!("`launch` refuses a `[consensus]` table"),
            Step::Cue(Cue::SetRoot(as_of)) => self.call(|consensus| consensus.set_root(as_of)),
            Step::Cue(Cue::Publish(slot)) => {
                // The node's adversary sends a broken block by itself.
                if self.run.script.slot(slot).is_some_and(|slot| slot.is_published()) {
                    self.call(|consensus| consensus.publish(slot));
                }
            }
            Step::CopyAhead => {
                self.copying = Some((SystemTime::now(), self.copy(SystemTime::UNIX_EPOCH)));
            }
            Step::Snapshot => self.snapshot().await?,
        }
        Ok(())
    }

    /// Makes a call in the background, if the node's process is running.
    fn call<F>(&mut self, call: impl FnOnce(Consensus) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        if let Some(process) = &mut self.process {
            process.call(call);
        }
    }

    async fn begin(&mut self, fault: usize) -> io::Result<()> {
        let ScriptedFault { kind, span, .. } = self.run.script.faults[fault];
        self.run.note(self.node, RecordEvent::FaultBegan { fault });
        match (kind, &mut self.process) {
            (FaultKind::Pause {}, Some(process)) => process.pause().await,
            (FaultKind::Crash { disk }, _) => {
                self.account().await;
                self.kill().await;
                if span.until < NEVER {
                    let (layout, node) = (self.run.layout.clone(), self.node);
                    let script = self.run.script.clone();
                    let mut rng = rng::stream(self.run.script.scenario.seed, "disk", node as u64);
                    spawn_blocking(move || {
                        disks::apply_disk_fault(&layout, &script, node, fault, disk, &mut rng)
                    })
                    .await??;
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn end(&mut self, fault: usize) -> io::Result<()> {
        self.run.note(self.node, RecordEvent::FaultEnded { fault });
        match (self.run.script.faults[fault].kind, &mut self.process) {
            (FaultKind::Pause {}, Some(process)) => process.resume(),
            (FaultKind::Crash { .. }, _) => self.spawn()?,
            _ => {}
        }
        Ok(())
    }

    fn spawn(&mut self) -> io::Result<()> {
        let now = self.run.clock.now();
        let losses = crashes(&self.run.script, self.node).filter(|fault| fault.kind.loses_data());
        if let Some(lost) = losses.filter(|fault| fault.reach().from <= now).last() {
            let down_by = lost.span.from + lost.external_margin.unwrap_or(SECOND);
            self.seen_events
                .send_modify(|seen_events| seen_events.lose_disk(down_by.min(lost.span.until)));
        }
        self.process = Some(NodeProcess::begin(&self.run, self.node)?);
        Ok(())
    }

    fn copy(&self, since: SystemTime) -> JoinHandle<io::Result<()>> {
        let (from, to) = (self.run.layout.data(self.node), self.run.layout.old_data(self.node));
        spawn_blocking(move || disks::mirror(&from, &to, since))
    }

    async fn snapshot(&mut self) -> io::Result<()> {
        let Some((since, ahead)) = self.copying.take() else { return Ok(()) };
        ahead.await??;
        let frozen = match &self.process {
            Some(process) => Some(process.freeze().await),
            None => None,
        };
        let copied = self.copy(since).await;
        drop(frozen);
        copied?
    }

    /// Handles the process's events until `done` resolves.
    async fn idle(&mut self, done: impl Future<Output = ()>) {
        let mut done = std::pin::pin!(done);
        while let Some(process) = &mut self.process {
            tokio::select! {
                () = &mut done => return,
                process_event = process.process_event() => drop(self.act_on(process_event).await),
            }
        }
        done.await;
    }

    /// Waits until the process listens or dies. Returns the cause if it died.
    async fn wait_for_start(&mut self) -> Option<String> {
        let process_event = self.process.as_mut()?.process_event().await;
        self.act_on(process_event).await
    }

    async fn act_on(&mut self, process_event: ProcessEvent) -> Option<String> {
        let error = match process_event {
            ProcessEvent::Listening => self.connect_client().await.err()?.message().to_owned(),
            ProcessEvent::Died(error) => error,
        };
        self.run.note(self.node, RecordEvent::Died { error: error.clone() });
        self.kill().await;
        Some(error)
    }

    /// Connects to a process whose API has opened, and starts the calls that consensus would make.
    async fn connect_client(&mut self) -> Result<(), kestrel_api::Status> {
        let held = self.held();
        let Some(process) = &mut self.process else { return Ok(()) };
        process.connect().await?;
        self.run.note(self.node, RecordEvent::Up);
        let script = &self.run.script;
        process.call(Consensus::give_floor);
        process.call(|consensus| consensus.read_each(held, ReadReason::Restarted));
        process.call(|consensus| consensus.follow(self.seen_events.clone()));
        let now = self.run.clock.now();
        if script.cut_at(now).iter().any(Option::is_some) {
            process.call(|consensus| consensus.set_root(now));
        } else if let Some(consensus) = process.consensus() {
            process.call(Consensus::say_nothing_is_final);
            consensus.await_last_root().await;
        }
        Ok(())
    }
}
