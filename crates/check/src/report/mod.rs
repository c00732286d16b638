//! The result of checking a run: as JSON for programs, and as a summary for the terminal.
//!
//! Most figures are taken over *pairs*. A pair is one block and one live node that should receive
//! it. `docs/scenarios.md` defines the terms. A figure is `None`, and `null` in JSON, if there
//! was nothing to measure, or if a percentile falls on a pair that never completed.

mod breakdown;
mod delivery;
mod group;
mod outcomes;
mod summary;
mod waits;

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use kestrel_scenario::record::Mode;
use kestrel_shred::{Lane, Slot};
use serde::Serialize;

pub use self::breakdown::{Breakdown, Machines, Phase, Spread, WaitParts};
pub use self::delivery::{Delivery, WindowReport};
pub use self::group::Group;
pub use self::outcomes::Outcomes;

/// What a run showed. Its `Display` is the summary for the terminal.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Report {
    /// The scenario's name.
    pub name: String,
    /// The scenario's seed.
    pub seed: u64,
    /// What the scenario ran on.
    pub mode: Mode,
    /// How many nodes there were.
    pub nodes: usize,
    /// How many slots there were.
    pub slots: usize,
    /// How many lanes each slot had.
    pub lanes: usize,
    /// How many blocks had at least one pair.
    pub blocks: usize,
    /// How many of those blocks were within the bounds of the timeliness promise.
    pub judged_blocks: usize,
    /// What became of every block that an honest, running leader was offered.
    pub outcomes: Outcomes,
    /// If blocks were late, and the disk of a host is too slow for its nodes: by how much.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub slow_disk: Option<String>,
    /// How many pairs of a block and a node were measured.
    pub pairs: usize,
    /// The wait from the last byte being due to the leader until the node completes the block.
    pub after_last_byte_ms: Percentiles,
    /// The wait from the leader's last shred until the node completes the block.
    pub after_last_shred_ms: Percentiles,
    /// The wait from the last byte until the node reports the block connected, which is when it can
    /// vote.
    pub connected_ms: Percentiles,
    /// The time that one packet takes straight from the leader to the node, which is the yardstick
    /// for the waits.
    pub direct_ms: Percentiles,
    /// The least wait after the last byte that any design could have: one direct packet, plus the
    /// time that the leader's link still needs for one copy of the block.
    pub floor_ms: Percentiles,
    /// For each block, the wait from the last byte until two thirds of the live stake has completed
    /// it.
    pub two_thirds_stake_ms: Percentiles,
    /// The wait after the last byte at each block's next leader, where that is another node.
    pub next_leader_ms: Percentiles,
    /// The time of one direct packet, for the pairs of `next_leader_ms`.
    pub next_leader_direct_ms: Percentiles,
    /// How much longer than that packet each of those pairs took.
    pub next_leader_beyond_ms: Percentiles,
    /// The share of all pairs that were complete within 1 s of the last byte, with repair or without.
    pub within_1s_share: f64,
    /// How much was offered and signed, and came in time.
    #[serde(flatten)]
    pub delivery: Delivery,
    /// The figures of each of the scenario's windows.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub windows: Vec<WindowReport>,
    /// The share of pairs that were on time, for the block where that share is lowest.
    pub worst_block_on_time: f64,
    /// Like `worst_block_on_time`, but timed from the last byte, so that a slow leader shows.
    pub worst_block_within_1s_of_last_byte: f64,
    /// The share of pairs that were on time, for the node where that share is lowest.
    pub worst_node_on_time: f64,
    /// Pairs that were completed with the help of repair.
    pub repaired: usize,
    /// Pairs that the leader's first wave of shreds alone did not complete.
    pub later_wave_pairs: usize,
    /// Pairs whose node reported the slot missing.
    pub reported_missing: usize,
    /// How many times an honest node had neither completed a slot, nor reported it missing or
    /// invalid, by its deadline.
    pub silent: usize,
    /// Completions whose bytes no leader signed, or that later changed.
    pub wrong_blocks: usize,
    /// Completed, rooted blocks that were absent after a restart on a kept disk.
    pub lost_rooted_blocks: usize,
    /// Blocks that were dropped while they were rooted, or could still have become rooted.
    pub unsafe_prunes: usize,
    /// Honest nodes, up at the end, that lack a rooted block.
    pub not_caught_up: usize,
    /// Blocks that consensus relied on, but that their leaders never finished sending.
    pub unsent_rooted_blocks: usize,
    /// Whether any node lost or pruned a block that it had to keep. Falling behind is no loss.
    pub data_lost: bool,
    /// How well the nodes exposed equivocating leaders.
    pub equivocations: Equivocations,
    /// How the followers fared. The figures over pairs above leave them out.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub followers: Option<Followers>,
    /// What the run cost.
    #[serde(flatten)]
    pub costs: Costs,
    /// Real processes only: where the time went.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub breakdown: Option<Breakdown>,
    /// How each node fared under each of its `slow` faults.
    pub slowed_nodes: Vec<SlowedNode>,
    /// How many bytes of blocks a second the leaders' clients were told that the network carries.
    pub capacity_bytes_per_second: Option<CapacityRange>,
    /// The entry of `per_lane` with the highest p99 after the last byte.
    pub worst_lane: Option<Group>,
    /// The same of `per_region`.
    pub worst_region: Option<Group>,
    /// The figures of each lane in which a block was measured.
    pub per_lane: Vec<Group>,
    /// The figures at the nodes of each region.
    pub per_region: Vec<Group>,
    /// Each measured block.
    pub per_block: Vec<BlockReport>,
    /// Which promises were shown to hold. All are `false` unless `whole` is `true`.
    pub promises: Promises,
    /// How each promise fared, in more detail than `promises`.
    pub verdicts: BTreeMap<Concern, Verdict>,
    /// Whether the run went by its script and its record has no gaps.
    pub whole: bool,
    /// How far each host's clock is thought to have been ahead, where that was estimated.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub clock_offsets_ms: BTreeMap<usize, f64>,
    /// The first hundred findings of each concern.
    pub findings: Vec<Finding>,
    /// How many findings of each concern there were in all.
    pub finding_counts: BTreeMap<Concern, usize>,
}

/// A distribution of times, in milliseconds, by nearest rank.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
#[expect(missing_docs, reason = "the names say it all")]
pub struct Percentiles {
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub p999: Option<f64>,
    pub max: Option<f64>,
}

/// How the live followers fared. Their waits count from the leader's last byte, with repair or without.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Followers {
    /// How many followers there were.
    pub count: usize,
    /// How many pairs of a block and a live follower were measured.
    pub pairs: usize,
    /// The wait until the follower completes the block.
    pub after_last_byte_ms: Percentiles,
    /// The share of the followers that waited at most 1 s, for the block where that share is lowest.
    pub worst_block_within_1s: f64,
    /// The same for 3 s.
    pub worst_block_within_3s: f64,
    /// Pairs that were completed with the help of repair.
    pub repaired: usize,
}

/// How well the nodes exposed equivocating leaders.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Equivocations {
    /// Slots of which several versions were sent.
    pub slots: usize,
    /// How many times an honest node did not give a proof for one of those slots in time.
    pub unreported_pairs: usize,
    /// Reports with a bad proof, or against an honest leader.
    pub false_reports: usize,
}

/// Traffic, processor time and memory.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Costs {
    /// The share of packets that the links lost at random.
    pub measured_loss: Option<f64>,
    /// The mean of the bytes that were sent to a live node, including lost ones, for each byte of
    /// block.
    pub wire_bytes_per_block_byte: Option<f64>,
    /// The mean of the bytes sent to a crashed, paused or cut-off node, for each byte of the blocks
    /// that were broadcast meanwhile.
    pub dead_node_bytes_per_block_byte: Option<f64>,
    /// The bytes that the busiest honest node sent, for each byte of block.
    pub max_egress_per_block_byte: Option<f64>,
    /// The mean of the datagrams that a live node sent for each block. Control packets count while the slots ran.
    pub packets_per_block: Option<f64>,
    /// The packets that a live node sent in a second of the slots, other than shreds for a node
    /// that may lack them.
    pub control_packets_per_second: ControlRate,
    /// Real processes only: the mean of the live nodes' user and system time.
    pub cpu_ms_per_node_per_mb: Option<f64>,
    /// Real processes only: the most memory that any node had resident.
    pub max_rss_mb: Option<f64>,
    /// Real processes only: packets dropped by overflowing sockets and queues.
    pub uninjected_drops: Option<u64>,
}

/// The control packets that live nodes sent in a second.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct ControlRate {
    /// The mean over the nodes.
    pub mean: f64,
    /// The busiest node's.
    pub max: f64,
    /// The same two for each kind of packet. Different kinds may have different busiest nodes.
    pub by_kind: BTreeMap<String, MeanAndMax>,
}

/// A figure that each live node has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
#[expect(missing_docs, reason = "the names say it all")]
pub struct MeanAndMax {
    pub mean: f64,
    pub max: f64,
}

/// One node during one `slow` fault.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct SlowedNode {
    /// The node's number.
    pub node: usize,
    /// How many blocks other honest leaders sent in the slots that started during the fault.
    pub blocks: usize,
    /// How many of those blocks the node completed before the fault ended.
    pub completed: usize,
    /// How long after the fault's end the node had completed all of those blocks that were rooted.
    pub catch_up_ms: Option<f64>,
    /// Real processes only: the most memory that the node had resident in the whole run.
    pub max_rss_mb: Option<f64>,
}

/// The spread of the capacities that leaders' clients were told, in bytes a second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[expect(missing_docs, reason = "the names say it all")]
pub struct CapacityRange {
    pub min: u64,
    pub p50: u64,
    pub max: u64,
}

/// One measured block.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct BlockReport {
    /// The block's slot.
    pub slot: Slot,
    /// The block's lane.
    pub lane: Lane,
    /// The slot's position in the run, which is its number unless the numbering is sparse.
    pub height: u64,
    /// The block's leader.
    pub leader: usize,
    /// The block's length in bytes.
    pub size: usize,
    /// How many nodes the block was measured at.
    pub pairs: usize,
    /// Whether loss and faults stayed within what the timeliness promise covers.
    pub within_bounds: bool,
    /// The share of its pairs that were on time.
    pub on_time: f64,
    /// The same, but timed from the last byte.
    pub within_1s_of_last_byte: f64,
    /// How many shreds of each full set its first wave sent. This and the next two are `None` if
    /// the leader never finished that wave.
    pub shreds_per_set: Option<usize>,
    /// The same, for each data shred.
    pub rate: Option<f64>,
    /// The number of recipients in each of the first wave's zones.
    pub zone_sizes: Option<Vec<usize>>,
    /// How many of its pairs the first wave alone did not complete.
    pub later_wave_pairs: usize,
    /// The 99th percentile of the wait after the last byte.
    pub p99_ms: Option<f64>,
    /// The same for one packet straight from the leader.
    pub direct_p99_ms: Option<f64>,
    /// The longest wait after the last byte.
    pub max_ms: Option<f64>,
}

impl BlockReport {
    /// Whether under 99% of the pairs were on time, from the last shred or from the last byte. This
    /// is stricter than the promise, which covers only blocks within bounds, from the last shred.
    pub fn is_late(&self) -> bool {
        self.on_time.min(self.within_1s_of_last_byte) < 0.99
    }
}

/// The five promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Promises {
    /// A completed block is exactly what its leader signed.
    pub integrity: bool,
    /// Every node proves every equivocation, and no honest leader is accused.
    pub equivocation: bool,
    /// Blocks arrive on time, and no node stays silent.
    pub timeliness: bool,
    /// A completed block never changes.
    pub immutability: bool,
    /// Rooted blocks are kept, through restarts too.
    pub durability: bool,
}

/// How one promise fared in a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// The run put the promise to the test, and nothing was found against it.
    Held,
    /// Nothing was found against timeliness, but no block was within the promise's bounds.
    NotTested,
    /// The run failed before it could show whether the promise holds.
    Unproven,
    /// The run shows that the promise does not hold.
    Broken,
}

/// One thing that the checker saw go wrong.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Finding {
    /// The promise, or other concern, that the finding bears on.
    pub concern: Concern,
    /// The node, if the finding is about one.
    pub node: Option<usize>,
    /// The slot, if the finding is about one.
    pub slot: Option<Slot>,
    /// The lane of that slot, if there are several.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lane: Option<Lane>,
    /// What happened.
    pub why: String,
}

/// What a finding bears on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Concern {
    /// The run strayed from its script or its record has a gap, so it proves nothing.
    Run,
    /// The finding breaks [`Promises::integrity`].
    Integrity,
    /// The finding breaks [`Promises::equivocation`].
    Equivocation,
    /// The finding breaks [`Promises::timeliness`].
    Timeliness,
    /// The finding breaks [`Promises::immutability`].
    Immutability,
    /// The finding breaks [`Promises::durability`].
    Durability,
    /// A node was wrong about being ready, refused a final root, or denied that a rooted block exists. That is
    /// none of the five promises, but it fails the run.
    Answers,
    /// More blocks were refused, cut, slow to leave or unjudged than the scenario allows, which fails the run.
    Shortfall,
    /// The finding breaks no promise, but may explain another finding.
    Note,
}

impl Concern {
    /// The five promises, in the usual order.
    pub const PROMISES: [Self; 5] = [
        Self::Integrity,
        Self::Equivocation,
        Self::Timeliness,
        Self::Immutability,
        Self::Durability,
    ];

    /// The concern's name in reports.
    pub fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

impl Report {
    /// Whether every promise held, something was measured, and no more blocks fell short than the scenario allows.
    pub fn passed(&self) -> bool {
        self.pairs > 0 && self.finding_counts.keys().all(|&concern| concern == Concern::Note)
    }

    /// 0 if the run [passed](Self::passed), and otherwise 1.
    pub fn exit_code(&self) -> u8 {
        u8::from(!self.passed())
    }

    /// What a reader must know beside a promise's verdict, so as not to take it for more, or for
    /// worse, than it is.
    pub fn caveat(&self, promise: Concern) -> Option<String> {
        let Self { blocks, judged_blocks, unsent_rooted_blocks: unsent, .. } = *self;
        match (promise, self.verdicts.get(&promise)?) {
            (Concern::Timeliness, Verdict::NotTested) => {
                Some("no block was within the promise's bounds on loss and faults".into())
            }
            (Concern::Timeliness, Verdict::Held) if judged_blocks < blocks => Some(format!(
                "only {judged_blocks} of {blocks} blocks were within the promise's bounds"
            )),
            (Concern::Equivocation, Verdict::Held) if self.equivocations.slots == 0 => {
                Some("no leader equivocated in this run".into())
            }
            // A record with gaps may have blocks that were completed and never read back.
            (Concern::Durability, _) if self.data_lost || !self.whole => None,
            (Concern::Durability, _) if unsent > 0 => Some(format!(
                "no data was lost, but leaders never finished {unsent} of the blocks that \
                 consensus relied on"
            )),
            (Concern::Durability, _) if self.not_caught_up > 0 => Some(format!(
                "no data was lost, but {} of the nodes had not caught up by the end",
                self.not_caught_up
            )),
            _ => None,
        }
    }

    /// Writes the report as JSON.
    pub fn write_json(&self, path: &Path) -> io::Result<()> {
        std::fs::write(path, serde_json::to_string_pretty(self)? + "\n")
    }
}
