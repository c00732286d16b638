//! From two versions of a slot to a proof: when versions are written down, compared and shown (E1, E4).

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::outcome::DropReason;
use kestrel_link::wire::message::Message;
use kestrel_link::wire::packet::{Body, Route};
use kestrel_link::wire::shown::Shown;
use kestrel_shred::{BlockRef, EquivocationProof, Half, SetId, Shred, SignedHeader, Slot, Witness};

use crate::protocol::Protocol;
use kestrel_ledger::equivocation::Source;
use kestrel_ledger::equivocation::comparison::Comparison;
use kestrel_ledger::equivocation::leaders::StoredLeader;
use kestrel_ledger::equivocation::versions::{SHOWN_TO, show, show_headers};
use kestrel_ledger::io::query::{Lookup, Query};

/// Comparing what peers send.
impl Protocol {
    /// Compares the shred of an unknown set with those in memory, or else has it compared with the
    /// store. Returns whether it conflicts with a set in memory.
    pub(super) fn look_for_conflict(
        &mut self,
        from: ValidatorIndex,
        half: &Half,
    ) -> Result<bool, DropReason> {
        let header = half.header();
        if self.known_leader(header.slot) == Some(header.signer)
            && let Some(rival) = self.rival_in_memory(header)
            && let Some(proof) = EquivocationProof::from_halves(rival.into(), half.clone())
        {
            self.consider(Source::Peer(from), proof, StoredLeader::UNASKED)?;
            return Ok(self.ingest.assembly.conflict(header).is_some());
        }
        if self.may_conflict_with_store(header) {
            let ticket =
                self.server.admit_comparison(&self.env, &mut self.out, from, header, false);
            self.out.look_up(ticket, Lookup::Conflict(half.clone()));
        }
        Ok(false)
    }

    /// A shred of each set of `slot` that is in memory.
    fn shreds_in_memory(&self, slot: Slot) -> impl Iterator<Item = &Shred> {
        self.ingest.assembly.sets(slot).map(|set| &*set.witness).chain(self.versions.shown(slot))
    }

    fn shred_in_memory(&self, set: SetId) -> Option<Shred> {
        self.shreds_in_memory(set.slot()).find(|it| it.signed_header().id() == set).cloned()
    }

    fn rival_in_memory(&self, header: &SignedHeader) -> Option<Shred> {
        self.shreds_in_memory(header.slot)
            .find(|it| it.signed_header().conflict(header).is_some())
            .cloned()
    }

    /// Whether comparing `header` with the store might give a proof that the node would adopt.
    fn may_conflict_with_store(&self, header: &SignedHeader) -> bool {
        let slot = header.slot;
        self.has_stored_version(slot)
            && !self.equivocations.has(slot)
            && self.known_leader(slot).is_none_or(|leader| leader == header.signer)
    }

    /// Handles a shred that is part of a proof, or of a version that a peer shows.
    pub(super) fn handle_evidence(
        &mut self,
        from: ValidatorIndex,
        shred: Shred,
    ) -> Result<(), DropReason> {
        self.halves.add_shred(from, shred).iter().try_for_each(|half| self.handle_half(from, half))
    }

    /// If a half conflicts with what this node holds, it is enough for a proof. Otherwise it waits for the other.
    fn handle_half(&mut self, from: ValidatorIndex, half: &Half) -> Result<(), DropReason> {
        let (header, now) = (half.header(), self.env.now);
        let is_known =
            self.shred_in_memory(header.id()).is_some() && self.rival_in_memory(header).is_none();
        if (!is_known && self.look_for_conflict(from, half)?)
            || self.equivocations.holds((header.slot, header.signer))
        {
            return Ok(());
        } else if !is_known && now < self.env.schedule().live(header.slot).start {
            return Err(DropReason::Early);
        }
        match self.halves.pair(now, from, half) {
            Some(proof) => self.handle_proof(from, proof),
            None if is_known => Ok(()),
            None => self.show_on(from, half.shred()),
        }
    }

    pub(super) fn handle_shown(
        &mut self,
        from: ValidatorIndex,
        shown: Shown,
    ) -> Result<(), DropReason> {
        let answer = match shown {
            Shown::Half(header, set) => {
                let half = self.halves.add_header(self.env.now, from, header, set);
                return half.map_or(Ok(()), |half| self.handle_half(from, &half));
            }
            Shown::Lacking(set) => self.shred_in_memory(set),
            Shown::Headers(headers) => self.compare_shown(from, headers),
        };
        answer
            .into_iter()
            .for_each(|it| self.server.send_evidence(&self.env, &mut self.out, from, it));
        Ok(())
    }

    /// Returns a shred in memory that conflicts with one of these headers, or else has the store look for
    /// one. Only the peer has a shred of its own version, so it is the peer that makes the proof.
    fn compare_shown(
        &mut self,
        from: ValidatorIndex,
        mut headers: Vec<SignedHeader>,
    ) -> Option<Shred> {
        if let Some(rival) = headers.iter().find_map(|header| self.rival_in_memory(header)) {
            return Some(rival);
        }
        headers.retain(|it| self.shred_in_memory(it.id()).is_none() && !self.has_held_end(it));
        let first = *headers.first()?;
        if self.would_show_on(&first) {
            self.out.send_message(&self.env, from, &Message::Shown(Shown::Lacking(first.id())));
        }
        if headers.iter().any(|header| self.may_conflict_with_store(header)) {
            let ticket = self.server.admit_comparison(&self.env, &mut self.out, from, &first, true);
            self.out.look_up(ticket, Lookup::Shown(first.slot, headers));
        }
        None
    }

    /// Whether `header` ends a block that this node holds or has lately held.
    fn has_held_end(&self, header: &SignedHeader) -> bool {
        header.block().is_some_and(|block| self.forks.has_held(block))
    }

    fn would_show_on(&self, header: &SignedHeader) -> bool {
        header.last
            && !self.has_held_end(header)
            && self.versions.takes_shown(&self.env, header.slot)
            && self.known_leader(header.slot) == Some(header.signer)
    }

    /// Keeps the last shred of a recent block that only others have, and shows it on. Otherwise two
    /// versions that one node each was given would hardly ever meet.
    fn show_on(&mut self, from: ValidatorIndex, shred: &Shred) -> Result<(), DropReason> {
        let header = shred.signed_header();
        if self.would_show_on(header) {
            self.signatures.verify_header(&self.env, &mut self.out, from, header)?;
            show(&self.env, &mut self.out, Body::Shred(Route::Evidence, shred.clone()), SHOWN_TO);
            self.witnesses.keep(&mut self.out, Witness::Shred(shred.clone()));
            self.versions.keep_shown(shred.clone());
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
    /// Has the store keep the header of a set that is about to enter memory, and the whole `shred` if the set is
    /// the first of its version to come, or its last.
    pub(super) fn keep_witness(&mut self, shred: &Shred) {
        let (header, assembly) = (shred.signed_header(), &self.ingest.assembly);
        if self.wants.is_refetching(header.slot) && self.fetcher.trust(header.id()).is_named() {
            // The block has had its witnesses, or is rooted as soon as it is whole.
            return;
        }
        let is_first = assembly.sets(header.slot).all(|set| set.header.signer != header.signer)
            || assembly.conflict(header).is_some();
        let witness = match is_first || header.last {
            true => Witness::Shred(shred.clone()),
            false => Witness::Header(*header),
        };
        // A proof on disk says all that further versions could.
        if !self.equivocations.is_saved((header.slot, header.signer)) {
            self.witnesses.keep(&mut self.out, witness);
        }
    }

    /// Compares a block that has just been completed with any other version, and shows it to a few peers
    /// unless it has been shown on already. The slot's age does not matter, since the leader also chooses when its versions complete.
    pub(super) fn compare_completed(&mut self, block: BlockRef) {
        if self.may_have_rivals(block.slot) {
            self.compare(block.slot, SHOWN_TO);
        } else if !self.equivocations.has(block.slot)
            && self.versions.shown(block.slot).is_none()
            && let Some(last) = self.ingest.assembly.find(block.slot, None, block.id.into())
        {
            show_headers(&self.env, &mut self.out, vec![*last.header], SHOWN_TO);
        }
    }

    /// Compares a slot that has a version of which only witnesses are left, and then shows it to this many `peers`.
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

    /// Compares the slots that have left memory unfinished, and gives one of the latest witnesses and one of the
    /// older ones their turns.
    pub(super) fn sweep_versions(&mut self) {
        self.witnesses.sweep(&mut self.out);
        self.halves.sweep(self.env.now);
        self.versions.sweep(&self.env, |block| self.forks.has_held(block));
        for slot in std::mem::take(&mut self.ingest.assembly.given_up) {
            self.compare_witnessed(slot, 0);
        }
        if let Some(slot) = self.versions.next_turn(|slot| self.equivocations.has(slot)) {
            self.compare(slot, 1);
        }
        self.versions.begin_older_turn(&mut self.out);
    }

    pub(super) fn handle_older_witness(&mut self, slot: Option<Slot>) {
        self.versions.end_older_turn(slot);
        slot.into_iter().for_each(|slot| self.compare(slot, 1));
    }

    /// Whether the node may have seen more than one version of `slot`.
    fn may_have_rivals(&self, slot: Slot) -> bool {
        let mut headers = Vec::from_iter(self.shreds_in_memory(slot).map(Shred::signed_header));
        headers.sort_by_key(|header| (header.signer, header.number));
        let versions =
            headers.chunk_by(|one, next| one.signer == next.signer && one.conflict(next).is_none());
        let in_memory =
            versions.filter(|sets| !sets.iter().any(|it| self.has_held_end(it))).count();
        let stored = self.forks.versions(slot) + usize::from(self.forks.rooted_at(slot).is_some());
        self.versions.is_witnessed(slot) || stored + in_memory > 1
    }

    /// Gives the store the next slot that is due, with the witnesses of it that the store may lack.
    fn compare_next(&mut self) {
        if let Some(slot) = self.versions.begin_comparison() {
            let in_memory = self.shreds_in_memory(slot).cloned().map(Witness::Shred);
            let witnesses = in_memory.chain(self.witnesses.failed(slot).cloned()).collect();
            self.out.query(Query::own(Lookup::Versions(slot, witnesses)));
        }
    }

    pub(super) fn compare(&mut self, slot: Slot, peers: usize) {
        if !self.equivocations.has(slot) {
            self.versions.compare(slot, peers);
            self.compare_next();
        }
    }

    pub(super) fn handle_comparison(&mut self, comparison: Comparison) {
        let Comparison { slot, leader: stored, proofs, mut run_ends } = comparison;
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
            && run_ends.iter().any(|it| Some(it.signer) == accused)
            && self.forks.versions(slot) == 0
            && self.may_forget_leaders()
        {
            self.note_leader(slot);
        }
        run_ends.retain(|header| accused.is_none_or(|key| key == header.signer));
        show_headers(&self.env, &mut self.out, run_ends, peers);
        self.compare_next();
    }
}
