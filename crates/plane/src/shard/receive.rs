//! The way of a datagram, until it is known who sent it and whose business it is.
//!
//! Most packets bring a bare shred, or a shred of a set that is already rebuilt, and take a short way
//! that hashes nothing (`handle_unhashed`). Whatever is not a shred of a wave, a push, a feed or an expected answer goes to the core.

use std::ops::ControlFlow;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::envelope::{Arrival, Taken};
use kestrel_link::io::counters::Counter;
use kestrel_link::io::outcome::{Accepted, DropReason};
use kestrel_link::io::outputs::IP_UDP_BYTES;
use kestrel_link::wire::datagram::{Datagram, Enveloped, RawDatagram};
use kestrel_link::wire::message::Flow;
use kestrel_link::wire::packet::{
    Batch, Body, MAX_DATAGRAM_BYTES, Packet, Route, UnhashedBarePacket, UnhashedPacket,
};
use kestrel_shred::{Shred, Unhashed};

use crate::parked::Waiting;
use crate::seam::{Handover, Referral, Report, awaited_slot};
use crate::shard::{Outcome, Turn};

impl Turn<'_> {
    /// Takes datagrams from the network. The more at once, the less each costs.
    pub fn receive_datagrams(&mut self, datagrams: &[&[u8]]) {
        let (env, out) = self.core.port();
        let (unpacker, auth) = out.unpacker();
        unpacker.prepare(auth, &env.cluster, datagrams);
        let (mut batch, mut senders) = (Batch::new(), Batch::new());
        for some in datagrams.chunks(Shred::BATCH) {
            // Opening takes a lock, and so would wait for each earlier payload to reach memory.
            let opened = Batch::from_iter(some.iter().filter_map(|bytes| self.open_bytes(bytes)));
            for (arrival, datagram) in &opened {
                for frame in datagram.frames() {
                    let Some(packet) = self.take_frame(arrival, frame) else { continue };
                    let outcome = self.take_as_row(arrival, &packet);
                    if let Some(outcome) = outcome.or_else(|| self.handle_unhashed(&packet)) {
                        self.finish_packet(outcome);
                        continue;
                    }
                    batch.push(packet);
                    senders.push(arrival.from);
                    if batch.is_full() {
                        self.receive_batch(&mut batch, &mut senders);
                    }
                }
            }
        }
        self.receive_batch(&mut batch, &mut senders);
        self.pass_on_notices();
    }

    /// Opens a datagram, and begins to fetch the rows to which its bare shreds are likely to go.
    fn open_bytes<'a>(&mut self, bytes: &'a [u8]) -> Option<(Arrival, RawDatagram<'a>)> {
        let datagram = RawDatagram::parse(bytes).map_err(|why| {
            self.out().note_received(bytes.len(), false);
            self.out().count(why.into());
        });
        let datagram = datagram.ok()?;
        let arrival = self.open_datagram(&datagram)?;
        for place in datagram.frames().filter_map(UnhashedPacket::bare_place) {
            self.shard.sets.prefetch(place);
        }
        Some((arrival, datagram))
    }

    fn receive_batch(
        &mut self,
        batch: &mut Batch<UnhashedPacket>,
        senders: &mut Batch<ValidatorIndex>,
    ) {
        if !batch.is_empty() {
            let packets = senders.drain(..).zip(UnhashedPacket::finish_each(batch));
            packets.for_each(|(from, packet)| self.take_from(from, packet));
            batch.clear();
        }
    }

    /// Takes one datagram that has already been parsed. It goes the same way as its bytes would.
    pub fn receive(&mut self, datagram: Datagram) {
        let Some(arrival) = self.open_datagram(&datagram) else { return };
        for packet in datagram.into_packets() {
            let Body::Message(frame) = &packet.body else {
                match self.take_as_row(&arrival, &UnhashedPacket::of(&packet)) {
                    Some(outcome) => self.finish_packet(outcome),
                    None => self.take_packet(packet),
                }
                continue;
            };
            match self.take_frame(&arrival, frame) {
                Some(UnhashedPacket::Message { .. }) => self.take_from(arrival.from, packet),
                Some(shred) => self.take_packet(shred.finish()),
                None => {}
            }
        }
        self.pass_on_notices();
    }

    fn pass_on_notices(&mut self) {
        let (env, out) = self.core.port();
        out.take_notices(env);
    }

    /// Checks a datagram's head, and notes its number. One that is not authentic is counted.
    fn open_datagram(&mut self, datagram: &impl Enveloped) -> Option<Arrival> {
        let (env, out) = self.core.port();
        out.note_received(datagram.wire_len(), datagram.is_repair());
        let (unpacker, auth) = out.unpacker();
        let arrival = unpacker.open(auth, &env.cluster, env.now, datagram);
        match arrival {
            None => out.count(Counter::PacketUnauthenticated),
            Some(it) if it.is_repeat() => out.count(Counter::RepeatedDatagrams),
            Some(_) => {}
        }
        let may_be_recorded = |it: &Arrival| {
            it.is_repeat() || (!it.is_new() && !it.from.is_guest() && datagram.is_repair())
        };
        if arrival.as_ref().is_some_and(may_be_recorded) && self.core.is_pressed() {
            self.out().count(Counter::PacketQueueFull);
            return None;
        }
        arrival
    }

    /// The packet in a frame, unless the frame needs nothing more.
    fn take_frame<'a>(&mut self, arrival: &Arrival, frame: &'a [u8]) -> Option<UnhashedPacket<'a>> {
        match self.out().unpacker().0.take(arrival, frame) {
            Taken::Packet(packet) => return Some(packet),
            Taken::Joined(whole) => self.take_packet(whole),
            Taken::Counted(outcome) => self.out().count(outcome),
        }
        None
    }

    /// Takes a packet of an authentic datagram of `from`. That vouches for a message, but not for a shred.
    fn take_from(&mut self, from: ValidatorIndex, packet: Packet) {
        match packet.body {
            Body::Message(_) => self.take_opened(ControlFlow::Continue(from), packet),
            _ => self.take_packet(packet),
        }
    }

    /// Takes a shred.
    pub(super) fn take_packet(&mut self, packet: Packet) {
        let opened = self.open(&packet);
        self.take_opened(opened, packet);
    }

    fn take_opened(&mut self, opened: ControlFlow<Outcome, ValidatorIndex>, packet: Packet) {
        let outcome = match opened {
            ControlFlow::Break(outcome) => outcome,
            ControlFlow::Continue(from) if from.is_guest() && !self.is_supply(from, &packet) => {
                self.refer(Referral::Guest, Handover { from, packet, is_counted: true })
            }
            ControlFlow::Continue(from) if !from.is_guest() && packet.body.flow() == Flow::Feed => {
                Err(DropReason::GuestRefused)
            }
            ControlFlow::Continue(from) => {
                self.handle_if_opened(Handover { from, packet, is_counted: true })
            }
        };
        self.finish_packet(outcome);
    }

    /// Whether a guest's packet is a shred that an upstream feeds or answers (F2).
    fn is_supply(&mut self, from: ValidatorIndex, packet: &Packet) -> bool {
        matches!(packet.body, Body::Shred(Route::Feed | Route::Repair, _))
            && self.out().is_upstream(from)
    }

    /// Counts a packet's outcome, and handles again the earlier packets that it has set free.
    fn finish_packet(&mut self, outcome: Outcome) {
        self.out().count_outcome(outcome);
        self.catch_up();
    }

    pub(super) fn handle_waiting(&mut self, waiting: Waiting) {
        match waiting {
            Waiting::Packet(packet) => self.handle_again(packet),
            Waiting::Rebuilt(set, first_wave_sufficed) => {
                self.relay_rebuilt(&set, first_wave_sufficed)
            }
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

    /// Finds who has sent a shred, unless it has its outcome without that.
    fn open(&mut self, packet: &Packet) -> ControlFlow<Outcome, ValidatorIndex> {
        if let Some(outcome) = self.handle_unhashed(&UnhashedPacket::of(packet)) {
            return ControlFlow::Break(outcome);
        }
        let (env, out) = self.core.port();
        let from = out.authenticator().open_shred(&env.cluster, env.now, packet);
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
