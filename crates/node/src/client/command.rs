//! Everything that a client can ask of the packet thread.

use std::sync::Arc;

use bytes::Bytes;
use kestrel_protocol::{Cluster, EpochSpec, RootStatus};
use kestrel_shred::{BlockId, BlockRef, PublicKey, Slot};

use crate::client::byte_stream::ByteStream;
use crate::client::searches::Search;
use crate::client::subscription::Subscription;
use crate::client::waiters::Attempt;
use crate::reply::Replier;
use crate::stats::Stats;
use crate::status::{Forks, Status};

/// A client's call. The methods of [`Node`](crate::Node) and [`Publisher`](crate::Publisher) say
/// what each one means.
pub(crate) enum Command {
    /// Answered when the node is ready, which may be at once.
    AwaitReady(Replier<()>),
    /// `begun` is answered at once, and `outcome` when the block is sent and stored, or has failed.
    BeginBlock {
        attempt: Attempt,
        parent: Option<BlockRef>,
        begun: Replier<()>,
        outcome: Replier<BlockRef>,
    },
    /// These three report any failure through the `outcome` of their attempt.
    AppendBlock(Attempt, Bytes),
    FinishBlock(Attempt),
    AbandonBlock(Attempt),
    Subscribe(Option<Slot>, Replier<Subscription>),
    FollowBytes(Replier<ByteStream>),
    /// Asks whether a block that the store lacks may be reported as not existing.
    CanDeny(Slot, Option<BlockId>, Replier<bool>),
    /// `status` is answered at once. If that is [`RootStatus::Writing`], `written` is answered when
    /// the root is durable.
    SetRoot {
        block: BlockRef,
        /// Whether a node without a root is to leave out the block's ancestors.
        is_start: bool,
        status: Replier<RootStatus>,
        written: Replier<()>,
    },
    Fetch(BlockRef, Replier<()>),
    OpenSlot(Slot, PublicKey, Replier<()>),
    AllowSigningFrom(Slot, Replier<()>),
    /// Looks a block up by its id, among those that the protocol remembers.
    FindBlock(BlockId, Replier<Option<BlockRef>>),
    /// Answered when the search has reached its goal, or has run out of time.
    SearchForBlock(Search, Replier<Option<BlockRef>>),
    FillFrom(Slot, Replier<()>),
    /// Answered when the epoch is on disk.
    AddEpoch(EpochSpec, Replier<()>),
    GetCluster(Replier<Arc<Cluster>>),
    GetForks(Replier<Forks>),
    /// The status comes without its leader slots, which the caller works out from the cluster.
    GetStatus(PublicKey, Replier<(Status, Arc<Cluster>)>),
    GetStats(Replier<Stats>),
    Stop,
}
