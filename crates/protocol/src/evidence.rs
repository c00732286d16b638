//! Proofs of equivocation: keeping one for each slot, and getting it to everyone.
//!
//! A node that learns of a proof pushes it to a few peers, who do the same. Those that the push
//! misses, or that were away, get it when they next ask a peer for its status.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_shred::{Proof, Shred, Slot};

use crate::context::Context;
use crate::message::PROOF_SLOTS_PER_MESSAGE;
use crate::meter::{Meter, PeerMeters};
use crate::time::ms;
use crate::{Body, Counter, Event, Route, Time, ValidatorIndex, Write, WriteFailed, query};

/// With 15% loss and a tenth of the nodes down, this many pushes miss one node in a million.
const PUSH_TO: usize = 24;

/// Those who keep quiet may be most of the nodes, but cannot be most of the stake.
const PUSH_BY_STAKE: usize = 12;

/// A lone node with another version sends this many notes, and gets about as many.
const COMPARE_WITH: usize = 4;

/// A leader can make proofs against all its past slots at once, so those are pushed, and taken
/// from each peer, at ten a second.
const OLD_PROOF_COST: Duration = ms(100);
const OLD_PROOF_BURST: Duration = ms(4000);

/// First halves that one peer may have waiting for their second, and for how long.
const HALVES_PER_PEER: usize = 4;
const HALF_LIFETIME: Duration = ms(2000);

/// Proofs kept in memory while the disk is failing.
const MAX_UNSAVED: usize = 256;

#[derive(Default)]
pub(crate) struct Evidence {
    /// Every slot that has a proof. The proofs themselves are on disk.
    proven: BTreeSet<Slot>,
    /// Those whose first write is under way.
    untold: BTreeSet<Slot>,
    unsaved: Vec<Proof>,
    halves: BTreeMap<ValidatorIndex, Vec<(Shred, Time)>>,
    pushes: Meter,
    offers: PeerMeters,
}

impl Evidence {
    pub(crate) fn new(proven: Vec<Slot>) -> Self {
        Self { proven: proven.into_iter().collect(), ..Self::default() }
    }

    pub(crate) fn has(&self, slot: Slot) -> bool {
        self.proven.contains(&slot)
    }

    /// The slots from `from` on that have a proof, as many as a status request holds.
    pub(crate) fn page(&self, from: Slot) -> Vec<Slot> {
        self.proven.range(from..).take(PROOF_SLOTS_PER_MESSAGE).copied().collect()
    }

    /// The slots, latest first, that have a proof here and are not on a peer's page.
    pub(crate) fn absent_from(&self, from: Slot, page: &[Slot]) -> impl Iterator<Item = Slot> {
        let end =
            page.get(PROOF_SLOTS_PER_MESSAGE - 1).map_or(Slot(u64::MAX), |&end| end.max(from));
        self.proven.range(from..=end).rev().copied().filter(|slot| !page.contains(slot))
    }

    /// Shows a few peers the end of a block that has just been completed. A leader can keep two
    /// versions apart, by going round the trees or by shortcuts, and this is where they meet.
    pub(crate) fn compare_notes(&self, cx: &mut Context, last: &Shred) {
        let slot = last.signed_header().slot;
        if !self.has(slot) && cx.now < cx.clock().live(slot).end {
            for peer in some_peers(cx, COMPARE_WITH) {
                cx.send(peer, Body::Shred(Route::Evidence, last.clone()));
            }
        }
    }

    /// Takes half of a proof. Signatures are checked only once two halves conflict.
    pub(crate) fn take_half(
        &mut self,
        cx: &mut Context,
        from: ValidatorIndex,
        half: Shred,
    ) -> Result<(), Counter> {
        let slot = half.signed_header().slot;
        if cx.now < cx.clock().live(slot).start {
            return Err(Counter::PacketEarly);
        }
        if self.has(slot) {
            return Ok(());
        }
        let waiting = self.halves.entry(from).or_default();
        let paired = |(other, _): &(Shred, Time)| Proof::new(other.clone(), half.clone());
        if let Some(proof) = waiting.iter().find_map(paired) {
            return self.consider(cx, from, proof);
        }
        if waiting.len() == HALVES_PER_PEER {
            waiting.remove(0);
        }
        waiting.push((half, cx.now));
        Ok(())
    }

    /// Adopts a proof that stems from `from`, if its signatures are good.
    pub(crate) fn consider(
        &mut self,
        cx: &mut Context,
        from: ValidatorIndex,
        proof: Proof,
    ) -> Result<(), Counter> {
        if self.has(proof.slot()) {
            return Ok(());
        }
        if !admit(self.offers.entry(from).or_default(), cx, &proof) {
            return Err(Counter::PacketOverBudget);
        }
        for shred in proof.shreds() {
            cx.verify(from, shred.signed_header())?;
        }
        self.proven.insert(proof.slot());
        self.untold.insert(proof.slot());
        if admit(&mut self.pushes, cx, &proof) {
            push(cx, &proof);
        }
        cx.write(Write::Proof(proof));
        Ok(())
    }

    /// Tells the client, even if the write failed: a proof is true wherever it is kept.
    pub(crate) fn written(
        &mut self,
        cx: &mut Context,
        proof: Proof,
        result: Result<(), WriteFailed>,
    ) {
        if self.untold.remove(&proof.slot()) {
            cx.emit(Event::Equivocation(proof.clone()));
        }
        match result {
            Ok(()) => {}
            Err(_) if self.unsaved.len() < MAX_UNSAVED => self.unsaved.push(proof),
            // Peers will offer it again.
            Err(_) => drop(self.proven.remove(&proof.slot())),
        }
    }

    /// Forgets the proofs of the slots that `voided` picks. Returns those that the client knows of.
    pub(crate) fn void(&mut self, voided: impl Fn(Slot) -> bool) -> Vec<Slot> {
        self.unsaved.retain(|proof| !voided(proof.slot()));
        let gone = self.proven.extract_if(.., |&slot| voided(slot));
        gone.filter(|slot| !self.untold.remove(slot)).collect()
    }

    /// Tries the failed writes again, and drops the halves that nothing followed.
    pub(crate) fn sweep(&mut self, cx: &mut Context) {
        self.unsaved.drain(..).for_each(|proof| cx.write(Write::Proof(proof)));
        self.halves.retain(|_, waiting| {
            waiting.retain(|(_, came)| cx.now < *came + HALF_LIFETIME);
            !waiting.is_empty()
        });
    }
}

fn admit(meter: &mut Meter, cx: &Context, proof: &Proof) -> bool {
    cx.now < cx.clock().live(proof.slot()).end + OLD_PROOF_BURST
        || meter.admit(cx.now, OLD_PROOF_COST, OLD_PROOF_BURST)
}

fn some_peers(cx: &mut Context, count: usize) -> Vec<ValidatorIndex> {
    let members = cx.cluster.epoch_at(cx.now).members().iter().map(|member| member.index);
    cx.rng.choose_multiple(members.filter(|&peer| Some(peer) != cx.me), count)
}

fn push(cx: &mut Context, proof: &Proof) {
    // A small cluster has too few peers for one of them to be sure to hear, so they get repeats.
    let mut peers = Vec::from_iter(some_peers(cx, PUSH_TO).into_iter().cycle().take(PUSH_TO));
    peers.extend((0..PUSH_BY_STAKE).filter_map(|_| cx.peer_by_stake()));
    for peer in peers {
        query::halves(proof).into_iter().for_each(|half| cx.send(peer, half));
    }
}
