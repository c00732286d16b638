//! The store: opening a folder, and the calls of its one writer.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use kestrel_protocol::{LedSlots, Recovered, Write};
use kestrel_shred::{ClusterId, Lanes};
use parking_lot::Mutex;

use crate::error::{Error, Result};
use crate::forget::sweeper::Sweeper;
use crate::format::folder::{Folder, Name};
use crate::format::head::Head;
use crate::format::record::Record;
use crate::io::disk::{Access, Disk};
use crate::io::os_disk::OsDisk;
use crate::read::reader::Reader;
use crate::read::recent_sets::RecentSets;
use crate::read::replay::Replayed;
use crate::write::commit::Log;
use crate::write::keeper::Keeper;
use crate::write::opening;
use crate::write::room::Rank;
use crate::write::stage::{COMMITS_OF_A_BLOCK, Writer};

/// The only writer of a data folder. It starts no thread unless it is [asked to](Self::write_on_two_threads), and between calls it holds no open file
/// but the folder itself.
pub struct Store {
    reader: Reader,
    pub(crate) writer: Arc<Mutex<Writer>>,
    /// The archiver appends to the log too.
    pub(crate) loan: WriterLoan,
    keeper: Keeper,
    /// Whether the caller runs the keeper.
    has_lent_keeper: bool,
    is_new: bool,
    torn_end: Option<(PathBuf, u64)>,
    /// What [`Self::take_crowding`] has last said.
    is_crowded: bool,
    /// The same for [`Self::take_room_ahead`].
    room_ahead: Option<u64>,
}

/// Lets another thread change the folder for as long as its store is open.
#[derive(Clone)]
pub(crate) struct WriterLoan(Arc<Mutex<Weak<Mutex<Writer>>>>);

impl WriterLoan {
    /// Does `work` unless the store is gone. The folder stays locked meanwhile, and the store cannot be closed.
    pub(crate) fn with<T>(&self, work: impl FnOnce(&Mutex<Writer>) -> T) -> Option<T> {
        let loan = self.0.lock();
        loan.upgrade().map(|writer| work(&writer))
    }
}

impl Store {
    /// Makes an empty data folder, and the directories that lead to it. It never overwrites one.
    pub fn format(disk: Arc<dyn Disk>, folder: &Path, cluster: ClusterId) -> Result<()> {
        Self::format_with_lanes(disk, folder, cluster, Lanes::ONE)
    }

    /// Like [`format`](Self::format), for a cluster that has so many lanes.
    pub fn format_with_lanes(
        disk: Arc<dyn Disk>,
        folder: &Path,
        cluster: ClusterId,
        lanes: Lanes,
    ) -> Result<()> {
        opening::format(disk, folder, cluster, lanes)
    }

    /// Opens a data folder, and keeps other stores out of it until dropped. It never makes one, and
    /// changes nothing in one that it refuses.
    pub fn open(folder: &Path, cluster: ClusterId) -> Result<(Self, Recovered)> {
        Self::open_on(Arc::new(OsDisk), folder, cluster)
    }

    /// Like [`open`](Self::open), on any [`Disk`].
    pub fn open_on(
        disk: Arc<dyn Disk>,
        folder: &Path,
        cluster: ClusterId,
    ) -> Result<(Self, Recovered)> {
        let folder = Folder::open(disk, folder)?;
        let lock = folder.lock()?;
        folder.check_unshared()?;
        if folder.identity.cluster != cluster {
            return Err(Error::OtherCluster { found: folder.identity.cluster, expected: cluster });
        }
        let Replayed { shared, end, sealed, tail } =
            Replayed::read(folder.clone()).map_err(Error::advising_recovery)?;
        let mut reader = Reader::new(shared.clone());
        let recovered = reader.recovered()?;

        // Each try writes the whole tail again, so it proves what a second sync alone would not.
        let save_tail = || opening::save_tail(&folder, &tail);
        if !opening::is_read_only_and_durable(&folder, &tail) {
            save_tail().or_else(|_| save_tail()).or_else(|_| save_tail())?;
        }
        // A crash is when sectors go bad. Reading reports the damage, even if there is no scrub.
        for record in tail.iter().flat_map(|frame| &frame.records) {
            if let Record::Block(manifest) = record {
                _ = reader.read_block(manifest.info.block);
            }
        }
        let found = *shared.head.lock();
        if found == Head::default() {
            // The folder's maker may have been killed before its last sync.
            folder.sync_name(Name::Identity)?;
        }
        shared.head.lock().synced = end.at;
        let keeper = Keeper::new(shared.clone(), end.at.segment, lock);
        let appender = opening::appender(&folder, end)?;
        let place = (folder.path_of(Name::Segment(end.at.segment)), end.at.offset.into());
        let torn_end = appender.has_torn_end().then_some(place);
        let log = Log::new(shared, keeper.clone(), appender);
        let mut writer = Writer::new(log, reader.clone());
        // A power cut may have undone the reserve's move to the last segment.
        for end in sealed {
            _ = folder.with(Name::Segment(end.segment), Access::Update, |it| {
                it.truncate(end.offset.into())
            });
        }
        let largest = recovered.recently_rooted.iter().map(|info| info.len).max();
        writer.log.reserve.expect(largest.unwrap_or(0), &reader.shared.state.lock());
        _ = writer.log.make_room(Rank::Ordinary, 0, 0);
        writer.apply(&[]);
        // From now on the tail counts as confirmed, so damage to it must not pass for a torn write.
        let is_head_current =
            found.synced == end.at || Head { synced: end.at, ..found }.save(&folder).is_ok();
        let is_new = found == Head::default() && tail.is_empty() && is_head_current;
        let fullness = writer.log.fullness.clone();
        let writer = Arc::new(Mutex::new(writer));
        let loan = WriterLoan(Arc::new(Arc::downgrade(&writer).into()));
        keeper.set_sweeper(Sweeper::new(reader.clone(), loan.clone(), fullness));
        Ok((
            Self {
                reader,
                writer,
                loan,
                keeper,
                has_lent_keeper: false,
                is_new,
                torn_end,
                is_crowded: false,
                room_ahead: None,
            },
            recovered,
        ))
    }

    /// Whether the folder has never been opened before. Only one store ever says so of it, whatever
    /// crashes follow.
    pub fn is_new(&self) -> bool {
        self.is_new
    }

    /// The file and the offset after which this store has found something else than whole frames, and erases it. A crash
    /// leaves that, but so does damage to the last commits before one.
    pub fn torn_end(&self) -> Option<&(PathBuf, u64)> {
        self.torn_end.as_ref()
    }

    /// Sets the size of the cache that serves the sets written in the last second. The default is 0.
    pub fn set_cache_bytes(&mut self, bytes: usize) {
        *self.reader.shared.recent_sets.lock() = RecentSets::new(bytes);
    }

    /// Sets the size at which a segment is sealed. The default is 64 MiB.
    pub fn set_segment_bytes(&mut self, bytes: u64) {
        self.writer.lock().log.segment_bytes = bytes;
    }

    /// Has the store also set aside the space that the next finalized blocks take on a full disk, if
    /// blocks have at most this size or that of a later epoch.
    pub fn keep_reserve(&mut self, largest_block_bytes: usize) {
        self.writer.lock().log.reserve.allow_for(largest_block_bytes);
    }

    /// Prepares for [`Write::Forget`]: sets aside the space that it takes on a full disk, and keeps the segments of a
    /// small folder small.
    pub fn expect_forgetting(&mut self) {
        self.writer.lock().log.expect_forgetting();
    }

    /// Whether what is above the root crowds the disk of a store that may forget, if that has changed since the last call.
    /// Forgetting cannot free it, so blocks that do not connect should then be left to the peers. It does so once the
    /// witnesses or such blocks have their share, the forks take as much as is free, or little is free at all. With an archive, ask the archiver.
    pub fn take_crowding(&mut self) -> Option<bool> {
        let (shared, writer) = (&self.reader.shared, self.writer.lock());
        writer.log.may_forget().then_some(())?;
        let state = shared.state.lock();
        let taken = state.fork_bytes + state.forks.len() as u64 * COMMITS_OF_A_BLOCK;
        let has_orphans =
            writer.log.fullness.lock().have_orphans_their_share(&state, COMMITS_OF_A_BLOCK);
        drop(state);
        // Orphans may come many at once, so they need room for twice their share before the first is taken.
        let needed = taken.max(2 * writer.log.fullness.lock().for_orphans().unwrap_or(0));
        let space = shared.folder.disk.space(&shared.folder.path);
        let is_crowded = has_orphans
            || !writer.log.admits_witness()
            || space.is_some_and(|it| it.free_bytes <= needed);
        (std::mem::replace(&mut self.is_crowded, is_crowded) != is_crowded).then_some(is_crowded)
    }

    /// What the blocks that are fetched at once may take of the disk of a store that may forget, if that has changed since the
    /// last call. Forgetting cannot free one that has come before its parent.
    pub fn take_room_ahead(&mut self) -> Option<u64> {
        let writer = self.writer.lock();
        let bytes = writer.log.fullness.lock().for_orphans().filter(|_| writer.log.may_forget())?;
        (self.room_ahead.replace(bytes) != Some(bytes)).then_some(bytes)
    }

    /// Has a second thread write the frames of large batches while the next are filled. It starts with the first such frame.
    /// That makes large blocks half as fast again (`journal/writing-behind.md`), and is off for tests that must repeat.
    pub fn write_on_two_threads(&mut self) {
        self.writer.lock().log.appender.behind.wants_thread = true;
    }

    /// A reader, which other threads can use while this store writes.
    pub fn reader(&self) -> Reader {
        self.reader.clone()
    }

    /// Leaves the folder's upkeep to the caller, who should run a [step](Keeper::step) soon after
    /// any writes, on any thread. Otherwise [`apply`](Self::apply) does it before it returns.
    pub fn keeper(&mut self) -> Keeper {
        self.has_lent_keeper = true;
        self.keeper.clone()
    }

    /// Applies writes in order, and returns one result for each. Pass all the writes that are
    /// queued, so that they can share a sync.
    ///
    /// After an error the store stays usable, and the write may be tried again. If the disk failed,
    /// the sets that were written since the last sync must be written again too. A write that was
    /// reported as failed may still turn out to be on disk after a restart.
    pub fn apply(&mut self, writes: &[Write]) -> Vec<Result<()>> {
        let mut results = self.writer.lock().apply(writes);
        // No peer can give back a floor or a term, so damage to its record must be noticed from the first moment.
        for (_, result) in writes.iter().zip(&mut results).filter(|it| guards_signing(it.0)) {
            *result = result.clone().and_then(|()| self.keeper.save_head());
        }
        if !self.has_lent_keeper {
            // What fails is tried again after the next batch.
            let _ = self.keeper.sweep();
            while self.keeper.is_busy() {
                let _ = self.keeper.sweep();
            }
        }
        results
    }

    /// Prepares the disk for the next small commits, if that is due, which makes them quicker. Call it once
    /// the results of a batch have been passed on, since it can take as long as a commit.
    pub fn write_ahead(&mut self) {
        self.writer.lock().write_ahead();
    }

    /// Durably replaces the slots that the node may have signed. Only a migration does this.
    pub fn import_led_slots(&mut self, slots: LedSlots) -> Result<()> {
        self.writer.lock().append(vec![Record::Led(slots)])
    }

    /// Saves the witnesses that wait for a commit, and finishes the upkeep. Dropping a store without
    /// this is like a kill. The archiver changes nothing in the folder afterwards.
    pub fn close(self) {
        *self.loan.0.lock() = Weak::new();
        let mut writer = self.writer.lock();
        if writer.log.shown_bytes() > 0 {
            let _ = writer.append(Vec::new());
        }
        let _ = self.keeper.tidy();
    }
}

fn guards_signing(write: &Write) -> bool {
    matches!(write, Write::Instructions(it) if it.signing_floor.is_some() || it.term.is_some())
}

impl std::fmt::Debug for Store {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Store").field(&self.reader.shared.folder.path).finish()
    }
}
