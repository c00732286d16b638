//! Everything that a client can ask of the packet thread.

use std::sync::Arc;

use bytes::Bytes;
use kestrel_protocol::{
    BlockInfo, Cluster, EpochSpec, FeedPolicy, PeerTable, PeersTime, RootStatus, Topic,
};
use kestrel_shred::{BlockId, BlockRef, Lane, PublicKey, Slot};

use crate::block::Block;
use crate::client::block::Standing;
use crate::client::byte_stream::ByteStream;
use crate::client::deliveries::Deliveries;
use crate::client::epoch_check::Compared;
use crate::client::numbering::View;
use crate::client::replay::Resume;
use crate::client::subscription::Subscription;
use crate::client::votes::Votes;
use crate::client::waiters::Attempt;
use crate::net::resolver::{TrustedUpstream, Upstream};
use crate::reply::{Replier, Reply};
use crate::serving::BlockRequests;
use crate::stats::Stats;
use crate::status::{Forks, Status};

/// What else a call that names a root says.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RootKind {
    Plain,
    /// A node without a root is to leave out the block's ancestors.
    Start,
    /// No later block is known to be final.
    Last,
}

/// A client's call. The methods of [`Transport`](crate::Transport) and [`Publisher`](crate::Publisher) say
/// what each one means.
pub(crate) enum Command {
    /// `begun` is answered at once, and `outcome` when the block is sent and stored, or has failed.
    BeginBlock {
        attempt: Attempt,
        parent: Option<BlockRef>,
        begun: Replier<()>,
        outcome: Replier<BlockRef>,
    },
    StateSize(Attempt, usize, Replier<()>),
    ServeFirst(Attempt, Vec<PublicKey>, Replier<()>),
    /// These three report any failure through the `outcome` of their attempt.
    AppendBlock(Attempt, Bytes),
    /// The sender is given the block as soon as that is signed.
    FinishBlock(Attempt, Replier<BlockRef>),
    AbandonBlock(Attempt),
    /// The lane of each of these places is replayed from there on.
    Subscribe(View, Vec<Resume>, Replier<Subscription>),
    SubscribeToHealth(Replier<Subscription>),
    ReadDeliveries(View, Replier<Deliveries>),
    /// The block is the first rooted one from the slot on. The answer is `false` if that must first be read from the store.
    OpenSlot(Slot, PublicKey, Option<BlockInfo>, Replier<bool>),
    /// Answered when the floor is on disk, if there is one.
    AllowSigningFrom(Slot, Replier<()>),
    ExpectSlot(Slot, Replier<()>),
    CompareClocks(Replier<PeersTime>),
    /// Answered when the epoch is on disk.
    AddEpoch {
        spec: EpochSpec,
        compared: Compared,
        reply: Replier<()>,
    },
    /// Without a key, the vote is for every other member.
    SendVote(Option<PublicKey>, Topic, Bytes, Replier<()>),
    ReadVotes(Topic, Replier<Votes>),
    /// The running slot, if any has started, and the cluster with all its lanes.
    GetSchedule(Replier<(Option<Slot>, Arc<Cluster>)>),
    GetCluster(Replier<Arc<Cluster>>),
    /// The status comes without its leader slots, which the caller works out from the cluster.
    GetStatus(PublicKey, View, Replier<(Status, Arc<Cluster>)>),
    GetPeers(Replier<PeerTable>),
    GetStats(Replier<Stats>),
    Stop,
    /// These three are sent only to a transport without a ledger.
    FetchBlock(BlockRef, Replier<Block>),
    RecallBlock(BlockRef, Replier<Option<Block>>),
    ServeBlocks(Replier<BlockRequests>),
    Ledger(LedgerCommand),
}

/// A call that only a [`Node`](crate::Node) has.
pub(crate) enum LedgerCommand {
    /// Answered when the node is ready, which may be at once.
    AwaitReady(Replier<()>),
    AwaitCurrent(Replier<()>),
    /// Asks whether the node is ready or current.
    HasCaughtUp(Replier<bool>),
    FollowBytes(View, Replier<ByteStream>),
    /// Asks how to interpret what the store has for a slot, or for one version of it.
    GetStanding(Slot, Option<BlockId>, Replier<Standing>),
    /// This is answered at once, with one reply for each tip that is being written. For a start that must be
    /// fetched, there is one for the request itself.
    SetRoot(Vec<Option<BlockRef>>, RootKind, Replier<(RootStatus, Vec<Reply<()>>)>),
    Fetch(BlockRef, Replier<()>),
    /// Answered when the block is complete, or can no longer be rooted.
    AwaitBlock(BlockRef, Replier<()>),
    /// The answer is `false` if the block turns out to be larger than its epoch allows, or not its leader's.
    AwaitProposal(BlockRef, Replier<bool>),
    /// Answered when the request is on disk.
    FillFrom(Slot, Replier<()>),
    /// Answered when the store has done it, or has failed to.
    ForgetBefore(Slot, Replier<()>),
    GetForks(Lane, Replier<Forks>),
    Term(crate::takeover::TermCommand),
    SetFeedPolicy(FeedPolicy, Replier<()>),
    SetUpstreams(Vec<Upstream>, Vec<TrustedUpstream>, Replier<()>),
}

impl From<LedgerCommand> for Command {
    fn from(command: LedgerCommand) -> Self {
        Self::Ledger(command)
    }
}

impl Command {
    /// Whether it has the packet thread copy a table: the remembered events, the forks or the peers.
    pub(crate) fn is_costly(&self) -> bool {
        matches!(self, Self::Subscribe(_, from, _) if !from.is_empty())
            || matches!(self, Self::Ledger(LedgerCommand::GetForks(..)) | Self::GetPeers(_))
    }
}
