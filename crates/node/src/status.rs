//! Snapshots of a node's state: its [`Status`], and its [`Forks`].

use std::net::SocketAddr;
use std::time::Duration;

use kestrel_protocol::{
    BlockInfo, BookingFault, BookingStatus, Bottleneck, Cluster, FeatureReport, FeedStatus,
    Horizon, NotCurrent, NotReady, PathReport, Protocol, ScheduleKind, SignerFault, SizeReport,
    SlotClock, Time, WallOffset,
};
use kestrel_shred::{BlockRef, ClusterId, Lane, PublicKey, Slot};

use crate::client::numbering::{InSlots, View};
use crate::layers::Layers;

/// How many slots ahead a status searches for those that the node leads.
const LEADER_SLOT_HORIZON: usize = 4096;
/// With more than four lanes it searches fewer slots, so that the call stays cheap.
const MOST_LEADERS_LOOKED_UP: usize = 4 * LEADER_SLOT_HORIZON;
/// The most leader slots that a status lists.
const MAX_LISTED_LEADER_SLOTS: usize = 16;

/// What to do about a [`Status::unserved_slot`].
pub const UNSERVED_ADVICE: &str = "check the block's id and the network, and give the node an upstream \
                                   that has the block, or the present epoch; if its peers have no \
                                   ledger, one must serve the block from its client's store";

/// A node's state at one instant. With several lanes, its root, start, tip and leader slots are those of
/// the handle's [lane](crate::Node::lane). If that has none, they are the latest or the next of any lane.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Status {
    /// The node's public key. That of a spare is its validator's.
    pub key: PublicKey,
    /// Whether another host is that validator. The node then has no stake and no leader slots, until it
    /// [takes over](crate::Node::take_over).
    pub stands_by: bool,
    /// The latest takeover that it knows of.
    pub term: Option<kestrel_protocol::Term>,
    /// The address to which its UDP socket is bound.
    pub address: SocketAddr,
    /// Whether it has a ledger. Without one it has no root or tip, is never current, and is ready whenever it has the
    /// running epoch, the transport key that is listed there, and its peers' settings.
    pub has_ledger: bool,
    /// The id of its cluster.
    pub cluster: ClusterId,
    /// The time by its wall clock.
    pub now: Time,
    /// What opens the cluster's slots.
    pub schedule: ScheduleKind,
    /// When each slot starts and ends, in wall time, unless slots follow consensus.
    pub clock: SlotClock,
    /// The slot that is running; `None` before genesis, or before the client has opened one.
    pub slot: Option<Slot>,
    /// Whether it has been given the root since it started, and holds every root that it was given, or else why not.
    pub readiness: Result<(), NotReady>,
    /// Whether it is ready and its root is recent, or else why not. A root whose block is still on its way ends
    /// readiness at once, and this only after 1 s.
    pub currency: Result<(), NotCurrent>,
    /// The time since its root was first named or, on the clock, since the root's slot began if that is longer.
    pub root_age: Option<Duration>,
    /// The age at which it stops being current.
    pub max_root_age: Duration,
    /// Whether its writes are failing.
    pub disk_fault: bool,
    /// That its signer is down, or else why that last failed, unless it has signed in time since.
    pub signer_fault: Option<SignerFault>,
    /// The floor below which it signs nothing. While this is `None` it does not lead at all, and waits for
    /// [`allow_signing_from`](crate::Transport::allow_signing_from).
    pub signing_floor: Option<Slot>,
    /// Whether the running epoch has its validator sign only the slots that the others have booked.
    pub books_slots: bool,
    /// How many slots after the running one are booked for this process.
    pub booked_slots: usize,
    /// Why its latest block was not booked, unless a slot has been booked since.
    pub booking_fault: Option<BookingFault>,
    /// The slot of a block that its client has named or that it must mend, if no peer has sent that for
    /// 10 s. See [`UNSERVED_ADVICE`].
    pub unserved_slot: Option<Slot>,
    /// What looks wrong with the set-up, each with its fix: a member with another wire format, a follower that is
    /// not allowed, upstreams that are all silent, a socket that is not where the peers send, or peers that have
    /// forgotten a block which the node needs.
    /// These are for people, and a stranger can cause the first two.
    pub warnings: Vec<String>,
    /// The end of its rooted chain.
    pub root: Option<BlockRef>,
    /// The first block of its rooted chain, if it joined late or has forgotten the blocks before that.
    pub start: Option<BlockRef>,
    /// Its latest connected block.
    pub tip: Option<BlockRef>,
    /// Its stake in the current epoch.
    pub stake: u64,
    /// The number of members of the current epoch.
    pub validators: usize,
    /// Where its known epochs end, and whether that is near; `None` for a fixed set.
    pub horizon: Option<Horizon>,
    /// The largest block that the current epoch allows.
    pub max_block_bytes: usize,
    /// How many bytes of blocks a second the network is thought to carry. A leader's client should
    /// keep each block within one slot's worth of this. A larger one waits for those before it, and may be refused.
    pub capacity_bytes_per_second: u64,
    /// Whether the network has lately been at its limit. Otherwise the capacity is only an upper bound.
    pub capacity_measured: bool,
    /// Whether the node has for seconds been sent more than its link, its processor or its disk handles.
    pub overloaded: bool,
    /// Which of its own parts cannot keep up, if any.
    pub bottleneck: Option<Bottleneck>,
    /// Whether the paths that it has checked last carry even the least size of datagram. Shreds are lost on those that do not.
    pub paths: PathReport,
    /// How long its datagrams may be, path by path.
    pub sizes: SizeReport,
    /// Which additions to the wire format the members have.
    pub features: FeatureReport,
    /// Whose feed it has if it is a follower, and whom it feeds.
    pub feed: FeedStatus,
    /// The slots that it leads and that have not started: up to 16, among the next 4,096. Over all of many
    /// lanes, the search ends after 16,384 leaders.
    pub next_leader_slots: Vec<Slot>,
    /// The lane that it leads in each of those slots.
    pub next_leader_lanes: Vec<Lane>,
    /// The chain of each lane, in order.
    pub lanes: Vec<LaneStatus>,
}

/// The ends of one lane's chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LaneStatus {
    /// The end of its rooted chain.
    pub root: Option<BlockRef>,
    /// Its first rooted block, if the node joined late or has forgotten the blocks before that.
    pub start: Option<BlockRef>,
    /// Its latest connected block.
    pub tip: Option<BlockRef>,
}

impl Status {
    /// The status without its leader slots, which take too long to find on the packet thread.
    pub(crate) fn of(
        protocol: &Layers,
        view: View,
        key: PublicKey,
        address: SocketAddr,
        now: Time,
        wall_time: Time,
    ) -> Self {
        let (cluster, broadcast, ledger) =
            (protocol.cluster(), protocol.broadcast(), protocol.full());
        let epoch = cluster.epoch_at(now);
        let lanes = Vec::from_iter(view.lanes.iter().map(|lane| {
            LaneStatus {
                root: ledger.and_then(|it| it.root_of(lane)).in_slots(view.lanes),
                start: ledger
                    .and_then(|it| it.start_of(lane))
                    .map(|start| start.block)
                    .in_slots(view.lanes),
                tip: ledger.and_then(|it| it.tip_of(lane)).in_slots(view.lanes),
            }
        }));
        let latest = |end: fn(LaneStatus) -> Option<BlockRef>| {
            view.shown().filter_map(|lane| end(lanes[usize::from(lane.0)])).max()
        };
        let BookingStatus { booked_ahead, fault } = broadcast.booking_status(protocol);
        Self {
            key,
            books_slots: cluster.books_at(now, &key),
            booked_slots: booked_ahead,
            booking_fault: fault,
            stands_by: protocol.keys().key != key,
            term: ledger.and_then(Protocol::term),
            address,
            has_ledger: ledger.is_some(),
            cluster: cluster.id(),
            now: wall_time,
            clock: cluster.clock().with_wall_offset(WallOffset(0)),
            schedule: cluster.schedule().kind(),
            slot: cluster.schedule().running_slot(now),
            readiness: protocol.readiness(now),
            currency: ledger.map_or(Err(NotCurrent::NoLedger), |it| it.currency(now)),
            root_age: ledger.and_then(|it| it.root_age(now)),
            max_root_age: ledger.map_or(Duration::ZERO, Protocol::max_root_age),
            disk_fault: ledger.is_some_and(Protocol::has_disk_fault),
            signer_fault: broadcast.signer_fault().cloned(),
            signing_floor: ledger.map_or(broadcast.signing_floor(), Protocol::signing_floor),
            unserved_slot: broadcast.fetcher.search().unserved(now).in_slots(view.lanes),
            warnings: Vec::new(),
            root: latest(|it| it.root),
            start: latest(|it| it.start),
            tip: latest(|it| it.tip),
            stake: protocol.me().and_then(|me| epoch.member(me)).map_or(0, |me| me.stake),
            validators: epoch.members().len(),
            horizon: cluster.horizon(now),
            max_block_bytes: epoch.max_block_bytes(),
            capacity_bytes_per_second: broadcast.capacity_bytes_per_second(protocol, now),
            capacity_measured: broadcast.is_capacity_measured(protocol, now),
            overloaded: protocol.out.law.is_overloaded(now),
            bottleneck: protocol.out.law.bottleneck(now),
            paths: protocol.paths().clone(),
            sizes: protocol.path_sizes(),
            features: protocol.features(),
            feed: ledger.map_or(
                FeedStatus { depth: Some(0), ..FeedStatus::default() },
                Protocol::feed_status,
            ),
            next_leader_slots: Vec::new(),
            next_leader_lanes: Vec::new(),
            lanes,
        }
    }

    pub(crate) fn with_leader_slots(self, cluster: &Cluster, view: View) -> Self {
        let coming = (self.slot.map_or(0, |slot| slot.next().0)..=u64::MAX)
            .take(LEADER_SLOT_HORIZON)
            .map(Slot);
        let places = coming
            .flat_map(|slot| view.shown().map(move |lane| (slot, lane)))
            .take(MOST_LEADERS_LOOKED_UP);
        let led = places.filter(|&(slot, lane)| {
            !self.stands_by && cluster.signer(view.lanes.place(slot, lane)) == Some(&self.key)
        });
        let (next_leader_slots, next_leader_lanes) = led.take(MAX_LISTED_LEADER_SLOTS).unzip();
        Self { next_leader_slots, next_leader_lanes, ..self }
    }
}

/// The tree of completed blocks that compete to follow the root.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Forks {
    /// The root; `None` while it is genesis.
    pub root: Option<BlockRef>,
    /// The blocks above it, by slot.
    pub blocks: Vec<Fork>,
}

/// A completed block that is not rooted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fork {
    /// The block and its parent.
    pub info: BlockInfo,
    /// Whether all its ancestors back to the root are held.
    pub connected: bool,
}

impl Forks {
    pub(crate) fn of(protocol: &Protocol, lane: Lane) -> Self {
        let blocks = protocol.forks_of(lane).map(|(info, connected)| Fork { info, connected });
        let mut blocks = Vec::from_iter(blocks);
        blocks.sort_by_key(|fork| fork.info.block);
        Self { root: protocol.root_of(lane), blocks }
    }
}
