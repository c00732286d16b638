//! The broadcast as one state machine. [`Broadcast`] owns the parts, hands each input to them, and passes on what
//! one part must tell another.
//!
//! | module | what it follows |
//! | --- | --- |
//! | [`shards`], [`stepped`] | datagrams and orders, to the shards that have their sets |
//! | [`on_report`] | a set, from the shard's first report of it to a whole block |
//! | [`on_packet`] | a packet that the shard cannot settle |
//! | [`on_message`] | a message among those |
//! | [`on_evidence`] | two versions of a slot, to a proof |
//! | [`on_publish`] | this node's own block |
//! | [`on_booking`] | the booking of its slot, and those that it keeps for others |
//! | [`on_schedule`] | an epoch, an opening, or a step of the wall clock |
//! | [`timers`] | the passing of time |
//! | [`view`] | what an operator is told |

mod on_booking;
mod on_evidence;
mod on_fingerprints;
mod on_message;
mod on_packet;
mod on_publish;
mod on_report;
mod on_schedule;
mod shards;
mod stepped;
mod timers;
mod view;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::time::Time;
use kestrel_link::{Change, Link};
use kestrel_plane::{Order, SetKey, Shard, View};
use kestrel_shred::{BlockInfo, BlockRef, SetId, Slot};

pub use self::stepped::Stepping;
use crate::booking::booker::Booker;
use crate::booking::keeper::Keeper;
use crate::evidence::Evidence;
use crate::feedback::Feedback;
use crate::fetch::Fetcher;
use crate::held::Held;
use crate::holders::Holders;
use crate::ingest::Ingest;
use crate::ingest::assembly::Regather;
use crate::leader::Leader;
use crate::leader::guard::SigningGuard;
use crate::output::Output;
use crate::partners::Partners;
use crate::relay::maps::RelayMaps;
use crate::serve::Server;
use crate::tree::compute::TreeCompute;

/// One node's part in getting each block to every member, without sockets, threads, disk or clock.
///
/// Before each input, give it the time by [`advance_to`](Self::advance_to). After each, drain [`poll`](Self::poll) and
/// the link's packets, and call [`tick`](Self::tick) again by [`next_deadline`](Self::next_deadline). It never calls
/// the layer above, and reads nothing of it.
pub struct Broadcast {
    /// Knows the sets that are in memory, and makes blocks of them.
    pub ingest: Ingest,
    /// Repairs the live slots, and fetches the blocks that the layer above wants.
    pub fetcher: Fetcher,
    /// Holds peers' requests to their budgets.
    pub server: Server,
    /// Asks peers whether they have this node's blocks. Only a node without a ledger does.
    pub(crate) holders: Holders,
    leader: Leader,
    guard: SigningGuard,
    booker: Booker,
    keeper: Keeper,
    relay_maps: RelayMaps,
    /// The inline shard. It is away during its own turns, so that the core can answer it only with orders.
    shard: Option<Box<Shard>>,
    /// The latest view that the shards were given.
    view: View,
    apart: Option<Box<shards::Apart>>,
    stepped: Option<Box<stepped::Stepped>>,
    feedback: Feedback,
    partners: Partners,
    evidence: Evidence,
    held: Held,
    /// The slots that the layer above needs to stay in memory.
    pinned: BTreeSet<Slot>,
    /// The bytes of sets that wait in the layer above.
    bytes_above: usize,
    sweep_at: Time,
    /// The blocks that have been claimed since the last sweep.
    claimed: u32,
    /// The caller drains this after each batch of inputs, which bounds it.
    outputs: VecDeque<Output>,
}

impl Broadcast {
    /// A broadcast that holds nothing, and signs nothing until it is [given a floor](Self::allow_signing_from).
    pub fn new(link: &Link, compute: Arc<dyn TreeCompute>) -> Self {
        let mut relay_maps = RelayMaps::new(compute);
        let (ingest, held) = (Ingest::default(), Held::new(link.env.lanes()));
        let view = shards::make_view(&mut relay_maps, &ingest, &held);
        Self {
            ingest,
            fetcher: Fetcher::default(),
            server: Server::default(),
            holders: Holders::default(),
            leader: Leader::new(link.keys().transport_key.clone()),
            guard: SigningGuard::new(&link.env),
            booker: Booker::new(link),
            keeper: Keeper::new(&link.env),
            shard: Some(Box::new(Shard::new(&link.env.cluster, view.clone()))),
            view,
            apart: None,
            stepped: None,
            relay_maps,
            feedback: Feedback::default(),
            partners: Partners::default(),
            evidence: Evidence::default(),
            held,
            pinned: BTreeSet::new(),
            bytes_above: 0,
            sweep_at: link.env.now,
            claimed: 0,
            outputs: VecDeque::new(),
        }
    }

    /// Takes the time of the next input.
    pub fn advance_to(&mut self, link: &mut Link, now: Time) {
        link.advance_to(now);
        self.follow_link(link);
    }

    /// The next thing for the layer above.
    pub fn poll(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Says that the layer above has dropped a set that it was [given](Output::Set), so that the set is gathered again.
    pub fn hand_back(&mut self, (slot, number, id): (Slot, u16, SetId), how: Regather) {
        self.ingest.assembly.reopen(SetKey { slot, number, id }, how);
    }

    /// Takes a block that is [whole](Output::Whole), and returns its sets in order. It returns `None` if the block has
    /// been claimed before, or one of its sets has been dropped since.
    pub fn claim(&mut self, block: BlockRef) -> Option<Vec<SetId>> {
        self.ingest.assembly.claim(block).inspect(|_| self.claimed += 1)
    }

    /// Says that the layer above holds a block. Its slot then takes no new version unasked, and peers are told its tail.
    pub fn have(&mut self, link: &Link, info: BlockInfo) {
        self.leader.note_block(&link.env, info.block.slot, info.len as usize);
        self.held.insert(info);
        if self.ingest.assembly.sets(info.block.slot).next().is_none() {
            self.held.note_out_of_memory(info.block.slot);
        }
    }

    /// Says that the layer above no longer holds `block`.
    pub fn lose(&mut self, block: BlockRef) {
        self.held.remove(block);
    }

    /// Says that the places of one lane below `place` are settled. The floor of a lane never falls.
    pub fn forget_below(&mut self, place: Slot) {
        self.held.raise_floor(place);
    }

    /// Drops what memory has of the slots that `doomed` picks, so that they can be collected afresh.
    pub fn forget_slots(&mut self, doomed: impl Fn(Slot) -> bool) {
        self.outputs.extend(self.ingest.assembly.forget(doomed).into_iter().map(Output::Abandoned));
    }

    /// Drops the sets that are kept for wards, and then ends laps, until those and this node's own blocks fit `room`.
    /// The blocks that have yet to leave stay, whatever they take.
    pub(crate) fn shrink_sending_to(&mut self, room: usize) {
        self.leader.shrink_to(room);
        let own = self.leader.held_bytes();
        self.partners.pushes.shrink_to(room.saturating_sub(own));
    }

    /// Keeps these slots in memory although they are over, in place of those that were pinned before.
    pub fn pin(&mut self, slots: BTreeSet<Slot>) {
        self.pinned = slots;
    }

    /// Says how many bytes of sets wait in the layer above. A starved node counts them against its memory (O1).
    pub fn note_bytes_above(&mut self, bytes: usize) {
        self.bytes_above = bytes;
    }

    /// Wipes what every layer keeps of a guest that has left.
    pub fn forget_guest(&mut self, link: &mut Link, guest: ValidatorIndex) {
        link.forget_peer(guest);
        self.follow_link(link);
    }

    fn follow_link(&mut self, link: &mut Link) {
        while let Some(change) = link.poll_change() {
            if let Change::PeerForgotten(peer) = change {
                self.relay_maps.record.forget_peer(peer);
                self.ingest.forget_peer(peer);
                self.feedback.forget_peer(peer);
                self.partners.forget_peer(peer);
                self.evidence.halves.forget_peer(peer);
                self.evidence.early.forget_peer(peer);
                self.fetcher.forget_peer(peer);
                self.server.forget_peer(peer);
                self.order(Order::ForgetPeer(peer));
                self.give_orders(link);
            }
            self.outputs.push_back(Output::Link(change));
        }
    }
}
