//! The rooted chain, as a list that can be searched by slot.
//!
//! The chain's newest blocks are saved with the state. They move to the chain file a full page at a
//! time, so most new roots do not touch that file. The chain file is only an index: a damaged or
//! missing page can be rebuilt by following parents back from the blocks after it.

use bytes::{Buf, BufMut};
use kestrel_protocol::BlockInfo;
use kestrel_shred::{BlockId, BlockRef, Slot};

use crate::error::{At, Result};
use crate::format::folder::{CHAIN, Folder};
use crate::io::files::Files;
use crate::io::page::{self, PAGE, Pages};

/// The number of blocks in each page of the chain file. The same number must fit in one page of the
/// state.
pub const PAGE_BLOCKS: usize = 32;

/// The encoded size of a block's name, its parent's name and its length.
const BLOCK_BYTES: usize = 40 + 40 + 4;

/// Stands for `None` where a slot is written.
const NO_SLOT: u64 = u64::MAX;

/// The chain as of one root. It stays valid when the root moves on.
#[derive(Clone, Debug, Default)]
pub struct Chain {
    /// How many pages of the chain file belong to this chain.
    pub pages: u64,
    /// The blocks after those pages: at most `PAGE_BLOCKS`, and always including the root.
    pub recent: Vec<BlockInfo>,
}

impl Chain {
    pub fn root(&self) -> Option<BlockRef> {
        self.recent.last().map(|info| info.block)
    }

    /// Recovers the chain from its file alone, up to the last intact page. This is for when both
    /// state files are lost.
    pub fn salvage(folder: &Folder) -> Result<Self> {
        let path = folder.path.join(CHAIN);
        let size = folder.file(&path)?.map_or(Ok(0), |file| file.size()).at(&path)?;
        for pages in (0..size / PAGE as u64).rev() {
            if let Some(recent) = read_page(folder, pages)? {
                return Ok(Self { pages, recent });
            }
        }
        Ok(Self::default())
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
        Ok(())
    }
}

pub fn read_page(folder: &Folder, number: u64) -> Result<Option<Vec<BlockInfo>>> {
    let Some(file) = folder.file(&folder.path.join(CHAIN))? else { return Ok(None) };
    let start = number * PAGE as u64;
    let record = page::last_record(&*file, folder.salt.at(number), start..start + PAGE as u64);
    let blocks = record.ok().flatten().map(|record| decode(&record.payload));
    Ok(blocks.filter(|blocks| blocks.len() == PAGE_BLOCKS))
}

fn put_slot(bytes: &mut Vec<u8>, slot: Option<Slot>) {
    bytes.put_u64_le(slot.map_or(NO_SLOT, |slot| slot.0));
}

fn optional_slot(number: u64) -> Option<Slot> {
    (number != NO_SLOT).then_some(Slot(number))
}

pub fn encode(blocks: &[BlockInfo]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(blocks.len() * BLOCK_BYTES);
    for info in blocks {
        for block in [Some(info.block), info.parent] {
            put_slot(&mut bytes, block.map(|block| block.slot));
            bytes.put_slice(&block.map(|block| block.id).unwrap_or_default().0);
        }
        bytes.put_u32_le(info.len);
    }
    bytes
}

pub fn decode(bytes: &[u8]) -> Vec<BlockInfo> {
    let blocks = bytes.as_chunks::<BLOCK_BYTES>().0.iter().filter_map(|bytes| {
        let mut bytes = bytes.as_slice();
        let [block, parent] = [(); 2].map(|()| {
            let (slot, mut id) = (optional_slot(bytes.get_u64_le()), BlockId::default());
            bytes.copy_to_slice(&mut id.0);
            slot.map(|slot| BlockRef { slot, id })
        });
        Some(BlockInfo { block: block?, parent, len: bytes.get_u32_le() })
    });
    blocks.collect()
}
