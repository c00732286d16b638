//! From two versions of a slot to a proof: when versions are compared, and whom a proof may accuse
//! (E1, E2, E4).

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use kestrel_shred::{BlockRef, EquivocationProof, PublicKey, Shred, Slot};

use crate::cluster::Cluster;
use crate::cluster::epoch::ValidatorIndex;
use crate::equivocation::versions::{SHOWN_TO, show, show_rivals};
use crate::equivocation::{Accusation, Backing, OLD_AFTER, Source, accused};
use crate::io::outcome::DropReason;
use crate::io::query::{Comparison, Query};
use crate::io::storage::{Dropped, Note, RootedSigner, Write};
use crate::protocol::Protocol;
use crate::time::Time;

/// What `cluster` says of the leader of `slot`. The client's word rests on no epoch. An epoch's own list
/// does, unless no later epoch can govern the slot.
fn note_by(cluster: &Cluster, slot: Slot) -> Option<Note> {
    let (&leader, epoch) = (cluster.signer(slot)?, cluster.epoch(slot));
    Some(Note {
        leader,
        is_sure: !cluster.lists_leaders(epoch) || epoch.spec().last_slot.is_some(),
    })
}

/// Whom a proof may accuse.
impl Protocol {
    fn accused(&self, slot: Slot) -> Option<PublicKey> {
        accused(&self.env, &self.forks, slot)
    }

    /// Adopts a proof if it accuses its slot's leader. `rooted_signer` is the store's word on that. If the
    /// node cannot tell, it adopts the proof only if it `is_backed`, by peers that vouch or by its own note of the
    /// leader, and marks it so.
    pub(super) fn consider(
        &mut self,
        source: Source,
        proof: EquivocationProof,
        rooted_signer: RootedSigner,
        is_backed: bool,
    ) -> Result<(), DropReason> {
        let (slot, schedule) = (proof.slot(), self.env.schedule());
        if rooted_signer.is_err() && self.forks.is_long_final(slot) {
            // The epoch may be the wrong one. The proof is offered or made again.
            return Err(DropReason::NoEpoch);
        }
        let rooted_signer = rooted_signer.unwrap_or_default();
        let leader = rooted_signer.or(self.accused(slot));
        let is_ruled_out = leader.is_none() && self.cannot_have_led(slot, proof.signer());
        if leader.is_some_and(|leader| leader != proof.signer()) {
            return Err(DropReason::NotLeader);
        } else if (leader.is_none() && !is_backed)
            || (is_ruled_out && !self.may_lack_epoch(&self.env.cluster, slot))
        {
            return Err(DropReason::NoEpoch);
        }
        let proof = proof.with_leader_unknown(leader.is_none());
        let is_rooted = rooted_signer.is_some() || self.forks.rooted_at(slot).is_some();
        let is_old = self.env.now >= schedule.live(slot).end + OLD_AFTER;
        let is_rationed = (is_old && source != Source::Own)
            || (schedule.may_be_gap(slot) && !is_rooted)
            || is_ruled_out;
        let Self { env, out, signatures, equivocations, .. } = self;
        let accusation = (slot, proof.signer());
        equivocations.adopt(env, out, signatures, source, proof, is_rationed)?;
        // Writing the proof ends its doubt, so no mark may follow that write.
        self.records.doubted.remove(&accusation);
        Ok(())
    }

    /// Handles a proof of which a peer has sent both halves. The peer's word counts only if it `vouches`.
    fn handle_proof(
        &mut self,
        from: ValidatorIndex,
        proof: EquivocationProof,
        vouches: bool,
    ) -> Result<(), DropReason> {
        let (slot, signer, cluster) = (proof.slot(), proof.signer(), &self.env.cluster);
        // A listed leader could sign twice in every slot of a gap, and any validator in a slot whose
        // leader is not known. An upstream is believed on the first point, since the proof is true.
        let schedule = cluster.schedule();
        let is_real = !schedule.may_be_gap(slot)
            || (schedule.live(slot).contains(&self.env.now) && !schedule.is_jumped(slot))
            || self.forks.versions(slot) > 0
            || (vouches && self.following.upstreams.has(from));
        if self.forks.rooted_at(slot).is_some() || (is_real && self.accused(slot).is_some()) {
            return self.consider_sent(from, proof, Backing::Known);
        }
        let is_passed = self.forks.is_final(slot) && slot >= self.forks.start_slot();
        let may_have_led = cluster.may_lead(slot, &signer) || slot < cluster.kept_from();
        // A follower hears from nobody but its upstreams, whatever stake they have. A proof against a
        // listed leader is true even in a gap, so any peer but the signer is believed, within the ration.
        let is_believed = (!self.env.is_member() && self.following.upstreams.has(from))
            || (self.accused(slot).is_some() && cluster.index_of(&signer) != Some(from));
        if is_passed && (may_have_led || self.may_lack_epoch(cluster, slot)) {
            // The epoch may be the right one after all, so no validator outweighs it alone.
            let needed = if may_have_led { 1 } else { 2 };
            if vouches && (is_believed || self.vouches.add(&self.env, from, &proof, needed)) {
                return self.consider_sent(from, proof, Backing::Vouched);
            }
            _ = self.consider_sent(from, proof, Backing::Lacking);
        }
        Err(self.env.signer(slot).err().unwrap_or(DropReason::Unsolicited))
    }

    /// Considers a proof that a peer has sent, once the store has said whether its slot has a rooted block
    /// that has left memory, or a note.
    fn consider_sent(
        &mut self,
        from: ValidatorIndex,
        proof: EquivocationProof,
        backing: Backing,
    ) -> Result<(), DropReason> {
        if backing == Backing::Known && !self.forks.is_long_final(proof.slot()) {
            return self.consider(Source::Peer(from), proof, Ok(None), false);
        }
        let other = self.equivocations.signers(proof.slot()).first().copied();
        self.server.look_up_leader(&self.env, &mut self.out, from, proof, other, backing)
    }

    /// Considers that proof, now that the store has also given its slot's `note`.
    pub(super) fn handle_leader(
        &mut self,
        from: ValidatorIndex,
        proof: EquivocationProof,
        backing: Backing,
        rooted_signer: RootedSigner,
        note: Option<Note>,
    ) {
        let note = self.standing_note(proof.slot(), note);
        let is_noted = note.is_some_and(|it| it.leader == proof.signer());
        if is_noted || backing != Backing::Lacking {
            let is_vouched = backing == Backing::Vouched && note.is_none_or(|it| !it.is_sure);
            _ = self.consider(Source::Peer(from), proof, rooted_signer, is_noted || is_vouched);
        }
    }

    /// The `note` of `slot`, if it counts. An epoch that came after it says more, for as long as the node has that.
    pub(super) fn standing_note(&self, slot: Slot, note: Option<Note>) -> Option<Note> {
        note.filter(|it| !self.cannot_have_led(slot, it.leader))
    }

    /// Has the store keep who leads `slot`, unless its rooted block says that.
    pub(super) fn note_leader(&mut self, slot: Slot) {
        if self.forks.rooted_at(slot).is_none() {
            self.write_queue.offer_note(&mut self.out, slot, note_by(&self.env.cluster, slot));
        }
    }

    /// Corrects the notes of the remembered openings, before the epoch that `cluster` has at `first` is added.
    pub(super) fn correct_notes(&mut self, cluster: &Cluster, first: Slot) {
        let before = &self.env.cluster;
        for slot in cluster.schedule().opened_from(first).filter(|&slot| cluster.governs(slot)) {
            let note = note_by(cluster, slot);
            let is_changed = !before.governs(slot) || note_by(before, slot) != note;
            if is_changed && self.forks.rooted_at(slot).is_none() {
                self.write_queue.offer_note(&mut self.out, slot, note);
            }
        }
    }

    /// Whether a proof accuses a key that did not lead its slot, by `cluster` and the remembered roots.
    pub(super) fn seems_false(&self, cluster: &Cluster, (slot, signer): Accusation) -> bool {
        match self.forks.rooted_at(slot) {
            Some(rooted) => rooted.signer != signer,
            // The store named the signer, and the epoch may be the wrong one.
            None if slot < self.env.first_known_slot && self.forks.is_long_final(slot) => false,
            None => self.epochs_refute(cluster, (slot, signer)),
        }
    }

    /// Whether `cluster` may lack the epoch of `slot`, because the node joined in a later one. An earlier
    /// epoch without a last slot then seems to govern the slot. The client's opening settles the matter.
    pub(super) fn may_lack_epoch(&self, cluster: &Cluster, slot: Slot) -> bool {
        let (epoch, joined_in) =
            (cluster.epoch(slot).spec(), cluster.epoch(self.joined_at()).spec());
        epoch.last_slot.is_none()
            && (epoch.first_slot < slot && slot < joined_in.first_slot)
            && cluster.named_leader(slot).is_none()
    }

    /// Whether `cluster` shows a held proof to be false. No guess does, if the peers have outweighed one for it.
    pub(super) fn epochs_refute(&self, cluster: &Cluster, (slot, signer): Accusation) -> bool {
        let has_outweighed = self.equivocations.against_guess.contains(&(slot, signer));
        cluster.rules_out_signer(slot, &signer)
            && !(has_outweighed && self.may_lack_epoch(cluster, slot))
    }

    /// Voids the proofs of these slots that are known not to accuse their leaders (I8).
    fn void_proofs(&mut self, slots: RangeInclusive<Slot>) {
        let suspects = self
            .equivocations
            .in_slots(slots)
            .filter(|&it| self.seems_false(&self.env.cluster, it));
        // A rooted block says more than an epoch, even if it has left memory.
        let (old, voided): (Vec<_>, _) = suspects.partition(|it| self.forks.is_long_final(it.0));
        self.ask_for_signers(old.into_iter().map(|(slot, _)| slot).collect());
        let is_certain = |it| self.forks.rooted_at(it).is_some();
        let voided = Vec::from_iter(voided.into_iter().map(|it| (it, is_certain(it.0))));
        self.void_or_doubt(voided);
    }

    /// Voids proofs that seem false, each with whether its slot's rooted block says so. If only the epochs
    /// do, and did so at the start already, the proof stays on disk: set aside if the validator file has
    /// changed, and otherwise in doubt.
    fn void_or_doubt(&mut self, suspects: Vec<(Accusation, bool)>) {
        let mut voided = Vec::new();
        for (accusation, is_certain) in suspects {
            let at_start = self.equivocations.ruled_out_at_start.remove(&accusation);
            let Some(is_file_changed) = at_start.filter(|_| !is_certain) else {
                voided.push(accusation);
                continue;
            };
            self.hide_proof(accusation);
            if is_file_changed {
                self.equivocations.void(&[accusation]);
                self.records.add_voided([Dropped::ProofSetAside(accusation.0, accusation.1)]);
            }
        }
        self.drop_proofs(voided);
    }

    /// Counts a stored proof as not held, until a comparison of its halves has it adopted again. The store
    /// marks it, since a start cannot judge it once its epoch is forgotten.
    pub(super) fn hide_proof(&mut self, accusation: Accusation) {
        self.records.doubted.insert(accusation);
        self.equivocations.forget(accusation);
        self.versions.doubted_proofs.insert(accusation);
    }

    fn ask_for_signers(&mut self, slots: BTreeSet<Slot>) {
        if !slots.is_empty() {
            self.records.open_queries += 1;
            self.equivocations.unjudged.extend(&slots);
            self.out.query(Query::signers(Vec::from_iter(slots)));
        }
    }

    /// Asks again about the proofs that the store could not help to judge, unless that would keep an epoch waiting.
    pub(super) fn judge_proofs_again(&mut self) {
        if self.records.open_queries == 0 {
            self.ask_for_signers(self.equivocations.unjudged.clone());
        }
    }

    /// Puts in doubt the proofs that still wait for the store's word, before the epochs that rule them out are
    /// forgotten. Their rooted blocks bring the true ones back.
    pub(super) fn doubt_unjudged_proofs(&mut self, before: Slot) {
        for slot in Vec::from_iter(self.equivocations.unjudged.extract_if(..before, |_| true)) {
            let proofs = self.equivocations.in_slots(slot..=slot);
            let suspects =
                Vec::from_iter(proofs.filter(|&it| self.epochs_refute(&self.env.cluster, it)));
            // One that is not on disk yet cannot be marked there, and nobody has been told of it.
            let (untold, stored): (_, Vec<_>) =
                suspects.into_iter().partition(|&it| self.equivocations.is_untold(it));
            stored.into_iter().for_each(|it| self.hide_proof(it));
            self.drop_proofs(untold);
        }
    }

    fn cannot_have_led(&self, slot: Slot, signer: PublicKey) -> bool {
        self.env.cluster.rules_out_signer(slot, &signer)
    }

    /// Voids the proofs of these slots, unless they accuse the signers of the store's rooted blocks, or may.
    pub(super) fn handle_signers(&mut self, signers: Vec<(Slot, RootedSigner)>) {
        let mut voided = Vec::new();
        for (slot, rooted) in signers {
            let Ok(rooted) = rooted else { continue };
            self.equivocations.unjudged.remove(&slot);
            let is_false = |&(_, signer): &Accusation| match rooted {
                Some(rooted) => rooted != signer,
                None => self.epochs_refute(&self.env.cluster, (slot, signer)),
            };
            let suspects = self.equivocations.in_slots(slot..=slot).filter(is_false);
            voided.extend(suspects.map(|it| (it, rooted.is_some())));
        }
        self.void_or_doubt(voided);
        self.records.open_queries -= 1;
        self.records.write_next(&mut self.out);
    }

    fn drop_proofs(&mut self, voided: Vec<Accusation>) {
        if !voided.is_empty() {
            self.equivocations.void(&voided);
            voided.iter().for_each(|it| _ = self.versions.doubted_proofs.remove(it));
            self.records
                .add_voided(voided.into_iter().map(|(slot, key)| Dropped::ProofVoided(slot, key)));
            self.records.write_next(&mut self.out);
        }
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
        let (slot, accused) = (header.slot, self.accused(header.slot));
        let pair = |other: Shred| EquivocationProof::new(other, shred.clone());
        let is_long_final = self.forks.is_long_final(slot);
        if accused == Some(header.signer) && !is_long_final {
            let rival = self.ingest.assembly.conflict(header).cloned();
            if let Some(proof) = rival.map(Shred::from).and_then(pair) {
                return self.consider(Source::Peer(from), proof, Ok(None), false).map(|()| true);
            } else if let Some(proof) = self.versions.shown(slot).cloned().and_then(pair) {
                return self.consider(Source::Peer(from), proof, Ok(None), false).map(|()| false);
            }
        }
        let may_have_led =
            is_long_final || accused.map_or(self.forks.is_final(slot), |it| it == header.signer);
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
        match self.equivocations.pair(self.env.now, from, shred.clone(), true) {
            Some((proof, vouches)) => self.handle_proof(from, proof, vouches),
            None => self.show_on(from, shred),
        }
    }

    /// Handles an answer that no request awaits. Most are merely late, but it may be half of a proof whose
    /// sender cannot tell the leader (E4). Only a pair of them costs a signature check or a query.
    pub(super) fn handle_unasked(&mut self, from: ValidatorIndex, shred: &Shred) {
        let header = shred.signed_header();
        let (slot, now) = (header.slot, self.env.now);
        let is_early = now < self.env.schedule().live(slot).start || self.env.awaits_opening(slot);
        if self.equivocations.holds((slot, header.signer))
            || (is_early && !self.forks.is_final(slot))
        {
            return;
        }
        // The other half is dropped as spare if its set is in memory.
        let proof = match self.ingest.assembly.conflict(header) {
            Some(rival) => EquivocationProof::new(rival.clone().into(), shred.clone()),
            None => self.equivocations.pair(now, from, shred.clone(), false).map(|it| it.0),
        };
        if let Some(proof) = proof {
            _ = self.handle_proof(from, proof, false);
        }
    }

    /// Keeps the last shred of a recent block that only others have, and shows it on. Otherwise two
    /// versions that one node each was given would hardly ever meet.
    fn show_on(&mut self, from: ValidatorIndex, shred: Shred) -> Result<(), DropReason> {
        let header = *shred.signed_header();
        if header.block().is_some_and(|block| !self.forks.has_held(block))
            && self.versions.takes_shown(&self.env, header.slot)
            && self.accused(header.slot) == Some(header.signer)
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
        self.void_proofs(slots.clone());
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

    /// Whether only witnesses are left of `slot`, and they may outlive its opening or its epoch.
    fn may_forget_leader(&self, slot: Slot) -> bool {
        let is_passing =
            self.env.schedule().is_opened_by_client() || self.env.cluster.epochs().len() > 1;
        is_passing && self.forks.versions(slot) == 0 && self.forks.rooted_at(slot).is_none()
    }

    pub(super) fn handle_comparison(&mut self, comparison: Comparison) {
        let Comparison { slot, rooted_signer: answer, note, proofs, unrivalled, below_gaps } =
            comparison;
        let rooted_signer = answer.unwrap_or_default();
        if rooted_signer.is_some_and(|signer| proofs.iter().all(|it| it.signer() != signer)) {
            // Whatever conflicts with those witnesses conflicts with the rooted block too.
            self.versions.retire_witnesses(slot);
        }
        let (doubted, peers) = (self.versions.doubted(slot), self.versions.end_comparison());
        for proof in proofs {
            // A proof that is refused now is made again when its witness has its turn.
            let signer = proof.signer();
            let is_doubted = doubted.contains(&signer);
            let is_cleared = is_doubted && self.env.cluster.may_lead(slot, &signer);
            // A note that rests on a guess may be older than the epoch which ruled the proof out.
            let is_noted = self
                .standing_note(slot, note)
                .is_some_and(|it| it.leader == signer && (it.is_sure || !is_doubted));
            let adopted = self.consider(Source::Own, proof.clone(), answer, is_cleared || is_noted);
            let is_unjudged = adopted == Err(DropReason::NoEpoch) && !is_doubted;
            if is_unjudged && peers > 0 && !self.cannot_have_led(slot, signer) {
                show_rivals(&self.env, &mut self.out, &proof, peers);
            }
        }
        let refuted = doubted.into_iter().filter(|&key| rooted_signer.is_some_and(|it| it != key));
        self.drop_proofs(refuted.map(|key| (slot, key)).collect());
        let accused = rooted_signer.or(self.accused(slot));
        if let Some(leader) = accused.filter(|_| answer == Ok(None))
            && note.is_none_or(|it| it.leader != leader)
            && unrivalled.iter().any(|it| it.signed_header().signer == leader)
            && self.may_forget_leader(slot)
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
