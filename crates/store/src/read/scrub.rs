//! Reading everything back in the background, so that damage is found before a block is needed.

use std::ops::Range;

use kestrel_protocol::BlockInfo;
use kestrel_shred::{PublicKey, Slot};

use crate::error::Error;
use crate::io::files::Files;
use crate::io::page::PAGE;
use crate::read::reader::Reader;

/// Checks every stored block in endless rounds: first the forks, then the rooted chain from the
/// root backwards.
///
/// Damaged blocks are reported through [`Reader::take_damaged`]. Damaged pages of the chain file
/// are rebuilt on the way. Blocks that have moved to the archive are left out. Each step also checks
/// one proof. The files of pruned forks that a backup has brought back are removed.
#[derive(Debug)]
pub struct Scrubber {
    reader: Reader,
    /// The blocks to check next, last first: the forks and the newest rooted blocks, or one page of
    /// the chain.
    queue: Vec<BlockInfo>,
    /// The slots that have a file, and that a block in the queue skips.
    skipped: Vec<Slot>,
    /// The pages of the chain that this round has yet to queue.
    pages_left: Range<i64>,
    /// The slot and the signer of the proof that was checked last.
    proof: (Slot, PublicKey),
}

impl Scrubber {
    /// Starts with the newest blocks, which are the likeliest to be asked for.
    pub fn new(reader: Reader) -> Self {
        Self {
            reader: reader.prompt(),
            queue: Vec::new(),
            skipped: Vec::new(),
            pages_left: 0..0,
            proof: Default::default(),
        }
    }

    /// Checks one block, or removes one file. Returns about how many bytes that read, and never 0, so
    /// that the caller can pace the scrub.
    pub fn step(&mut self) -> u64 {
        self.check_next_proof();
        if self.queue.is_empty() {
            self.refill();
        }
        if let Some(slot) = self.skipped.pop() {
            let index = &self.reader.index;
            // If this fails, the next round tries again.
            let _ = index.remove_skipped(&mut Files::new(index.folder.disk.clone()), slot);
            return PAGE as u64;
        }
        let Some(info) = self.queue.pop() else { return PAGE as u64 };
        // Drop the cached manifest, so that the copy on disk is checked too.
        self.reader.index.lock().uncache(info.block.slot);
        match self.reader.block_sets(info.block) {
            Ok(mut sets) => drop(sets.find(Result::is_err)),
            Err(Error::Archived(block)) => {
                // It may have moved ahead before a restart. Whoever needs it reports it again.
                let may_wait = self.reader.needs_archive_before().is_some();
                self.reader.index.report_unless_archived(block, may_wait);
            }
            Err(_) => {}
        }
        u64::from(info.len) + PAGE as u64
    }

    /// Whether the next step begins a new round.
    pub fn is_between_rounds(&self) -> bool {
        self.queue.is_empty() && self.pages_left.is_empty()
    }

    fn check_next_proof(&mut self) {
        let tables = self.reader.index.lock();
        let earlier = tables.proofs.range(..self.proof).next_back();
        let Some(&(slot, signer)) = earlier.or(tables.proofs.last()) else { return };
        drop(tables);
        self.proof = (slot, signer);
        let _ = self.reader.read_proof(slot, signer);
    }

    fn refill(&mut self) {
        let chain = self.reader.index.chain();
        let (rooted, forks) = if let Some(number) = self.pages_left.next_back() {
            let page = chain.page(&self.reader.index, number);
            if matches!(page, Err(Error::Rebuilding { .. })) {
                self.pages_left = 0..0;
            }
            (page.ok().flatten().unwrap_or_default(), Vec::new())
        } else {
            let (first, recent) = chain.page_numbers().into_inner();
            self.pages_left = first + i64::from(chain.earliest.is_empty())..recent;
            (chain.recent.clone(), self.reader.forks())
        };
        let archived_before = self.reader.archived_before();
        self.skipped = self.files_skipped_by(&rooted, archived_before);
        self.queue = [rooted, forks].concat();
        let queued = self.queue.len();
        self.queue.retain(|info| info.block.slot >= archived_before);
        if self.queue.len() < queued {
            self.pages_left = 0..0;
        }
    }

    /// The slots from `first` on that have a file, and lie between one of the `rooted` blocks and the parent
    /// that it names. That the chain lacks a slot proves nothing, since its index may be damaged.
    fn files_skipped_by(&self, rooted: &[BlockInfo], first: Slot) -> Vec<Slot> {
        let gap = |info: &BlockInfo| {
            info.parent.map_or(first, |parent| parent.slot.next().max(first))..info.block.slot
        };
        let gaps = Vec::from_iter(rooted.iter().map(gap).filter(|gap| !gap.is_empty()));
        let Some((low, high)) = gaps.first().zip(gaps.last()) else { return Vec::new() };
        let mut slots = self.reader.index.folder.slots_in(low.start..high.end).unwrap_or_default();
        slots.retain(|slot| gaps.iter().any(|gap| gap.contains(slot)));
        slots
    }
}
