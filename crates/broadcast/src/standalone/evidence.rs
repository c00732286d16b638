//! What a node without a disk does with evidence: all that a ledger does, until the slot is no longer recent (E1 to E4).

use std::collections::{BTreeMap, VecDeque};

use kestrel_link::Link;
use kestrel_link::agreement::Agreement;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::time::{LIVE_AFTER_END, Time};
use kestrel_link::wire::message::{Message, PROOF_SLOTS_PER_MESSAGE, Request};
use kestrel_link::wire::shown::SHOWN_PER_MESSAGE;
use kestrel_shred::{EquivocationProof, Half, PublicKey, Shred, Slot};

use super::witnesses::Witnesses;
use crate::evidence::ration::Ration;
use crate::evidence::spread::{PROOFS_PER_STATUS, push, show_headers};
use crate::evidence::{RECENT_FOR, halves, has_taken_place, is_long_over};
use crate::output::Stray;
use crate::serve::Server;

/// The most proofs that are kept against one key in slots that are not known to have taken place.
const MAX_UNEARNED_PROOFS: usize = 64;

#[derive(Default)]
pub(super) struct RecentEvidence {
    witnesses: Witnesses,
    ration: Ration,
    /// The proofs that have been reported, one for each slot.
    proofs: BTreeMap<Slot, EquivocationProof>,
    /// The slot that was running at each of the sweeps for which it may still be recent.
    running: VecDeque<(Time, Slot)>,
    /// Where the next poll's page of proofs starts.
    page_from: Slot,
}

/// Whether evidence against `signer` in `slot` is of use.
fn counts(env: &Env, slot: Slot, signer: PublicKey) -> bool {
    env.signer(slot) == Ok(signer) && !is_long_over(env, slot)
}

impl RecentEvidence {
    /// Takes a verified shred, and returns the proof that is to be reported, if it makes one.
    pub(super) fn witness(&mut self, link: &mut Link, shred: Shred) -> Option<EquivocationProof> {
        let header = shred.signed_header();
        if let Some(proof) = self.proof_with(shred.clone().into()) {
            return self.wants(&link.env, &proof).then(|| self.adopt(link, proof));
        } else if !is_long_over(&link.env, header.slot) {
            self.witnesses.keep(link.env.now, &shred);
        }
        None
    }

    /// The same for what a peer has sent, and the broadcast could not settle.
    pub(super) fn handle_stray(
        &mut self,
        link: &mut Link,
        server: &mut Server,
        from: ValidatorIndex,
        stray: Stray,
    ) -> Option<EquivocationProof> {
        let proof = match stray {
            Stray::Proof(proof) => proof,
            Stray::Half(half) => self.proof_with(half)?,
            Stray::Untaken(shred) => {
                let header = shred.signed_header();
                let has_led = has_taken_place(&link.env, header.slot);
                let is_kept = counts(&link.env, header.slot, header.signer)
                    && !self.proofs.contains_key(&header.slot)
                    && !self.witnesses.has(header)
                    && self.ration.admit(link, from, header, header.signer, has_led);
                return is_kept.then(|| self.witness(link, shred))?;
            }
            Stray::Headers(headers) => {
                let rival = headers.iter().find_map(|it| self.witnesses.rival_of(it))?;
                server.send_evidence(&link.env, &mut link.out, from, rival.clone());
                return None;
            }
        };
        let Link { env, out, signatures, .. } = &mut *link;
        let is_sound = self.wants(env, &proof)
            && proof
                .signed_headers()
                .all(|it| signatures.verify_header(env, out, from, it).is_ok());
        is_sound.then(|| self.adopt(link, proof))
    }

    fn proof_with(&self, half: Half) -> Option<EquivocationProof> {
        EquivocationProof::from_halves(self.witnesses.rival_of(half.header())?.clone().into(), half)
    }

    fn wants(&self, env: &Env, proof: &EquivocationProof) -> bool {
        let (slot, signer) = (proof.slot(), proof.signer());
        let against_signer = self.proofs.values().filter(|it| it.signer() == signer);
        let unearned = against_signer.filter(|it| !has_taken_place(env, it.slot()));
        counts(env, slot, signer)
            && !self.proofs.contains_key(&slot)
            && (has_taken_place(env, slot) || unearned.count() < MAX_UNEARNED_PROOFS)
    }

    fn adopt(&mut self, link: &mut Link, proof: EquivocationProof) -> EquivocationProof {
        push(&link.env, &mut link.out, &proof);
        self.keep(&proof);
        proof
    }

    /// Keeps a proof that has been checked and pushed, and returns whether it is the first of its slot.
    pub(super) fn keep(&mut self, proof: &EquivocationProof) -> bool {
        self.proofs.insert(proof.slot(), proof.clone()).is_none()
    }

    pub(super) fn note_opening(&mut self, slot: Slot, leader: PublicKey) {
        self.ration.refund(slot..=slot, |_, signer| signer == leader);
    }

    /// Sends `peer` a few of the proofs from slot `first` on that its poll has not `listed` (E3).
    pub(super) fn offer(
        &self,
        Link { env, out, .. }: &mut Link,
        server: &mut Server,
        peer: ValidatorIndex,
        first: Slot,
        mut listed: Vec<Slot>,
    ) {
        let end =
            listed.get(PROOF_SLOTS_PER_MESSAGE - 1).map_or(Slot(u64::MAX), |&it| it.max(first));
        listed.sort_unstable();
        let lacking =
            self.proofs.range(first..=end).filter(|it| listed.binary_search(it.0).is_err());
        for (_, proof) in out.rng.choose_multiple(lacking, PROOFS_PER_STATUS) {
            let Ok(ticket) = server.admit_read(env, out, peer, 0, 0) else { return };
            server.take_back(ticket);
            halves::proof_packets(proof).into_iter().for_each(|body| out.send(env, peer, body));
        }
    }

    /// Forgets the slots that are long over, shows the others in turn, and polls a peer for proofs.
    pub(super) fn sweep(&mut self, link: &mut Link) {
        let (env, out) = (&link.env, &mut link.out);
        self.ration.sweep(env.now);
        self.proofs.retain(|&slot, _| !is_long_over(env, slot));
        self.witnesses.sweep(|slot| is_long_over(env, slot) || self.proofs.contains_key(&slot));
        for headers in self.witnesses.take_due(env.now).chunks(SHOWN_PER_MESSAGE) {
            show_headers(env, out, headers.into(), 1);
        }
        // Nobody polls a node without stake, and a poll passes over an old slot that its sender has not opened.
        if let Some(proof) = out.rng.choice(self.proofs.values())
            && let Some(peer) = out.any_peer(env)
        {
            halves::proof_packets(proof).into_iter().for_each(|body| out.send(env, peer, body));
        }
    }

    /// Asks a peer for the recent proofs that this node lacks. The answer also shows how the peer is set up.
    pub(super) fn poll(&mut self, Link { env, out, .. }: &mut Link, agreement: &mut Agreement) {
        let running = env.schedule().running(env.now).unwrap_or_default();
        self.running.retain(|&(at, _)| env.now < at + LIVE_AFTER_END + RECENT_FOR);
        self.running.push_back((env.now, running));
        let then =
            env.schedule().running(env.now - LIVE_AFTER_END - RECENT_FOR).unwrap_or_default();
        let live = env.schedule().live_slots(env.now).pop().unwrap_or(running);
        let earliest = *env.schedule().nearby(then.min(live).min(self.running[0].1)).start();
        let from = self.page_from.max(earliest);
        let slots = self.proofs.range(from..).map(|(&slot, _)| slot);
        let proofs = Vec::from_iter(slots.take(PROOF_SLOTS_PER_MESSAGE));
        self.page_from = proofs.get(PROOF_SLOTS_PER_MESSAGE - 1).map_or(Slot(0), |end| end.next());
        let peer = if out.rng.bool() { out.any_peer(env) } else { out.peer_by_stake(env) };
        if let Some(peer) = peer {
            let nonce = out.nonce(env);
            out.send_message(env, peer, &Message::Request(nonce, Request::Status { from, proofs }));
            agreement.note_poll(peer, nonce);
        }
    }
}
