//! The way of a message that the broadcast has passed up, and of the store's answers to peers.

use kestrel_broadcast::Broadcast;
use kestrel_link::Link;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::outcome::DropReason;
use kestrel_link::time::ms;
use kestrel_link::wire::message::{Digests, Message, Request};
use kestrel_link::wire::nonce::Nonce;
use kestrel_shred::{BlockRef, Slot};

use crate::equivocation::Source;
use crate::io::query::{Answer, Found, Lookup, Query};
use crate::ledger::Ledger;
use crate::sync::wants::Reason;

/// How long repair tries to fetch a block that only a peer's tip has named.
const HINT_LIFETIME: std::time::Duration = ms(5000);

impl Ledger {
    /// Takes a poll or its answer.
    pub fn handle_message(
        &mut self,
        link: &mut Link,
        broadcast: &mut Broadcast,
        from: ValidatorIndex,
        message: Message,
    ) -> Result<(), DropReason> {
        match message {
            Message::Request(nonce, Request::Status { from: first, proofs }) => {
                self.ask_back(link, broadcast, from, &proofs);
                self.answer_poll(link, broadcast, from, nonce, first, proofs)?;
            }
            Message::Tip(_, Some(tip), ..) if !tip.is_consistent() => {
                return Err(DropReason::Malformed);
            }
            Message::Tip(nonce, tip, digests) => {
                self.handle_tip(link, broadcast, from, nonce, tip, digests)?;
                link.out.note_heard(&link.env, from, nonce.time());
            }
            _ => return Err(DropReason::Unsolicited),
        }
        Ok(())
    }

    /// Asks a peer that this node never polls for the proofs that the peer has `listed`, if this node lacks any (E3).
    /// The peer does poll this node, and so does not ask back in its turn.
    fn ask_back(
        &mut self,
        link: &mut Link,
        broadcast: &mut Broadcast,
        peer: ValidatorIndex,
        listed: &[Slot],
    ) {
        let (env, out) = (&link.env, &mut link.out);
        if out.is_usual(env, peer)
            || listed.is_empty()
            || !broadcast.server.admit_asking_back(env, peer)
        {
            return;
        }
        let lacking = listed.iter().filter(|&&slot| !self.equivocations.is_settled(slot));
        if let Some(&from) = out.rng.choice(Vec::from_iter(lacking)) {
            let (nonce, proofs) = (out.nonce(env), self.equivocations.page(out, from));
            out.send_message(env, peer, &Message::Request(nonce, Request::Status { from, proofs }));
        }
    }

    /// Sends `peer` this node's tip, and the proofs from slot `first` on that the peer has not `listed`.
    fn answer_poll(
        &mut self,
        link: &mut Link,
        broadcast: &mut Broadcast,
        peer: ValidatorIndex,
        nonce: Nonce,
        first: Slot,
        listed: Vec<Slot>,
    ) -> Result<(), DropReason> {
        let (env, out) = (&link.env, &mut link.out);
        // The peer may fetch this tip, so do not name a block that cannot be served.
        let last = env.schedule().latest_possible(env.now);
        if !self.told_lanes.contains_key(&peer) {
            self.told_lanes.retain(|&it, _| !it.is_guest() || out.guests().get(it).is_some());
        }
        // An answer has room for one tip, so the lanes take turns. Each peer has its own, or peers that poll
        // in step would each hear of the same lane for ever. New peers begin at different lanes.
        let next = |told| env.lanes().iter().find(|&it| it > told).unwrap_or_default();
        let start = env.lanes().lane_of(Slot(self.told_lanes.len() as u64 + 1));
        let lane = *self.told_lanes.entry(peer).and_modify(|it| *it = next(*it)).or_insert(start);
        let tip = self.forks[lane].undamaged_tip(last, self.wants.damaged());
        // A lane may have stopped in an epoch that no longer matters.
        let latest = self.forks.values().filter_map(|it| it.tip_up_to(last)).max();
        out.send_message(env, peer, &Message::Tip(nonce, tip, env.cluster.digests(latest)));
        // Looking for the proofs that the peer lacks is work too, and is done only if one can be sent.
        if broadcast.server.may_read(env, out, peer) {
            for (slot, signer) in self.equivocations.offer(out, first, listed) {
                let ticket = broadcast.server.admit_read(env, out, peer, 0, 0)?;
                self.out.query(Query::for_peer(ticket, Lookup::Proof(slot, signer)));
            }
        }
        Ok(())
    }

    fn handle_tip(
        &mut self,
        link: &mut Link,
        broadcast: &mut Broadcast,
        from: ValidatorIndex,
        nonce: Nonce,
        tip: Option<BlockRef>,
        digests: Digests,
    ) -> Result<(), DropReason> {
        let (now, schedule) = (link.env.now, link.env.schedule().clone());
        let own = tip.and_then(|it| self.forks[it.slot].tip_up_to(schedule.latest_possible(now)));
        let [tip_slot, own_slot] = [tip, own].map(|block| block.map(|block| block.slot));
        // A peer on a fork that has lost to the root is not ahead, however late its tip's slot is.
        let lacking = tip.and_then(|tip| self.forks.first_lacking(tip));
        let tip_slot = if lacking.is_none() { tip_slot.min(own_slot) } else { tip_slot };
        if !self.status_poller.answered(now, from, nonce, tip_slot)
            && !self.readiness.agreement.take_poll(from, nonce)
        {
            return Err(DropReason::Unsolicited);
        }
        self.readiness.agreement.note(link, from, tip, digests);
        self.update_readiness(link);
        broadcast.fetcher.timed(from, now - nonce.time());
        if let Some(tip) = tip.filter(|&tip| self.may_hold_rival_of(tip)) {
            // The peer can make a proof from a shred of the other version.
            let ticket = broadcast.server.admit_unasked(&link.out, from);
            self.out.look_up(ticket, Lookup::Rival(tip));
        }
        let is_wanted = tip_slot > own_slot;
        let can_check = |slot| now >= schedule.live(slot).start && link.env.signer(slot).is_ok();
        if let Some(tip) = tip.filter(|tip| is_wanted && can_check(tip.slot)) {
            self.wants.chain(&self.forks, tip, Reason::Hint(now + HINT_LIFETIME));
        }
        if is_wanted {
            // Even a tip that cannot be checked may show that a named block is long over.
            broadcast.fetcher.schedule_round(now);
        }
        Ok(())
    }

    /// Whether the store may hold another version of `block`'s slot, for which there is no proof.
    fn may_hold_rival_of(&self, block: BlockRef) -> bool {
        let is_held = self.forks.holds(block) || self.forks[block.slot].root() == Some(block);
        !is_held
            && self.has_stored_version(block.slot)
            && !self.equivocations.is_settled(block.slot)
    }

    /// Handles the answer to an `Action::Query`.
    pub fn handle_answer(&mut self, link: &mut Link, broadcast: &mut Broadcast, answer: Answer) {
        let peer = answer.ticket.map(|ticket| broadcast.server.take_back(ticket));
        match answer.found {
            Found::Served(reply) => broadcast.server.send_reply(&link.env, &mut link.out, reply),
            Found::Reply(bodies) => {
                let peer = peer.expect("a reply is for a peer");
                bodies.into_iter().for_each(|b| link.out.send(&link.env, peer, b))
            }
            // The packet has had its outcome counted, and a forgery is charged to the peer.
            Found::Proof(proof, leader) => {
                _ = self.consider(
                    link,
                    broadcast,
                    peer.map_or(Source::Own, Source::Peer),
                    proof,
                    leader,
                )
            }
            Found::Conflict(proof, leader) => {
                let peer = peer.expect("a half comes from a peer");
                self.handle_conflict(link, broadcast, peer, proof, leader);
            }
            Found::NoConflict(half, leader) => {
                let peer = peer.expect("a half comes from a peer");
                self.handle_no_conflict(link, broadcast, peer, half.shred(), leader);
            }
            Found::Stored(set) => {
                self.witnesses.unchecked.note_answered(peer.expect("a half comes from a peer"), set)
            }
            Found::Overdue(from, shred, leader) => {
                self.handle_no_conflict(link, broadcast, from, &shred, leader)
            }
            Found::Review(read) => self.handle_review(link, read),
            Found::Leaders(leaders) => self.handle_recalled_leaders(link, leaders),
            Found::WitnessedLeaders(leaders) => self.handle_witnessed_leaders(link, leaders),
            Found::Weak(proofs) => {
                proofs.into_iter().for_each(|it| self.equivocations.recall_weak(it))
            }
            Found::Versions(comparison) => self.handle_comparison(link, broadcast, comparison),
            Found::Starts(starts) => self.handle_starts(link, broadcast, starts),
            Found::LastWitnessed(slot) => self.handle_older_witness(broadcast, slot),
        }
    }
}
