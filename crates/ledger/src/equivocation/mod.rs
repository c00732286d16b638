//! Proofs of equivocation: keeping one for each slot and signer, and getting it to every node (E1 to E4).
//!
//! A node that learns of a proof pushes it to a few peers, who do the same. A node that the pushes
//! miss, or that was away, gets the proof when it next asks a peer for its status.
//!
//! A proof says only that a key signed a slot twice. That stays true, so no proof is ever withdrawn. But the signer can
//! send a [weak](EquivocationProof::is_weak) one with two shreds of one version, so a weak one gives way to any other.
//!
//! | module | what it does |
//! | --- | --- |
//! | [`witnesses`] | writes down every header that reaches the node |
//! | [`unchecked`] | holds the shreds that the store has yet to compare with its blocks |
//! | [`versions`] | sees to it that the versions of a slot meet |
//! | [`comparison`] | finds the headers that conflict, and a shred for each |
//! | [`leaders`] | works out whether the signer led the slot |
//! | `vouchers` | stands in for that where the node lacks the slot's epoch |

pub mod comparison;
pub mod leaders;
pub mod unchecked;
pub mod versions;
mod vouchers;
pub mod witnesses;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use kestrel_broadcast::evidence::spread::PROOFS_PER_STATUS;
use kestrel_link::Link;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::counters::Counter;
use kestrel_link::io::env::Env;
use kestrel_link::io::outcome::DropReason;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::rate_limiter::RateLimiter;
use kestrel_link::signature_budget::SignatureBudget;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::message::PROOF_SLOTS_PER_MESSAGE;
use kestrel_shred::{EquivocationProof, PublicKey, Slot};

use crate::equivocation::leaders::HeldProof;
use crate::equivocation::vouchers::Vouchers;
use crate::io::action::Event;
use crate::io::actions::Actions;
use crate::io::query::{Lookup, Query};
use crate::io::storage::{Write, WriteFailed};

/// A node adopts ten old proofs a second, from all its peers together, and 40 in a burst. Any that
/// it drops are offered again in answer to its status requests.
const OLD_PROOF_COST: Duration = ms(100);
const OLD_PROOF_BURST: Duration = ms(4000);

/// A second burst is kept for leaders against whom no old proof was adopted in this time, so that
/// one leader's flood cannot hide another leader's equivocation.
const REPEAT_OFFENDER_PERIOD: Duration = ms(10_000);

/// Once a key has this many proofs against it, more are adopted only in slots that it is known to have led. It can sign
/// any number of other slots twice, and each proof is kept for ever.
const ENOUGH_PROOFS: usize = 1024;

/// The most proofs that are kept in memory while the disk is slow or failing.
const MAX_UNSAVED: usize = 256;

/// How many of the latest proofs that a peer lacks are looked at, to draw some of them.
const DRAWN_FROM: usize = 128;

/// A slot, and a key that has signed two versions of it.
pub type Accusation = (Slot, PublicKey);

fn accusation(proof: &EquivocationProof) -> Accusation {
    (proof.slot(), proof.signer())
}

/// Where a proof comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    /// This peer sent both shreds, and is charged for a bad signature.
    Peer(ValidatorIndex),
    /// The same for only the second shred. The store has the first.
    PeerAndStore(ValidatorIndex),
    /// The broadcast has checked it, and has pushed it on.
    Broadcast,
    /// The node had taken both versions.
    Own,
}

/// How far the review of an unconfirmed proof has got.
#[derive(Default, PartialEq)]
enum Review {
    #[default]
    Idle,
    /// The store is reading the proof, and who led its slot.
    Reading,
    /// Its signer did lead. The store notes that before the client is told, so that no crash undoes it.
    Noting(EquivocationProof),
}

#[derive(Default)]
pub struct Equivocations {
    /// Every slot that has a proof, and who signed it twice, in order. The proofs themselves are on disk. A
    /// slot has several only if its leader was unknown.
    proven: BTreeMap<Slot, Vec<PublicKey>>,
    /// The same proofs by signer.
    by_signer: BTreeMap<PublicKey, BTreeSet<Slot>>,
    /// Those of them that are not on disk yet, so that the client has not been told.
    untold: BTreeSet<Accusation>,
    /// Those of them that are weak.
    weak: BTreeSet<Accusation>,
    /// Those of them whose leaders the store is to note first, so that a proof which is told as confirmed stays so.
    pub unnoted: BTreeSet<Accusation>,
    /// The proofs, damaged or not, whose signers are not known to have led their slots.
    unconfirmed: BTreeSet<Accusation>,
    /// Those of them whose signers now seem to have led. The store reads them one at a time.
    to_review: VecDeque<Accusation>,
    review: Review,
    /// The proofs whose files are damaged. They are not in `proven` until they are adopted again. A weak one counts
    /// among them while a better one is written over it.
    damaged: BTreeSet<Accusation>,
    /// Old proofs, and those whose write is to be tried again. They go to the store one at a time,
    /// because blocks wait in the same queue, and each proof costs a sync.
    waiting: VecDeque<EquivocationProof>,
    /// The proof from `waiting` that the store has now.
    writing: Option<Accusation>,
    /// Proofs whose write failed. The next sweep moves them to `waiting`.
    failed: Vec<EquivocationProof>,
    /// The slot whose proof has last been sent unasked.
    turn: Slot,
    /// The slots after this one were far in the future at the last sweep.
    present: Slot,
    vouchers: Vouchers,
    old_proofs: RateLimiter,
    /// When an old proof against each leader was last adopted, if that was within
    /// [`REPEAT_OFFENDER_PERIOD`]. The ration bounds the map.
    last_convicted: BTreeMap<PublicKey, Time>,
}

impl Equivocations {
    /// Whether there is a proof against the leader of `slot`. One against another key must not hide that.
    pub fn has(&self, slot: Slot) -> bool {
        self.against_leader(slot).is_some()
    }

    /// Whether that proof is there and is not weak, so that no more evidence of `slot` is of use.
    pub fn is_settled(&self, slot: Slot) -> bool {
        self.against_leader(slot).is_some_and(|it| !self.weak.contains(&it))
    }

    fn against_leader(&self, slot: Slot) -> Option<Accusation> {
        self.signers(slot).iter().map(|&key| (slot, key)).find(|it| !self.unconfirmed.contains(it))
    }

    /// The keys that have a proof against them in `slot`.
    fn signers(&self, slot: Slot) -> &[PublicKey] {
        self.proven.get(&slot).map_or(&[], Vec::as_slice)
    }

    pub fn holds(&self, (slot, signer): Accusation) -> bool {
        self.signers(slot).binary_search(&signer).is_ok()
    }

    /// Whether there is a proof that is not weak.
    pub fn holds_strong(&self, accusation: Accusation) -> bool {
        self.holds(accusation) && !self.weak.contains(&accusation)
    }

    /// Whether a proof would only add to [`ENOUGH_PROOFS`] against its signer.
    pub fn is_surplus(&self, accusation: Accusation) -> bool {
        self.by_signer.get(&accusation.1).is_some_and(|slots| slots.len() >= ENOUGH_PROOFS)
            && !self.damaged.contains(&accusation)
            && !self.holds(accusation)
    }

    /// Whether a proof against a key that no known epoch gives stake counts, now that it has come from `source`.
    pub fn is_vouched_for(&mut self, link: &Link, source: Source, accusation: Accusation) -> bool {
        match source {
            Source::Peer(from) | Source::PeerAndStore(from) => {
                !link.env.cluster.governs(accusation.0) && self.vouchers.add(link, from, accusation)
            }
            Source::Broadcast => false,
            Source::Own => true,
        }
    }

    /// Whether a proof that is not weak is on disk.
    pub fn is_saved(&self, accusation: Accusation) -> bool {
        self.holds_strong(accusation) && !self.untold.contains(&accusation)
    }

    pub fn insert(&mut self, (slot, signer): Accusation, is_confirmed: bool) {
        self.unconfirmed.extend((!is_confirmed).then_some((slot, signer)));
        self.by_signer.entry(signer).or_default().insert(slot);
        let signers = self.proven.entry(slot).or_insert_with(|| Vec::with_capacity(1));
        if let Err(at) = signers.binary_search(&signer) {
            signers.insert(at, signer);
        }
    }

    fn remove(&mut self, (slot, signer): Accusation) {
        self.by_signer.entry(signer).or_default().remove(&slot);
        self.weak.remove(&(slot, signer));
        let signers = self.proven.entry(slot).or_default();
        signers.retain(|&it| it != signer);
        if signers.is_empty() {
            self.proven.remove(&slot);
        }
    }

    /// The proof against the leader of `slot`, or else any of the slot's proofs. It must have one.
    fn any_of(&self, out: &mut Outputs, slot: Slot) -> Accusation {
        let signers = self.signers(slot);
        self.against_leader(slot).unwrap_or_else(|| (slot, signers[out.rng.usize(..signers.len())]))
    }

    /// The slots from `from` on that have a proof, as many as a status request holds. One that is not
    /// settled may be left out, since the peer may have a better proof, or one against another key (E3).
    /// None is always left out, since a peer asks back only for what is listed.
    pub fn page(&self, out: &mut Outputs, from: Slot) -> Vec<Slot> {
        let slots = || self.proven.range(from..).map(|(&slot, _)| slot);
        let unknown = slots().take(PROOF_SLOTS_PER_MESSAGE).filter(|&slot| !self.is_settled(slot));
        let left_out = out.rng.choice(Vec::from_iter(unknown)).filter(|_| out.rng.bool());
        slots().filter(|&slot| Some(slot) != left_out).take(PROOF_SLOTS_PER_MESSAGE).collect()
    }

    /// A few proofs whose slots are missing from a peer's `page` (E3). A full page says
    /// nothing about the slots after its end. A key can sign any number of future slots, so those get one place, and
    /// what the others leave.
    pub fn offer(&self, out: &mut Outputs, from: Slot, mut page: Vec<Slot>) -> Vec<Accusation> {
        let end =
            page.get(PROOF_SLOTS_PER_MESSAGE - 1).map_or(Slot(u64::MAX), |&end| end.max(from));
        page.sort_unstable();
        let present = self.present.min(end);
        let mut offered = self.offer_among(out, from..=present, &page);
        if present < end {
            let future = self.offer_among(out, from.max(present.next())..=end, &page);
            let future =
                out.rng.choose_multiple(future, (PROOFS_PER_STATUS - offered.len()).max(1));
            if offered.len() + future.len() > PROOFS_PER_STATUS {
                offered.remove(out.rng.usize(1..offered.len()));
            }
            offered.extend(future);
        }
        offered.into_iter().map(|slot| self.any_of(out, slot)).collect()
    }

    /// A few of these `slots` that have a proof, and are not in a sorted `page`. The latest are the urgent ones, but the
    /// peer may be unable to check them, so half of the places go to a random draw. The work does not grow with the
    /// number of proofs.
    fn offer_among(
        &self,
        out: &mut Outputs,
        slots: RangeInclusive<Slot>,
        page: &[Slot],
    ) -> Vec<Slot> {
        let (from, end) = slots.into_inner();
        if from > end {
            return Vec::new();
        }
        let searched = Cell::new(0);
        let is_absent = |slot: &Slot| {
            searched.set(searched.get() + 1);
            page.binary_search(slot).is_err()
        };
        let absent = |slots| self.proven.range(slots).map(|(&slot, _)| slot).filter(is_absent);

        let mut rest = absent(from..=end);
        let mut offered = Vec::from_iter(rest.by_ref().rev().take(PROOFS_PER_STATUS / 2));
        let recent = rest.by_ref().rev().take(DRAWN_FROM);
        offered.extend(out.rng.choose_multiple(recent, PROOFS_PER_STATUS / 2));
        if let Some((first, last)) = rest.next().map(|it| (it, rest.next_back().unwrap_or(it))) {
            offered.pop();
            offered.extend(absent(Slot(out.rng.u64(first.0..=last.0))..=last).next());
        }
        if offered.len() == PROOFS_PER_STATUS {
            // The peer may want no more proofs against one key, and those must not hide another key's.
            let of_one_key = out.rng.choice(self.by_signer.values());
            let latest = of_one_key.and_then(|it| it.range(from..=end).copied().rfind(is_absent));
            offered[1] = latest.filter(|it| !offered.contains(it)).unwrap_or(offered[1]);
        }
        out.count_many(Counter::ProofsSearched, searched.get());
        offered
    }

    /// The next proof to be sent unasked, going backwards and round again.
    pub fn next_turn(&mut self, out: &mut Outputs) -> Option<Accusation> {
        let earlier = self.proven.range(..self.turn).next_back();
        self.turn = *earlier.or(self.proven.last_key_value())?.0;
        Some(self.any_of(out, self.turn))
    }

    /// Whether a new proof may be adopted: the ration has room for it, and its signatures are good (E2).
    pub fn check(
        &self,
        env: &Env,
        out: &mut Outputs,
        signatures: &mut SignatureBudget,
        source: Source,
        proof: &EquivocationProof,
        is_rationed: bool,
    ) -> Result<(), DropReason> {
        if is_rationed && !self.has_room_for_old_proof(env.now, proof.signer()) {
            return Err(DropReason::OverBudget);
        }
        let (Source::Peer(from) | Source::PeerAndStore(from)) = source else { return Ok(()) };
        for header in proof.signed_headers() {
            signatures.verify_header(env, out, from, header)?;
        }
        Ok(())
    }

    /// Stores a proof that has been checked.
    pub fn adopt(&mut self, env: &Env, out: &mut Actions, held: HeldProof, is_rationed: bool) {
        let HeldProof { proof, leader_confirmed } = held;
        let adopted = accusation(&proof);
        let was_told = self.untold.insert(adopted);
        if self.weak.remove(&adopted) {
            self.damaged.extend(was_told.then_some(adopted));
            self.waiting.retain(|it| accusation(it) != adopted);
            self.failed.retain(|it| accusation(it) != adopted);
        } else {
            self.insert(adopted, leader_confirmed);
            self.weak.extend(proof.is_weak().then_some(adopted));
        }
        if is_rationed {
            // Only now is the proof charged for, so that forgeries cannot use up the budget.
            self.old_proofs.charge(env.now, OLD_PROOF_COST);
            self.last_convicted.insert(proof.signer(), env.now);
            self.waiting.push_back(proof);
            self.write_next(out);
        } else {
            self.write(out, proof);
        }
    }

    fn has_room_for_old_proof(&self, now: Time, leader: PublicKey) -> bool {
        let bursts = if self.last_convicted.contains_key(&leader) { 1 } else { 2 };
        self.old_proofs.backlog(now) <= OLD_PROOF_BURST * bursts
            && self.unsaved() < MAX_UNSAVED / 2 * bursts as usize
    }

    pub fn is_writing_old_proof(&self) -> bool {
        self.writing.is_some()
    }

    fn unsaved(&self) -> usize {
        self.waiting.len() + self.failed.len()
    }

    fn write(&mut self, out: &mut Actions, proof: EquivocationProof) {
        if self.unnoted.remove(&accusation(&proof)) {
            out.write(Write::NoteLeader(proof.slot(), proof.signer()));
        }
        out.write(Write::Proof(proof));
    }

    fn write_next(&mut self, out: &mut Actions) {
        if self.writing.is_none()
            && let Some(proof) = self.waiting.pop_front()
        {
            self.writing = Some(accusation(&proof));
            self.write(out, proof);
        }
    }

    /// Gives the store every proof that waits for it.
    pub fn write_all(&mut self, out: &mut Actions) {
        self.waiting.extend(self.failed.drain(..));
        std::mem::take(&mut self.waiting).into_iter().for_each(|proof| self.write(out, proof));
    }

    /// Tells the client of a proof once it is durable. A write that failed is tried again.
    pub fn handle_write_result(
        &mut self,
        out: &mut Actions,
        proof: EquivocationProof,
        result: Result<(), WriteFailed>,
    ) {
        let written = accusation(&proof);
        self.writing.take_if(|it| *it == written);
        match result {
            _ if !self.untold.contains(&written) => {}
            // A better one is on its way to the disk.
            _ if proof.is_weak() && !self.weak.contains(&written) => {}
            Ok(()) => {
                self.untold.remove(&written);
                let held =
                    HeldProof { proof, leader_confirmed: !self.unconfirmed.contains(&written) };
                match self.damaged.remove(&written) {
                    true => out.emit(Event::ProofMended(held)),
                    false => out.emit(held.into()),
                }
            }
            Err(_) if self.unsaved() < MAX_UNSAVED => self.failed.push(proof),
            // There is no room to keep the proof. Peers will offer it again.
            Err(_) => {
                self.untold.remove(&written);
                self.remove(written);
                if !self.damaged.contains(&written) {
                    self.unconfirmed.remove(&written);
                }
            }
        }
        self.write_next(out);
    }

    /// Has the store note the leaders of the proofs before this slot that have yet to go to it. Their rooted blocks will be gone.
    pub fn note_leaders_of_unwritten(&mut self, before: Slot) {
        let unwritten = self.waiting.iter().chain(&self.failed).map(accusation);
        self.unnoted.extend(unwritten.filter(|it| it.0 < before && !self.unconfirmed.contains(it)));
    }

    /// Sets aside a stored proof that the store has found damaged, so that it is adopted again (E3).
    pub fn note_damaged(&mut self, accusation: Accusation) {
        if self.holds(accusation) && !self.untold.contains(&accusation) {
            self.remove(accusation);
            self.damaged.insert(accusation);
        }
    }

    /// The proofs of these slots, damaged or not.
    pub fn in_slots(&self, slots: RangeInclusive<Slot>) -> Vec<Accusation> {
        let damaged = self.damaged.iter().copied().filter(|it| slots.contains(&it.0));
        let proven = self.proven.range(slots.clone());
        let sound = proven.flat_map(|(&slot, signers)| signers.iter().map(move |&it| (slot, it)));
        sound.chain(damaged).collect()
    }

    /// Notes that another key led the slot of a proof, as a root may show although the client named this one.
    pub fn note_other_leader(&mut self, accusation: Accusation) {
        self.unconfirmed.insert(accusation);
    }

    /// Notes that the signer of a proof that a start has found was known before to have led its slot.
    pub fn recall_confirmed(&mut self, accusation: Accusation) {
        self.unconfirmed.remove(&accusation);
    }

    /// Notes that a proof which a start has found is weak.
    pub fn recall_weak(&mut self, accusation: Accusation) {
        self.weak.extend(self.is_saved(accusation).then_some(accusation));
    }

    /// Has the store say whether the signer of an unconfirmed proof is now known to have led its slot.
    pub fn review(&mut self, out: &mut Actions, accusation: Accusation) {
        if self.unconfirmed.contains(&accusation) && !self.to_review.contains(&accusation) {
            self.to_review.push_back(accusation);
            self.review_next(out);
        }
    }

    fn review_next(&mut self, out: &mut Actions) {
        if let Some(&(slot, signer)) =
            self.to_review.front().filter(|_| self.review == Review::Idle)
        {
            self.review = Review::Reading;
            out.query(Query::own(Lookup::Review(slot, signer)));
        }
    }

    /// Takes the proof that the store has read for a review. One that the store could not read is tried
    /// again at a later sweep.
    pub fn end_review(&mut self, out: &mut Actions, read: Option<HeldProof>) {
        self.review = Review::Idle;
        let told = read.filter(|it| !self.untold.contains(&accusation(it)));
        let Some(held) = told else { return self.to_review.rotate_left(1) };
        self.to_review.pop_front();
        if held.leader_confirmed && self.unconfirmed.remove(&accusation(&held)) {
            out.write(Write::NoteLeader(held.slot(), held.signer()));
            self.review = Review::Noting(held.proof);
        }
        self.review_next(out);
    }

    /// Tells the client of a proof that has become confirmed, once the store has answered for its slot's note.
    pub fn leader_noted(&mut self, out: &mut Actions, slot: Slot) {
        if let Review::Noting(proof) = &self.review
            && proof.slot() == slot
        {
            out.emit(Event::Equivocation(proof.clone()));
            self.review = Review::Idle;
            self.review_next(out);
        }
    }

    /// Tries the failed writes and reads again.
    pub fn sweep(&mut self, env: &Env, out: &mut Actions) {
        debug_assert!(
            self.unsaved() <= MAX_UNSAVED && self.untold.iter().all(|&it| self.holds(it))
        );
        let running = env.schedule().running(env.now).unwrap_or_default();
        self.present = *env.schedule().nearby(running).end();
        self.vouchers.sweep(env);
        self.waiting.extend(self.failed.drain(..));
        self.write_next(out);
        self.review_next(out);
        self.last_convicted.retain(|_, at| env.now < *at + REPEAT_OFFENDER_PERIOD);
    }
}
