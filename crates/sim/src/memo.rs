//! Pure work that is done once for all nodes, and charged to each that asks for it.
//!
//! No answer depends on who asked first, so sharing changes the simulator's speed and nothing else.
//! The tables keep one entry for each set, relay map and block that a leader signed during the run.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use bytes::Bytes;
use kestrel_protocol::{
    Cluster, Compute, Epoch, Layout, NodeKeys, PairKey, RelayMap, RelayMapId, ShredBitmap,
    TreeCompute, Uncached, ValidatorIndex, WaveTrees,
};
use kestrel_scenario::digest::Digest;
use kestrel_shred::{
    BadCode, BadSignature, ClusterId, CodedSet, MAX_SHREDS, Payload, PublicKey, SecretKey, Set,
    SetId, Signature, SignedHeader, Slab, Slot, VerifiedHeader, VerifiedShred,
};

use crate::common_shreds::CommonShreds;
use crate::rates::{self, Nanos};
use crate::table::Table;

/// Where some bytes lie in memory. While they are kept alive, it stands for their contents.
type Address = (usize, usize);

fn address(bytes: &Bytes) -> Address {
    (bytes.as_ptr().addr(), bytes.len())
}

type Coded = Result<Arc<CodedSet>, BadCode>;

/// What all the nodes of one run share.
#[derive(Default)]
pub(crate) struct Memo {
    pub shreds: CommonShreds,
    /// Good signatures only: there is no end to forged ones.
    verified: Table<(SetId, Signature, PublicKey), VerifiedHeader>,
    rebuilt: Table<(SetId, Signature), Coded>,
    encoded: Table<(SetId, Address), (Bytes, Coded)>,
    /// By the first slot of the epoch and the leader too, since a node may not have been given them.
    trees: Table<(Slot, Slot, PublicKey, usize, RelayMap), Arc<WaveTrees>>,
    stripes: Table<u64, Arc<Layout>>,
    pair_keys: Table<usize, Arc<[PairKey]>>,
    digests: Table<Vec<Address>, (Arc<[Bytes]>, Digest)>,
    /// Whether each header that a node has stored is rightly signed.
    stored: Table<(SetId, Signature), bool>,
}

impl Memo {
    /// Whether a header that a node stores is rightly signed. This relies on nothing that any node
    /// has worked out.
    pub fn is_signed(&self, header: &SignedHeader, cluster: ClusterId) -> bool {
        self.stored.get((header.id(), *header.signature()), || header.verify(cluster).is_ok())
    }

    /// The hash of `pieces`, end to end. Nodes that hold the very same buffers share the work.
    pub fn digest(&self, pieces: &[&Bytes]) -> Digest {
        let hash = || {
            let mut hasher = blake3::Hasher::new();
            pieces.iter().for_each(|piece| _ = hasher.update(piece));
            (pieces.iter().copied().cloned().collect(), hasher.finalize().into())
        };
        self.digests.get(pieces.iter().copied().map(address).collect(), hash).1
    }
}

/// One node's way into the [`Memo`]. It adds up what the work would have cost that node.
pub(crate) struct Meter {
    pub memo: Arc<Memo>,
    spent: AtomicI64,
}

impl Meter {
    pub fn new(memo: Arc<Memo>) -> Self {
        Self { memo, spent: AtomicI64::new(0) }
    }

    /// The cost of all work since the last call.
    pub fn take(&self) -> Nanos {
        self.spent.swap(0, Relaxed)
    }

    fn charge(&self, rate: Nanos, count: usize) {
        self.spent.fetch_add(rate * count as Nanos, Relaxed);
    }
}

impl TreeCompute for Meter {
    fn stripes(&self, cluster: &Cluster, epoch: &Epoch) -> Arc<Layout> {
        self.charge(rates::TREES, cluster.keys().len());
        self.memo.stripes.get(epoch.short_digest(), || Uncached.stripes(cluster, epoch))
    }

    fn trees(
        &self,
        cluster: &Cluster,
        slot: Slot,
        id: RelayMapId,
        map: &RelayMap,
    ) -> Arc<WaveTrees> {
        self.charge(rates::TREES, cluster.keys().len());
        let leader = *cluster.key(cluster.leader(slot));
        let key = (slot, cluster.epoch(slot).spec().first_slot, leader, id.get(), map.clone());
        self.memo.trees.get(key, || Uncached.trees(cluster, slot, id, map))
    }
}

impl Compute for Meter {
    fn verify(
        &self,
        header: &SignedHeader,
        cluster: ClusterId,
        leader: &PublicKey,
    ) -> Result<VerifiedHeader, BadSignature> {
        self.charge(rates::VERIFY, 1);
        let key = (header.id(), *header.signature(), *leader);
        if let Some(verified) = self.memo.verified.known(&key) {
            return Ok(verified);
        }
        let verified = Uncached.verify(header, cluster, leader)?;
        Ok(self.memo.verified.get(key, || verified))
    }

    fn rebuild(
        &self,
        header: &VerifiedHeader,
        shreds: &[VerifiedShred],
    ) -> Result<Arc<CodedSet>, BadCode> {
        self.charge(rates::REBUILD, header.shape.total());
        // A remembered answer must not go to a node that could not have found it.
        let mut held = [false; MAX_SHREDS];
        for shred in &shreds[..header.shape.data()] {
            assert_eq!(shred.signed_header().id(), header.id(), "versions are never combined");
            let repeated = std::mem::replace(&mut held[usize::from(shred.index())], true);
            assert!(!repeated, "a set is rebuilt from distinct shreds");
        }
        self.memo
            .rebuilt
            .get((header.id(), *header.signature()), || Uncached.rebuild(header, shreds))
    }

    /// Once any node has rebuilt the set, comparing payloads shows what the real thing would return.
    fn rebuild_unverified(
        &self,
        header: &VerifiedHeader,
        payloads: &[(u8, &Payload)],
        secret: u64,
    ) -> Coded {
        let spare = payloads.len() - header.shape.data();
        self.charge(rates::REBUILD, header.shape.total());
        self.charge(rates::LOCATE_ERRORS, if spare > 0 { payloads.len() } else { 0 });
        let mut held = [false; MAX_SHREDS];
        for &(index, _) in payloads {
            let repeated = std::mem::replace(&mut held[usize::from(index)], true);
            assert!(!repeated, "a set is rebuilt from distinct shreds");
        }
        let key = (header.id(), *header.signature());
        let Some(known) = self.memo.rebuilt.known(&key) else {
            let coded = Uncached.rebuild_unverified(header, payloads, secret)?;
            return self.memo.rebuilt.get(key, || Ok(coded));
        };
        let coded = known?;
        let wrong = self.memo.shreds.count_wrong(&coded, payloads);
        if 2 * wrong <= spare { Ok(coded) } else { Err(BadCode) }
    }

    fn rebuild_in_place(
        &self,
        header: &VerifiedHeader,
        slab: Slab,
        held: ShredBitmap,
    ) -> Result<Arc<CodedSet>, Slab> {
        let held = header.shape.indices().filter(|&index| held.contains(index));
        let payloads = Vec::from_iter(held.map(|index| (index, slab.row(index))));
        self.rebuild_unverified(header, &payloads, 0).or(Err(slab))
    }

    fn encode(&self, set: &Set) -> Result<Arc<CodedSet>, BadCode> {
        self.charge(rates::ENCODE, set.header().shape.total());
        let key = (set.header().id(), address(set.data()));
        self.memo.encoded.get(key, || (set.data().clone(), Uncached.encode(set))).1
    }

    /// One stand-in key for every pair, which no simulated node takes advantage of. Every MAC is
    /// still made and checked, but the keys stay in cache.
    fn pair_keys(&self, _: &Cluster, _: &NodeKeys, peers: &[ValidatorIndex]) -> Arc<[PairKey]> {
        self.charge(rates::PAIR_KEY, peers.len());
        self.memo.pair_keys.get(peers.len(), || vec![PairKey::from([0; 16]); peers.len()].into())
    }

    /// Another stand-in, since a member that is also a guest is told from that guest by its key.
    fn guest_pair_key(&self, _: ClusterId, _: &SecretKey, _: &PublicKey) -> PairKey {
        self.charge(rates::PAIR_KEY, 1);
        PairKey::from([1; 16])
    }
}
