//! `kestrel bench`: measures what one node costs inside a cluster of 2,000, and compares that with
//! the node's *floor*, which is the cost of the work that no implementation could avoid.
//!
//! A small cluster would understate the cost, because a node there meets the same few peers again
//! and again. So one real node process runs with its socket and its disk, and this process plays
//! all the other validators.
//!
//! | module | its part |
//! | --- | --- |
//! | `cast`, `load`, `stage` | the validators, the blocks, and the cluster of one trial |
//! | `rehearsal` | what each leader sends, which the protocol's own leader shows |
//! | `script` | following those packets to the node |
//! | `generator` | sending them on time |
//! | `peers`, `accounts` | receiving what the node sends, and checking it |
//! | `node`, `client` | the node's process, and the ledger that uses it |
//! | `trial`, `leading`, `rate` | a trial as a receiver, one as a leader, and the search for the highest rate |
//! | `floor`, `trees` | what is measured without a node |

mod accounts;
mod cast;
mod client;
mod figures;
mod floor;
mod generator;
mod leading;
mod load;
mod node;
mod peers;
mod rate;
mod rehearsal;
mod script;
mod stage;
mod trees;
mod trial;
mod waits;

use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::{Builder, Scope, ScopedJoinHandle};
use std::time::Duration;

use kestrel_protocol::{Settings, ValidatorIndex, Width};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Runtime;

use self::cast::Cast;
use self::node::{Cores, Node};
use self::peers::Peers;
use self::stage::{Scene, Stage};
use self::trial::Kind;
use crate::process::die_with_launcher;
use crate::scratch::Scratch;
pub use figures::{Figures, Role};
pub use floor::Floor;
pub use leading::Leading;
pub use load::Load;
pub use rate::Search;
pub use trial::Trial;
pub use waits::Waits;

/// The hidden subcommand that calls [`become_node`] with its one argument.
pub const NODE_COMMAND: &str = "bench-node";

/// The threads of the node's client.
const CLIENT_THREADS: usize = 4;

/// How to run the benchmark.
#[derive(Clone, Debug)]
pub struct Options {
    /// The `kestrel` program.
    pub program: PathBuf,
    /// Where to make the node's data folder. It should be on the disk that is to be measured.
    pub dir: PathBuf,
    /// The number of validators, which must be more than the lanes.
    pub validators: usize,
    /// How many cores the node has to itself; `None` if it shares them all with the benchmark.
    pub cores: Option<usize>,
    /// How many shards it has; `None` if it chooses.
    pub shards: Option<Width>,
    /// The blocks. The search for the highest rate shortens their slots.
    pub load: Load,
    /// The number of slots in each trial but those of that search, at least 1.
    pub slots: u64,
    /// How much of a receiver's trial is left out of its costs, since a new node has much to set up.
    pub warm_up: Duration,
    /// The share of packets that each hop loses.
    pub loss: f64,
    /// Whether packets that are sent together arrive joined, as they do where receivers have GRO.
    pub gro: bool,
    /// The protocol's settings.
    pub settings: Settings,
}

/// Which validator the measured node is.
#[derive(Clone, Copy, Debug)]
pub enum Stake {
    /// The one of median stake.
    Median,
    /// The one with the most stake.
    Most,
}

/// The folder, cores and sockets that all trials use.
pub struct Bench<'a> {
    options: &'a Options,
    cast: Cast,
    peers: Peers,
    cores: Cores,
    runtime: Runtime,
    scratch: Scratch,
}

impl<'a> Bench<'a> {
    /// Prepares the trials. They must run on the calling thread, which from now on keeps off the node's cores.
    pub fn new(options: &'a Options) -> io::Result<Self> {
        if options.validators <= options.load.lanes.count() {
            return Err(io::Error::other(
                "--nodes must be more than --lanes, since the measured node leads none",
            ));
        }
        let cores = Cores::set_aside(options.cores)?;
        // Each played validator needs a socket, so raise the limit on descriptors.
        let files = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;
        let scratch = Scratch::temporary(&options.dir, &options.program)?;
        let peers = Peers::bind(options.validators)?;
        let cast = Cast::new(&peers.addresses()?, options.loss)?;
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = runtime
            .worker_threads(CLIENT_THREADS)
            .thread_name("bench-client")
            .enable_all()
            .build()?;
        Ok(Self { options, cast, peers, cores, runtime, scratch })
    }

    /// Runs every trial, and calls `progress` with the name of each as it begins. The highest rate must hold for
    /// `rate_time`, and is not sought without one.
    pub fn all(&self, rate_time: Option<Duration>, progress: impl Fn(&str)) -> io::Result<Figures> {
        let Options { slots, validators, .. } = *self.options;
        let role = |name: &str, stake| -> io::Result<Role> {
            let stage =
                |gro| self.stage(Scene { gro: gro && self.options.gro, ..self.scene(stake) });
            progress(&format!("the node of {name} stake"));
            let plain = self.receiving(stake)?;
            progress("the same without GRO");
            let without_gro = self.trial(&stage(false)?, slots, Kind::Plain)?;
            progress("that node's floor");
            let floor =
                Floor::measure(&stage(true)?, &self.peers, slots, &self.scratch.layout().0)?;
            progress("the same node while it serves repair");
            Ok(Role {
                plain,
                without_gro,
                floor,
                serving: self.trial(&stage(true)?, slots, Kind::Serving)?,
            })
        };
        let (median, top) = (role("median", Stake::Median)?, role("largest", Stake::Most)?);
        progress("the leader");
        let leader = self.leading()?;
        progress("the same without GRO");
        let scene = Scene { gro: false, is_leading: true, ..self.scene(Stake::Most) };
        let leaders = [leader, self.lead(&self.stage(scene)?, slots)?];
        let search = rate_time.map(|time| self.highest_rate(time, &progress)).transpose()?;
        progress("the trees");
        let trees =
            [trees::tree_ms(self.options, validators)?, trees::tree_ms(self.options, 10_000)?];
        Ok(Figures::new([median, top], leaders, trees, search.unwrap_or_default()))
    }

    /// Measures a node that receives, relays and stores the blocks.
    pub fn receiving(&self, stake: Stake) -> io::Result<Trial> {
        self.trial(&self.stage(self.scene(stake))?, self.options.slots, Kind::Plain)
    }

    /// The same while a client reads each block at once. The first fault ends the trial.
    pub fn sustaining(&self, stake: Stake) -> io::Result<Trial> {
        self.trial(&self.stage(self.scene(stake))?, self.options.slots, Kind::Rate)
    }

    /// Measures the node of most stake while it leads every slot.
    pub fn leading(&self) -> io::Result<Leading> {
        let scene = Scene { is_leading: true, ..self.scene(Stake::Most) };
        self.lead(&self.stage(scene)?, self.options.slots)
    }

    /// Finds the highest rate that the median node keeps up with for `time`.
    pub fn highest_rate(&self, time: Duration, progress: impl Fn(&str)) -> io::Result<Search> {
        rate::search(self.options.load, time, |load, time| {
            progress(&format!("{:.0} MB/s for {} s", load.mb_per_second(), time.as_secs()));
            let stage = self.stage(Scene { load, ..self.scene(Stake::Median) })?;
            self.trial(&stage, load.slots_in(time), Kind::Rate)
        })
    }

    fn scene(&self, stake: Stake) -> Scene {
        let rank = match stake {
            Stake::Median => self.options.validators as u32 / 2,
            Stake::Most => 0,
        };
        let Options { load, gro, shards, .. } = *self.options;
        let cores = self.cores.of_node();
        Scene { node: ValidatorIndex(rank), load, gro, is_leading: false, shards, cores }
    }

    fn stage(&self, scene: Scene) -> io::Result<Stage<'_>> {
        Stage::new(&self.cast, &self.options.settings, scene)
    }

    fn start_node(&self, stage: &Stage, slots: u64) -> io::Result<Node> {
        let (program, dir) = (&self.options.program, &self.scratch.layout().0);
        self.runtime.block_on(Node::start(program, dir, &self.cores, stage, slots))
    }
}

/// Starts a thread with a name, by which a profile tells it from the node's.
fn spawn<'scope, T: Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    name: &str,
    work: impl FnOnce() -> T + Send + 'scope,
) -> ScopedJoinHandle<'scope, T> {
    Builder::new().name(name.into()).spawn_scoped(scope, work).expect("a thread can be started")
}

/// Replaces this process with `kestrel node --config CONFIG`, after arranging that it dies when the
/// benchmark does. This function returns only on failure.
pub fn become_node(program: &Path, config: &Path) -> io::Error {
    let mut node = Command::new(program);
    die_with_launcher().err().unwrap_or_else(|| node.args(["node", "--config"]).arg(config).exec())
}

/// Runs `work`, and returns its result and the milliseconds of this thread's CPU time that it took.
fn cpu_ms<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let read = || {
        let time = clock_gettime(ClockId::ThreadCPUTime);
        time.tv_sec as f64 * 1e3 + time.tv_nsec as f64 / 1e6
    };
    let before = read();
    (work(), read() - before)
}
