//! Searching the rooted chain by slot. A damaged page of the chain file is rebuilt on the way.

use std::ops::{Bound, RangeBounds};

use kestrel_protocol::BlockInfo;
use kestrel_shred::{BlockRef, Slot};

use crate::error::{Error, Result};
use crate::format::chain::{Chain, PAGE_BLOCKS, encode_page, page_place, read_page};
use crate::io::disk::Access;
use crate::read::index::Index;

impl Index {
    pub fn rooted(&self, slot: Slot) -> Result<Option<BlockInfo>> {
        Ok(self.chain().range(self, slot..=slot, 1)?.pop())
    }

    pub fn is_rooted(&self, block: BlockRef) -> Result<bool> {
        Ok(self.rooted(block.slot)?.is_some_and(|info| info.block == block))
    }

    /// Whether a held block is certainly off the rooted chain. Only such blocks are ever dropped.
    pub fn is_fork(&self, block: BlockRef) -> bool {
        matches!(self.is_rooted(block), Ok(false))
    }
}

impl Chain {
    /// The first `limit` blocks in `slots`, oldest first.
    pub fn range(
        &self,
        index: &Index,
        slots: impl RangeBounds<Slot>,
        limit: usize,
    ) -> Result<Vec<BlockInfo>> {
        let first = match slots.start_bound() {
            Bound::Included(&slot) | Bound::Excluded(&slot) => self.page_of(index, slot)?,
            Bound::Unbounded => *self.page_numbers().start(),
        };
        let reaches_end = |info: &BlockInfo| match slots.end_bound() {
            Bound::Included(&end) | Bound::Excluded(&end) => info.block.slot >= end,
            Bound::Unbounded => false,
        };
        let mut found = Vec::new();
        for number in first..=self.pages as i64 {
            let page = self.page(index, number)?;
            found.extend(page.iter().filter(|info| slots.contains(&info.block.slot)));
            if found.len() >= limit || page.last().is_some_and(reaches_end) {
                break;
            }
        }
        found.truncate(limit);
        Ok(found)
    }

    /// The last `limit` blocks, oldest first. There are fewer if a damaged page cannot be rebuilt.
    pub fn latest(&self, index: &Index, limit: usize) -> Vec<BlockInfo> {
        let mut newest_first = Vec::from_iter(self.recent.iter().rev().copied());
        let first = *self.page_numbers().start();
        for number in (first..self.pages as i64).rev() {
            let Some(&child) = newest_first.last().filter(|_| newest_first.len() < limit) else {
                break;
            };
            let intact = match number == first {
                true => Some(self.earliest.clone()),
                false => read_page(&index.folder, number).ok().flatten(),
            };
            let Some(page) = intact.or_else(|| rebuild_page(index, number, child).ok()) else {
                break;
            };
            newest_first.extend(page.into_iter().rev());
        }
        newest_first.into_iter().take(limit).rev().collect()
    }

    /// The number of the page that holds `slot`, or would if it were rooted.
    fn page_of(&self, index: &Index, slot: Slot) -> Result<i64> {
        if self.recent.first().is_none_or(|first| first.block.slot <= slot) {
            return Ok(self.pages as i64);
        }
        let (mut low, mut high) = self.page_numbers().into_inner();
        while low < high {
            let middle = low + (high - low) / 2;
            if self.page(index, middle)?.iter().all(|info| info.block.slot < slot) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        Ok(low)
    }

    /// The blocks of one page, which is rebuilt if it is damaged. See [`Self::page_numbers`].
    pub fn page(&self, index: &Index, number: i64) -> Result<Vec<BlockInfo>> {
        if number == *self.page_numbers().start() {
            return Ok(self.earliest.clone());
        }
        let (mut at, mut page) = (number, index.lock().rebuilt_pages.get(&number).cloned());
        while page.is_none() && at < self.pages as i64 {
            page = read_page(&index.folder, at)?;
            at += i64::from(page.is_none());
        }
        let page = page.unwrap_or_else(|| self.recent.clone());
        (number..at).rev().try_fold(page, |later, damaged| rebuild_page(index, damaged, later[0]))
    }
}

/// Rebuilds a page by following parents back from `child`, the first block after the page.
fn rebuild_page(index: &Index, number: i64, mut child: BlockInfo) -> Result<Vec<BlockInfo>> {
    let (path, offset) = page_place(&index.folder, number);
    let mut blocks = Vec::new();
    for _ in 0..PAGE_BLOCKS {
        let parent = child.parent.ok_or_else(|| Error::DamagedFile(path.clone()))?;
        child = describe(index, parent)?;
        blocks.push(child);
    }
    blocks.reverse();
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
fn describe(index: &Index, block: BlockRef) -> Result<BlockInfo> {
    match index.manifest(block.slot)?.block(block) {
        Some((info, _)) => Ok(info),
        None if index.is_archived(block.slot) => Ok(index.archived_headers(block)?.info()),
        None => Err(index.report(block)),
    }
}
