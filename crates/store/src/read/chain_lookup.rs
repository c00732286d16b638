//! Searching the rooted chain by slot.
//!
//! A search steps round the damaged pages of the chain file. It rebuilds only those that lie between
//! the slot and an intact page after it, by following parents back.

use std::iter;
use std::ops::{Bound, Range, RangeBounds};

use kestrel_protocol::BlockInfo;
use kestrel_shred::{BlockRef, Slot};

use crate::error::{Error, Result};
use crate::format::chain::{Chain, PAGE_BLOCKS, encode_page, page_place, read_page};
use crate::io::disk::Access;
use crate::read::index::Index;

/// A prompt search gives way once it has mended this many pages, and the next goes on from there.
const PROMPT_PAGES: usize = 4;

/// How long a search may take over a damaged index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Patience {
    /// It fails with [`Error::Rebuilding`] rather than call the archive, or work for long.
    Prompt,
    /// It takes as long as need be.
    Endless,
}

/// The writer's searches. Each goes on until it ends or needs the archive. In that case the archiver
/// is left to rebuild the page, so that a write that is tried again succeeds.
impl Index {
    pub fn rooted(&self, slot: Slot) -> Result<Option<BlockInfo>> {
        self.link(&self.chain(), slot)
    }

    pub fn is_rooted(&self, block: BlockRef) -> Result<bool> {
        self.is_on(&self.chain(), block)
    }

    /// Whether a held block is certainly off the rooted chain. Only such blocks are ever dropped.
    pub fn is_fork(&self, block: BlockRef) -> bool {
        matches!(self.is_rooted(block), Ok(false))
    }

    pub fn is_on(&self, chain: &Chain, block: BlockRef) -> Result<bool> {
        Ok(self.link(chain, block.slot)?.is_some_and(|info| info.block == block))
    }

    fn link(&self, chain: &Chain, slot: Slot) -> Result<Option<BlockInfo>> {
        loop {
            match chain.range(self, slot..=slot, 1, Patience::Prompt) {
                Err(Error::Rebuilding { needs_archive: false }) => {}
                Err(error @ Error::Rebuilding { .. }) => {
                    self.lock().wanted_link = Some(slot);
                    return Err(error);
                }
                found => return Ok(found?.pop()),
            }
        }
    }
}

impl Chain {
    /// The first `limit` blocks in `slots`, oldest first.
    pub fn range(
        &self,
        index: &Index,
        slots: impl RangeBounds<Slot>,
        limit: usize,
        patience: Patience,
    ) -> Result<Vec<BlockInfo>> {
        let first = match slots.start_bound() {
            Bound::Included(&slot) => slot,
            Bound::Excluded(&slot) => slot.next(),
            Bound::Unbounded => Slot(0),
        };
        let first = first.max(self.start.map_or(first, |start| start.block.slot));
        let (mut found, mut next) = (Vec::new(), Some((*self.page_numbers().start(), first)));
        while let Some((number, slot)) = next.filter(|(_, slot)| slots.contains(slot)) {
            let following = match slot == first {
                true => None,
                false => self.intact_page(index, number)?.map(|page| (number, page)),
            };
            let (number, page) =
                following.map_or_else(|| self.search(index, number, slot, patience), Ok)?;
            found.extend(page.iter().filter(|info| slots.contains(&info.block.slot)));
            let last = page.last().filter(|_| found.len() < limit && number < self.pages as i64);
            next = last.map(|last| (number + 1, last.block.slot.next()));
        }
        found.truncate(limit);
        Ok(found)
    }

    /// The last `limit` blocks, oldest first. There are fewer if a damaged page cannot be rebuilt.
    pub fn latest(&self, index: &Index, limit: usize) -> Vec<BlockInfo> {
        let mut newest_first = Vec::from_iter(self.recent.iter().rev().copied());
        for number in (*self.page_numbers().start()..self.pages as i64).rev() {
            let Some(&child) = newest_first.last().filter(|_| newest_first.len() < limit) else {
                break;
            };
            let rebuilt = || rebuild_page(index, number, child, Slot(0), Patience::Prompt).ok();
            let Some(page) = self.intact_page(index, number).ok().flatten().or_else(rebuilt) else {
                break;
            };
            newest_first.extend(page.into_iter().rev());
        }
        newest_first.into_iter().take(limit).rev().collect()
    }

    /// The blocks of one page, which is rebuilt if it is damaged and the page after it is not. See
    /// [`Self::page_numbers`].
    pub fn page(&self, index: &Index, number: i64) -> Result<Option<Vec<BlockInfo>>> {
        if let Some(page) = self.intact_page(index, number)? {
            return Ok(Some(page));
        }
        let rebuild =
            |later: Vec<_>| rebuild_page(index, number, later[0], Slot(0), Patience::Prompt);
        self.intact_page(index, number + 1)?.map(rebuild).transpose()
    }

    /// The page that holds `slot`, or would if it were rooted, and its number, which is not below
    /// `low`. A page that had to be rebuilt may lack the blocks before `slot`.
    fn search(
        &self,
        index: &Index,
        mut low: i64,
        slot: Slot,
        patience: Patience,
    ) -> Result<(i64, Vec<BlockInfo>)> {
        let (mut high, mut page, mut mended) = (self.pages as i64, self.recent.clone(), 0);
        let may_follow = |first: &&BlockInfo| first.parent.is_some_and(|it| it.slot >= slot);
        while let Some(&child) = page.first().filter(|first| low < high && may_follow(first)) {
            match self.intact_page_among(index, low..high)? {
                Some((number, found)) if found.iter().all(|info| info.block.slot < slot) => {
                    low = number + 1;
                }
                Some(found) => (high, page) = found,
                None if patience == Patience::Prompt && mended == PROMPT_PAGES => {
                    return Err(Error::Rebuilding { needs_archive: false });
                }
                None => {
                    high -= 1;
                    page = rebuild_page(index, high, child, slot, patience)?;
                    // A page that could not be written back is no progress for the next search.
                    mended += usize::from(self.intact_page(index, high)?.is_some());
                }
            }
        }
        if page.first().is_some_and(|first| may_follow(&first)) {
            // No page has that parent, as when the chain's start has been lost. The slot may be rooted all the same.
            return Err(Error::DamagedFile(page_place(&index.folder, high).0));
        }
        Ok((high, page))
    }

    /// An intact page, near the middle of `numbers` if possible. Only a few are tried, ever closer
    /// to each end, and the two ends are among them.
    fn intact_page_among(
        &self,
        index: &Index,
        numbers: Range<i64>,
    ) -> Result<Option<(i64, Vec<BlockInfo>)>> {
        let (first, last) = (numbers.start, numbers.end - 1);
        let halve = |&gap: &i64| (gap > 0).then_some(gap / 2);
        for gap in iter::successors(Some((last - first) / 2), halve) {
            for number in [last - gap, first + gap] {
                if let Some(page) = self.intact_page(index, number)? {
                    return Ok(Some((number, page)));
                }
            }
        }
        Ok(None)
    }

    fn intact_page(&self, index: &Index, number: i64) -> Result<Option<Vec<BlockInfo>>> {
        if number == *self.page_numbers().start() {
            return Ok(Some(self.earliest.clone()));
        } else if number == self.pages as i64 {
            return Ok(Some(self.recent.clone()));
        }
        let rebuilt = index.lock().rebuilt_pages.get(&number).cloned();
        rebuilt.map_or_else(|| read_page(&index.folder, number), |page| Ok(Some(page)))
    }
}

/// Rebuilds a page by following parents back from `child`, the first block after the page. If only
/// a block before `needed_from` cannot be had, the part of the page after that block will do.
fn rebuild_page(
    index: &Index,
    number: i64,
    mut child: BlockInfo,
    needed_from: Slot,
    patience: Patience,
) -> Result<Vec<BlockInfo>> {
    let (path, offset) = page_place(&index.folder, number);
    let mut blocks = Vec::new();
    for _ in 0..PAGE_BLOCKS {
        let parent = child.parent.ok_or_else(|| Error::DamagedFile(path.clone()))?;
        child = match describe(index, parent, patience) {
            Err(_) if parent.slot < needed_from => return Ok(blocks),
            described => described?,
        };
        blocks.insert(0, child);
    }
    if index.access == Access::Read {
        index.lock().rebuilt_pages.insert(number, blocks.clone());
    } else {
        // Any reader may write the page back, because all would write the same bytes. If the write
        // is lost, the page is simply rebuilt again.
        let page = encode_page(&index.folder, number, &blocks);
        let file = index.folder.disk.open(&path, Access::Write);
        let _ = file.and_then(|file| file.write_at(&page, offset));
    }
    Ok(blocks)
}

/// A rooted block's parent, length and signer, from its own headers.
fn describe(index: &Index, block: BlockRef, patience: Patience) -> Result<BlockInfo> {
    match index.manifest(block.slot)?.block(block) {
        Some((info, _)) => Ok(info),
        None if !index.may_have_moved(block.slot) => Err(index.report(block)),
        None if patience == Patience::Prompt => {
            index.report_unless_archived(block, false);
            Err(Error::Rebuilding { needs_archive: true })
        }
        None => match index.archived_headers(block) {
            // This block must not wait for room, since making room may take the index.
            Err(Error::Damaged(_)) => Err(index.report(block)),
            headers => Ok(headers?.info()),
        },
    }
}
