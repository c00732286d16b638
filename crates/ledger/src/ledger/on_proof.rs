//! Which proofs a node adopts, and when it tells its client that their signers led (E2, E3).

use std::ops::RangeInclusive;

use kestrel_broadcast::Broadcast;
use kestrel_broadcast::evidence::spread::{push, some_peers};
use kestrel_broadcast::evidence::{OLD_AFTER, has_taken_place};
use kestrel_link::Link;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::outcome::DropReason;
use kestrel_shred::{EquivocationProof, PublicKey, SignedHeader, Slot};

use crate::equivocation::leaders::{HeldProof, StoredLeader};
use crate::equivocation::versions::Noting;
use crate::equivocation::{Accusation, Source};
use crate::io::query::{Lookup, Query};
use crate::io::storage::Unreadable;
use crate::ledger::Ledger;

/// A start asks the store about this many slots at a time, so that other queries can come between.
const LEADERS_PER_QUERY: usize = 256;

impl Ledger {
    /// The confirmed leader of `slot`, by what is in memory and what is `stored`.
    pub(super) fn leader_by(
        &self,
        link: &Link,
        slot: Slot,
        stored: StoredLeader,
    ) -> Result<Option<PublicKey>, Unreadable> {
        let remembered = self.forks.rooted_at(slot).map(|info| info.signer);
        let rooted = if self.forks.is_long_final(slot) { stored.rooted } else { Ok(remembered) };
        StoredLeader { rooted, ..stored }.with(&link.env.cluster, slot)
    }

    /// The confirmed leader of `slot`, if the node can tell without its store.
    pub(super) fn known_leader(&self, link: &Link, slot: Slot) -> Option<PublicKey> {
        self.leader_by(link, slot, StoredLeader::UNASKED).unwrap_or_default()
    }

    /// Whether `key` is the confirmed leader of a slot that is neither in the future nor a gap in the numbering.
    pub(super) fn has_led(
        &self,
        link: &Link,
        (slot, key): Accusation,
        stored: StoredLeader,
    ) -> bool {
        self.leader_by(link, slot, stored) == Ok(Some(key))
            && (has_taken_place(&link.env, slot)
                || stored.noted == Some(key)
                || self.is_rooted(slot, stored))
    }

    /// Whether the signer of `proof` has enough proofs against it, and is not known to have led this slot.
    fn is_surplus(&self, link: &Link, proof: &EquivocationProof, stored: StoredLeader) -> bool {
        self.equivocations.is_surplus((proof.slot(), proof.signer()))
            && !self.has_led(link, (proof.slot(), proof.signer()), stored)
    }

    fn is_rooted(&self, slot: Slot, stored: StoredLeader) -> bool {
        matches!(stored.rooted, Ok(Some(_))) || self.forks.rooted_at(slot).is_some()
    }

    /// Whether any epoch that the node holds gives `key` stake.
    pub(super) fn has_stake(&self, link: &Link, key: PublicKey) -> bool {
        let cluster = &link.env.cluster;
        let Some(index) = cluster.index_of(&key) else { return false };
        cluster.epochs().iter().any(|it| it.member(index).is_some_and(|member| member.stake > 0))
    }

    /// Adopts a proof against the slot's leader or, if that is not known, one against a key with stake or that enough peers vouch for (E2).
    pub(super) fn consider(
        &mut self,
        link: &mut Link,
        broadcast: &mut Broadcast,
        source: Source,
        proof: EquivocationProof,
        stored: StoredLeader,
    ) -> Result<(), DropReason> {
        let (slot, signer, schedule) = (proof.slot(), proof.signer(), link.env.schedule());
        // If the store cannot tell now, the proof is offered or made again.
        let leader = self.leader_by(link, slot, stored).or(Err(DropReason::NoEpoch))?;
        let is_held = self.equivocations.holds((slot, signer));
        if self.equivocations.holds_strong((slot, signer)) {
            return Ok(());
        } else if is_held && proof.is_weak() {
            self.keep_shreds(link, broadcast, source, &proof, stored);
            return Ok(());
        } else if leader.is_some_and(|leader| leader != signer) {
            return Err(DropReason::NotLeader);
        } else if leader.is_none()
            && !is_held
            && !self.has_stake(link, signer)
            && !self.equivocations.is_vouched_for(link, source, (slot, signer))
        {
            return Err(DropReason::NoEpoch);
        } else if self.is_surplus(link, &proof, stored) {
            return Err(DropReason::OverBudget);
        }
        let is_rooted = self.is_rooted(slot, stored);
        let is_untaken = |it: &SignedHeader| self.witnesses.ration.has_admitted(it.id());
        let was_taken = source == Source::Own && !proof.signed_headers().any(is_untaken);
        let is_old = link.env.now >= schedule.live(slot).end + OLD_AFTER;
        let is_rationed = (is_old && !was_taken)
            || !(has_taken_place(&link.env, slot) || is_rooted)
            || leader.is_none();
        let stays_rooted = is_rooted && slot >= self.forgetting.highest;
        let needs_note = !stays_rooted && stored.noted != leader && self.may_forget_leaders(link);
        let (Link { env, out, signatures, .. }, equivocations) =
            (&mut *link, &mut self.equivocations);
        if let Err(why) = equivocations.check(env, out, signatures, source, &proof, is_rationed) {
            // The peer may be the signer, which will not send the proof again.
            if why == DropReason::OverBudget {
                self.keep_shreds(link, broadcast, source, &proof, stored);
            }
            return Err(why);
        }
        if source != Source::Broadcast {
            push(env, out, &proof);
        }
        if leader.is_some() && !proof.is_weak() {
            broadcast.have_proof(slot);
        }
        equivocations.unnoted.extend(needs_note.then_some((slot, signer)));
        equivocations.adopt(
            env,
            &mut self.out,
            HeldProof { proof: proof.clone(), leader_confirmed: leader.is_some() },
            is_rationed,
        );
        self.keep_shreds(link, broadcast, source, &proof, stored);
        Ok(())
    }

    /// Keeps the shreds of a peer's proof as witnesses, unless a proof that is not weak makes them needless.
    fn keep_shreds(
        &mut self,
        link: &mut Link,
        broadcast: &Broadcast,
        source: Source,
        proof: &EquivocationProof,
        stored: StoredLeader,
    ) {
        let (from, sent) = match source {
            Source::Peer(from) => (from, &proof.shreds()[..]),
            Source::PeerAndStore(from) => (from, &proof.shreds()[1..]),
            Source::Broadcast | Source::Own => return,
        };
        for shred in sent {
            self.keep_rationed(link, broadcast, from, shred, stored);
        }
    }

    /// Handles a proof of which a peer has sent both halves.
    pub(super) fn handle_proof(
        &mut self,
        link: &mut Link,
        broadcast: &mut Broadcast,
        from: ValidatorIndex,
        proof: EquivocationProof,
    ) -> Result<(), DropReason> {
        match self.known_leader(link, proof.slot()) {
            _ if self.equivocations.holds_strong((proof.slot(), proof.signer())) => Ok(()),
            Some(_) if !self.is_surplus(link, &proof, StoredLeader::UNASKED) => {
                self.consider(link, broadcast, Source::Peer(from), proof, StoredLeader::UNASKED)
            }
            _ => {
                // A proof that is refused here is offered again.
                let ticket = broadcast
                    .server
                    .admit_proof(&link.env, &link.out, from)
                    .ok_or(DropReason::OverBudget)?;
                self.out.query(Query::for_peer(ticket, Lookup::Leader(proof)));
                Ok(())
            }
        }
    }

    /// Has the store keep who leads `slot`, unless its rooted block says that.
    pub(super) fn note_leader(&mut self, link: &Link, slot: Slot) {
        if self.forks.rooted_at(slot).is_none()
            && let Some(&leader) = link.env.cluster.signer(slot)
        {
            self.write_queue.offer_note(&mut self.out, slot, leader);
        }
    }

    /// Takes in the proofs that a start has found, and asks the store what it knows of their leaders, and
    /// which proofs are weak.
    pub(super) fn recall_proofs(
        &mut self,
        link: &Link,
        broadcast: &mut Broadcast,
        proofs: Vec<Accusation>,
    ) {
        let (may_forget, mut asked) = (self.may_forget_leaders(link), Vec::new());
        for &(slot, signer) in &proofs {
            let leader = self.known_leader(link, slot);
            self.equivocations.insert((slot, signer), leader == Some(signer));
            if leader == Some(signer) {
                broadcast.have_proof(slot);
            }
            asked.extend((leader.is_none() || may_forget).then_some(slot));
        }
        for slots in asked.chunks(LEADERS_PER_QUERY) {
            self.out.query(Query::own(Lookup::Leaders(slots.into())));
        }
        for proofs in proofs.rchunks(LEADERS_PER_QUERY) {
            self.out.query(Query::own(Lookup::Weak(proofs.into())));
        }
    }

    pub(super) fn handle_recalled_leaders(
        &mut self,
        link: &Link,
        leaders: Vec<(Slot, StoredLeader)>,
    ) {
        for (slot, stored) in leaders {
            if let Ok(Some(leader)) = self.leader_by(link, slot, stored) {
                self.equivocations.recall_confirmed((slot, leader));
            }
            self.note_leader_if_lacking(link, slot, stored);
        }
    }

    /// Evidence may be from a time when the set had no end, and so needed no notes.
    fn note_leader_if_lacking(&mut self, link: &Link, slot: Slot, stored: StoredLeader) {
        if stored.rooted == Ok(None) && stored.noted.is_none() && self.may_forget_leaders(link) {
            self.note_leader(link, slot);
        }
    }

    /// Begins to note who led the slots of the validator file's set that have older witnesses.
    /// The latest witnesses get their notes as a start compares them.
    pub(super) fn recall_older_witnesses(&mut self, link: &Link) {
        let cluster = &link.env.cluster;
        // If the client opens the slots, each has had its note from the first.
        if cluster.schedule().kind().is_clock()
            && !cluster.is_fixed()
            && !cluster.has_forgotten(Slot(0))
        {
            let last = cluster.lanes().last_place(cluster.epochs()[0].spec().last_slot);
            self.versions.begin_noting(last);
            self.note_older_leaders();
        }
    }

    /// Goes on with that once the store has taken the earlier notes.
    pub(super) fn note_older_leaders(&mut self) {
        if let Noting::Until(slot) = self.versions.noting
            && self.write_queue.has_few_notes()
        {
            self.versions.noting = Noting::Reading;
            self.out.query(Query::own(Lookup::WitnessedLeaders(slot)));
        }
    }

    pub(super) fn handle_witnessed_leaders(
        &mut self,
        link: &Link,
        leaders: Vec<(Slot, StoredLeader)>,
    ) {
        let next = leaders.last().and_then(|(slot, _)| slot.0.checked_sub(1)).map(Slot);
        self.versions.noting = next.map_or(Noting::Done, Noting::Until);
        for (slot, stored) in leaders {
            self.note_leader_if_lacking(link, slot, stored);
        }
        self.note_older_leaders();
    }

    /// Has the store look again at the unconfirmed proofs of these slots whose signers may now be known to have led.
    pub(super) fn confirm_proofs(&mut self, link: &Link, slots: RangeInclusive<Slot>) {
        for (slot, signer) in self.equivocations.in_slots(slots) {
            let known = self.known_leader(link, slot);
            if known.is_some_and(|leader| leader != signer) {
                self.equivocations.note_other_leader((slot, signer));
            } else if known.or(link.env.signer(slot).ok()) == Some(signer)
                || self.forks.is_long_final(slot)
            {
                self.equivocations.review(&mut self.out, (slot, signer));
            }
        }
    }

    pub(super) fn handle_review(
        &mut self,
        link: &Link,
        read: Option<(EquivocationProof, StoredLeader)>,
    ) {
        let held = read.and_then(|(proof, stored)| {
            let leader = self.leader_by(link, proof.slot(), stored).ok()?;
            Some(HeldProof { leader_confirmed: leader == Some(proof.signer()), proof })
        });
        self.equivocations.end_review(&mut self.out, held);
    }

    /// Adopts a proof again, from a peer or from the versions that are held, since the store has found it damaged.
    pub fn handle_damaged_proof(&mut self, broadcast: &Broadcast, slot: Slot, signer: PublicKey) {
        self.equivocations.note_damaged((slot, signer));
        self.compare(broadcast, slot, 0);
    }

    /// Sends one proof in turn to a peer, if this node has no stake. Nobody polls such a node for the
    /// proofs that it alone has (E3). The peer may have no stake either, since those with stake may be transports.
    pub(super) fn pass_up_proof(&mut self, link: &mut Link, broadcast: &mut Broadcast) {
        let member = link.env.me.and_then(|me| link.env.cluster.epoch_at(link.env.now).member(me));
        if member.is_none_or(|it| it.stake == 0)
            && let Some((slot, signer)) = self.equivocations.next_turn(&mut link.out)
            && let Some(peer) = some_peers(&link.env, &mut link.out, 1).pop()
        {
            let ticket = broadcast.server.admit_unasked(&link.out, peer);
            self.out.look_up(ticket, Lookup::Proof(slot, signer));
        }
    }

    /// Whether who led a slot is known only for as long as its opening or its epoch is remembered.
    pub(super) fn may_forget_leaders(&self, link: &Link) -> bool {
        link.env.schedule().is_opened_by_client() || !link.env.cluster.is_fixed()
    }
}
