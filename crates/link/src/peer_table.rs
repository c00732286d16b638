//! What a node can tell its operator about its peers, and about its own standing as a relay.
//!
//! A node learns these things only as a by-product of its work, so much of the table may be old or
//! absent. `None` always means that the node does not know, and whatever can grow old comes with its
//! age or its slot.

use std::net::SocketAddr;
use std::time::Duration;

use kestrel_shred::{PublicKey, Slot};

/// A node's view of its network at one instant.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct PeerTable {
    /// The other members of the running epoch, the richest first.
    pub members: Vec<MemberRow>,
    /// The upstreams that the operator has named, in the operator's order.
    pub upstreams: Vec<GuestRow>,
    /// The followers that this node serves.
    pub followers: Vec<GuestRow>,
    /// How leaders treat this node; `None` unless it is a member with stake.
    pub standing: Option<RelayStanding>,
    /// The slot of the first wave from which the zones are taken. Each leader numbers its zones afresh.
    pub zones_slot: Option<Slot>,
    /// The slot for which this node last weighed the members' reports, and how long ago it did. A node
    /// sees reports only as a leader, so it knows who is demoted only as of then.
    pub demotions_as_of: Option<(Slot, Duration)>,
    /// How far back the counts of shreds and of waves go: one to two minutes, or since the node started.
    pub counted_for: Duration,
    /// The share of packets that one hop loses, by the latest thousand probes or so. It errs high
    /// while there have been few.
    pub loss: Option<f64>,
    /// The share of recent first waves that reached this node, as it reports that to leaders. For a
    /// follower, it is the share of its feed.
    pub delivery_percent: Option<u8>,
    /// How many of the latest eight polls went unanswered. A node polls a random peer twice a second. One without a
    /// ledger counts those that are down of the eight members that it probed last, scaled up if there are fewer.
    pub unanswered_polls: usize,
}

/// Whether and how quickly a peer answers: a member its probes, and an upstream its requests for a feed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Contact {
    /// Whether it answered when it was last asked, given time and repeats.
    pub is_up: Option<bool>,
    /// The least of its recent round trips.
    pub round_trip: Option<Duration>,
    /// How long ago it last answered.
    pub last_heard: Option<Duration>,
    /// How long ago it was last asked.
    pub last_asked: Option<Duration>,
}

/// One member of the running epoch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MemberRow {
    /// Its public key.
    pub key: PublicKey,
    /// Where it is sent its packets: its listed address, unless it has moved.
    pub address: SocketAddr,
    /// Its stake.
    pub stake: u64,
    /// Its zone in the first wave of [`PeerTable::zones_slot`]. That slot's leader has none.
    pub zone: Option<usize>,
    /// What its probes have shown. Only the landmarks are probed all the time.
    pub contact: Contact,
    /// The shreds of first waves that had to pass through it, as head or relay, to reach this node. The
    /// sets of a large block are sampled.
    pub owed: u32,
    /// Those of them that arrived. A shred counts alike for its head and its relay, since this node cannot
    /// tell which of them lost it, or whether the relay had to rebuild it.
    pub delivered: u32,
    /// Whether this node reports it to leaders for failing to deliver.
    pub is_suspect: bool,
    /// Whether it was demoted as of [`PeerTable::demotions_as_of`].
    pub is_demoted: Option<bool>,
}

/// One upstream or follower.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GuestRow {
    /// Its transport key. That of an upstream is unknown until it answers, unless the operator has pinned it.
    pub key: Option<PublicKey>,
    /// Its address. That of an upstream is unknown until its name has been resolved.
    pub address: Option<SocketAddr>,
    /// A follower is never asked anything, so of a follower only `last_heard` is known.
    pub contact: Contact,
    /// Whether a feed runs between it and this node.
    pub has_feed: bool,
}

/// How leaders have lately treated this node as a relay.
///
/// A relay map gives no reasons. So a node that is passed over may be demoted, or may seem down to that
/// leader. Waves that neither gave it duty nor passed it over needed no relays in its zone, or were next
/// to a slot of its own, and say nothing about it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RelayStanding {
    /// Its stake.
    pub stake: u64,
    /// Its zone in the first wave of [`PeerTable::zones_slot`], unless it led that slot.
    pub zone: Option<usize>,
    /// Whether the members' reports demoted it, as of [`PeerTable::demotions_as_of`].
    pub is_demoted: Option<bool>,
    /// The first waves of other leaders whose relay maps it has seen.
    pub waves: u32,
    /// Those in which it was a head or a relay.
    pub with_duty: u32,
    /// Those in which it had no duty, although its zone had relays.
    pub passed_over: u32,
}
