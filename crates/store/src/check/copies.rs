//! Checking that every page which is kept twice still has both its copies, and restoring a lost one.

use std::path::PathBuf;

use kestrel_shred::{BlockRef, Lanes, Slot};

use crate::error::{Error, Result};
use crate::format::checkpoint::Checkpoint;
use crate::format::codec::Codec;
use crate::format::epoch::{self, StoredEpoch};
use crate::format::fold::Unfolder;
use crate::format::folder::Name;
use crate::format::frame::Found;
use crate::format::identity::Identity;
use crate::format::record::Record;
use crate::format::segment::{Position, Source};
use crate::io::buffer::{self, Buffer, PAGE};
use crate::io::disk::Access;
use crate::read::reader::Reader;
use crate::read::shared::Shared;

/// How many pages of a file, or frames of a segment, one step checks.
const STEP: u32 = 4;

/// Something wrong with a data folder.
#[derive(Clone, Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Flaw {
    /// A block or file cannot be read, or fails its checksum.
    #[error(transparent)]
    Unreadable(#[from] Error),
    /// A file has only one sound copy of a page that was written twice. The scrub restores the other.
    #[error("{} has lost one of the two copies of a page, and the other is sound", .0.display())]
    OneCopy(PathBuf),
    /// A segment has lost both copies of some records. The checkpoint and the index have what they said.
    #[error("{} has lost records, so `kestrel recover` could not rebuild the index from it", .0.display())]
    LostRecords(PathBuf),
    /// The archive lacks this object, or has other bytes under its name.
    #[error(
        "the archive's object {0} is missing or damaged: put back a sound copy; or, if there is none, \
         stop the node and accept the loss with `kestrel archive adopt`"
    )]
    LostObject(String),
    /// The index and the block's own headers disagree.
    #[error("block {0} is not the child of the rooted block before it")]
    BrokenChain(BlockRef),
    /// Encoding a set's data again does not give the Merkle root in its header.
    #[error("set {1} of block {0} does not match its signed Merkle root")]
    WrongData(BlockRef, u16),
    /// The header of a set has the wrong signature.
    #[error("set {1} of block {0} is not signed by the slot's leader")]
    WrongSigner(BlockRef, u16),
    /// A proof is damaged, or proves nothing.
    #[error("the proof for slot {0} is damaged, or is not signed by the key that it accuses")]
    BadProof(Slot),
}

impl Flaw {
    /// Turns the place that it names into a true slot.
    pub(super) fn renumber(&mut self, lanes: Lanes) {
        match self {
            Self::Unreadable(Error::Damaged(block) | Error::NotHeld(block))
            | Self::BrokenChain(block)
            | Self::WrongData(block, _)
            | Self::WrongSigner(block, _) => *block = lanes.block(block.id),
            Self::BadProof(slot) => *slot = lanes.slot_of(*slot),
            Self::Unreadable(_) | Self::OneCopy(_) | Self::LostRecords(_) | Self::LostObject(_) => {
            }
        }
    }
}

/// One round through the files of a folder.
#[derive(Debug, Default)]
pub struct Round {
    /// The files that are left, each with the page, or for a segment the offset, from which to go on.
    left: Vec<(Name, u32)>,
    mends: bool,
}

impl Round {
    pub fn new(shared: &Shared, mends: bool) -> Self {
        let last = shared.head.lock().synced.segment;
        let state = shared.state.lock();
        let names = (state.archived.before..=last).filter(|&it| state.is_local(it));
        let names = names.map(Name::Segment);
        let names = names.chain(state.index.runs.iter().map(|run| run.name()));
        let names = names.chain([Name::Checkpoint, Name::Head, Name::Identity]);
        Self { left: names.map(|name| (name, 0)).collect(), mends }
    }

    pub fn is_over(&self) -> bool {
        self.left.is_empty()
    }

    /// The file that the next step checks.
    pub fn next_file(&self) -> Option<Name> {
        self.left.last().map(|&(name, _)| name)
    }

    /// Checks a few pages, and returns how many bytes those have. What is sound in `quick` is not read from the folder.
    pub fn step(&mut self, shared: &Shared, quick: &dyn Source, flaws: &mut Vec<Flaw>) -> u64 {
        let Some((name, from)) = self.left.pop() else { return 0 };
        let mut listed = Listed::default();
        let next = match name {
            Name::Segment(segment) => {
                let at = Position { segment, offset: from };
                match listed.add_frames(shared, quick, at) {
                    Ok(next) if listed.found.is_empty() => Ok(next),
                    _ => {
                        listed = Listed::default();
                        listed.add_frames(shared, &shared.folder, at)
                    }
                }
            }
            _ => page_count(shared, name).map(|count| {
                let numbers = from..count.min(from + STEP);
                listed.pages.extend(
                    numbers.map(|it| [it, count + it].map(|it| u64::from(it) * PAGE as u64)),
                );
                Some(from + STEP).filter(|&next| next < count)
            }),
        };
        let Listed { mut pages, epochs, mut found, mut unfolder } = listed;
        self.left.extend(next.iter().flatten().map(|&next| (name, next)));
        found.extend(next.err().map(Flaw::from));
        let mut checked = pages.len();
        if let Name::Segment(segment) = name {
            let (folder, key) = (&shared.folder, shared.folder.key(name));
            let is_sound = |at: &u64| {
                quick
                    .read_at(segment, *at..at + PAGE as u64)
                    .is_ok_and(|it| key.open(&it).is_some())
            };
            let at = |copies: &[u64; 2]| Position { segment, offset: copies[0] as u32 };
            pages.retain(|it| !it.iter().all(is_sound) && !unfolder.is_folded(quick, &key, at(it)));
            // Holes are made only after a fold, so in this order none passes for damage.
            let lacks_copy = |copies: &_| compare(shared, name, &[*copies], Access::Read).is_err();
            pages.retain(|it| lacks_copy(it) && !unfolder.is_folded(folder, &key, at(it)));
        }
        if let Err(flaw) = compare(shared, name, &pages, Access::Read) {
            // A checkpoint that has just been replaced may have another length.
            let is_same = name != Name::Checkpoint
                || page_count(shared, name).is_ok_and(|count| {
                    pages
                        .iter()
                        .all(|[first, second]| second - first == u64::from(count) * PAGE as u64)
                });
            found.extend(Some(flaw).filter(|_| is_same));
            if self.mends && is_same {
                // If this fails, the next round tries again.
                let _ = compare(shared, name, &pages, Access::Update);
            }
        }
        for epoch in epochs.iter().filter(|it| keeps(shared, it)) {
            found.extend(self.check_epoch(shared, name, epoch));
            checked += epoch.copies().count();
        }
        if is_in_use(shared, name) {
            flaws.append(&mut found);
        }
        (2 * PAGE * checked) as u64
    }

    fn check_epoch(&self, shared: &Shared, name: Name, epoch: &StoredEpoch) -> Option<Flaw> {
        let pages = Vec::from_iter(epoch.copies());
        let flaw = compare(shared, name, &pages, Access::Read).err()?;
        // The epoch may have been freed meanwhile, and by another process if the folder is not locked.
        let latest = shared.is_unlocked.get().and_then(|()| Reader::unlocked(&shared.folder).ok());
        if !keeps(latest.as_ref().map_or(shared, |it| &it.shared), epoch) {
            return None;
        }
        if self.mends {
            let _ = compare(shared, name, &pages, Access::Update);
        }
        Some(match flaw {
            Flaw::Unreadable(Error::NeedsRecovery(path)) => Flaw::LostRecords(path),
            flaw => flaw,
        })
    }
}

fn keeps(shared: &Shared, epoch: &StoredEpoch) -> bool {
    shared.state.lock().epochs.get(&epoch.first_slot).is_some_and(|kept| kept.pages == epoch.pages)
}

/// A segment may have moved to the archive or been forgotten since the round began, and a run may have been merged.
pub fn is_in_use(shared: &Shared, name: Name) -> bool {
    let state = shared.state.lock();
    match name {
        Name::Segment(number) => state.is_local(number),
        Name::Run(_) => state.index.runs.iter().any(|run| run.name() == name),
        _ => true,
    }
}

/// How many different pages a file has, which is not a segment.
fn page_count(shared: &Shared, name: Name) -> Result<u32> {
    let runs = shared.state.lock().index.runs.clone();
    match name {
        Name::Checkpoint => Ok(Checkpoint::parts(&shared.folder, name)?.len() as u32),
        Name::Run(_) => Ok(runs.iter().find(|run| run.name() == name).map_or(0, |run| run.pages)),
        _ => Ok(1),
    }
}

/// What one step is to check, and what it has found so far.
#[derive(Default)]
struct Listed {
    pages: Vec<[u64; 2]>,
    epochs: Vec<StoredEpoch>,
    found: Vec<Flaw>,
    unfolder: Unfolder,
}

impl Listed {
    /// Lists the record pages and epochs of a few durable frames from `at` on, or at offset 0 the label. Returns where to go on.
    fn add_frames(
        &mut self,
        shared: &Shared,
        source: &dyn Source,
        mut at: Position,
    ) -> Result<Option<u32>> {
        let Self { pages, epochs, found, unfolder } = self;
        let (folder, name, synced) =
            (&shared.folder, Name::Segment(at.segment), shared.head.lock().synced);
        if at.offset == 0 {
            pages.push([0, PAGE as u64]);
            at = Position::first_of(at.segment);
        }
        for _ in 0..STEP {
            if at >= synced {
                return Ok(None);
            }
            at.offset = match unfolder.read(source, &folder.key(name), at)? {
                Found::Frame(shape, records) => {
                    pages.extend(shape.copies());
                    let records = Record::decode_all(&records).unwrap_or_default();
                    epochs.extend(records.iter().filter_map(Record::epoch).cloned());
                    if let Some(Record::Seal(_)) = records.last() {
                        return Ok(None);
                    }
                    shape.end()
                }
                lost => {
                    found.push(Flaw::LostRecords(folder.path_of(name)));
                    let Found::Gap { next, .. } = lost else { return Ok(None) };
                    next
                }
            };
        }
        Ok(Some(at.offset))
    }
}

/// Fails unless both copies of each page are sound. With `Access::Update`, a sound one replaces the other.
fn compare(shared: &Shared, name: Name, pages: &[[u64; 2]], access: Access) -> Result<(), Flaw> {
    let (folder, key) = (&shared.folder, shared.folder.key(name));
    let is_sound = |page: &bytes::Bytes| match name {
        Name::Identity => Identity::from_page(page).is_some(),
        _ => key.open(page).or_else(|| epoch::key(&key).open(page)).is_some(),
    };
    folder.with(name, access, |file| {
        let mut verdict = Ok(());
        for &offsets in pages {
            let copies =
                offsets.map(|at| buffer::read(file, at..at + PAGE as u64).ok().filter(is_sound));
            let (sound, lost) = match copies {
                [Some(_), Some(_)] => continue,
                [Some(sound), None] => (sound, offsets[1]),
                [None, Some(sound)] => (sound, offsets[0]),
                [None, None] => return Ok(Err(folder.needs_recovery(name).into())),
            };
            verdict = Err(Flaw::OneCopy(folder.path_of(name)));
            if access == Access::Update {
                file.write_at(&Buffer::copy_of(&sound), lost)?;
                // The writer must be the one to hear if a sync of its segment fails.
                if name != Name::Segment(shared.head.lock().synced.segment) {
                    file.sync()?;
                }
            }
        }
        Ok(verdict)
    })?
}
