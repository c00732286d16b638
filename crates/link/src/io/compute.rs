//! The protocol's costly pure functions, behind a trait so that a simulator can cache their
//! results.

use std::sync::Arc;

use kestrel_shred::{
    BadCode, BadSignature, ClusterId, CodedSet, Payload, PublicKey, SecretKey, Set, SignedHeader,
    Slab, VerifiedHeader, VerifiedShred,
};

use crate::cluster::Cluster;
use crate::cluster::auth::NodeKeys;
use crate::cluster::epoch::ValidatorIndex;
use crate::cluster::guests;
use crate::wire::packet::PairKey;
use crate::wire::shred_bitmap::ShredBitmap;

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
        header.verify_from(cluster, leader)
    }

    /// Rebuilds a set. The result depends on the header only, not on which shreds are given.
    fn rebuild(
        &self,
        header: &VerifiedHeader,
        shreds: &[VerifiedShred],
    ) -> Result<Arc<CodedSet>, BadCode> {
        CodedSet::rebuild(header, shreds).map(Arc::new)
    }

    /// Rebuilds a set from payloads that have not been verified, on which the result does depend. It
    /// succeeds if the set is well coded, and there are two spare payloads for each wrong one.
    fn rebuild_unverified(
        &self,
        header: &VerifiedHeader,
        payloads: &[(u8, &Payload)],
        secret: u64,
    ) -> Result<Arc<CodedSet>, BadCode> {
        CodedSet::rebuild_unverified(header, payloads, secret).map(Arc::new)
    }

    /// The same from just enough payloads, which are in the rows `held`. A failure leaves those as they were.
    fn rebuild_in_place(
        &self,
        header: &VerifiedHeader,
        slab: Slab,
        held: ShredBitmap,
    ) -> Result<Arc<CodedSet>, Slab> {
        let held = header.shape.indices().filter(|&index| held.contains(index));
        CodedSet::rebuild_in_place(header, slab, held).map(Arc::new)
    }

    /// Computes a stored set's recovery shreds again.
    fn encode(&self, set: &Set) -> Result<Arc<CodedSet>, BadCode> {
        CodedSet::encode(set).map(Arc::new)
    }

    /// The key that `own` shares with each of `peers`.
    fn pair_keys(
        &self,
        cluster: &Cluster,
        own: &NodeKeys,
        peers: &[ValidatorIndex],
    ) -> Arc<[PairKey]> {
        peers.iter().map(|&peer| own.pair_key(cluster, peer)).collect()
    }

    /// The key that `own` shares with a follower or an upstream.
    fn guest_pair_key(&self, cluster: ClusterId, own: &SecretKey, peer: &PublicKey) -> PairKey {
        guests::guest_pair_key(cluster, own, peer)
    }
}

/// The [`Compute`] of a real node, which does all the work every time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Uncached;

impl Compute for Uncached {}
