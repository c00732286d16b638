//! The rooted chain, as a list that can be searched by slot.
//!
//! The chain's newest blocks are saved with the state. They move to the chain file a full page at a
//! time, so most new roots do not touch that file. The chain file is only an index: a damaged or
//! missing page can be rebuilt by following parents back from the blocks after it.
//!
//! On a node that joined late the chain also grows backwards, as earlier blocks are filled in. Those
//! are saved with the state in the same way, and move to pages with negative numbers, which have a
//! file of their own.

use std::path::PathBuf;

use bytes::{Buf, BufMut};
use kestrel_protocol::BlockInfo;
use kestrel_shred::{BlockId, BlockRef, PublicKey, Slot};

use crate::error::{At, Result};
use crate::format::folder::{CHAIN, EARLIER_CHAIN, Folder};
use crate::format::manifest::Manifest;
use crate::io::files::Files;
use crate::io::page::{self, PAGE, Pages};

/// The number of blocks in each page of the chain file. The same number must fit in one page of the
/// state.
pub const PAGE_BLOCKS: usize = 32;

/// The encoded size of a block's id, its parent's id, its length and its signer.
pub const BLOCK_BYTES: usize = 32 + 32 + 4 + 32;

/// Stands for genesis where a parent is written. No block has this id, because none has its slot.
const GENESIS: BlockId = BlockId([u8::MAX; 32]);

/// The chain as of one root. It stays valid when the root moves on.
#[derive(Clone, Debug, Default)]
pub struct Chain {
    /// How many pages of the chain file belong to this chain.
    pub pages: u64,
    /// The blocks after those pages: at most `PAGE_BLOCKS`, and always including the root.
    pub recent: Vec<BlockInfo>,
    /// The first block of the chain, unless its parent is genesis.
    pub start: Option<BlockInfo>,
    /// How many pages of filled-in blocks come before page 0.
    pub earlier_pages: u64,
    /// The filled-in blocks before those pages, oldest first: fewer than `PAGE_BLOCKS`.
    pub earliest: Vec<BlockInfo>,
}

impl Chain {
    /// The numbers of the chain's pages. `earliest` counts as the first, and `recent` as the last.
    pub fn page_numbers(&self) -> std::ops::RangeInclusive<i64> {
        -1 - self.earlier_pages as i64..=self.pages as i64
    }

    /// Notes that the chain begins with `first`.
    pub fn begin_at(&mut self, first: BlockInfo) {
        self.start = first.parent.map(|_| first);
    }

    /// Puts the parent of the chain's first block in front of it.
    pub fn prepend(&mut self, parent: BlockInfo) {
        self.earliest.insert(0, parent);
        self.begin_at(parent);
    }

    pub fn root(&self) -> Option<BlockRef> {
        self.recent.last().map(|info| info.block)
    }

    /// How many blocks have been filled in.
    pub fn filled_in(&self) -> u64 {
        self.earlier_pages * PAGE_BLOCKS as u64 + self.earliest.len() as u64
    }

    /// Whether `slot` is from the chain's first block up to, but without, its root.
    pub fn spans(&self, slot: Slot) -> bool {
        self.start.is_none_or(|start| start.block.slot <= slot)
            && self.root().is_some_and(|root| slot < root.slot)
    }

    /// Recovers the chain from its file alone, up to the last intact page. This is for when both
    /// state files are lost.
    pub fn salvage(folder: &Folder) -> Result<Self> {
        let path = folder.path.join(CHAIN);
        let size = folder.file(&path)?.map_or(Ok(0), |file| file.size()).at(&path)?;
        for pages in (0..size / PAGE as u64).rev() {
            if let Some(recent) = read_page(folder, pages as i64)? {
                let mut chain = Self { pages, recent, ..Self::default() };
                // Without its first block, the chain seems to begin at genesis. If it does not, a search says so.
                first_block(folder, pages as i64)?.into_iter().for_each(|it| chain.begin_at(it));
                chain.salvage_filled_in(folder)?;
                return Ok(chain);
            }
        }
        Ok(Self::default())
    }

    /// Lengthens the chain at each end at which a `copy` of it reaches further.
    pub fn widen_to(&mut self, copy: Self, folder: &Folder) -> Result<()> {
        if self.may_have_lost_start() || copy.filled_in() > self.filled_in() {
            (self.earlier_pages, self.earliest) = (copy.earlier_pages, copy.earliest.clone());
            self.start = copy.start;
            self.salvage_filled_in(folder)?;
        }
        if copy.root() > self.root() {
            (self.pages, self.recent) = (copy.pages, copy.recent);
        }
        Ok(())
    }

    /// Whether the chain seems to begin at genesis with page 0, as it also does if its start is unknown.
    fn may_have_lost_start(&self) -> bool {
        self.start.is_none() && self.filled_in() == 0
    }

    /// Finds the start of a chain that was salvaged without it, once page 0 has been made again.
    pub fn find_lost_start(&mut self, folder: &Folder) -> Result<()> {
        if self.may_have_lost_start() && self.pages > 0 {
            read_page(folder, 0)?.into_iter().for_each(|page| self.begin_at(page[0]));
            self.salvage_filled_in(folder)?;
        }
        Ok(())
    }

    /// Moves the start back over the blocks that had been filled in: by their pages, and else by their own files.
    fn salvage_filled_in(&mut self, folder: &Folder) -> Result<()> {
        while let Some(parent) = self.start.and_then(|start| start.parent) {
            let page = match self.earliest.is_empty() {
                true => read_page(folder, *self.page_numbers().start())?,
                false => None,
            };
            if let Some(page) = page.filter(|it| it[PAGE_BLOCKS - 1].block == parent) {
                page.into_iter().rev().for_each(|info| self.prepend(info));
            } else {
                let Some(info) = described_by_file(folder, parent)? else { break };
                self.prepend(info);
            }
            if self.earliest.len() == PAGE_BLOCKS {
                // If its page is damaged, a search makes it again.
                self.earliest.clear();
                self.earlier_pages += 1;
            }
        }
        Ok(())
    }

    /// Durably moves full pages of blocks from `recent` to the chain file. The root always stays in
    /// `recent`.
    pub fn spill(&mut self, folder: &Folder, files: &mut Files) -> Result<()> {
        let full = self.recent.len().saturating_sub(1) / PAGE_BLOCKS;
        if full > 0 {
            let mut pages = Pages::default();
            for (blocks, number) in self.recent.chunks(PAGE_BLOCKS).take(full).zip(self.pages..) {
                pages.push_record(folder.salt.at(number), &encode(blocks));
            }
            files.overwrite(&folder.path.join(CHAIN), &pages, self.pages * PAGE as u64)?;
            self.recent.drain(..full * PAGE_BLOCKS);
            self.pages += full as u64;
        }
        while let Some(first) = self.earliest.len().checked_sub(PAGE_BLOCKS) {
            let number = *self.page_numbers().start();
            let (path, offset) = page_place(folder, number);
            files.overwrite(
                &path,
                &encode_page(folder, number, &self.earliest[first..]),
                offset,
            )?;
            self.earliest.truncate(first);
            self.earlier_pages += 1;
        }
        Ok(())
    }
}

/// The first block of page 0. If that page is damaged, the blocks' own files lead there from the next that is not.
fn first_block(folder: &Folder, last_page: i64) -> Result<Option<BlockInfo>> {
    for number in 0..=last_page {
        let Some(page) = read_page(folder, number)? else { continue };
        let mut first = Some(page[0]);
        for _ in 0..number as usize * PAGE_BLOCKS {
            let Some(parent) = first.and_then(|it| it.parent) else { return Ok(None) };
            first = described_by_file(folder, parent)?;
        }
        return Ok(first);
    }
    Ok(None)
}

fn described_by_file(folder: &Folder, block: BlockRef) -> Result<Option<BlockInfo>> {
    let manifest = Manifest::load(folder, block.slot)?.unwrap_or_default();
    Ok(manifest.block(block).map(|(info, _)| info))
}

/// The file that holds a page, and the page's offset in it.
pub fn page_place(folder: &Folder, number: i64) -> (PathBuf, u64) {
    let (name, place) = if number < 0 { (EARLIER_CHAIN, -1 - number) } else { (CHAIN, number) };
    (folder.path.join(name), place as u64 * PAGE as u64)
}

pub fn encode_page(folder: &Folder, number: i64, blocks: &[BlockInfo]) -> Pages {
    let mut page = Pages::default();
    page.push_record(folder.salt.at(number as u64), &encode(blocks));
    page
}

pub fn read_page(folder: &Folder, number: i64) -> Result<Option<Vec<BlockInfo>>> {
    let (path, start) = page_place(folder, number);
    let Some(file) = folder.file(&path)? else { return Ok(None) };
    let record =
        page::last_record(&*file, folder.salt.at(number as u64), start..start + PAGE as u64);
    let blocks = record.ok().flatten().map(|record| decode(&record.payload));
    Ok(blocks.filter(|blocks| blocks.len() == PAGE_BLOCKS))
}

pub fn encode(blocks: &[BlockInfo]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(blocks.len() * BLOCK_BYTES);
    for info in blocks {
        bytes.put_slice(&info.block.id.0);
        bytes.put_slice(&info.parent.map_or(GENESIS, |parent| parent.id).0);
        bytes.put_u32_le(info.len);
        bytes.put_slice(&info.signer.0);
    }
    bytes
}

pub fn decode(bytes: &[u8]) -> Vec<BlockInfo> {
    let blocks = bytes.as_chunks::<BLOCK_BYTES>().0.iter().map(|bytes| {
        let mut bytes = bytes.as_slice();
        let (mut block, mut parent, mut signer) = (GENESIS, GENESIS, PublicKey::default());
        bytes.copy_to_slice(&mut block.0);
        bytes.copy_to_slice(&mut parent.0);
        let len = bytes.get_u32_le();
        bytes.copy_to_slice(&mut signer.0);
        let parent = (parent != GENESIS).then(|| parent.into());
        BlockInfo { block: block.into(), parent, len, signer }
    });
    blocks.collect()
}
