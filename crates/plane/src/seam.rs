//! What passes between a shard and the core.
//!
//! Every value here owns its data, and each way keeps its order. Nothing depends on how long a value is under way:
//!
//! - A [`Progress`] is a set's whole state and not a change, and one follows each order that changes a set. So a report
//!   that has crossed an order is put right by the next.
//! - Only [`Report::Rebuilt`] makes a set whole, and it brings the bytes. So no stale report can make a block of sets that were dropped.
//! - A report of a set that the core has forgotten is ignored, and so is an order for one that the shard has.

use std::ops::RangeInclusive;
use std::sync::Arc;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::io::port::Port;
use kestrel_link::time::Time;
use kestrel_link::wire::message::Message;
use kestrel_link::wire::nonce::Nonce;
use kestrel_link::wire::packet::{Body, Packet, Route};
use kestrel_link::wire::relay_map::RelayMapId;
use kestrel_link::wire::shred_bitmap::ShredBitmap;
use kestrel_shred::{
    CodedSet, EncodedSet, Header, SetId, Shred, SignedHeader, Slot, VerifiedHeader, VerifiedShred,
};

use crate::answers::{Claim, Received};
use crate::leading::Ticket;
use crate::router::Notice;
use crate::view::View;

/// The core, as a shard sees it. On the core's own thread a report is acted on at once, and the shard obeys the orders
/// that follow before it goes on. Nothing else needs that, so on another thread these can be two queues.
pub trait Core {
    fn env(&self) -> &Env;

    /// The same, with the port by which the shard sends.
    fn port(&mut self) -> (&Env, &mut dyn Port);

    fn hear(&mut self, report: Report);

    /// Whether it hears each report at once. It is then told of all progress in each turn, and before each packet.
    fn is_inline(&self) -> bool;

    /// Whether so many packets wait for it that what may be a recording should not add to them.
    fn is_pressed(&self) -> bool {
        false
    }

    fn poll_order(&mut self) -> Option<Order>;
}

/// Names a set, in a way that is quick to look up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SetKey {
    pub slot: Slot,
    pub number: u16,
    pub id: SetId,
}

impl SetKey {
    pub fn of(header: &SignedHeader) -> Self {
        let Header { slot, number, .. } = **header;
        Self { slot, number, id: header.id() }
    }
}

/// How and when a set's shreds have come. It outlasts the shreds.
#[derive(Clone, Copy, Debug)]
pub struct Arrivals {
    /// The indices that have come in the first wave, whether or not the set had a use for them.
    pub arrived: ShredBitmap,
    /// When its first whole shred came; [`Time::NEVER`] if none has.
    pub seen: Time,
    /// When a wave first brought one; [`Time::NEVER`] if none has.
    pub begun: Time,
    /// When its last useful shred came. One that nobody asked for counts as no later than the end of its slot's life.
    pub touched: Time,
    /// When the last useful shred came that nobody had asked for.
    pub fed_by_tree: Time,
    /// Whether its leader has sent it here directly. There may then be no relayed wave of it at all.
    pub is_direct: bool,
    /// Whether it has used a shred of a later wave.
    pub later_wave: bool,
    /// Whether it has used an answer to a request.
    pub repaired: bool,
}

impl Default for Arrivals {
    fn default() -> Self {
        Self {
            arrived: ShredBitmap::default(),
            seen: Time::NEVER,
            begun: Time::NEVER,
            touched: Time(0),
            fed_by_tree: Time(0),
            is_direct: false,
            later_wave: false,
            repaired: false,
        }
    }
}

impl Arrivals {
    /// Notes that a whole shred has come by `route`.
    pub fn note_whole(&mut self, now: Time, route: Route) {
        self.seen = self.seen.min(now);
        if !route.is_repair() {
            self.begun = self.begun.min(now);
        }
    }

    /// Notes that a shred of `slot` has been of use.
    pub fn note_use(&mut self, env: &Env, slot: Slot, route: Route) {
        self.later_wave |= route.is_later_wave();
        if route.is_repair() {
            (self.repaired, self.touched) = (true, env.now);
        } else {
            // Shreds that nobody asked for keep a slot in memory only while it is live. Otherwise a
            // trickle of them would keep it here for hours.
            self.touched = env.now.min(env.schedule().live(slot).end).max(self.touched);
            self.fed_by_tree = env.now;
        }
    }
}

/// What a shard holds of a set that is short of shreds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Holding {
    /// The indices that need not be asked for. They are fewer than the set needs.
    pub usable: ShredBitmap,
    /// How many shreds take memory, which is more while garbled ones are searched for.
    pub shreds: usize,
}

/// All that the core knows of a set's shreds.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    pub set: SetKey,
    pub arrivals: Arrivals,
    /// `None` once the set has had enough shreds.
    pub holding: Option<Holding>,
}

/// The pushes that have come since the last such report.
#[derive(Default)]
pub struct Pushed {
    /// What they have taken of the link.
    pub bytes: usize,
    /// Those who have pushed a shred that was of use.
    pub helpers: Vec<ValidatorIndex>,
}

/// An authentic packet that changes hands.
#[derive(Clone)]
pub struct Handover {
    pub from: ValidatorIndex,
    pub packet: Packet,
    /// Whether whoever settles it counts its outcome. One that has waited was counted when it came.
    pub is_counted: bool,
}

/// Why a shard hands the core a packet.
pub enum Referral {
    /// It is from a guest, and is no upstream's feed or answer. The guest may have no right to send it.
    Guest,
    /// It is of a slot that [awaits its opening](awaited_slot).
    Unopened,
    /// It is an answer for which the last set of this slot has no use. It matters only if the core has asked for that
    /// slot's tail, since whoever gives that has the block.
    Tail(Slot),
    /// It is a shred of another shard's set.
    Stray,
    /// It is a message, evidence, an answer that is not expected, or a shred of an unknown set that only the core may let in.
    Other,
}

/// A peer's request for shreds of a set that is still short here.
#[derive(Clone, Copy)]
pub struct Loan {
    pub asker: ValidatorIndex,
    pub nonce: Nonce,
    pub set: SetKey,
    /// The indices that the asker has.
    pub held: ShredBitmap,
    pub count: u8,
}

/// What a shard tells the core. The shreds of waves and pushes make a few of these for each set, and none for each packet.
pub enum Report {
    /// A peer has sent a shred of an unknown set, whose signature is about to be checked. It may prove a conflict.
    Unknown(ValidatorIndex, Shred),
    /// The shard has let a set in by itself, with this shred.
    Seen(Route, VerifiedShred),
    /// It comes for each set that has changed, in each [turn](crate::Turn) or every few milliseconds, and before any report that needs it.
    Progress(Progress),
    /// A set has passed its check.
    Rebuilt {
        coded: Arc<CodedSet>,
        /// Those who were found to have sent garbled shreds of it.
        garblers: Vec<ValidatorIndex>,
    },
    /// Verified shreds alone show that the set is badly coded.
    Invalid(Box<SignedHeader>),
    Pushed(Pushed),
    Router(Notice),
    /// Packets wait for this relay map, and this member is to be asked for it (R1).
    LacksMap(ValidatorIndex, Slot, RelayMapId),
    /// A set of this node's own block, for a [`Delivery::Code`](crate::Delivery::Code).
    Coded(Ticket, Box<EncodedSet>),

    Referred(Referral, Handover),
    /// What has become of answers to a request, or of any whole shreds at a node that follows upstreams.
    Received(Received),
    /// The verified shreds for an [`Order::Lend`]; `None` if the set is no longer short.
    Lent(Loan, Option<Vec<Shred>>),
}

impl Report {
    /// The peer whose packet it passes on or answers, if it does.
    pub fn peer(&self) -> Option<ValidatorIndex> {
        match self {
            Self::Referred(_, Handover { from, .. })
            | Self::Received(Received { from, .. })
            | Self::Unknown(from, _) => Some(*from),
            Self::Lent(loan, _) => Some(loan.asker),
            _ => None,
        }
    }
}

/// What the core tells a shard.
#[derive(Clone)]
pub enum Order {
    View(View),
    /// The view now has this relay map.
    MapKnown(Slot, RelayMapId),
    /// Drop the bare shreds of these members, whom the view now bans.
    Purge(Vec<ValidatorIndex>),
    ForgetPeer(ValidatorIndex),
    /// Forget how these slots were relayed, since their epoch has come or gone.
    ForgetWaves(RangeInclusive<Slot>),

    /// This node has made the set as its leader, so it needs no shred of it.
    Adopt(VerifiedHeader),
    /// Gather the set afresh, whatever its stage.
    Reopen {
        set: SetKey,
        /// Whether it is to take only answers to requests.
        only_asked: bool,
    },
    /// The core has just asked a peer for this set, so take the answers.
    Expect(SetKey, Claim),
    /// Drop a set that was let in by a view which was out of date.
    Refuse(SetKey),
    /// Drop the shreds of the slot's sets that are short.
    Empty(Slot),
    /// Drop the slot's sets altogether.
    Forget(Slot),

    /// Relay and use the whole shred in this packet, which the core has checked and let in.
    Take(Handover, Route, VerifiedShred),
    /// Handle this packet, without waiting for its slot to be opened.
    Handle(Handover),
    Lend(Loan),
}

/// The slot of a shred or a relay map that came without being asked for, if the client has yet to open it (S2).
pub fn awaited_slot(env: &Env, body: &Body) -> Option<Slot> {
    let slot = match body {
        Body::Shred(Route::Repair, _) => None,
        Body::Shred(_, shred) => Some(shred.signed_header().slot),
        Body::Bare(_, shred) => Some(shred.place().slot),
        Body::Message(bytes) => Message::relay_map_slot(bytes),
    };
    slot.filter(|&it| env.awaits_opening(it))
}

/// Whether this node gets the block of `slot` from a feed, and so has nothing to relay, or to tell its leader.
pub fn is_fed(env: &Env, out: &dyn Port, slot: Slot) -> bool {
    out.is_following() && env.me.is_none_or(|me| env.cluster.epoch(slot).member(me).is_none())
}

const _: fn() = || {
    fn crosses_threads<T: Send + 'static>() {}
    crosses_threads::<(Report, Order, crate::Shard)>();
};
