//! The reader, and what it tells from memory and from the index. None of that needs the archive.

use std::ops::{Bound, RangeBounds};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use kestrel_protocol::{
    BlockInfo, Dropped, EpochSpec, KEPT_WITNESSES, Recovered, RootedSigner, StoreReader, Unreadable,
};
use kestrel_shred::{
    BlockId, BlockRef, ClusterId, EquivocationProof, Lane, Lanes, PublicKey, Set, SetId,
    SignedHeader, Slot, Witness,
};

use crate::error::{Error, Result};
use crate::format::codec::Codec;
use crate::format::entry::{ALL_SLOTS, Key, Table};
use crate::format::folder::{Folder, INDEX};
use crate::format::record::{Link, Manifest};
use crate::format::segment::Source;
use crate::io::disk::Disk;
use crate::io::os_disk::OsDisk;
use crate::read::lookup::Want;
use crate::read::replay::Replayed;
use crate::read::shared::{MAX_DAMAGED, Shared};

/// The blocks that a walk of the rooted chain reads at a time.
const WALK_BLOCKS: usize = 1024;

/// How often reading a folder must fail in one way before its parts are taken to disagree. A running node may have
/// changed them between two reads.
const UNLOCKED_TRIES: usize = 5;

/// Where a reader's segments are.
pub trait Segments: Source {
    /// Whether this also has the segments that have moved to the archive.
    fn reaches_archive(&self) -> bool {
        false
    }

    /// A block's manifest, if there is a quicker way to it than reading its frame.
    fn manifest(&self, _link: Link) -> Result<Option<Arc<Manifest>>> {
        Ok(None)
    }
}

impl Segments for Folder {}

/// A cheap, cloneable handle for reading. Its calls may wait for the disk.
///
/// Every byte that it returns has passed its checksum, or has never left memory. A block is visible
/// only once it is durable, but a set is visible as soon as it has been written.
#[derive(Clone, Debug)]
pub struct Reader {
    pub(crate) shared: Arc<Shared>,
    pub(crate) source: Arc<dyn Segments>,
    /// Whether the damaged blocks that it finds go to [`take_damaged`](Self::take_damaged).
    pub(crate) reports_damage: bool,
}

impl Reader {
    /// A reader of the segments that are in the folder.
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        Self { source: Arc::new(shared.folder.clone()), shared, reports_damage: true }
    }

    /// Opens a folder without locking or changing it. If a node is running in the folder, this reader
    /// keeps the root and the forks as they were at this call, and fails on what the node then removes.
    pub fn open(folder: &Path) -> Result<Self> {
        Self::open_on(Arc::new(OsDisk), folder)
    }

    /// Like [`open`](Self::open), on any [`Disk`].
    pub fn open_on(disk: Arc<dyn Disk>, folder: &Path) -> Result<Self> {
        Self::unlocked(&Folder::open(disk, folder)?)
    }

    /// A reader of the folder as it is now, whichever process writes to it.
    pub(crate) fn renewed(&self) -> Result<Self> {
        if self.shared.is_unlocked.get().is_none() {
            return Ok(self.clone());
        }
        let reader = Self::unlocked(&self.shared.folder)?;
        _ = self.shared.archive.get().map(|link| reader.shared.archive.set(link.clone()));
        Ok(if self.source.reaches_archive() { reader.with_archive() } else { reader })
    }

    pub(crate) fn unlocked(folder: &Folder) -> Result<Self> {
        let mut errors = Vec::new();
        let shared = loop {
            match Replayed::read(folder.clone()) {
                Ok(replayed) => break replayed.shared,
                Err(error) => {
                    errors.push(error.to_string());
                    if errors.iter().filter(|&it| errors.last() == Some(it)).count()
                        == UNLOCKED_TRIES
                    {
                        return Err(error);
                    }
                }
            }
        };
        _ = shared.is_unlocked.set(());
        Ok(Self::new(shared))
    }

    /// Fails if a store would refuse the folder for sharing its files with another.
    pub fn check_unshared(&self) -> Result<()> {
        self.shared.folder.check_unshared()
    }

    /// The cluster that the folder belongs to.
    pub fn cluster(&self) -> ClusterId {
        self.shared.folder.identity.cluster
    }

    /// How many lanes the folder was made for. Every slot that a reader takes or gives is a place.
    pub fn lanes(&self) -> Lanes {
        self.shared.folder.identity.lanes
    }

    /// The latest rooted block of any lane.
    pub fn root(&self) -> Option<BlockRef> {
        self.shared.state.lock().latest_root()
    }

    /// The end of each lane's rooted chain.
    pub fn cut(&self) -> Vec<Option<BlockRef>> {
        self.shared.state.lock().ends.values().map(|ends| ends.root).collect()
    }

    /// The first block of a lane's rooted chain, if the node joined late or has forgotten that block's parent.
    pub fn start(&self, lane: Lane) -> Option<BlockInfo> {
        self.shared.state.lock().ends[lane].start
    }

    /// The slot before which each lane's blocks are forgotten. It is empty if the folder has never forgotten any.
    pub fn kept_from(&self) -> Vec<Slot> {
        self.shared.state.lock().forgotten.slots()
    }

    /// Why a block that the store lacks cannot be read.
    pub(crate) fn absence(&self, block: BlockRef) -> Error {
        let state = self.shared.state.lock();
        let ends = state.ends[block.slot];
        match ends.start.filter(|_| state.forgotten.has_slot(block.slot)) {
            Some(start) if ends.starts_after(block.slot) => {
                Error::Forgotten { block, start: start.block }
            }
            _ => Error::NotHeld(block),
        }
    }

    /// Whether the blocks of this slot are forgotten.
    pub fn has_forgotten(&self, slot: Slot) -> bool {
        self.shared.state.lock().forgotten.has_slot(slot)
    }

    /// The completed blocks that are not on the rooted chain, by slot.
    pub fn forks(&self) -> Vec<BlockInfo> {
        self.shared.state.lock().forks.values().map(|fork| fork.link.info).collect()
    }

    /// The first `limit` rooted blocks of all lanes in `slots`, oldest first.
    pub fn chain(&self, slots: impl RangeBounds<Slot>, limit: usize) -> Result<Vec<BlockInfo>> {
        let within = |bound: Bound<&Slot>, step, outermost| match bound {
            Bound::Included(&slot) => Some(slot),
            Bound::Excluded(slot) => slot.0.checked_add_signed(step).map(Slot),
            Bound::Unbounded => Some(Slot(outermost)),
        };
        let slots = within(slots.start_bound(), 1, 0).zip(within(slots.end_bound(), -1, u64::MAX));
        let Some((first, last)) = slots else { return Ok(Vec::new()) };
        Ok(self.links(first, last, Want::First(limit))?.iter().map(|link| link.info).collect())
    }

    /// The first `limit` rooted blocks from `first` on that are in its lane.
    pub fn lane_chain(&self, first: Slot, limit: usize) -> Result<Vec<BlockInfo>> {
        Ok(self.links_from(first, limit)?.iter().map(|link| link.info).collect())
    }

    pub(crate) fn links_from(&self, first: Slot, limit: usize) -> Result<Vec<Link>> {
        self.lane_links_from(self.lanes().lane_of(first), first, limit)
    }

    /// The same for a slot that may be of another lane.
    pub(crate) fn lane_links_from(
        &self,
        lane: Lane,
        first: Slot,
        limit: usize,
    ) -> Result<Vec<Link>> {
        self.lane_links(lane, first, *ALL_SLOTS.end(), Want::First(limit))
    }

    /// The last `limit` rooted blocks up to `last` that are in its lane.
    pub(crate) fn links_until(&self, last: Slot, limit: usize) -> Result<Vec<Link>> {
        self.lane_links(self.lanes().lane_of(last), Slot(0), last, Want::Last(limit))
    }

    /// The rooted blocks of all lanes from `first` to `last`, in order.
    pub(crate) fn links(&self, mut first: Slot, mut last: Slot, want: Want) -> Result<Vec<Link>> {
        let (lanes, mut links) = (self.lanes(), Vec::new());
        for place in (first.0..=last.0).take(lanes.count()) {
            links.extend(self.lane_links(lanes.lane_of(Slot(place)), first, last, want)?);
            links.sort_by_key(|link| link.info.block.slot);
            // Once there are enough, they narrow the search of the other lanes.
            match want {
                Want::First(limit) if links.len() > limit => {
                    last = links.split_off(limit)[0].info.block.slot
                }
                Want::Last(limit) if links.len() > limit => {
                    let excess = links.len() - limit;
                    first = links[excess - 1].info.block.slot;
                    links.drain(..excess);
                }
                _ => {}
            }
        }
        Ok(links)
    }

    fn lane_links(&self, lane: Lane, first: Slot, last: Slot, want: Want) -> Result<Vec<Link>> {
        loop {
            // The index of a folder that is not locked may have grown since the chain's ends were read.
            let ends = self.shared.state.lock().ends[lane];
            let Some(root) = ends.root else { return Ok(Vec::new()) };
            let first = ends.start.map_or(first, |it| first.max(it.block.slot));
            let links = self.indexed_links(lane, first, last.min(root.slot), want)?;
            // The index may have lost any part of what has been forgotten meanwhile.
            let state = self.shared.state.lock();
            if links.first().is_none_or(|it| !state.forgotten.has_slot(it.info.block.slot))
                || state.ends[lane].start == ends.start
            {
                return Ok(links);
            }
        }
    }

    /// What the index has of a lane's chain, which may include forgotten blocks.
    pub(crate) fn indexed_links(
        &self,
        lane: Lane,
        first: Slot,
        last: Slot,
        want: Want,
    ) -> Result<Vec<Link>> {
        let (first, last) = Table::Chain.keys(first..=last).into_inner();
        let entries = self.shared.entries(first.in_lane(lane)..=last.in_lane(lane), want)?;
        let links = entries.iter().map(Link::from_entry).collect::<Option<_>>();
        links.ok_or_else(|| Error::UnknownRecord(self.shared.folder.path.join(INDEX)))
    }

    /// The rooted blocks of all lanes from `first` on, oldest first. It ends after an error.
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

    pub(crate) fn is_rooted(&self, block: BlockRef) -> Result<bool> {
        Ok(self.rooted(block.slot)?.is_some_and(|info| info.block == block))
    }

    /// The completed blocks of a slot, rooted or not.
    pub fn blocks_at(&self, slot: Slot) -> Result<Vec<BlockInfo>> {
        Ok(self.links_at(slot)?.iter().map(|link| link.info).collect())
    }

    pub(crate) fn links_at(&self, slot: Slot) -> Result<Vec<Link>> {
        // The forks are taken first, since one of them may be rooted at any moment.
        let mut links = Vec::from_iter(self.shared.state.lock().forks_at(slot));
        let rooted = self.links(slot, slot, Want::First(1))?.pop();
        links.extend(rooted.filter(|rooted| links.iter().all(|fork| fork.info != rooted.info)));
        Ok(links)
    }

    /// The link of a held block.
    pub(crate) fn link(&self, block: BlockRef) -> Result<Option<Link>> {
        if let Some(fork) = self.shared.state.lock().forks.get(&block) {
            return Ok(Some(fork.link));
        }
        let rooted = self.links(block.slot, block.slot, Want::First(1))?.pop();
        Ok(rooted.filter(|link| link.info.block == block))
    }

    pub(crate) fn value(&self, key: Key) -> Result<Option<Bytes>> {
        Ok(self.shared.entries(key..=key, Want::Last(1))?.pop().map(|(_, value)| value))
    }

    /// Reads the proof for a slot and a signer. `None` if there is none, or both copies are damaged,
    /// which is [reported](Self::take_damaged_proofs). A read that fails is an error, since that may pass.
    pub fn read_proof(&self, slot: Slot, signer: PublicKey) -> Result<Option<EquivocationProof>> {
        if !self.shared.state.lock().proofs.contains(&(slot, signer)) {
            return Ok(None);
        }
        let proof = match self.value(Table::Proofs.key(slot, signer.0)) {
            Err(Error::NeedsRecovery(_)) => None,
            bytes => bytes?.and_then(|bytes| EquivocationProof::from_bytes(&bytes).ok()),
        };
        if proof.is_none() {
            self.shared.damaged_proofs.add((slot, signer));
        }
        Ok(proof)
    }

    /// The slot and the signer of each proof, in order.
    pub fn proofs(&self) -> Vec<(Slot, PublicKey)> {
        self.shared.state.lock().proofs.iter().copied().collect()
    }

    /// The blocks that were dropped and [are replayed](Dropped::is_replayed) from `root`, oldest first,
    /// without those that are held again. Only the latest [`Dropped::KEPT`] are remembered. What
    /// was dropped before the first root counts as dropped at slot 0.
    pub fn dropped_since(&self, root: Slot) -> Vec<Dropped> {
        let state = self.shared.state.lock();
        let since = state.dropped.iter().filter(|(at, what)| what.is_replayed(*at, root));
        let is_held = |what: &Dropped| what.block().is_some_and(|it| state.forks.contains_key(&it));
        since.map(|&(_, what)| what).filter(|what| !is_held(what)).collect()
    }

    /// The validator sets that are kept, in order.
    pub fn epochs(&self) -> Vec<EpochSpec> {
        self.shared
            .state
            .lock()
            .epochs
            .values()
            .filter_map(|it| it.spec.as_deref().cloned())
            .collect()
    }

    /// The slot before which the validator sets have been forgotten.
    pub fn epochs_kept_from(&self) -> Slot {
        self.shared.state.lock().epochs_kept_from
    }

    /// Takes the blocks that any reader has found damaged since the last call, so that the protocol
    /// can fetch them again. This never waits for the disk.
    pub fn take_damaged(&self) -> Vec<BlockRef> {
        let (damaged, mut suspects) = (self.shared.damaged.take(), self.shared.suspects.lock());
        let room = MAX_DAMAGED - suspects.len();
        suspects.extend(damaged.iter().take(room));
        damaged
    }

    /// The same for the slots and signers whose proofs have been found damaged.
    pub fn take_damaged_proofs(&self) -> Vec<(Slot, PublicKey)> {
        self.shared.damaged_proofs.take()
    }

    /// What the protocol is told at a start.
    pub fn recovered(&mut self) -> Result<Recovered> {
        let (lanes, mut latest) = (self.lanes(), Vec::new());
        for lane in lanes.iter() {
            let want = Want::Last(Recovered::recently_rooted_per_lane(lanes));
            latest.extend(self.lane_links(lane, Slot(0), *ALL_SLOTS.end(), want)?);
        }
        let witnessed = std::iter::successors(self.last_witnessed(*ALL_SLOTS.end()), |slot| {
            self.last_witnessed(Slot(slot.0.checked_sub(1)?))
        });
        let mut witnessed = Vec::from_iter(witnessed.take(KEPT_WITNESSES));
        witnessed.reverse();
        let state = self.shared.state.lock();
        let (led, instructions) = (state.led.clone(), (*state.instructions).clone());
        drop(state);
        Ok(Recovered {
            roots: self.cut().into_iter().flatten().collect(),
            starts: self.starts(),
            recently_rooted: latest.iter().map(|link| link.info).collect(),
            blocks: self.forks(),
            proofs: self.proofs(),
            witnessed,
            dropped: self.dropped_since(Slot(0)),
            led,
            instructions,
            kept_from: self.kept_from(),
            epochs: self.epochs(),
            epochs_kept_from: self.epochs_kept_from(),
            ..Recovered::default()
        })
    }
}

impl StoreReader for Reader {
    fn set(&mut self, slot: Slot, id: SetId) -> Option<Set> {
        self.read_set(slot, id)
    }

    fn header(&mut self, slot: Slot, id: SetId) -> Option<SignedHeader> {
        let loose = self.shared.loose.lock().get(&(slot, id)).map(|set| set.stored);
        Some(loose.or_else(|| Some(self.claimed_sets(slot, id).next()?.1))?.header)
    }

    fn blocks(&mut self, slot: Slot) -> Vec<BlockId> {
        self.blocks_at(slot).unwrap_or_default().iter().map(|info| info.block.id).collect()
    }

    fn rooted_signer(&mut self, slot: Slot) -> RootedSigner {
        Ok(self.rooted(slot).or(Err(Unreadable))?.map(|info| info.signer))
    }

    fn noted_leader(&mut self, slot: Slot) -> Option<PublicKey> {
        PublicKey::decode(&self.value(Table::Notes.key(slot, [0; 32])).ok()??)
    }

    fn witnesses(&mut self, slot: Slot) -> Vec<Witness> {
        self.try_witnesses(slot).unwrap_or_default()
    }

    fn try_witnesses(&mut self, slot: Slot) -> Result<Vec<Witness>, Unreadable> {
        let entries = self.shared.entries(Table::Evidence.keys(slot..=slot), Want::ALL);
        let kept = entries.map_err(|_| Unreadable)?.into_iter();
        let kept = kept.filter(|_| !self.has_forgotten(slot));
        Ok(kept.filter_map(|(_, bytes)| Witness::from_bytes(&bytes).ok()).collect())
    }

    fn last_witnessed(&mut self, mut until: Slot) -> Option<Slot> {
        let first = self.kept_from().into_iter().min().unwrap_or_default();
        loop {
            let entries = self.shared.entries(Table::Evidence.keys(first..=until), Want::Last(1));
            let slot = entries.ok()?.pop()?.0.slot;
            if !self.has_forgotten(slot) {
                return Some(slot);
            }
            until = Slot(slot.0.checked_sub(1)?);
        }
    }

    fn is_forgotten(&mut self, slot: Slot) -> bool {
        self.has_forgotten(slot)
    }

    fn starts(&mut self) -> Vec<BlockInfo> {
        self.lanes().iter().filter_map(|lane| self.start(lane)).collect()
    }

    fn proof_against(&mut self, slot: Slot, signer: PublicKey) -> Option<EquivocationProof> {
        self.read_proof(slot, signer).ok()?
    }
}
