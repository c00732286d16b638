//! Proofs of equivocation: keeping one for each slot, and getting it to every node (E1 to E4).
//!
//! A node that learns of a proof pushes it to a few peers, who do the same. A node that the pushes
//! miss, or that was away, gets the proof when it next asks a peer for its status. A proof is two
//! shreds, which do not fit one datagram, so it travels as two *halves*.
//!
//! [`versions`] sees to it that the versions of a slot meet. [`vouches`] counts the peers that have a
//! proof whose leader this node cannot know. The protocol decides whom a proof may accuse.

pub(crate) mod versions;
pub(crate) mod vouches;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use kestrel_shred::{EquivocationProof, PublicKey, Shred, Slot};

use crate::cluster::epoch::ValidatorIndex;
use crate::io::action::Event;
use crate::io::counters::Counter;
use crate::io::env::Env;
use crate::io::outcome::DropReason;
use crate::io::outputs::Outputs;
use crate::io::query;
use crate::io::storage::{Write, WriteFailed};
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

/// Where a proof comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Source {
    /// This peer sent at least one of the two shreds, and is charged for a bad signature.
    Peer(ValidatorIndex),
    /// The same, and the node has [reason](vouches) to believe that the signer led the slot, although it
    /// may not know.
    Vouched(ValidatorIndex),
    /// The node had taken both versions.
    Own,
}

#[derive(Default)]
pub(crate) struct Equivocations {
    /// Every slot that has a proof, and who signed it twice. The proofs themselves are on disk.
    proven: BTreeMap<Slot, PublicKey>,
    /// The slots whose proofs the client has not been told of yet, because they are not on disk yet.
    untold: BTreeSet<Slot>,
    /// Old proofs, and proofs whose write is to be tried again. They go to the store one at a time,
    /// because blocks wait in the same queue, and each proof costs two syncs.
    waiting: VecDeque<EquivocationProof>,
    /// The slot of the proof from `waiting` that the store has now.
    writing: Option<Slot>,
    /// The slots whose voided proofs are still on disk, once for each voiding. A new proof of such a slot
    /// waits, since the store would drop it along with the old one.
    voiding: Vec<Slot>,
    /// The slots whose proofs the epochs seem to rule out, and whose rooted blocks the store could not read.
    /// Each has a proof. The next sweep asks again.
    pub(crate) unjudged: BTreeSet<Slot>,
    /// Proofs whose write failed. The next sweep moves them to `waiting`.
    failed: Vec<EquivocationProof>,
    /// The unpaired halves that each peer has sent, and when each arrived.
    halves: BTreeMap<ValidatorIndex, Vec<(Shred, Time)>>,
    /// The slot whose proof has last been sent unasked.
    turn: Slot,
    old_proofs: RateLimiter,
    /// When an old proof against each leader was last adopted, if that was within
    /// [`REPEAT_OFFENDER_PERIOD`]. The ration bounds the map.
    last_convicted: BTreeMap<PublicKey, Time>,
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

    /// A few slots that have a proof here and are missing from a peer's `page` (E3). A full page says
    /// nothing about the slots after its end. The latest proofs are the urgent ones, but the peer may be
    /// unable to check them, so half of the places go to a random draw. The work does not grow with the
    /// number of proofs.
    pub(crate) fn offer(&self, out: &mut Outputs, from: Slot, mut page: Vec<Slot>) -> Vec<Slot> {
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
        offered
    }

    /// The slot whose proof is the next to be sent unasked, going backwards and round again.
    pub(crate) fn next_turn(&mut self) -> Option<Slot> {
        let earlier = self.proven.range(..self.turn).next_back();
        self.turn = *earlier.or(self.proven.last_key_value())?.0;
        Some(self.turn)
    }

    /// Keeps half of a proof, or returns the proof if `from` has sent its other half.
    pub(crate) fn pair(
        &mut self,
        now: Time,
        from: ValidatorIndex,
        half: Shred,
    ) -> Option<EquivocationProof> {
        let waiting = self.halves.entry(from).or_default();
        let paired =
            |(other, _): &(Shred, Time)| EquivocationProof::new(other.clone(), half.clone());
        let proof = waiting.iter().find_map(paired);
        if proof.is_none() {
            waiting.drain(..waiting.len().saturating_sub(HALVES_PER_PEER - 1));
            waiting.push((half, now));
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
        if self.has(slot) {
            return Ok(());
        }
        let must_wait = is_rationed || self.voiding.contains(&slot);
        if must_wait && !self.has_room_for_old_proof(env.now, leader) {
            return Err(DropReason::OverBudget);
        }
        if let Source::Peer(from) | Source::Vouched(from) = source {
            for shred in proof.shreds() {
                signatures.verify_header(env, out, from, shred.signed_header())?;
            }
        }
        self.proven.insert(slot, leader);
        self.untold.insert(slot);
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

    fn has_room_for_old_proof(&self, now: Time, leader: PublicKey) -> bool {
        let bursts = if self.last_convicted.contains_key(&leader) { 1 } else { 2 };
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

    /// Tells the client of a proof once it is durable. A write that failed is tried again.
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
        self.writing.take_if(|slot| *slot == proof.slot());
        match result {
            _ if !self.untold.contains(&proof.slot()) => {}
            Ok(()) => {
                self.untold.remove(&proof.slot());
                out.emit(Event::Equivocation(proof));
            }
            Err(_) if self.unsaved() < MAX_UNSAVED => self.failed.push(proof),
            // There is no room to keep the proof. Peers will offer it again.
            Err(_) => {
                self.untold.remove(&proof.slot());
                self.proven.remove(&proof.slot());
            }
        }
        self.write_next(out);
    }

    /// Forgets a stored proof that the store has found damaged, so that it is adopted again (E3).
    pub(crate) fn forget_damaged(&mut self, slot: Slot) {
        if !self.untold.contains(&slot) {
            self.proven.remove(&slot);
        }
    }

    /// The slots of this range that have a proof, each with its signer.
    pub(crate) fn in_slots(
        &self,
        slots: RangeInclusive<Slot>,
    ) -> impl Iterator<Item = (Slot, PublicKey)> {
        self.proven.range(slots).map(|(&slot, &signer)| (slot, signer))
    }

    /// Forgets the proofs of these slots, which are not against their leaders.
    pub(crate) fn void(&mut self, voided: &[Slot]) {
        voided.iter().for_each(|slot| _ = self.proven.remove(slot));
        self.waiting.retain(|proof| !voided.contains(&proof.slot()));
        self.failed.retain(|proof| !voided.contains(&proof.slot()));
        self.untold.retain(|slot| !voided.contains(slot));
        // The result of a voided proof's write is ignored, so nothing may wait for it.
        self.writing.take_if(|slot| voided.contains(slot));
        self.voiding.extend(voided);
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
        debug_assert!(self.unsaved() <= MAX_UNSAVED && self.untold.iter().all(|&it| self.has(it)));
        self.waiting.extend(self.failed.drain(..));
        self.write_next(out);
        self.last_convicted.retain(|_, at| env.now < *at + REPEAT_OFFENDER_PERIOD);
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
