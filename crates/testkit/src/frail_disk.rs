//! A disk in memory that is as unhelpful as POSIX allows.
//!
//! A power cut keeps any subset of the unsynced sectors, truncations and names. A failed write
//! leaves a part of itself. A failed sync, of a file or a directory, drops what it should have saved, while
//! reads go on showing it and the next sync succeeds, as on Linux. A sector that cannot be read stays so until it
//! is written.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::{Bound, Range};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use kestrel_store::{Access, Disk, DiskFile, Space};
use parking_lot::{Mutex, MutexGuard};

const SECTOR: usize = 512;
const PAGE: usize = 4096;

#[derive(Clone, Debug)]
enum Change {
    Write(usize, Arc<[u8]>),
    Truncate(usize),
    Punch(Range<usize>),
}

impl Change {
    fn apply(&self, bytes: &mut Vec<u8>, mut survives: impl FnMut() -> bool) {
        match self {
            Self::Truncate(size) => bytes.resize(*size, 0),
            Self::Punch(range) => {
                let pages = bytes.chunks_mut(PAGE).take(range.end / PAGE).skip(range.start / PAGE);
                pages.filter(|_| survives()).for_each(|page| page.fill(0));
            }
            Self::Write(offset, data) => {
                bytes.resize(bytes.len().max(offset + data.len()), 0);
                for (old, new) in bytes[*offset..].chunks_mut(SECTOR).zip(data.chunks(SECTOR)) {
                    if survives() {
                        old.copy_from_slice(new);
                    }
                }
            }
        }
    }
}

#[derive(Clone, Debug, Default)]
struct Inode {
    visible: Arc<Vec<u8>>,
    durable: Arc<Vec<u8>>,
    unsynced: Vec<Change>,
    /// An offset in each sector that cannot be read.
    unreadable: BTreeSet<usize>,
    /// The offset of each page that takes no space.
    holes: BTreeSet<usize>,
}

impl Inode {
    fn allocated(&self) -> usize {
        self.visible.len() - PAGE * self.holes.range(..self.visible.len() / PAGE * PAGE).count()
    }
}

#[derive(Clone, Copy, Debug)]
enum Name {
    Dir,
    File(usize),
}

/// Everything on a disk at one instant.
#[derive(Clone, Debug, Default)]
pub struct Image {
    inodes: Vec<Inode>,
    visible: BTreeMap<PathBuf, Name>,
    durable: BTreeMap<PathBuf, Name>,
    /// Each name that has changed, what it leads to, and the name that a rename took away with that.
    unsynced: Vec<(PathBuf, Option<Name>, Option<PathBuf>)>,
}

impl Image {
    /// What is left after a power cut. Seed 0 loses all that is unsynced, and others a part.
    pub fn after_power_cut(&self, seed: u64) -> Self {
        let mut random = fastrand::Rng::with_seed(seed);
        let (of_changes, of_sectors) =
            [(0.0, 0.0), (1.0, 0.995), (0.7, 1.0), (0.8, 0.8)][seed.min(1 + seed % 3) as usize];
        let mut names = self.durable.clone();
        for (path, name, old) in self.unsynced.iter().filter(|_| random.f64() < of_changes) {
            old.iter().for_each(|old| set_name(&mut names, old, None));
            set_name(&mut names, path, *name);
        }
        let reachable =
            |path: &Path| path.ancestors().all(|up| is_top(up) || names.contains_key(up));
        let names = BTreeMap::from_iter(names.clone().into_iter().filter(|(at, _)| reachable(at)));
        let inodes = self.inodes.iter().map(|inode| {
            let mut bytes = inode.durable.clone();
            for change in &inode.unsynced {
                if random.f64() < of_changes {
                    change.apply(Arc::make_mut(&mut bytes), || random.f64() < of_sectors);
                }
            }
            let unreadable = inode.unreadable.range(..bytes.len()).copied().collect();
            let is_hole = |&at: &usize| bytes.get(at..at + PAGE) == Some(&[0; PAGE]);
            let holes = inode.holes.iter().copied().filter(is_hole).collect();
            Inode {
                visible: bytes.clone(),
                durable: bytes,
                unsynced: Vec::new(),
                unreadable,
                holes,
            }
        });
        let inodes = inodes.collect();
        Self { inodes, visible: names.clone(), durable: names, unsynced: Vec::new() }
    }

    /// Each file and its size.
    pub fn files(&self) -> BTreeMap<PathBuf, usize> {
        let files = self.visible.iter().filter_map(|(path, name)| match name {
            Name::Dir => None,
            Name::File(inode) => Some((path.clone(), self.inodes[*inode].visible.len())),
        });
        files.collect()
    }

    /// The bytes of a file, which must exist.
    pub fn read(&self, path: &Path) -> &[u8] {
        &self.inodes[self.inode(path)].visible
    }

    /// Durably changes a file, which must exist, as damage does.
    pub fn edit(&mut self, path: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
        let inode = self.inode(path);
        let Inode { visible: mut bytes, unreadable, holes, .. } =
            std::mem::take(&mut self.inodes[inode]);
        edit(Arc::make_mut(&mut bytes));
        self.inodes[inode] = Inode {
            visible: bytes.clone(),
            durable: bytes,
            unsynced: Vec::new(),
            unreadable,
            holes,
        };
    }

    /// Makes the sector at `offset` of a file, which must exist, unreadable.
    pub fn spoil(&mut self, path: &Path, offset: usize) {
        let inode = self.inode(path);
        self.inodes[inode].unreadable.insert(offset);
    }

    /// Makes every sector readable again. Returns how many were not, in the files that have a name.
    pub fn heal(&mut self) -> usize {
        let inodes = Vec::from_iter(self.files().keys().map(|path| self.inode(path)));
        inodes.into_iter().map(|it| std::mem::take(&mut self.inodes[it].unreadable).len()).sum()
    }

    fn inode(&self, path: &Path) -> usize {
        match self.find(path) {
            Ok(Name::File(inode)) => inode,
            _ => panic!("{} is not a file", path.display()),
        }
    }

    /// Removes a file for good.
    pub fn lose(&mut self, path: &Path) {
        self.visible.remove(path);
        self.durable.remove(path);
        self.unsynced.retain(|(name, ..)| name != path);
    }

    /// Frees the bytes of the files that not even a power cut could bring back. None of them may be open.
    pub fn free_removed_files(&mut self) {
        let unsynced = self.unsynced.iter().filter_map(|(_, name, _)| name.as_ref());
        let names = self.visible.values().chain(self.durable.values()).chain(unsynced);
        let named = BTreeSet::from_iter(names.filter_map(|name| match name {
            Name::Dir => None,
            Name::File(inode) => Some(*inode),
        }));
        for (number, inode) in self.inodes.iter_mut().enumerate() {
            if !inode.durable.is_empty() && !named.contains(&number) {
                *inode = Inode::default();
            }
        }
    }

    /// The space that the files in a directory and below it take.
    pub fn bytes_under(&self, dir: &Path) -> usize {
        let sizes = self.under(dir).map(|(_, name)| match name {
            Name::Dir => 0,
            Name::File(inode) => self.inodes[*inode].allocated(),
        });
        sizes.sum()
    }

    /// The same without the blank pages at the files' ends, which is where a store has its reserve.
    pub fn written_bytes_under(&self, dir: &Path) -> usize {
        let blank = self.under(dir).map(|(_, name)| {
            let Name::File(inode) = name else { return 0 };
            let pages = self.inodes[*inode].visible.rchunks(PAGE);
            pages.take_while(|&page| page == [0; PAGE]).count() * PAGE
        });
        self.bytes_under(dir).saturating_sub(blank.sum())
    }

    fn under(&self, dir: &Path) -> impl Iterator<Item = (&PathBuf, &Name)> {
        let after = self.visible.range::<Path, _>((Bound::Excluded(dir), Bound::Unbounded));
        after.take_while(move |(path, _)| path.starts_with(dir))
    }

    fn name(&mut self, path: &Path, name: Option<Name>) {
        set_name(&mut self.visible, path, name);
        self.unsynced.push((path.into(), name, None));
    }

    fn find(&self, path: &Path) -> io::Result<Name> {
        let top = is_top(path).then_some(Name::Dir);
        top.or(self.visible.get(path).copied()).ok_or(ErrorKind::NotFound.into())
    }

    fn change(&mut self, inode: usize, change: Change) {
        let inode = &mut self.inodes[inode];
        change.apply(Arc::make_mut(&mut inode.visible), || true);
        let is_untouched = |sector: &usize| match &change {
            Change::Write(offset, data) => !(*offset..offset + data.len()).contains(sector),
            Change::Truncate(size) => sector < size,
            Change::Punch(range) => !range.contains(sector),
        };
        inode.unreadable.retain(is_untouched);
        inode.holes.retain(is_untouched);
        if let Change::Punch(range) = &change {
            inode.holes.extend(range.clone().step_by(PAGE));
        }
        inode.unsynced.push(change);
    }
}

fn is_top(path: &Path) -> bool {
    path.parent().is_none()
}

fn set_name(names: &mut BTreeMap<PathBuf, Name>, path: &Path, name: Option<Name>) {
    match name {
        Some(name) => names.insert(path.into(), name),
        None => names.remove(path),
    };
}

/// The state of a [`FrailDisk`], which a test may read and change.
#[derive(Debug, Default)]
pub struct Machine {
    /// What is on the disk now.
    pub image: Image,
    /// How many calls have tried to change or sync anything.
    pub steps: usize,
    /// The steps that fail.
    pub failing: Range<usize>,
    /// Whether a sync that has nothing to save succeeds even then.
    pub spares_idle_syncs: bool,
    /// While this is set, no file can be created or grow. Files can still be overwritten.
    pub is_full: bool,
    /// Whether the failing steps give another error than that of a full disk.
    pub fails_with_room: bool,
    /// It is set whenever a step fails with the error of a full disk.
    pub was_full: bool,
    /// While this is set, not even space that a file has already can be allocated, as on a full XFS.
    pub allocates_nothing: bool,
    /// While this is set, a file opens only for reading, as on a read-only mount.
    pub is_read_only: bool,
    /// Whether files claim to be read past every cache. That is true only until a sync has failed.
    pub is_uncached: bool,
    /// The files under this path may not be opened.
    pub forbidden: Option<PathBuf>,
    /// The most bytes that can be allocated to one file.
    pub largest_file: Option<u64>,
    /// Is called before a file is opened, or else removed, and may keep that one call waiting.
    pub before_call: Option<fn(Option<Access>)>,
    /// If present, gets the image before each step.
    pub history: Option<Vec<Image>>,
    /// How many syncs of files and directories have been made.
    pub syncs: usize,
    /// How many calls have tried to read a file.
    pub reads: usize,
    /// The reads that fail.
    pub failing_reads: Range<usize>,
    /// How many of a hundred other reads fail, at random.
    pub flaky_percent: u8,
    /// How far a read that fails moves the virtual time.
    pub failed_read_takes: Duration,
    /// How many bytes have been read.
    pub bytes_read: usize,
    /// How many names have been listed or opened.
    pub lookups: usize,
    /// The step before which the machine is to crash. Calls go on working, and their effects are
    /// not in `crashed`.
    pub crash_at: Option<usize>,
    /// The image just before that step, once it has been reached.
    pub crashed: Option<Image>,
    /// The most bytes that the files may take. A write that would go beyond this fails.
    pub capacity: Option<usize>,
    /// The most files that there may be, as on a disk with few inodes.
    pub most_files: Option<usize>,
    /// The virtual time, for a test that does not run in real time.
    pub now: Option<Instant>,
    /// The source of a new folder's secrets, which a test may seed.
    pub random: fastrand::Rng,
}

/// A disk in memory. Its clones share its files.
#[derive(Clone, Debug, Default)]
pub struct FrailDisk(Arc<Mutex<Machine>>);

impl FrailDisk {
    /// A disk that starts with this image.
    pub fn new(image: Image) -> Self {
        Self(Arc::new(Mutex::new(Machine { image, ..Machine::default() })))
    }

    /// Its state. Every call to the disk waits while this is held.
    pub fn machine(&self) -> MutexGuard<'_, Machine> {
        self.0.lock()
    }

    fn begin_call(&self, access: Option<Access>) {
        let before_call = self.machine().before_call;
        before_call.inspect(|call| call(access));
    }

    fn has_room(&self, bytes: usize) -> io::Result<()> {
        let Machine { image, is_full, capacity, was_full, .. } = &mut *self.machine();
        let overflows = capacity.is_some_and(|it| image.bytes_under(Path::new("/")) + bytes > it);
        *was_full |= *is_full || overflows;
        if *is_full || overflows { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn step(&self) -> io::Result<MutexGuard<'_, Machine>> {
        let mut machine = self.machine();
        let Machine { image, steps, failing, history, crash_at, crashed, .. } = &mut *machine;
        if *crash_at == Some(*steps) {
            *crashed = Some(image.clone());
        }
        history.iter_mut().for_each(|history| history.push(image.clone()));
        let fails = failing.contains(steps);
        *steps += 1;
        machine.was_full |= fails && !machine.fails_with_room;
        let kind = if machine.fails_with_room { ErrorKind::Other } else { ErrorKind::StorageFull };
        if fails { Err(kind.into()) } else { Ok(machine) }
    }

    fn sync_step(&self, is_idle: impl FnOnce(&Image) -> bool) -> io::Result<()> {
        let (result, machine) = (self.step().map(drop), self.machine());
        if machine.spares_idle_syncs && is_idle(&machine.image) { Ok(()) } else { result }
    }
}

impl Disk for FrailDisk {
    fn open(&self, path: &Path, access: Access) -> io::Result<Box<dyn DiskFile>> {
        self.begin_call(Some(access));
        self.machine().lookups += 1;
        if self.machine().forbidden.as_ref().is_some_and(|it| path.starts_with(it)) {
            return Err(ErrorKind::PermissionDenied.into());
        } else if access != Access::Read && self.machine().is_read_only {
            return Err(ErrorKind::ReadOnlyFilesystem.into());
        }
        if access == Access::Write && self.machine().image.find(path).is_err() {
            self.has_room(0)?;
            let Machine { image, most_files, .. } = &mut *self.step()?;
            image.find(path.parent().unwrap())?;
            if most_files.is_some_and(|most| image.files().len() >= most) {
                return Err(ErrorKind::StorageFull.into());
            }
            image.name(path, Some(Name::File(image.inodes.len())));
            image.inodes.push(Inode::default());
        }
        match self.machine().image.find(path)? {
            Name::File(inode) => Ok(Box::new(FrailFile { disk: self.clone(), inode })),
            Name::Dir => Err(ErrorKind::IsADirectory.into()),
        }
    }

    fn space(&self, _: &Path) -> Option<Space> {
        let machine = self.machine();
        let total_bytes = machine.capacity? as u64;
        let used = machine.image.bytes_under(Path::new("/")) as u64;
        Some(Space { total_bytes, free_bytes: total_bytes.saturating_sub(used) })
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        let Machine { image, lookups, .. } = &mut *self.machine();
        if let Name::File(_) = image.find(dir)? {
            return Err(ErrorKind::NotADirectory.into());
        }
        let inside =
            image.under(dir).map(|(path, _)| path).filter(|path| path.parent() == Some(dir));
        let inside = inside.inspect(|_| *lookups += 1);
        Ok(inside.map(|path| path.file_name().unwrap().to_string_lossy().into()).collect())
    }

    fn create_dir(&self, dir: &Path) -> io::Result<()> {
        let image = &mut self.step()?.image;
        image.find(dir.parent().unwrap())?;
        if image.find(dir).is_ok() {
            return Err(ErrorKind::AlreadyExists.into());
        }
        image.name(dir, Some(Name::Dir));
        Ok(())
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        let is_idle = |image: &Image| image.unsynced.iter().all(|it| it.0.parent() != Some(dir));
        let result = self.sync_step(is_idle);
        let mut machine = self.machine();
        machine.syncs += 1;
        machine.image.find(dir)?;
        let Image { durable, unsynced, .. } = &mut machine.image;
        for (path, name, old) in unsynced.extract_if(.., |it| it.0.parent() == Some(dir)) {
            if result.is_ok() {
                old.iter().for_each(|old| set_name(durable, old, None));
                set_name(durable, &path, name);
            }
        }
        result
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        let image = &mut self.step()?.image;
        let name = image.visible.remove(from).ok_or(ErrorKind::NotFound)?;
        image.visible.insert(to.into(), name);
        image.unsynced.push((to.into(), Some(name), Some(from.into())));
        Ok(())
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.begin_call(None);
        self.machine().image.find(path)?;
        self.step()?.image.name(path, None);
        Ok(())
    }

    fn remove_dir(&self, dir: &Path) -> io::Result<()> {
        if !self.list(dir)?.is_empty() {
            return Err(ErrorKind::DirectoryNotEmpty.into());
        }
        self.remove(dir)
    }

    fn fill_random(&self, bytes: &mut [u8]) -> io::Result<()> {
        self.machine().random.fill(bytes);
        Ok(())
    }

    fn now(&self) -> Instant {
        self.machine().now.unwrap_or_else(Instant::now)
    }

    fn lock(&self, dir: &Path) -> io::Result<Box<dyn Send + Sync>> {
        self.machine().image.find(dir)?;
        Ok(Box::new(()))
    }
}

struct FrailFile {
    disk: FrailDisk,
    inode: usize,
}

impl DiskFile for FrailFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.disk.machine().image.inodes[self.inode].visible.len() as u64)
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        assert_aligned(buffer, offset);
        let mut machine = self.disk.machine();
        machine.bytes_read += buffer.len();
        let range = offset as usize..offset as usize + buffer.len();
        let flaky = machine.flaky_percent;
        let fails = machine.failing_reads.contains(&machine.reads)
            || (flaky > 0 && machine.random.u8(..100) < flaky);
        machine.reads += 1;
        let inode = &machine.image.inodes[self.inode];
        if fails || inode.unreadable.range(range.clone()).next().is_some() {
            machine.now = machine.now.map(|now| now + machine.failed_read_takes);
            return Err(io::Error::other("the drive cannot read this sector"));
        }
        let bytes = inode.visible.get(range);
        buffer.copy_from_slice(bytes.ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        assert_aligned(bytes, offset);
        let growth = (offset + bytes.len() as u64).saturating_sub(self.size()?);
        if growth > 0 {
            self.disk.has_room(growth as usize)?;
        }
        let result = self.disk.step().map(drop);
        let written = if result.is_ok() { bytes } else { &bytes[..bytes.len() / 2] };
        let change = Change::Write(offset as usize, written.into());
        self.disk.machine().image.change(self.inode, change);
        result
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.disk.step()?.image.change(self.inode, Change::Truncate(size as usize));
        Ok(())
    }

    fn allocate(&self, range: Range<u64>) -> io::Result<()> {
        if self.disk.machine().allocates_nothing {
            return Err(ErrorKind::StorageFull.into());
        } else if self.disk.machine().largest_file.is_some_and(|most| range.end > most) {
            return Err(ErrorKind::FileTooLarge.into());
        }
        let growth = range.end.saturating_sub(self.size()?);
        if growth == 0 {
            return Ok(());
        }
        self.disk.has_room(growth as usize)?;
        self.truncate(range.end)
    }

    fn punch(&self, range: Range<u64>) -> io::Result<()> {
        let hole = Change::Punch(range.start as usize..range.end as usize);
        self.disk.step()?.image.change(self.inode, hole);
        Ok(())
    }

    fn is_uncached(&self) -> bool {
        self.disk.machine().is_uncached
    }

    fn allocated(&self) -> io::Result<u64> {
        Ok(self.disk.machine().image.inodes[self.inode].allocated() as u64)
    }

    fn sync(&self) -> io::Result<()> {
        let result = self.disk.sync_step(|image| image.inodes[self.inode].unsynced.is_empty());
        let mut machine = self.disk.machine();
        machine.syncs += 1;
        let inode = &mut machine.image.inodes[self.inode];
        for change in inode.unsynced.drain(..) {
            change.apply(Arc::make_mut(&mut inode.durable), || result.is_ok());
        }
        result
    }
}

fn assert_aligned(buffer: &[u8], offset: u64) {
    assert_eq!((buffer.as_ptr().addr() | buffer.len() | offset as usize) % 4096, 0);
}
