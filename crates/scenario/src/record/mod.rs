//! The record of a run: every call that was made to a node, every event that it reported, and every
//! fault.
//!
//! A runner writes a [`Record`] with a [`Recorder`], and the checker reads nothing else. So the
//! record carries the whole [`Script`], and a runner passes no verdicts: it only records what it
//! did and saw. The documentation of each [`RecordEvent`] says when the checker expects it. To the
//! checker, what is not recorded did not happen.
//!
//! With several lanes, a `slot` in the record is [a place](kestrel_shred::Lanes), and a call or an event that
//! covers every lane has an entry for each.

mod file;
mod node_event;
mod timings;

use std::collections::BTreeMap;
use std::sync::Arc;

use kestrel_shred::{BlockRef, Lane, PublicKey, Slot};
use serde::{Deserialize, Serialize};

pub use self::file::{RecordError, Recorder};
pub use self::timings::{MachineTime, Stages, ThreadTime};
use crate::digest::Digest;
use crate::script::Script;
use crate::time::Micros;

/// What a scenario ran on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Mode {
    /// Real processes, sockets and disks.
    Cluster,
    /// Virtual time.
    Sim,
}

/// The record of a whole run.
#[derive(Clone, Debug)]
pub struct Record {
    /// What the run ran on.
    pub mode: Mode,
    /// What was meant to happen.
    pub script: Arc<Script>,
    /// One part for each host, and one more for each time that a host was started again.
    pub parts: Vec<Part>,
    /// Each distinct proof of equivocation that a node gave, under the hash of its bytes.
    pub proofs: BTreeMap<Digest, Vec<u8>>,
}

/// What one runner process saw.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Part {
    /// The host that the runner ran on.
    pub host: usize,
    /// The entries, not necessarily in order of time. One node's entries for the same instant are
    /// in the order in which they happened.
    pub entries: Vec<Entry>,
    /// When the run ended, or `None` if this part is cut short.
    pub ended: Option<Micros>,
    /// How far the host's clock is estimated to have been ahead, if there is an estimate. The
    /// checker subtracts this from every time in this part.
    pub clock_offset: Option<Micros>,
}

/// One thing that happened to one node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// When it happened.
    pub at: Micros,
    /// The node's index in [`World::nodes`](crate::world::World::nodes).
    pub node: usize,
    /// What happened.
    #[serde(flatten)]
    pub event: RecordEvent,
}

/// A call, an event, a fault or a measurement.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "what", rename_all = "snake_case")]
#[expect(missing_docs, reason = "each variant's text covers its fields")]
pub enum RecordEvent {
    /// Call: the node is asked to publish, as [`Script::feed`] says.
    Publish { slot: Slot, parent: Option<BlockRef>, len: u64 },
    /// Call: as it was asked to publish, the node was also asked how much the network carries.
    Capacity { bytes_per_second: u64 },
    /// The node signed the first set of its block.
    Signed { slot: Slot },
    /// Before the run, the disk of the node's host took synced writes at this rate.
    DiskRate { bytes_per_second: u64 },
    /// A vote came, which the node `from` had been given so many microseconds before.
    Vote { from: usize, after: Micros },
    /// The publish call failed.
    PublishFailed { slot: Slot, error: String },
    /// Call: the node is told the root. This is recorded when the call is made, not when it
    /// returns.
    SetRoot { root: BlockRef },
    /// Call: the node's client opened the slot, and named its leader.
    OpenSlot { slot: Slot },
    /// Call: the node is given the epoch that starts at this slot.
    AddEpoch { first_slot: Slot },
    /// The node refused that epoch.
    EpochRefused { first_slot: Slot, error: String },
    /// Call: the node was asked whether it is ready and current, and for a lane's latest connected block. The
    /// simulator asks twice a second, as soon as a node is restarted or woken, and at the end.
    Status {
        ready: bool,
        #[serde(default)]
        current: bool,
        #[serde(default)]
        lane: Lane,
        tip: Option<BlockRef>,
    },
    /// Call: with each status, the node was asked for a rooted block that it does not hold. It
    /// `denied` the block if it said that there is none, and not just that it cannot tell yet.
    Lacks { block: BlockRef, denied: bool },
    /// Call: a block was read back. `hash` is the runner's own hash of the bytes that it got, or
    /// `None` if the node said that it lacks the block. A call that got no answer is not recorded.
    Read { block: BlockRef, hash: Option<Digest>, occasion: ReadReason },

    /// Event: the block is on disk. `repaired` is set if the node used a packet that answered one
    /// of its requests, and `later_wave` if the leader's first wave of shreds was not enough.
    /// Events that a resumed subscription repeats are not recorded again.
    Complete {
        block: BlockRef,
        parent: Option<BlockRef>,
        len: u64,
        signer: PublicKey,
        repaired: bool,
        #[serde(default)]
        later_wave: bool,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        stages: Option<Stages>,
    },
    /// Event: the block and all its ancestors back to the root are held.
    Connected { block: BlockRef },
    /// Event: the node had no block for the slot by its deadline.
    Missing { slot: Slot },
    /// Event: the slot's leader signed shreds that make no valid block.
    Invalid { slot: Slot },
    /// Event: the slot's leader signed two versions. Record this with [`Recorder::equivocation`].
    Equivocation { slot: Slot, proof: Digest },
    /// Event: the block is durably on the rooted chain.
    Rooted { root: BlockRef },
    /// The node will not take this root. `error` is its answer to the call, unless it has accepted that and told this by an event.
    RootRefused { root: BlockRef, error: Option<String> },
    /// Event: the block was dropped.
    Pruned { block: BlockRef },
    /// Event: the leader's first wave sent this many shreds of each full set, to zones of these
    /// sizes. The checker only reports it.
    FirstWave { slot: Slot, shreds_per_set: usize, zone_sizes: Vec<usize> },
    /// Event: the leader has sent the last shred of its first sending of the block.
    Sent { slot: Slot },
    /// Event: the node has caught up, and will lead.
    Ready,
    /// Event: the epoch is in force. It is also noted for each epoch that a node starts with.
    EpochAdded { first_slot: Slot },
    /// Event: a late epoch gives the block's slot to another leader, so the block was dropped.
    Voided { block: BlockRef },
    /// Event: a key signed the slot twice, and the node cannot tell whether that key led it.
    UnconfirmedProof { slot: Slot },
    /// Event: writes have begun to fail.
    DiskFault,

    /// The fault with this index in [`Script::faults`] began at this node. External faults are not
    /// recorded.
    FaultBegan { fault: usize },
    /// That fault ended. For a crash, this means that the process was started again.
    FaultEnded { fault: usize },
    /// The node's API answers, after its start or a restart.
    Up,
    /// The node stopped, or would not start, although no fault called for that.
    Died { error: String },
    /// A leader with a [`Cheat`](crate::script::Cheat) has sent the last shred of its last version.
    Cheated { slot: Slot },
    /// The runner has itself verified the signatures of this many sets that the node stored, and
    /// found a `forged` one in each of these slots. The simulator takes every set that was ever
    /// written, and a cluster takes the blocks that are in the node's folder at the end.
    Signatures { verified: u64, forged: Vec<Slot> },
    /// Measurements. All of a node's entries of this kind are added up, whichever host recorded
    /// them.
    Counters(Counters),
    /// What the node's machine did while the slots ran. A host records this once, for its first node.
    Machine(Box<MachineTime>),
}

/// Why a block was read back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ReadReason {
    /// The node had reported the block complete.
    Completed,
    /// The node has restarted on a kept disk. Every block of [`Script::chain`] that it had
    /// completed is read at once, before repair can hide a loss.
    Restarted,
    /// The run is ending. Every block of [`Script::chain`] is read from every node that
    /// [must catch up](Script::must_catch_up).
    Final,
    /// A former leader signed the block, and the node has since been given the epoch that shows it.
    Usurped,
}

/// What was counted at one node. Bytes are UDP payload.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Counters {
    /// Bytes that the node sent.
    pub bytes_sent: u64,
    /// Datagrams that the node sent.
    pub packets_sent: u64,
    /// Those of them that were control packets, before or after [`Script::slots_span`].
    pub idle_packets: u64,
    /// Bytes that were sent to the node, including those that were lost.
    pub bytes_addressed: u64,
    /// Bytes that the node sent to nodes that were crashed, paused or cut off at the time.
    pub bytes_to_dead: u64,
    /// Packets that the node sent during [`Script::slots_span`], other than shreds for a node that
    /// may lack them.
    pub control_packets: u64,
    /// The same packets, by the name of their kind.
    pub control_by_kind: BTreeMap<String, u64>,
    /// Those of them that were sent during each of the scenario's windows.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub control_by_window: Vec<u64>,
    /// Packets that were exposed to the links' random loss.
    pub link_packets: u64,
    /// How many of those packets were lost. Packets dropped by a cut, a partition or a full queue
    /// are not counted.
    pub link_losses: u64,
    /// Packets dropped by overflowing sockets and queues of the real node.
    pub uninjected_drops: u64,
    /// The process's user and system time.
    pub cpu_us: u64,
    /// The process's peak resident memory. Adding two `Counters` keeps the larger peak.
    pub max_rss_bytes: u64,
}

impl std::ops::AddAssign<&Self> for Counters {
    fn add_assign(&mut self, other: &Self) {
        self.bytes_sent += other.bytes_sent;
        self.packets_sent += other.packets_sent;
        self.idle_packets += other.idle_packets;
        self.bytes_addressed += other.bytes_addressed;
        self.bytes_to_dead += other.bytes_to_dead;
        self.control_packets += other.control_packets;
        for (kind, count) in &other.control_by_kind {
            *self.control_by_kind.entry(kind.clone()).or_default() += count;
        }
        let windows = self.control_by_window.len().max(other.control_by_window.len());
        self.control_by_window.resize(windows, 0);
        for (sum, count) in self.control_by_window.iter_mut().zip(&other.control_by_window) {
            *sum += count;
        }
        self.link_packets += other.link_packets;
        self.link_losses += other.link_losses;
        self.uninjected_drops += other.uninjected_drops;
        self.cpu_us += other.cpu_us;
        self.max_rss_bytes = self.max_rss_bytes.max(other.max_rss_bytes);
    }
}
