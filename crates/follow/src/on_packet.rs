//! The calls for followers and their upstreams, and what is let in from a guest.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use kestrel_broadcast::{Broadcast, Received};
use kestrel_link::Link;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::counters::Counter;
use kestrel_link::io::outcome::DropReason;
use kestrel_link::rate_limiter::Rate;
use kestrel_link::time::Time;
use kestrel_link::wire::greeting::Greeting;
use kestrel_link::wire::message::{Flow, Message, Request};
use kestrel_link::wire::packet::{Body, Packet, Route};
use kestrel_shred::{CodedSet, PublicKey, Slot};

use crate::Follow;
use crate::reception::Source;

impl Follow {
    /// Names an upstream, through which the node follows whenever no running epoch lists it, or it hears from no other
    /// member.
    pub fn add_upstream(&mut self, link: &mut Link, pinned: Option<PublicKey>) -> usize {
        self.upstreams.add(&link.env, &mut link.out, pinned)
    }

    ///
    /// Returns whether it was trusted.
    pub fn remove_upstream(&mut self, link: &mut Link, number: usize) -> bool {
        let was_trusted = self.upstreams.is_trusted(number);
        if was_trusted {
            self.trust.forget_requests();
        }
        self.upstreams.remove(&link.env, &mut link.out, number);
        was_trusted
    }

    /// Gives the addresses to which an upstream's name resolves.
    pub fn locate_upstream(&mut self, now: Time, number: usize, addresses: Vec<SocketAddr>) {
        self.upstreams.locate(now, number, addresses);
    }

    /// Gives the addresses at which upstreams see this node, as far as they are known.
    pub fn locate_self(&mut self, addresses: Vec<SocketAddr>) {
        self.greeter.own_addresses = addresses;
    }

    /// Whether the node needs this upstream and has no answer from it, so that its name should be resolved again.
    pub fn misses_upstream(
        &self,
        link: &Link,
        broadcast: &Broadcast,
        now: Time,
        number: usize,
    ) -> bool {
        let is_needed = link.out.is_following()
            || self.upstreams.is_trusted(number)
            || broadcast.fetcher.search().sought(now).upstreams;
        is_needed && self.upstreams.is_silent(now, number)
    }

    /// The Mbit/s that full blocks would take with every feed in use, and those that the link has, if that is less.
    pub fn feeds_exceed_link(&self, link: &Link) -> Option<(u64, u64)> {
        let needed = self.leases.most_traffic(&link.env)?;
        let mbit = |rate: Rate| rate.0 / Rate::mbit(1).0;
        (needed > link.env.link_rate).then(|| (mbit(needed), mbit(link.env.link_rate)))
    }

    /// Takes a datagram that [`Greeting::parse`] has accepted, with its source address.
    pub fn receive_greeting(
        &mut self,
        link: &mut Link,
        ends: (SocketAddr, Option<IpAddr>),
        greeting: Greeting,
    ) {
        let outcome = self.handle_greeting(&link.env, &mut link.out, ends, greeting);
        link.out.count(outcome.map_or_else(Counter::from, |()| Counter::PacketGreeting));
    }

    pub fn handle_guest(
        &mut self,
        link: &mut Link,
        broadcast: &mut Broadcast,
        from: ValidatorIndex,
        packet: Packet,
    ) {
        if !self.may_send(from, &packet.body) {
            return link.out.count(DropReason::GuestRefused.into());
        }
        let is_upstream = self.upstreams.has(from);
        link.out.count_many(Counter::FollowerPackets, (!is_upstream).into());
        broadcast.offer(link, from, packet, is_upstream);
    }

    /// Whether `from` has any business sending `body`. A guest has no say in routing, since nothing that
    /// only members send each other is taken from it (F2).
    fn may_send(&self, from: ValidatorIndex, body: &Body) -> bool {
        let (leases, upstreams) = (&self.leases, &self.upstreams);
        match body.flow() {
            Flow::Feed => upstreams.has(from),
            Flow::AmongMembers => false,
            Flow::Request => leases.has(from) || (upstreams.has(from) && asks_for_status(body)),
            Flow::Answer if upstreams.has(from) || self.greeter.has(from) => true,
            Flow::Answer => leases.has(from) && tells_clock(body),
            Flow::Evidence => leases.has(from) || upstreams.has(from),
        }
    }

    /// Notes verified whole shreds at a follower.
    pub fn note_reception(&mut self, link: &mut Link, broadcast: &Broadcast, received: &Received) {
        let (upstreams, &Received { from, route, set, indices, useful }) =
            (&mut self.upstreams, received);
        let Some(is_from_feeder) = upstreams.feeder().map(|feeder| feeder == from) else { return };
        if is_from_feeder && route == Route::Feed {
            upstreams.reception.note_fed(&link.env, (set.slot, set.number), indices);
        }
        // A feeder is not judged by a block whose feed this node has itself dropped.
        if useful > 0 && broadcast.ingest.feed_dropped_at(set.slot).is_none() {
            let source = match route {
                _ if !is_from_feeder => Source::Other(from),
                Route::Feed => Source::Feed,
                _ => Source::RepairByFeeder(from),
            };
            upstreams.note_useful(&link.env, &mut link.out, set.slot, (source, useful as u32));
        }
    }

    /// Pushes a set that has just been signed or rebuilt to the followers, unless it is old (F4). A client
    /// that only names decided blocks opens no slots, so what its node was pushed counts as new too.
    pub fn feed(&mut self, link: &mut Link, broadcast: &Broadcast, coded: &Arc<CodedSet>) {
        let (env, header) = (&link.env, coded.header());
        let was_pushed = || {
            let set = broadcast.ingest.assembly.find(header.slot, Some(header.number), header.id());
            set.is_some_and(|set| !set.repaired)
        };
        if !link.out.fed.is_empty()
            && (env.schedule().live(header.slot).contains(&env.now) || was_pushed())
        {
            self.leases.push(env, &mut link.out, coded);
        }
    }

    /// Takes a message from a follower or an upstream.
    pub fn handle_message(
        &mut self,
        link: &mut Link,
        broadcast: &mut Broadcast,
        from: ValidatorIndex,
        message: Message,
    ) -> Result<(), DropReason> {
        let (env, out) = (&link.env, &mut link.out);
        match message {
            Message::Follow(nonce, follow) => {
                self.handle_follow(env, out, from, (nonce, follow))?;
                link.tell_a_move(from, nonce);
            }
            Message::Moved(_, key, address) if self.upstreams.has(from) => {
                link.note_told_move(&key, address)?;
            }
            Message::Offer(nonce, offer) => {
                let feeder = self.upstreams.feeder();
                self.upstreams.handle_offer(env, out, from, (nonce, offer))?;
                if self.upstreams.feeder() != feeder {
                    // What the old feed has not brought is due for repair now (F6).
                    broadcast.fetcher.schedule_round(env.now);
                }
            }
            Message::Trace(nonce, trace) => {
                self.leases.admit_trace(env.now, from)?;
                self.upstreams.handle_trace(env, out, &self.secrets, (nonce, trace));
            }
            Message::Decided(nonce, decided) => self.handle_decided(link, from, nonce, decided)?,
            Message::AskEpoch(nonce, ask) => self.tell_epoch(link, from, nonce, ask)?,
            Message::EpochPart(nonce, part) => self.handle_epoch_part(link, from, nonce, part)?,
            _ => return Err(DropReason::Unsolicited),
        }
        Ok(())
    }

    /// Notes that the node has completed a block of `slot`, by which its feeder is judged.
    pub fn note_block(&mut self, link: &mut Link, slot: Slot) {
        self.upstreams.note_block(&link.env, &mut link.out, slot);
    }

    pub fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.trust.forget_peer(peer);
    }

    /// Notes the tip with which a peer has answered a poll that was sent `at` that time.
    pub fn note_tip(&mut self, at: Time, from: ValidatorIndex, tip: Option<Slot>) {
        if from.is_guest() {
            self.upstreams.reception.note_tip(at, from, tip);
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
