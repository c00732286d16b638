//! Proofs of equivocation: keeping one for each slot, and getting it to every node (E1 to E4).
//!
//! A node that learns of a proof pushes it to a few peers, who do the same. A node that the pushes
//! miss, or that was away, gets the proof when it next asks a peer for its status. A proof is two
//! shreds, which do not fit one datagram, so it travels as two *halves*.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use kestrel_shred::{EquivocationProof, PublicKey, Shred, Slot};

use crate::cluster::epoch::ValidatorIndex;
use crate::io::action::Event;
use crate::io::env::Env;
use crate::io::outcome::DropReason;
use crate::io::outputs::Outputs;
use crate::io::query;
use crate::io::storage::{Write, WriteFailed};
use crate::rate_limiter::RateLimiter;
use crate::signature_budget::SignatureBudget;
use crate::time::{Time, ms};
use crate::wire::message::PROOF_SLOTS_PER_MESSAGE;
use crate::wire::packet::{Body, Route};

/// A new proof is pushed to this many random peers. With 15% loss and a tenth of the nodes down,
/// the pushes miss one node in a million.
const PUSH_TO: usize = 24;

/// It is also pushed to this many peers drawn by stake. Dishonest validators that do not pass
/// proofs on may be most of the nodes, but cannot hold most of the stake.
const PUSH_BY_STAKE: usize = 12;

/// It is pushed this many times to each follower that this node feeds, which may have no other source.
const PUSHES_TO_FOLLOWER: usize = 3;

/// How many peers are shown each completed block. A node that alone holds another version sends
/// this many shreds to be compared, and receives about as many.
const COMPARE_WITH: usize = 4;

/// A proof is *old* once its slot has not been live for this long. A leader can make proofs against
/// all its past slots at once, so old proofs are rationed. Recent proofs need no ration, since each
/// slot has at most one.
const OLD_AFTER: Duration = ms(4000);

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

#[derive(Default)]
pub(crate) struct Equivocations {
    /// Every slot that has a proof, and who signed it twice. The proofs themselves are on disk.
    proven: BTreeMap<Slot, PublicKey>,
    /// The slots whose proofs the client has not been told of yet, because their first write has
    /// not finished.
    untold: BTreeSet<Slot>,
    /// Old proofs, and proofs whose write is to be tried again. They go to the store one at a time,
    /// because blocks wait in the same queue, and each proof costs two syncs.
    waiting: VecDeque<EquivocationProof>,
    /// The slot of the proof from `waiting` that the store has now.
    writing: Option<Slot>,
    /// The slots whose voided proofs are still on disk, once for each voiding. A new proof of such a slot
    /// waits, since the store would drop it along with the old one.
    voiding: Vec<Slot>,
    /// Proofs whose write failed. The next sweep moves them to `waiting`.
    failed: Vec<EquivocationProof>,
    /// The unpaired halves that each peer has sent, and when each arrived.
    halves: BTreeMap<ValidatorIndex, Vec<(Shred, Time)>>,
    old_proofs: RateLimiter,
    /// When an old proof against each leader was last adopted; at most one entry for each
    /// validator.
    last_convicted: BTreeMap<ValidatorIndex, Time>,
}

impl Equivocations {
    pub(crate) fn new(proven: Vec<(Slot, PublicKey)>) -> Self {
        Self { proven: proven.into_iter().collect(), ..Self::default() }
    }

    pub(crate) fn has(&self, slot: Slot) -> bool {
        self.proven.contains_key(&slot)
    }

    /// The slots from `from` on that have a proof, as many as a status request holds.
    pub(crate) fn page(&self, from: Slot) -> Vec<Slot> {
        self.proven.range(from..).take(PROOF_SLOTS_PER_MESSAGE).map(|(&slot, _)| slot).collect()
    }

    /// The slots, latest first, that have a proof here and are missing from a peer's `page` (E3). A
    /// full page says nothing about the slots after its end.
    pub(crate) fn absent_from(&self, from: Slot, page: &[Slot]) -> impl Iterator<Item = Slot> {
        let end =
            page.get(PROOF_SLOTS_PER_MESSAGE - 1).map_or(Slot(u64::MAX), |&end| end.max(from));
        self.proven
            .range(from..=end)
            .rev()
            .map(|(&slot, _)| slot)
            .filter(|slot| !page.contains(slot))
    }

    /// Sends a few peers a shred from the last set of a block that has just been completed (E4).
    ///
    /// A leader can keep two versions apart by sending them outside the trees, and this makes the
    /// versions meet. The slot's age does not matter, since the leader also chooses when its
    /// versions complete.
    pub(crate) fn show_completed(&self, env: &Env, out: &mut Outputs, last: &Shred) {
        let slot = last.signed_header().slot;
        if !self.has(slot) {
            for peer in some_peers(env, out, COMPARE_WITH) {
                out.send(env, peer, Body::Shred(Route::Evidence, last.clone()));
            }
        }
    }

    /// Handles half of a proof. Signatures are checked only once two halves from one peer conflict.
    pub(crate) fn handle_half(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        signatures: &mut SignatureBudget,
        from: ValidatorIndex,
        half: Shred,
    ) -> Result<(), DropReason> {
        let slot = half.signed_header().slot;
        if env.now < env.schedule().live(slot).start {
            return Err(DropReason::Early);
        }
        if self.has(slot) {
            return Ok(());
        }
        let waiting = self.halves.entry(from).or_default();
        let paired =
            |(other, _): &(Shred, Time)| EquivocationProof::new(other.clone(), half.clone());
        if let Some(proof) = waiting.iter().find_map(paired) {
            return self.consider(env, out, signatures, from, proof);
        }
        if waiting.len() == HALVES_PER_PEER {
            waiting.remove(0);
        }
        waiting.push((half, env.now));
        Ok(())
    }

    /// Adopts a proof if both its signatures are good (E2), and then stores it and pushes it on
    /// (E1). A bad signature is charged to `from`, who sent at least one of the two shreds.
    pub(crate) fn consider(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        signatures: &mut SignatureBudget,
        from: ValidatorIndex,
        proof: EquivocationProof,
    ) -> Result<(), DropReason> {
        if self.has(proof.slot()) {
            return Ok(());
        }
        if proof.slot() < env.first_known_slot {
            return Err(DropReason::NoEpoch);
        }
        if env.signer(proof.slot())? != proof.signer() {
            return Err(DropReason::NotLeader);
        }
        let is_old = env.now >= env.schedule().live(proof.slot()).end + OLD_AFTER;
        let leader = env.cluster.leader(proof.slot());
        let must_wait = is_old || self.voiding.contains(&proof.slot());
        if must_wait && !self.has_room_for_old_proof(env.now, leader) {
            return Err(DropReason::OverBudget);
        }
        for shred in proof.shreds() {
            signatures.verify_header(env, out, from, shred.signed_header())?;
        }
        self.proven.insert(proof.slot(), proof.signer());
        self.untold.insert(proof.slot());
        push(env, out, &proof);
        if must_wait {
            // Only now is the proof charged for, so that forgeries cannot use up the budget.
            self.old_proofs.charge(env.now, OLD_PROOF_COST);
            self.last_convicted.insert(leader, env.now);
            self.waiting.push_back(proof);
            self.write_next(out);
        } else {
            out.write(Write::Proof(proof));
        }
        Ok(())
    }

    fn has_room_for_old_proof(&self, now: Time, leader: ValidatorIndex) -> bool {
        let is_new_offender =
            self.last_convicted.get(&leader).is_none_or(|&at| now >= at + REPEAT_OFFENDER_PERIOD);
        let bursts = if is_new_offender { 2 } else { 1 };
        self.old_proofs.backlog(now) <= OLD_PROOF_BURST * bursts
            && self.unsaved() < MAX_UNSAVED / 2 * bursts as usize
    }

    fn unsaved(&self) -> usize {
        self.waiting.len() + self.failed.len()
    }

    fn write_next(&mut self, out: &mut Outputs) {
        if self.writing.is_none()
            && let Some(proof) = self.waiting.pop_front_if(|it| !self.voiding.contains(&it.slot()))
        {
            self.writing = Some(proof.slot());
            out.write(Write::Proof(proof));
        }
    }

    /// Tells the client of the proof, even if the write failed: the proof is valid whether or not
    /// it is on disk.
    pub(crate) fn handle_write_result(
        &mut self,
        out: &mut Outputs,
        proof: EquivocationProof,
        result: Result<(), WriteFailed>,
    ) {
        if self.proven.get(&proof.slot()) != Some(&proof.signer()) {
            // The proof was voided while it was being written.
            return;
        }
        if self.untold.remove(&proof.slot()) {
            out.emit(Event::Equivocation(proof.clone()));
        }
        self.writing.take_if(|slot| *slot == proof.slot());
        match result {
            Ok(()) => {}
            Err(_) if self.unsaved() < MAX_UNSAVED => self.failed.push(proof),
            // There is no room to keep the proof. Peers will offer it again.
            Err(_) => drop(self.proven.remove(&proof.slot())),
        }
        self.write_next(out);
    }

    /// Forgets the proofs of these slots that are not against their leaders, and returns their slots.
    pub(crate) fn void(&mut self, env: &Env, slots: RangeInclusive<Slot>) -> Vec<Slot> {
        let voided = self.proven.extract_if(slots, |&slot, signer| env.is_usurper(slot, *signer));
        let voided = Vec::from_iter(voided.map(|(slot, _)| slot));
        self.waiting.retain(|proof| !voided.contains(&proof.slot()));
        self.failed.retain(|proof| !voided.contains(&proof.slot()));
        self.untold.retain(|slot| !voided.contains(slot));
        // The result of a voided proof's write is ignored, so nothing may wait for it.
        self.writing.take_if(|slot| voided.contains(slot));
        self.voiding.extend(&voided);
        voided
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
        self.last_convicted.remove(&peer);
    }

    /// Tries the failed writes again, and drops the halves whose second half never came.
    pub(crate) fn sweep(&mut self, env: &Env, out: &mut Outputs) {
        debug_assert!(self.unsaved() <= MAX_UNSAVED && self.untold.iter().all(|&it| self.has(it)));
        self.waiting.extend(self.failed.drain(..));
        self.write_next(out);
        self.halves.retain(|_, waiting| {
            waiting.retain(|(_, came)| env.now < *came + HALF_LIFETIME);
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
