//! Proofs of equivocation: keeping one for each slot and signer, and getting it to every node (E1 to E4).
//!
//! A node that learns of a proof pushes it to a few peers, who do the same. A node that the pushes
//! miss, or that was away, gets the proof when it next asks a peer for its status. A proof is two
//! shreds, which do not fit one datagram, so it travels as two *halves*.
//!
//! [`versions`] sees to it that the versions of a slot meet. [`vouches`] counts the peers that have a
//! proof whose leader this node cannot know. The protocol decides whom a proof may accuse, and has the
//! store keep a [note](crate::Note) of each leader that it may forget.

pub(crate) mod versions;
pub(crate) mod vouches;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use kestrel_shred::{EquivocationProof, PublicKey, Shred, Slot};

use crate::chain::forks::Forks;
use crate::cluster::epoch::ValidatorIndex;
use crate::io::action::Event;
use crate::io::counters::Counter;
use crate::io::env::Env;
use crate::io::outcome::DropReason;
use crate::io::outputs::Outputs;
use crate::io::query;
use crate::io::storage::{Ground, Write, WriteFailed};
use crate::rate_limiter::RateLimiter;
use crate::signature_budget::SignatureBudget;
use crate::time::{Time, ms};
use crate::wire::message::PROOF_SLOTS_PER_MESSAGE;

/// A new proof is pushed to this many random peers. With 15% loss and a tenth of the nodes down,
/// the pushes miss one node in a million.
const PUSH_TO: usize = 24;

/// It is also pushed to this many peers drawn by stake. Dishonest validators that do not pass
/// proofs on may be most of the nodes, but cannot hold most of the stake.
const PUSH_BY_STAKE: usize = 12;

/// It is pushed this many times to each follower that this node feeds, which may have no other source.
const PUSHES_TO_FOLLOWER: usize = 3;

/// A proof is *old* once its slot has not been live for this long. A leader can make proofs against
/// all its past slots at once, so old proofs are rationed, as are those of slots that may be gaps in
/// the numbering. The others need no ration, since each slot has at most one.
pub(crate) const OLD_AFTER: Duration = ms(4000);

/// A node adopts ten old proofs a second, from all its peers together, and 40 in a burst. Any that
/// it drops are offered again in answer to its status requests.
const OLD_PROOF_COST: Duration = ms(100);
const OLD_PROOF_BURST: Duration = ms(4000);

/// A second burst is kept for leaders against whom no old proof was adopted in this time, so that
/// one leader's flood cannot hide another leader's equivocation.
const REPEAT_OFFENDER_PERIOD: Duration = ms(10_000);

/// How many first halves one peer may have waiting for their second halves, and for how long.
const HALVES_PER_PEER: usize = 4;
const HALF_LIFETIME: Duration = ms(2000);

/// The most proofs that are kept in memory while the disk is slow or failing.
const MAX_UNSAVED: usize = 256;

/// The most proofs that are sent in answer to one status request.
const PROOFS_PER_STATUS: usize = 4;

/// How many of the latest proofs that a peer lacks are looked at, to draw some of them.
const DRAWN_FROM: usize = 128;

/// A slot, and a key that has signed two versions of it.
pub(crate) type Accusation = (Slot, PublicKey);

/// The key that led `slot`, if the node can tell without its store. A rooted block says more than an
/// epoch or an opening, which the node may lack, or have forgotten.
pub(crate) fn accused(env: &Env, forks: &Forks, slot: Slot) -> Option<PublicKey> {
    let leader = || env.signer(slot).ok().filter(|_| slot >= env.first_known_slot);
    forks.rooted_at(slot).map(|info| info.signer).or_else(leader)
}

fn accusation(proof: &EquivocationProof) -> Accusation {
    (proof.slot(), proof.signer())
}

/// Where a proof comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Source {
    /// This peer sent at least one of the two shreds, and is charged for a bad signature.
    Peer(ValidatorIndex),
    /// The node had taken both versions.
    Own,
}

/// What says that the slot of a peer's proof took place, and that the signer led it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Backing {
    /// The node knows the slot.
    Known,
    /// Enough peers vouch for the proof, or one does and the epoch lists the signer as the leader.
    Vouched,
    /// Nothing, unless the store has a note of the signer.
    Lacking,
}

#[derive(Default)]
pub(crate) struct Equivocations {
    /// Every slot that has a proof, and who signed it twice, in order. The proofs themselves are on disk. A
    /// slot has several only if its leader is unknown, and over a third of the stake is hostile.
    proven: BTreeMap<Slot, Vec<PublicKey>>,
    /// Those of them that are not on disk yet, so that the client has not been told, each with what let it in.
    untold: BTreeMap<Accusation, Ground>,
    /// The proofs whose files are damaged. They are not in `proven` until they are adopted again.
    damaged: BTreeSet<Accusation>,
    /// Old proofs, those that wait for an epoch, and those whose write is to be tried again. They go to the store one at a time,
    /// because blocks wait in the same queue, and each proof costs two syncs.
    waiting: VecDeque<EquivocationProof>,
    /// The proof from `waiting` that the store has now.
    writing: Option<Accusation>,
    /// The slots whose voided proofs are still on disk, once for each voiding. A new proof of such a slot
    /// waits, since the store might drop it along with the old one.
    voiding: Vec<Slot>,
    /// Where the first epoch begins that is in force and not on disk. The proofs from there on wait for it,
    /// since a start without that epoch would put them in doubt.
    unsaved_epochs_from: Option<Slot>,
    /// The slots whose proofs the epochs seem to rule out, and whose rooted blocks the store has yet to name.
    /// Each has a proof. If the store could not read one, the next sweep asks again.
    pub(crate) unjudged: BTreeSet<Slot>,
    /// The proofs that the start found ruled out, each with whether a change of the validator file explains
    /// that. Only a rooted block has them deleted (I8).
    pub(crate) ruled_out_at_start: BTreeMap<Accusation, bool>,
    /// The proofs that a joiner has adopted on its peers' word, although an epoch that may not be their slot's
    /// rules them out (E2). Each is in `proven` or `damaged`.
    pub(crate) against_guess: BTreeSet<Accusation>,
    /// Proofs whose write failed. The next sweep moves them to `waiting`.
    failed: Vec<EquivocationProof>,
    /// The unpaired halves that each peer has sent, when each arrived, and whether it came as evidence.
    halves: BTreeMap<ValidatorIndex, Vec<(Shred, Time, bool)>>,
    /// The slot whose proof has last been sent unasked.
    turn: Slot,
    old_proofs: RateLimiter,
    /// When an old proof against each leader was last adopted, if that was within
    /// [`REPEAT_OFFENDER_PERIOD`]. The ration bounds the map.
    last_convicted: BTreeMap<PublicKey, Time>,
}

impl Equivocations {
    pub(crate) fn new(proven: Vec<Accusation>) -> Self {
        let mut this = Self::default();
        proven.into_iter().for_each(|accusation| this.insert(accusation));
        this
    }

    pub(crate) fn has(&self, slot: Slot) -> bool {
        self.proven.contains_key(&slot)
    }

    /// The keys that have a proof against them in `slot`.
    pub(crate) fn signers(&self, slot: Slot) -> &[PublicKey] {
        self.proven.get(&slot).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn holds(&self, (slot, signer): Accusation) -> bool {
        self.signers(slot).binary_search(&signer).is_ok()
    }

    pub(crate) fn is_untold(&self, accusation: Accusation) -> bool {
        self.untold.contains_key(&accusation)
    }

    fn insert(&mut self, (slot, signer): Accusation) {
        let signers = self.proven.entry(slot).or_insert_with(|| Vec::with_capacity(1));
        if let Err(at) = signers.binary_search(&signer) {
            signers.insert(at, signer);
        }
    }

    fn remove(&mut self, (slot, signer): Accusation) {
        let signers = self.proven.entry(slot).or_default();
        signers.retain(|&it| it != signer);
        if signers.is_empty() {
            self.proven.remove(&slot);
        }
    }

    /// One of the proofs of a slot that has any.
    fn any_of(&self, out: &mut Outputs, slot: Slot) -> Accusation {
        match self.signers(slot) {
            &[only] => (slot, only),
            signers => (slot, signers[out.rng.usize(..signers.len())]),
        }
    }

    /// The slots from `from` on that have a proof, as many as a status request holds. One of those whose
    /// leader `is_unknown` may be left out, since the peer may have its proof against another key (E3).
    /// None is always left out, since a peer asks back only for what is listed.
    pub(crate) fn page(
        &self,
        out: &mut Outputs,
        from: Slot,
        is_unknown: impl Fn(Slot) -> bool,
    ) -> Vec<Slot> {
        let slots = || self.proven.range(from..).map(|(&slot, _)| slot);
        let unknown = slots().take(PROOF_SLOTS_PER_MESSAGE).filter(|&slot| is_unknown(slot));
        let left_out = out.rng.choice(Vec::from_iter(unknown)).filter(|_| out.rng.bool());
        slots().filter(|&slot| Some(slot) != left_out).take(PROOF_SLOTS_PER_MESSAGE).collect()
    }

    /// A few proofs whose slots are missing from a peer's `page` (E3). A full page says
    /// nothing about the slots after its end. The latest proofs are the urgent ones, but the peer may be
    /// unable to check them, so half of the places go to a random draw. The work does not grow with the
    /// number of proofs.
    pub(crate) fn offer(
        &self,
        out: &mut Outputs,
        from: Slot,
        mut page: Vec<Slot>,
    ) -> Vec<Accusation> {
        let end =
            page.get(PROOF_SLOTS_PER_MESSAGE - 1).map_or(Slot(u64::MAX), |&end| end.max(from));
        page.sort_unstable();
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
        out.count_many(Counter::ProofsSearched, searched.get());
        offered.into_iter().map(|slot| self.any_of(out, slot)).collect()
    }

    /// The next proof to be sent unasked, going backwards and round again.
    pub(crate) fn next_turn(&mut self, out: &mut Outputs) -> Option<Accusation> {
        let earlier = self.proven.range(..self.turn).next_back();
        self.turn = *earlier.or(self.proven.last_key_value())?.0;
        Some(self.any_of(out, self.turn))
    }

    /// Keeps half of a proof, or returns the proof if `from` has sent its other half, and whether `from`
    /// vouches for it. It does if each half `is_evidence`.
    pub(crate) fn pair(
        &mut self,
        now: Time,
        from: ValidatorIndex,
        half: Shred,
        is_evidence: bool,
    ) -> Option<(EquivocationProof, bool)> {
        let waiting = self.halves.entry(from).or_default();
        let proof = waiting.iter().rev().find_map(|(other, _, was_evidence)| {
            let proof = EquivocationProof::new(other.clone(), half.clone())?;
            Some((proof, is_evidence && *was_evidence))
        });
        if proof.is_none() {
            waiting.drain(..waiting.len().saturating_sub(HALVES_PER_PEER - 1));
            waiting.push((half, now, is_evidence));
        }
        proof
    }

    /// Adopts a proof if both its signatures are good (E2), and then stores it
    /// and pushes it on (E1).
    pub(crate) fn adopt(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        signatures: &mut SignatureBudget,
        source: Source,
        proof: EquivocationProof,
        is_rationed: bool,
    ) -> Result<(), DropReason> {
        let (slot, leader) = (proof.slot(), proof.signer());
        if self.holds((slot, leader)) {
            return Ok(());
        }
        let must_wait = is_rationed || self.voiding.contains(&slot);
        let awaits_epoch = self.awaits_epoch(slot);
        if (must_wait && !self.has_room_for_old_proof(env.now, leader))
            || (awaits_epoch && self.unsaved() >= MAX_UNSAVED)
        {
            return Err(DropReason::OverBudget);
        }
        if let Source::Peer(from) = source {
            for shred in proof.shreds() {
                signatures.verify_header(env, out, from, shred.signed_header())?;
            }
        }
        self.insert((slot, leader));
        self.ruled_out_at_start.remove(&(slot, leader));
        if proof.is_leader_unknown() && env.cluster.rules_out_signer(slot, &leader) {
            self.against_guess.insert((slot, leader));
        }
        let ground = match env.cluster.may_lead(slot, &leader) {
            true => env.cluster.ground(slot),
            false => Ground::Other,
        };
        self.untold.insert((slot, leader), ground);
        push(env, out, &proof);
        if must_wait {
            // Only now is the proof charged for, so that forgeries cannot use up the budget.
            self.old_proofs.charge(env.now, OLD_PROOF_COST);
            self.last_convicted.insert(leader, env.now);
        }
        if must_wait || awaits_epoch {
            self.waiting.push_back(proof);
            self.write_next(out);
        } else {
            out.write(Write::Proof(proof, ground));
        }
        Ok(())
    }

    fn has_room_for_old_proof(&self, now: Time, leader: PublicKey) -> bool {
        let bursts = if self.last_convicted.contains_key(&leader) { 1 } else { 2 };
        self.old_proofs.backlog(now) <= OLD_PROOF_BURST * bursts
            && self.unsaved() < MAX_UNSAVED / 2 * bursts as usize
    }

    fn unsaved(&self) -> usize {
        self.waiting.len() + self.failed.len()
    }

    fn awaits_epoch(&self, slot: Slot) -> bool {
        self.unsaved_epochs_from.is_some_and(|first| slot >= first)
    }

    /// Notes where the first epoch begins that is still to be saved, if any is.
    pub(crate) fn note_unsaved_epochs(&mut self, out: &mut Outputs, from: Option<Slot>) {
        self.unsaved_epochs_from = from;
        self.write_next(out);
    }

    fn write_next(&mut self, out: &mut Outputs) {
        let is_due = |slot| !self.voiding.contains(&slot) && !self.awaits_epoch(slot);
        if self.writing.is_none()
            && self.waiting.front().is_some_and(|proof| is_due(proof.slot()))
            && let Some(proof) = self.waiting.pop_front()
        {
            self.writing = Some(accusation(&proof));
            let ground = self.untold.get(&accusation(&proof)).copied();
            out.write(Write::Proof(proof, ground.unwrap_or(Ground::Other)));
        }
    }

    /// Tells the client of a proof once it is durable. A write that failed is tried again.
    pub(crate) fn handle_write_result(
        &mut self,
        out: &mut Outputs,
        proof: EquivocationProof,
        result: Result<(), WriteFailed>,
    ) {
        let written = accusation(&proof);
        if !self.holds(written) {
            // The proof was voided while it was being written.
            return;
        }
        self.writing.take_if(|it| *it == written);
        match result {
            _ if !self.untold.contains_key(&written) => {}
            Ok(()) => {
                self.untold.remove(&written);
                match self.damaged.remove(&written) {
                    true => out.emit(Event::ProofMended(proof)),
                    false => out.emit(Event::Equivocation(proof)),
                }
            }
            Err(_) if self.unsaved() < MAX_UNSAVED => self.failed.push(proof),
            // There is no room to keep the proof. Peers will offer it again.
            Err(_) => {
                self.untold.remove(&written);
                self.remove(written);
                if !self.damaged.contains(&written) {
                    self.against_guess.remove(&written);
                }
            }
        }
        self.write_next(out);
    }

    /// Sets aside a stored proof that the store has found damaged, so that it is adopted again (E3).
    pub(crate) fn note_damaged(&mut self, accusation: Accusation) {
        if self.holds(accusation) && !self.untold.contains_key(&accusation) {
            self.remove(accusation);
            self.damaged.insert(accusation);
        }
    }

    /// The proofs of these slots, damaged or not.
    pub(crate) fn in_slots(&self, slots: RangeInclusive<Slot>) -> impl Iterator<Item = Accusation> {
        let from_first = self.damaged.range((*slots.start(), PublicKey::default())..).copied();
        let last = *slots.end();
        let damaged = from_first.take_while(move |it| it.0 <= last).filter(|&it| !self.holds(it));
        let proven = self.proven.range(slots);
        proven.flat_map(|(&slot, signers)| signers.iter().map(move |&it| (slot, it))).chain(damaged)
    }

    /// Counts a proof as not held.
    pub(crate) fn forget(&mut self, accusation: Accusation) {
        self.remove(accusation);
        self.untold.remove(&accusation);
        self.against_guess.remove(&accusation);
        self.damaged.remove(&accusation);
    }

    /// Forgets these proofs, which are not against their slots' leaders.
    pub(crate) fn void(&mut self, voided: &[Accusation]) {
        for &accusation in voided {
            self.forget(accusation);
            self.voiding.push(accusation.0);
        }
        self.waiting.retain(|proof| !voided.contains(&accusation(proof)));
        self.failed.retain(|proof| !voided.contains(&accusation(proof)));
        // The result of a voided proof's write is ignored, so nothing may wait for it.
        self.writing.take_if(|it| voided.contains(it));
    }

    /// Notes that the store has dropped a voided proof of `slot`.
    pub(crate) fn voiding_done(&mut self, out: &mut Outputs, slot: Slot) {
        if let Some(at) = self.voiding.iter().position(|&it| it == slot) {
            self.voiding.swap_remove(at);
        }
        self.write_next(out);
    }

    pub(crate) fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.halves.remove(&peer);
    }

    /// Tries the failed writes again, and drops the halves whose second half never came.
    pub(crate) fn sweep(&mut self, env: &Env, out: &mut Outputs) {
        debug_assert!(
            self.unsaved() <= MAX_UNSAVED && self.untold.keys().all(|&it| self.holds(it))
        );
        self.waiting.extend(self.failed.drain(..));
        self.write_next(out);
        self.last_convicted.retain(|_, at| env.now < *at + REPEAT_OFFENDER_PERIOD);
        self.halves.retain(|_, waiting| {
            waiting.retain(|(_, came, _)| env.now < *came + HALF_LIFETIME);
            !waiting.is_empty()
        });
    }
}

fn some_peers(env: &Env, out: &mut Outputs, count: usize) -> Vec<ValidatorIndex> {
    if let Some(upstreams) = &out.upstreams {
        return out.rng.choose_multiple(upstreams.iter().copied(), count);
    }
    let members = env.cluster.epoch_at(env.now).members().iter().map(|member| member.index);
    out.rng.choose_multiple(members.filter(|&peer| Some(peer) != env.me), count)
}

fn push(env: &Env, out: &mut Outputs, proof: &EquivocationProof) {
    // In a small cluster, one push to each peer could easily all be lost, so peers get several.
    let mut peers = Vec::from_iter(some_peers(env, out, PUSH_TO).into_iter().cycle().take(PUSH_TO));
    peers.extend((0..PUSH_BY_STAKE).filter_map(|_| out.peer_by_stake(env)));
    peers.extend(out.fed.repeat(PUSHES_TO_FOLLOWER));
    for peer in peers {
        query::halves(proof).into_iter().for_each(|half| out.send(env, peer, half));
    }
}
