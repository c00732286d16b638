//! Why the protocol refuses a client's call, cannot start, or is not ready or current.

use kestrel_link::cluster::BadCluster;
use kestrel_shred::{BlockRef, Lane, Lanes, Slot};

/// Why the protocol cannot start.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum StartError {
    /// The data folder and the validator file disagree.
    #[error("the validator file must be corrected, since a stored epoch does not fit it: {0}")]
    Epoch(BadCluster),
    /// The validator file claims slots of an epoch that the folder has.
    #[error(
        "a stored epoch begins before the validator file's set ends; lower the file's `last_slot` to the \
         slot before the first epoch that was added"
    )]
    FileEndsLate,
    /// The folder's blocks were checked against another validator file.
    #[error(
        "the validator file's lanes, leaders, stakes, books_slots or largest block have changed since this folder took its \
         blocks; put the former file back, or if that was the wrong one, run `kestrel recover`"
    )]
    OtherLeaders,
}

impl From<BadCluster> for StartError {
    fn from(cause: BadCluster) -> Self {
        match cause {
            BadCluster::Overlap { .. } => Self::FileEndsLate,
            _ => Self::Epoch(cause),
        }
    }
}

/// How far a new root has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RootStatus {
    /// The block is on the rooted chain already.
    Rooted,
    /// The root is being written, and [`Event::Rooted`](crate::io::action::Event::Rooted) follows. A write that
    /// fails is tried again until it succeeds.
    Writing,
    /// The block or one of its ancestors is being fetched. After that, the block is either rooted
    /// or refused.
    Fetching,
}

/// Why a root is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
#[non_exhaustive]
pub enum RootError {
    #[error("the root is {root}, and cannot go back to {asked}")]
    Backwards { root: BlockRef, asked: BlockRef },
    #[error(
        "{asked} is not after the start {start}, which the node is still fetching; if that start is wrong, name another"
    )]
    BeforeAwaitedStart { start: BlockRef, asked: BlockRef },
    #[error("{0} does not descend from the root")]
    OffChain(BlockRef),
    #[error(
        "slot {0} has not started by the node's clock; if the root is right, set the clock and name it again"
    )]
    Future(Slot),
    #[error("{0} cannot exist, because its id is that of a block of another slot")]
    WrongSlot(BlockRef),
    #[error(
        "a root must have one entry for each of the {lanes} lanes, and this has {given}; give them all at once (Node::set_cut, `cut` in SetRoot, or `kestrel set-root` with one block or `none` for each)"
    )]
    CutLength { given: usize, lanes: Lanes },
    #[error("{tip} is given as the tip of lane {given}, but is a block of lane {lane}")]
    TipInWrongLane { tip: BlockRef, given: Lane, lane: Lane },
}

impl RootError {
    /// Fails unless `cut` has one entry for each lane, and each block in it is a well-formed name in its own lane.
    pub fn check_cut(lanes: Lanes, cut: &[Option<BlockRef>]) -> Result<(), Self> {
        if cut.len() != lanes.count() {
            return Err(Self::CutLength { given: cut.len(), lanes });
        }
        let mut tips = lanes.iter().zip(cut).filter_map(|(given, tip)| Some((given, (*tip)?)));
        tips.try_for_each(|(given, tip)| match lanes.lane_of(tip.slot) {
            _ if !tip.is_consistent() => Err(Self::WrongSlot(tip)),
            lane if lane != given => Err(Self::TipInWrongLane { tip, given, lane }),
            _ => Ok(()),
        })
    }
}

/// Why a node does not forget the blocks before a slot. These are true slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
#[non_exhaustive]
pub enum ForgetError {
    #[error(
        "this node keeps its whole history; to let it forget blocks, its operator must set `allow_forgetting = true` \
         in its config, and restart it"
    )]
    NotAllowed,
    #[error(
        "only the blocks before a final slot can be forgotten, and slot {slot} is not final here: {}",
        root.map_or("the node has no root".into(), |it| format!("the root is in slot {it}"))
    )]
    NotFinal { slot: Slot, root: Option<Slot> },
    #[error(
        "forgetting deletes the blocks of all lanes, so it cannot be asked of a handle for one lane"
    )]
    OneLane,
}

/// Why a node is not ready.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
#[non_exhaustive]
pub enum NotReady {
    #[error(
        "the node has not been given the root since it started; name the last final block or cut (SetRoot, \
         set_root, set_cut or `kestrel set-root`), or say that there is none (`last` with no block, or `kestrel set-root --none`); \
         nothing before the node's own root counts"
    )]
    Unconfirmed,
    #[error(
        "no trusted upstream has given the node the root since it started; see with `kestrel peers` that one \
         answers, and with `kestrel status` there that it is ready, or name the root here (`kestrel set-root`)"
    )]
    NoUpstreamRoot,
    #[error(
        "the node lacks a root that it was given, and is fetching it; if that root was a mistake, name the last \
         final block with `kestrel set-root --last`"
    )]
    Behind,
    #[error(
        "no known epoch governs the running slot; give the node that epoch, or its last one with a later `last_slot` (AddEpoch, or `kestrel add-epoch`)"
    )]
    NoEpoch,
    #[error(
        "the node's validator file differs from its peers'; compare schedule, genesis_unix_ms, slot_ms, lanes, slots_per_leader, \
         max_block_bytes, coding, fanout, duty_cap_percent, link_cap_percent and sets_per_tree, correct the file and restart"
    )]
    OtherSettings,
    #[error(
        "the node's epoch differs from its peers'; compare the keys, stakes, link_mbit, books_slots, leaders and \
         max_block_bytes of the epoch, or the validator file, that governs their latest block; a stored \
         epoch cannot change, so wait for the next or start on a new folder (`kestrel format`)"
    )]
    OtherEpoch,
    #[error(
        "the node's entry lists another transport key than it holds, so no peer hears it; restart it with the listed key"
    )]
    WrongTransportKey,
    /// No node gives this reason. A client reads it in place of one that a later release added.
    #[error("the node gives a reason that is newer than this client")]
    Unknown,
}

/// Why a node is not current.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
#[non_exhaustive]
pub enum NotCurrent {
    #[error("the node is not ready; `kestrel status` says why")]
    NotReady,
    #[error(
        "the node has rooted no new block since it started; name each block that becomes final (SetRoot, or \
         `kestrel set-root`), and if slots follow consensus, name the latest one with `last` (set_last_root)"
    )]
    NoNewRoot,
    #[error(
        "the node's root is older than max_root_age, so the chain has halted or has left the node behind; name a \
         newer root (SetRoot, or `kestrel set-root`) here or at its trusted upstream, with `last` if slots \
         follow consensus, or raise max_root_age_ms if finality is always this slow"
    )]
    OldRoot,
    #[error("the node runs without a ledger, so only its client can tell whether it is behind")]
    NoLedger,
    #[error(
        "by the node's wall clock, the slot of its root or of its peers' blocks has not begun; set the clock"
    )]
    SlowClock,
    /// No node gives this reason. A client reads it in place of one that a later release added.
    #[error("the node gives a reason that is newer than this client")]
    Unknown,
}
