//! Copying the blocks that only another copy of the folder has moved to the archive.
//!
//! A restored backup parts from the original with its first write, and gives the numbers of the original's later
//! segments to its own. So those cannot join its log. Their blocks are written to it anew, as if a peer had sent them.
//! A final block of which only the record is left is rooted without its bytes, as in a lost segment of the folder's own.
//! Every write may be repeated, so the next recovery finishes an import that was interrupted.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_protocol::Write;
use kestrel_shred::{BlockInfo, BlockRef, CodedSet, Set, Slot};

use crate::archive::archiver::Archiver;
use crate::archive::object::ObjectId;
use crate::error::{Error, Result};
use crate::format::record::{Fork, Link, Record, StoredSet};
use crate::format::segment::{Position, Source};
use crate::read::reader::Reader;
use crate::read::replay::Frames;
use crate::recovery::lineage::Objects;
use crate::recovery::sources::{self, Local};
use crate::write::store::Store;

/// The blocks that share a commit have about this size, and each counts for at least the second.
const BATCH_BYTES: u32 = 512 << 10;
const LEAST_BYTES: u32 = 1 << 10;

/// Each time that a full disk refuses a block, half of the segments move. After so many, the block will never fit.
const MOST_REFUSALS: u32 = 8;

/// What other copies have recorded of blocks.
#[derive(Default)]
pub struct Offer {
    /// Each block, and the frames that claim it.
    blocks: BTreeMap<BlockRef, Vec<(ObjectId, Link)>>,
    /// The blocks that a recovery of another copy has restated. The frames that claimed them may be lost.
    restated: BTreeMap<BlockRef, BlockInfo>,
    /// The rooted blocks, and whether each has begun a chain.
    rooted: BTreeMap<BlockRef, bool>,
    dropped: BTreeSet<BlockRef>,
}

impl Offer {
    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    /// Notes a record of the frame at `frame` of an object.
    pub fn note(&mut self, object: ObjectId, frame: Position, record: &Record) {
        match *record {
            Record::Block(ref it) | Record::Mended(ref it) => {
                self.dropped.remove(&it.info.block);
                let claims = self.blocks.entry(it.info.block).or_default();
                claims.reserve_exact(1);
                claims.push((object, Link { info: it.info, frame }));
            }
            Record::Root(block) | Record::Start(block) | Record::Extend(block) => {
                self.note_root(block, !matches!(record, Record::Root(_)))
            }
            Record::Fork(Fork { link, .. }) => _ = self.restated.insert(link.info.block, link.info),
            Record::Dropped(_, what) => self.dropped.extend(what.block()),
            _ => {}
        }
    }

    /// Notes that a block is final.
    pub fn note_root(&mut self, block: BlockRef, has_begun_chain: bool) {
        self.blocks.entry(block).or_default();
        *self.rooted.entry(block).or_default() |= has_begun_chain;
    }

    fn info(&self, block: BlockRef) -> Option<BlockInfo> {
        let claim = self.blocks.get(&block).and_then(|claims| claims.first());
        claim.map(|it| it.1.info).or(self.restated.get(&block).copied())
    }

    /// Gives the store each block that fits its chain, and of which it has no sound copy.
    pub fn import(mut self, store: &mut Store, objects: &Objects, limit: u64) -> Result<()> {
        let archiver = store.archive_to(objects.link.archive.clone(), limit);
        let reader = store.reader();
        self.dropped.extend(reader.dropped_since(Slot(0)).iter().filter_map(|it| it.block()));
        self.note_ancestors(&reader)?;
        let (writes, roots) = Default::default();
        let mut import = Import { store, reader, archiver, objects, writes, roots, bytes: 0 };
        for step in [Self::continue_chains, Self::fill_in, Self::hold_early_blocks] {
            step(&self, &mut import)?;
            import.commit()?;
        }
        Ok(())
    }

    /// The ancestors of a root are final too, although the records that said so may be lost.
    fn note_ancestors(&mut self, reader: &Reader) -> Result<()> {
        let ends = reader.shared.state.lock().ends.clone();
        let mut next = self.rooted.keys().next_back().copied();
        while let Some(block) = next {
            if !ends[block.slot].spans(block.slot) {
                let held = reader.link(block)?.map(|it| it.info);
                let parent = self.info(block).or(held).and_then(|it| it.parent);
                parent.into_iter().for_each(|it| self.note_root(it, false));
            }
            next = self.rooted.range(..block).next_back().map(|(&it, _)| it);
        }
        Ok(())
    }

    fn continue_chains(&self, import: &mut Import) -> Result<()> {
        let ends = import.reader.shared.state.lock().ends.clone();
        let mut off_chain = BTreeSet::new();
        for (&block, claims) in &self.blocks {
            let ends = ends[block.slot];
            let leaves_chain = |&(_, Link { info, .. }): &(ObjectId, Link)| {
                ends.rules_out(info) || info.parent.is_some_and(|it| off_chain.contains(&it))
            };
            let is_wanted = match import.reader.link(block)? {
                Some(held) => !claims.is_empty() && !sources::is_readable(&import.reader, held)?,
                None if ends.starts_after(block.slot) => continue,
                None if claims.iter().any(leaves_chain) => {
                    off_chain.insert(block);
                    continue;
                }
                None => self.rooted.contains_key(&block) || !self.dropped.contains(&block),
            };
            let is_lost = is_wanted && !import.copy(claims)?;
            if let Some(&may_start) = self.rooted.get(&block).filter(|_| Some(block) > ends.root) {
                if let Some(info) = self.info(block).filter(|_| is_lost) {
                    import.hold_if_it_continues_chain(info, may_start)?;
                }
                import.roots.push(if may_start { Write::Start } else { Write::Root }(vec![block]));
            }
        }
        Ok(())
    }

    /// Extends backwards the chains of a node that joined late.
    fn fill_in(&self, import: &mut Import) -> Result<()> {
        for lane in import.reader.lanes().iter() {
            let mut next = import.reader.start(lane).and_then(|it| it.parent);
            while let Some(block) = next {
                let claims = self.blocks.get(&block).map_or(&[][..], Vec::as_slice);
                next = match import.reader.link(block)? {
                    Some(held) => {
                        import.writes.push(Write::Extend(block));
                        held.info.parent
                    }
                    None if import.copy(claims)? => claims[0].1.info.parent,
                    None => match self.info(block) {
                        Some(info) => import.hold_without_bytes(info).map(|()| Some(block))?,
                        None => None,
                    },
                };
            }
        }
        Ok(())
    }

    /// Copies the final blocks that a gap parts from the start of their chain. A node keeps them until it has filled in that far.
    fn hold_early_blocks(&self, import: &mut Import) -> Result<()> {
        let ends = import.reader.shared.state.lock().ends.clone();
        for &block in self.rooted.keys().filter(|it| ends[it.slot].starts_after(it.slot)) {
            if import.reader.link(block)?.is_none() {
                import.copy(&self.blocks[&block])?;
            }
        }
        Ok(())
    }
}

struct Import<'a> {
    store: &'a mut Store,
    reader: Reader,
    archiver: Archiver,
    objects: &'a Objects,
    /// The next batch. Its roots come last, since each would otherwise wait for a commit of its block.
    writes: Vec<Write>,
    roots: Vec<Write>,
    bytes: u32,
}

impl Import<'_> {
    /// Writes a block, and returns whether any of its claims leads to a sound copy.
    fn copy(&mut self, claims: &[(ObjectId, Link)]) -> Result<bool> {
        let mut copies = claims.iter().map(|&(object, link)| self.read_block(object, link));
        let Some(sets) = copies.find_map(Result::transpose).transpose()? else { return Ok(false) };
        let (info, ids) = (claims[0].1.info, sets.iter().map(|set| set.header().id()).collect());
        self.writes.extend(sets.into_iter().map(Write::Set).chain([Write::Block(info, ids, None)]));
        self.bytes += info.len.max(LEAST_BYTES);
        if self.bytes >= BATCH_BYTES {
            self.commit()?;
        }
        Ok(true)
    }

    /// Beyond a gap no root could follow, and the node might as well fetch the block as mend it.
    fn hold_if_it_continues_chain(&mut self, info: BlockInfo, may_start: bool) -> Result<()> {
        self.commit()?;
        let root = self.reader.shared.state.lock().ends[info.block.slot].root;
        let continues = info.parent == root || may_start && root.is_none();
        if continues && self.reader.link(info.block)?.is_none() {
            self.hold_without_bytes(info)?;
        }
        Ok(())
    }

    /// Enters a block that reads as damaged, since its frame has no manifest of it. The node fetches it again.
    fn hold_without_bytes(&mut self, info: BlockInfo) -> Result<()> {
        self.commit()?;
        let frame = Position::first_of(self.reader.shared.head.lock().synced.segment);
        let fork = Fork { link: Link { info, frame }, extents: vec![], sets: vec![] };
        self.store.writer.lock().append(vec![Record::Fork(fork)])
    }

    fn commit(&mut self) -> Result<()> {
        self.writes.append(&mut self.roots);
        self.bytes = 0;
        let mut refusals = 0;
        while let Some((place, error)) = self.first_failure() {
            let last_saved =
                self.writes[..place].iter().rposition(|it| matches!(it, Write::Block(..)));
            refusals = if last_saved.is_some() { 1 } else { refusals + 1 };
            if !error.is_full_disk() {
                return Err(error);
            }
            self.make_room()?;
            if refusals == MOST_REFUSALS {
                return Err(error);
            }
            self.writes.drain(..last_saved.map_or(0, |it| it + 1));
        }
        self.writes.clear();
        self.make_room()
    }

    /// Applies the batch, and returns the place and the error of the first write that fails.
    fn first_failure(&mut self) -> Option<(usize, Error)> {
        let results = self.store.apply(&self.writes).into_iter().enumerate();
        let mut errors = results.filter_map(|(place, result)| Some((place, result.err()?)));
        // After a gap in the chain the blocks stay forks, until the node has fetched the rest.
        errors.find(|(_, error)| !matches!(error, Error::OffChain(_) | Error::NotHeld(_)))
    }

    fn make_room(&self) -> Result<()> {
        while self.archiver.step()? {}
        Ok(())
    }

    fn read_block(&self, object: ObjectId, link: Link) -> Result<Option<Vec<Set>>> {
        let source = self.objects.open(object);
        let mut frames = Frames::new(&self.reader.shared.folder, &source, object.segment);
        frames.at = link.frame;
        for record in frames.next().transpose()?.into_iter().flat_map(|it| it.records) {
            if let Record::Block(manifest) | Record::Mended(manifest) = record
                && manifest.info == link.info
            {
                let runs =
                    manifest.sets.chunk_by(|a, b| a.at.segment == b.at.segment && a.at <= b.at);
                let runs =
                    runs.map(|run| self.read_run(run)).collect::<Result<Option<Vec<_>>>>()?;
                return Ok(runs.map(|runs| runs.concat()));
            }
        }
        Ok(None)
    }

    /// Reads sets of one segment, from whichever version of it has them.
    fn read_run(&self, run: &[StoredSet]) -> Result<Option<Vec<Set>>> {
        let (segment, start) = (run[0].at.segment, run[0].range().start);
        let read = |source: &dyn Source| {
            let bytes = source.read_at(segment, start..run[run.len() - 1].range().end)?;
            let check = |set: &StoredSet| {
                let data = bytes.get((set.range().start - start) as usize..)?;
                let set = set.check(bytes.slice_ref(data.get(..set.header.len as usize)?))?;
                // Whoever can write to the archive can make a checksum fit.
                CodedSet::encode(&set).is_ok().then_some(set)
            };
            Ok(run.iter().map(check).collect())
        };
        let objects = self.objects.listed.get(&segment).into_iter().flatten();
        let moved = objects.map(|&id| read(&self.objects.open(id)));
        let mut reads = [read(&Local(&self.reader.shared.folder))].into_iter().chain(moved);
        reads.find_map(Result::transpose).transpose()
    }
}
