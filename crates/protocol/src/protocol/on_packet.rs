//! The way of a packet: authenticate the hop, verify the shred, relay it, and add it to its set.
//!
//! Most packets bring a bare shred, or a shred of a set that is already rebuilt, and take a short way
//! that hashes nothing ([`Protocol::handle_unhashed`]). Messages go on to `on_message`.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use kestrel_broadcast::ingest::Standing;
use kestrel_broadcast::ingest::assembly::BareOutcome;
use kestrel_broadcast::ingest::parked::Awaited;
use kestrel_broadcast::ingest::partial_set::InsertOutcome;
use kestrel_broadcast::ingest::unopened::Kept;
use kestrel_broadcast::relay::UnknownMap;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::counters::Counter;
use kestrel_link::io::outcome::{Accepted, DropReason};
use kestrel_link::time::Time;
use kestrel_link::wire::message::Message;
use kestrel_link::wire::packet::{
    Batch, Body, MAX_DATAGRAM_BYTES, Packet, Route, UnhashedBarePacket, UnhashedPacket,
};
use kestrel_shred::{CodedSet, Shred, SignedHeader, Slot, Unhashed, VerifiedShred};

use crate::protocol::Protocol;
use kestrel_broadcast::fetch::MAX_VERSIONS;
use kestrel_ledger::io::action::Event;

type Outcome = Result<Accepted, DropReason>;

impl Protocol {
    /// Takes datagrams from the network. The more at once, the less each costs.
    pub fn receive_datagrams(&mut self, now: Time, datagrams: &[&[u8]]) {
        self.advance_to(now);
        let mut batch = Batch::new();
        for datagram in datagrams {
            let parsed = UnhashedPacket::parse(datagram);
            let is_repair =
                matches!(parsed, Ok(UnhashedPacket::Shred { route: Route::Repair, .. }));
            self.out.gauge.note_received(datagram.len(), is_repair);
            match parsed.map(|it| (self.handle_unhashed(&it), it)) {
                Ok((Some(outcome), _)) => self.finish_packet(outcome),
                Ok((None, unhashed)) => batch.push(unhashed),
                Err(why) => self.out.count(why.into()),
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
    pub fn receive(&mut self, now: Time, packet: Packet) {
        self.advance_to(now);
        let is_repair = matches!(packet.body, Body::Shred(Route::Repair, _));
        self.out.gauge.note_received(packet.wire_len(), is_repair);
        self.take_packet(packet);
    }

    fn take_packet(&mut self, packet: Packet) {
        let outcome = self.handle_packet(packet);
        self.finish_packet(outcome);
    }

    /// Counts a packet's outcome, and handles again the earlier packets that it has set free.
    ///
    /// The loop ends, because a packet comes back at most once for each of three reasons: its header
    /// has come, its relay map has come, or its set has failed and it must be vetted.
    fn finish_packet(&mut self, outcome: Outcome) {
        self.out.count(outcome.map_or_else(Counter::from, Counter::from));
        self.handle_packets_again();
    }

    pub(super) fn handle_packets_again(&mut self) {
        while let Some(packet) = self.ingest.next_to_handle_again() {
            _ = self.handle_packet(packet);
        }
    }

    fn handle_packet(&mut self, packet: Packet) -> Outcome {
        if let Some(outcome) = self.handle_unhashed(&UnhashedPacket::of(&packet)) {
            return outcome;
        }
        let from = self.out.authenticator().open(&self.env.cluster, self.env.now, &packet);
        let from = from.ok_or(DropReason::Unauthenticated)?;
        if !self.may_send(from, &packet.body) {
            return Err(DropReason::GuestRefused);
        }
        let is_follower = from.is_guest() && !self.following.upstreams.has(from);
        self.out.count_many(Counter::FollowerPackets, is_follower.into());
        // Evidence does not wait for the opening of a slot that the root has reached, which may never come.
        let is_evidence = matches!(packet.body, Body::Shred(Route::Evidence, _));
        let must_wait =
            |&it: &Slot| self.env.awaits_opening(it) && !(is_evidence && self.forks.is_final(it));
        let Some(slot) = broadcast_slot(&packet.body).filter(must_wait) else {
            return self.handle_authentic(from, packet);
        };
        if is_follower {
            // Followers are many, and would crowd out the members' shreds.
            return Err(DropReason::GuestRefused);
        }
        if self.ingest.unopened.keep(&self.env, from, slot, packet.clone()) {
            self.out.count(Counter::UnopenedPacketsDropped);
        }
        let is_covered = |shred: &Shred| {
            self.fetcher.trust(shred.signed_header().id()).is_named()
                || self.ingest.assembly.header_of(shred).is_some()
        };
        match &packet.body {
            Body::Shred(route, shred) if *route != Route::Evidence && is_covered(shred) => {
                self.handle_authentic(from, packet)
            }
            _ => Ok(Accepted::Unopened),
        }
    }

    /// Handles the packets that no longer have to wait for their slots to be opened (S2). It looks only at
    /// `slots`, since a member can fill the room with packets of slots that never come.
    pub(super) fn release_unopened(&mut self, slots: RangeInclusive<Slot>) {
        let packets = self.ingest.unopened.release(slots, |slot| {
            self.out.count(Counter::UnopenedSlotChecks);
            !self.env.awaits_opening(slot)
        });
        self.handle_kept(packets);
    }

    /// Uses the waiting shreds of the sets that an id from the client has just covered. An engine may
    /// finalize a block without ever opening its slot. A shred that fails now would fail in every later
    /// round too, so it is not tried again while its set stays covered.
    pub(super) fn use_covered_sets(&mut self) {
        let sets = self.fetcher.take_newly_named();
        for slot in BTreeSet::from_iter(sets.iter().map(|set| set.slot())) {
            let packets = self.ingest.unopened.copy_sets(slot, |set| {
                self.out.count(Counter::UnopenedSlotChecks);
                sets.contains(&set)
            });
            self.handle_kept(packets);
        }
    }

    fn handle_kept(&mut self, packets: Vec<Kept>) {
        for (from, packet) in packets {
            if self.handle_unhashed(&UnhashedPacket::of(&packet)).is_none() {
                _ = self.handle_authentic(from, packet);
            }
            self.handle_packets_again();
        }
    }

    fn handle_authentic(&mut self, from: ValidatorIndex, packet: Packet) -> Outcome {
        match &packet.body {
            Body::Message(bytes) => self.handle_message(from, bytes).map(|()| Accepted::Message),
            Body::Shred(Route::Evidence, half) => {
                self.handle_evidence(from, half.clone()).map(|()| Accepted::Evidence)
            }
            Body::Shred(route, shred) => self.handle_whole(from, *route, shred, &packet),
            Body::Bare(map, shred) => {
                let Self { env, out, ingest, relay_maps, .. } = self;
                let bare = UnhashedBarePacket::new(&packet, *map, shred);
                let inserted =
                    ingest.insert_authentic(env, out, relay_maps, from, &bare, &packet)?;
                inserted.map_or(Ok(Accepted::ShredParked), |outcome| self.act_on(outcome))
            }
        }
    }

    /// Deals with a packet without hashing or authenticating it, if that can do no harm (I7).
    fn handle_unhashed(&mut self, packet: &UnhashedPacket) -> Option<Outcome> {
        match packet {
            UnhashedPacket::Bare(bare) => {
                match self.ingest.insert_unvetted(&self.env, &mut self.out, bare) {
                    BareOutcome::Inserted(outcome) => Some(self.act_on(outcome)),
                    BareOutcome::MustBeVetted => None,
                }
            }
            UnhashedPacket::Shred { route, shred, .. } => {
                let is_spare = self.is_spare(*route, shred);
                if is_spare && *route == Route::Push {
                    self.partners.statuses.note_push(MAX_DATAGRAM_BYTES);
                }
                is_spare.then_some(Err(DropReason::ShredSpare))
            }
            UnhashedPacket::Message { .. } => None,
        }
    }

    /// Whether a whole shred claims a known set that has no use for it, and is owed to nobody.
    fn is_spare(&mut self, route: Route, shred: &Unhashed) -> bool {
        let (env, (slot, number, index)) = (&self.env, shred.place());
        let Some(set) =
            self.ingest.assembly.claimed_by(shred).filter(|set| !set.has_use_for(index))
        else {
            return false;
        };
        set.note_arrival(route, index);
        let needs_no_relay =
            |wave| self.relay.needs_no_relay(env, &mut self.relay_maps, wave, (number, index));
        // Whoever gives the tail has the block, even if the shred is of no use.
        if route == Route::Repair && set.header.last && self.fetcher.asks_for_tail(slot) {
            return false;
        }
        // A follower counts every authentic shred of its feed, to know how many are lost.
        !matches!(route, Route::Evidence | Route::Feed)
            && route.wave(slot).is_none_or(needs_no_relay)
    }

    fn handle_whole(
        &mut self,
        from: ValidatorIndex,
        route: Route,
        shred: &Shred,
        packet: &Packet,
    ) -> Outcome {
        let header = shred.signed_header();
        if route == Route::Repair && !self.fetcher.expects(header) {
            return Err(DropReason::ShredSpare);
        }
        let is_tail = route == Route::Repair && !self.fetcher.is_fetching(header);
        if is_tail && self.ingest.assembly.header_of(shred).is_some() {
            if self.fetcher.got_known_tail(&self.env, from, header.slot) {
                self.ingest.assembly.note_reached_peers(self.env.now, header.slot);
            }
            return Err(DropReason::ShredSpare);
        }
        let verified = self.admit(from, route, shred)?;
        self.relay_if_owed(from, route, packet, &verified);
        let outcome = self.ingest.assembly.insert_whole(&self.env, &mut self.out, route, verified);
        let is_useful = !matches!(outcome, InsertOutcome::Spare);
        self.note_reception(from, route, shred, is_useful);
        if is_useful {
            self.following.upstreams.note_heard(&self.env, from, self.env.now);
        }
        if route == Route::Push && is_useful {
            self.partners.note_push(self.env.now, from, packet.wire_len());
        }
        if route == Route::Repair && is_useful {
            self.fetcher.got_shred(&self.env, &self.out, from, header);
            return self.act_on(outcome).map(|_| Accepted::ShredRepaired);
        }
        self.act_on(outcome)
    }

    /// Relays the whole shred in `packet`, or parks it until its map is known.
    fn relay_if_owed(
        &mut self,
        from: ValidatorIndex,
        route: Route,
        packet: &Packet,
        shred: &VerifiedShred,
    ) {
        let header = shred.signed_header();
        let Some(wave @ (slot, id)) = route.wave(header.slot) else { return };
        if self.env.signer(slot).is_err() || self.env.is_usurper(header.slot, header.signer) {
            return;
        }
        match self.relay.owes(
            &self.env,
            &mut self.relay_maps,
            from,
            wave,
            (header.number, shred.index()),
        ) {
            Ok(false) => {}
            Ok(true) => {
                self.relay.relay(&self.env, &mut self.out, &mut self.relay_maps, wave, shred)
            }
            Err(UnknownMap) => {
                self.out.count(Counter::UnknownMapShreds);
                self.ingest.park(&self.env, Awaited::RelayMap(slot, id), from, packet);
            }
        }
    }

    fn act_on(&mut self, outcome: InsertOutcome) -> Outcome {
        match outcome {
            InsertOutcome::Spare => return Err(DropReason::ShredSpare),
            InsertOutcome::New | InsertOutcome::Garbled => {}
            InsertOutcome::Rebuilt(coded, garblers) => {
                let purged = self.ingest.ban(self.env.now, garblers);
                self.handle_rebuilt(&coded);
                for header in purged {
                    let outcome = self.ingest.assembly.try_again(&self.env, &mut self.out, &header);
                    _ = self.act_on(outcome);
                }
            }
            InsertOutcome::Invalid(header) => self.handle_invalid(&header),
            InsertOutcome::Recheck(unvetted) => self.ingest.recheck(self.env.now, unvetted),
        }
        Ok(Accepted::ShredNew)
    }

    fn handle_rebuilt(&mut self, coded: &Arc<CodedSet>) {
        self.out.count(Counter::RebuiltSets);
        if !self.is_fed(coded.header().slot) {
            self.relay_and_acknowledge(coded);
        }
        self.feed(coded);
        self.fetcher.got_set(&self.env, coded.header());
        self.store_set(coded);
    }

    fn relay_and_acknowledge(&mut self, coded: &Arc<CodedSet>) {
        let (env, out, header) = (&self.env, &mut self.out, coded.header());
        // A set that had to be repaired is too late to be of use to the leaves.
        let set = self.ingest.assembly.find(header.slot, Some(header.number), header.id());
        if let Some(set) = set.filter(|set| env.cluster.settings().relay_rebuilt && !set.repaired) {
            let first_wave_sufficed = set.arrived.count() >= header.shape.data();
            self.relay.relay_rebuilt(env, out, &mut self.relay_maps, coded, first_wave_sufficed);
        }
        if set.is_some_and(|set| !set.repaired) {
            self.partners.pushes.keep(env, coded);
        }
        let first_wave = self.relay.first_wave_id(env, &mut self.relay_maps, header.slot);
        if let Some(trees) = self.relay_maps.trees(env, header.slot, first_wave).cloned() {
            self.relay_maps.record.note_first_wave(env, &trees);
        }
    }

    fn handle_invalid(&mut self, header: &SignedHeader) {
        self.fetcher.got_set(&self.env, header);
        // A set that only an id vouches for says nothing about the slot's leader.
        if self.env.signer(header.slot) == Ok(header.signer) && self.deadlines.settle(header.slot) {
            self.out.emit(Event::Invalid(header.slot));
        }
    }

    /// Verifies a whole shred, and lets its set in if the set is new (I2).
    fn admit(
        &mut self,
        from: ValidatorIndex,
        route: Route,
        shred: &Shred,
    ) -> Result<VerifiedShred, DropReason> {
        if let Some(known) = self.ingest.assembly.header_of(shred) {
            return Ok(known.admit(shred.clone()).expect("it was found by the shred's set id"));
        }
        let header = shred.signed_header();
        let (slot, trust) = (header.slot, self.fetcher.trust(header.id()));
        if !trust.is_named() && self.env.now < self.env.schedule().live(slot).start {
            return Err(DropReason::Early);
        }
        // A set that does not count can still convict its signer, so look for a conflict first.
        let has_rival = self.look_for_conflict(from, &shred.clone().into());
        if !trust.admits(&self.env, header) {
            return Err(self.env.signer(slot).err().unwrap_or(DropReason::NotLeader));
        }
        let versions = self.ingest.assembly.versions(slot, header.number);
        let is_fetched = self.fetcher.is_fetching(header) && versions < MAX_VERSIONS;
        let is_expected = trust.is_named() || is_fetched || self.fetcher.needs(header, versions);
        let standing = Standing {
            is_within_rule: trust.is_within_rule(&self.env, header),
            is_expected,
            is_slot_stored: self.is_stored(slot),
            has_rival,
        };
        self.ingest.check_new_set(&self.env, header, standing)?;
        let verified = self.signatures.verify_header(&self.env, &mut self.out, from, header)?;
        if !trust.is_named() {
            self.ingest.ration_gaps(&self.env, slot)?;
        }

        self.keep_witness(shred);
        if !route.is_repair() {
            self.note_block_begun(slot, false);
        }
        self.env.expect_blocks();
        if !self.is_fed(slot) && !route.is_repair() {
            self.feedback.judge.set_seen(&self.env, slot);
            self.partners.statuses.note_set(self.env.now);
            self.leader.turns.note_set(&self.env, &self.ingest.assembly, header);
        }
        self.ingest.release(Awaited::Header(header.id()));
        Ok(verified.admit(shred.clone()).expect("the header is the shred's own"))
    }

    /// Whether the store may hold a block of `slot`.
    pub(super) fn is_stored(&self, slot: Slot) -> bool {
        self.forks.is_final(slot) || self.forks.versions(slot) > 0
    }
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
