//! Telling from an authentic datagram alone whether it can have been sent lately.
//!
//! A MAC stays true for ever, so a stranger can flood a node with a recording of any length. Nearly every datagram has a
//! slot or a nonce that dates it. The threads that filter a flood go by that, without the protocol's own state.

use std::collections::BTreeMap;
use std::sync::{Arc, RwLock};
use std::time::Duration;

use kestrel_shred::Slot;

use crate::cluster::Cluster;
use crate::cluster::epoch::ValidatorIndex;
use crate::time::Time;
use crate::wire::datagram::{Enveloped, RawDatagram};
use crate::wire::freshness::FRESHNESS;
use crate::wire::message::{Flow, Message, Request};
use crate::wire::nonce::{Nonce, ProcessClock};
use crate::wire::packet::{Body, Route, UnhashedPacket};
use crate::wire::peer_clocks::{LONGEST_ROUND_TRIP, ToldClocks};

/// What a datagram shows of the time at which it was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Age {
    /// It is of the last few seconds.
    Recent,
    /// It may be of use although it is not known to be recent, as evidence is.
    Unknown,
    /// It is too old to be of use.
    Old,
}

/// The slots of which this node has lately asked for shreds, each with when it last did. Repair's pace bounds them.
/// Clones share them, since an answer can come within microseconds.
#[derive(Clone, Default)]
pub(crate) struct AskedSlots(Arc<RwLock<BTreeMap<Slot, Time>>>);

impl AskedSlots {
    /// Notes what `body`, which this node is sending, asks for.
    #[inline]
    pub(crate) fn note(&self, now: Time, body: &Body) {
        let (Body::Message(bytes), Flow::Request) = (body, body.flow()) else { return };
        let Ok(Message::Request(_, request)) = Message::parse(bytes) else { return };
        let mut asked = self.0.write().expect("no holder panics");
        match request {
            Request::Shreds { slot, .. } | Request::Tail(slot) => _ = asked.insert(slot, now),
            Request::AnyTail(first, places) => {
                let offsets = (0..=u8::MAX).filter(|&it| places.contains(it));
                asked.extend(offsets.map(|it| (Slot(first.0.saturating_add(it.into())), now)));
            }
            Request::Headers { .. } | Request::Status { .. } | Request::RelayMap(..) => {}
        }
    }

    pub(crate) fn sweep(&self, now: Time) {
        self.0.write().expect("no holder panics").retain(|_, at| now < *at + LONGEST_ROUND_TRIP);
    }

    fn contains(&self, slot: Slot) -> bool {
        self.0.read().expect("no holder panics").contains_key(&slot)
    }
}

/// Dates the datagrams of one node, on any thread. It should be renewed several times a second.
pub struct Ages {
    pub(crate) now: Time,
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) own_clock: ProcessClock,
    pub(crate) told_clocks: ToldClocks,
    pub(crate) asked: AskedSlots,
}

impl Ages {
    /// The age of the youngest frame of a datagram that `sender` has sealed. No shred is hashed.
    pub fn of_datagram(&self, sender: ValidatorIndex, datagram: &RawDatagram) -> Age {
        let of_frame = |frame| match UnhashedPacket::parse(datagram.head().sender, frame) {
            Ok(UnhashedPacket::Bare(bare)) => self.of_slot(bare.shred.place.slot),
            Ok(UnhashedPacket::Shred { route, shred, .. }) => self.of_shred(route, shred.place().0),
            Ok(UnhashedPacket::Message { bytes, .. }) => {
                self.of(sender, &Body::Message(bytes.to_vec().into()))
            }
            Err(_) => Age::Old,
        };
        datagram.frames().map(of_frame).min().unwrap_or(Age::Old)
    }

    /// The age of a `body` that `sender` has sealed.
    pub fn of(&self, sender: ValidatorIndex, body: &Body) -> Age {
        match body {
            Body::Bare(_, shred) => self.of_slot(shred.place().slot),
            Body::Shred(route, shred) => self.of_shred(*route, shred.signed_header().slot),
            // Half of a shred.
            Body::Message(_) if !body.is_control() => Age::Unknown,
            Body::Message(bytes) => match Message::asking_nonce(bytes) {
                Some(nonce) => self.of_question(nonce),
                None => Message::parse(bytes).map_or(Age::Old, |it| self.of_message(sender, it)),
            },
        }
    }

    fn of_shred(&self, route: Route, slot: Slot) -> Age {
        match route {
            Route::Repair if self.asked.contains(slot) => Age::Recent,
            // Either may be half of a proof.
            Route::Repair | Route::Evidence => Age::Unknown,
            _ => self.of_slot(slot),
        }
    }

    fn of_slot(&self, slot: Slot) -> Age {
        if self.now < self.cluster.schedule().live(slot).end { Age::Recent } else { Age::Old }
    }

    fn of_question(&self, nonce: Nonce) -> Age {
        let by_the_wall = || self.cluster.clock().wall.to_monotonic(nonce.time());
        match self.distance(self.own_clock.time(nonce).unwrap_or_else(by_the_wall)) {
            distance if distance <= LONGEST_ROUND_TRIP => Age::Recent,
            // Its sender's clock may be wrong.
            distance if distance <= FRESHNESS => Age::Unknown,
            _ => Age::Old,
        }
    }

    fn of_message(&self, sender: ValidatorIndex, mut message: Message) -> Age {
        let repeated = match message {
            Message::Status(status) => return self.of_slot(status.until),
            Message::RelayMap(part) => return self.of_slot(part.slot),
            Message::Clock(refused, ..) => Some(refused),
            _ => message.repeated_nonce().copied(),
        };
        repeated.map_or(Age::Unknown, |nonce| {
            match self.told_clocks.own_nonce(&self.cluster, sender, nonce) {
                Some(own) if self.distance(own.time()) <= LONGEST_ROUND_TRIP => Age::Recent,
                _ => Age::Old,
            }
        })
    }

    fn distance(&self, time: Time) -> Duration {
        (self.now - time).max(time - self.now)
    }
}
