//! The way of a datagram, until it is known who sent it and whose business it is.
//!
//! Most packets bring a bare shred, or a shred of a set that is already rebuilt, and take a short way
//! that hashes nothing (`handle_unhashed`). Whatever is not a shred of a wave or of a push goes to the core.

use std::hint::black_box;
use std::ops::ControlFlow;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::counters::Counter;
use kestrel_link::io::outcome::{Accepted, DropReason};
use kestrel_link::io::outputs::IP_UDP_BYTES;
use kestrel_link::wire::message::Flow;
use kestrel_link::wire::packet::{
    Batch, Body, MAX_DATAGRAM_BYTES, Packet, Route, UnhashedBarePacket, UnhashedPacket,
};
use kestrel_shred::Unhashed;

use crate::parked::Waiting;
use crate::seam::{Handover, Referral, Report, awaited_slot};
use crate::shard::{Outcome, Turn};

impl Turn<'_> {
    /// Takes datagrams from the network. The more at once, the less each costs.
    pub fn receive_datagrams(&mut self, datagrams: &[&[u8]]) {
        // Another core may have read them. Touching all their headers first lets the cache misses overlap.
        black_box(datagrams.iter().flat_map(|it| it.first()).fold(0, |all, byte| all ^ byte));
        let mut batch = Batch::new();
        for datagram in datagrams {
            let parsed = UnhashedPacket::parse(datagram);
            let is_repair =
                matches!(parsed, Ok(UnhashedPacket::Shred { route: Route::Repair, .. }));
            self.out().note_received(datagram.len(), is_repair);
            match parsed.map(|it| (self.handle_unhashed(&it), it)) {
                Ok((Some(outcome), _)) => self.finish_packet(outcome),
                Ok((None, unhashed)) => batch.push(unhashed),
                Err(why) => self.out().count(why.into()),
            }
            if batch.is_full() {
                self.receive_batch(&mut batch);
            }
        }
        self.receive_batch(&mut batch);
    }

    fn receive_batch(&mut self, batch: &mut Batch<UnhashedPacket>) {
        if !batch.is_empty() {
            UnhashedPacket::finish_each(batch).for_each(|packet| self.take_packet(packet));
            batch.clear();
        }
    }

    /// Takes one packet that has already been parsed. It goes the same way as its datagram would.
    pub fn receive(&mut self, packet: Packet) {
        let is_repair = matches!(packet.body, Body::Shred(Route::Repair, _));
        self.out().note_received(packet.wire_len(), is_repair);
        self.take_packet(packet);
    }

    pub(super) fn take_packet(&mut self, packet: Packet) {
        let outcome = match self.open(&packet) {
            ControlFlow::Break(outcome) => outcome,
            ControlFlow::Continue(from) if from.is_guest() => {
                self.refer(Referral::Guest, Handover { from, packet, is_counted: true })
            }
            ControlFlow::Continue(_) if packet.body.flow() == Flow::Feed => {
                Err(DropReason::GuestRefused)
            }
            ControlFlow::Continue(from) => {
                self.handle_if_opened(Handover { from, packet, is_counted: true })
            }
        };
        self.finish_packet(outcome);
    }

    /// Counts a packet's outcome, and handles again the earlier packets that it has set free.
    fn finish_packet(&mut self, outcome: Outcome) {
        self.out().count_outcome(outcome);
        self.catch_up();
    }

    pub(super) fn handle_waiting(&mut self, waiting: Waiting) {
        match waiting {
            Waiting::Packet(packet) => self.handle_again(packet),
            Waiting::Unvetted(shreds) => {
                for bare in shreds.iter() {
                    if self.handle_unhashed(&UnhashedPacket::Bare(bare)).is_none() {
                        self.handle_again(bare.to_packet());
                    }
                }
            }
        }
    }

    fn handle_again(&mut self, packet: Packet) {
        // Nothing that waits in this way is taken from a guest.
        if let ControlFlow::Continue(from) = self.open(&packet)
            && !from.is_guest()
        {
            _ = self.handle_if_opened(Handover { from, packet, is_counted: false });
        }
    }

    /// Handles a packet that the core has kept, or has allowed a guest to send.
    pub(super) fn handle_handed(&mut self, came: Handover) {
        let is_counted = came.is_counted;
        let outcome = self.handle_unhashed(&UnhashedPacket::of(&came.packet));
        let outcome = outcome.unwrap_or_else(|| self.handle_authentic(came));
        self.count(is_counted, outcome);
    }

    /// Finds who has sent a packet, unless it has its outcome without that.
    fn open(&mut self, packet: &Packet) -> ControlFlow<Outcome, ValidatorIndex> {
        if let Some(outcome) = self.handle_unhashed(&UnhashedPacket::of(packet)) {
            return ControlFlow::Break(outcome);
        }
        let (env, out) = self.core.port();
        let from = out.authenticator().open(&env.cluster, env.now, packet);
        from.map_or(ControlFlow::Break(Err(DropReason::Unauthenticated)), ControlFlow::Continue)
    }

    fn handle_if_opened(&mut self, came: Handover) -> Outcome {
        match awaited_slot(self.core.env(), &came.packet.body) {
            Some(_) => self.refer(Referral::Unopened, came),
            None => self.handle_authentic(came),
        }
    }

    fn handle_authentic(&mut self, came: Handover) -> Outcome {
        let outcome = match &came.packet.body {
            // An answer goes to the core in any case, which gives it to the right shard.
            body if self.shard.portion.is_stray(&self.core.env().cluster, body) => {
                self.out().count(Counter::StrayShreds);
                let is_answer = matches!(body, Body::Shred(Route::Repair, _));
                return self.refer(if is_answer { Referral::Other } else { Referral::Stray }, came);
            }
            Body::Message(_) | Body::Shred(Route::Evidence, _) => None,
            Body::Shred(Route::Repair, shred) if self.is_useless(&came.packet) => {
                return self.refer(Referral::Tail(shred.signed_header().slot), came);
            }
            Body::Shred(route, shred) => self.handle_whole(&came, *route, shred),
            Body::Bare(map, shred) => {
                let bare = UnhashedBarePacket::new(&came.packet, *map, shred);
                Some(self.handle_authentic_bare(&came, &bare))
            }
        };
        outcome.unwrap_or_else(|| self.refer(Referral::Other, came))
    }

    fn is_useless(&mut self, packet: &Packet) -> bool {
        matches!(UnhashedPacket::of(packet), UnhashedPacket::Shred { route, shred, .. }
            if self.shard.sets.note_if_useless(route, &shred).is_some())
    }

    fn refer(&mut self, why: Referral, came: Handover) -> Outcome {
        // Whether a request is answered depends on when its slot last had a shred.
        if self.core.is_inline() {
            self.flush();
        }
        self.tell(Report::Referred(why, came));
        Ok(Accepted::PassedUp)
    }

    /// Deals with a packet without hashing or authenticating it, if that can do no harm (I7).
    fn handle_unhashed(&mut self, packet: &UnhashedPacket) -> Option<Outcome> {
        match packet {
            UnhashedPacket::Bare(bare) => self.handle_unvetted(bare),
            UnhashedPacket::Shred { route, shred, .. } => {
                let is_spare = self.is_spare(*route, shred);
                if is_spare && *route == Route::Push {
                    self.shard.pushed.bytes += MAX_DATAGRAM_BYTES + IP_UDP_BYTES;
                }
                is_spare.then_some(Err(DropReason::ShredSpare))
            }
            UnhashedPacket::Message { .. } => None,
        }
    }

    /// Whether a whole shred claims a known set that has no use for it, and is owed to nobody.
    fn is_spare(&mut self, route: Route, shred: &Unhashed) -> bool {
        let Some((header, is_direct)) = self.shard.sets.note_if_useless(route, shred) else {
            return false;
        };
        match route {
            Route::DIRECT => is_direct,
            // The core may have asked for the tail of the block.
            Route::Repair => !header.last,
            // A follower counts every authentic shred of its feed, to know how many are lost.
            Route::Evidence | Route::Feed => false,
            _ => !self.shard.router.may_owe(self.core.env(), route, shred.place()),
        }
    }
}
