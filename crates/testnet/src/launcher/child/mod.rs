//! One node's process: the ordinary node and its API, with the scenario wrapped around them.
//!
//! The wrapping uses the extension points that any user of the node library has: a hook on the
//! socket, a disk, and a clock. It follows the script by the time, so the launcher sends it no
//! commands. What only the wrapping knows, it prints as [`ChildMessage`]s, one to a line.

mod disk;
mod link_hook;
mod medium;
mod signer;
mod throttle;

use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use kestrel_api::server::{Options, Server};
use kestrel_node::{Config, NetworkStats, Node};
use kestrel_scenario::record::Counters;
use kestrel_scenario::script::Script;
use kestrel_scenario::time::MILLI;
use kestrel_shred::Slot;
use serde::{Deserialize, Serialize};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;

use self::link_hook::LinkHook;
use self::medium::Shared;
use self::signer::WatchedKey;
use super::clock::Clock;
use crate::process;
use crate::process::cores;
use crate::scratch::Layout;

/// A core can wake this many nodes as often as they like. Each further one makes their turns this much longer, up to the last.
const NODES_PER_CORE: usize = 2;
const TURN_MS_PER_NODE: usize = 4;
const LONGEST_TURN_MS: usize = 24;

type Failure = Box<dyn std::error::Error + Send + Sync>;

/// What a node's process tells the launcher.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum ChildMessage {
    /// The API is open.
    Listening,
    /// The node has signed the first set of its block in this slot.
    Signed(Slot),
    /// The node has sent the last shred of its cheat in this slot.
    Cheated(Slot),
    /// The process's counters, in answer to SIGUSR1.
    Tally(Tally),
}

/// What a process has counted since it started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Tally {
    pub counters: Counters,
    /// The bytes that the process sent to each node, including those that were lost.
    pub addressed: Vec<u64>,
}

impl Tally {
    /// A node counts neither its control packets nor whom it sends to. So it is taken to be sent as much as it sends,
    /// which is right for the sum over all nodes.
    fn without_hook(node: usize, network: &NetworkStats) -> Self {
        let &NetworkStats { bytes_sent, packets_sent, .. } = network;
        let addressed = std::iter::repeat_n(0, node).chain([bytes_sent]).collect();
        Self { counters: Counters { bytes_sent, packets_sent, ..Counters::default() }, addressed }
    }
}

/// Runs node number `node` of the run in `folder`, until it is killed.
pub fn run(folder: &Path, node: usize) -> Result<(), Failure> {
    process::die_with_launcher()?;
    let layout = Layout(folder.to_owned());
    let script: Arc<Script> = serde_json::from_slice(&std::fs::read(layout.script())?)?;
    let cluster = kestrel_node::read_validator_file(&layout.validators())?;
    let clock = Clock::new(cluster.clock().genesis.0 / 1_000_000);

    let (notes, to_print) = mpsc::unbounded_channel();
    let skew_ms = script.world.nodes[node].clock_skew / MILLI;
    let link_hook = LinkHook::new(&script, &cluster, node, clock.now(), notes.clone());
    let network = link_hook.as_ref().map(LinkHook::shared);
    let mut config = Config::new(cluster, script.test_key(node), layout.data(node));
    config.signer = Some(Arc::new(WatchedKey { key: script.test_key(node), notes }));
    config.hook = link_hook.map(|it| Box::new(it) as _);
    config.shards = script.scenario.validators.shards.and_then(kestrel_protocol::Width::new);
    config.max_datagram_bytes = script.scenario.network.datagram_bytes();
    config.disk = Some(Arc::new(disk::scripted(&script, node, clock)));
    if skew_ms != 0 || script.faults_of(node).next().is_some() {
        let steps = script.clone();
        config.clock_offset =
            Some(Box::new(move || skew_ms + steps.clock_step_ms(node, clock.now())));
    }
    config.least_turn = crowded_turn(&script, node);
    if config.least_turn.as_millis() >= LONGEST_TURN_MS as u128 {
        process::wake_lazily();
    }
    let has_junk = script.faults.iter().any(|it| it.kind.is_dishonest());
    // Junk must use up its share of the link's capacity, so it may not be filtered out before the link hook sees it,
    // as several shards would. And a node that has only a part of a core would count all the host's cores as its own.
    if (has_junk && script.world.nodes[node].link_mbit > 0) || !config.least_turn.is_zero() {
        config.shards = config.shards.or(Some(kestrel_protocol::Width::ONE));
    }
    let api = Options { listen: vec![layout.api(node)], ..Options::default() };
    let (index, node) = (node, Node::start(config)?);

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let server = Server::bind(&api).await?;
        tokio::select! {
            () = server.serve(node.clone()) => Err("the node has stopped".into()),
            failed = inform((index, &node), network, to_print) => failed,
        }
    })
}

/// The shortest turn that the host of `node` can afford for each of its nodes. Waking a process
/// costs more than handling a few packets, and one core cannot wake dozens of processes every
/// millisecond.
fn crowded_turn(script: &Script, node: usize) -> Duration {
    let neighbours = script.world.nodes_on(script.world.host_of(node)).count();
    let further = neighbours.saturating_sub(NODES_PER_CORE * cores());
    Duration::from_millis((further * TURN_MS_PER_NODE / cores()).min(LONGEST_TURN_MS) as u64)
}

/// Prints messages for the launcher. `notes` receives at most two messages for each slot of the
/// script.
async fn inform(
    (index, node): (usize, &Node),
    link: Option<Arc<Shared>>,
    mut notes: mpsc::UnboundedReceiver<ChildMessage>,
) -> Result<(), Failure> {
    let mut asked = signal(SignalKind::user_defined1())?;
    let mut note = ChildMessage::Listening;
    loop {
        writeln!(std::io::stdout(), "{}", serde_json::to_string(&note)?)?;
        note = tokio::select! {
            Some(note) = notes.recv() => note,
            _ = asked.recv() => {
                let network = node.stats().await?.network;
                let mut tally = link.as_ref().map_or_else(|| Tally::without_hook(index, &network), |it| it.tally());
                tally.counters.uninjected_drops = network.socket_drops + network.send_drops;
                ChildMessage::Tally(tally)
            }
        };
    }
}
