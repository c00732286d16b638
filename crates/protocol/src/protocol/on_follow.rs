//! The calls for followers and their upstreams, and what is let in from a guest.

use std::net::SocketAddr;
use std::sync::Arc;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::counters::Counter;
use kestrel_link::rate_limiter::Rate;
use kestrel_link::time::Time;
use kestrel_link::wire::greeting::Greeting;
use kestrel_link::wire::message::Flow;
use kestrel_link::wire::message::{Message, Request};
use kestrel_link::wire::packet::{Body, Route};
use kestrel_shred::{CodedSet, PublicKey, Shred, Slot};

use crate::protocol::Protocol;
use kestrel_follow::{FeedPolicy, FeedStatus};

impl Protocol {
    /// Names an upstream, through which the node follows whenever no running epoch lists it, or it hears from
    /// no other member. It is also asked for any block that the members do not send. If `pinned` is given, only that key is accepted. Returns the upstream's number,
    /// which counts from 0.
    pub fn add_upstream(&mut self, now: Time, pinned: Option<PublicKey>) -> usize {
        self.advance_to(now);
        self.following.upstreams.add(&self.env, &mut self.out, pinned)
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
        let is_needed = self.out.is_following()
            || self.following.upstreams.is_trusted(number)
            || self.fetcher.search().sought(now).upstreams;
        is_needed && self.following.upstreams.is_silent(now, number)
    }

    /// Says whom this node feeds. Any followers that it has must greet it again.
    pub fn set_feed_policy(&mut self, policy: FeedPolicy) {
        self.following.set_policy(&self.env, policy);
    }

    /// Declares the capacity of this node's link for the times when no running epoch lists the node.
    pub fn declare_link(&mut self, mbit: u32) {
        self.env.unlisted_link_mbit = mbit;
        self.env.update_link_rate();
    }

    /// The Mbit/s that full blocks would take with every feed in use, and those that the link has, if
    /// that is less. A member's own blocks are included, as if it led every slot.
    pub fn feeds_exceed_link(&self) -> Option<(u64, u64)> {
        let needed = self.following.leases.most_traffic(&self.env)?;
        let mbit = |rate: Rate| rate.0 / Rate::mbit(1).0;
        (needed > self.env.link_rate).then(|| (mbit(needed), mbit(self.env.link_rate)))
    }

    /// Whose feed this node has, and whom it feeds.
    pub fn feed_status(&self) -> FeedStatus {
        self.following.status(&self.env, &self.out)
    }

    /// Takes a datagram that [`Greeting::parse`] has accepted, with its source address.
    pub fn receive_greeting(&mut self, now: Time, from: SocketAddr, greeting: Greeting) {
        self.advance_to(now);
        let outcome = self.following.handle_greeting(&self.env, &mut self.out, from, greeting);
        self.out.count(outcome.map_or_else(Counter::from, |()| Counter::PacketGreeting));
    }

    /// Notes where a datagram that is no greeting came from. A node that can get a block from nobody that
    /// it knows of greets such addresses (T5). One datagram of each batch is enough.
    pub fn note_source_address(&mut self, address: SocketAddr) {
        self.following.note_caller(&self.env, &self.out, address);
    }

    /// The slot of a block that the client has named or the store needs, if no peer has sent it for 10 s.
    pub fn unserved_slot(&self, now: Time) -> Option<Slot> {
        self.fetcher.search().unserved(now)
    }

    /// The next greeting to send, and where to. Drain these along with
    /// [`poll_transmit`](Self::poll_transmit), and send them first.
    pub fn poll_greeting(&mut self) -> Option<(SocketAddr, Greeting)> {
        self.out.next_greeting()
    }

    /// Where a guest is; `None` if `peer` is not a guest, or no longer.
    pub fn guest_address(&self, peer: ValidatorIndex) -> Option<SocketAddr> {
        peer.is_guest().then(|| self.out.guests().get(peer)).flatten().map(|guest| guest.address)
    }

    /// Whether `from` has any business sending `body`. A guest has no say in routing, since nothing that
    /// only members send each other is taken from it (F2).
    pub(super) fn may_send(&self, from: ValidatorIndex, body: &Body) -> bool {
        let (leases, upstreams) = (&self.following.leases, &self.following.upstreams);
        match body.flow() {
            Flow::Feed => upstreams.has(from),
            _ if !from.is_guest() => true,
            Flow::AmongMembers => false,
            Flow::Request => leases.has(from) || (upstreams.has(from) && asks_for_status(body)),
            Flow::Answer if upstreams.has(from) || self.following.greeter.has(from) => true,
            Flow::Answer => leases.has(from) && tells_clock(body),
            Flow::Evidence => leases.has(from) || upstreams.has(from),
        }
    }

    /// Whether this node gets the block of `slot` from a feed, and so has nothing to tell its leader.
    pub(super) fn is_fed(&self, slot: Slot) -> bool {
        self.out.is_following()
            && self.env.me.is_none_or(|me| self.env.cluster.epoch(slot).member(me).is_none())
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
            upstreams.reception.note_fed(&self.env, header, shred.index());
        }
        if is_useful {
            let other = (!is_from_feeder).then_some(from);
            upstreams.note_useful(&self.env, &mut self.out, header.slot, other);
        }
    }

    /// Pushes a set that has just been signed or rebuilt to the followers, unless it is old (F4). A client
    /// that only names decided blocks opens no slots, so what its node was pushed counts as new too.
    pub(super) fn feed(&mut self, coded: &Arc<CodedSet>) {
        let (env, header) = (&self.env, coded.header());
        let was_pushed = || {
            let set = self.ingest.assembly.find(header.slot, Some(header.number), header.id());
            set.is_some_and(|set| !set.repaired)
        };
        if !self.out.fed.is_empty()
            && (env.schedule().live(header.slot).contains(&env.now) || was_pushed())
        {
            self.following.leases.push(env, &mut self.out, coded);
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
