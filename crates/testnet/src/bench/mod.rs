//! `kestrel bench`: measures what one node costs inside a cluster of 2,000, and compares that with
//! the node's *floor*, which is the cost of the work that no implementation could avoid.
//!
//! A small cluster would understate the cost, because a node there meets the same few peers again
//! and again. So one real node process runs with its socket and its disk, and this process plays
//! all the other validators. A `rehearsal` of the protocol's own leader shows what each leader
//! sends, a `script` follows those packets down their trees to the node, and the `generator` sends
//! them on time. `peers` receives what the node relays, and a `trial` checks the result. The `floor`
//! is then measured on the same traffic.

mod cast;
mod figures;
mod floor;
mod generator;
mod peers;
mod pure;
mod rehearsal;
mod script;
mod stage;
mod trial;

use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use kestrel_protocol::{Settings, ValidatorIndex};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};

use self::cast::Cast;
use self::peers::Peers;
use self::stage::Stage;
use self::trial::Rig;
use crate::process::die_with_launcher;
use crate::scratch::Scratch;
pub use figures::{Figures, Role};
pub use floor::Floor;
pub use trial::{Trial, Waits};

/// The hidden subcommand that calls [`become_node`] with its one argument.
pub const NODE_COMMAND: &str = "bench-node";

const BLOCK_BYTES: usize = 8_000_000;
const SLOT_MS: u32 = 400;

/// The slot lengths that are tried, in order, to find the highest sustained rate: 80 to 400 MB/s.
const FASTER_SLOTS_MS: [u32; 6] = [100, 66, 50, 40, 25, 20];

/// A rate counts as sustained if no block takes longer than this to complete. A node that builds up
/// a backlog takes longer.
const SUSTAINED_WITHIN_MS: f64 = 100.0;

/// How to run the benchmark.
#[derive(Clone, Debug)]
pub struct Options {
    /// The `kestrel` program.
    pub program: PathBuf,
    /// Where to make the node's data folder. It should be on the disk that is to be measured.
    pub dir: PathBuf,
    /// The number of validators, at least 2.
    pub validators: usize,
    /// The number of blocks in each trial, at least 1.
    pub blocks: u64,
    /// The share of packets that each hop loses.
    pub loss: f64,
    /// The protocol's settings.
    pub settings: Settings,
    /// Whether to seek the highest rate that the node sustains.
    pub seek_rate: bool,
}

/// Runs the benchmark, and calls `progress` with the name of each step as it begins.
pub fn run(options: &Options, progress: impl Fn(&str)) -> io::Result<Figures> {
    let Options { program, dir, validators, blocks, settings, .. } = options;
    // Each played validator needs a socket, so raise the limit on descriptors.
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;
    let scratch = Scratch::temporary(dir, program)?;
    let peers = Peers::bind(*validators)?;
    let cast = Cast::new(&peers.addresses()?, options.loss)?;
    let rig = Rig { program, dir: &scratch.layout().0, peers: &peers };
    let stage = |node, slot_ms| Stage::new(&cast, node, settings, slot_ms);

    let role = |name: &str, node| -> io::Result<Role> {
        progress(&format!("the node of {name} stake"));
        let plain = rig.trial(&stage(node, SLOT_MS)?, *blocks, false)?;
        progress("that node's floor");
        let floor = Floor::measure(&stage(node, SLOT_MS)?, &peers, *blocks, rig.dir)?;
        progress("the same node while it serves repair");
        Ok(Role { plain, floor, serving: rig.trial(&stage(node, SLOT_MS)?, *blocks, true)? })
    };
    let middle = ValidatorIndex(*validators as u32 / 2);
    let (median, top) = (role("median", middle)?, role("largest", ValidatorIndex(0))?);

    let mut sustained_mb_s = None;
    for slot_ms in FASTER_SLOTS_MS.into_iter().filter(|_| options.seek_rate) {
        let rate = BLOCK_BYTES as f64 / 1e3 / f64::from(slot_ms);
        progress(&format!("the node of median stake at {rate:.0} MB/s"));
        let slots = blocks * u64::from(SLOT_MS / 2 / slot_ms);
        let trial = rig.trial(&stage(middle, slot_ms)?, slots, false)?;
        if !trial.is_right()
            || trial.complete_ms.max.max(trial.generator_lag_ms) > SUSTAINED_WITHIN_MS
        {
            break;
        }
        sustained_mb_s = Some(rate);
    }

    progress("coding and trees");
    let leader_ms = pure::leader_ms(settings, *blocks);
    let tree_ms = pure::tree_ms(options, *validators)?;
    let tree_ms_at_10000 = pure::tree_ms(options, 10_000)?;
    Ok(Figures::new(median, top, leader_ms, [tree_ms, tree_ms_at_10000], sustained_mb_s))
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
