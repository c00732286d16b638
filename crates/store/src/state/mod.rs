//! What the log amounts to. [`State::apply`] is the meaning of each record: a commit calls it once the
//! record is durable, and a start calls it again for every record after the checkpoint.

pub mod index;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use kestrel_protocol::{BlockInfo, Dropped, Instructions, LedSlots};
use kestrel_shred::{BlockId, BlockRef, Lane, Lanes, PerLane, PublicKey, SetId, Slot};

use crate::archive::object::Note;
use crate::format::checkpoint::Checkpoint;
use crate::format::entry::Table;
use crate::format::epoch::StoredEpoch;
use crate::format::forgotten::Forgotten;
use crate::format::record::{Archived, Ends, Fork, Link, Manifest, Record};
use crate::format::segment::{Extent, Position};
use crate::state::index::Index;

/// The most witnesses and notes that a checkpoint carries. They are those of undecided slots, which a
/// root will mostly make needless, while a run would keep them for ever.
const CARRIED_ENTRIES: usize = 16_384;

/// As many as the witnesses that a node keeps waiting for a full disk.
const LATELY_ROOTED_SETS: usize = 8192;

/// More than a checkpoint takes for a lane's ends, a fork or a run; for a dropped block or a set of a fork; and for
/// any other item.
const LARGE_ITEM: usize = 200;
const MIDDLE_ITEM: usize = 52;
const SMALL_ITEM: usize = 16;

#[derive(Debug, Default)]
pub struct State {
    pub ends: PerLane<Ends>,
    pub forks: BTreeMap<BlockRef, Fork>,
    /// The total length of those blocks.
    pub fork_bytes: u64,
    /// How many sets they have.
    fork_sets: usize,
    /// What was dropped, oldest first, each with the slot of its lane's root at that moment.
    pub dropped: VecDeque<(Slot, Dropped)>,
    pub led: LedSlots,
    pub instructions: Arc<Instructions>,
    pub epochs: BTreeMap<Slot, StoredEpoch>,
    pub epochs_kept_from: Slot,
    pub proofs: BTreeSet<(Slot, PublicKey)>,
    /// The pages that no block or epoch claims, and that have not been given back to the disk.
    pub unclaimed: BTreeSet<Extent>,
    pub archived: Archived,
    /// The earliest block that has been rooted or mended in the folder since the archiver last cleared this.
    pub earliest_linked: Option<Slot>,
    /// The sets of the latest rooted blocks, oldest first, but for each block's last. Their witnesses may come late.
    pub lately_rooted_sets: VecDeque<SetId>,
    /// The segments that any recovery has found absent or incomplete.
    pub lost: BTreeSet<u32>,
    pub forgotten: Forgotten,
    /// In each lane, the slot up to which this process has given up the pages of forgotten blocks.
    pub freed_before: BTreeMap<Lane, Slot>,
    /// The segment and the slot of each part of the blocks that have been claimed since the sweeper last looked.
    /// It is `None` until that first does.
    pub new_claims: Option<Vec<(u32, Slot)>>,
    pub index: Index,
    /// The checkpoint of the latest seal, until it is durable. It lacks its runs.
    pub due: Option<Arc<Checkpoint>>,
    /// What [`checkpoint_bytes`](Self::checkpoint_bytes) was at that seal.
    due_bytes: usize,
}

impl State {
    pub fn at(checkpoint: Checkpoint, lanes: Lanes) -> Self {
        let mut state = Self { ends: PerLane::new(lanes, |_| Ends::default()), ..Self::default() };
        state.index.runs = checkpoint.runs.into();
        checkpoint.records.into_iter().for_each(|record| state.apply(Position::default(), record));
        state
    }

    /// Applies a record of the frame at `frame`.
    pub fn apply(&mut self, frame: Position, record: Record) {
        match record {
            Record::Unclaimed(pages) => _ = self.unclaimed.insert(pages),
            Record::Folded(copy) => self.unclaimed.extend(copy.pages(frame.segment)),
            // Only a recovery meets these, since it learns first what is forgotten.
            Record::Block(_) | Record::Mended(_) | Record::Fork(_)
                if record.block().is_some_and(|it| self.forgotten.has_slot(it.slot)) => {}
            Record::Forgotten(forgotten) => self.forget(forgotten),
            Record::Block(manifest) => {
                let fork = self.claim(frame, &manifest);
                self.add_fork(fork);
            }
            Record::Mended(manifest) => self.mend(frame, &manifest),
            Record::Torn(block) => self.release(block),
            Record::Root(block) | Record::Start(block) => self.root(block, Ends::append),
            Record::Extend(block) => self.root(block, Ends::prepend),
            Record::Dropped(root, what) => {
                self.dropped.retain(|&(_, earlier)| earlier != what);
                self.dropped.push_back((root, what));
                self.dropped.drain(..self.dropped.len().saturating_sub(Dropped::KEPT));
                what.block().into_iter().for_each(|block| self.release(block));
            }
            Record::Lead(slot) => self.led.insert(slot, self.latest_root().map(|root| root.slot)),
            Record::Instructions(instructions) => self.instructions = instructions,
            Record::Epoch(epoch) => {
                let replaced = self.epochs.insert(epoch.first_slot, epoch);
                self.unclaimed.extend(replaced.map(|it| it.pages));
            }
            Record::ForgetEpochs(before) => {
                self.epochs_kept_from = self.epochs_kept_from.max(before);
                let forgotten = self.epochs.extract_if(..before, |_, _| true);
                self.unclaimed.extend(forgotten.map(|(_, it)| it.pages));
            }
            Record::Entry(key, value) => {
                if key.table == Table::Proofs {
                    self.proofs.insert((key.slot, PublicKey(key.id)));
                    self.index.insert(Table::Accused.key(key.slot, key.id), Bytes::new());
                }
                self.index.insert(key, value);
            }
            Record::Archived(archived) => self.archived = archived,
            Record::Seal(_) => self.seal(frame.segment + 1),
            Record::Fork(fork) => self.add_fork(fork),
            Record::Ends(ends) => ends.root.iter().for_each(|root| self.ends[root.slot] = ends),
            Record::Led(slots) => self.led = slots,
            Record::Lost(segment) => _ = self.lost.insert(segment),
            Record::Bookings => {}
        }
    }

    /// The latest rooted block of any lane.
    pub fn latest_root(&self) -> Option<BlockRef> {
        self.ends.values().filter_map(|ends| ends.root).max()
    }

    /// At least the bytes of the next checkpoint and of the entries that it adds to the index, whether it is the one
    /// that is due or that of a seal now.
    pub fn checkpoint_bytes(&self) -> usize {
        // The instructions have a part for each lane too.
        let lanes = 2 * self.ends.values().count() + self.forgotten.lanes.len();
        let large = 4 + lanes + self.forks.len() + self.index.runs.len();
        let segments = self.lost.len() + self.forgotten.segments.len();
        let small = self.unclaimed.len() + segments + self.led.ranges().len();
        let bytes = large * LARGE_ITEM
            + (self.dropped.len() + self.fork_sets) * MIDDLE_ITEM
            + small * SMALL_ITEM
            + self.epochs.values().map(|it| it.pages.len as usize / 2).sum::<usize>()
            + self.index.bytes();
        self.due.as_ref().map_or(bytes, |_| bytes.max(self.due_bytes))
    }

    pub fn forks_at(&self, slot: Slot) -> impl Iterator<Item = Link> {
        let [first, last] = [0, u8::MAX].map(|byte| BlockRef { slot, id: BlockId([byte; 32]) });
        self.forks.range(first..=last).map(|(_, fork)| fork.link)
    }

    /// The forks above the roots that do not connect to them.
    pub fn orphans(&self) -> impl Iterator<Item = BlockInfo> {
        let mut connected = BTreeSet::new();
        // A parent comes before its children.
        self.forks.values().map(|fork| fork.link.info).filter(move |info| {
            let root = self.ends[info.block.slot].root;
            let connects =
                info.parent == root || info.parent.is_some_and(|it| connected.contains(&it));
            connected.extend(connects.then_some(info.block));
            !connects && root.is_none_or(|root| root.slot < info.block.slot)
        })
    }

    /// Whether a segment is in the folder, unless it has been lost.
    pub fn is_local(&self, segment: u32) -> bool {
        segment >= self.archived.before && !self.forgotten.has_segment(segment)
    }

    /// The index keeps what it has of forgotten slots until its next merge, and readers pass that over.
    fn forget(&mut self, Forgotten { lanes, segments }: Forgotten) {
        let count = self.ends.lanes();
        for kept in lanes.into_iter().flatten() {
            let ends = &mut self.ends[kept.first.block.slot];
            if self.forgotten.raise(count, kept)
                && ends.start.is_none_or(|start| start.block.slot < kept.slot)
            {
                ends.prepend(kept.first);
            }
        }
        let latest = self.forgotten.slots().into_iter().max();
        let early = self.forks.keys().copied().take_while(|it| Some(it.slot) < latest);
        for block in Vec::from_iter(early.filter(|it| self.forgotten.has_slot(it.slot))) {
            self.release(block);
        }
        self.forgotten.add_segments(segments);
        self.lost.retain(|&segment| !self.forgotten.has_segment(segment));
    }

    /// The record of all that is forgotten, if anything is.
    pub fn forgotten_record(&self) -> Option<Record> {
        (!self.forgotten.is_empty()).then(|| Record::Forgotten(self.forgotten.clone()))
    }

    fn claim(&mut self, frame: Position, manifest: &Manifest) -> Fork {
        if let Some(claims) = &mut self.new_claims {
            let segments = manifest.segments().chain([frame.segment]);
            claims.extend(segments.map(|segment| (segment, manifest.info.block.slot)));
        }
        let extents = Vec::from_iter(manifest.sets.iter().filter_map(|set| set.extent()));
        extents.iter().for_each(|pages| _ = self.unclaimed.remove(pages));
        let sets = manifest.sets.iter().map(|set| set.header.id()).collect();
        Fork { link: Link { info: manifest.info, frame }, extents, sets }
    }

    /// The replaced sets of a rooted block keep their pages, which may be bad ones.
    fn mend(&mut self, frame: Position, manifest: &Manifest) {
        let mut mended = self.claim(frame, manifest);
        let Some(old) = self.take_fork(manifest.info.block) else { return self.link(&mended) };
        let extents = BTreeSet::from_iter(mended.extents.into_iter().chain(old.extents));
        mended.extents = Vec::from_iter(extents);
        self.add_fork(mended);
    }

    fn add_fork(&mut self, fork: Fork) {
        self.take_fork(fork.link.info.block);
        self.fork_bytes += u64::from(fork.link.info.len);
        self.fork_sets += fork.sets.len();
        self.forks.insert(fork.link.info.block, fork);
    }

    fn take_fork(&mut self, block: BlockRef) -> Option<Fork> {
        self.forks.remove(&block).inspect(|fork| {
            self.fork_bytes -= u64::from(fork.link.info.len);
            self.fork_sets -= fork.sets.len();
        })
    }

    fn release(&mut self, block: BlockRef) {
        let fork = self.take_fork(block);
        self.unclaimed.extend(fork.into_iter().flat_map(|fork| fork.extents));
    }

    fn root(&mut self, block: BlockRef, join: fn(&mut Ends, BlockInfo)) {
        if let Some(fork) = self.take_fork(block) {
            join(&mut self.ends[block.slot], fork.link.info);
            self.dropped.retain(|(_, what)| what.block() != Some(block));
            self.link(&fork);
        }
    }

    /// Enters a rooted block in the index, where it stands for its own witnesses and its slot's note.
    fn link(&mut self, rooted: &Fork) {
        let (key, value) = rooted.link.entry(self.ends.lanes());
        self.index.insert(key, value);
        self.index.forget(Table::Evidence, key.slot, |it| rooted.sets.contains(&SetId(it.id)));
        self.index.forget(Table::Notes, key.slot, |_| true);
        for &id in rooted.sets.iter().rev().skip(1) {
            if self.lately_rooted_sets.len() == LATELY_ROOTED_SETS {
                self.lately_rooted_sets.pop_front();
            }
            self.lately_rooted_sets.push_back(id);
        }
        if rooted.link.frame.segment >= self.archived.before {
            self.note_local_block(key.slot);
        }
    }

    /// A lagging lane, filling in and mending all put rooted blocks in the folder behind those that have moved.
    fn note_local_block(&mut self, slot: Slot) {
        self.earliest_linked = Some(self.earliest_linked.map_or(slot, |it| it.min(slot)));
        let note = Note::of(&self.archived);
        if slot < note.before_slot {
            self.archived = Note { before_slot: slot, ..note }.archived(self.archived.before);
        }
    }

    /// Makes a checkpoint due, which covers the segments before `segment`.
    pub fn seal(&mut self, segment: u32) {
        let (mut places, latest) = (0..CARRIED_ENTRIES, self.latest_root().map(|root| root.slot));
        let carried = self.index.freeze(|key| {
            let ends = &self.ends[key.slot];
            // A lane that the others have left behind may never be rooted again.
            let is_left_behind =
                ends.root.map(|it| it.slot) < Some(key.slot) && Some(key.slot) < latest;
            matches!(key.table, Table::Evidence | Table::Notes)
                && !ends.spans(key.slot)
                && !is_left_behind
                && !self.forgotten.has_slot(key.slot)
                && places.next().is_some()
        });
        let ends = self.ends.values().filter(|ends| ends.root.is_some());
        // The ends come second, since a chain may have been filled in after its lane was last forgotten.
        let mut records = Vec::from_iter(self.forgotten_record());
        records.extend(ends.copied().map(Record::Ends));
        records.extend([
            Record::Led(self.led.clone()),
            Record::Instructions(self.instructions.clone()),
            Record::ForgetEpochs(self.epochs_kept_from),
            Record::Archived(self.archived.clone()),
        ]);
        records.extend(self.epochs.values().cloned().map(Record::Epoch));
        records.extend(self.dropped.iter().map(|&(root, what)| Record::Dropped(root, what)));
        records.extend(self.forks.values().cloned().map(Record::Fork));
        records.extend(self.lost.iter().copied().map(Record::Lost));
        records.extend(self.unclaimed.iter().copied().map(Record::Unclaimed));
        records.extend(carried.into_iter().map(|(key, it)| Record::Entry(key, it)));
        self.due = None;
        self.due_bytes = self.checkpoint_bytes();
        self.due = Some(Arc::new(Checkpoint { segment, runs: Vec::new(), records }));
    }
}
