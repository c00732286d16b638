//! The contract of [`Write`] and [`StoreReader`], kept in memory, for the protocol's tests and the
//! simulator. It holds shared buffers, not copies, so thousands of nodes can each have one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use kestrel_protocol::{
    BlockInfo, Dropped, EpochDigest, EpochSpec, Instructions, KEPT_WITNESSES, LedSlots, Recovered,
    RootedSigner, StoreReader, Unreadable, Write, WriteFailed,
};
use kestrel_shred::{
    BlockId, BlockRef, EquivocationProof, Lane, Lanes, PerLane, PublicKey, Set, SetId, Shred,
    SignedHeader, Slot, Witness,
};
use rustc_hash::FxHashMap;

/// A store in memory. A test may change its public fields, to imitate damage or an old backup.
#[derive(Clone, Debug, Default)]
pub struct ModelStore {
    /// Every set, whether or not a block has claimed it.
    pub sets: FxHashMap<SetId, Set>,
    /// Every completed block, with its sets in order.
    pub blocks: BTreeMap<BlockRef, (BlockInfo, Vec<SetId>)>,
    /// While this is set, every write that may need space fails, and so does every note.
    pub full: bool,
    /// The same, except that the state can still be saved, as on a disk that overwrites it in place.
    pub saves_only_state: bool,
    /// Whether such a disk still takes sets, as a store does that buffers them until their block is written.
    pub buffers_sets: bool,
    /// While this is set, the store cannot tell who signed a rooted block.
    pub is_chain_unreadable: bool,
    /// Whether reads of witnesses fail.
    pub are_witnesses_unreadable: bool,
    /// Whether a process has started on it.
    pub was_opened: bool,
    /// The sets that were written and have not been claimed since, by slot.
    loose: BTreeMap<Slot, Vec<SetId>>,
    rooted: PerLane<BTreeSet<BlockRef>>,
    /// By lane, the slot before which the history is forgotten; or empty.
    kept_from: Vec<Slot>,
    /// Every proof.
    pub proofs: BTreeMap<(Slot, PublicKey), EquivocationProof>,
    witnesses: BTreeMap<(Slot, SetId), Witness>,
    /// Those of them that a crash would lose, each with the witness that it has replaced.
    unsynced: Vec<((Slot, SetId), Option<Witness>)>,
    notes: BTreeMap<Slot, PublicKey>,
    /// The notes whose writes have failed. They can be read, and are lost with the process.
    unsaved_notes: BTreeMap<Slot, PublicKey>,
    /// What was dropped, oldest first, each with the slot of the root at that moment.
    dropped: VecDeque<(Slot, Dropped)>,
    led: LedSlots,
    instructions: Instructions,
    epochs: Vec<EpochSpec>,
    lost_epochs: Vec<EpochDigest>,
    epochs_kept_from: Slot,
    /// The sets whose checksum would fail.
    damaged: Vec<SetId>,
    /// The blocks that reads have found damaged since the last `take_damaged`.
    found_damaged: Vec<BlockRef>,
    /// The bytes of sets that have been read since the last `take_bytes_read`.
    bytes_read: usize,
}

impl ModelStore {
    /// An empty store for a cluster that has so many lanes. The default has one.
    pub fn with_lanes(lanes: Lanes) -> Self {
        Self { rooted: PerLane::new(lanes, |_| BTreeSet::new()), ..Self::default() }
    }

    /// Applies one write, which is durable at once unless it is a set or a witness.
    pub fn apply(&mut self, write: Write) -> Result<(), WriteFailed> {
        let is_state = matches!(
            write,
            Write::Root(_)
                | Write::Start(_)
                | Write::Extend(_)
                | Write::Lead(_)
                | Write::Instructions(_)
        );
        match write {
            _ if write.kept_slot().is_some_and(|slot| self.has_forgotten(slot)) => {}
            Write::Forget(before) => self.forget(before),
            Write::Drop(entries) => self.drop_all(&entries)?,
            Write::Discard(slot) => self.discard(slot),
            Write::NoteLeader(slot, note) => {
                self.unsaved_notes.insert(slot, note);
                require(!self.full)?;
                self.notes.append(&mut self.unsaved_notes);
            }

            _ if self.full => return Err(WriteFailed::Full),
            Write::Set(set) | Write::BulkSet(set) | Write::FinalSet(set)
                if self.saves_only_state && self.buffers_sets =>
            {
                self.put(set)
            }
            _ if self.saves_only_state && !is_state => return Err(WriteFailed::Full),
            Write::Trial(_) => {}
            Write::Set(set) | Write::BulkSet(set) | Write::FinalSet(set) => self.put(set),
            Write::Block(info, sets, end) => self.claim(info, sets, end)?,
            Write::Root(mut path) | Write::Start(mut path) => {
                path.retain(|block| !self.has_forgotten(block.slot));
                require(path.iter().all(|&block| self.holds(block)))?;
                self.notes.append(&mut self.unsaved_notes);
                path.into_iter().for_each(|block| self.make_rooted(block));
            }
            Write::Extend(block) if self.rooted[block.slot].contains(&block) => {}
            Write::Extend(block) => {
                require(self.holds(block) && self.precedes_chain(block))?;
                self.make_rooted(block);
            }
            Write::Witness(witness) | Write::BulkWitness(witness) => self.keep_witness(witness),
            Write::Sync => self.unsynced.clear(),
            Write::Proof(proof) => _ = self.proofs.insert((proof.slot(), proof.signer()), proof),
            Write::Lead(slot) => self.led.insert(slot, self.root().map(|root| root.slot)),
            Write::Instructions(instructions) => self.instructions = instructions,
            Write::Epoch(spec) => {
                match self.epochs.binary_search_by_key(&spec.first_slot, |it| it.first_slot) {
                    Ok(known) => self.epochs[known] = spec,
                    Err(place) => self.epochs.insert(place, spec),
                }
            }
            Write::ForgetEpochs(slot) => {
                self.epochs_kept_from = self.epochs_kept_from.max(slot);
                self.epochs.retain(|spec| spec.first_slot >= slot);
                self.lost_epochs.retain(|lost| lost.first_slot >= slot);
            }
        }
        Ok(())
    }

    fn forget(&mut self, before: Slot) {
        let cut = self.cut().into_iter().map(|root| root.map_or(Slot(0), |it| it.slot.min(before)));
        let old = self.kept_from.iter().copied().chain(std::iter::repeat(Slot(0)));
        let kept_from = Vec::from_iter(cut.zip(old).map(|(new, old)| new.max(old)));
        if kept_from.iter().all(|&slot| slot == Slot(0)) {
            return;
        }
        let is_kept = |slot: Slot| slot >= kept_from[slot.0 as usize % kept_from.len()];
        for (block, (info, _)) in self.blocks.extract_if(.., |it, _| !is_kept(it.slot)) {
            if self.rooted[block.slot].remove(&block) {
                self.unsaved_notes.remove(&block.slot);
                self.notes.insert(block.slot, info.signer);
            }
        }
        self.notes.retain(|&slot, _| is_kept(slot) || self.proofs.keys().any(|it| it.0 == slot));
        self.sets.retain(|_, set| is_kept(set.header().slot));
        self.witnesses.retain(|&(slot, _), _| is_kept(slot));
        self.unsynced.retain(|&((slot, _), _)| is_kept(slot));
        self.kept_from = kept_from;
    }

    fn put(&mut self, set: Set) {
        let id = set.header().id();
        self.damaged.retain(|&damaged| damaged != id);
        self.loose.entry(set.header().slot).or_default().push(id);
        self.sets.insert(id, set);
    }

    fn claim(
        &mut self,
        info: BlockInfo,
        sets: Vec<SetId>,
        end: Option<Shred>,
    ) -> Result<(), WriteFailed> {
        require(sets.iter().all(|id| self.is_sound(id)))?;
        end.into_iter().for_each(|end| self.keep_witness(Witness::Shred(end)));
        self.unsynced.clear();
        let mut loose = self.loose.remove(&info.block.slot).unwrap_or_default();
        loose.retain(|id| !sets.contains(id));
        self.loose.extend((!loose.is_empty()).then_some((info.block.slot, loose)));
        let is_rooted = self.precedes_chain(info.block) || self.is_rooted(info.block);
        self.blocks.insert(info.block, (info, sets));
        if is_rooted {
            self.make_rooted(info.block);
        }
        Ok(())
    }

    fn make_rooted(&mut self, block: BlockRef) {
        self.rooted[block.slot].insert(block);
        let (witnesses, sets) = (self.witnesses(block.slot), &self.blocks[&block].1);
        if witnesses
            .iter()
            .all(|it| sets.get(usize::from(it.header().number)) == Some(&it.header().id()))
        {
            sets.iter().for_each(|&set| _ = self.witnesses.remove(&(block.slot, set)));
        }
    }

    fn drop_all(&mut self, entries: &[Dropped]) -> Result<(), WriteFailed> {
        require(!entries.iter().filter_map(Dropped::block).any(|it| self.is_rooted(it)))?;
        for &entry in entries {
            let root = entry.block().and_then(|block| self.rooted[block.slot].last());
            let root = root.map_or(Slot(0), |root| root.slot);
            self.dropped.retain(|&(_, earlier)| earlier != entry);
            self.dropped.push_back((root, entry));
            self.dropped.drain(..self.dropped.len().saturating_sub(Dropped::KEPT));
            match entry {
                Dropped::Pruned(block) | Dropped::Voided(block) => self.remove(block),
            }
        }
        Ok(())
    }

    fn remove(&mut self, block: BlockRef) {
        let sets = self.blocks.remove(&block).map(|(_, sets)| sets).unwrap_or_default();
        self.release(block.slot, sets);
    }

    fn keep_witness(&mut self, witness: Witness) {
        let key = (witness.header().slot, witness.header().id());
        if self.witnesses.get(&key).is_none_or(|held| held.shred().is_none()) {
            self.unsynced.push((key, self.witnesses.insert(key, witness)));
        }
    }

    fn discard(&mut self, slot: Slot) {
        let sets = self.loose.remove(&slot);
        self.release(slot, sets.unwrap_or_default());
    }

    /// Drops each of a slot's `sets` that is not part of a completed block.
    fn release(&mut self, slot: Slot, sets: Vec<SetId>) {
        for id in sets {
            if !self.blocks_at(slot).any(|(_, claimed)| claimed.contains(&id)) {
                self.sets.remove(&id);
            }
        }
    }

    fn blocks_at(&self, slot: Slot) -> impl Iterator<Item = &(BlockInfo, Vec<SetId>)> {
        let from_slot = self.blocks.range(BlockRef { slot, id: BlockId([0; 32]) }..);
        from_slot.take_while(move |(block, _)| block.slot == slot).map(|(_, held)| held)
    }

    fn is_sound(&self, set: &SetId) -> bool {
        self.sets.contains_key(set) && !self.damaged.contains(set)
    }

    fn start(&self, lane: Lane) -> Option<BlockInfo> {
        Some(self.blocks.get(self.rooted[lane].first()?)?.0).filter(|first| first.parent.is_some())
    }

    fn precedes_chain(&self, block: BlockRef) -> bool {
        self.start(self.lanes().lane_of(block.slot))
            .is_some_and(|start| start.parent == Some(block))
    }
}

/// What the store holds. None of these counts as a read by the node.
impl ModelStore {
    /// How many lanes it was made for.
    pub fn lanes(&self) -> Lanes {
        self.rooted.lanes()
    }

    /// The latest rooted block of any lane.
    pub fn root(&self) -> Option<BlockRef> {
        self.rooted.values().filter_map(BTreeSet::last).max().copied()
    }

    /// The end of each lane's rooted chain.
    pub fn cut(&self) -> Vec<Option<BlockRef>> {
        self.rooted.values().map(|chain| chain.last().copied()).collect()
    }

    /// The rooted blocks of all lanes, oldest first.
    pub fn chain(&self) -> Vec<BlockRef> {
        let mut chain = Vec::from_iter(self.rooted.values().flatten().copied());
        chain.sort();
        chain
    }

    /// Whether the blocks of this slot are forgotten.
    pub fn has_forgotten(&self, slot: Slot) -> bool {
        self.kept_from.get(usize::from(self.lanes().lane_of(slot).0)).is_some_and(|&it| slot < it)
    }

    /// Whether the block is on the rooted chain.
    pub fn is_rooted(&self, block: BlockRef) -> bool {
        self.rooted[block.slot].contains(&block)
    }

    /// Whether the block is stored, damaged or not.
    pub fn holds(&self, block: BlockRef) -> bool {
        self.blocks.contains_key(&block)
    }

    /// A block's bytes, or `None` if the block is absent or damaged.
    pub fn read(&self, block: BlockRef) -> Option<Vec<u8>> {
        Some(Vec::from_iter(self.parts(block)?.iter().map(|part| &part[..])).concat())
    }

    fn parts(&self, block: BlockRef) -> Option<Vec<&Bytes>> {
        let sets = self.blocks.get(&block)?.1.iter();
        sets.map(|id| self.is_sound(id).then(|| self.sets[id].data())).collect()
    }

    /// A proof for `slot`, against any key.
    pub fn proof(&self, slot: Slot) -> Option<EquivocationProof> {
        let from_slot = self.proofs.range((slot, PublicKey::default())..);
        from_slot.map(|(_, proof)| proof).next().filter(|proof| proof.slot() == slot).cloned()
    }

    /// What was dropped and is replayed from `root`, oldest first, unless it is held again.
    pub fn dropped_since(&self, root: Slot) -> Vec<Dropped> {
        let is_held = |entry: &Dropped| match *entry {
            Dropped::Pruned(block) | Dropped::Voided(block) => self.holds(block),
        };
        let since =
            self.dropped.iter().filter(|(at, it)| it.is_replayed(*at, root)).map(|&(_, it)| it);
        since.filter(|entry| !is_held(entry)).collect()
    }

    /// What a new process would find in the store.
    pub fn recovered(&self) -> Recovered {
        let infos = self.blocks.values().map(|&(info, ..)| info);
        let (mut rooted, blocks): (Vec<_>, Vec<_>) =
            infos.partition(|info| self.is_rooted(info.block));
        let lane_of = |info: &BlockInfo| self.lanes().lane_of(info.block.slot);
        rooted.sort_by_key(lane_of);
        let chains = rooted.chunk_by(|a, b| lane_of(a) == lane_of(b));
        let latest = chains
            .flat_map(|it| it.rchunks(Recovered::recently_rooted_per_lane(self.lanes())).next());
        let mut witnessed =
            Vec::from_iter(BTreeSet::from_iter(self.witnesses.keys().map(|it| it.0)));
        witnessed.drain(..witnessed.len().saturating_sub(KEPT_WITNESSES));
        Recovered {
            roots: self.cut().into_iter().flatten().collect(),
            starts: self.lanes().iter().filter_map(|lane| self.start(lane)).collect(),
            recently_rooted: latest.flatten().copied().collect(),
            blocks,
            proofs: self.proofs.keys().copied().collect(),
            witnessed,
            dropped: self.dropped_since(Slot(0)),
            led: self.led.clone(),
            instructions: self.instructions.clone(),
            kept_from: self.kept_from.clone(),
            epochs: self.epochs.clone(),
            lost_epochs: self.lost_epochs.clone(),
            epochs_kept_from: self.epochs_kept_from,
        }
    }
}

/// Faults, and the reads by which a node finds them.
impl ModelStore {
    /// Drops what does not survive a crash, and returns what a new process finds.
    pub fn reopen(&mut self) -> Recovered {
        while let Some((slot, sets)) = self.loose.pop_first() {
            self.release(slot, sets);
        }
        self.found_damaged.clear();
        self.lose_unsaved();
        self.recovered()
    }

    /// Drops the notes and the witnesses that only the process had.
    pub fn lose_unsaved(&mut self) {
        self.unsaved_notes.clear();
        while let Some((key, replaced)) = self.unsynced.pop() {
            self.witnesses.remove(&key);
            self.witnesses.extend(replaced.map(|it| (key, it)));
        }
    }

    /// Deletes the epochs' files, and keeps the list that names them.
    pub fn lose_epochs(&mut self) {
        self.lost_epochs = self.epochs.drain(..).map(|spec| spec.digest()).collect();
    }

    /// Makes a set fail its checksum, until it is written again.
    pub fn damage(&mut self, set: SetId) {
        self.damaged.push(set);
    }

    /// Reads a block's bytes, set by set, as a node does: a damaged block is reported.
    pub fn read_sets(&mut self, block: BlockRef) -> Option<Vec<&Bytes>> {
        if !self.blocks.get(&block)?.1.iter().all(|id| self.is_sound(id)) {
            self.found_damaged.push(block);
        }
        self.parts(block)
    }

    /// Whether [`take_damaged`](Self::take_damaged) has anything to give.
    pub fn has_found_damage(&self) -> bool {
        !self.found_damaged.is_empty()
    }

    /// The blocks that reads have found damaged since the last call.
    pub fn take_damaged(&mut self) -> Vec<BlockRef> {
        std::mem::take(&mut self.found_damaged)
    }

    /// The bytes that [`StoreReader::set`] has read since the last call.
    pub fn take_bytes_read(&mut self) -> usize {
        std::mem::take(&mut self.bytes_read)
    }
}

impl StoreReader for ModelStore {
    fn set(&mut self, slot: Slot, id: SetId) -> Option<Set> {
        let set = self.sets.get(&id).filter(|set| set.header().slot == slot)?;
        self.bytes_read += set.data().len();
        if self.is_sound(&id) {
            return Some(set.clone());
        }
        let owners = self.blocks_at(slot).filter(|(_, sets)| sets.contains(&id));
        let owners = Vec::from_iter(owners.map(|(info, ..)| info.block));
        self.found_damaged.extend(owners);
        None
    }

    fn header(&mut self, slot: Slot, id: SetId) -> Option<SignedHeader> {
        self.sets.get(&id).map(|set| *set.header()).filter(|header| header.slot == slot)
    }

    fn blocks(&mut self, slot: Slot) -> Vec<BlockId> {
        self.blocks_at(slot).map(|(info, ..)| info.block.id).collect()
    }

    fn rooted_signer(&mut self, slot: Slot) -> RootedSigner {
        let rooted = self.blocks_at(slot).find(|(info, ..)| self.is_rooted(info.block));
        if self.is_chain_unreadable { Err(Unreadable) } else { Ok(rooted.map(|it| it.0.signer)) }
    }

    fn noted_leader(&mut self, slot: Slot) -> Option<PublicKey> {
        self.unsaved_notes.get(&slot).or(self.notes.get(&slot)).copied()
    }

    fn witnesses(&mut self, slot: Slot) -> Vec<Witness> {
        self.try_witnesses(slot).unwrap_or_default()
    }

    fn try_witnesses(&mut self, slot: Slot) -> Result<Vec<Witness>, Unreadable> {
        let from_slot = self.witnesses.range((slot, SetId::default())..);
        let of_slot = from_slot.take_while(|(key, _)| key.0 == slot).map(|(_, it)| it.clone());
        (!self.are_witnesses_unreadable).then(|| of_slot.collect()).ok_or(Unreadable)
    }

    fn last_witnessed(&mut self, until: Slot) -> Option<Slot> {
        self.witnesses.range(..=(until, SetId([u8::MAX; 32]))).next_back().map(|(key, _)| key.0)
    }

    fn is_forgotten(&mut self, slot: Slot) -> bool {
        self.has_forgotten(slot)
    }

    fn starts(&mut self) -> Vec<BlockInfo> {
        self.lanes().iter().filter_map(|lane| self.start(lane)).collect()
    }

    fn proof_against(&mut self, slot: Slot, signer: PublicKey) -> Option<EquivocationProof> {
        self.proofs.get(&(slot, signer)).cloned()
    }
}

fn require(condition: bool) -> Result<(), WriteFailed> {
    condition.then_some(()).ok_or(WriteFailed::Other)
}
