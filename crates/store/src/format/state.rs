//! The state that changes in every slot: the end of the rooted chain, the client's instructions,
//! and the [`Signing`] record.
//!
//! Saves alternate between two files, so a torn save leaves the previous state intact. Each file
//! holds everything twice, so damage to one copy does not move the root back. A save overwrites
//! pages that already exist, so it costs one small sync and needs no free space.

use bytes::{Buf, BufMut};
use kestrel_protocol::Instructions;
use kestrel_shred::{BlockId, BlockRef, Slot};

use crate::error::{At, Result};
use crate::format::chain::{self, Chain};
use crate::format::chain_ends;
use crate::format::folder::Folder;
use crate::format::signing::{Signing, get_optional_slot, put_optional_slot};
use crate::io::files::Files;
use crate::io::page::{PAGE, PageReader, Pages, SECTOR};

/// Each file starts with this many pages, each of which starts with the signing record.
const SIGNING_PAGES: usize = 2;
/// The length of the counts that follow the links of a node that joined late.
const JOINER_COUNTS_BYTES: usize = 12;

/// The bit of the count of unsettled slots which says that blocks follow which an earlier release listed, and
/// which are skipped.
const HAS_VOUCHED: u32 = 1 << 31;

pub const STATE_FILES: [&str; 2] = ["state-a", "state-b"];

#[derive(Clone, Debug, Default)]
pub struct State {
    /// The number of the commit that saved this state.
    pub commit: u64,
    pub signing: Signing,
    /// Whether a file lacks its signing record. Until both have one again, no record is believed.
    is_signing_in_doubt: bool,
    /// The files that lacked a state or a signing record when this was loaded.
    pub damaged_files: Vec<&'static str>,
    /// The client's instructions, apart from the signing floor.
    start: Option<BlockRef>,
    fill_from: Option<Slot>,
    file_digest: Option<u64>,
    pub chain: Chain,
    /// The slots up to the root whose files may hold something besides a rooted block, such as a
    /// fork or loose sets. Opening a folder scans only these slots and those after the root.
    pub unsettled: Vec<Slot>,
    /// Which of the two files the next save goes to.
    pub turn: usize,
}

impl State {
    /// Loads the latest intact state. If there is none, the other files give a root that may be a
    /// little older.
    pub fn load(folder: &Folder) -> Result<Self> {
        let [(a, signing_a), (b, signing_b)] = [Self::read(folder, 0)?, Self::read(folder, 1)?];
        let [signing_a, signing_b] =
            [signing_a, signing_b].map(|copies| copies.into_iter().max_by_key(|it| it.sequence));
        let is_damaged = [a.is_empty() || signing_a.is_none(), b.is_empty() || signing_b.is_none()];
        let mut state = match a.into_iter().chain(b).max_by_key(|state| state.commit) {
            Some(state) => state,
            None => Self { chain: Chain::salvage(folder)?, ..Self::default() },
        };
        if is_damaged.contains(&true) {
            state.widen_to_copied_ends(folder)?;
        }
        state.chain.find_lost_start(folder)?;
        state.damaged_files.extend((0..2).filter(|&it| is_damaged[it]).map(|it| STATE_FILES[it]));
        state.is_signing_in_doubt = signing_a.is_none() || signing_b.is_none();
        let latest = signing_a.into_iter().chain(signing_b).max_by_key(|it| it.sequence);
        state.signing = latest.unwrap_or_default();
        if state.is_signing_in_doubt {
            // The record that is missing may have been the later one.
            state.signing = Signing { sequence: state.signing.sequence, ..Signing::default() };
        }
        Ok(state)
    }

    /// Adds the blocks that a lost state had rooted, as far as the copy of the chain's ends shows them.
    fn widen_to_copied_ends(&mut self, folder: &Folder) -> Result<()> {
        let Some(copy) = chain_ends::load(folder)? else { return Ok(()) };
        let after_root = |chain: &Chain| chain.root().map_or(Slot(0), |root| root.slot.next());
        let first_added = after_root(&self.chain);
        self.chain.widen_to(copy, folder)?;
        // These slots may still hold forks that have lost.
        self.unsettled.extend(folder.slots_in(first_added..after_root(&self.chain))?);
        Ok(())
    }

    /// How many times one of the two files has both a sound state and a sound signing record.
    pub fn copies(folder: &Folder, index: usize) -> Result<usize> {
        Self::read(folder, index).map(|(states, signing)| states.len().min(signing.len()))
    }

    /// Every intact state and signing record in one of the two files.
    fn read(folder: &Folder, index: usize) -> Result<(Vec<Self>, Vec<Signing>)> {
        let path = folder.path.join(STATE_FILES[index]);
        let Some(file) = folder.file(&path)? else { return Ok((Vec::new(), Vec::new())) };
        let (end, mut reader) = (file.size().at(&path)?, PageReader::new(&*file));
        let start = (end as usize / PAGE).min(SIGNING_PAGES) * PAGE;
        let pages = reader.read(0, start);
        let copies = pages.chunks(PAGE).map(|page| &page[..SECTOR]);
        let copies = copies.filter_map(|copy| Signing::decode(folder.salt.at(index as u64), copy));
        // After a torn save, records of an older, longer state may follow the latest. Every record
        // is therefore read.
        let records = reader.records(folder.salt, start as u64..end);
        let states = records.iter().filter_map(|record| Self::decode(record, 1 - index)).collect();
        // Two pages could be both copies of the latest save, which the next save would overwrite.
        reader.allow_one_unreadable().at(&path)?;
        Ok((states, copies.collect()))
    }

    pub fn instructions(&self) -> Instructions {
        let (start, fill_from) = (self.start, self.fill_from);
        let (signing_floor, file_digest) = (self.signing.floor, self.file_digest);
        Instructions { signing_floor, start, fill_from, file_digest }
    }

    pub fn instruct(&mut self, instructions: Instructions) {
        let Instructions { signing_floor, start, fill_from, file_digest } = instructions;
        (self.signing.floor, self.start) = (signing_floor, start);
        (self.fill_from, self.file_digest) = (fill_from, file_digest);
    }

    /// Durably saves the state. If that fails, the next save goes to the same file.
    pub fn save(&mut self, folder: &Folder, files: &mut Files) -> Result<()> {
        // Sync earlier removals and renames first. Otherwise a crash could bring back the old file
        // of a slot that this state no longer lists as unsettled.
        files.sync_names()?;
        self.signing.sequence += 1;
        let mut pages = Pages::default();
        let signing = self.signing.encode(folder.salt.at(self.turn as u64));
        (0..SIGNING_PAGES).for_each(|_| pages.push(&signing));
        let payload = self.encode();
        (0..2).for_each(|_| pages.push_record(folder.salt, &payload));
        // The file keeps its space. What is left of a longer state must go, or it would pass for a
        // sound copy once this one is damaged.
        let path = folder.path.join(STATE_FILES[self.turn]);
        let size = folder.file(&path)?.map_or(Ok(0), |file| file.size()).at(&path)?;
        pages.push(&vec![0; (size as usize).saturating_sub(pages.len())]);
        files.overwrite(&path, &pages, 0)?;
        self.turn = 1 - self.turn;
        // What is saved after a doubt counts only once both files have a signing record again.
        if std::mem::take(&mut self.is_signing_in_doubt) {
            self.save(folder, files)?;
        }
        Ok(())
    }

    fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        bytes.put_u64_le(self.commit);
        put_optional_slot(&mut bytes, self.start.map(|start| start.slot));
        bytes.put_slice(&self.start.map(|start| start.id).unwrap_or_default().0);
        put_optional_slot(&mut bytes, self.fill_from);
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
        // These take a multiple of 8 bytes, and a joiner's counts do not.
        if let Some(digest) = self.file_digest {
            bytes.put_u64_le(digest);
        }
        bytes
    }

    fn decode(mut bytes: &[u8], turn: usize) -> Option<Self> {
        let commit = bytes.try_get_u64_le().ok()?;
        let (start_slot, mut id) = (get_optional_slot(&mut bytes)?, BlockId::default());
        bytes.try_copy_to_slice(&mut id.0).ok()?;
        let start = start_slot.map(|slot| BlockRef { slot, id });
        let fill_from = get_optional_slot(&mut bytes)?;
        let pages = bytes.try_get_u64_le().ok()?;
        let count = bytes.try_get_u32_le().ok()?;
        let unsettled = (0..count & !HAS_VOUCHED)
            .map(|_| bytes.try_get_u64_le().ok().map(Slot))
            .collect::<Option<_>>()?;
        let vouched = if count & HAS_VOUCHED == 0 { 0 } else { bytes.try_get_u32_le().ok()? };
        (0..vouched).try_for_each(|_| get_block(&mut bytes).map(drop))?;
        let mut chain = Chain { pages, recent: chain::decode(bytes), ..Chain::default() };
        let mut rest = bytes.as_chunks::<{ chain::BLOCK_BYTES }>().1;
        if rest.len() % 8 == JOINER_COUNTS_BYTES % 8 {
            chain.earlier_pages = rest.try_get_u64_le().ok()?;
            let (earliest, has_start) = (rest.try_get_u16_le().ok()?, rest.try_get_u16_le().ok()?);
            chain.start = chain.recent.pop_if(|_| has_start == 1);
            let recent = chain.recent.len().checked_sub(earliest.into())?;
            chain.earliest = chain.recent.split_off(recent);
        }
        (pages == 0 || chain.root().is_some()).then_some(())?;
        let file_digest = rest.try_get_u64_le().ok();
        let instructed = Self { start, fill_from, file_digest, ..Self::default() };
        Some(Self { commit, chain, unsettled, turn, ..instructed })
    }
}

fn get_block(bytes: &mut &[u8]) -> Option<BlockRef> {
    let (slot, mut id) = (Slot(bytes.try_get_u64_le().ok()?), BlockId::default());
    bytes.try_copy_to_slice(&mut id.0).ok()?;
    Some(BlockRef { slot, id })
}
