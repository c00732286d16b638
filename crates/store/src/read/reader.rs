//! Reading a store, from any thread, while it is written.
//!
//! Every byte that a reader returns has just passed its checksum, or has never left memory. A block
//! is visible only once it is durable, but a set is visible as soon as it has been written.

use std::collections::BTreeSet;
use std::ops::{Bound, Range, RangeBounds};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use kestrel_protocol::{BlockInfo, Dropped, EpochSpec, RootedSigner, StoreReader, Unreadable};
use kestrel_shred::{
    BlockId, BlockRef, ClusterId, EquivocationProof, PublicKey, Set, SetId, Shred, SignedHeader,
    Slot,
};

use crate::error::{At, Error, Result, if_found};
use crate::format::epochs::EpochList;
use crate::format::folder::Folder;
use crate::format::{leaders, older_witnesses, proof};
use crate::io::disk::Access;
use crate::io::pinned::PinnedDir;
use crate::read::chain_lookup::Patience;
use crate::read::index::Index;
use crate::read::scan::FolderScan;

/// The blocks that a walk of the rooted chain reads at a time.
const WALK_BLOCKS: usize = 1024;

/// A cheap, cloneable handle for reading. Its calls may wait for the disk. While the chain's index is
/// damaged they may take long and wait for the archive, unless the reader is [prompt](Self::prompt).
#[derive(Clone, Debug)]
pub struct Reader {
    pub(crate) index: Arc<Index>,
    patience: Patience,
}

impl Reader {
    pub(crate) fn new(index: Arc<Index>) -> Self {
        Self { index, patience: Patience::Endless }
    }

    /// A reader for a thread on which others depend. Where this one would spend long on a damaged
    /// index, or call the archive for it, that one fails with [`Error::Rebuilding`].
    pub fn prompt(&self) -> Self {
        Self { patience: Patience::Prompt, ..self.clone() }
    }

    /// The state files that lacked a state or a signing record when the folder was opened. In a new
    /// folder both do.
    pub fn damaged_states(&self) -> Vec<PathBuf> {
        self.index.lock().damaged_states.clone()
    }

    /// Opens a folder without locking or changing it. If a node is running in the folder, this
    /// reader keeps the root and the forks as they were at this call, and a fork that the node
    /// prunes later will look damaged.
    pub fn open(folder: &Path) -> Result<Self> {
        let path = std::path::absolute(folder).at(folder)?;
        let disk = if_found(PinnedDir::open(&path)).at(&path)?;
        let disk = disk.ok_or_else(|| Error::NoIdentity(path.clone()))?;
        let folder = Folder::open(Arc::new(disk), &path)?;
        Ok(Self::new(FolderScan::new(folder, Access::Read)?.index))
    }

    /// The cluster that the folder belongs to.
    pub fn cluster(&self) -> ClusterId {
        self.index.folder.cluster
    }

    /// The end of the rooted chain.
    pub fn root(&self) -> Option<BlockRef> {
        self.index.chain().root()
    }

    /// The first block of the rooted chain, if the node joined late and lacks that block's parent.
    pub fn start(&self) -> Option<BlockInfo> {
        self.index.chain().start
    }

    /// The completed blocks that are not on the rooted chain, by slot.
    pub fn forks(&self) -> Vec<BlockInfo> {
        self.index.lock().forks.values().copied().collect()
    }

    /// The first `limit` blocks of the rooted chain in `slots`, oldest first.
    pub fn chain(&self, slots: impl RangeBounds<Slot>, limit: usize) -> Result<Vec<BlockInfo>> {
        self.index.chain().range(&self.index, slots, limit, self.patience)
    }

    /// The rooted chain from `first` on, oldest first. It ends after an error.
    pub fn walk_chain(&self, first: Slot) -> impl Iterator<Item = Result<BlockInfo>> {
        let batch = |start| self.chain((start, Bound::Unbounded), WALK_BLOCKS);
        let batches = std::iter::successors(Some(batch(Bound::Included(first))), move |last| {
            Some(batch(Bound::Excluded(last.as_ref().ok()?.last()?.block.slot)))
        });
        batches.flat_map(|batch| match batch {
            Ok(blocks) => blocks.into_iter().map(Ok).collect(),
            Err(error) => vec![Err(error)],
        })
    }

    /// The block of the rooted chain in this slot.
    pub fn rooted(&self, slot: Slot) -> Result<Option<BlockInfo>> {
        Ok(self.chain(slot..=slot, 1)?.pop())
    }

    /// The completed blocks of a slot, rooted or not.
    pub fn blocks_at(&self, slot: Slot) -> Result<Vec<BlockInfo>> {
        // The slot's file is no guide: it may be lost, or be from a backup and hold a pruned fork.
        // The forks are taken first, since one of them may be rooted at any moment.
        let mut blocks = self.forks();
        blocks.retain(|info| info.block.slot == slot);
        blocks.extend(self.rooted(slot)?.filter(|rooted| !blocks.contains(rooted)));
        Ok(blocks)
    }

    /// A block's sets, read one at a time. If the block has moved to the archive, or moves while it
    /// is being read, the error is [`Error::Archived`].
    pub fn block_sets(&self, block: BlockRef) -> Result<BlockSets> {
        // A damaged index does not hide a block that its file has.
        let is_held = self.prompt().holds(block).ok();
        let manifest = self.index.manifest(block.slot)?;
        let is_listed = || manifest.sets.contains_key(&block.id.into());
        if is_held == Some(false) || is_held.is_none() && !is_listed() && !self.holds(block)? {
            return Err(Error::NotHeld(block));
        }
        let (info, entries) = manifest.block(block).ok_or_else(|| self.explain_loss(block))?;
        let ids = Vec::from_iter(entries.iter().map(|entry| entry.header.id())).into_iter();
        Ok(BlockSets { reader: self.prompt(), info, ids })
    }

    /// A whole block's bytes.
    pub fn read_block(&self, block: BlockRef) -> Result<Vec<u8>> {
        let mut sets = self.block_sets(block)?;
        let mut bytes = Vec::with_capacity(sets.info().len as usize);
        while let run @ [_, ..] = &sets.next_run()?[..] {
            run.iter().for_each(|set| bytes.extend_from_slice(set.data()));
        }
        Ok(bytes)
    }

    /// Reads a set, whether or not a block has claimed it. `None` if the set is absent or damaged.
    pub fn read_set(&self, slot: Slot, id: SetId) -> Option<Set> {
        self.index.set(slot, id).ok()?
    }

    /// Reads the proof for a slot and a signer. `None` if there is none, or it is damaged, which is
    /// [reported](Self::take_damaged_proofs). A drive that reads nothing is an error, since that may pass.
    pub fn read_proof(&self, slot: Slot, signer: PublicKey) -> Result<Option<EquivocationProof>> {
        let folder = &self.index.folder;
        if !self.index.lock().proofs.contains(&(slot, signer)) {
            return Ok(None);
        }
        let bytes = folder.replaceable_document(&folder.proof_file(slot, signer))?;
        let proof = bytes.and_then(|bytes| proof::decode(&bytes));
        let proof = proof.filter(|proof| proof.slot() == slot && proof.signer() == signer);
        if proof.is_none() {
            self.index.report_proof(slot, signer);
        }
        Ok(proof)
    }

    /// The slot and the signer of each proof, in order.
    pub fn proofs(&self) -> Vec<(Slot, PublicKey)> {
        self.index.lock().proofs.iter().copied().collect()
    }

    /// The blocks that were dropped and [are replayed](Dropped::is_replayed) from `root`, oldest first,
    /// without those that are held again. Only the latest [`Dropped::KEPT`] are remembered. What
    /// was dropped before the first root counts as dropped at slot 0.
    pub fn dropped_since(&self, root: Slot) -> Vec<Dropped> {
        let mut dropped = self.index.dropped_since(root);
        // In a copy of a running store, the log may be older than the root that took a voided block back.
        dropped.retain(|entry| match *entry {
            Dropped::Voided(block) => !matches!(self.index.is_rooted(block), Ok(true)),
            Dropped::Pruned(_) => true,
        });
        dropped
    }

    /// The validator sets that are kept, in order. It is an error if any has been lost.
    pub fn epochs(&self) -> Result<Vec<EpochSpec>> {
        let folder = &self.index.folder;
        let list = EpochList::load(folder)?;
        let held = list.held(folder)?;
        match list.lost(&held).first() {
            Some(lost) => Err(Error::LostEpoch(lost.first_slot)),
            None => Ok(held),
        }
    }

    /// The slot before which the validator sets have been forgotten.
    pub fn epochs_kept_from(&self) -> Result<Slot> {
        Ok(EpochList::load(&self.index.folder)?.kept_from)
    }

    /// Takes the blocks that any reader has found damaged since the last call, so that the protocol
    /// can fetch them again. This never waits for the disk.
    pub fn take_damaged(&self) -> Vec<BlockRef> {
        self.take_damage().into_iter().map(|(block, _)| block).collect()
    }

    /// The same, and whether each may wait for room on the disk. That holds for a block that has moved
    /// to the archive and is lost there, or that may have moved and that only the scrub has missed, unless
    /// the archiver or the chain's index needs it.
    pub fn take_damage(&self) -> Vec<(BlockRef, bool)> {
        self.index.take_damage()
    }

    /// The same for the slots and signers whose proofs have been found damaged.
    pub fn take_damaged_proofs(&self) -> Vec<(Slot, PublicKey)> {
        self.index.take_damaged_proofs()
    }

    /// The file that holds a block, and the ranges of it that are the block's bytes, in order.
    pub fn locate(&self, block: BlockRef) -> Result<(PathBuf, Vec<Range<u64>>)> {
        let manifest = self.index.manifest(block.slot)?;
        let (_, entries) = manifest.block(block).ok_or(Error::NotHeld(block))?;
        let ranges = entries.iter().map(|set| set.offset..set.offset + u64::from(set.header.len));
        let ranges = ranges.filter(|range| !range.is_empty()).collect();
        Ok((self.index.folder.slot_file(block.slot), ranges))
    }

    fn holds(&self, block: BlockRef) -> Result<bool> {
        Ok(self.is_fork(block) || self.is_rooted(block)?)
    }

    pub(crate) fn is_rooted(&self, block: BlockRef) -> Result<bool> {
        Ok(self.rooted(block.slot)?.is_some_and(|info| info.block == block))
    }

    fn is_fork(&self, block: BlockRef) -> bool {
        self.index.lock().forks.contains_key(&block)
    }

    /// The error for a block of which a part cannot be read: it has been pruned, or has moved to
    /// the archive, or is damaged.
    fn explain_loss(&self, block: BlockRef) -> Error {
        match self.holds(block) {
            Ok(false) => Error::NotHeld(block),
            _ if self.index.may_have_moved(block.slot) && !self.is_fork(block) => {
                Error::Archived(block)
            }
            _ => self.index.report(block),
        }
    }
}

impl StoreReader for Reader {
    fn set(&mut self, slot: Slot, id: SetId) -> Option<Set> {
        self.read_set(slot, id)
    }

    fn header(&mut self, slot: Slot, id: SetId) -> Option<SignedHeader> {
        self.index.header(slot, id).ok()?
    }

    fn blocks(&mut self, slot: Slot) -> Vec<BlockId> {
        let manifest = self.index.manifest(slot).unwrap_or_default();
        manifest.blocks().map(|(info, _)| info.block.id).collect()
    }

    fn rooted_signer(&mut self, slot: Slot) -> RootedSigner {
        let rooted = self.prompt().rooted(slot);
        if let Err(Error::Rebuilding { needs_archive: true }) = rooted {
            // The archiver rebuilds the page, so that the question is answered when it is asked again.
            self.index.lock().wanted_link.get_or_insert(slot);
        }
        Ok(rooted.or(Err(Unreadable))?.map(|info| info.signer))
    }

    fn noted_leader(&mut self, slot: Slot) -> Option<PublicKey> {
        // The table is read first, since a note may move from there to its bucket at any moment.
        let latest = self.index.notes.lock().get(slot);
        latest.or_else(|| leaders::read_older(&self.index.folder, slot))?.1
    }

    fn witnesses(&mut self, slot: Slot) -> Vec<kestrel_shred::Witness> {
        // Memory is read first, since a witness may move from there to its slot's file at any moment.
        let mut shreds = self.index.witnesses.lock().of_slot(slot);
        let older = older_witnesses::read(&self.index.folder, slot).unwrap_or_default();
        let set = |shred: &Shred| shred.signed_header().id();
        let in_memory = BTreeSet::from_iter(shreds.iter().map(set));
        shreds.extend(older.into_iter().flatten().filter(|it| !in_memory.contains(&set(it))));
        shreds.into_iter().map(kestrel_shred::Witness::Shred).collect()
    }

    fn last_witnessed(&mut self, until: Slot) -> Option<Slot> {
        let in_memory = self.index.witnesses.lock().last_slot(until);
        in_memory
            .max(older_witnesses::last_slot(&self.index.folder, until, &[]).unwrap_or_default())
    }

    fn proof_against(&mut self, slot: Slot, signer: PublicKey) -> Option<EquivocationProof> {
        self.read_proof(slot, signer).ok()?
    }
}

/// The sets of a block, in order. This holds no lock and no open file, so it may be kept for a long
/// time.
#[derive(Debug)]
pub struct BlockSets {
    reader: Reader,
    info: BlockInfo,
    ids: std::vec::IntoIter<SetId>,
}

impl BlockSets {
    /// The block.
    pub fn info(&self) -> BlockInfo {
        self.info
    }

    /// Reads the next sets, up to 1 MiB of them, which is much cheaper than reading them one by
    /// one. The result is empty after the last set.
    pub fn next_run(&mut self) -> Result<Vec<Set>> {
        let Some(run) = self.reader.index.run(self.info.block.slot, self.ids.as_slice()) else {
            return self.next().into_iter().collect();
        };
        self.ids.nth(run.len() - 1);
        Ok(run)
    }
}

impl Iterator for BlockSets {
    type Item = Result<Set>;

    fn next(&mut self) -> Option<Result<Set>> {
        let block = self.info.block;
        let set = self.reader.index.set(block.slot, self.ids.next()?);
        Some(set.and_then(|set| set.ok_or_else(|| self.reader.explain_loss(block))))
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.ids.size_hint()
    }
}

impl ExactSizeIterator for BlockSets {}
