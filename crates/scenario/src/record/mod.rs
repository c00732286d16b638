//! What happened in a run: every call made to a node, every event it gave, and every fault.
//!
//! A runner writes a [`Record`] with a [`Recorder`], and the checker reads nothing else. So the
//! record carries the whole [`Script`], and a runner passes no verdicts: it notes what it did and saw.
//! Each [`RecordEvent`] says when the checker expects it. What is not recorded did not happen.

mod file;
mod node_event;

use std::collections::BTreeMap;
use std::sync::Arc;

use kestrel_shred::{BlockRef, Slot};
use serde::{Deserialize, Serialize};

pub use self::file::{RecordError, Recorder};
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

/// A whole run.
#[derive(Clone, Debug)]
pub struct Record {
    /// What it ran on.
    pub mode: Mode,
    /// What was meant to happen.
    pub script: Arc<Script>,
    /// One for each host, and one more for each time that a host was started again.
    pub parts: Vec<Part>,
    /// Each distinct proof of equivocation that a node gave, under the hash of its bytes.
    pub proofs: BTreeMap<Digest, Vec<u8>>,
}

/// What one runner process saw.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Part {
    /// The host that it ran on.
    pub host: usize,
    /// In any order of time; entries of one node at one instant are in the order they happened.
    pub entries: Vec<Entry>,
    /// When the run ended, or `None` if this part is cut short.
    pub ended: Option<Micros>,
    /// How far the host's clock is thought to have been ahead, if that was estimated. The checker
    /// takes it off every time in this part.
    pub clock_offset: Option<Micros>,
}

/// One thing that happened to one node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// When.
    pub at: Micros,
    /// The node's place in [`World::nodes`](crate::world::World::nodes).
    pub node: usize,
    /// What.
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
    /// The publish call failed.
    PublishFailed { slot: Slot, error: String },
    /// Call: the node is told the root. It is noted as the call is made, not when it returns.
    SetRoot { root: BlockRef },
    /// Call: the node is given the epoch that starts at this slot.
    AddEpoch { first_slot: Slot },
    /// The node refused that epoch.
    EpochRefused { first_slot: Slot, error: String },
    /// Call: the node was asked whether it is ready, and for its latest connected block. The
    /// simulator asks twice a second, as soon as a node is restarted or woken, and at the end.
    Status { ready: bool, tip: Option<BlockRef> },
    /// Call: with each status, the node was asked for a rooted block that it does not hold. It
    /// `denied` the block if it said that there is none, and not just that it cannot tell yet.
    Lacks { block: BlockRef, denied: bool },
    /// Call: a block was read back. `hash` is the runner's own, of the bytes that it got, or `None`
    /// if the node said that it lacks the block. A call that got no answer is not noted.
    Read { block: BlockRef, hash: Option<Digest>, occasion: ReadReason },

    /// Event: the block is on disk. `repaired` if a packet sent in answer to a request was used,
    /// and `later_wave` if the leader's first wave of shreds was not enough.
    /// History that a resumed subscription repeats is not noted again.
    Complete {
        block: BlockRef,
        parent: Option<BlockRef>,
        len: u64,
        repaired: bool,
        #[serde(default)]
        later_wave: bool,
    },
    /// Event: the block and all its ancestors back to the root are held.
    Connected { block: BlockRef },
    /// Event: the slot was not held in time.
    Missing { slot: Slot },
    /// Event: the slot's leader signed something that is no block.
    Invalid { slot: Slot },
    /// Event: the slot's leader signed two versions. Noted with [`Recorder::equivocation`].
    Equivocation { slot: Slot, proof: Digest },
    /// Event: the block is durably on the rooted chain.
    Rooted { root: BlockRef },
    /// Event: the node will not take this root.
    RootRefused { root: BlockRef },
    /// Event: the block was dropped.
    Pruned { block: BlockRef },
    /// Event: the leader has sent the last shred of its first sending of the block.
    Sent { slot: Slot },
    /// Event: the node has caught up, and will lead.
    Ready,
    /// Event: the epoch is in force. It is also noted for each epoch that a node starts with.
    EpochAdded { first_slot: Slot },
    /// Event: a late epoch gives the block's slot to another leader, so the block was dropped.
    Voided { block: BlockRef },
    /// Event: the same for the slot's proof of equivocation.
    ProofVoided { slot: Slot },
    /// Event: writes have begun to fail.
    DiskFault,

    /// The `fault`th of [`Script::faults`] took hold of this node. External faults are not noted.
    FaultBegan { fault: usize },
    /// It was lifted. For a crash, the process was started again.
    FaultEnded { fault: usize },
    /// The node's API answers, after its start or a restart.
    Up,
    /// The node stopped, or would not start, though no fault said so.
    Died { error: String },
    /// A leader with a [`Cheat`](crate::script::Cheat) has sent the last shred of its last version.
    Cheated { slot: Slot },
    /// Measurements. All such entries of a node are added up, whichever host noted them.
    Counters(Counters),
}

/// Why a block was read back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ReadReason {
    /// The node had reported it complete.
    Completed,
    /// The node is back on a kept disk. Every block of [`Script::chain`] that it had completed is
    /// read at once, before repair can hide a loss.
    Restarted,
    /// The run is ending. Every block of [`Script::chain`] is read from every node that
    /// [must catch up](Script::must_catch_up).
    Final,
    /// A former leader signed the block, and the node has since been given the epoch that shows it.
    Usurped,
}

/// What was counted at one node. Bytes are UDP payload.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Counters {
    /// Bytes that it sent.
    pub bytes_sent: u64,
    /// Bytes sent to it, lost ones too.
    pub bytes_addressed: u64,
    /// Bytes that it sent to nodes that were crashed, paused or cut off at the time.
    pub bytes_to_dead: u64,
    /// Packets that were exposed to the links' random loss.
    pub link_packets: u64,
    /// Those of them that it took. Drops by a cut, a partition or a full queue are not among them.
    pub link_losses: u64,
    /// Packets dropped by overflowing sockets and queues of the real node.
    pub uninjected_drops: u64,
    /// The process's user and system time.
    pub cpu_us: u64,
    /// The process's peak resident memory. Adding keeps the larger.
    pub max_rss_bytes: u64,
}

impl std::ops::AddAssign for Counters {
    fn add_assign(&mut self, other: Self) {
        self.bytes_sent += other.bytes_sent;
        self.bytes_addressed += other.bytes_addressed;
        self.bytes_to_dead += other.bytes_to_dead;
        self.link_packets += other.link_packets;
        self.link_losses += other.link_losses;
        self.uninjected_drops += other.uninjected_drops;
        self.cpu_us += other.cpu_us;
        self.max_rss_bytes = self.max_rss_bytes.max(other.max_rss_bytes);
    }
}
