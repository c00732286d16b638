//! Which segments the kept blocks need.
//!
//! A segment does not say whose sets it has, and a block that was slow to come, or has been mended, may have some in
//! any segment before its record. So each process reads the manifest of every kept block once, which is the *survey*,
//! and hears from the state of those that are claimed later.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kestrel_shred::{Lanes, Slot};

use crate::error::Result;
use crate::format::codec::Codec;
use crate::format::fold::Unfolder;
use crate::format::folder::{Folder, Name};
use crate::format::forgotten::Forgotten;
use crate::format::frame::Found;
use crate::format::record::{Link, Manifest, Record};
use crate::read::lookup::Want;
use crate::read::reader::Reader;

/// How many blocks' manifests one step reads.
pub const BLOCKS_PER_STEP: usize = 1024;

pub struct Pins {
    lanes: Lanes,
    /// For each segment of the folder, the latest slot in each lane of a block that needs it.
    latest: BTreeMap<u32, Vec<Slot>>,
    /// What the survey has yet to read: forks, and the rooted blocks from one slot to another.
    forks: Vec<Link>,
    chain: Option<(Slot, Slot)>,
}

impl Pins {
    pub fn new(reader: &Reader) -> Self {
        let mut state = reader.shared.state.lock();
        state.new_claims = Some(Vec::new());
        Self {
            lanes: state.ends.lanes(),
            latest: BTreeMap::new(),
            forks: state.forks.values().map(|fork| fork.link).collect(),
            chain: state.latest_root().map(|root| (Slot(0), root.slot)),
        }
    }

    /// Until this holds, any segment may be needed.
    pub fn is_surveyed(&self) -> bool {
        self.forks.is_empty() && self.chain.is_none()
    }

    /// Goes on with the survey. After a failure, the next call tries the same blocks, unless they have been
    /// mended or forgotten since.
    pub fn survey(&mut self, reader: &Reader) -> Result<()> {
        if !self.forks.is_empty() {
            let rest = self.forks.len().saturating_sub(BLOCKS_PER_STEP);
            let held = self.forks[rest..].iter().map(|it| reader.link(it.info.block));
            let held = held.filter_map(Result::transpose).collect::<Result<Vec<_>>>()?;
            self.add_blocks(reader, &held)?;
            self.forks.truncate(rest);
        } else if let Some((first, last)) = self.chain {
            let links = reader.links(first, last, Want::First(BLOCKS_PER_STEP))?;
            self.add_blocks(reader, &links)?;
            let reached = links.last().map(|it| it.info.block.slot);
            self.chain = reached.filter(|&it| it < last).map(|it| (it.next(), last));
        }
        Ok(())
    }

    fn add_blocks(&mut self, reader: &Reader, links: &[Link]) -> Result<()> {
        for manifest in manifests(&reader.shared.folder, links)? {
            manifest.segments().for_each(|segment| self.add(segment, manifest.info.block.slot));
        }
        links.iter().for_each(|link| self.add(link.frame.segment, link.info.block.slot));
        Ok(())
    }

    /// Takes the blocks that have been claimed since the last call.
    pub fn add_new_claims(&mut self, reader: &Reader) {
        let claims = reader.shared.state.lock().new_claims.replace(Vec::new());
        claims.into_iter().flatten().for_each(|(segment, slot)| self.add(segment, slot));
    }

    /// Keeps a segment until this slot is forgotten.
    pub fn add(&mut self, segment: u32, slot: Slot) {
        let (lanes, slots) = (self.lanes, self.latest.entry(segment).or_default());
        match slots.iter_mut().find(|it| lanes.lane_of(**it) == lanes.lane_of(slot)) {
            Some(latest) => *latest = slot.max(*latest),
            None => slots.push(slot),
        }
    }

    pub fn has(&self, segment: u32, forgotten: &Forgotten) -> bool {
        self.latest.get(&segment).is_some_and(|it| it.iter().any(|&it| !forgotten.has_slot(it)))
    }

    pub fn remove(&mut self, segment: u32) {
        self.latest.remove(&segment);
    }
}

/// The manifests of these blocks, but for those that are certainly lost. This leaves the cache to the live blocks.
pub fn manifests(folder: &Folder, links: &[Link]) -> Result<Vec<Arc<Manifest>>> {
    let wanted = BTreeSet::from_iter(links.iter().map(|link| (link.frame, link.info.block)));
    let frames = Vec::from_iter(BTreeSet::from_iter(links.iter().map(|link| link.frame)));
    let mut found = Vec::new();
    for frames in frames.chunk_by(|a, b| a.segment == b.segment) {
        let (key, mut unfolder) =
            (folder.key(Name::Segment(frames[0].segment)), Unfolder::default());
        for &frame in frames {
            // One failed read is enough to hide a frame whose other copy is damaged.
            let mut read = || unfolder.read(folder, &key, frame);
            let first = read()?;
            let either = if matches!(first, Found::Frame(..)) { first } else { read()? };
            let Found::Frame(_, records) = either else { continue };
            for record in Record::decode_all(&records).into_iter().flatten() {
                if let Record::Block(it) | Record::Mended(it) = record {
                    found.extend(wanted.contains(&(frame, it.info.block)).then_some(it));
                }
            }
        }
    }
    Ok(found)
}
