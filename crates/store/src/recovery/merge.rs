//! Applying records that come from several sources, although others on which they rest may have been lost.
//!
//! A record adds to what is known. One that is repeated changes nothing, and none lowers the floor or the term, or
//! takes back a signed slot.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kestrel_protocol::Instructions;
use kestrel_shred::{BlockRef, Lane, Slot};

use crate::error::Result;
use crate::format::entry::{Entry, Table};
use crate::format::epoch::StoredEpoch;
use crate::format::forgotten::{Forgotten, KeptFrom};
use crate::format::record::{Ends, Fork, Link, Record};
use crate::format::segment::{Extent, Position};
use crate::read::reader::Reader;
use crate::state::State;

pub struct Merger {
    reader: Reader,
    /// The roots that a gap parts from their chains, but for those that a child among them stands for.
    parted: BTreeSet<BlockRef>,
    /// The latest of them that is held, in each lane.
    stranded: BTreeMap<Lane, Stranded>,
    /// The pages of each epoch that is gone from them. It is lost unless it is replaced or forgotten later.
    absent_epochs: BTreeMap<Slot, Extent>,
}

/// The two ends of a row of forks. A walk steps from one to the other, so that no root costs the whole row.
#[derive(Clone, Copy)]
struct Stranded {
    root: BlockRef,
    earliest: BlockRef,
}

impl Merger {
    pub fn new(reader: Reader) -> Self {
        let (parted, stranded, absent_epochs) = Default::default();
        Self { reader, parted, stranded, absent_epochs }
    }

    /// The blocks that were rooted, and that the chains do not reach.
    pub fn parted_roots(&self) -> &BTreeSet<BlockRef> {
        &self.parted
    }

    /// The pages that lack an epoch which is still needed.
    pub fn lacking_epochs(&self) -> Vec<Extent> {
        self.absent_epochs.range(self.reader.epochs_kept_from()..).map(|(_, &it)| it).collect()
    }

    /// Applies a record of the frame at `frame`.
    pub fn apply(&mut self, frame: Position, record: Record) -> Result<()> {
        let shared = self.reader.shared.clone();
        let record = match record {
            Record::Mended(it) if self.reader.link(it.info.block)?.is_none() => Record::Block(it),
            // It was fetched again, while the segment that had it was away.
            Record::Block(it) if self.reader.is_rooted(it.info.block)? => Record::Mended(it),
            Record::Fork(it) if self.reader.link(it.link.info.block)?.is_some() => return Ok(()),
            // It was adopted while the segment that had the better one was away.
            Record::Entry(key, proof)
                if key.table == Table::Proofs
                    && self.reader.value(key)?.is_some_and(|it| key.table.prefers(&it, &proof)) =>
            {
                return Ok(());
            }
            Record::Start(block) => return self.start(block),
            Record::Forgotten(forgotten) => return self.forget(forgotten),
            record => record,
        };
        let state = &mut *shared.state.lock();
        match record {
            Record::Root(block) => _ = self.root(state, block),
            Record::Extend(first) => extend(state, first.slot),
            Record::Fork(ref fork) => {
                fork.extents.iter().for_each(|pages| _ = state.unclaimed.remove(pages));
                state.apply(frame, record);
            }
            Record::Epoch(epoch) => self.epoch(state, frame, epoch),
            Record::Led(slots) => state.led.include(&slots, state.latest_root().map(|it| it.slot)),
            Record::Instructions(later) => {
                if later.starts != state.instructions.starts {
                    self.stranded.values_mut().for_each(|it| it.earliest = it.root);
                }
                state.instructions = with_limits_of(&later, &state.instructions);
            }
            // The recovery finds out for itself what is sealed, and what is still lost.
            Record::Seal(_) | Record::Lost(_) => {}
            record => state.apply(frame, record),
        }
        Ok(())
    }

    /// Applies a record that is in no frame.
    pub fn add(&mut self, record: Record) -> Result<()> {
        self.apply(Position::default(), record)
    }

    /// Adds blocks that are known to have been rooted. They are in order.
    pub fn add_rooted(&mut self, links: Vec<Link>) -> Result<()> {
        for &link in &links {
            self.add(Record::Fork(Fork { link, extents: vec![], sets: vec![] }))?;
        }
        let blocks = || links.iter().map(|link| link.info.block);
        let stranded = self.stranded.values().map(|it| it.root);
        let mut roots = Vec::from_iter(blocks().chain(stranded));
        roots.sort();
        // The row is walked again only if these blocks lie within it.
        let lanes = self.reader.lanes();
        let first_in = |lane| blocks().find(|it| lanes.lane_of(it.slot) == lane);
        self.stranded.retain(|&lane, row| first_in(lane).is_none_or(|first| row.root < first));
        let records = roots.into_iter().map(Record::Root).chain(blocks().map(Record::Extend));
        records.into_iter().try_for_each(|record| self.add(record))
    }

    /// Adds an entry, unless the index has one with its key that says as much. Returns whether it did.
    pub fn add_entry(&mut self, (key, value): Entry) -> Result<bool> {
        match self.reader.value(key)? {
            Some(held) if !key.table.prefers(&value, &held) => Ok(false),
            _ => self.add(Record::Entry(key, value)).map(|()| true),
        }
    }

    /// Adds what another copy of the folder was told, or has signed. Its blocks are in other segments.
    pub fn add_foreign(&mut self, record: Record) -> Result<()> {
        let mut state = self.reader.shared.state.lock();
        let is_wanted = match &record {
            Record::Instructions(other) => {
                // A term may name no validator, and the copy may be another's.
                let floor =
                    Instructions { signing_floor: other.signing_floor, ..Instructions::default() };
                state.instructions = with_limits_of(&state.instructions, &floor);
                false
            }
            Record::Epoch(epoch) => fits(&state, epoch),
            record => matches!(record, Record::Lead(_) | Record::Led(_)),
        };
        drop(state);
        match record {
            Record::Epoch(mut epoch) if is_wanted => {
                epoch.pages.len = 0;
                self.add(Record::Epoch(epoch))
            }
            record if is_wanted => self.add(record),
            _ => Ok(()),
        }
    }

    /// Roots every held block that is known to be final, and that no gap parts from its chain any longer.
    pub fn join_chains(&mut self) {
        let shared = self.reader.shared.clone();
        let state = &mut *shared.state.lock();
        self.stranded.clear();
        std::mem::take(&mut self.parted).into_iter().for_each(|it| _ = self.root(state, it));
        state.ends.lanes().iter().for_each(|lane| extend(state, Slot(lane.0.into())));
    }

    /// Begins each chain that has a gap after that gap, and has the node fill in to where it began. Its earlier blocks
    /// stay as forks meanwhile. Returns whether any had a gap.
    pub fn begin_after_gaps(&mut self) -> Result<bool> {
        let (shared, mut has_gap) = (self.reader.shared.clone(), false);
        for (lane, row) in self.stranded.clone() {
            let mut state = shared.state.lock();
            let (ends, lanes) = (state.ends[lane], state.ends.lanes());
            if ends.root >= Some(row.root) {
                continue;
            }
            let told = state.instructions.starts.iter().find(|it| lanes.lane_of(it.slot) == lane);
            let first =
                ends.start.map(|it| it.block).or(told.copied().filter(|_| ends.root.is_none()));
            let first = lanes.slot_of(first.map_or(Slot(0), |it| it.slot));
            let Instructions { fill_from, lost_from, .. } = Arc::make_mut(&mut state.instructions);
            *fill_from = Some(fill_from.map_or(first, |it| it.min(first)));
            let earlier = lost_from.extract_if(.., |it| lanes.lane_of(*it) == lane);
            let first = earlier.fold(lanes.place(first, lane), Slot::min);
            lost_from.push(first);
            drop(state);
            self.start(row.earliest)?;
            has_gap = true;
        }
        self.join_chains();
        Ok(has_gap)
    }

    fn epoch(&mut self, state: &mut State, frame: Position, epoch: StoredEpoch) {
        if epoch.spec.is_none() {
            self.absent_epochs.insert(epoch.first_slot, epoch.pages);
            return;
        }
        let is_repeated = epoch.pages.len == 0;
        if !is_repeated {
            self.absent_epochs.remove(&epoch.first_slot);
        }
        // Replacing an epoch with itself would free the pages that have it.
        if !is_repeated
            || state.epochs.get(&epoch.first_slot).is_none_or(|it| it.spec != epoch.spec)
        {
            state.apply(frame, Record::Epoch(epoch));
        }
    }

    /// Roots the forks that lead from the root, or from the start that the node was told, to `block`, if all are
    /// held. If not, they stay forks, and the node roots them again once it has fetched the rest.
    fn root(&mut self, state: &mut State, block: BlockRef) -> bool {
        let lane = state.ends.lanes().lane_of(block.slot);
        let known = self.stranded.get(&lane).copied();
        match walk(state, block, known).and_then(|_| walk(state, block, None)) {
            Ok(path) => {
                path.iter()
                    .rev()
                    .for_each(|&it| state.apply(Position::default(), Record::Root(it)));
                if let Some(row) = self.stranded.get_mut(&lane).filter(|it| it.earliest <= block) {
                    row.earliest = row.root;
                }
                true
            }
            Err(earliest) => {
                if state.ends[lane].root.is_none_or(|root| root.slot < block.slot) {
                    let parent = state.forks.get(&block).and_then(|it| it.link.info.parent);
                    parent.iter().for_each(|it| _ = self.parted.remove(it));
                    self.parted.insert(block);
                }
                let earliest = earliest.filter(|_| known.is_none_or(|it| it.root <= block));
                self.stranded
                    .extend(earliest.map(|earliest| (lane, Stranded { root: block, earliest })));
                false
            }
        }
    }

    /// A chain that does not reach its first kept block begins there. That block reads as damaged until its record comes.
    fn forget(&mut self, forgotten: Forgotten) -> Result<()> {
        let (shared, mut has_begun) = (self.reader.shared.clone(), false);
        let mut state = shared.state.lock();
        for &KeptFrom { slot, first } in forgotten.lanes.iter().flatten() {
            let block = first.block;
            if slot > state.forgotten.kept_from(block.slot)
                && state.ends[block.slot].root.is_none_or(|root| root.slot < block.slot)
            {
                let link = Link { info: first, frame: Position::first_of(0) };
                let fork = Fork { link, extents: vec![], sets: vec![] };
                let stand_in = (!state.forks.contains_key(&block)).then_some(Record::Fork(fork));
                state.ends[block.slot] = Ends::default();
                let records = stand_in.into_iter().chain([Record::Start(block)]);
                records.for_each(|record| state.apply(Position::default(), record));
                has_begun = true;
            }
        }
        state.apply(Position::default(), Record::Forgotten(forgotten));
        drop(state);
        if has_begun {
            self.join_chains();
        }
        Ok(())
    }

    /// A node whose first blocks were lost may have begun its chain again. If those have come back, they are forks
    /// until the blocks between are fetched.
    fn start(&mut self, block: BlockRef) -> Result<()> {
        let (shared, lanes) = (self.reader.shared.clone(), self.reader.lanes());
        let mut state = shared.state.lock();
        let root = state.ends[block.slot].root;
        if root.is_some_and(|root| block.slot <= root.slot)
            || !state.forks.contains_key(&block)
            || root.is_some() && self.root(&mut state, block)
        {
            return Ok(());
        }
        drop(state);
        let lane = lanes.lane_of(block.slot);
        let earlier = self.reader.links_from(Slot(lane.0.into()), usize::MAX)?;
        let mut state = shared.state.lock();
        state.ends[lane] = Ends::default();
        let forks = earlier.into_iter().map(|link| Fork { link, extents: vec![], sets: vec![] });
        for record in forks.map(Record::Fork).chain([Record::Start(block)]) {
            state.apply(Position::default(), record);
        }
        self.stranded.entry(lane).and_modify(|row| row.earliest = row.root);
        Ok(())
    }
}

/// Begins the chain of this slot's lane with its held ancestors, back to that slot.
fn extend(state: &mut State, first: Slot) {
    while let Some(parent) = state.ends[first].start.and_then(|it| it.parent)
        && parent.slot >= first
        && state.forks.contains_key(&parent)
    {
        state.apply(Position::default(), Record::Extend(parent));
    }
}

/// The forks from `block` back to the chain, but for those that `row` skips; or else the earliest that is held.
fn walk(
    state: &State,
    block: BlockRef,
    row: Option<Stranded>,
) -> Result<Vec<BlockRef>, Option<BlockRef>> {
    let root = state.ends[block.slot].root;
    let (mut path, mut next) = (Vec::new(), Some(block));
    while next != root {
        next = row.filter(|row| Some(row.root) == next).map(|row| row.earliest).or(next);
        let info = next.and_then(|it| state.forks.get(&it)).ok_or(path.last().copied())?.link.info;
        path.push(info.block);
        let is_start = root.is_none() && state.instructions.starts.contains(&info.block);
        next = info.parent.filter(|_| !is_start);
    }
    Ok(path)
}

/// These instructions, with the higher floor and the later term of the two.
fn with_limits_of(instructions: &Instructions, other: &Instructions) -> Arc<Instructions> {
    let signing_floor = instructions.signing_floor.max(other.signing_floor);
    let term = other.term.into_iter().chain(instructions.term).max_by_key(|term| term.number);
    let has_seen_takeover = instructions.has_seen_takeover || other.has_seen_takeover;
    let is_own = term == instructions.term && (term.is_some() || instructions.has_seen_takeover);
    let term_of = if is_own { instructions.term_of } else { other.term_of };
    Arc::new(Instructions {
        signing_floor,
        term,
        has_seen_takeover,
        term_of,
        ..instructions.clone()
    })
}

/// Whether an epoch governs only slots that no held one does, or is a held one with a later end.
fn fits(state: &State, epoch: &StoredEpoch) -> bool {
    let Some(new) = epoch.spec.as_deref() else { return false };
    let held = state.epochs.range(..=new.last_slot).next_back();
    new.first_slot >= state.epochs_kept_from
        && held.and_then(|(_, it)| it.spec.as_deref()).is_none_or(|held| {
            let mut longer = held.clone();
            longer.last_slot = new.last_slot;
            held.last_slot < new.first_slot || held.last_slot < new.last_slot && longer == *new
        })
}
