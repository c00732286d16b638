//! Takes this host's share of a run from start to finish.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use kestrel_scenario::record::{Mode, Record, RecordEvent, Recorder};
use kestrel_scenario::scenario::FaultKind;
use kestrel_scenario::script::Script;
use kestrel_scenario::time::{MILLI, Micros};
use tokio::net::UdpSocket;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::addresses::{Addresses, binding};
use super::clock::{Clock, Offsets, unix_now};
use super::consensus::SeenEvents;
use super::preflight::Resources;
use super::progress::Progress;
use super::record_writer::{Finished, RecordSender, RecordWriter};
use super::run::Run;
use super::supervisor::NodeSupervisor;
use super::{ClusterError, Options, Share, devnet, disk_rate, machine};
use crate::process::cores;
use crate::scratch::Scratch;

/// Every node must be up this long before genesis, so that the first leader has time to probe the
/// validators.
const WARM_UP: Micros = 800 * MILLI;

/// How many times the launcher tries to start the nodes before genesis. Each attempt allows twice
/// as long.
const START_ATTEMPTS: u32 = 5;

const TEST_KEYS_ONLY: &str =
    "# FOR TESTS ONLY: these keys follow from a scenario's seed, so anyone can sign with them.\n";

/// This host's running nodes. Dropping this value kills them and removes their data.
pub struct Cluster {
    supervisors: Vec<NodeSupervisor>,
    run: Arc<Run>,
    record: Option<Finished>,
    interrupts: Interrupts,
    // Fields are dropped in order. The tasks own the processes, so they must go before the folder
    // does.
    runtime: Runtime,
    _readers: Runtime,
    _scratch: Scratch,
}

/// Checks that the machine can carry its share of `script`, and starts those nodes.
pub fn launch(script: Arc<Script>, options: &Options) -> Result<Cluster, ClusterError> {
    if script.epochs.len() > 1 {
        return Err(ClusterError::Epochs);
    }
    if script.scenario.consensus.is_some() {
        return Err(ClusterError::ConsensusSlots);
    }
    if script.scenario.followers.is_some() {
        return Err(ClusterError::Followers);
    }
    if !script.scenario.blocks.client.is_scripted() {
        return Err(ClusterError::ReactingClient);
    }
    if script.scenario.validators.votes_per_second.is_some() {
        return Err(ClusterError::OnlySimulated("validators.votes_per_second"));
    }
    if script.scenario.machines.is_some() {
        return Err(ClusterError::OnlySimulated("machines"));
    }
    if script.faults.iter().any(|it| it.kind == FaultKind::Greedy {}) {
        return Err(ClusterError::OnlySimulated("greedy"));
    }
    let mut injected = script.faults.iter().filter(|it| it.external_margin.is_none());
    if injected.any(|it| matches!(it.kind, FaultKind::Slow { sync_ms: Some(_), .. })) {
        return Err(ClusterError::OnlySimulated("sync_ms"));
    }
    let host = options.share.as_ref().map_or(0, |share| share.index);
    let rate = try_disk(&script, options, host)?;
    let cluster = match &options.share {
        Some(share) => launch_share(&script, options, share)?,
        None => launch_alone(&script, options)?,
    };
    if let Some((bytes_per_second, node)) = rate.zip(script.world.nodes_on(host).next()) {
        cluster.run.note(node, RecordEvent::DiskRate { bytes_per_second });
    }
    Ok(cluster)
}

/// Measures the disk, unless the host rejoins a run that has begun.
fn try_disk(script: &Script, options: &Options, host: usize) -> io::Result<Option<u64>> {
    if options.share.as_ref().is_some_and(|it| Clock::new(it.genesis_unix_ms).now() >= 0) {
        return Ok(None);
    }
    let in_data = |error: io::Error| in_folder(&options.data, &error);
    std::fs::create_dir_all(&options.data).map_err(in_data)?;
    // A disk that is too small is named as such when the run's folder is made.
    Ok(disk_rate::measure(&options.data, script.stored_bytes_per_second(host)).unwrap_or(None))
}

/// Launches one host's part of a run whose genesis is given.
fn launch_share(
    script: &Arc<Script>,
    options: &Options,
    share: &Share,
) -> Result<Cluster, ClusterError> {
    let addresses = Addresses::resolve(&share.hosts)?;
    let mut cluster = Cluster::prepare(script, options, &addresses, share.genesis_unix_ms)?;
    // A node that cannot start is noted in the record, and the run goes on with the others.
    match cluster.start() {
        Err(ClusterError::Io(error)) => say!("{error}"),
        started => started?,
    }
    Ok(cluster)
}

/// Launches a run on one machine. Genesis is written in the validator file, so it must be chosen
/// before any node starts. If the nodes take too long, they are started again with a later genesis.
fn launch_alone(script: &Arc<Script>, options: &Options) -> Result<Cluster, ClusterError> {
    let nodes = script.world.nodes.len() as u32;
    // A node spends most of its start-up on computing a pair key for every other node.
    let work = (Duration::from_millis(50) + Duration::from_micros(120) * nodes) * nodes;
    let mut allowed = Duration::from_millis(400) + work / cores() as u32;
    let warm_up = WARM_UP + script.scenario.validators.time_to_book();
    for _ in 0..START_ATTEMPTS {
        let genesis = unix_now() + allowed + Duration::from_micros(warm_up as u64);
        let genesis = genesis.as_millis() as u64;
        let mut cluster = Cluster::prepare(script, options, &Addresses::local(), genesis)?;
        cluster.start()?;
        let late = cluster.run.clock.now() + warm_up;
        if late <= 0 {
            return Ok(cluster);
        }
        allowed = 2 * (allowed + Duration::from_micros(late as u64));
        say!("the nodes were slow to start; starting again, and allowing {allowed:.1?}");
    }
    Err(io::Error::other("this machine is too busy to start the nodes in time").into())
}

impl Cluster {
    /// Sets up everything except the nodes' processes.
    fn prepare(
        script: &Arc<Script>,
        options: &Options,
        addresses: &Addresses,
        genesis_unix_ms: u64,
    ) -> Result<Self, ClusterError> {
        let (runtime, readers) = runtimes()?;
        let interrupts = runtime.block_on(async { Interrupts::new() })?;
        let host = options.share.as_ref().map_or(0, |share| share.index);
        let clock = Clock::new(genesis_unix_ms);
        let rejoins = options.share.is_some() && clock.now() >= 0;
        let scratch = make_folder(script, options, genesis_unix_ms, rejoins)?;
        addresses.check(&script.world)?;
        let layout = scratch.layout();
        let mut file =
            script.validator_file(genesis_unix_ms, |node| addresses.of(&script.world, node));
        if options.devnet {
            devnet::list_first_leaders(script, &mut file);
        }
        let file = toml::to_string(&file).map_err(io::Error::other)?;
        std::fs::write(layout.validators(), TEST_KEYS_ONLY.to_owned() + &file)?;
        std::fs::write(layout.script(), serde_json::to_vec(script).map_err(io::Error::other)?)?;

        let recorder =
            Recorder::new(Mode::Cluster, script.clone(), host).at_genesis(genesis_unix_ms);
        let (recorder, earlier) = match &options.events {
            Some(path) if rejoins => (recorder.appending(path)?, Some(Record::read(&[path])?)),
            Some(path) => (recorder.writing(path)?, None),
            None => (recorder, None),
        };
        let probing = options.share.as_ref().map(|_| probe(&runtime, addresses, host, clock));
        let (progress, offsets) = (Progress::new(script.clone()), probing.transpose()?);
        let (record_sender, record) =
            RecordSender::start(RecordWriter { recorder, progress, clock, offsets });
        let (script, program) = (script.clone(), options.program.clone());
        let run = Run {
            script,
            program,
            layout,
            clock,
            record_sender,
            readers: readers.handle().clone(),
            is_given_up: watch::Sender::new(false),
        };
        let run = Arc::new(run);
        let earlier = || earlier.iter().flat_map(|record| &record.parts).flat_map(|p| &p.entries);
        let joined = if rejoins { clock.now() } else { Micros::MIN };
        let supervisors = run.script.world.nodes_on(host).map(|node| {
            NodeSupervisor::new(
                run.clone(),
                node,
                joined,
                SeenEvents::recall(earlier().filter(|e| e.node == node)),
            )
        });
        Ok(Self {
            supervisors: supervisors.collect(),
            run,
            record: Some(record),
            interrupts,
            runtime,
            _readers: readers,
            _scratch: scratch,
        })
    }

    fn start(&mut self) -> Result<(), ClusterError> {
        // No process is started meanwhile, since a new one briefly shares the locks on other nodes' folders.
        self.each(async |mut supervisor| (supervisor.format().await, supervisor))?;
        self.each(async |mut supervisor| (supervisor.start().await, supervisor))
    }

    /// Plays the script to its end, and returns this host's record. The nodes are still running.
    pub fn play(&mut self) -> Result<Record, ClusterError> {
        let pids = self.supervisors.iter().filter_map(NodeSupervisor::pid).collect();
        if let Some(first) = self.supervisors.first() {
            self.runtime.spawn(machine::measure(self.run.clone(), first.node(), pids));
        }
        self.each(async |mut supervisor| (supervisor.play().await, supervisor))?;
        if self.run.script.world.hosts > 1 {
            // Nodes on other hosts may need this host's nodes for repair until the deadline.
            let lingering = self.run.clock.sleep_until(self.run.script.deadline());
            self.runtime.block_on(self.interrupts.unless(lingering))?;
        }
        self.each(async |mut supervisor| {
            supervisor.account().await;
            (Ok(()), supervisor)
        })?;
        self.run.record_sender.end();
        let record = self.record.take().and_then(|record_sender| record_sender.join().ok()?);
        Ok(record.ok_or_else(|| io::Error::other("the record was lost"))??)
    }

    /// Keeps the nodes that are still up running as a devnet, until the user interrupts it.
    pub fn keep(mut self) -> Result<(), ClusterError> {
        let pids = self.supervisors.iter().enumerate();
        let pids = pids.filter_map(|(node, supervisor)| Some((node, supervisor.pid()?))).collect();
        self.supervisors.iter_mut().for_each(NodeSupervisor::cancel_calls);
        let devnet = self.interrupts.unless(devnet::keep(&self.run, pids));
        Ok(self.runtime.block_on(devnet).unwrap_or(Ok(()))?)
    }

    /// Runs `phase` for every supervisor concurrently, and returns the first failure.
    fn each<F>(&mut self, phase: impl Fn(NodeSupervisor) -> F) -> Result<(), ClusterError>
    where
        F: Future<Output = (io::Result<()>, NodeSupervisor)> + Send + 'static,
    {
        let _context = self.runtime.enter();
        let tasks = JoinSet::from_iter(self.supervisors.drain(..).map(phase));
        let done = self.runtime.block_on(self.interrupts.unless(tasks.join_all()))?;
        let (outcomes, supervisors): (Vec<_>, _) = done.into_iter().unzip();
        self.supervisors = supervisors;
        self.supervisors.sort_by_key(NodeSupervisor::node);
        Ok(outcomes.into_iter().collect::<io::Result<()>>()?)
    }
}

impl Drop for Cluster {
    /// Waits until the processes are gone, so that their ports are free and nothing writes to their
    /// files.
    fn drop(&mut self) {
        let _context = self.runtime.enter();
        let kills = self.supervisors.drain(..).map(async |mut supervisor| supervisor.kill().await);
        self.runtime.block_on(JoinSet::from_iter(kills).join_all());
    }
}

fn make_folder(
    script: &Script,
    options: &Options,
    genesis_unix_ms: u64,
    rejoins: bool,
) -> Result<Scratch, ClusterError> {
    let data = std::path::absolute(&options.data)?;
    let in_data = |error: io::Error| in_folder(&data, &error);
    std::fs::create_dir_all(&data).map_err(in_data)?;
    let free = Resources::free(&data).map_err(in_data)?;
    let host = options.share.as_ref().map_or(0, |share| share.index);
    // The check is skipped for a host that rejoins, because its data already takes much of the
    // space that it needs.
    if !rejoins {
        free.cover(Resources::needed(script, host))?;
    }
    let scratch = match options.share {
        Some(_) => Scratch::resumable(&data, genesis_unix_ms, host),
        None if options.devnet => Scratch::for_devnet(&data, &options.program),
        None => Scratch::temporary(&data, &options.program),
    };
    Ok(scratch.map_err(in_data)?)
}

fn in_folder(folder: &Path, error: &io::Error) -> io::Error {
    io::Error::other(format!("{}: {error}", folder.display()))
}

/// Starts to exchange clock probes with the other hosts.
fn probe(
    runtime: &Runtime,
    Addresses(hosts): &Addresses,
    me: usize,
    clock: Clock,
) -> io::Result<Arc<Offsets>> {
    let socket = runtime.block_on(UdpSocket::bind(binding(hosts[me])));
    let socket = socket.map_err(|error| io::Error::other(format!("{}: {error}", hosts[me])))?;
    let offsets = Arc::new(Offsets::new(hosts.len()));
    let (shared, hosts) = (offsets.clone(), hosts.clone());
    runtime.spawn(async move { shared.probe(socket, &hosts, me, clock).await });
    Ok(offsets)
}

/// Builds one runtime for the tasks that take times, and another for reading blocks back.
fn runtimes() -> io::Result<(Runtime, Runtime)> {
    let timed = Builder::new_multi_thread().worker_threads(cores().min(4)).enable_all().build()?;
    let readers = Builder::new_multi_thread()
        .worker_threads(cores().div_ceil(4))
        .thread_name("read-back")
        .enable_all()
        .build()?;
    Ok((timed, readers))
}

/// The signals that end a run early.
struct Interrupts([Signal; 2]);

impl Interrupts {
    fn new() -> io::Result<Self> {
        Ok(Self([signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?]))
    }

    async fn unless<T>(&mut self, work: impl Future<Output = T>) -> Result<T, ClusterError> {
        let [interrupt, terminate] = &mut self.0;
        tokio::select! {
            done = work => Ok(done),
            _ = interrupt.recv() => Err(ClusterError::Interrupted),
            _ = terminate.recv() => Err(ClusterError::Interrupted),
        }
    }
}
