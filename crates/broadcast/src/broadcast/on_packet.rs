//! The way of a packet: authenticate the hop, verify the shred, relay it, and add it to its set.
//!
//! Most packets bring a bare shred, or a shred of a set that is already rebuilt, and take a short way
//! that hashes nothing (`handle_unhashed`). Messages go on to `on_message`.

use std::collections::BTreeSet;
use std::hint::black_box;
use std::ops::{ControlFlow, RangeInclusive};
use std::sync::Arc;

use kestrel_link::Link;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::counters::Counter;
use kestrel_link::io::env::Env;
use kestrel_link::io::outcome::{Accepted, DropReason};
use kestrel_link::wire::message::{Flow, Message};
use kestrel_link::wire::packet::{
    Batch, Body, MAX_DATAGRAM_BYTES, Packet, Route, UnhashedBarePacket, UnhashedPacket,
};
use kestrel_plane::router::{Notice, UnknownMap};
use kestrel_plane::{BareOutcome, InsertOutcome};
use kestrel_shred::{CodedSet, Shred, SignedHeader, Slot, Unhashed, VerifiedShred};

use crate::broadcast::Broadcast;
use crate::fetch::MAX_VERSIONS;
use crate::ingest::Standing;
use crate::ingest::parked::{Awaited, Waiting};
use crate::ingest::plane_seam::Closed;
use crate::ingest::unopened::Kept;
use crate::output::Output;
use crate::serve::TREES_REACH_ALL;

type Outcome = Result<Accepted, DropReason>;

impl Broadcast {
    /// Takes datagrams from the network. The more at once, the less each costs.
    pub fn receive_datagrams(&mut self, link: &mut Link, datagrams: &[&[u8]]) {
        // Another core may have read them. Touching all their headers first lets the cache misses overlap.
        black_box(datagrams.iter().flat_map(|it| it.first()).fold(0, |all, byte| all ^ byte));
        let mut batch = Batch::new();
        for datagram in datagrams {
            let parsed = UnhashedPacket::parse(datagram);
            let is_repair =
                matches!(parsed, Ok(UnhashedPacket::Shred { route: Route::Repair, .. }));
            link.out.gauge.note_received(datagram.len(), is_repair);
            match parsed.map(|it| (self.handle_unhashed(link, &it), it)) {
                Ok((Some(outcome), _)) => self.finish_packet(link, outcome),
                Ok((None, unhashed)) => batch.push(unhashed),
                Err(why) => link.out.count(why.into()),
            }
            if batch.is_full() {
                self.receive_batch(link, &mut batch);
            }
        }
        self.receive_batch(link, &mut batch);
        self.ingest.settle();
        self.send_runs(link);
    }

    fn receive_batch(&mut self, link: &mut Link, batch: &mut Batch<UnhashedPacket>) {
        if !batch.is_empty() {
            UnhashedPacket::finish_each(batch).for_each(|packet| self.take_packet(link, packet));
            batch.clear();
        }
    }

    /// Takes one packet that has already been parsed. It goes the same way as its datagram would.
    pub fn receive(&mut self, link: &mut Link, packet: Packet) {
        let is_repair = matches!(packet.body, Body::Shred(Route::Repair, _));
        link.out.gauge.note_received(packet.wire_len(), is_repair);
        self.take_packet(link, packet);
        self.ingest.settle();
    }

    /// Takes a packet [from a guest](Output::FromGuest) that has the right to send it.
    pub fn offer(
        &mut self,
        link: &mut Link,
        from: ValidatorIndex,
        packet: Packet,
        is_upstream: bool,
    ) {
        // Followers are many, and would crowd out the members' waiting shreds.
        let outcome = match !is_upstream && self.awaited_opening(&link.env, &packet.body).is_some()
        {
            true if is_evidence(&packet.body) => self.handle_authentic(link, from, packet),
            true => Err(DropReason::GuestRefused),
            false => self.handle_or_keep(link, from, packet),
        };
        self.finish_packet(link, outcome);
        self.ingest.settle();
    }

    pub(super) fn take_packet(&mut self, link: &mut Link, packet: Packet) {
        let outcome = match self.open(link, &packet) {
            ControlFlow::Break(outcome) => outcome,
            ControlFlow::Continue(from) if from.is_guest() => {
                self.outputs.push_back(Output::FromGuest(from, packet));
                Ok(Accepted::PassedUp)
            }
            ControlFlow::Continue(_) if packet.body.flow() == Flow::Feed => {
                Err(DropReason::GuestRefused)
            }
            ControlFlow::Continue(from) => self.handle_or_keep(link, from, packet),
        };
        self.finish_packet(link, outcome);
    }

    /// Counts a packet's outcome, and handles again the earlier packets that it has set free.
    ///
    /// The loop ends, because a packet comes back at most once for each of three reasons: its set
    /// can take it now, its relay map has come, or its set has failed and it must be vetted.
    fn finish_packet(&mut self, link: &mut Link, outcome: Outcome) {
        link.out.count_outcome(outcome);
        self.handle_packets_again(link);
    }

    pub(super) fn handle_packets_again(&mut self, link: &mut Link) {
        while let Some(waiting) = self.ingest.next_to_handle_again() {
            match waiting {
                Waiting::Packet(packet) => self.handle_again(link, packet),
                Waiting::Unvetted(shreds) => {
                    for bare in shreds.iter() {
                        if self.handle_unhashed(link, &UnhashedPacket::Bare(bare)).is_none() {
                            self.handle_again(link, bare.to_packet());
                        }
                    }
                }
            }
        }
    }

    fn handle_again(&mut self, link: &mut Link, packet: Packet) {
        // Nothing that waits in this way is taken from a guest.
        if let ControlFlow::Continue(from) = self.open(link, &packet)
            && !from.is_guest()
        {
            _ = self.handle_or_keep(link, from, packet);
        }
    }

    /// Finds who has sent a packet, unless it has its outcome without that.
    fn open(&mut self, link: &mut Link, packet: &Packet) -> ControlFlow<Outcome, ValidatorIndex> {
        if let Some(outcome) = self.handle_unhashed(link, &UnhashedPacket::of(packet)) {
            return ControlFlow::Break(outcome);
        }
        let from = link.authenticator().open(&link.env.cluster, link.env.now, packet);
        from.map_or(ControlFlow::Break(Err(DropReason::Unauthenticated)), ControlFlow::Continue)
    }

    /// The slot for whose opening a packet must wait. Evidence waits only to learn who leads a slot above the floor.
    fn awaited_opening(&self, env: &Env, body: &Body) -> Option<Slot> {
        let is_settled = |slot| env.signer(slot).is_ok() || self.held.is_forgotten(slot);
        broadcast_slot(body)
            .filter(|&it| env.awaits_opening(it) && !(is_evidence(body) && is_settled(it)))
    }

    /// Handles an authentic packet, or keeps it until its slot is opened (S2). That may never happen, so what it has
    /// of evidence counts at once.
    fn handle_or_keep(&mut self, link: &mut Link, from: ValidatorIndex, packet: Packet) -> Outcome {
        let Some(slot) = self.awaited_opening(&link.env, &packet.body) else {
            return self.handle_authentic(link, from, packet);
        };
        if self.ingest.unopened.keep(&link.env, from, slot, packet.clone()) {
            link.out.count(Counter::UnopenedPacketsDropped);
        }
        let is_covered = |shred: &Shred| {
            self.fetcher.trust(shred.signed_header().id()).is_named()
                || self.ingest.assembly.header_of(shred).is_some()
        };
        match &packet.body {
            Body::Shred(route, shred) if *route == Route::Evidence || is_covered(shred) => {
                self.handle_authentic(link, from, packet)
            }
            Body::Shred(_, shred) => {
                self.handle_untaken(link, from, shred);
                Ok(Accepted::Unopened)
            }
            _ => Ok(Accepted::Unopened),
        }
    }

    /// Handles the packets that no longer have to wait for their slots to be opened (S2). It looks only at
    /// `slots`, since a member can fill the room with packets of slots that never come.
    pub(super) fn release_unopened(&mut self, link: &mut Link, slots: RangeInclusive<Slot>) {
        let packets = self.ingest.unopened.release(slots, |slot| {
            link.out.count(Counter::UnopenedSlotChecks);
            !link.env.awaits_opening(slot)
        });
        self.handle_kept(link, packets);
    }

    /// Uses the waiting shreds of the sets that an id from the client has just covered. An engine may
    /// finalize a block without ever opening its slot. A shred that fails now would fail in every later
    /// round too, so it is not tried again while its set stays covered.
    pub(super) fn use_covered_sets(&mut self, link: &mut Link) {
        let sets = self.fetcher.take_newly_named();
        for slot in BTreeSet::from_iter(sets.iter().map(|set| set.slot())) {
            let packets = self.ingest.unopened.copy_sets(slot, |set| {
                link.out.count(Counter::UnopenedSlotChecks);
                sets.contains(&set)
            });
            self.handle_kept(link, packets);
        }
    }

    fn handle_kept(&mut self, link: &mut Link, packets: Vec<Kept>) {
        for (from, packet) in packets {
            if self.handle_unhashed(link, &UnhashedPacket::of(&packet)).is_none() {
                _ = self.handle_authentic(link, from, packet);
            }
            self.handle_packets_again(link);
        }
        self.ingest.settle();
    }

    fn handle_authentic(
        &mut self,
        link: &mut Link,
        from: ValidatorIndex,
        packet: Packet,
    ) -> Outcome {
        match &packet.body {
            Body::Message(bytes) => self.handle_message(link, from, bytes),
            Body::Shred(Route::Evidence, half) => {
                self.handle_evidence(link, from, half.clone()).map(|()| Accepted::Evidence)
            }
            Body::Shred(route, shred) => self.handle_whole(link, from, *route, shred, &packet),
            Body::Bare(map, shred) => {
                self.router();
                let (Link { env, out, .. }, Self { ingest, router, .. }) = (&mut *link, &mut *self);
                let bare = UnhashedBarePacket::new(&packet, *map, shred);
                let inserted =
                    ingest.insert_authentic(env, out, &mut **router, from, &bare, &packet)?;
                inserted.map_or(Ok(Accepted::ShredParked), |outcome| self.act_on(link, outcome))
            }
        }
    }

    /// Deals with a packet without hashing or authenticating it, if that can do no harm (I7).
    fn handle_unhashed(&mut self, link: &mut Link, packet: &UnhashedPacket) -> Option<Outcome> {
        match packet {
            UnhashedPacket::Bare(bare) => {
                match self.ingest.insert_unvetted(&link.env, &mut link.out, bare) {
                    BareOutcome::Inserted(outcome) => Some(self.act_on(link, outcome)),
                    BareOutcome::Parked => Some(Ok(Accepted::ShredParked)),
                    BareOutcome::MustBeVetted => None,
                }
            }
            UnhashedPacket::Shred { route, shred, .. } => {
                let is_spare = self.is_spare(link, *route, shred);
                if is_spare && *route == Route::Push {
                    self.partners.statuses.note_push(MAX_DATAGRAM_BYTES);
                }
                is_spare.then_some(Err(DropReason::ShredSpare))
            }
            UnhashedPacket::Message { .. } => None,
        }
    }

    /// Whether a whole shred claims a known set that has no use for it, and is owed to nobody.
    fn is_spare(&mut self, link: &Link, route: Route, shred: &Unhashed) -> bool {
        let (env, (slot, ..)) = (&link.env, shred.place());
        let Some((header, is_direct)) = self.ingest.sets.note_if_useless(route, shred) else {
            return false;
        };
        if route == Route::DIRECT {
            return is_direct;
        }
        // Whoever gives the tail has the block, even if the shred is of no use.
        if route == Route::Repair && header.last && self.fetcher.asks_for_tail(slot) {
            return false;
        }
        // A follower counts every authentic shred of its feed, to know how many are lost.
        !matches!(route, Route::Evidence | Route::Feed)
            && !self.router().may_owe(env, route, shred.place())
    }

    fn handle_whole(
        &mut self,
        link: &mut Link,
        from: ValidatorIndex,
        route: Route,
        shred: &Shred,
        packet: &Packet,
    ) -> Outcome {
        let header = shred.signed_header();
        if route == Route::Repair && !self.fetcher.expects(header) {
            self.handle_untaken(link, from, shred);
            return Err(DropReason::ShredSpare);
        }
        let is_tail = route == Route::Repair && !self.fetcher.is_fetching(header);
        if is_tail && self.ingest.assembly.header_of(shred).is_some() {
            if self.fetcher.got_known_tail(&link.env, from, header.slot) {
                // Peers give a tail only once their trees have been silent for this long.
                let reached_by = link.env.now - TREES_REACH_ALL;
                self.ingest.assembly.note_reached_peers(reached_by, header.slot);
            }
            return Err(DropReason::ShredSpare);
        }
        if self.ingest.park_for_header_check(&link.env, from, header.id(), packet) {
            return Ok(Accepted::ShredParked);
        }
        // A packet that has gone with a job is counted when it comes back.
        let admitted = self.admit(link, from, route, shred, packet);
        if !matches!(admitted, Ok(_) | Err(DropReason::BadSignature)) {
            self.pass_up_untaken(&link.env, from, shred);
        }
        let Some(verified) = admitted? else {
            return Ok(Accepted::PassedUp);
        };
        self.relay_if_owed(link, from, route, packet, &verified);
        let outcome = self.ingest.sets.insert_whole(&link.env, &mut link.out, route, verified);
        if matches!(outcome, InsertOutcome::Rebuilding) && !from.is_guest() {
            self.ingest.park(&link.env, Awaited::Set(header.id()), from, packet);
        }
        let is_useful = outcome.is_useful();
        if link.out.is_following() {
            self.outputs.push_back(Output::Received {
                from,
                route,
                shred: shred.clone(),
                is_useful,
            });
        }
        if is_useful {
            link.out.note_heard(&link.env, from, link.env.now);
        }
        if route == Route::Push && is_useful {
            self.partners.note_push(link.env.now, from, packet.wire_len());
        }
        if route == Route::Repair && is_useful {
            self.fetcher.got_shred(&link.env, &link.out, from, header);
            return self.act_on(link, outcome).map(|_| Accepted::ShredRepaired);
        }
        self.act_on(link, outcome)
    }

    /// Relays the whole shred in `packet`, or parks it until its map is known.
    fn relay_if_owed(
        &mut self,
        link: &mut Link,
        from: ValidatorIndex,
        route: Route,
        packet: &Packet,
        shred: &VerifiedShred,
    ) {
        let header = shred.signed_header();
        if link.env.signer(header.slot) != Ok(header.signer) {
            return;
        } else if route == Route::DIRECT && from == link.env.cluster.leader(header.slot) {
            return self.ingest.sets.note_direct(shred);
        } else if matches!(route, Route::Head(_) | Route::FIRST_WAVE) {
            self.relay_maps.stripes.note_wave(&link.env, header.slot);
        }
        match self.router().relay(&link.env, &mut link.out, (from, route), shred) {
            Ok(notice) => self.hear_router(link, notice),
            Err(UnknownMap(id)) => {
                link.out.count(Counter::UnknownMapShreds);
                self.ingest.park(&link.env, Awaited::RelayMap(header.slot, id), from, packet);
            }
        }
    }

    fn hear_router(&mut self, link: &mut Link, notice: Option<Notice>) {
        if let Some(notice) = notice {
            self.relay_maps.hear(&link.env, &mut link.out, notice);
        }
    }

    pub(super) fn act_on(&mut self, link: &mut Link, outcome: InsertOutcome) -> Outcome {
        let is_useful = outcome.is_useful();
        self.hear_plane(link);
        match outcome {
            InsertOutcome::Enough(rebuild) => self.rebuild(link, rebuild),
            InsertOutcome::Recheck(unvetted) => self.ingest.recheck(link.env.now, unvetted),
            _ => {}
        }
        if is_useful { Ok(Accepted::ShredNew) } else { Err(DropReason::ShredSpare) }
    }

    fn hear_plane(&mut self, link: &mut Link) {
        while let Some(closed) = self.ingest.next_closed() {
            match closed {
                Closed::Rebuilt(coded, garblers) => {
                    let purged = self.ingest.ban(link.env.now, garblers);
                    self.handle_rebuilt(link, &coded);
                    for set in purged {
                        let outcome = self.ingest.sets.try_again(&link.env, &mut link.out, set);
                        _ = self.act_on(link, outcome);
                    }
                }
                Closed::Invalid(header) => self.handle_invalid(link, &header),
            }
        }
    }

    fn handle_rebuilt(&mut self, link: &mut Link, coded: &Arc<CodedSet>) {
        link.out.count(Counter::RebuiltSets);
        if !is_fed(link, coded.header().slot) {
            self.relay_and_acknowledge(link, coded);
        }
        self.fetcher.got_set(&link.env, coded.header());
        self.give_out(coded.clone());
    }

    fn relay_and_acknowledge(&mut self, link: &mut Link, coded: &Arc<CodedSet>) {
        let header = coded.header();
        let set = self.ingest.assembly.find(header.slot, Some(header.number), header.id());
        let is_direct = set.is_some_and(|set| set.is_direct);
        // A set that had to be repaired is too late to be of use to the leaves.
        if let Some(arrived) = set.filter(|set| !is_direct && !set.repaired).map(|set| set.arrived)
        {
            if link.env.cluster.settings().relay_rebuilt {
                let sufficed = arrived.count() >= header.shape.data();
                let notice = self.router().relay_rebuilt(&link.env, &mut link.out, coded, sufficed);
                self.hear_router(link, notice);
            }
            self.relay_maps.stripes.note_rebuilt(&link.env, header, &arrived);
        }
        let env = &link.env;
        self.partners.pushes.keep(env, coded);
        if let Some(trees) = self.relay_maps.first_wave(env, header.slot).cloned() {
            self.relay_maps.record.note_first_wave(env, &trees);
        } else if is_direct && !env.cluster.uses_stripes() {
            self.note_direct_wave(link, header.slot);
        }
    }

    /// Gives a whole set to the layer above, followed at once by any block that the set completes.
    pub(super) fn give_out(&mut self, coded: Arc<CodedSet>) {
        let slot = coded.header().slot;
        self.outputs.push_back(Output::Set(coded));
        self.outputs.extend(self.ingest.assembly.unclaimed(slot).map(Output::Whole));
    }

    /// Tells the layer above of a set that is about to enter memory.
    pub(super) fn tell_set_seen(&mut self, shred: &Shred) {
        let (header, assembly) = (shred.signed_header(), &self.ingest.assembly);
        let number = header.number.checked_sub(1);
        let before = number.and_then(|it| assembly.find(header.slot, Some(it), header.previous));
        let is_tied = before.is_some_and(|set| set.header.signer == header.signer)
            && assembly.conflict(header).is_none();
        self.outputs.push_back(Output::SetSeen { shred: shred.clone(), is_tied });
    }

    fn handle_invalid(&mut self, link: &Link, header: &SignedHeader) {
        self.fetcher.got_set(&link.env, header);
        // A set that only an id vouches for says nothing about the slot's leader.
        if link.env.signer(header.slot) == Ok(header.signer) {
            self.outputs.push_back(Output::Invalid(header.slot));
        }
    }

    /// Verifies a whole shred, and lets its set in if the set is new (I2). Returns `None` if the check of its
    /// signature has been handed out.
    fn admit(
        &mut self,
        link: &mut Link,
        from: ValidatorIndex,
        route: Route,
        shred: &Shred,
        packet: &Packet,
    ) -> Result<Option<VerifiedShred>, DropReason> {
        if let Some(known) = self.ingest.sets.header_of(shred) {
            return Ok(Some(known.admit(shred.clone()).expect("it was found by its set id")));
        }
        let header = shred.signed_header();
        let (slot, trust) = (header.slot, self.fetcher.trust(header.id()));
        // A set that does not count can still convict its signer, so look for a conflict first.
        let has_rival = self.look_for_conflict(link, from, &shred.clone().into());
        if !trust.is_named() && link.env.now < link.env.schedule().live(slot).start {
            return Err(DropReason::Early);
        } else if !trust.admits(&link.env, header) {
            return Err(link.env.signer(slot).err().unwrap_or(DropReason::NotLeader));
        }
        let versions = self.ingest.assembly.versions(slot, header.number);
        let is_fetched = self.fetcher.is_fetching(header) && versions < MAX_VERSIONS;
        let is_expected = trust.is_named() || is_fetched || self.fetcher.needs(header, versions);
        let standing = Standing {
            is_within_rule: trust.is_within_rule(&link.env, header),
            is_expected,
            is_slot_stored: self.held.is_forgotten(slot)
                || self.held.has_one_by(slot, header.signer),
            has_rival,
        };
        self.ingest.check_new_set(&link.env, header, standing)?;
        let Some(verified) = self.check_header(link, from, route, header, packet)? else {
            return Ok(None);
        };
        if !trust.is_named() {
            self.ingest.ration_gaps(&link.env, slot)?;
        }

        self.tell_set_seen(shred);
        if !route.is_repair() {
            self.note_block_begun(link, slot, false);
        }
        link.env.expect_blocks();
        if !is_fed(link, slot) && !route.is_repair() {
            self.feedback.judge.set_seen(&link.env, slot);
            self.feedback.service.note_set(link.env.now, slot);
            self.partners.statuses.note_set(link.env.now);
            self.leader.turns.note_set(link.env.now, header);
        }
        self.ingest.release(Awaited::Set(header.id()));
        Ok(Some(verified.admit(shred.clone()).expect("the header is the shred's own")))
    }
}

fn is_evidence(body: &Body) -> bool {
    matches!(body, Body::Shred(Route::Evidence, _))
}

/// The slot of a shred or a relay map that came without being asked for.
fn broadcast_slot(body: &Body) -> Option<Slot> {
    match body {
        Body::Shred(Route::Repair, _) => None,
        Body::Shred(_, shred) => Some(shred.signed_header().slot),
        Body::Bare(_, shred) => Some(shred.place().slot),
        Body::Message(bytes) => Message::relay_map_slot(bytes),
    }
}

/// Whether this node gets the block of `slot` from a feed, and so has nothing to tell its leader.
fn is_fed(link: &Link, slot: Slot) -> bool {
    link.out.is_following()
        && link.env.me.is_none_or(|me| link.env.cluster.epoch(slot).member(me).is_none())
}
