//! Lets the nodes of one test share the sets that they rebuild, since decoding is most of a test's time.
//!
//! A remembered set goes only to a node that holds enough of its true shreds and no false one. Every
//! other case is left to the real decoder, so no node gets a result that it would not have got alone.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use kestrel_protocol::{Compute, ShredBitmap, TreeCompute, Uncached};
use kestrel_shred::{BadCode, CodedSet, MAX_SHREDS, Payload, Slab, VerifiedHeader, VerifiedShred};

/// This many sets are remembered, which is two full blocks.
const KEPT: usize = 128;

type Rebuilt = Result<Arc<CodedSet>, BadCode>;

/// The latest sets that any node has rebuilt, newest first.
#[derive(Default)]
pub struct SharedRebuilds(Mutex<VecDeque<Arc<CodedSet>>>);

impl SharedRebuilds {
    fn recall_or(
        &self,
        header: &VerifiedHeader,
        is_enough: impl FnOnce(&CodedSet) -> bool,
        rebuild: impl FnOnce() -> Rebuilt,
    ) -> Rebuilt {
        let mut sets = self.0.lock().unwrap();
        match sets.iter().find(|set| *set.header() == **header) {
            Some(set) if is_enough(set) => Ok(set.clone()),
            _ => rebuild().inspect(|set| {
                sets.truncate(KEPT - 1);
                sets.push_front(set.clone());
            }),
        }
    }
}

fn are_enough(header: &VerifiedHeader, indices: impl ExactSizeIterator<Item = u8>) -> bool {
    let (count, mut held) = (indices.len(), [false; MAX_SHREDS]);
    let mut repeats = indices.map(|it| std::mem::replace(&mut held[usize::from(it)], true));
    count >= header.shape.data() && !repeats.any(|is_repeat| is_repeat)
}

impl TreeCompute for SharedRebuilds {}

impl Compute for SharedRebuilds {
    fn rebuild(&self, header: &VerifiedHeader, shreds: &[VerifiedShred]) -> Rebuilt {
        let is_enough = |_: &CodedSet| {
            are_enough(header, shreds.iter().map(|shred| shred.index()))
                && shreds.iter().all(|shred| *shred.signed_header() == **header)
        };
        self.recall_or(header, is_enough, || Uncached.rebuild(header, shreds))
    }

    fn rebuild_in_place(
        &self,
        header: &VerifiedHeader,
        slab: Slab,
        held: ShredBitmap,
    ) -> Result<Arc<CodedSet>, Slab> {
        let held = || header.shape.indices().filter(|&index| held.contains(index));
        let is_enough = |set: &Arc<CodedSet>| {
            *set.header() == **header
                && held().count() == header.shape.data()
                && held().all(|index| set.payload(index) == slab.row(index))
        };
        if let Some(set) = self.0.lock().unwrap().iter().find(|set| is_enough(set)) {
            return Ok(set.clone());
        }
        let set = Arc::new(CodedSet::rebuild_in_place(header, slab, held())?);
        Ok(self.recall_or(header, |_| true, || Ok(set)).unwrap())
    }

    fn rebuild_unverified(
        &self,
        header: &VerifiedHeader,
        payloads: &[(u8, &Payload)],
        secret: u64,
    ) -> Rebuilt {
        let is_enough = |set: &CodedSet| {
            are_enough(header, payloads.iter().map(|&(index, _)| index))
                && payloads.iter().all(|&(index, payload)| set.payload(index)[..] == payload[..])
        };
        self.recall_or(header, is_enough, || Uncached.rebuild_unverified(header, payloads, secret))
    }
}
