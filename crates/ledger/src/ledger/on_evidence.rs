//! From two versions of a slot to a proof: when versions are written down, compared and shown (E1, E4).

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use kestrel_broadcast::Broadcast;
use kestrel_broadcast::Stray;
use kestrel_broadcast::evidence::OLD_AFTER;
use kestrel_broadcast::evidence::spread::{SHOWN_TO, show, show_headers};
use kestrel_link::Link;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::outcome::DropReason;
use kestrel_link::time::Time;
use kestrel_link::wire::packet::{Body, Route};
use kestrel_shred::{
    BlockInfo, BlockRef, EquivocationProof, PublicKey, Shred, SignedHeader, Slot, Witness,
};

use crate::equivocation::comparison::Comparison;
use crate::equivocation::leaders::StoredLeader;
use crate::equivocation::{Accusation, Source};
use crate::io::query::{Lookup, Query};
use crate::ledger::Ledger;

/// How many slots with undecided versions are shown in each sweep.
const UNDECIDED_PER_SWEEP: usize = 4;

/// Comparing what peers send with the store.
impl Ledger {
    pub(super) fn handle_stray(
        &mut self,
        link: &mut Link,
        broadcast: &mut Broadcast,
        from: ValidatorIndex,
        stray: Stray,
    ) {
        let (header, lookup) = match stray {
            // The packet has had its outcome counted, and a forgery is charged to the peer.
            Stray::Proof(proof) => {
                _ = self.handle_proof(link, broadcast, from, proof);
                return;
            }
            Stray::Half(half) if self.may_conflict_with_store(link, half.header()) => {
                (*half.header(), Lookup::Conflict(half))
            }
            Stray::Half(_) => return,
            Stray::Untaken(shred) if self.may_be_held(shred.signed_header()) => {
                let header = shred.signed_header();
                if !broadcast.server.has_compared(from, header)
                    && !self.has_held_end(header)
                    && self.may_conflict_with_store(link, header)
                {
                    self.witnesses.unchecked.note_refused(from, &shred);
                }
                return;
            }
            Stray::Untaken(shred) => {
                return self.keep_untaken(link, broadcast, from, &shred, StoredLeader::UNASKED);
            }
            Stray::Headers(mut headers) => {
                headers
                    .retain(|it| !self.has_held_end(it) && self.may_conflict_with_store(link, it));
                if headers.is_empty() {
                    return;
                }
                (headers[0], Lookup::Shown(headers[0].slot, headers))
            }
        };
        let is_shown = matches!(lookup, Lookup::Shown(..));
        let ticket =
            broadcast.server.admit_comparison(&link.env, &mut link.out, from, &header, is_shown);
        if let (Some(_), Lookup::Conflict(half)) = (&ticket, &lookup) {
            self.witnesses.unchecked.note_asked(link.env.now, from, half.shred());
        }
        self.out.look_up(ticket, lookup);
    }

    /// Asks again for the comparisons that were refused, and stops waiting for those that take too long.
    pub(super) fn sweep_unchecked(&mut self, link: &mut Link, broadcast: &mut Broadcast) {
        for (from, shred) in self.witnesses.unchecked.take_overdue(link.env.now) {
            self.out.query(Query::own(Lookup::Overdue(from, shred)));
        }
        for (from, shred) in self.witnesses.unchecked.take_refused() {
            self.ask_again(link, broadcast, from, shred);
        }
    }

    fn ask_again(
        &mut self,
        link: &mut Link,
        broadcast: &mut Broadcast,
        from: ValidatorIndex,
        shred: Shred,
    ) {
        self.handle_stray(link, broadcast, from, Stray::Half(shred.clone().into()));
        self.handle_stray(link, broadcast, from, Stray::Untaken(shred));
    }

    /// Takes the proof that the store has made with a peer's shred. If that leaves new evidence, which has rations of its
    /// own, the comparison costs the peer nothing. So a burst of true versions does not wait in memory.
    pub(super) fn handle_conflict(
        &mut self,
        link: &mut Link,
        broadcast: &mut Broadcast,
        from: ValidatorIndex,
        proof: EquivocationProof,
        stored: StoredLeader,
    ) {
        let sent = *proof.shreds()[1].signed_header();
        let is_kept = |ledger: &Self| {
            ledger.witnesses.ration.has_admitted(sent.id())
                || ledger.equivocations.holds_strong((sent.slot, sent.signer))
        };
        let was_kept = is_kept(self);
        // The packet has had its outcome counted, and a forgery is charged to the peer.
        _ = self.consider(link, broadcast, Source::PeerAndStore(from), proof, stored);
        if !was_kept && is_kept(self) {
            broadcast.server.refund_comparison(from);
            if let Some(next) = self.witnesses.unchecked.take_next_refused(from) {
                self.ask_again(link, broadcast, from, next);
            }
        }
    }

    /// Gives the store all the evidence that waits in memory, since the node is about to stop.
    pub fn save_evidence(&mut self, link: &mut Link, broadcast: &Broadcast) {
        let unchecked = &mut self.witnesses.unchecked;
        for (from, shred) in
            [unchecked.take_overdue(Time::NEVER), unchecked.take_refused()].concat()
        {
            // There is no time to ask the store who led. A witness accuses nobody, and no peer can cause a stop.
            let (slot, signer) = (shred.signed_header().slot, shred.signed_header().signer);
            let may_have_led = link.env.cluster.may_lead(slot, &signer)
                || link.env.cluster.has_forgotten(slot) && self.has_stake(link, signer);
            let rooted = Ok(may_have_led.then_some(signer));
            self.keep_untaken(link, broadcast, from, &shred, StoredLeader { rooted, noted: None });
        }
        self.equivocations.write_all(&mut self.out);
        self.witnesses.write_all(&mut self.out);
    }

    /// Keeps an untaken shred that was left to the store, which turns out to have no block of it, or cannot read that now.
    pub(super) fn handle_no_conflict(
        &mut self,
        link: &mut Link,
        broadcast: &Broadcast,
        from: ValidatorIndex,
        shred: &Shred,
        stored: StoredLeader,
    ) {
        self.witnesses.unchecked.note_answered(from, shred.signed_header().id());
        if self.may_be_held(shred.signed_header())
            && broadcast.ingest.assembly.header_of(shred).is_none()
        {
            self.keep_untaken(link, broadcast, from, shred, stored);
        }
    }

    /// Whether `header` may be of a block that the node holds. Any other set of that block's signer conflicts with
    /// the block, so it is compared with the store before it is kept.
    fn may_be_held(&self, header: &SignedHeader) -> bool {
        let (slot, forks) = (header.slot, &self.forks[header.slot]);
        let mut blocks = forks.in_slots(slot..=slot).chain(forks.rooted_at(slot));
        match header.last {
            _ if forks.is_long_final(slot) => true,
            true => self.has_held_end(header),
            false => blocks.any(|info| info.signer == header.signer),
        }
    }

    /// Keeps a shred that the broadcast has not taken.
    fn keep_untaken(
        &mut self,
        link: &mut Link,
        broadcast: &Broadcast,
        from: ValidatorIndex,
        shred: &Shred,
        stored: StoredLeader,
    ) {
        let slot = shred.signed_header().slot;
        // Anyone could replay the whole history to a node that has joined late.
        if slot >= self.forks[slot].start_slot() {
            self.keep_rationed(link, broadcast, from, shred, stored);
        }
    }

    /// Keeps and compares an unchecked shred, if its signer may have led and has not used up its ration.
    pub(super) fn keep_rationed(
        &mut self,
        link: &mut Link,
        broadcast: &Broadcast,
        from: ValidatorIndex,
        shred: &Shred,
        stored: StoredLeader,
    ) {
        let header = shred.signed_header();
        let (slot, signer) = (header.slot, header.signer);
        let leader = self.leader_by(link, slot, stored).unwrap_or_default();
        let has_led = self.has_led(link, (slot, signer), stored);
        let payer = match leader {
            Some(leader) => (leader == signer).then_some(signer),
            None if awaits_epoch(link, slot) => self.payer_without_epoch(link, from, signer),
            None => link.env.cluster.may_lead(slot, &signer).then_some(signer),
        };
        let Some(payer) = payer.filter(|_| !self.equivocations.holds_strong((slot, signer))) else {
            return;
        };
        let ration = &mut self.witnesses.ration;
        if !ration.admit(link, from, header, payer, has_led) {
            let is_new = !ration.has_admitted(header.id());
            let Some((sender, rival)) = is_new.then(|| broadcast.early_rival_of(header)).flatten()
            else {
                return;
            };
            if !ration.admit_pair(link, [(from, header), (sender, rival.signed_header())], payer) {
                return;
            }
            self.witnesses.keep_untaken(&mut self.out, rival.clone());
        }
        self.witnesses.keep_untaken(&mut self.out, shred.clone());
        self.witnesses.write_untaken(&mut self.out, &self.equivocations);
        self.compare_witnessed(broadcast, slot, 0);
    }

    /// Whose ration pays for a set that has come before its epoch. That epoch may add its signer. But keys are free, so
    /// the sender pays for a key without stake, and the node itself for its upstreams.
    fn payer_without_epoch(
        &self,
        link: &Link,
        from: ValidatorIndex,
        signer: PublicKey,
    ) -> Option<PublicKey> {
        let sender = (!from.is_guest()).then(|| *link.env.cluster.key(from));
        let staked = [signer].into_iter().chain(sender).find(|&it| self.has_stake(link, it));
        staked.or(link
            .out
            .upstreams
            .iter()
            .flatten()
            .any(|&it| it == from)
            .then_some(link.env.public_key))
    }

    /// Keeps a shred that the broadcast has shown on.
    pub(super) fn keep_shown(&mut self, broadcast: &Broadcast, shred: Shred) {
        let slot = shred.signed_header().slot;
        self.witnesses.keep(&mut self.out, Witness::Shred(shred), false);
        if self.has_stored_version(slot) {
            self.compare(broadcast, slot, 0);
        }
    }

    /// Notes that only the store has such a shred now, unless the node has had its block.
    pub(super) fn leave_shown_to_store(&mut self, header: &SignedHeader) {
        if !self.has_held_end(header) {
            self.versions.note_witness(header.slot);
        }
    }

    /// Whether comparing `header` with the store might give a proof that the node would adopt.
    fn may_conflict_with_store(&self, link: &Link, header: &SignedHeader) -> bool {
        let slot = header.slot;
        self.has_stored_version(slot)
            && !self.equivocations.is_settled(slot)
            && self.known_leader(link, slot).is_none_or(|leader| leader == header.signer)
            && !self.awaits_leader(link, (slot, header.signer), StoredLeader::UNASKED)
    }

    /// Whether the shreds of `slot` may merely have outrun its epoch or its opening. A proof is kept for ever, so none is
    /// made while the client may be about to name another leader.
    fn awaits_leader(&self, link: &Link, (slot, signer): Accusation, stored: StoredLeader) -> bool {
        let Link { env, .. } = link;
        if self.is_before_epoch(link, (slot, signer), stored) {
            return true;
        }
        env.awaits_opening(slot)
            && !self.forks.is_final(slot)
            && env.signer(slot).is_err()
            && self.witnesses.ration.first_admitted(slot).is_some_and(|at| env.now < at + OLD_AFTER)
    }

    /// Whether only an epoch that has yet to come can say whether the witnesses of this signer count. Two blocks
    /// that the client has had fetched need none.
    fn is_before_epoch(
        &self,
        link: &Link,
        (slot, signer): Accusation,
        stored: StoredLeader,
    ) -> bool {
        awaits_epoch(link, slot)
            && self.forks.in_slots(slot..=slot).filter(|it| it.signer == signer).count() < 2
            && self.leader_by(link, slot, stored) == Ok(None)
    }

    /// Whether `header` ends a block that this node holds or has lately held.
    fn has_held_end(&self, header: &SignedHeader) -> bool {
        header.block().is_some_and(|block| self.forks.has_held(block))
    }

    /// Whether the store may hold a block or a witness of `slot`.
    pub(super) fn has_stored_version(&self, slot: Slot) -> bool {
        self.forks.is_final(slot)
            || self.forks.versions(slot) > 0
            || self.versions.is_witnessed(slot)
    }
}

/// Comparing the versions that this node has.
impl Ledger {
    /// Has the store keep the header of a set that is about to enter memory, and the whole `shred` if the set
    /// ends a block or is not tied to the set before it. So every header has a shred of its own version.
    pub(super) fn keep_witness(
        &mut self,
        link: &Link,
        broadcast: &Broadcast,
        shred: Shred,
        is_tied: bool,
    ) {
        let header = *shred.signed_header();
        if self.wants.is_refetching(header.slot) && broadcast.fetcher.trust(header.id()).is_named()
        {
            // The block has had its witnesses, or is rooted as soon as it is whole.
            return;
        }
        let witness = match header.last || !is_tied {
            true => Witness::Shred(shred),
            false => Witness::Header(header),
        };
        // A proof on disk says all that further versions could.
        if !self.equivocations.is_saved((header.slot, header.signer)) {
            let is_bulk = self.is_bulk(link, broadcast, &header);
            self.witnesses.keep(&mut self.out, witness, is_bulk);
        }
    }

    /// The shred that a whole block's own write carries, unless the block is held or final, or its slot is proved already.
    /// Any two whole versions conflict in their last sets. So no version that the client is told of is ever forgotten.
    pub(super) fn witness_of_end(&self, broadcast: &Broadcast, info: BlockInfo) -> Option<Shred> {
        let BlockInfo { block, signer, .. } = info;
        let is_needed =
            self.forks.lacks(block) && !self.equivocations.is_saved((block.slot, signer));
        let ends_block = |it: &&Shred| it.signed_header().block() == Some(block);
        broadcast.witnesses(block.slot).find(ends_block).filter(|_| is_needed).cloned()
    }

    /// Compares a block that has just been completed with any other version, and shows it to a few peers
    /// unless it has been shown on already. The slot's age does not matter, since the leader also chooses when its versions complete.
    pub(super) fn compare_completed(
        &mut self,
        link: &mut Link,
        broadcast: &mut Broadcast,
        block: BlockRef,
    ) {
        if self.may_have_rivals(broadcast, block.slot) {
            self.compare(broadcast, block.slot, SHOWN_TO);
        } else if !self.equivocations.is_settled(block.slot) {
            broadcast.show(link, block);
        }
    }

    /// Compares a slot that has a version of which only witnesses are left, and then shows it to this many `peers`.
    pub(super) fn compare_witnessed(&mut self, broadcast: &Broadcast, slot: Slot, peers: usize) {
        self.versions.note_witness(slot);
        self.compare(broadcast, slot, peers);
    }

    /// Judges the proofs and the versions of these slots again, since their leaders may have become known.
    pub(super) fn judge_versions(
        &mut self,
        link: &Link,
        broadcast: &Broadcast,
        slots: RangeInclusive<Slot>,
    ) {
        self.confirm_proofs(link, slots.clone());
        let mut ration = std::mem::take(&mut self.witnesses.ration);
        ration.refund(slots.clone(), |slot, signer| {
            self.has_led(link, (slot, signer), StoredLeader::UNASKED)
        });
        self.witnesses.ration = ration;
        let held = self.forks.in_slots(slots.clone()).map(|info| info.block.slot);
        let in_memory = broadcast.ingest.assembly.slots_in(slots.clone());
        let witnessed = self.versions.witnessed(slots.clone());
        for slot in BTreeSet::from_iter(held.chain(in_memory).chain(witnessed)) {
            if self.may_have_rivals(broadcast, slot) {
                self.compare(broadcast, slot, 0);
            }
        }
    }

    /// Gives their turns to a few undecided versions, to one of the latest witnesses, and to one of the older ones.
    pub(super) fn sweep_versions(&mut self, link: &mut Link, broadcast: &Broadcast) {
        let (now, lanes) = (link.env.now, link.env.lanes());
        self.witnesses.sweep(&mut self.out);
        self.witnesses.ration.sweep(now);
        self.witnesses.write_untaken(&mut self.out, &self.equivocations);
        for _ in 0..UNDECIDED_PER_SWEEP {
            let forks = || lanes.iter().map(|lane| &self.forks[lane]);
            let latest = || {
                let held = forks().filter_map(|it| Some(it.iter().next_back()?.0.block.slot));
                held.chain(broadcast.last_witnessed()).max()
            };
            let first_in = |slots: RangeInclusive<Slot>| {
                let held = forks().filter_map(|it| it.in_slots(slots.clone()).next());
                held.map(|it| it.block.slot).chain(broadcast.first_witnessed(slots.clone())).min()
            };
            let Some(slot) = self.versions.next_undecided(now, latest, first_in) else { break };
            if self.forks.rooted_at(slot).is_none() {
                self.compare(broadcast, slot, 1);
            }
        }
        for slot in self.versions.take_put_off(&mut link.out.rng) {
            self.compare(broadcast, slot, 0);
        }
        if let Some(slot) = self.versions.next_turn(|slot| self.equivocations.is_settled(slot)) {
            self.compare(broadcast, slot, 1);
        }
        self.versions.begin_older_turn(&mut self.out);
    }

    pub(super) fn handle_older_witness(&mut self, broadcast: &Broadcast, slot: Option<Slot>) {
        self.versions.end_older_turn(slot);
        slot.into_iter().for_each(|slot| self.compare(broadcast, slot, 1));
    }

    /// Whether the node may have seen more than one version of `slot`.
    fn may_have_rivals(&self, broadcast: &Broadcast, slot: Slot) -> bool {
        let mut headers = Vec::from_iter(broadcast.witnesses(slot).map(Shred::signed_header));
        headers.sort_by_key(|header| (header.signer, header.number));
        let versions =
            headers.chunk_by(|one, next| one.signer == next.signer && one.conflict(next).is_none());
        let in_memory =
            versions.filter(|sets| !sets.iter().any(|it| self.has_held_end(it))).count();
        let stored = self.forks.versions(slot) + usize::from(self.forks.rooted_at(slot).is_some());
        self.versions.is_witnessed(slot) || stored + in_memory > 1
    }

    /// Gives the store the next slot that is due, with the witnesses of it that the store may lack.
    fn compare_next(&mut self, broadcast: &Broadcast) {
        if let Some(slot) = self.versions.begin_comparison() {
            let in_memory = broadcast.witnesses(slot).cloned().map(Witness::Shred);
            let witnesses = in_memory.chain(self.witnesses.unwritten(slot).cloned()).collect();
            self.out.query(Query::own(Lookup::Versions(slot, witnesses)));
        }
    }

    pub(super) fn compare(&mut self, broadcast: &Broadcast, slot: Slot, peers: usize) {
        if !self.equivocations.is_settled(slot) {
            self.versions.compare(slot, peers);
            self.compare_next(broadcast);
        }
    }

    /// Adopts the proofs that a comparison has made, and decides whether its slot needs further turns.
    fn take_proofs(&mut self, link: &mut Link, broadcast: &mut Broadcast, comparison: &Comparison) {
        let &Comparison { slot, leader: stored, ref proofs, is_partial, .. } = comparison;
        let rooted_signer = stored.rooted.unwrap_or_default();
        if let Some(signer) = rooted_signer {
            match is_partial || proofs.iter().any(|it| it.signer() == signer) {
                true => self.versions.note_witness(slot),
                // Whatever conflicts with those witnesses conflicts with the rooted block too.
                false => self.versions.retire_witnesses(slot),
            }
        }
        for proof in proofs {
            // A proof that is refused for another reason is made again when its witness has its turn.
            if self.awaits_leader(link, (slot, proof.signer()), stored)
                || self.consider(link, broadcast, Source::Own, proof.clone(), stored)
                    == Err(DropReason::OverBudget)
            {
                self.versions.put_off(slot);
            }
        }
    }

    pub(super) fn handle_comparison(
        &mut self,
        link: &mut Link,
        broadcast: &mut Broadcast,
        comparison: Comparison,
    ) {
        self.take_proofs(link, broadcast, &comparison);
        if comparison.is_with_archive {
            return self.versions.end_archived();
        }
        let peers = self.versions.end_comparison();
        let Comparison { slot, leader: stored, mut run_ends, run_shreds, is_partial, .. } =
            comparison;
        // Only a slot's turn may cost a call to the archive.
        if is_partial && peers > 0 && self.forks.is_final(slot) && self.versions.begin_archived() {
            self.out.query(Query::own(Lookup::Archived(slot)));
        }
        let accused = self.leader_by(link, slot, stored).unwrap_or_default();
        if stored.rooted == Ok(None)
            && stored.noted != accused
            && run_ends.iter().any(|it| Some(it.signer) == accused)
            && self.forks.versions(slot) == 0
            && self.may_forget_leaders(link)
        {
            self.note_leader(link, slot);
        }
        let counts = |header: &SignedHeader| accused.is_none_or(|key| key == header.signer);
        run_ends.retain(counts);
        show_headers(&link.env, &mut link.out, run_ends, peers);
        if link.out.is_following() && peers > 0 {
            // A follower meets no member but its upstreams. They keep a shred that they lack, and so show its version in turn.
            for shred in run_shreds.into_iter().filter(|it| counts(it.signed_header())) {
                show(&link.env, &mut link.out, Body::Shred(Route::Evidence, shred), peers);
            }
        }
        self.compare_next(broadcast);
    }
}

fn awaits_epoch(link: &Link, slot: Slot) -> bool {
    !(link.env.cluster.governs(slot) || link.env.cluster.has_forgotten(slot))
}
