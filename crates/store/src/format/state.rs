//! The state that changes in every slot: the end of the rooted chain, and the slots that this node
//! has led.
//!
//! Saves alternate between two files, so a torn save leaves the previous state intact. Each file
//! holds its record twice, so damage to one copy does not move the root back. A save overwrites
//! pages that already exist, so it costs one small sync and needs no free space.

use bytes::{Buf, BufMut};
use kestrel_protocol::LedSlots;
use kestrel_shred::Slot;

use crate::error::{At, Result};
use crate::format::chain::{self, Chain};
use crate::format::folder::Folder;
use crate::io::files::Files;
use crate::io::page::{self, Pages};

pub const STATE_FILES: [&str; 2] = ["state-a", "state-b"];

#[derive(Clone, Debug, Default)]
pub struct State {
    /// The number of the commit that saved this state.
    pub commit: u64,
    pub led: LedSlots,
    pub chain: Chain,
    /// The slots up to the root whose files may hold something besides a rooted block, such as a
    /// fork or loose sets. Opening a folder scans only these slots and those after the root.
    pub unsettled: Vec<Slot>,
    /// Which of the two files the next save goes to.
    turn: usize,
}

impl State {
    /// Loads the latest intact state. If there is none, the chain file gives a root that is a
    /// little older.
    pub fn load(folder: &Folder) -> Result<Self> {
        let mut states = Vec::new();
        for (index, name) in STATE_FILES.iter().enumerate() {
            let path = folder.path.join(name);
            let Some(file) = folder.file(&path)? else { continue };
            // A save does not truncate its file, so records of an older, longer state may follow
            // the latest. Every record is therefore read.
            let mut end = file.size().at(&path)?;
            while let Some(record) = page::last_record(&*file, folder.salt, 0..end).at(&path)? {
                states.extend(Self::decode(&record.payload, 1 - index));
                end = record.extent.start;
            }
        }
        match states.into_iter().max_by_key(|state| state.commit) {
            Some(state) => Ok(state),
            None => Ok(Self { chain: Chain::salvage(folder)?, ..Self::default() }),
        }
    }

    /// Durably saves the state. If that fails, the next save goes to the same file.
    pub fn save(&mut self, folder: &Folder, files: &mut Files) -> Result<()> {
        // Sync earlier removals and renames first. Otherwise a crash could bring back the old file
        // of a slot that this state no longer lists as unsettled.
        files.sync_names()?;
        let pages = Pages::twice(folder.salt, &self.encode());
        files.overwrite(&folder.path.join(STATE_FILES[self.turn]), &pages, 0)?;
        self.turn = 1 - self.turn;
        Ok(())
    }

    fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        bytes.put_u64_le(self.commit);
        bytes.put_u32_le(self.led.ranges().len() as u32);
        for range in self.led.ranges() {
            bytes.put_u64_le(range.start().0);
            bytes.put_u64_le(range.end().0);
        }
        bytes.put_u64_le(self.chain.pages);
        bytes.put_u32_le(self.unsettled.len() as u32);
        self.unsettled.iter().for_each(|slot| bytes.put_u64_le(slot.0));
        bytes.extend(chain::encode(&self.chain.recent));
        let Chain { start, earlier_pages, earliest, .. } = &self.chain;
        if start.is_some() || *earlier_pages > 0 || !earliest.is_empty() {
            bytes.extend(chain::encode(earliest));
            bytes.extend(chain::encode(start.as_slice()));
            bytes.put_u64_le(*earlier_pages);
            bytes.put_u16_le(earliest.len() as u16);
            bytes.put_u16_le(start.is_some().into());
        }
        bytes
    }

    fn decode(mut bytes: &[u8], turn: usize) -> Option<Self> {
        let commit = bytes.try_get_u64_le().ok()?;
        let led = (0..bytes.try_get_u32_le().ok()?)
            .map(|_| Some(Slot(bytes.try_get_u64_le().ok()?)..=Slot(bytes.try_get_u64_le().ok()?)))
            .collect::<Option<_>>()
            .and_then(LedSlots::from_ranges)?;
        let pages = bytes.try_get_u64_le().ok()?;
        let unsettled = (0..bytes.try_get_u32_le().ok()?)
            .map(|_| bytes.try_get_u64_le().ok().map(Slot))
            .collect::<Option<_>>()?;
        let mut chain = Chain { pages, recent: chain::decode(bytes), ..Chain::default() };
        // Only a node that joined late has anything after the links.
        if let mut counts @ [_, ..] = bytes.as_chunks::<{ chain::BLOCK_BYTES }>().1 {
            chain.earlier_pages = counts.try_get_u64_le().ok()?;
            let (earliest, has_start) =
                (counts.try_get_u16_le().ok()?, counts.try_get_u16_le().ok()?);
            chain.start = chain.recent.pop_if(|_| has_start == 1);
            let recent = chain.recent.len().checked_sub(earliest.into())?;
            chain.earliest = chain.recent.split_off(recent);
        }
        (pages == 0 || chain.root().is_some()).then_some(())?;
        Some(Self { commit, led, chain, unsettled, turn })
    }
}
