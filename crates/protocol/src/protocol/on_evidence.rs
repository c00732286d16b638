//! From two versions of a slot to a proof: when versions are compared, and whom a proof may accuse
//! (E1, E2, E4).

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use kestrel_shred::{BlockRef, EquivocationProof, PublicKey, Shred, Slot};

use crate::cluster::epoch::ValidatorIndex;
use crate::equivocation::leaders::{HeldProof, StoredLeader};
use crate::equivocation::versions::{SHOWN_TO, show};
use crate::equivocation::{Accusation, OLD_AFTER, Source};
use crate::io::outcome::DropReason;
use crate::io::query::{Comparison, Lookup, Query};
use crate::io::storage::{Unreadable, Write};
use crate::protocol::Protocol;
use crate::time::Time;

/// A start asks the store about this many slots at a time, so that other queries can come between.
const LEADERS_PER_QUERY: usize = 256;

/// Which proofs are adopted, and whether their signers led.
impl Protocol {
    /// The confirmed leader of `slot`, by what is in memory and what is `stored`.
    fn leader_by(&self, slot: Slot, stored: StoredLeader) -> Result<Option<PublicKey>, Unreadable> {
        let remembered = self.forks.rooted_at(slot).map(|info| info.signer);
        let rooted = if self.forks.is_long_final(slot) { stored.rooted } else { Ok(remembered) };
        StoredLeader { rooted, ..stored }.with(&self.env.cluster, slot)
    }

    /// The confirmed leader of `slot`, if the node can tell without its store.
    fn known_leader(&self, slot: Slot) -> Option<PublicKey> {
        self.leader_by(slot, StoredLeader::UNASKED).unwrap_or_default()
    }

    /// Whether any epoch that the node holds gives `key` stake.
    fn has_stake(&self, key: PublicKey) -> bool {
        let cluster = &self.env.cluster;
        let Some(index) = cluster.index_of(&key) else { return false };
        cluster.epochs().iter().any(|it| it.member(index).is_some_and(|member| member.stake > 0))
    }

    /// Adopts a proof against the slot's leader or, if that is not known, against any key with stake (E2).
    pub(super) fn consider(
        &mut self,
        source: Source,
        proof: EquivocationProof,
        stored: StoredLeader,
    ) -> Result<(), DropReason> {
        let (slot, signer, schedule) = (proof.slot(), proof.signer(), self.env.schedule());
        // If the store cannot tell now, the proof is offered or made again.
        let leader = self.leader_by(slot, stored).or(Err(DropReason::NoEpoch))?;
        if self.equivocations.holds((slot, signer)) {
            return Ok(());
        } else if leader.is_some_and(|leader| leader != signer) {
            return Err(DropReason::NotLeader);
        } else if leader.is_none() && source != Source::Own && !self.has_stake(signer) {
            return Err(DropReason::NoEpoch);
        }
        let is_rooted =
            matches!(stored.rooted, Ok(Some(_))) || self.forks.rooted_at(slot).is_some();
        let is_old = self.env.now >= schedule.live(slot).end + OLD_AFTER;
        let is_rationed = (is_old && source != Source::Own)
            || (schedule.may_be_gap(slot) && !is_rooted)
            || leader.is_none();
        let needs_note = !is_rooted && stored.noted != leader && self.may_forget_leaders();
        let Self { env, out, signatures, equivocations, .. } = self;
        equivocations.check(env, out, signatures, source, &proof, is_rationed)?;
        equivocations.unnoted.extend(needs_note.then_some((slot, signer)));
        equivocations.adopt(
            env,
            out,
            HeldProof { proof, leader_confirmed: leader.is_some() },
            is_rationed,
        );
        Ok(())
    }

    /// Handles a proof of which a peer has sent both halves.
    fn handle_proof(
        &mut self,
        from: ValidatorIndex,
        proof: EquivocationProof,
    ) -> Result<(), DropReason> {
        match self.known_leader(proof.slot()) {
            Some(_) => self.consider(Source::Peer(from), proof, StoredLeader::UNASKED),
            None => self.server.look_up_leader(&self.env, &mut self.out, from, proof),
        }
    }

    /// Has the store keep who leads `slot`, unless its rooted block says that.
    pub(super) fn note_leader(&mut self, slot: Slot) {
        if self.forks.rooted_at(slot).is_none()
            && let Some(&leader) = self.env.cluster.signer(slot)
        {
            self.write_queue.offer_note(&mut self.out, slot, leader);
        }
    }

    /// Takes in the proofs that a start has found, and asks the store about the leaders that only it may know.
    pub(super) fn recall_proofs(&mut self, proofs: Vec<Accusation>) {
        let mut unknown = Vec::new();
        for (slot, signer) in proofs {
            let leader = self.known_leader(slot);
            self.equivocations.insert((slot, signer), leader == Some(signer));
            unknown.extend(leader.is_none().then_some(slot));
        }
        for slots in unknown.chunks(LEADERS_PER_QUERY) {
            self.out.query(Query::own(Lookup::Leaders(slots.into())));
        }
    }

    pub(super) fn handle_recalled_leaders(&mut self, leaders: Vec<(Slot, StoredLeader)>) {
        for (slot, stored) in leaders {
            if let Ok(Some(leader)) = self.leader_by(slot, stored) {
                self.equivocations.recall_confirmed((slot, leader));
            }
        }
    }

    /// Has the store look again at the unconfirmed proofs of these slots whose signers now seem to have led.
    fn confirm_proofs(&mut self, slots: RangeInclusive<Slot>) {
        for (slot, signer) in self.equivocations.in_slots(slots) {
            let known = self.known_leader(slot);
            if known.is_some_and(|leader| leader != signer) {
                self.equivocations.note_other_leader((slot, signer));
            } else if known.or(self.env.signer(slot).ok()) == Some(signer) {
                self.equivocations.review(&mut self.out, (slot, signer));
            }
        }
    }

    pub(super) fn handle_review(&mut self, read: Option<(EquivocationProof, StoredLeader)>) {
        let held = read.and_then(|(proof, stored)| {
            let leader = self.leader_by(proof.slot(), stored).ok()?;
            Some(HeldProof { leader_confirmed: leader == Some(proof.signer()), proof })
        });
        if let Some(held) = held.as_ref().filter(|it| it.leader_confirmed) {
            self.write_queue.offer_note(&mut self.out, held.slot(), held.signer());
        }
        self.equivocations.end_review(&mut self.out, held);
    }

    /// Adopts a proof again, from a peer or from the versions that are held, since the store
    /// has found it damaged. [`Event::ProofMended`](crate::Event::ProofMended) follows.
    pub fn handle_damaged_proof(&mut self, now: Time, slot: Slot, signer: PublicKey) {
        self.advance_to(now);
        self.equivocations.note_damaged((slot, signer));
        self.compare(slot, 0);
    }
}

/// Comparing the shreds that peers send.
impl Protocol {
    /// Compares the shred of an unknown set with those in memory, or else has it compared with the
    /// store. Returns whether it conflicts with a set in memory.
    pub(super) fn look_for_conflict(
        &mut self,
        from: ValidatorIndex,
        shred: &Shred,
    ) -> Result<bool, DropReason> {
        let header = shred.signed_header();
        let (slot, accused) = (header.slot, self.known_leader(header.slot));
        let pair = |other: Shred| EquivocationProof::new(other, shred.clone());
        if accused == Some(header.signer) {
            let rival = self.ingest.assembly.conflict(header).cloned();
            if let Some(proof) = rival.map(Shred::from).and_then(pair) {
                return self
                    .consider(Source::Peer(from), proof, StoredLeader::UNASKED)
                    .map(|()| true);
            } else if let Some(proof) = self.versions.shown(slot).cloned().and_then(pair) {
                return self
                    .consider(Source::Peer(from), proof, StoredLeader::UNASKED)
                    .map(|()| false);
            }
        }
        let may_have_led = accused.map_or(self.forks.is_final(slot), |it| it == header.signer);
        if may_have_led && self.has_stored_version(slot) && !self.equivocations.has(slot) {
            self.server.compare_with_store(&self.env, &mut self.out, from, shred);
        }
        Ok(false)
    }

    /// Handles half of a proof, or a shred of a version that a peer shows. If either conflicts
    /// with what this node holds, that one shred is enough for a proof.
    pub(super) fn handle_evidence(
        &mut self,
        from: ValidatorIndex,
        shred: Shred,
    ) -> Result<(), DropReason> {
        let (header, assembly) = (shred.signed_header(), &self.ingest.assembly);
        let is_known = assembly.header_of(&shred).is_some() && assembly.conflict(header).is_none();
        if is_known
            || self.look_for_conflict(from, &shred)?
            || self.equivocations.holds((header.slot, header.signer))
        {
            return Ok(());
        } else if self.env.now < self.env.schedule().live(header.slot).start {
            return Err(DropReason::Early);
        }
        match self.equivocations.pair(self.env.now, from, shred.clone()) {
            Some(proof) => self.handle_proof(from, proof),
            None => self.show_on(from, shred),
        }
    }

    /// Keeps the last shred of a recent block that only others have, and shows it on. Otherwise two
    /// versions that one node each was given would hardly ever meet.
    fn show_on(&mut self, from: ValidatorIndex, shred: Shred) -> Result<(), DropReason> {
        let header = *shred.signed_header();
        if header.block().is_some_and(|block| !self.forks.has_held(block))
            && self.versions.takes_shown(&self.env, header.slot)
            && self.known_leader(header.slot) == Some(header.signer)
        {
            self.signatures.verify_header(&self.env, &mut self.out, from, &header)?;
            show(&self.env, &mut self.out, &shred, SHOWN_TO);
            self.versions.keep_shown(shred);
            if self.has_stored_version(header.slot) {
                self.compare(header.slot, 0);
            }
        }
        Ok(())
    }

    /// Whether the store may hold a block or a witness of `slot`.
    pub(super) fn has_stored_version(&self, slot: Slot) -> bool {
        self.is_stored(slot) || self.versions.is_witnessed(slot)
    }
}

/// Comparing the versions that this node has.
impl Protocol {
    /// Compares a block that has just been completed with any other version, and shows it to a few peers
    /// unless it has been shown on already. The slot's age does not matter, since the leader also chooses when its versions complete.
    pub(super) fn compare_completed(&mut self, block: BlockRef) {
        if self.may_have_rivals(block.slot) {
            self.compare(block.slot, SHOWN_TO);
        } else if !self.equivocations.has(block.slot)
            && self.versions.shown(block.slot).is_none()
            && let Some(last) = self.ingest.assembly.find(block.slot, None, block.id.into())
        {
            show(&self.env, &mut self.out, &last.witness, SHOWN_TO);
        }
    }

    /// Compares a slot that the store has a new witness of, and then shows it to this many `peers`.
    pub(super) fn compare_witnessed(&mut self, slot: Slot, peers: usize) {
        self.versions.note_witness(slot);
        self.compare(slot, peers);
    }

    /// Judges the proofs and the versions of these slots again, since their leaders may have become known.
    pub(super) fn judge_versions(&mut self, slots: RangeInclusive<Slot>) {
        self.confirm_proofs(slots.clone());
        let held = self.forks.in_slots(slots.clone()).map(|info| info.block.slot);
        let in_memory = self.ingest.assembly.slots().filter(|slot| slots.contains(slot));
        let witnessed = self.versions.witnessed(slots.clone());
        for slot in BTreeSet::from_iter(held.chain(in_memory).chain(witnessed)) {
            if self.may_have_rivals(slot) {
                self.compare(slot, 0);
            }
        }
    }

    /// Writes down the versions that were only shown, and gives one of the latest witnesses and one of the
    /// older ones their turns.
    pub(super) fn sweep_versions(&mut self) {
        self.versions.sweep(&self.env, &mut self.out, |block| self.forks.has_held(block));
        if let Some(slot) = self.versions.next_turn(|slot| self.equivocations.has(slot)) {
            self.compare(slot, 1);
        }
        self.versions.begin_older_turn(&mut self.out);
    }

    /// The write that keeps the witnesses of unfinished versions which are only in memory, if there are any (E1).
    /// Apply it at a stop, after all other writes.
    pub fn last_write(&self) -> Option<Write> {
        let shreds = self.ingest.assembly.unwritten_witnesses();
        (!shreds.is_empty()).then_some(Write::Witnesses(shreds))
    }

    /// The same for their lower witnesses. Apply it after that one, since it takes longer and matters less.
    pub fn last_lower_write(&self) -> Option<Write> {
        let shreds = self.ingest.assembly.unwritten_lower_witnesses();
        (!shreds.is_empty()).then_some(Write::LowerWitnesses(shreds))
    }

    pub(super) fn handle_older_witness(&mut self, slot: Option<Slot>) {
        self.versions.end_older_turn(slot);
        slot.into_iter().for_each(|slot| self.compare(slot, 1));
    }

    /// Sends one proof in turn to a peer, if this node has no stake. Nobody polls such a node for the
    /// proofs that it alone has (E3).
    pub(super) fn pass_up_proof(&mut self) {
        let member = self.env.me.and_then(|me| self.env.cluster.epoch_at(self.env.now).member(me));
        if member.is_none_or(|it| it.stake == 0)
            && let Some(accusation) = self.equivocations.next_turn(&mut self.out)
            && let Some(peer) = self.out.any_peer(&self.env)
        {
            self.server.send_proof(&mut self.out, peer, accusation);
        }
    }

    /// Whether the node may have seen more than one version of `slot`.
    fn may_have_rivals(&self, slot: Slot) -> bool {
        let in_memory = self.versions.in_memory(&self.ingest.assembly, slot);
        let is_held =
            |it: &&Shred| it.signed_header().block().is_some_and(|it| self.forks.has_held(it));
        let stored = self.forks.versions(slot) + usize::from(self.forks.rooted_at(slot).is_some());
        self.versions.is_witnessed(slot)
            || stored + in_memory.iter().filter(|it| !is_held(it)).count() > 1
    }

    fn compare(&mut self, slot: Slot, peers: usize) {
        if !self.equivocations.has(slot) {
            self.versions.compare(slot, peers);
            self.versions.compare_next(&mut self.out, &self.ingest.assembly);
        }
    }

    /// Whether who led a slot is known only for as long as its opening or its epoch is remembered.
    fn may_forget_leaders(&self) -> bool {
        self.env.schedule().is_opened_by_client() || !self.env.cluster.is_fixed()
    }

    pub(super) fn handle_comparison(&mut self, comparison: Comparison) {
        let Comparison { slot, leader: stored, proofs, unrivalled, below_gaps } = comparison;
        let rooted_signer = stored.rooted.unwrap_or_default();
        if rooted_signer.is_some_and(|signer| proofs.iter().all(|it| it.signer() != signer)) {
            // Whatever conflicts with those witnesses conflicts with the rooted block too.
            self.versions.retire_witnesses(slot);
        }
        let peers = self.versions.end_comparison();
        for proof in proofs {
            // A proof that is refused now is made again when its witness has its turn.
            _ = self.consider(Source::Own, proof, stored);
        }
        let accused = self.leader_by(slot, stored).unwrap_or_default();
        if stored.rooted == Ok(None)
            && stored.noted != accused
            && unrivalled.iter().any(|it| Some(it.signed_header().signer) == accused)
            && self.forks.versions(slot) == 0
            && self.may_forget_leaders()
        {
            self.note_leader(slot);
        }
        let may_have_led = |it: &&Shred| accused.is_none_or(|key| key == it.signed_header().signer);
        if peers > 0 {
            let lower = self.out.rng.choice(Vec::from_iter(below_gaps.iter().filter(may_have_led)));
            for shred in unrivalled.iter().filter(may_have_led).chain(lower) {
                show(&self.env, &mut self.out, shred, peers);
            }
        }
        self.versions.compare_next(&mut self.out, &self.ingest.assembly);
    }
}
