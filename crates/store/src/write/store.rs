//! The writer. It applies the protocol's writes in order, and lets consecutive writes share a sync.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use kestrel_protocol::{BlockInfo, Dropped, EpochSpec, Recovered, Write};
use kestrel_shred::{BlockRef, ClusterId, EquivocationProof, Set, SetId, Slot};

use crate::archive_id::ArchiveId;
use crate::error::{At, Error, Result};
use crate::format::archive_identity::archive_id;
use crate::format::archive_record::ArchiveRecord;
use crate::format::buckets::Bucket;
use crate::format::epochs;
use crate::format::folder::{BLOCKS, EPOCHS, Folder, WITNESSES};
use crate::format::state::State;
use crate::io::archive::Archive;
use crate::io::disk::{Access, Disk, OsDisk};
use crate::io::files::Files;
use crate::io::page::Pages;
use crate::read::index::{Found, Index};
use crate::read::reader::Reader;
use crate::read::scan::FolderScan;
use crate::write::archiver::Archiver;
use crate::write::drop_writer::DropWriter;
use crate::write::note_writer::NoteWriter;
use crate::write::recovery::{CachedFiles, sync_way_to};
use crate::write::slot_writer::{Sealed, SlotWriter};
use crate::write::witness_writer::WitnessWriter;

/// The most blocks in one commit. Each holds a file open until the commit ends, and is reread by
/// recovery if a crash follows.
const COMMIT_BLOCKS: usize = 16;

/// The only writer of a data folder. It starts no threads, and between calls it holds no open file
/// but the folder itself and the log of what was dropped.
pub struct Store {
    index: Arc<Index>,
    slots: SlotWriter,
    drops: DropWriter,
    witnesses: WitnessWriter,
    notes: NoteWriter,
    /// What opening could not make durable, because the disk took no writes.
    cached: CachedFiles,
    /// The state as it was last saved.
    state: State,
    /// The highest root of the saves that have failed since, if any has. Such a save may be on disk.
    failed_root: Option<Slot>,
    /// The number of the current commit. Each commit is fully synced before the next starts, so a
    /// crash can tear only the latest.
    commit: u64,
    /// The sets of the blocks that may take their space from the reserve.
    next_block: Vec<SetId>,
    /// Whether the last prune failed. Then only a later root may be able to free the disk.
    has_prune_failed: bool,
    is_new: bool,
    _lock: Box<dyn Send + Sync>,
}

impl Store {
    /// Durably makes an empty data folder, and the directories that lead to it. It never overwrites one.
    pub fn format(disk: Arc<dyn Disk>, folder: &Path, cluster: ClusterId) -> Result<()> {
        let path = std::path::absolute(folder).at(folder)?;
        if !Folder::exists(&*disk, &path)? {
            let (disk, _lock) = make_and_lock(disk, &path)?;
            if let (made, true) = Folder::open_or_create(&mut Files::new(disk), &path, cluster)? {
                return sync_way_to(&*made.disk, &path);
            }
        }
        Err(Error::Formatted(path))
    }

    /// Like [`open_on`](Self::open_on), but it creates nothing where there is no data folder.
    pub fn open_formatted(
        disk: Arc<dyn Disk>,
        folder: &Path,
        cluster: ClusterId,
    ) -> Result<(Self, Recovered)> {
        let path = std::path::absolute(folder).at(folder)?;
        if !Folder::exists(&*disk, &path)? {
            return Err(Error::Unformatted(path));
        }
        Self::open_on(disk, &path, cluster)
    }

    /// Opens a data folder, or creates it, and keeps other stores out of it until dropped.
    pub fn open(folder: &Path, cluster: ClusterId) -> Result<(Self, Recovered)> {
        Self::open_on(Arc::new(OsDisk), folder, cluster)
    }

    /// Like [`open`](Self::open), on any [`Disk`].
    pub fn open_on(
        disk: Arc<dyn Disk>,
        folder: &Path,
        cluster: ClusterId,
    ) -> Result<(Self, Recovered)> {
        let path = std::path::absolute(folder).at(folder)?;
        let (disk, lock) = make_and_lock(disk, &path)?;
        let mut files = Files::new(disk);
        let (folder, _) = Folder::open_or_create(&mut files, &path, cluster)?;
        let is_new = folder.disk.list(&path.join(BLOCKS)).is_err();
        let scan = FolderScan::new(folder, Access::Write)?;
        let mut slots = SlotWriter::new(scan.index.clone(), files);
        let cached = scan.clean_up(&mut slots)?;
        let mut recovered = scan.recovered()?;
        // A crash may have come between forgetting epochs and removing their files. A failure
        // here is ignored, because a node must start on a full disk.
        let _ =
            epochs::remove_before(&scan.index.folder, &mut slots.files, recovered.epochs_kept_from);
        let commit = scan.last_used_commit();
        let FolderScan { index, state, .. } = scan;
        let drops = DropWriter::new(index.clone());
        let witnesses = WitnessWriter::new(index.clone());
        let notes = NoteWriter::new(index.clone());
        let mut store = Self {
            index,
            slots,
            drops,
            witnesses,
            notes,
            cached,
            state,
            failed_root: None,
            commit,
            next_block: Vec::new(),
            has_prune_failed: false,
            is_new: is_new && commit == 0,
            _lock: lock,
        };
        // Anything that cannot be created now is created when it is first needed.
        let _ = store.drops.reserve(&mut store.slots.files);
        // A crash may have come between writing an epoch's file and adding it to the list.
        let _ = epochs::enlist(&store.index.folder, &mut store.slots.files, &recovered.epochs);
        // Only damage then leaves a folder of the present format without this file.
        if let Ok(None) = store.index.folder.file(&path.join(WITNESSES)) {
            let files = &mut store.slots.files;
            let _ = files.open(&path.join(WITNESSES)).and_then(|_| files.sync_names());
        }
        let _ = ArchiveRecord::mend_unused(&store.index.folder, &mut store.slots.files);
        if commit == 0 {
            store.is_new &= store.create_initial_files().is_ok();
            // Any other folder may owe space to its reserve, whose size is not known yet.
            let _ = store.witnesses.free_spare_pages(&mut store.slots);
        }
        store.remove_set_aside(&mut recovered)?;
        Ok((store, recovered))
    }

    /// Removes the blocks that an earlier release voided, and kept in case a later epoch allowed them.
    fn remove_set_aside(&mut self, recovered: &mut Recovered) -> Result<()> {
        let marks = self.index.dropped.lock().set_aside();
        let held = recovered.blocks.extract_if(.., |it| marks.contains(&Dropped::Voided(it.block)));
        let voided = Vec::from_iter(held.map(|info| Dropped::Voided(info.block)));
        if !voided.is_empty() {
            self.apply(&[Write::Drop(voided)]).remove(0)?;
            recovered.dropped = self.index.dropped_since(Slot(0));
        }
        self.drops.end_setting_aside(&mut self.slots.files)
    }

    /// Whether the folder has never been opened before. Only one store ever says so of it, whatever crashes follow.
    pub fn is_new(&self) -> bool {
        self.is_new
    }

    /// Makes a new folder's files and directories, so that its first blocks need not wait for them.
    fn create_initial_files(&mut self) -> Result<()> {
        self.slots.files.create_dir(&self.index.folder.bucket(Bucket::TOP))?;
        self.commit += 1;
        self.save(self.state.clone())?;
        ArchiveRecord::make_ahead(&self.index.folder, &mut self.slots.files)
    }

    /// Sets the size of the cache that serves the sets written in the last second. The default is
    /// 0.
    pub fn set_cache_bytes(&mut self, bytes: usize) {
        self.index.recent_sets.lock().limit = bytes;
    }

    /// Has the store set aside the space that it takes to free a full disk, if blocks have at most
    /// this size or that of a later epoch. By default it sets nothing aside.
    pub fn keep_reserve(&mut self, largest_block_bytes: usize) {
        self.allow_for(largest_block_bytes);
        self.slots.reserve.follow_forks(&self.index);
    }

    fn allow_for(&mut self, block_bytes: usize) {
        self.slots.reserve.allow_for(block_bytes);
        self.index.witnesses.lock().allow_for(block_bytes);
    }

    /// Gives the store its archive, and returns the archiver that keeps the local blocks within
    /// `limit_bytes`. Blocks move only when the caller runs the archiver. Call this once.
    pub fn archive_to(&mut self, archive: Arc<dyn Archive>, limit_bytes: u64) -> Archiver {
        Archiver::new(self.index.clone(), self.index.link_to(archive), limit_bytes)
    }

    /// Makes `archive` this folder's archive, whatever it holds, and returns its identity. This is an
    /// operator's way to go on when the folder's own archive is lost for good. A block that has
    /// moved and is absent from `archive` then counts as damaged, and is fetched when it is read.
    pub fn adopt_archive(&mut self, archive: &dyn Archive) -> Result<ArchiveId> {
        let id = archive_id(archive)?;
        let old = self.index.archive_record();
        let (last_moved, last_of_any) = Default::default();
        let record = ArchiveRecord { archive: Some(id), last_moved, last_of_any, ..old };
        record.save(&self.index.folder, &mut self.slots.files)?;
        self.index.lock().archived = record;
        Ok(id)
    }

    /// A reader, which other threads can use while this store writes.
    pub fn reader(&self) -> Reader {
        Reader::new(self.index.clone())
    }

    /// Applies writes in order, and returns one result for each. Pass all the writes that are
    /// queued, so that they can share syncs.
    ///
    /// After an error the store stays usable, and the write may be tried again. If a block's sync
    /// failed, its sets must be written again too. A write that was reported as failed may still
    /// turn out to be on disk after a restart.
    pub fn apply(&mut self, mut writes: &[Write]) -> Vec<Result<()>> {
        if let Err(error) = self.index.folder.check_place() {
            return writes.iter().map(|write| self.apply_while_away(write, &error)).collect();
        }
        let (all, mut results) = (writes, Vec::with_capacity(writes.len()));
        while let Some(first) = writes.first() {
            self.commit += 1;
            let group = match first {
                Write::Set(_) | Write::Block(..) => self.commit_blocks(writes),
                Write::Root(_)
                | Write::Start(_)
                | Write::Extend(_)
                | Write::Lead(_)
                | Write::Instructions(_) => self.commit_state(writes),
                Write::Drop(entries) => vec![self.drop_all(entries)],
                Write::Discard(slot) => vec![self.slots.discard(*slot)],
                Write::NoteLeader(..) => self.commit_notes(writes),
                Write::Proof(proof) => vec![self.write_proof(proof)],
                Write::Witnesses(shreds) => {
                    vec![self.witnesses.keep(&mut self.slots, shreds.clone())]
                }
                Write::LowerWitnesses(shreds) => {
                    vec![self.witnesses.keep_lower(&mut self.slots, shreds.clone())]
                }
                Write::UseReserve(sets) => {
                    self.next_block.clone_from(sets);
                    vec![Ok(())]
                }
                Write::Epoch(spec) => vec![self.write_epoch(spec)],
                Write::ForgetEpochs(slot) => vec![self.forget_epochs(*slot)],
                Write::Trial(bytes) => vec![self.try_disk(*bytes)],
            };
            writes = &writes[group.len()..];
            results.extend(group);
        }
        // A disk that has taken a block may have room again.
        if all.iter().zip(&results).any(|it| matches!(it, (Write::Block(..), Ok(())))) {
            self.retry_witnesses();
        }
        results
    }

    /// Whether any witness waits in memory, because the disk was full, failing or away.
    pub fn has_waiting_witnesses(&self) -> bool {
        self.witnesses.has_waiting()
    }

    /// Tries again to write the witnesses that wait, and leaves the disk alone if none does. Call this
    /// now and then, since a chain that has halted brings no write that would.
    pub fn retry_witnesses(&mut self) {
        if self.has_waiting_witnesses() && self.index.folder.check_place().is_ok() {
            let _ = self.witnesses.save(&mut self.slots);
        }
    }

    /// Closes the store, after a last try at the witnesses that wait. On a full disk, an idle version's
    /// may then take a spare page.
    pub fn close(mut self) {
        if self.has_waiting_witnesses() && self.index.folder.check_place().is_ok() {
            let _ = self.witnesses.save_last(&mut self.slots);
        }
    }

    /// Refuses a write because the folder is away. One that the protocol never repeats is kept in memory.
    fn apply_while_away(&mut self, write: &Write, error: &Error) -> Result<()> {
        match write {
            // A discard promises nothing, and frees memory.
            Write::Discard(slot) => return self.slots.discard(*slot),
            Write::UseReserve(sets) => {
                self.next_block.clone_from(sets);
                return Ok(());
            }
            Write::NoteLeader(slot, note) => _ = self.notes.hold(&[(*slot, Some(*note))]),
            Write::Witnesses(shreds) => self.index.witnesses.lock().postpone(shreds),
            Write::LowerWitnesses(shreds) => {
                let mut witnesses = self.index.witnesses.lock();
                witnesses.add_lower(shreds.iter().cloned());
                witnesses.limit_lower();
            }
            _ => {}
        }
        Err(error.clone())
    }

    /// Applies the sets and blocks that `writes` starts with. All are written before any is synced.
    fn commit_blocks(&mut self, writes: &[Write]) -> Vec<Result<()>> {
        let mut written = Vec::new();
        let mut sealed = Vec::new();
        for write in writes {
            let may_join = |slot| match sealed.len() {
                0 => true,
                len => {
                    len < COMMIT_BLOCKS && !sealed.contains(&slot) && self.is_scanned_on_open(slot)
                }
            };
            written.push(match write {
                Write::Set(set) if may_join(set.header().slot) => self.put(set).map(|()| None),
                Write::Block(info, ids) if may_join(info.block.slot) => {
                    sealed.push(info.block.slot);
                    self.seal(*info, ids).map(Some)
                }
                _ => break,
            });
        }
        let sync = |block: Result<Option<_>>| block?.map_or(Ok(()), |block| self.slots.sync(block));
        let synced = Vec::from_iter(written.into_iter().map(sync));
        if !sealed.is_empty() {
            self.slots.reserve.follow_forks(&self.index);
        }
        let linked = synced.into_iter().zip(writes).map(|(result, write)| match write {
            Write::Block(info, _) => result
                .and_then(|()| self.extend_chain_backwards(*info))
                .map(|()| self.forget_witnesses_if_rooted(info.block)),
            _ => result,
        });
        linked.collect()
    }

    /// A rooted block that has been fetched again may have stood unfinished meanwhile.
    fn forget_witnesses_if_rooted(&mut self, stored: BlockRef) {
        if !self.index.lock().forks.contains_key(&stored) {
            let _ = self.witnesses.forget(&mut self.slots, stored);
        }
    }

    /// Finishes what earlier commits have left in doubt. Recovery checks only the latest commit, so
    /// this must succeed before the number of a later one is written.
    fn end_commits(&mut self) -> Result<()> {
        self.slots.remove_strays()?;
        self.slots.with_reserve(|_| self.cached.save(&self.index))
    }

    /// Puts a block that is durable at the front of the rooted chain, if it is the parent of the
    /// chain's first block.
    fn extend_chain_backwards(&mut self, info: BlockInfo) -> Result<()> {
        if self.state.chain.start.is_none_or(|start| start.parent != Some(info.block)) {
            return Ok(());
        }
        let mut state = self.state.clone();
        state.chain.prepend(info);
        self.save(state)
    }

    fn put(&mut self, set: &Set) -> Result<()> {
        let (slot, id) = (set.header().slot, set.header().id());
        self.open_slot(slot)?;
        // An intact copy is never replaced, because a crash could tear the new one.
        if let Found::Intact(_) = self.index.find(slot, id)? {
            self.slots.retain(slot, id);
            return Ok(());
        }
        if self.next_block.contains(&id) {
            self.slots.with_reserve(|slots| slots.put_alone(set))?;
        } else {
            self.refill_reserve()?;
            self.slots.put(set)?;
        }
        self.index.recent_sets.lock().keep(self.index.folder.disk.now(), set);
        Ok(())
    }

    fn seal(&mut self, info: BlockInfo, ids: &[SetId]) -> Result<Sealed> {
        self.end_commits()?;
        self.open_slot(info.block.slot)?;
        let commit = self.commit;
        if self.next_block.contains(&info.block.id.into()) {
            return self.slots.with_reserve(|slots| slots.seal(info, ids, commit));
        }
        self.refill_reserve()?;
        self.slots.seal(info, ids, commit)
    }

    fn refill_reserve(&mut self) -> Result<()> {
        self.slots.reserve.refill(&mut self.slots.files)
    }

    /// Fails unless the disk would take `bytes` of a new block, and a new state.
    fn try_disk(&mut self, bytes: usize) -> Result<()> {
        self.refill_reserve()?;
        self.slots.files.try_room(&self.index.folder.path, bytes)?;
        self.save(self.state.clone())
    }

    /// Whether recovery would scan the slot's file after a restart. Only such a file may be written
    /// to, so any other slot is first saved as unsettled.
    fn is_scanned_on_open(&self, slot: Slot) -> bool {
        let is_above_root = Some(slot) > self.state.chain.root().map(|root| root.slot);
        (is_above_root || self.state.unsettled.contains(&slot)) && Some(slot) > self.failed_root
    }

    fn open_slot(&mut self, slot: Slot) -> Result<()> {
        self.slots.open(slot)?;
        if self.is_scanned_on_open(slot) { Ok(()) } else { self.save(self.state.clone()) }
    }

    /// Applies the changes to the state that `writes` starts with, in one save.
    fn commit_state(&mut self, writes: &[Write]) -> Vec<Result<()>> {
        let mut state = self.state.clone();
        let checked = Vec::from_iter(writes.iter().map_while(|write| match write {
            Write::Root(blocks) => Some(self.extend_chain(&mut state, blocks, false)),
            Write::Start(blocks) => Some(self.extend_chain(&mut state, blocks, true)),
            Write::Extend(block) => Some(self.adopt(&mut state, *block)),
            Write::Instructions(instructions) => {
                state.instruct(instructions.clone());
                Some(Ok(()))
            }
            Write::Lead(slot) => {
                state.signing.led.insert(*slot, state.chain.root().map(|root| root.slot));
                Some(Ok(()))
            }
            _ => None,
        }));
        // A root does not wait for notes that the disk still refuses.
        let _ = self.notes.catch_up(&mut self.slots);
        let saved = self.save(state);
        if saved.is_ok() {
            self.tidy_behind_root();
            let _ = self.witnesses.save(&mut self.slots);
        }
        checked.into_iter().map(|result| result.and(saved.clone())).collect()
    }

    /// Appends all the blocks to the chain of `state`, or on an error none of them. Blocks that are
    /// already on the chain are skipped. If `may_start`, an empty chain can begin at any block.
    fn extend_chain(&self, state: &mut State, blocks: &[BlockRef], may_start: bool) -> Result<()> {
        let mut chain = state.chain.clone();
        for &block in blocks {
            if chain.root().is_some_and(|root| block.slot <= root.slot) {
                self.index.is_on(&chain, block)?.then_some(()).ok_or(Error::OffChain(block))?;
                continue;
            }
            let info = *self.index.lock().forks.get(&block).ok_or(Error::NotHeld(block))?;
            if may_start && chain.root().is_none() {
                chain.begin_at(info);
            } else if info.parent != chain.root() {
                return Err(Error::OffChain(block));
            }
            chain.recent.push(info);
        }
        state.chain = chain;
        Ok(())
    }

    /// Puts a held block at the front of the chain of `state`, unless it is on that chain already.
    fn adopt(&self, state: &mut State, block: BlockRef) -> Result<()> {
        if state.chain.start.is_some_and(|start| start.parent == Some(block)) {
            let info = *self.index.lock().forks.get(&block).ok_or(Error::NotHeld(block))?;
            state.chain.prepend(info);
            return Ok(());
        }
        self.index.is_on(&state.chain, block)?.then_some(()).ok_or(Error::OffChain(block))
    }

    /// Makes `state` durable, and then shows its chain to readers.
    fn save(&mut self, mut state: State) -> Result<()> {
        self.end_commits()?;
        let root = state.chain.root().map(|root| root.slot);
        let rooted = state.chain.earliest.iter().chain(&state.chain.recent);
        let rooted = BTreeSet::from_iter(rooted.map(|info| info.block));
        let tables = self.index.lock();
        let (newly_rooted, forks): (BTreeSet<BlockRef>, _) =
            tables.forks.keys().partition(|block| rooted.contains(block));
        let slots = forks.iter().map(|block| block.slot).chain(tables.open.keys().copied());
        let unsettled = BTreeSet::from_iter(slots.filter(|&slot| Some(slot) <= root));
        drop(tables);

        // This comes first, so that no crash leaves them behind. A failure only wastes space.
        newly_rooted.iter().for_each(|&block| _ = self.witnesses.forget(&mut self.slots, block));
        state.unsettled = Vec::from_iter(unsettled);
        state.commit = self.commit;
        // Blocks that follow in this call are written after the save, so they belong to a later
        // commit.
        self.commit += 1;
        self.drops.erase(&mut self.slots.files, &newly_rooted)?;
        self.drops.carry_over(&mut self.slots.files, root.unwrap_or_default())?;
        // A root that fails is tried again shorter, and after the prunes that are due.
        if newly_rooted.len() > 1 || (self.has_losers() && !self.has_prune_failed) {
            self.slots.reserve.keep_half(&mut self.slots.files);
        }
        let saved = self.slots.with_reserve(|slots| {
            state.chain.spill(&self.index.folder, &mut slots.files)?;
            state.save(&self.index.folder, &mut slots.files)
        });
        self.slots.reserve.release();
        // A save that goes to both files may have failed at the second, which is then the torn one.
        self.state.turn = state.turn;
        self.failed_root = if saved.is_ok() { None } else { self.failed_root.max(root) };
        saved?;

        newly_rooted.iter().for_each(|block| self.index.notes.lock().remove(block.slot));
        let mut tables = self.index.lock();
        tables.forks.retain(|block, _| !rooted.contains(block));
        tables.chain = Arc::new(state.chain.clone());
        self.state = state;
        Ok(())
    }

    /// Whether the rooted chain has passed a fork that has not been pruned yet.
    fn has_losers(&self) -> bool {
        let (start, root) = (self.state.chain.start, self.state.chain.root());
        let is_passed = |fork: &BlockRef| {
            start.is_none_or(|start| start.block.slot <= fork.slot)
                && root.is_some_and(|root| fork.slot <= root.slot)
        };
        self.index.lock().forks.keys().any(is_passed)
    }

    /// Reclaims the space that refetched blocks and failed writes have left in the slots up to the
    /// root.
    fn tidy_behind_root(&mut self) {
        for slot in &self.state.unsettled {
            if self.index.lock().open.contains_key(slot) {
                // On failure the slot stays unsettled, and is tried again with the next root.
                let _ = self.slots.tidy(*slot);
            }
        }
    }

    /// Records the entries, and then removes what they name.
    fn drop_all(&mut self, entries: &[Dropped]) -> Result<()> {
        let mut forks = Vec::new();
        for entry in entries {
            let Some(block) = entry.block() else { continue };
            if self.index.lock().forks.contains_key(&block) {
                forks.push(block);
            } else if self.index.is_rooted(block)? {
                return Err(Error::Rooted(block));
            } else if self
                .index
                .lock()
                .open
                .get(&block.slot)
                .is_some_and(|it| it.has_stray_manifest)
            {
                // The block's own write may be the one that failed, and a restart would find it.
                forks.push(block);
            }
        }
        let root = self.state.chain.root().map_or(Slot(0), |root| root.slot);
        self.drops.record(&mut self.slots.files, root, entries)?;
        let pruned = self.prune(forks);
        self.has_prune_failed = pruned.is_err();
        pruned?;
        self.drops.confirm(entries);
        // A witness may have been waiting for the space that has just been freed.
        let _ = self.witnesses.save(&mut self.slots);
        Ok(())
    }

    /// Keeps the witnesses of these forks, and then removes the forks.
    fn prune(&mut self, mut forks: Vec<BlockRef>) -> Result<()> {
        forks.sort();
        let (slots, mut pruned) = (Vec::from_iter(forks.chunk_by(|a, b| a.slot == b.slot)), vec![]);
        // On a full disk, the witnesses of a whole batch could take the room for the first copy.
        for slots in slots.chunks(self.slots.reserve.slots_pruned_at_once()) {
            self.witnesses.keep_blocks(&mut self.slots, &slots.concat())?;
            // Go on after a failure. On a full disk, a file that needs copying fails, but removing the
            // other files makes room for the next try.
            pruned.extend(slots.iter().map(|forks| self.slots.prune(forks[0].slot, forks)));
        }
        self.slots.files.sync_names()?;
        pruned.into_iter().collect()
    }

    /// Applies the notes that `writes` starts with.
    fn commit_notes(&mut self, writes: &[Write]) -> Vec<Result<()>> {
        let cells = Vec::from_iter(writes.iter().map_while(|write| match *write {
            Write::NoteLeader(slot, note) => Some((slot, Some(note))),
            _ => None,
        }));
        vec![self.notes.keep(&mut self.slots, &cells); cells.len()]
    }

    fn write_proof(&mut self, proof: &EquivocationProof) -> Result<()> {
        let (slot, signer) = (proof.slot(), proof.signer());
        self.refill_reserve()?;
        self.write_document(&self.index.folder.proof_file(slot, signer), &proof.to_bytes())?;
        self.index.lock().proofs.insert((slot, signer));
        Ok(())
    }

    fn write_epoch(&mut self, spec: &EpochSpec) -> Result<()> {
        if self.slots.reserve.is_kept() {
            self.allow_for(spec.max_block_bytes.unwrap_or(0));
        }
        let json = serde_json::to_vec(spec).expect("an epoch is plain data");
        self.write_document(&self.index.folder.numbered(EPOCHS, spec.first_slot), &json)?;
        epochs::enlist(&self.index.folder, &mut self.slots.files, std::slice::from_ref(spec))
    }

    fn forget_epochs(&mut self, before: Slot) -> Result<()> {
        epochs::forget_before(&self.index.folder, &mut self.slots.files, before)
    }

    /// Durably writes a proof or an epoch, as a file that holds two copies of it.
    fn write_document(&mut self, path: &Path, payload: &[u8]) -> Result<()> {
        let (folder, files) = (&self.index.folder, &mut self.slots.files);
        let is_new = folder.file(path)?.is_none();
        files.replace(path, &Pages::twice(folder.salt, payload)).inspect_err(|_| {
            // If an epoch's write was reported as failed, its file must not reappear after a
            // restart, where it could contradict an epoch that was given later.
            if is_new {
                let _ = files.remove(path);
            }
        })
    }
}

/// The disk through which the folder at `path` is reached from now on, and the folder's lock.
fn pin_and_lock(
    disk: &Arc<dyn Disk>,
    path: &Path,
) -> std::io::Result<(Arc<dyn Disk>, Box<dyn Send + Sync>)> {
    let disk = disk.pinned(path)?.unwrap_or_else(|| disk.clone());
    disk.lock(path).map(|lock| (disk, lock))
}

impl Drop for Store {
    fn drop(&mut self) {
        // The archiver may be waiting for its archive, and must not touch the folder afterwards.
        *self.index.is_open.lock() = false;
    }
}

impl std::fmt::Debug for Store {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Store({})", self.index.folder.path.display())
    }
}

fn make_and_lock(
    disk: Arc<dyn Disk>,
    path: &Path,
) -> Result<(Arc<dyn Disk>, Box<dyn Send + Sync>)> {
    let locked = match pin_and_lock(&disk, path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            Files::new(disk.clone()).create_dir(path)?;
            pin_and_lock(&disk, path)
        }
        locked => locked,
    };
    match locked {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Err(Error::Locked(path.into())),
        locked => locked.at(path),
    }
}
