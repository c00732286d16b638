//! Nonces: how this node's own cross the wire, and how those of its peers are judged.
//!
//! The parts of the protocol make nonces from monotonic time, and time their round trips by them.
//! Peers judge a nonce's freshness by their wall clocks, so it is converted as it leaves and
//! returns.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::time::{Time, WallOffset, ms};
use crate::wire::message::Message;
use crate::wire::nonce::Nonce;
use crate::wire::packet::Body;

/// A nonce is refused if it is further than this from the wall clock.
pub(crate) const FRESHNESS: Duration = ms(30_000);

/// The most nonces of one peer that are remembered beyond its window.
const MAX_RECENT: usize = 1024;

/// A nonce that is younger than this may be ahead of others that are still on their way.
const LONGEST_TRANSIT: Duration = ms(1000);

/// Puts the nonce of one of this node's requests or probes into wall time.
#[inline]
pub(crate) fn to_wire(body: Body, wall: WallOffset) -> Body {
    let to_wall = |nonce: Nonce| Nonce::at(dithered(wall).to_wall(nonce.time()));
    match &body {
        Body::Message(bytes) if wall != WallOffset(0) => match Message::parse(bytes) {
            Ok(Message::Probe(nonce, probe)) => Message::Probe(to_wall(nonce), probe).encode(),
            Ok(Message::Request(nonce, request)) => {
                Message::Request(to_wall(nonce), request).encode()
            }
            Ok(Message::Follow(nonce, follow)) => Message::Follow(to_wall(nonce), follow).encode(),
            _ => body,
        },
        _ => body,
    }
}

/// Puts the nonce that a reply repeats back into monotonic time. A reply to a request that was sent
/// before a step then matches no request, and counts as lost.
pub(crate) fn from_wire(mut message: Message, wall: WallOffset) -> Message {
    match &mut message {
        Message::Alive(nonce, ..)
        | Message::Nothing(nonce)
        | Message::Headers(nonce, ..)
        | Message::Offer(nonce, _)
        | Message::Tip(nonce, ..) => *nonce = Nonce::at(dithered(wall).to_monotonic(nonce.time())),
        Message::Probe(..)
        | Message::Request(..)
        | Message::Follow(..)
        | Message::RelayMap(_)
        | Message::Ack(..) => {}
    }
    message
}

/// Adds less than a millisecond to an offset. After a step back the same wall times come round
/// again, and a node with a coarse clock and periodic timers would otherwise repeat its nonces
/// exactly.
fn dithered(wall: WallOffset) -> WallOffset {
    const PRIME_NANOS: i64 = 999_983;
    WallOffset(wall.0.saturating_add(wall.0.rem_euclid(PRIME_NANOS)))
}

/// One peer's wall clock, as its own nonces show it, for clusters whose clocks need not agree (S5).
#[derive(Default)]
pub(crate) struct PeerClock {
    /// The peer's highest nonce, and when it came.
    highest: Time,
    came: Time,
}

impl PeerClock {
    /// What the peer's clock shows `now`, given that it has just sent `nonce`. A lower nonce that comes
    /// too late to have been overtaken is believed, since the peer may have restarted with its clock
    /// set back. Until then its probes go unanswered, so it cannot confirm this node's address (T4).
    pub(crate) fn read(&mut self, now: Time, nonce: Nonce) -> Time {
        if nonce.time() > self.highest || now >= self.came + LONGEST_TRANSIT {
            (self.highest, self.came) = (nonce.time(), now);
        }
        self.highest + (now - self.came)
    }
}

/// The nonces that one peer has used. They may arrive out of order by up to `WINDOW` places.
///
/// Recent and future nonces are remembered one by one, and do not push others out of the window.
/// Otherwise a peer whose clock was briefly ahead would be refused until the true time caught up.
#[derive(Default)]
pub(crate) struct SeenNonces<const WINDOW: usize> {
    /// Every nonce up to this one counts as seen.
    floor: Time,
    /// At most `WINDOW` and [`MAX_RECENT`] together.
    above_floor: BTreeSet<Time>,
}

impl<const WINDOW: usize> SeenNonces<WINDOW> {
    /// Notes `nonce`, and says whether it is fresh at the wall time `wall` and has not been seen.
    pub(crate) fn admit(&mut self, wall: Time, nonce: Nonce) -> bool {
        let nonce = nonce.time();
        if !(wall - FRESHNESS..=wall + FRESHNESS).contains(&nonce) {
            return false;
        }
        if self.floor > wall {
            // The floor never passes the wall clock, so the wall clock has stepped back.
            self.floor = wall - LONGEST_TRANSIT;
            self.above_floor.retain(|&seen| seen <= wall + FRESHNESS);
        }
        self.raise_floor(wall - LONGEST_TRANSIT);
        let is_full = self.above_floor.len() >= WINDOW + MAX_RECENT;
        let all_are_ahead = nonce > wall && self.above_floor.first() > Some(&wall);
        if nonce <= self.floor || (is_full && all_are_ahead) || !self.above_floor.insert(nonce) {
            return false;
        }
        if is_full && let Some(oldest) = self.above_floor.pop_first() {
            self.floor = oldest;
        }
        true
    }

    /// Forgets all but the latest `WINDOW` of the nonces up to `limit`.
    fn raise_floor(&mut self, limit: Time) {
        if let Some(&floor) = self.above_floor.range(..=limit).nth_back(WINDOW) {
            self.floor = floor;
            while self.above_floor.pop_first() != Some(floor) {}
        }
    }
}
