//! Comparing everything that a node has of one slot. This reads the store, so it runs off the packet path.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use kestrel_link::io::compute::Compute;
use kestrel_link::wire::shown::SHOWN_PER_MESSAGE;
use kestrel_shred::{EquivocationProof, Half, SetId, Shred, SignedHeader, Slot, Witness};

use crate::equivocation::leaders::StoredLeader;
use crate::io::storage::StoreReader;

/// How the versions of a slot compare. Only those of one signer can conflict.
#[derive(Debug)]
pub struct Comparison {
    pub slot: Slot,
    pub leader: StoredLeader,
    /// One for each key that signed twice.
    pub proofs: Vec<EquivocationProof>,
    /// For each other key, the highest header of each run of consecutive sets, the highest first. A set's id
    /// covers the sets before it. So if two nodes have headers that conflict, one of these at one node
    /// conflicts with a header at the other.
    pub run_ends: Vec<SignedHeader>,
    /// A whole shred of each of the first few of those runs that has one.
    pub run_shreds: Vec<Shred>,
    /// Whether the slot's witnesses or a block of it could not be read, as one in the archive, so that a conflict may have been missed.
    pub is_partial: bool,
    /// Whether it was allowed to wait for the archive.
    pub is_with_archive: bool,
}

/// The witnesses of a slot, and the headers of its blocks.
pub struct SlotEvidence<'a> {
    slot: Slot,
    /// One for each set, by signer, and then the highest set first.
    witnesses: Vec<Witness>,
    /// The sets of which a whole shred is to be had. They make the proofs that are not weak.
    whole: BTreeSet<SetId>,
    is_partial: bool,
    store: &'a mut dyn StoreReader,
    compute: &'a dyn Compute,
}

impl<'a> SlotEvidence<'a> {
    /// Adds what the store has of `slot` to these `witnesses` of it.
    pub fn read(
        store: &'a mut dyn StoreReader,
        compute: &'a dyn Compute,
        slot: Slot,
        mut witnesses: Vec<Witness>,
    ) -> Self {
        // The witnesses are read first, since a block that is rooted meanwhile takes their place.
        let stored = store.try_witnesses(slot);
        let is_rooted = store.rooted_signer(slot) != Ok(None);
        let blocks = store.blocks(slot);
        let mut is_partial = stored.is_err() || (is_rooted && blocks.is_empty());
        witnesses.extend(stored.into_iter().flatten());
        let shreds = witnesses.iter().filter_map(Witness::shred);
        let mut whole = BTreeSet::from_iter(shreds.map(|it| it.signed_header().id()));
        for block in blocks {
            let chain = std::iter::successors(store.header(slot, block.into()), |header| {
                (header.number > 0).then(|| store.header(slot, header.previous))?
            });
            let chain = Vec::from_iter(chain);
            is_partial |= chain.last().is_none_or(|first| first.number > 0);
            whole.extend(chain.iter().map(SignedHeader::id));
            witnesses.extend(chain.into_iter().map(Witness::Header));
        }
        witnesses.sort_by_key(|it| {
            (
                it.header().signer,
                Reverse(it.header().number),
                it.header().id(),
                it.shred().is_none(),
            )
        });
        witnesses.dedup_by_key(|it| it.header().id());
        Self { slot, witnesses, whole, is_partial, store, compute }
    }

    fn headers(&self) -> Vec<SignedHeader> {
        self.witnesses.iter().map(|it| *it.header()).collect()
    }

    pub fn compare(mut self) -> Comparison {
        let (mut proofs, mut run_ends) = (Vec::new(), Vec::new());
        for of_one_key in self.headers().chunk_by(|one, next| one.signer == next.signer) {
            // If any two of these conflict, then two neighbours do.
            let whole = Vec::from_iter(
                of_one_key.iter().copied().filter(|it| self.whole.contains(&it.id())),
            );
            let pairs = whole.windows(2).chain(of_one_key.windows(2));
            let mut conflicts = pairs.filter(|pair| pair[0].conflict(&pair[1]).is_some());
            let has_conflict = conflicts.clone().next().is_some();
            let proof = conflicts.find_map(|pair| {
                EquivocationProof::from_halves(
                    self.half(&pair[0], &pair[1])?,
                    self.half(&pair[1], &pair[0])?,
                )
            });
            self.is_partial |= has_conflict && proof.is_none();
            let runs = of_one_key.chunk_by(|one, next| one.number - next.number == 1);
            run_ends.extend(runs.map(|run| run[0]).filter(|_| proof.is_none()));
            proofs.extend(proof);
        }
        let shown = run_ends.iter().take(SHOWN_PER_MESSAGE);
        let run_shreds = shown.filter_map(|it| self.linked_shreds(it).into_iter().next()).collect();
        Comparison {
            slot: self.slot,
            leader: StoredLeader::read(self.store, self.slot),
            proofs,
            run_ends,
            run_shreds,
            is_partial: self.is_partial,
            is_with_archive: false,
        }
    }

    /// Whether the store has the header of this set.
    pub fn has(&self, header: &SignedHeader) -> bool {
        self.witnesses.iter().any(|it| it.header().id() == header.id())
    }

    /// This node's half of a proof, if it has a header that conflicts with `rival`.
    pub fn half_against(&mut self, rival: &SignedHeader) -> Option<Half> {
        let mut headers = self.headers();
        headers.sort_by_key(|it| !self.whole.contains(&it.id()));
        let mut conflicting = headers.into_iter().filter(|it| it.conflict(rival).is_some());
        conflicting.find_map(|header| self.half(&header, rival))
    }

    /// `header` with a whole shred of its version. That is of its own set if there is one, or else of a set
    /// that is linked to it by ids. A store that has lost that shred, or was written without it, still convicts the
    /// signer, with any shred that is not known to be of the `rival`'s version.
    fn half(&mut self, header: &SignedHeader, rival: &SignedHeader) -> Option<Half> {
        let linked = self.linked_shreds(header);
        if linked.first().is_none_or(|it| it.signed_header().id() != header.id())
            && let Some(set) = self.store.set(self.slot, header.id())
            && let Ok(coded) = self.compute.encode(&set)
        {
            return Some(Shred::from(coded.shred(0)).into());
        }
        let of_rival = self.linked_shreds(rival);
        let others =
            self.witnesses.iter().filter_map(Witness::shred).filter(|it| !of_rival.contains(it));
        linked.iter().chain(others).find_map(|shred| Half::new(*header, shred.clone()))
    }

    /// The whole shreds of the set of `header` and of those that follow from it, and then of those before it.
    fn linked_shreds(&self, header: &SignedHeader) -> Vec<Shred> {
        let mut ids = BTreeSet::from([header.id()]);
        let later = self.witnesses.iter().rev().filter(|it| {
            let it = it.header();
            it.id() == header.id() || (ids.contains(&it.previous) && ids.insert(it.id()))
        });
        let mut previous = header.previous;
        let earlier = self.witnesses.iter().filter(|it| {
            let is_linked = it.header().id() == previous;
            if is_linked {
                previous = it.header().previous;
            }
            is_linked
        });
        later.chain(earlier).filter_map(Witness::shred).cloned().collect()
    }
}
