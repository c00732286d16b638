//! Counting the peers that *vouch* for a proof, by sending both its halves (E2).
//!
//! A node that was away while consensus skipped a slot never learns whether that slot was opened, nor for
//! whom. An honest peer sends both halves only if it has adopted the proof, and the proof shows that its
//! signer is not honest. So the signer's word counts for nothing, but its stake is part of the third that may
//! be hostile. If the signer and the peers that vouch have more than that together, one of those peers is honest.
//! Without that, any validator could fill every gap in the numbering. Their word never names a leader: the
//! proof is told as one whose leader is unknown.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use kestrel_shred::EquivocationProof;

use crate::cluster::epoch::ValidatorIndex;
use crate::equivocation::Accusation;
use crate::io::env::Env;

/// How many of its latest vouches count for each peer. Every answer to a status request has the
/// latest proof that the asker lacks, so that one is never pushed out by an honest peer.
const VOUCHES_PER_PEER: usize = 8;

#[derive(Default)]
pub(crate) struct Vouches {
    /// For members with stake only, oldest first.
    by_peer: BTreeMap<ValidatorIndex, VecDeque<Accusation>>,
    /// The same, the other way round.
    vouchers: BTreeMap<Accusation, BTreeSet<ValidatorIndex>>,
}

impl Vouches {
    /// Notes that `peer` has sent `proof`, and returns whether those that have, and its signer, have over
    /// a third of the stake, and count at least the `needed` number of validators with stake.
    pub(crate) fn add(
        &mut self,
        env: &Env,
        peer: ValidatorIndex,
        proof: &EquivocationProof,
        needed: usize,
    ) -> bool {
        let (epoch, accusation) = (env.cluster.epoch_at(env.now), (proof.slot(), proof.signer()));
        let stake =
            |&peer: &ValidatorIndex| epoch.member(peer).map_or(0, |it| u128::from(it.stake));
        let signer = env.cluster.index_of(&proof.signer());
        if stake(&peer) == 0 || Some(peer) == signer {
            return false;
        }
        let latest = self.by_peer.entry(peer).or_default();
        latest.retain(|&it| it != accusation);
        latest.push_back(accusation);
        if latest.len() > VOUCHES_PER_PEER
            && let Some(oldest) = latest.pop_front()
        {
            self.withdraw(peer, oldest);
        }
        let vouchers = self.vouchers.entry(accusation).or_default();
        vouchers.insert(peer);
        let stakes = || vouchers.iter().chain(&signer).map(stake).filter(|&it| it > 0);
        3 * stakes().sum::<u128>() > epoch.total_stake() && stakes().count() >= needed
    }

    pub(crate) fn forget_peer(&mut self, peer: ValidatorIndex) {
        for accusation in self.by_peer.remove(&peer).unwrap_or_default() {
            self.withdraw(peer, accusation);
        }
    }

    fn withdraw(&mut self, peer: ValidatorIndex, accusation: Accusation) {
        let vouchers = self.vouchers.entry(accusation).or_default();
        vouchers.remove(&peer);
        if vouchers.is_empty() {
            self.vouchers.remove(&accusation);
        }
    }
}
