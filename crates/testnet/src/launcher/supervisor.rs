//! Takes one node through a run: starts it, follows its agenda, and measures what it cost.
//!
//! A minder kills, freezes and restarts. The other faults take hold inside the node's process, by
//! the clock, and are only noted here. A node that dies unasked is noted, and stays dead.

use std::io;
use std::sync::Arc;
use std::time::SystemTime;

use kestrel_scenario::record::{Occasion, What};
use kestrel_scenario::rng;
use kestrel_scenario::scenario::{Disk, FaultKind};
use kestrel_scenario::script::{Cue, PlannedFault};
use kestrel_scenario::time::{Micros, NEVER, SECOND};
use kestrel_shred::BlockRef;
use tokio::sync::watch;
use tokio::task::{JoinHandle, spawn_blocking};

use super::consensus::{Consensus, Heard};
use super::disks;
use super::node_process::{Life, News};
use super::run::Run;

/// How long before an old disk's moment the bulk of it is copied.
const COPY_AHEAD: Micros = SECOND / 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Cue(Cue),
    /// Begin to copy the data folder.
    CopyAhead,
    /// Finish the copy, which is then the old disk.
    Snapshot,
}

pub(super) struct Minder {
    run: Arc<Run>,
    node: usize,
    heard: Arc<watch::Sender<Heard>>,
    life: Option<Life>,
    /// A copy that is under way, and when it began.
    copying: Option<(SystemTime, JoinHandle<io::Result<()>>)>,
}

impl Minder {
    pub fn new(run: Arc<Run>, node: usize, heard: Heard) -> Self {
        Self { run, node, heard: Arc::new(watch::Sender::new(heard)), life: None, copying: None }
    }

    /// Starts the node and waits for its API. If it dies instead, the error says why.
    pub async fn start(&mut self) -> io::Result<()> {
        self.spawn()?;
        match self.hear().await {
            Some(cause) => Err(io::Error::other(format!("node {} failed: {cause}", self.node))),
            None => Ok(()),
        }
    }

    /// Follows the node's agenda from the time `joined`, then reads its chain back.
    pub async fn play(&mut self, joined: Micros) -> io::Result<()> {
        let plan = self.run.plan.clone();
        for (at, step) in self.steps(joined) {
            self.idle(self.run.clock.sleep_until(at)).await;
            self.take(step).await?;
        }
        self.idle(self.run.clock.sleep_until(plan.earliest_end())).await;
        let must_catch_up = plan.must_catch_up(self.node);
        if let (true, Some(&tip), Some(_)) = (must_catch_up, plan.chain.last(), &self.life) {
            let (clock, mut heard) = (self.run.clock, self.heard.subscribe());
            let caught_up = async {
                tokio::select! {
                    _ = heard.wait_for(|heard| heard.has_rooted(tip)) => {}
                    () = clock.sleep_until(plan.deadline()) => {}
                }
            };
            self.idle(caught_up).await;
        }
        self.read_last(must_catch_up).await;
        Ok(())
    }

    async fn read_last(&mut self, must_catch_up: bool) {
        let Some(life) = &mut self.life else { return };
        // The last reading is the checker's work, not the node's.
        life.stop_counting_cpu();
        let Some(consensus) = life.consensus().filter(|_| !life.is_paused()) else { return };
        if must_catch_up {
            return self.idle(consensus.read_final()).await;
        }
        // It may go on completing blocks to the last moment, and each that is noted must be read.
        life.hang_up();
        self.idle(consensus.read_each(self.held(), Occasion::Final)).await;
    }

    /// The blocks of the chain that the node has completed on its present disk, newest first: those
    /// are the likeliest to be lost in a crash, and the first that repair would bring back.
    fn held(&self) -> Vec<BlockRef> {
        let chain = self.run.plan.chain.iter().rev().copied();
        chain.filter(|&block| self.heard.borrow().has_completed(block)).collect()
    }

    /// The id of the node's process, if it has one.
    pub fn pid(&self) -> Option<u32> {
        self.life.as_ref()?.pid()
    }

    pub fn node(&self) -> usize {
        self.node
    }

    /// Notes what the node's process has cost. Call it once, as the last thing before it ends.
    pub async fn account(&mut self) {
        if let Some(life) = &mut self.life {
            life.account().await;
        }
    }

    /// Ends every call to the node, and leaves it running.
    pub fn hang_up(&mut self) {
        self.life.iter_mut().for_each(Life::hang_up);
    }

    pub async fn kill(&mut self) {
        if let Some(life) = self.life.take() {
            life.kill().await;
        }
    }

    /// What is left to do for a launcher that joined the run at `joined`.
    fn steps(&self, joined: Micros) -> Vec<(Micros, Step)> {
        let plan = &self.run.plan;
        let matters = |&(at, cue): &(Micros, Cue)| match cue {
            Cue::BeginFault(fault) | Cue::EndFault(fault) => plan.faults[fault].span.until > joined,
            Cue::AddEpochs(_) | Cue::SetRoot(_) | Cue::Publish(_) => at >= joined,
        };
        let cues = plan.agenda(self.node).into_iter().filter(matters);
        let mut steps = Vec::from_iter(cues.map(|(at, cue)| (at, Step::Cue(cue))));
        let mut up_since = 0;
        for fault in self.crashes() {
            let old = fault.kind == FaultKind::Crash { disk: Disk::Old };
            if old && fault.external_margin.is_none() && (joined..NEVER).contains(&fault.span.until)
            {
                // It must be made even for a node that was never up.
                let at = fault.span.from.midpoint(up_since).min(fault.span.from - 1);
                steps.extend([(at - COPY_AHEAD, Step::CopyAhead), (at, Step::Snapshot)]);
            }
            up_since = fault.span.until;
        }
        steps.sort_unstable();
        steps.retain(|&(at, _)| at <= plan.deadline());
        steps
    }

    fn crashes(&self) -> impl Iterator<Item = &PlannedFault> {
        let faults = self.run.plan.faults_of(self.node).map(|(_, fault)| fault);
        faults.filter(|fault| matches!(fault.kind, FaultKind::Crash { .. }))
    }

    async fn take(&mut self, step: Step) -> io::Result<()> {
        match step {
            Step::Cue(Cue::BeginFault(fault)) => self.begin(fault).await?,
            Step::Cue(Cue::EndFault(fault)) => self.end(fault)?,
            Step::Cue(Cue::AddEpochs(_)) => unreachable!("`launch` refuses a plan with epochs"),
            Step::Cue(Cue::SetRoot(root)) => self.call(|consensus| consensus.set_root(root)),
            Step::Cue(Cue::Publish(slot)) => {
                // The node's mischief sends a broken block by itself.
                if self.run.plan.slot(slot).is_some_and(|slot| !slot.is_broken()) {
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

    /// Makes a call in the background, if the node is there to take it.
    fn call<F>(&mut self, call: impl FnOnce(Consensus) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        if let Some(life) = &mut self.life {
            life.call(call);
        }
    }

    async fn begin(&mut self, fault: usize) -> io::Result<()> {
        let PlannedFault { kind, span, .. } = self.run.plan.faults[fault];
        self.run.note(self.node, What::FaultBegan { fault });
        match (kind, &mut self.life) {
            (FaultKind::Pause {}, Some(life)) => life.pause().await,
            (FaultKind::Crash { disk }, _) => {
                self.account().await;
                self.kill().await;
                if span.until < NEVER {
                    let (layout, node) = (self.run.layout.clone(), self.node);
                    let mut rng = rng::stream(self.run.plan.scenario.seed, "disk", node as u64);
                    spawn_blocking(move || disks::spoil(&layout, node, fault, disk, &mut rng))
                        .await??;
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn end(&mut self, fault: usize) -> io::Result<()> {
        self.run.note(self.node, What::FaultEnded { fault });
        match (self.run.plan.faults[fault].kind, &mut self.life) {
            (FaultKind::Pause {}, Some(life)) => life.resume(),
            (FaultKind::Crash { .. }, _) => self.spawn()?,
            _ => {}
        }
        Ok(())
    }

    fn spawn(&mut self) -> io::Result<()> {
        let now = self.run.clock.now();
        let losses = self.crashes().filter(|fault| fault.kind.loses_data());
        if let Some(lost) = losses.filter(|fault| fault.reach().from <= now).last() {
            let down_by = lost.span.from + lost.external_margin.unwrap_or(SECOND);
            self.heard.send_modify(|heard| heard.lose_disk(down_by.min(lost.span.until)));
        }
        self.life = Some(Life::begin(&self.run, self.node)?);
        Ok(())
    }

    fn copy(&self, since: SystemTime) -> JoinHandle<io::Result<()>> {
        let (from, to) = (self.run.layout.data(self.node), self.run.layout.old_data(self.node));
        spawn_blocking(move || disks::mirror(&from, &to, since))
    }

    async fn snapshot(&mut self) -> io::Result<()> {
        let Some((since, ahead)) = self.copying.take() else { return Ok(()) };
        ahead.await??;
        let frozen = match &self.life {
            Some(life) => Some(life.freeze().await),
            None => None,
        };
        let copied = self.copy(since).await;
        drop(frozen);
        copied?
    }

    /// Looks after the process until `done`.
    async fn idle(&mut self, done: impl Future<Output = ()>) {
        let mut done = std::pin::pin!(done);
        while let Some(life) = &mut self.life {
            tokio::select! {
                () = &mut done => return,
                news = life.news() => drop(self.act_on(news).await),
            }
        }
        done.await;
    }

    /// Waits for the process's first news. Returns why it died, if that is the news.
    async fn hear(&mut self) -> Option<String> {
        let news = self.life.as_mut()?.news().await;
        self.act_on(news).await
    }

    async fn act_on(&mut self, news: News) -> Option<String> {
        let error = match news {
            News::Listening => self.greet().await.err()?.message().to_owned(),
            News::Died(error) => error,
        };
        self.run.note(self.node, What::Died { error: error.clone() });
        self.kill().await;
        Some(error)
    }

    /// Takes up with a process whose API has opened.
    async fn greet(&mut self) -> Result<(), kestrel_api::Status> {
        let held = self.held();
        let Some(life) = &mut self.life else { return Ok(()) };
        life.connect().await?;
        self.run.note(self.node, What::Up);
        let plan = &self.run.plan;
        life.call(|consensus| consensus.read_each(held, Occasion::Restarted));
        if let Some(root) = plan.root_at(self.run.clock.now()) {
            life.call(|consensus| consensus.set_root(root));
        }
        life.call(|consensus| consensus.follow(self.heard.clone()));
        Ok(())
    }
}
