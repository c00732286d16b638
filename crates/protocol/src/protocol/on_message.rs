//! The way of an authentic message to the part that it is for, and of the store's answers to peers.

use kestrel_broadcast::ingest::Ingest;
use kestrel_broadcast::ingest::parked::Awaited;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::outcome::DropReason;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::message::{Digests, Message, Probe, Request};
use kestrel_link::wire::nonce::Nonce;
use kestrel_shred::BlockRef;

use crate::protocol::Protocol;
use crate::repair::server::Servable;
use kestrel_ledger::equivocation::Source;
use kestrel_ledger::io::query::{Answer, Found};
use kestrel_ledger::sync::wants::Reason;

/// How long repair tries to fetch a block that only a peer's tip has named.
const HINT_LIFETIME: std::time::Duration = ms(5000);

impl Protocol {
    pub(super) fn handle_message(
        &mut self,
        from: ValidatorIndex,
        bytes: &[u8],
    ) -> Result<(), DropReason> {
        let (env, out) = (&self.env, &mut self.out);
        let mut message = Message::parse(bytes).or(Err(DropReason::Malformed))?;
        self.freshness.admit(env, out, from, &message)?;
        out.clocks.come_back(env, from, &mut message);
        match message {
            Message::Probe(nonce, Probe { challenge, report_for }) => {
                self.server.admit_probe(env, from)?;
                self.following.upstreams.note_asked(env, from);
                let report = report_for
                    .map(|slot| self.feedback.report(env, out, env.lanes().first_place(slot)));
                out.answer_probe(env, from, nonce, challenge, report);
            }
            // The table of peers would take such an answer for one to its own probes, and go without a report.
            Message::Alive(nonce, challenge, None) if self.partners.circle.awaits(from, nonce) => {
                let is_genuine = out.peers.confirm(env.now, from, (nonce, challenge));
                is_genuine.then_some(()).ok_or(DropReason::Unsolicited)?;
                self.partners.note_answer(env.now, from, nonce);
            }
            Message::Alive(nonce, challenge, report)
                if challenge == out.peers.gauge_challenge(from, nonce) =>
            {
                let limit = report.filter(|_| env.is_new()).and_then(|it| it.carries.rate());
                let queueing = out.peers.queueing(env.now, from, nonce);
                out.gauge.note_answer(nonce, queueing, limit);
            }
            Message::Alive(nonce, challenge, report) => {
                let has_stake =
                    env.cluster.epoch_at(env.now).member(from).is_some_and(|it| it.stake > 0);
                let is_genuine =
                    out.peers.answered(env.now, from, has_stake, (nonce, challenge), report);
                is_genuine.then_some(()).ok_or(DropReason::Unsolicited)?;
                self.following.upstreams.note_heard(env, from, nonce.time());
            }
            Message::Status(status) => {
                let is_echo = self.leader.handle_status(env.now, from, &status);
                let is_from_ward = self.partners.handle_status(env, &mut out.rng, from, &status);
                (is_echo || is_from_ward).then_some(()).ok_or(DropReason::Unsolicited)?;
            }
            Message::RelayMap(part) => {
                let awaited = Awaited::RelayMap(part.slot, part.id);
                if self.relay_maps.learn(env, out, &mut self.signatures, from, part)? {
                    self.ingest.release(awaited);
                }
            }
            Message::Request(nonce, request) => {
                if let Request::Status { proofs, .. } = &request
                    && !out.is_usual(env, from)
                {
                    let start = self.forks.start_slot();
                    self.server.ask_back(env, out, &self.equivocations, start, from, proofs);
                }
                let Self { ingest: Ingest { assembly, .. }, forks, equivocations, .. } = self;
                let (wants, relay_maps) = (self.repair.wants(), &self.relay_maps);
                let held = Servable { assembly, forks, wants, equivocations, relay_maps };
                self.server.handle_request(&self.env, &mut self.out, held, from, nonce, request)?;
                self.following.upstreams.note_asked(&self.env, from);
            }
            Message::Follow(nonce, follow) => {
                self.server.admit_probe(env, from)?;
                self.following.handle_follow(env, out, from, (nonce, follow))?;
            }
            Message::Offer(nonce, offer) => {
                let feeder = self.following.upstreams.feeder();
                self.following.upstreams.handle_offer(env, out, from, (nonce, offer))?;
                if self.following.upstreams.feeder() != feeder {
                    // What the old feed has not brought is due for repair now (F6).
                    self.repair.schedule_round(env.now);
                }
            }
            Message::AskDecided(nonce) => self.tell_decided(from, nonce)?,
            Message::Decided(nonce, decided) => self.handle_decided(from, nonce, decided)?,
            Message::AskEpoch(nonce, ask) => self.tell_epoch(from, nonce, ask)?,
            Message::EpochPart(_, part) => self.handle_epoch_part(from, part)?,
            Message::Clock(refused, reading) => {
                let is_asked = out.ask_again(env, from, refused, reading);
                is_asked.then_some(()).ok_or(DropReason::Unsolicited)?;
            }
            Message::Shown(shown) => self.handle_shown(from, shown)?,
            Message::PathProbe(nonce, probe) => {
                self.server.admit_probe(env, from)?;
                let echo = Message::PathEcho(nonce, probe);
                match from.is_guest() {
                    true => out.send_message(env, from, &echo),
                    false => out.answer_at_any_address(env, from, &echo),
                }
            }
            Message::PathEcho(_, echo) => self.paths.note_echo(from, echo),
            Message::Vote(_, vote) => self.votes.receive(env, out, from, vote)?,
            Message::Nothing(nonce) => self.repair.got_nothing(env, from, nonce)?,
            Message::Headers(nonce, headers) => {
                self.repair.got_headers(env, out, from, nonce, headers)?
            }
            Message::Tip(_, Some(tip), ..) if !tip.is_consistent() => {
                return Err(DropReason::Malformed);
            }
            Message::Tip(nonce, tip, digests) => {
                self.handle_tip(from, nonce, tip, digests)?;
                self.following.upstreams.note_heard(&self.env, from, nonce.time());
            }
        }
        Ok(())
    }

    fn handle_tip(
        &mut self,
        from: ValidatorIndex,
        nonce: Nonce,
        tip: Option<BlockRef>,
        digests: Digests,
    ) -> Result<(), DropReason> {
        let (now, schedule) = (self.env.now, self.env.schedule().clone());
        let own = self.forks.tip_up_to(schedule.latest_possible(now));
        let [tip_slot, own_slot] = [tip, own].map(|block| block.map(|block| block.slot));
        // A peer on a fork that has lost to the root is not ahead, however late its tip's slot is.
        let lacking = tip.and_then(|tip| self.forks.first_lacking(tip));
        let tip_slot = if lacking.is_none() { tip_slot.min(own_slot) } else { tip_slot };
        if !self.status_poller.answered(now, from, nonce, tip_slot) {
            return Err(DropReason::Unsolicited);
        }
        self.readiness.note_digests(&self.env, from, digests);
        self.update_readiness();
        self.repair.timed(from, now - nonce.time());
        if from.is_guest() {
            let tip = tip.map(|tip| tip.slot);
            self.following.upstreams.reception.note_tip(nonce.time(), from, tip);
        }
        if let Some(tip) = tip.filter(|&tip| self.may_hold_rival_of(tip)) {
            self.server.show_rival(&mut self.out, from, tip);
        }
        let is_wanted = tip_slot > own_slot;
        let can_check = |slot| now >= schedule.live(slot).start && self.env.signer(slot).is_ok();
        if let Some(tip) = tip.filter(|tip| is_wanted && can_check(tip.slot)) {
            self.repair.want_chain(&self.forks, tip, Reason::Hint(now + HINT_LIFETIME));
            self.repair.schedule_round(now);
        }
        Ok(())
    }

    /// Whether the store may hold another version of `block`'s slot, for which there is no proof.
    fn may_hold_rival_of(&self, block: BlockRef) -> bool {
        let is_held = self.forks.holds(block) || self.forks.root() == Some(block);
        !is_held && self.has_stored_version(block.slot) && !self.equivocations.has(block.slot)
    }

    /// Handles the answer to an [`Action::Query`](crate::Action::Query).
    pub fn handle_answer(&mut self, now: Time, answer: Answer) {
        self.advance_to(now);
        if !matches!(
            answer.found,
            Found::Review(_) | Found::Leaders(_) | Found::Versions(_) | Found::LastWitnessed(_)
        ) {
            self.server.handle_answer(&self.env, &self.out, &answer);
        }
        match answer.found {
            Found::Reply(bodies) => {
                bodies.into_iter().for_each(|b| self.out.send(&self.env, answer.peer, b))
            }
            // The packet has had its outcome counted, and a forgery is charged to the peer.
            Found::Proof(Some((proof, leader))) => {
                _ = self.consider(Source::Peer(answer.peer), proof, leader)
            }
            Found::Proof(None) => {}
            Found::Review(read) => self.handle_review(read),
            Found::Leaders(leaders) => self.handle_recalled_leaders(leaders),
            Found::Versions(comparison) => self.handle_comparison(comparison),
            Found::LastWitnessed(slot) => self.handle_older_witness(slot),
        }
    }
}
