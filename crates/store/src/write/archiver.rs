//! Moving old rooted blocks to an archive, so that the rest fit a limit on the local disk.
//!
//! A block moves in three steps, and a crash between any two of them loses nothing. First the
//! archive must give back the very bytes of the local copy, and must be this folder's own archive
//! both before and after it does so. Then the folder durably records that archive, and that the
//! chain has moved to it up to that block. Only then is the slot's file removed. A file that is
//! found before the recorded slot is a *leftover*: a crash came, or the block was fetched again, or
//! the file held another version too. It goes through the same steps again.
//! Before a file goes, the [copy of the chain's ends](chain_ends) is renewed if it does not lead to that block.
//!
//! Only a full disk that lacks the record swaps the last two steps, since nothing else can make room
//! for it. That loses nothing either: a rooted block without a file is looked for in the archive.
//!
//! If the chain's index cannot name the oldest blocks until a lacking one has been fetched, later
//! blocks move *ahead* of their turn. The record then names the archive, but its slot stays. They also
//! do while many of the oldest blocks have no file.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use blake3::hash;
use bytes::Bytes;
use kestrel_protocol::{BlockInfo, DiskRoom};
use kestrel_shred::{BlockRef, Slot};
use parking_lot::Mutex;

use crate::error::{Error, Result};
use crate::format::archive_record::ArchiveRecord;
use crate::format::archived::{self, ObjectWriter};
use crate::format::chain::Chain;
use crate::format::chain_ends;
use crate::format::folder::Listing;
use crate::io::files::Files;
use crate::read::archive_link::{ArchiveLink, Visit};
use crate::read::index::Index;
use crate::read::reader::Reader;
use crate::write::reserve::is_full;
use crate::write::tally::Tally;

/// How many blocks are moved at once, all but one by further threads. One connection to S3 is too slow
/// to send and read back a full block in every slot.
const BATCH_BLOCKS: usize = 4;

/// The most blocks without a file that one step verifies. It is well above the batch that may move
/// ahead meanwhile, so that such blocks become fewer however fast the chain grows.
const VERIFIED_BLOCKS: usize = 4 * BATCH_BLOCKS;

/// Blocks start to move when less than `1 / HEADROOM_SHARE` of the limit is left, if not sooner, so
/// that a node whose archive works stays under its limit.
const HEADROOM_SHARE: u64 = 16;

/// While this many leftovers wait, the disk counts as having no room. Every measurement looks at
/// each of them, and filling in the chain could otherwise make any number.
const MAX_LEFTOVERS: usize = 256;

/// What an [`Archiver`] has done since the store was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct ArchiveCounts {
    /// The blocks whose local copy was removed.
    pub moved_blocks: u64,
    /// The objects that this node wrote. Other nodes had already written the rest.
    pub uploads: u64,
    /// The blocks that were read from the archive for a client or a peer.
    pub reads: u64,
    /// The calls to the archive that failed.
    pub errors: u64,
    /// How often an archived block was found to be absent or damaged.
    pub damaged: u64,
}

/// Leftovers whose files can go.
#[derive(Default, PartialEq)]
struct Movable {
    /// The rooted blocks, which must first be verified in the archive.
    blocks: Vec<BlockInfo>,
    /// The slots that lie between a rooted block and its parent. A backup that was copied from a running
    /// node brings back the files of forks that were pruned there.
    skipped: Vec<Slot>,
}

/// Where in the chain the blocks of a move are.
#[derive(Clone, Copy, PartialEq)]
enum Order {
    /// They are the oldest that have not moved yet, in order, or all before the recorded slot.
    InTurn,
    /// Earlier blocks have yet to move.
    Ahead,
}

/// Keeps a store's blocks within a limit. See [`Store::archive_to`](crate::Store::archive_to).
///
/// It works beside the store's writer, and never makes the writer wait for the archive. Once the
/// store has been dropped, it changes nothing in the folder.
#[derive(Debug)]
pub struct Archiver {
    reader: Reader,
    link: Arc<ArchiveLink>,
    limit_bytes: u64,
    /// How much of the limit it tries to keep free.
    headroom_bytes: AtomicU64,
    is_short_of_room: AtomicBool,
    tally: Mutex<Tally>,
    /// This lock is held for the whole of a step, so steps never overlap.
    files: Mutex<Files>,
    /// The chain whose ends were last [copied](chain_ends); `None` if the last try has failed.
    copied_chain: Mutex<Option<Arc<Chain>>>,
    moved_blocks: AtomicU64,
    uploads: AtomicU64,
}

impl Archiver {
    pub(crate) fn new(index: Arc<Index>, link: Arc<ArchiveLink>, limit_bytes: u64) -> Self {
        let record = index.archive_record();
        let mut files = Files::new(index.folder.disk.clone());
        // This replaces a lost record while the disk has room. If it fails, the first move tries again.
        let _ = record.save(&index.folder, &mut files);
        let copied_chain = Mutex::new(copy_chain_ends(&index, &mut files));
        let files = Mutex::new(files);
        let (tally, moved_blocks, uploads) = Default::default();
        Self {
            reader: Reader::new(index),
            link,
            limit_bytes,
            headroom_bytes: AtomicU64::new(limit_bytes / HEADROOM_SHARE),
            is_short_of_room: AtomicBool::new(false),
            tally,
            files,
            copied_chain,
            moved_blocks,
            uploads,
        }
    }

    /// Makes it keep at least this much of the limit free, as far as the rooted blocks allow.
    pub fn set_headroom(&self, bytes: u64) {
        self.headroom_bytes.store(bytes.max(self.limit_bytes / HEADROOM_SHARE), Ordering::Relaxed);
    }

    /// Says whether the disk itself is short of bytes or inodes. While it is, blocks move whatever the limit.
    pub fn set_short_of_room(&self, is_short: bool) {
        self.is_short_of_room.store(is_short, Ordering::Relaxed);
    }

    /// The size of the block files on the local disk. This never waits for a step. The first call
    /// looks at every local file, and later calls only at those near the ones that have changed.
    pub fn local_bytes(&self) -> Result<u64> {
        Ok(self.bytes_and_leftovers()?.0)
    }

    fn bytes_and_leftovers(&self) -> Result<(u64, Vec<Slot>)> {
        let (index, mut tally) = (self.index(), self.tally.lock());
        let before = self.reader.archived_before();
        let leftovers = self.leftover_slots(before)?;
        Ok((tally.bytes_from(index, before)? + index.folder.slot_bytes(&leftovers)?, leftovers))
    }

    /// Like [`Self::local_bytes`], and also the room that is left. The room counts as being freed
    /// if any block can move. Then either blocks are moving, or the headroom is free.
    pub fn measure(&self) -> Result<(u64, DiskRoom)> {
        let (local_bytes, leftovers) = self.bytes_and_leftovers()?;
        let limit_bytes = self.limit_bytes;
        // A file before the chain's start cannot move until it is filled in, which takes room.
        let first = self.reader.start().map_or(Slot(0), |start| start.block.slot);
        let waiting =
            leftovers.iter().filter(|&&slot| slot >= first && self.is_settled(slot)).count();
        let free_bytes =
            if waiting < MAX_LEFTOVERS { limit_bytes.saturating_sub(local_bytes) } else { 0 };
        let prompt = self.reader.prompt();
        let can_move = || -> Result<bool> {
            Ok(!oldest(&prompt, 1)?.is_empty()
                || self.movable(&prompt, &leftovers, 1)? != Movable::default())
        };
        let is_freeing = match can_move() {
            // A step rebuilds the page, and then moves its blocks.
            Err(Error::Rebuilding { .. }) => true,
            can_move => can_move?,
        };
        let excess_bytes = local_bytes.saturating_sub(limit_bytes);
        Ok((local_bytes, DiskRoom { limit_bytes, free_bytes, excess_bytes, is_freeing }))
    }

    /// Moves a few blocks to the archive, if any need to go, and returns whether it moved any. After
    /// an error, the blocks that did not move are still on the local disk.
    pub fn step(&self) -> Result<bool> {
        let mut files = self.files.lock();
        self.link.sweep(self.index().folder.disk.now());
        let wanted = self.index().lock().wanted_link.take();
        if let Some(slot) = wanted {
            // If this fails, the writer asks again.
            let _ = self.reader.rooted(slot);
        }
        // An earlier block that cannot be moved must not hold up the rest of the chain.
        let earlier = self.move_earlier(&mut files);
        let oldest = match self.oldest_to_move() {
            Err(error @ Error::Damaged(lacking)) => self
                .move_ahead(&mut files, lacking.slot)
                .and_then(|it| it.then_some(it).ok_or(error)),
            blocks => blocks.and_then(|it| self.move_oldest(&mut files, &it)),
        };
        let recorded = self.make_missing_record(&mut files);
        if oldest? || earlier? { Ok(true) } else { recorded.map(|()| false) }
    }

    /// Records the moves that were made while the disk had no room for the record, or for the chain's ends.
    fn make_missing_record(&self, files: &mut Files) -> Result<()> {
        let (index, is_open) = (self.index(), self.index().is_open.lock());
        let record = index.archive_record();
        if *is_open && record.reach().is_some() && !ArchiveRecord::exists(&index.folder)? {
            record.save(&index.folder, files)?;
        }
        if *is_open && record.reach().is_some() {
            self.renew_chain_ends(files, &[]);
        }
        Ok(())
    }

    /// Copies the chain's ends again, unless the last copy leads to the blocks of `slots`. A failure holds
    /// up no move, since it may take a move to make room. The caller holds `is_open`.
    fn renew_chain_ends(&self, files: &mut Files, slots: &[Slot]) {
        let mut copied = self.copied_chain.lock();
        if !copied.as_ref().is_some_and(|chain| slots.iter().all(|&slot| chain.spans(slot))) {
            *copied = copy_chain_ends(self.index(), files);
        }
    }

    /// Moves a few leftovers, and the owed blocks that have been mended.
    fn move_earlier(&self, files: &mut Files) -> Result<bool> {
        let record = self.index().archive_record();
        let Movable { mut blocks, skipped } =
            self.movable(&self.reader, &self.leftover_slots(record.before)?, BATCH_BLOCKS)?;
        for &slot in &record.owed {
            blocks.extend(self.reader.rooted(slot)?);
        }
        let mut moves = vec![self.remove_skipped(files, &skipped)];
        let batches = blocks.chunks(BATCH_BLOCKS);
        moves.extend(batches.map(|batch| self.move_blocks(files, batch, Order::InTurn)));
        if moves.iter().any(|it| matches!(it, Ok(true))) {
            return Ok(true);
        }
        moves.into_iter().find(Result::is_err).unwrap_or(Ok(false))
    }

    /// Moves `blocks`, which are the oldest. If many of the oldest have no file, verifying them frees
    /// nothing, so later blocks move ahead too.
    fn move_oldest(&self, files: &mut Files, blocks: &[BlockInfo]) -> Result<bool> {
        let has_no_file = |info: &BlockInfo| self.index().may_have_moved(info.block.slot);
        if blocks.first().is_some_and(has_no_file) {
            let next = oldest(&self.reader, VERIFIED_BLOCKS).unwrap_or_default();
            let run = Vec::from_iter(next.into_iter().take_while(has_no_file));
            if run.len() >= 2 * BATCH_BLOCKS {
                let has_moved = self.move_blocks(files, &run, Order::InTurn)?;
                return Ok(self.move_ahead(files, run[0].block.slot)? || has_moved);
            }
        }
        self.move_blocks(files, blocks, Order::InTurn)
    }

    /// Moves a few blocks after the slot `lacking`, if room is short, and returns whether it did. Else the
    /// disk could fill before that block has been fetched or verified. The newest go first, since the index needs them least.
    fn move_ahead(&self, files: &mut Files, lacking: Slot) -> Result<bool> {
        let is_short = self.is_short_of_room.load(Ordering::Relaxed) || self.excess_bytes()? > 0;
        let Some(root) = self.reader.root().filter(|_| is_short) else { return Ok(false) };
        let slots = self.index().folder.slots_in(lacking.next()..root.slot)?;
        let settled = slots.into_iter().rev().filter(|&slot| self.is_settled(slot));
        let mut blocks = settled.map_while(|slot| self.reader.rooted(slot).ok()).flatten().fuse();
        loop {
            let batch = Vec::from_iter(blocks.by_ref().take(BATCH_BLOCKS));
            match self.move_blocks(files, &batch, Order::Ahead) {
                // It may take room to mend that block too.
                Err(Error::Damaged(_)) => {}
                moved => return moved,
            }
        }
    }

    /// How many bytes must go to free the headroom.
    fn excess_bytes(&self) -> Result<u64> {
        let target = self.limit_bytes.saturating_sub(self.headroom_bytes.load(Ordering::Relaxed));
        Ok(self.local_bytes()?.saturating_sub(target))
    }

    /// Removes the files of slots that the rooted chain skips, and returns whether there were any.
    fn remove_skipped(&self, files: &mut Files, slots: &[Slot]) -> Result<bool> {
        slots.iter().try_fold(false, |has_removed, &slot| {
            Ok(self.index().remove_skipped(files, slot)? || has_removed)
        })
    }

    /// Checks that the archive answers, and is this folder's own. A step does so only if it has
    /// blocks to move.
    pub fn check(&self) -> Result<()> {
        self.link.visit()?.check(&self.index().archive_record()).map(drop)
    }

    /// What has been done since the store was opened.
    pub fn counts(&self) -> ArchiveCounts {
        let count = |counter: &AtomicU64| counter.load(Ordering::Relaxed);
        ArchiveCounts {
            moved_blocks: count(&self.moved_blocks),
            uploads: count(&self.uploads),
            reads: count(&self.link.reads),
            errors: count(&self.link.errors),
            damaged: count(&self.link.damaged),
        }
    }

    /// The slots that count as archived, being earlier than `before`, and yet have a local file. This
    /// also removes the directories that have been emptied.
    fn leftover_slots(&self, before: Slot) -> Result<Vec<Slot>> {
        let index = self.index();
        let Listing { slots, buckets } = index.folder.list(..before)?;
        for bucket in buckets.into_iter().rev().filter(|bucket| bucket.last() < before) {
            let (is_open, tables) = (index.is_open.lock(), index.lock());
            if *is_open && tables.open.range(bucket.first()..=bucket.last()).next().is_none() {
                // This fails if a leftover is in it. If it fails otherwise, it only wastes space.
                let _ = index.folder.disk.remove_dir(&index.folder.bucket(bucket));
            }
        }
        Ok(slots)
    }

    /// The first of `slots` that are not owed, and whose files can be removed, up to `most` rooted blocks.
    fn movable(&self, reader: &Reader, slots: &[Slot], most: usize) -> Result<Movable> {
        let (owed, mut found) = (self.index().archive_record().owed, Movable::default());
        for &slot in slots.iter().filter(|&&slot| self.is_settled(slot) && !owed.contains(&slot)) {
            match reader.chain(slot.., 1)?.pop() {
                Some(info) if info.block.slot == slot => found.blocks.push(info),
                // That the chain lacks the slot proves nothing, since it may begin later.
                Some(next) if next.parent.is_none_or(|parent| parent.slot < slot) => {
                    found.skipped.push(slot);
                }
                _ => {}
            }
            if found.blocks.len() == most {
                break;
            }
        }
        Ok(found)
    }

    /// The oldest blocks that must go to free the headroom or the disk, or that have no file: those have
    /// most likely moved already, and the record of it was lost.
    fn oldest_to_move(&self) -> Result<Vec<BlockInfo>> {
        if self.is_short_of_room.load(Ordering::Relaxed) {
            return oldest(&self.reader, BATCH_BLOCKS);
        }
        let mut excess = self.excess_bytes()?;
        let mut blocks = Vec::new();
        for info in oldest(&self.reader, BATCH_BLOCKS)? {
            if excess == 0 && !self.index().may_have_moved(info.block.slot) {
                break;
            }
            excess = excess.saturating_sub(self.index().folder.slot_bytes(&[info.block.slot])?);
            blocks.push(info);
        }
        Ok(blocks)
    }

    /// Archives `blocks`, and removes the local copies of those that are then safe.
    ///
    /// A damaged block is passed over and owed. Mending it takes free space, which on a full disk only
    /// the moving of later blocks can make.
    fn move_blocks(&self, files: &mut Files, blocks: &[BlockInfo], order: Order) -> Result<bool> {
        if blocks.is_empty() || self.index().lock().is_root_in_doubt {
            return Ok(false);
        }
        let (visit, mut record) = (self.link.visit()?, self.index().archive_record());
        record.archive = Some(visit.check(&record)?);
        let batches = blocks.chunks(BATCH_BLOCKS);
        let results = Vec::from_iter(batches.flat_map(|batch| self.archive_all(&visit, batch)));
        // No result is believed before this, since the archive may have been swapped or emptied.
        visit.check(&record)?;
        let mut safe = Vec::new();
        for (&BlockInfo { block, .. }, result) in blocks.iter().zip(&results) {
            match result {
                Ok(()) if order == Order::Ahead => {
                    record.note_last(block);
                    safe.push(block.slot);
                    self.index().lock().note_moved_ahead(block.slot);
                }
                Ok(()) => {
                    record.note_moved(block);
                    safe.push(block.slot);
                }
                Err(_) if order == Order::Ahead || block.slot < record.before => {}
                Err(Error::Damaged(_)) if record.owe(block.slot) => {}
                Err(_) => break,
            }
        }
        let has_moved = self.remove_local(files, record, &safe)?;
        results.into_iter().collect::<Result<()>>().map(|()| has_moved)
    }

    fn archive_all(&self, visit: &Visit<'_>, blocks: &[BlockInfo]) -> Vec<Result<()>> {
        let Some((&first, others)) = blocks.split_first().filter(|_| visit.wants_threads()) else {
            return blocks.iter().map(|&info| self.archive(visit, info)).collect();
        };
        std::thread::scope(|scope| {
            let start = |&info| {
                std::thread::Builder::new().spawn_scoped(scope, move || self.archive(visit, info))
            };
            let threads = Vec::from_iter(others.iter().map(start));
            let joined = threads.into_iter().map(|thread| match thread {
                Ok(thread) => {
                    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
                }
                Err(cause) => Err(self.link.failed(cause)),
            });
            Vec::from_iter([self.archive(visit, first)].into_iter().chain(joined))
        })
    }

    /// Returns `Ok` only after the archive has given back every byte of the local copy, signatures
    /// included. If the local copy is damaged, the archive's must pass every check instead.
    ///
    /// The copies are compared by their hashes, so that only one is in memory at a time.
    fn archive(&self, visit: &Visit<'_>, info: BlockInfo) -> Result<()> {
        let (cluster, block) = (self.reader.cluster(), info.block);
        let name = archived::object_name(cluster, block);
        let stored = || visit.get(&name, 0..u64::from(info.len) + archived::MAX_OVERHEAD_BYTES);
        let is_sound = |object: &Bytes| archived::is_sound(cluster, block, object);
        // A temporary of the condition would live until the end of the block, beside the local copy.
        let stored_hash = || stored().map(|object| object.as_deref().map(hash));
        if self.reader.block_sets(block).is_ok()
            && let found = stored_hash()?
            && let Ok(object) = self.local_object(block)
        {
            let local = Some(hash(&object));
            if found == local {
                return Ok(());
            }
            // Another node may store a good copy at any moment, so a bad one must never be written.
            if is_sound(&object) {
                visit.put(&name, object)?;
                self.uploads.fetch_add(1, Ordering::Relaxed);
                if stored_hash()? == local {
                    return Ok(());
                }
                let cause = format!("block {block} came back changed, or not at all");
                return Err(self.link.failed(io::Error::other(cause)));
            }
        }
        stored()?.filter(is_sound).map(drop).ok_or_else(|| self.index().report(block))
    }

    /// The local copy of a block, as an object.
    fn local_object(&self, block: BlockRef) -> Result<Bytes> {
        let mut sets = self.reader.block_sets(block)?;
        let mut object = ObjectWriter::new(sets.info(), sets.len());
        while let run @ [_, ..] = &sets.next_run()?[..] {
            run.iter().for_each(|set| object.push(set));
        }
        Ok(object.finish())
    }

    /// Saves the record if blocks have moved or are owed, and then removes the files of `slots`.
    fn remove_local(
        &self,
        files: &mut Files,
        record: ArchiveRecord,
        slots: &[Slot],
    ) -> Result<bool> {
        let (index, is_open) = (self.index(), self.index().is_open.lock());
        if !*is_open {
            return Ok(false);
        }
        let old = index.archive_record();
        let mut has_moved = (record.before, &record.owed) != (old.before, &old.owed)
            || record.last_lists().ne(old.last_lists());
        if has_moved {
            let saved = record.save(&index.folder, files);
            if !is_full(&saved) || ArchiveRecord::exists(&index.folder)? {
                saved?;
            }
            index.lock().archived = record;
        }
        self.renew_chain_ends(files, slots);
        for &slot in slots {
            if index.remove_if_settled(files, slot)? {
                self.moved_blocks.fetch_add(1, Ordering::Relaxed);
                has_moved = true;
            }
        }
        Ok(has_moved)
    }

    fn is_settled(&self, slot: Slot) -> bool {
        self.index().lock().is_settled(slot)
    }

    fn index(&self) -> &Index {
        &self.reader.index
    }
}

/// Saves the ends of the present chain, and returns that chain unless the save has failed.
fn copy_chain_ends(index: &Index, files: &mut Files) -> Option<Arc<Chain>> {
    let chain = index.chain();
    chain_ends::save(&chain, &index.folder, files).is_ok().then_some(chain)
}

/// The oldest blocks that have not moved yet. The root is never among them.
///
/// A slot whose file holds another version too does not stop the rest. Cleaning that file takes
/// free space, which on a full disk only the moving of later blocks can make.
fn oldest(reader: &Reader, most: usize) -> Result<Vec<BlockInfo>> {
    let Some(root) = reader.root() else { return Ok(Vec::new()) };
    reader.chain(reader.archived_before()..root.slot, most)
}
