//! What a node without a disk does with evidence: all that a ledger does, as far as its memory goes (E1 to E4).

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_link::Link;
use kestrel_link::agreement::Agreement;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::rate_limiter::RateLimiter;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::message::{Message, PROOF_SLOTS_PER_MESSAGE, Request};
use kestrel_link::wire::shown::SHOWN_PER_MESSAGE;
use kestrel_shred::{EquivocationProof, Half, PublicKey, Shred, SignedHeader, Slot};

use super::delivered::Delivered;
use super::event::Event;
use super::witnesses::Witnesses;
use crate::evidence::ration::Ration;
use crate::evidence::spread::{PROOFS_PER_STATUS, push, show_headers};
use crate::evidence::{RECENT_FOR, halves, has_taken_place, is_long_over};
use crate::output::Stray;
use crate::serve::Server;

/// The most proofs against one key that are not [stale](is_stale), in slots that are not known to have taken place.
const MAX_UNEARNED_PROOFS: usize = 64;

/// The most stale proofs that are kept. They take 3 MB.
const MAX_STALE_PROOFS: usize = 1024;

/// Of slots that are long over, a node adopts ten proofs a second and 40 in a burst. A second burst is kept for the keys
/// that have only stale ones, so that one leader's flood cannot hide another's proof.
const OLD_PROOF_COST: Duration = ms(100);
const OLD_PROOF_BURST: Duration = ms(4000);

struct Reported {
    proof: EquivocationProof,
    at: Time,
}

#[derive(Default)]
pub(super) struct RecentEvidence {
    witnesses: Witnesses,
    delivered: Delivered,
    /// The latest [`MAX_STALE_PROOFS`] that delivered blocks have made, and whose signers are not known to have led.
    unconfirmed: VecDeque<EquivocationProof>,
    ration: Ration,
    /// The best proof of each slot.
    proofs: BTreeMap<Slot, Reported>,
    old_proofs: RateLimiter,
    /// For each leader, the latest slot whose proof has had to make room. Evidence up to there is refused, or peers would
    /// have it reported over and over. An entry goes once its slot's leader is forgotten.
    dropped_until: BTreeMap<PublicKey, Slot>,
    /// Where the next poll's page of proofs starts.
    page_from: Slot,
}

/// Whether evidence is neither of a recent slot, nor `came` lately.
fn is_stale(env: &Env, slot: Slot, came: Time) -> bool {
    is_long_over(env, slot) && env.now >= came + RECENT_FOR
}

impl RecentEvidence {
    /// Whether evidence against `signer` in `slot` is of use.
    fn counts(&self, env: &Env, slot: Slot, signer: PublicKey) -> bool {
        let is_dropped = self.dropped_until.get(&signer) >= Some(&slot) && is_long_over(env, slot);
        env.signer(slot) == Ok(signer)
            && !is_dropped
            && self.proofs.get(&slot).is_none_or(|it| it.proof.is_weak())
    }

    /// Takes a shred that the broadcast has verified, and returns the proof that is to be reported, if it makes one. The
    /// witnesses of the old blocks that a client fetches are not shown to peers.
    pub(super) fn witness(&mut self, link: &mut Link, shred: Shred) -> Option<EquivocationProof> {
        let is_shown = !is_long_over(&link.env, shred.signed_header().slot);
        self.compare_or_keep(link, shred, is_shown)
    }

    /// Takes a shred of the last set of a block that the client has been given, and returns what is to be reported if it has
    /// been given another version.
    pub(super) fn note_delivery(&mut self, link: &mut Link, end: Shred) -> Option<Event> {
        let Some(rival) = self.delivered.rival_of(end.signed_header()).cloned() else {
            self.delivered.keep(end);
            return None;
        };
        let proof = EquivocationProof::new(rival, end)?;
        if link.env.signer(proof.slot()) == Ok(proof.signer()) {
            return self.is_news(&proof).then(|| Event::Equivocation(self.adopt(link, proof)));
        }
        let accused = |it: &EquivocationProof| (it.slot(), it.signer());
        self.unconfirmed.iter().all(|it| accused(it) != accused(&proof)).then(|| {
            self.unconfirmed.truncate(MAX_STALE_PROOFS - 1);
            self.unconfirmed.push_front(proof.clone());
            Event::UnconfirmedProof(proof)
        })
    }

    /// The next proof to be reported again, since its signer is now known to have led.
    pub(super) fn next_confirmed(&mut self, link: &mut Link) -> Option<EquivocationProof> {
        loop {
            let has_led = |it: &EquivocationProof| link.env.signer(it.slot()) == Ok(it.signer());
            let proof = self.unconfirmed.remove(self.unconfirmed.iter().position(has_led)?)?;
            if self.is_news(&proof) {
                return Some(self.adopt(link, proof));
            }
        }
    }

    fn compare_or_keep(
        &mut self,
        link: &mut Link,
        shred: Shred,
        is_shown: bool,
    ) -> Option<EquivocationProof> {
        let Some(proof) = self.proof_with(shred.clone().into()) else {
            self.witnesses.keep(link.env.now, &shred, is_shown);
            return None;
        };
        self.wants(&link.env, &proof).then(|| self.adopt(link, proof))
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
                // Anyone can replay the history of every signer, so the sender pays for that.
                let is_history = is_long_over(&link.env, header.slot);
                let payer = if is_history { *link.env.cluster.key(from) } else { header.signer };
                let is_kept = self.counts(&link.env, header.slot, header.signer)
                    && !self.witnesses.has(header)
                    && self.ration.admit(link, from, header, payer, has_led);
                return is_kept.then(|| self.compare_or_keep(link, shred, true))?;
            }
            Stray::Headers(headers) => {
                let rival = headers.iter().find_map(|it| self.rival_of(it))?;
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

    fn rival_of(&self, header: &SignedHeader) -> Option<&Shred> {
        self.witnesses.rival_of(header).or_else(|| self.delivered.rival_of(header))
    }

    fn proof_with(&self, half: Half) -> Option<EquivocationProof> {
        EquivocationProof::from_halves(self.rival_of(half.header())?.clone().into(), half)
    }

    fn wants(&self, env: &Env, proof: &EquivocationProof) -> bool {
        let (slot, signer) = (proof.slot(), proof.signer());
        if !self.counts(env, slot, signer) || !self.is_news(proof) {
            return false;
        }
        let lately = self
            .proofs
            .iter()
            .filter(|&(&slot, it)| it.proof.signer() == signer && !is_stale(env, slot, it.at));
        let bursts = if lately.clone().next().is_some() { 1 } else { 2 };
        let unearned = lately.filter(|&(&it, _)| it != slot && !has_taken_place(env, it));
        (has_taken_place(env, slot) || unearned.count() < MAX_UNEARNED_PROOFS)
            && (!is_long_over(env, slot)
                || self.old_proofs.backlog(env.now) <= OLD_PROOF_BURST * bursts)
    }

    /// Whether `proof` is the first of its slot, or the first that is not weak.
    fn is_news(&self, proof: &EquivocationProof) -> bool {
        self.proofs.get(&proof.slot()).is_none_or(|it| it.proof.is_weak() && !proof.is_weak())
    }

    fn adopt(&mut self, link: &mut Link, proof: EquivocationProof) -> EquivocationProof {
        if is_long_over(&link.env, proof.slot()) {
            self.old_proofs.charge(link.env.now, OLD_PROOF_COST);
        }
        push(&link.env, &mut link.out, &proof);
        self.keep(link.env.now, &proof);
        proof
    }

    /// Keeps a proof that has been checked and pushed, and returns whether it is to be reported.
    pub(super) fn keep(&mut self, now: Time, proof: &EquivocationProof) -> bool {
        let is_news = self.is_news(proof);
        if is_news {
            self.proofs.insert(proof.slot(), Reported { proof: proof.clone(), at: now });
        }
        is_news
    }

    pub(super) fn note_opening(&mut self, slot: Slot, leader: PublicKey) {
        self.ration.refund(slot..=slot, |_, signer| signer == leader);
    }

    /// Sends `peer` a few of the proofs from slot `first` on that its poll has not `listed` (E3). Stale ones come last.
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
        let offered = [false, true].map(|stale| {
            let of_kind =
                lacking.clone().filter(|&(&slot, it)| is_stale(env, slot, it.at) == stale);
            out.rng.choose_multiple(of_kind, PROOFS_PER_STATUS)
        });
        for (_, Reported { proof, .. }) in offered.into_iter().flatten().take(PROOFS_PER_STATUS) {
            let Ok(ticket) = server.admit_read(env, out, peer, 0, 0) else { return };
            server.take_back(ticket);
            halves::proof_packets(proof).into_iter().for_each(|body| out.send(env, peer, body));
        }
    }

    /// Drops the stale proofs whose leaders are forgotten. If too many are left, the key with the most loses its earliest.
    fn drop_stale_proofs(&mut self, env: &Env) {
        self.proofs.retain(|&slot, it| !is_stale(env, slot, it.at) || env.signer(slot).is_ok());
        self.dropped_until.retain(|_, slot| env.signer(*slot).is_ok());
        let stale = self.proofs.iter().filter(|&(&slot, it)| is_stale(env, slot, it.at));
        let mut signers = BTreeMap::<PublicKey, VecDeque<Slot>>::new();
        stale.for_each(|(&slot, it)| signers.entry(it.proof.signer()).or_default().push_back(slot));
        for _ in MAX_STALE_PROOFS..signers.values().map(VecDeque::len).sum() {
            if let Some((&signer, slots)) = signers.iter_mut().max_by_key(|(_, it)| it.len())
                && let Some(slot) = slots.pop_front()
            {
                self.proofs.remove(&slot);
                let until = self.dropped_until.entry(signer).or_default();
                *until = slot.max(*until);
            }
        }
    }

    /// Forgets the stale witnesses, and shows the others in turn.
    pub(super) fn sweep(&mut self, link: &mut Link) {
        let (env, out) = (&link.env, &mut link.out);
        self.ration.sweep(env.now);
        self.drop_stale_proofs(env);
        let is_settled = |slot| self.proofs.get(&slot).is_some_and(|it| !it.proof.is_weak());
        self.witnesses.sweep(|slot, came| is_stale(env, slot, came) || is_settled(slot));
        for headers in self.witnesses.take_due(env.now).chunks(SHOWN_PER_MESSAGE) {
            show_headers(env, out, headers.into(), 1);
        }
        // Nobody polls a node without stake, and a poll passes over an old slot that its sender has not opened.
        let lately = self.proofs.iter().filter(|&(&slot, it)| !is_stale(env, slot, it.at));
        if let Some((_, Reported { proof, .. })) = out.rng.choice(Vec::from_iter(lately))
            && let Some(peer) = out.any_peer(env)
        {
            halves::proof_packets(proof).into_iter().for_each(|body| out.send(env, peer, body));
        }
    }

    /// Asks a peer for the proofs that this node lacks, as far back as it knows of slots. The answer also shows
    /// how the peer is set up.
    pub(super) fn poll(&mut self, Link { env, out, .. }: &mut Link, agreement: &mut Agreement) {
        let (schedule, lanes) = (env.schedule(), env.lanes());
        let first_in =
            |lane| schedule.judged_from(lanes.place(env.cluster.kept_from(), lane)).next();
        let first = lanes.iter().filter_map(first_in).min().unwrap_or_default();
        let from = self.page_from.max(*schedule.nearby(first).start());
        // The peer may have a better proof than a weak one.
        let listed =
            self.proofs.range(from..).filter(|(_, it)| !it.proof.is_weak() || out.rng.bool());
        let proofs = Vec::from_iter(listed.map(|(&slot, _)| slot).take(PROOF_SLOTS_PER_MESSAGE));
        self.page_from = proofs.get(PROOF_SLOTS_PER_MESSAGE - 1).map_or(Slot(0), |end| end.next());
        let peer = if out.rng.bool() { out.any_peer(env) } else { out.peer_by_stake(env) };
        if let Some(peer) = peer {
            let nonce = out.nonce(env);
            out.send_message(env, peer, &Message::Request(nonce, Request::Status { from, proofs }));
            agreement.note_poll(peer, nonce);
        }
    }
}
