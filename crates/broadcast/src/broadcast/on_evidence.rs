//! From two versions of a recent slot to a proof (E1, E4). Whatever memory cannot settle is passed up as [`Stray`].

use std::ops::RangeInclusive;

use kestrel_link::Link;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::io::outcome::DropReason;
use kestrel_link::wire::packet::{Body, Route};
use kestrel_link::wire::shown::Shown;
use kestrel_shred::{BlockRef, EquivocationProof, Half, SetId, Shred, SignedHeader, Slot};

use crate::broadcast::Broadcast;
use crate::evidence::OLD_AFTER;
use crate::evidence::spread::{SHOWN_TO, push, show};
use crate::output::{Output, Stray};

impl Broadcast {
    /// A shred of each set of `slot` that is in memory.
    pub fn witnesses(&self, slot: Slot) -> impl Iterator<Item = &Shred> {
        let shown = self.evidence.shown.get(&slot);
        self.ingest.assembly.sets(slot).map(|set| &*set.witness).chain(shown)
    }

    /// The first of these slots that has [witnesses](Self::witnesses).
    pub fn first_witnessed(&self, slots: RangeInclusive<Slot>) -> Option<Slot> {
        let shown = self.evidence.shown.range(slots.clone()).next().map(|(&slot, _)| slot);
        self.ingest.assembly.slots_in(slots).take(1).chain(shown).min()
    }

    /// The last slot that has any.
    pub fn last_witnessed(&self) -> Option<Slot> {
        self.ingest.assembly.slots().chain(self.evidence.shown.keys().next_back().copied()).max()
    }

    /// An unchecked shred that waits for its epoch or its opening and conflicts with `header`, and its sender.
    pub fn early_rival_of(&self, header: &SignedHeader) -> Option<(ValidatorIndex, &Shred)> {
        self.evidence.early.rival_of(header)
    }

    /// Shows a block that has just been completed to a few peers, unless it has been shown on already.
    pub fn show(&mut self, link: &mut Link, block: BlockRef) {
        if !self.evidence.shown.contains_key(&block.slot)
            && !self.evidence.proven.contains(&block.slot)
            && let Some(last) = self.ingest.assembly.find(block.slot, None, block.id.into())
        {
            self.evidence.completed.add(&link.env, &mut link.out, *last.header);
        }
    }

    /// Says that the layer above has a proof against the leader of `slot`, so that no other is pushed.
    pub fn have_proof(&mut self, slot: Slot) {
        self.evidence.proven.insert(slot);
    }

    /// Compares the shred of an unknown set with those in memory. Returns whether it conflicts with a set that is
    /// being collected.
    pub(super) fn look_for_conflict(
        &mut self,
        link: &mut Link,
        from: ValidatorIndex,
        half: &Half,
    ) -> Result<bool, DropReason> {
        let header = half.header();
        if let Some(rival) = self.rival_of(header)
            && link.env.signer(header.slot) == Ok(header.signer)
            && let Some(proof) = EquivocationProof::from_halves(rival.into(), half.clone())
        {
            self.handle_proof(link, from, proof)?;
            return Ok(self.ingest.assembly.conflict(header).is_some());
        }
        self.outputs.push_back(Output::Stray(from, Stray::Half(half.clone())));
        Ok(false)
    }

    /// Uses as evidence a whole shred that is of no other use now.
    pub(super) fn handle_untaken(&mut self, link: &mut Link, from: ValidatorIndex, shred: &Shred) {
        if self.ingest.assembly.header_of(shred).is_none()
            && self.look_for_conflict(link, from, &shred.clone().into()).is_ok()
        {
            self.pass_up_untaken(&link.env, from, shred);
        }
    }

    pub(super) fn pass_up_untaken(&mut self, env: &Env, from: ValidatorIndex, shred: &Shred) {
        let slot = shred.signed_header().slot;
        if env.awaits_opening(slot)
            || !(env.cluster.governs(slot) || env.cluster.has_forgotten(slot))
        {
            self.evidence.early.keep(from, shred);
        }
        if !self.ingest.is_in_flooded_gap(env, shred.signed_header()) {
            self.outputs.push_back(Output::Stray(from, Stray::Untaken(shred.clone())));
        }
    }

    /// Adopts the first proof against the leader of a fresh slot, and pushes it on (E1). A weak one must not end the
    /// search for a better one, so it is passed up.
    fn handle_proof(
        &mut self,
        link: &mut Link,
        from: ValidatorIndex,
        proof: EquivocationProof,
    ) -> Result<(), DropReason> {
        let (env, slot) = (&link.env, proof.slot());
        let live = env.schedule().live(slot);
        let is_fresh = (live.start..live.end + OLD_AFTER).contains(&env.now)
            && !env.schedule().may_be_gap(slot)
            && !self.held.is_forgotten(slot)
            && !self.evidence.proven.contains(&slot);
        match env.signer(slot).ok().filter(|_| is_fresh && !proof.is_weak()) {
            None => self.outputs.push_back(Output::Stray(from, Stray::Proof(proof))),
            Some(leader) if leader != proof.signer() => return Err(DropReason::NotLeader),
            Some(_) => {
                for header in proof.signed_headers() {
                    link.signatures.verify_header(env, &mut link.out, from, header)?;
                }
                self.evidence.proven.insert(slot);
                push(env, &mut link.out, &proof);
                self.outputs.push_back(Output::Conflict(proof));
            }
        }
        Ok(())
    }

    pub(super) fn witness_of(&self, set: SetId) -> Option<Shred> {
        self.witnesses(set.slot()).find(|it| it.signed_header().id() == set).cloned()
    }

    fn rival_of(&self, header: &SignedHeader) -> Option<Shred> {
        let conflicts = |shown: &&Shred| shown.signed_header().conflict(header).is_some();
        let collected = self.ingest.assembly.conflict(header).map(|witness| &**witness);
        collected.or_else(|| self.evidence.shown.get(&header.slot).filter(conflicts)).cloned()
    }

    /// Handles a shred that is part of a proof, or of a version that a peer shows.
    pub(super) fn handle_evidence(
        &mut self,
        link: &mut Link,
        from: ValidatorIndex,
        shred: Shred,
    ) -> Result<(), DropReason> {
        let halves = self.evidence.halves.add_shred(from, shred);
        halves.iter().try_for_each(|half| self.handle_half(link, from, half))
    }

    /// If a half conflicts with what this node holds, it is enough for a proof. Otherwise it waits for the other.
    fn handle_half(
        &mut self,
        link: &mut Link,
        from: ValidatorIndex,
        half: &Half,
    ) -> Result<(), DropReason> {
        let (header, now) = (half.header(), link.env.now);
        let is_known = self.witness_of(header.id()).is_some() && self.rival_of(header).is_none();
        if !is_known && self.look_for_conflict(link, from, half)? {
            return Ok(());
        }
        match self.evidence.halves.pair(now, from, half) {
            Some(proof) => self.handle_proof(link, from, proof),
            None if is_known => Ok(()),
            None => self.show_on(link, from, half.shred()),
        }
    }

    pub(super) fn handle_shown(
        &mut self,
        link: &mut Link,
        from: ValidatorIndex,
        shown: Shown,
    ) -> Result<(), DropReason> {
        let mut answers = Vec::new();
        match shown {
            Shown::Half(header, set) => {
                let half = self.evidence.halves.add_header(link.env.now, from, header, set);
                return half.map_or(Ok(()), |half| self.handle_half(link, from, &half));
            }
            Shown::Fingerprints(prints) => self.compare_fingerprints(link, from, prints),
            Shown::AskHeaders(slots) => self.send_shown_headers(link, from, &slots),
            Shown::AskShreds(slots) => self.send_shown_shreds(link, from, &slots),
            Shown::Lacking(set) => answers.extend(self.witness_of(set)),
            Shown::Headers(headers) => {
                let slots = headers.chunk_by(|one, next| one.slot == next.slot);
                answers.extend(slots.filter_map(|it| self.compare_shown(link, from, it.into())));
            }
        }
        for shred in answers {
            self.server.send_evidence(&link.env, &mut link.out, from, shred);
        }
        Ok(())
    }

    /// Returns a shred in memory that conflicts with one of these headers, which are of one slot.
    /// Only the peer has a shred of its own version, so it is the peer that makes the proof.
    fn compare_shown(
        &mut self,
        link: &mut Link,
        from: ValidatorIndex,
        mut headers: Vec<SignedHeader>,
    ) -> Option<Shred> {
        if let Some(rival) = headers.iter().find_map(|header| self.rival_of(header)) {
            return Some(rival);
        }
        headers.retain(|it| self.witness_of(it.id()).is_none() && !self.ends_held_block(it));
        let first = headers.first()?;
        if self.would_show_on(&link.env, first) {
            self.evidence.ask(link, from, Shown::Lacking(first.id()));
        }
        self.outputs.push_back(Output::Stray(from, Stray::Headers(headers)));
        None
    }

    fn ends_held_block(&self, header: &SignedHeader) -> bool {
        header.block().is_some_and(|block| self.held.has(block))
    }

    fn would_show_on(&self, env: &Env, header: &SignedHeader) -> bool {
        header.last
            && !self.ends_held_block(header)
            && self.evidence.takes_shown(env, header.slot)
            && env.signer(header.slot) == Ok(header.signer)
    }

    /// Keeps the last shred of a recent block that only others have, and shows it on. Otherwise two
    /// versions that one node each was given would hardly ever meet.
    fn show_on(
        &mut self,
        link: &mut Link,
        from: ValidatorIndex,
        shred: &Shred,
    ) -> Result<(), DropReason> {
        let (env, out, header) = (&link.env, &mut link.out, shred.signed_header());
        if self.would_show_on(env, header) {
            link.signatures.verify_header(env, out, from, header)?;
            show(env, out, Body::Shred(Route::Evidence, shred.clone()), SHOWN_TO);
            self.evidence.shown.insert(header.slot, shred.clone());
            self.outputs.push_back(Output::ShownOn(shred.clone()));
        } else {
            self.pass_up_untaken(&link.env, from, shred);
        }
        Ok(())
    }
}
