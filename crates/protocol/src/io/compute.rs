//! The protocol's costly pure functions, behind a trait so that a simulator can cache their
//! results.

use std::sync::Arc;

use kestrel_shred::{
    BadCode, BadSignature, ClusterId, CodedSet, Payload, PublicKey, SecretKey, Set, SignedHeader,
    Slot, VerifiedHeader, VerifiedShred,
};

use crate::cluster::Cluster;
use crate::cluster::auth::{self, PairKey};
use crate::tree::SlotTrees;
use crate::wire::relay_map::RelayMap;

/// Work whose result depends on its arguments alone. Every method does the real work by default. An
/// implementation may cache the results, share them between nodes, or measure the work.
pub trait Compute: Send + Sync {
    /// Checks a leader's signature.
    fn verify(
        &self,
        header: &SignedHeader,
        cluster: ClusterId,
        leader: &PublicKey,
    ) -> Result<VerifiedHeader, BadSignature> {
        header.verify(cluster, leader)
    }

    /// Rebuilds a set. The result depends on the header only, not on which shreds are given.
    fn rebuild(
        &self,
        header: &VerifiedHeader,
        shreds: &[VerifiedShred],
    ) -> Result<Arc<CodedSet>, BadCode> {
        CodedSet::rebuild(header, shreds).map(Arc::new)
    }

    /// The same with the help of payloads that nobody has checked, on which the result does depend.
    fn rebuild_on_trust(
        &self,
        header: &VerifiedHeader,
        checked: &[VerifiedShred],
        unchecked: &[(u8, &Payload)],
    ) -> Result<Arc<CodedSet>, BadCode> {
        CodedSet::rebuild_on_trust(header, checked, unchecked).map(Arc::new)
    }

    /// Computes a stored set's recovery shreds again.
    fn encode(&self, set: &Set) -> Result<Arc<CodedSet>, BadCode> {
        CodedSet::encode(set).map(Arc::new)
    }

    /// Lays out a slot's relay trees under a relay map.
    fn slot_trees(&self, cluster: &Cluster, slot: Slot, map: &RelayMap) -> Arc<SlotTrees> {
        Arc::new(SlotTrees::new(cluster, slot, map))
    }

    /// The key that `own` shares with each of `peers`.
    fn pair_keys(
        &self,
        cluster: ClusterId,
        own: &SecretKey,
        peers: &[PublicKey],
    ) -> Arc<[PairKey]> {
        peers.iter().map(|peer| auth::pair_key(cluster, own, peer)).collect()
    }
}

/// The [`Compute`] of a real node, which does all the work every time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Uncached;

impl Compute for Uncached {}
