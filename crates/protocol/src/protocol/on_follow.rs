//! The calls for followers and their upstreams, and what is let in from a guest.

use std::net::SocketAddr;
use std::sync::Arc;

use kestrel_follow::{FeedPolicy, FeedStatus};
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::counters::Counter;
use kestrel_link::io::outcome::DropReason;
use kestrel_link::rate_limiter::Rate;
use kestrel_link::time::Time;
use kestrel_link::wire::greeting::Greeting;
use kestrel_link::wire::message::{Flow, Message, Request};
use kestrel_link::wire::packet::{Body, Packet, Route};
use kestrel_shred::{CodedSet, PublicKey, Shred, Slot};

use crate::protocol::Protocol;

impl Protocol {
    /// Names an upstream, through which the node follows whenever no running epoch lists it, or it hears from
    /// no other member. It is also asked for any block that the members do not send. If `pinned` is given, only that key is accepted. Returns the upstream's number,
    /// which counts from 0.
    pub fn add_upstream(&mut self, now: Time, pinned: Option<PublicKey>) -> usize {
        self.advance_to(now);
        self.following.upstreams.add(&self.link.env, &mut self.link.out, pinned)
    }

    /// Gives the addresses to which an upstream's name resolves. The first of them to answer is used.
    ///
    /// # Panics
    /// If [`add_upstream`](Self::add_upstream) has not returned `number`.
    pub fn locate_upstream(&mut self, now: Time, number: usize, addresses: Vec<SocketAddr>) {
        self.following.upstreams.locate(now, number, addresses);
    }

    /// Gives the addresses at which upstreams see this node, as far as they are known. Port 0 stands for any, and
    /// the first 8 count. A stranger that copies the node's greetings cannot keep an upstream's traffic from them (F1).
    pub fn locate_self(&mut self, addresses: Vec<SocketAddr>) {
        self.following.greeter.own_addresses = addresses;
    }

    /// Whether the node needs this upstream and has no answer from it, so that its name should be
    /// resolved again.
    ///
    /// # Panics
    /// If [`add_upstream`](Self::add_upstream) has not returned `number`.
    pub fn misses_upstream(&self, now: Time, number: usize) -> bool {
        let is_needed = self.link.out.is_following()
            || self.following.upstreams.is_trusted(number)
            || self.broadcast.fetcher.search().sought(now).upstreams;
        is_needed && self.following.upstreams.is_silent(now, number)
    }

    /// Says whom this node feeds. Any followers that it has must greet it again.
    pub fn set_feed_policy(&mut self, policy: FeedPolicy) {
        self.following.set_policy(&self.link.env, policy);
    }

    /// The Mbit/s that full blocks would take with every feed in use, and those that the link has, if
    /// that is less. A member's own blocks are included, as if it led every slot.
    pub fn feeds_exceed_link(&self) -> Option<(u64, u64)> {
        let needed = self.following.leases.most_traffic(&self.link.env)?;
        let mbit = |rate: Rate| rate.0 / Rate::mbit(1).0;
        (needed > self.link.env.link_rate).then(|| (mbit(needed), mbit(self.link.env.link_rate)))
    }

    /// Whose feed this node has, and whom it feeds.
    pub fn feed_status(&self) -> FeedStatus {
        self.following.status(&self.link.env, &self.link.out)
    }

    /// Takes a datagram that [`Greeting::parse`] has accepted, with its source address.
    pub fn receive_greeting(&mut self, now: Time, from: SocketAddr, greeting: Greeting) {
        self.advance_to(now);
        let outcome =
            self.following.handle_greeting(&self.link.env, &mut self.link.out, from, greeting);
        self.link.out.count(outcome.map_or_else(Counter::from, |()| Counter::PacketGreeting));
    }

    /// Notes where a datagram that is no greeting came from. A node that can get a block from nobody that
    /// it knows of greets such addresses (T5). One datagram of each batch is enough.
    pub fn note_source_address(&mut self, address: SocketAddr) {
        self.following.note_caller(&self.link.env, &self.link.out, address);
    }

    /// The slot of a block that the client has named or the store needs, if no peer has sent it for 10 s.
    pub fn unserved_slot(&self, now: Time) -> Option<Slot> {
        self.broadcast.fetcher.search().unserved(now)
    }

    /// The next greeting to send, and where to. Drain these along with
    /// [`poll_transmit`](Self::poll_transmit), and send them first.
    pub fn poll_greeting(&mut self) -> Option<(SocketAddr, Greeting)> {
        self.link.out.next_greeting()
    }

    /// Where a guest is; `None` if `peer` is not a guest, or no longer.
    pub fn guest_address(&self, peer: ValidatorIndex) -> Option<SocketAddr> {
        peer.is_guest()
            .then(|| self.link.out.guests().get(peer))
            .flatten()
            .map(|guest| guest.address)
    }

    pub(super) fn handle_guest(&mut self, from: ValidatorIndex, packet: Packet) {
        if !self.may_send(from, &packet.body) {
            return self.link.out.count(DropReason::GuestRefused.into());
        }
        let is_upstream = self.following.upstreams.has(from);
        self.link.out.count_many(Counter::FollowerPackets, (!is_upstream).into());
        self.broadcast.offer(&mut self.link, from, packet, is_upstream);
    }

    /// Whether `from` has any business sending `body`. A guest has no say in routing, since nothing that
    /// only members send each other is taken from it (F2).
    fn may_send(&self, from: ValidatorIndex, body: &Body) -> bool {
        let (leases, upstreams) = (&self.following.leases, &self.following.upstreams);
        match body.flow() {
            Flow::Feed => upstreams.has(from),
            Flow::AmongMembers => false,
            Flow::Request => leases.has(from) || (upstreams.has(from) && asks_for_status(body)),
            Flow::Answer if upstreams.has(from) || self.following.greeter.has(from) => true,
            Flow::Answer => leases.has(from) && tells_clock(body),
            Flow::Evidence => leases.has(from) || upstreams.has(from),
        }
    }

    /// Notes a verified whole shred at a follower, and whether its set had a use for it.
    pub(super) fn note_reception(
        &mut self,
        from: ValidatorIndex,
        route: Route,
        shred: &Shred,
        is_useful: bool,
    ) {
        let (upstreams, header) = (&mut self.following.upstreams, shred.signed_header());
        let Some(is_from_feeder) = upstreams.feeder().map(|feeder| feeder == from) else { return };
        if is_from_feeder && route == Route::Feed {
            upstreams.reception.note_fed(&self.link.env, header, shred.index());
        }
        if is_useful {
            let other = (!is_from_feeder).then_some(from);
            upstreams.note_useful(&self.link.env, &mut self.link.out, header.slot, other);
        }
    }

    /// Pushes a set that has just been signed or rebuilt to the followers, unless it is old (F4). A client
    /// that only names decided blocks opens no slots, so what its node was pushed counts as new too.
    pub(super) fn feed(&mut self, coded: &Arc<CodedSet>) {
        let (env, header) = (&self.link.env, coded.header());
        let was_pushed = || {
            let set =
                self.broadcast.ingest.assembly.find(header.slot, Some(header.number), header.id());
            set.is_some_and(|set| !set.repaired)
        };
        if !self.link.out.fed.is_empty()
            && (env.schedule().live(header.slot).contains(&env.now) || was_pushed())
        {
            self.following.leases.push(env, &mut self.link.out, coded);
        }
    }
}

/// A follower may have to send this one answer before it takes its upstream's request (T4).
fn tells_clock(body: &Body) -> bool {
    matches!(body, Body::Message(bytes) if matches!(Message::parse(bytes), Ok(Message::Clock(..))))
}

/// An upstream may send this one request, to get the proofs that only its follower has (E3).
fn asks_for_status(body: &Body) -> bool {
    matches!(body, Body::Message(bytes)
        if matches!(Message::parse(bytes), Ok(Message::Request(_, Request::Status { .. }))))
}
