//! The shreds of one set, until there are enough to rebuild it.
//!
//! Checking a shred by itself costs more than all else that a leaf does with it, and rebuilding
//! checks every payload against the signed Merkle root anyway. So a shred that is not to be sent
//! on may be taken *on trust*: its datagram is kept as it came, and nothing is hashed. If the set
//! then fails its check, those datagrams are handed back to be checked one by one. A false one
//! thus costs one rebuilding, and never displaces a genuine one.

use std::sync::Arc;

use kestrel_shred::{CodedSet, VerifiedHeader, VerifiedShred};

use crate::io::counters::Counter;
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::wire::shred_bitmap::ShredBitmap;

/// What a shred did for its set.
pub(crate) enum InsertOutcome {
    /// Nothing.
    Spare,
    /// It counts, and more are needed.
    New,
    /// It was the last one needed.
    Rebuilt(Arc<CodedSet>),
    /// It was the last one needed, and the set is badly coded.
    Invalid,
    /// It should have been the last one needed, but these may not all be genuine.
    Recheck(Unverified),
}

/// Datagrams of one length that were taken on trust, end to end. Each ends in its payload.
#[derive(Default)]
pub(crate) struct Unverified {
    bytes: Vec<u8>,
    datagram_len: usize,
    indices: Vec<u8>,
}

impl Unverified {
    pub(crate) fn datagrams(&self) -> impl Iterator<Item = &[u8]> {
        self.bytes.chunks(self.datagram_len.max(1))
    }
}

/// It holds at most as many shreds of each kind as the set needs.
#[derive(Default)]
pub(crate) struct PartialSet {
    /// The indices of both kinds.
    pub(crate) held: ShredBitmap,
    checked_indices: ShredBitmap,
    checked: Vec<VerifiedShred>,
    unverified: Unverified,
}

impl PartialSet {
    pub(crate) fn add(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        header: &VerifiedHeader,
        shred: VerifiedShred,
    ) -> InsertOutcome {
        if !self.checked_indices.insert(shred.index()) {
            return InsertOutcome::Spare;
        }
        self.held.insert(shred.index());
        self.checked.push(shred);
        self.rebuild_if_enough(env, out, header)
    }

    /// Adds the datagram of a shred that claims this set, at an index that is not held.
    pub(crate) fn insert_unverified(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        header: &VerifiedHeader,
        index: u8,
        datagram: &[u8],
    ) -> InsertOutcome {
        let Unverified { bytes, datagram_len, indices } = &mut self.unverified;
        if bytes.is_empty() {
            *datagram_len = datagram.len();
            bytes.reserve_exact((header.shape.data() - 1) * datagram.len());
            indices.reserve_exact(header.shape.data());
        }
        bytes.extend_from_slice(datagram);
        indices.push(index);
        self.held.insert(index);
        self.rebuild_if_enough(env, out, header)
    }

    /// The shreds that may be passed on.
    pub(crate) fn checked(&self) -> &[VerifiedShred] {
        &self.checked
    }

    /// Takes the others out.
    pub(crate) fn take_unverified(&mut self) -> Unverified {
        self.held = self.checked_indices;
        std::mem::take(&mut self.unverified)
    }

    fn rebuild_if_enough(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        header: &VerifiedHeader,
    ) -> InsertOutcome {
        if self.held.count() < header.shape.data() {
            return InsertOutcome::New;
        }
        let unverified = self.take_unverified();
        if self.checked.len() == header.shape.data() {
            out.count(Counter::RebuiltSets);
            let rebuilt = env.compute.rebuild(header, &self.checked);
            return rebuilt.map_or(InsertOutcome::Invalid, InsertOutcome::Rebuilt);
        }
        let payloads =
            unverified.datagrams().map(|bytes| bytes.last_chunk().expect("it is a shred"));
        let unchecked = Vec::from_iter(unverified.indices.iter().copied().zip(payloads));
        if let Ok(coded) = env.compute.rebuild_on_trust(header, &self.checked, &unchecked) {
            out.count(Counter::RebuiltSets);
            return InsertOutcome::Rebuilt(coded);
        }
        InsertOutcome::Recheck(unverified)
    }
}
