//! The way of a packet: authenticate the hop, verify the shred, relay it, and add it to its set.

use kestrel_shred::{BlockRef, EquivocationProof, SetId, Shred, SignedHeader, Slot, VerifiedShred};

use crate::chain::forks::Trace;
use crate::cluster::epoch::ValidatorIndex;
use crate::ingest::assembly::Stage;
use crate::ingest::partial_set::{InsertOutcome, Unverified};
use crate::io::action::Event;
use crate::io::counters::Counter;
use crate::io::outcome::{Accepted, DropReason};
use crate::io::query::{Answer, Found};
use crate::protocol::Protocol;
use crate::readiness::survey;
use crate::repair::server::Servable;
use crate::repair::wants::Reason;
use crate::time::{Time, ms};
use crate::wire::freshness;
use crate::wire::message::{Message, Request};
use crate::wire::nonce::Nonce;
use crate::wire::packet::{Batch, Body, Packet, Route, UnhashedPacket};

/// How long repair tries to fetch a block that only a peer's tip has named.
const HINT_LIFETIME: std::time::Duration = ms(5000);

/// For how long nothing is taken on trust after trust was misplaced. So whoever alters shreds can
/// make a node check each one, and costs it little more than that.
const EAGER_VERIFY_PERIOD: std::time::Duration = ms(10_000);

impl Protocol {
    /// Takes datagrams from the network. The more at once, the less each costs.
    pub fn receive_datagrams(&mut self, now: Time, datagrams: &[&[u8]]) {
        self.env.now = now;
        let mut batch = Batch::new();
        for datagram in datagrams {
            match UnhashedPacket::parse(datagram) {
                Ok(unhashed) if self.handle_unhashed(&unhashed, datagram) => {}
                Ok(unhashed) => batch.push(unhashed),
                Err(why) => self.out.count(why.into()),
            }
            if batch.is_full() {
                UnhashedPacket::finish_each(&batch).for_each(|packet| self.receive(now, packet));
                batch.clear();
            }
        }
        if !batch.is_empty() {
            UnhashedPacket::finish_each(&batch).for_each(|packet| self.receive(now, packet));
        }
    }

    /// Deals with a packet without hashing or authenticating it, if that can do no harm: it brings
    /// a shred of a known set, which this node owes to nobody. For most nodes, nearly all do.
    /// Returns whether it has been dealt with.
    fn handle_unhashed(&mut self, unhashed: &UnhashedPacket, datagram: &[u8]) -> bool {
        let Some((Route::Tree(map_id), shred)) = unhashed.shred() else { return false };
        let Some(set) = self.assembly.claimed_by(shred) else { return false };
        let (env, out, (slot, number, index)) = (&self.env, &mut self.out, shred.place());
        let Stage::PartialSet(partial_set) = &set.stage else {
            let is_spare = self.relay.needs_no_relay(env, map_id, shred);
            out.count_many(Counter::PacketShredSpare, is_spare.into());
            return is_spare;
        };
        let unverified = env.now >= self.verify_eagerly_until
            && !partial_set.held.contains(index)
            && self.relay.needs_no_relay(env, map_id, shred)
            && self.relay.maps_in_use(slot, number).eq([map_id]);
        if unverified {
            out.count(Counter::PacketShredNew);
            let header = set.header;
            let outcome = self.assembly.insert_unverified(env, out, &header, index, datagram);
            self.act_on(&header, outcome);
        }
        unverified
    }

    /// Takes one packet that has already been parsed and hashed.
    pub fn receive(&mut self, now: Time, packet: Packet) {
        self.env.now = now;
        let outcome = self.handle_packet(packet).map_or_else(Counter::from, Counter::from);
        self.out.count(outcome);
    }

    fn handle_packet(&mut self, packet: Packet) -> Result<Accepted, DropReason> {
        match (self.out.authenticator().open(&self.env.cluster, self.env.now, &packet), packet.body)
        {
            (None, _) => Err(DropReason::Unauthenticated),
            (Some(from), Body::Message(bytes)) => {
                self.handle_message(from, &bytes).map(|()| Accepted::Message)
            }
            (Some(from), Body::Shred(Route::Evidence, half)) => {
                self.handle_evidence(from, half).map(|()| Accepted::Evidence)
            }
            (Some(from), Body::Shred(route, shred)) => self.handle_shred(from, route, shred),
        }
    }

    fn handle_shred(
        &mut self,
        from: ValidatorIndex,
        route: Route,
        shred: Shred,
    ) -> Result<Accepted, DropReason> {
        let repaired = route == Route::Repair;
        if repaired && !self.repair.expects(shred.signed_header()) {
            return Err(DropReason::ShredSpare);
        }
        let shred = match self.assembly.header_of(&shred) {
            Some(header) => header.admit(shred).expect("it was found by its id"),
            None => self.admit_new_set(from, shred)?,
        };
        let header = *shred.signed_header();
        if let Route::Tree(map_id) = route {
            self.relay.relay(&self.env, &mut self.out, from, map_id, &shred);
        }
        // Only checked shreds have a say in the choice between relay maps, so all must be checked
        // first.
        if self.relay.maps_in_use(header.slot, header.number).count() > 1 {
            self.verify_deferred(header.slot, header.id());
        }
        let outcome = self.assembly.insert(&self.env, &mut self.out, shred, repaired);
        if matches!(outcome, InsertOutcome::Spare) {
            return Err(DropReason::ShredSpare);
        }
        if repaired {
            self.repair.got_shred(&self.env, from, &header);
        }
        self.act_on(&header, outcome);
        Ok(if repaired { Accepted::ShredRepaired } else { Accepted::ShredNew })
    }

    fn act_on(&mut self, header: &SignedHeader, outcome: InsertOutcome) {
        match outcome {
            InsertOutcome::Spare | InsertOutcome::New => {}
            InsertOutcome::Rebuilt(coded) => {
                if self.env.cluster.settings().relay_rebuilt {
                    self.relay.relay_rebuilt(&self.env, &mut self.out, &coded);
                }
                self.repair.got_set(&self.env, header);
                self.store_set(&coded);
            }
            InsertOutcome::Invalid => {
                self.repair.got_set(&self.env, header);
                if self.deadlines.settle(header.slot) {
                    self.out.emit(Event::Invalid(header.slot));
                }
            }
            InsertOutcome::Recheck(unverified) => {
                self.out.count(Counter::SetsRechecked);
                self.verify_eagerly_until = self.env.now + EAGER_VERIFY_PERIOD;
                self.check_singly(&unverified);
            }
        }
    }

    /// Checks whatever a set holds on trust. That is too little to finish it.
    fn verify_deferred(&mut self, slot: Slot, set: SetId) {
        if let Some(unverified) = self.assembly.take_unverified(slot, set) {
            self.check_singly(&unverified);
        }
    }

    /// Takes datagrams again, the long way. Each has had its outcome counted.
    fn check_singly(&mut self, unverified: &Unverified) {
        let packets = Packet::parse_each(&Vec::from_iter(unverified.datagrams()));
        packets.into_iter().flatten().for_each(|packet| _ = self.handle_packet(packet));
    }

    /// Decides on the first shred of a set. Unasked, a node takes only sets of live slots that fit
    /// with those it has, which bounds both its memory and its signature checks.
    fn admit_new_set(
        &mut self,
        from: ValidatorIndex,
        shred: Shred,
    ) -> Result<VerifiedShred, DropReason> {
        let header = *shred.signed_header();
        let (slot, cluster) = (header.slot, &self.env.cluster);
        let live = cluster.clock().live(slot);
        if self.env.now < live.start {
            return Err(DropReason::Early);
        }
        // A set outside the rule can still convict its leader, so look for a conflict first.
        let allowed = cluster.settings().coding.allows(&header, cluster.max_block_bytes());
        let has_rival = self.look_for_conflict(from, &shred)?;
        let under_way = !self.is_stored(slot) || self.assembly.sets(slot).next().is_some();
        if !allowed {
            return Err(DropReason::ShredOutsideRule);
        } else if self.repair.is_fetching(&header)
            && self.repair.has_room_for(&header, &self.assembly)
        {
            // Its id was known beforehand.
        } else if has_rival {
            return Err(DropReason::ShredOtherVersion);
        } else if self.env.now >= live.end || !under_way {
            return Err(DropReason::ShredLate);
        }
        let verified = self.signatures.verify_header(&self.env, &mut self.out, from, &header)?;
        self.env.expect_blocks();
        Ok(verified.admit(shred).expect("the header is the shred's own"))
    }

    /// Whether the store may hold a block of `slot`.
    fn is_stored(&self, slot: Slot) -> bool {
        self.forks.is_final(slot) || self.forks.versions(slot) > 0
    }

    /// Compares the shred of an unknown set with those in memory, or else has it compared with the
    /// store. Returns whether it conflicts with one in memory.
    fn look_for_conflict(
        &mut self,
        from: ValidatorIndex,
        shred: &Shred,
    ) -> Result<bool, DropReason> {
        let header = shred.signed_header();
        let rival = self.assembly.conflict(header).cloned();
        if let Some(proof) =
            rival.and_then(|rival| EquivocationProof::new(rival.into(), shred.clone()))
        {
            return self
                .equivocations
                .consider(&self.env, &mut self.out, &mut self.signatures, from, proof)
                .map(|()| true);
        }
        if self.is_stored(header.slot) && !self.equivocations.has(header.slot) {
            self.server.compare_with_store(&self.env, &mut self.out, from, shred);
        }
        Ok(false)
    }

    /// Handles half of a proof, or a shred of a block that a peer completed. If either conflicts
    /// with what this node holds, that one shred is enough for a proof.
    fn handle_evidence(&mut self, from: ValidatorIndex, shred: Shred) -> Result<(), DropReason> {
        if self.assembly.header_of(&shred).is_some() || self.look_for_conflict(from, &shred)? {
            return Ok(());
        }
        self.equivocations.handle_half(&self.env, &mut self.out, &mut self.signatures, from, shred)
    }

    fn handle_message(&mut self, from: ValidatorIndex, bytes: &[u8]) -> Result<(), DropReason> {
        let (env, out) = (&self.env, &mut self.out);
        let message = Message::parse(bytes).or(Err(DropReason::Malformed))?;
        match freshness::from_wire(message, env.clock().wall) {
            Message::Probe(nonce) => {
                self.server.admit_probe(env, from, nonce)?;
                out.send_message(
                    env,
                    from,
                    &Message::Alive(nonce, self.status_poller.remoteness_ms()),
                );
            }
            Message::Alive(nonce, remoteness) => {
                self.leader.handle_alive(env.now, from, nonce, ms(remoteness.into()));
            }
            Message::RelayMap(map) => {
                self.relay.learn_map(env, out, &mut self.signatures, from, map)?
            }
            Message::Request(nonce, request) => {
                if let Request::Shreds { slot, set, .. } = request {
                    self.verify_deferred(slot, set);
                }

                let is_ready = self.readiness(self.env.now).is_ok();
                let Self { assembly, forks, equivocations, .. } = self;
                let (wants, relay_maps) = (self.repair.wants(), self.relay.maps());
                let held = Servable { assembly, forks, wants, equivocations, relay_maps, is_ready };
                self.server.handle_request(&self.env, &mut self.out, held, from, nonce, request)?;
            }
            Message::Nothing(nonce) => self.repair.got_nothing(env, from, nonce)?,
            Message::Headers(nonce, headers) => {
                self.repair.got_headers(env, from, nonce, headers)?
            }
            Message::Tip(nonce, tip, is_ready) => self.handle_tip(from, nonce, tip, is_ready)?,
        }
        Ok(())
    }

    fn handle_tip(
        &mut self,
        from: ValidatorIndex,
        nonce: Nonce,
        tip: Option<BlockRef>,
        is_ready: bool,
    ) -> Result<(), DropReason> {
        let (now, clock) = (self.env.now, self.env.clock());
        let own = self.forks.tip_up_to(clock.latest_live(now));
        let [tip_slot, own_slot] = [tip, own].map(|block| block.map(|block| block.slot));
        // A peer on a fork that has lost to the root is not ahead, however late its tip's slot is.
        let has_lost = tip.is_some_and(|tip| self.forks.trace(tip) == Trace::Lost);
        let tip_slot = if has_lost { tip_slot.min(own_slot) } else { tip_slot };
        if self.status_poller.answered(&self.env, from, nonce) {
            self.readiness.note_poll(&mut self.out, now, tip_slot, own_slot);
            self.repair.timed(from, now - nonce.time());
        } else {
            let answer = survey::Answer { tip: tip_slot, is_ready };
            let is_first = self.readiness.note_answer(from, nonce, answer);
            if !is_first.ok_or(DropReason::Unsolicited)? {
                return Ok(());
            }
            // Surveys favour the large validators, so repair learns of peers from them only when
            // it is in a hurry. Otherwise every node would come to ask the same few.
            if self.readiness(now).is_err() {
                self.repair.timed(from, now - nonce.time());
            }
            self.update_readiness();
        }
        if let Some(tip) = tip.filter(|&tip| self.may_hold_rival_of(tip)) {
            self.server.show_rival(&mut self.out, from, tip);
        }
        let ahead = |tip: &BlockRef| own.is_none_or(|own| tip.slot > own.slot);
        if let Some(tip) = tip.filter(|tip| ahead(tip) && now >= clock.live(tip.slot).start) {
            self.repair.want_chain(&self.forks, tip, Reason::Hint(now + HINT_LIFETIME));
            self.repair.schedule_round(now);
        }
        Ok(())
    }

    /// Whether the store may hold another version of `block`'s slot, for which there is no proof.
    fn may_hold_rival_of(&self, block: BlockRef) -> bool {
        let is_held = self.forks.holds(block) || self.forks.root() == Some(block);
        !is_held && self.is_stored(block.slot) && !self.equivocations.has(block.slot)
    }

    /// Handles the answer to an [`Action::Query`](crate::Action::Query).
    pub fn handle_answer(&mut self, now: Time, answer: Answer) {
        self.env.now = now;
        self.server.handle_answer(&answer);
        match answer.found {
            Found::Reply(bodies) => {
                bodies.into_iter().for_each(|b| self.out.send(&self.env, answer.peer, b))
            }
            // The packet's outcome was counted when it arrived, and a forgery is charged to the
            // peer.
            Found::Conflict(Some(proof)) => {
                _ = self.equivocations.consider(
                    &self.env,
                    &mut self.out,
                    &mut self.signatures,
                    answer.peer,
                    proof,
                )
            }
            Found::Conflict(None) => {}
        }
    }
}
