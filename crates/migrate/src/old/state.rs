//! The old formats' state, rooted chain and epochs.

use std::collections::BTreeSet;

use bytes::Buf;
use kestrel_protocol::{EpochSpec, Instructions, LedSlots};
use kestrel_shred::{BlockId, BlockRef, PublicKey, Slot};
use serde::Deserialize;

use super::folder::OldFolder;
use crate::error::{Error, Result};
use crate::files::{self, PAGE};

/// Saves alternate between these. Each has two pages that start with the signing record, and then the state twice.
const STATE_FILES: [&str; 2] = ["state-a", "state-b"];
const SIGNING_BYTES: usize = 512;

/// A link is a rooted block's id, its parent's id, its length and its signer.
const LINK_BYTES: usize = 100;

/// The bit of the count of unsettled slots which says that a list of vouched blocks follows those.
const HAS_VOUCHED: u32 = 1 << 31;

#[derive(Default)]
pub struct Signing {
    /// Rises with every save.
    pub sequence: u64,
    floor: Option<Slot>,
    pub led: LedSlots,
}

/// The rooted chain is `earliest`, the pages of `earlier-chain` backwards, those of `chain`, and `recent`.
#[derive(Default)]
pub struct State {
    commit: u64,
    pub signing: Signing,
    pub instructions: Instructions,
    /// The slots up to the root that may have a fork.
    pub unsettled: BTreeSet<Slot>,
    earliest: Vec<BlockRef>,
    earlier_pages: u64,
    pages: u64,
    recent: Vec<BlockRef>,
}

#[derive(Deserialize)]
struct Listed {
    first_slot: Slot,
}

#[derive(Default, Deserialize)]
pub(super) struct EpochList {
    kept_from: Slot,
    epochs: Vec<Listed>,
    #[serde(default)]
    pub barred_proofs: BTreeSet<(Slot, PublicKey)>,
}

fn slot(bytes: &mut &[u8]) -> Option<Slot> {
    bytes.try_get_u64_le().ok().map(Slot)
}

fn optional_slot(bytes: &mut &[u8]) -> Option<Option<Slot>> {
    let is_some = bytes.try_get_u8().ok()? == 1;
    Some(is_some.then_some(slot(bytes)?))
}

fn links(bytes: &[u8]) -> Vec<BlockRef> {
    bytes
        .chunks_exact(LINK_BYTES)
        .filter_map(|link| Some(BlockId(*link.first_chunk()?).into()))
        .collect()
}

impl Signing {
    fn decode(mut bytes: &[u8]) -> Option<Self> {
        let (sequence, floor) = (bytes.try_get_u64_le().ok()?, optional_slot(&mut bytes)?);
        let ranges =
            (0..bytes.try_get_u8().ok()?).map(|_| Some(slot(&mut bytes)?..=slot(&mut bytes)?));
        Some(Self { sequence, floor, led: LedSlots::from_ranges(ranges.collect::<Option<_>>()?)? })
    }
}

impl State {
    pub fn root(&self) -> Option<BlockRef> {
        self.recent.last().copied()
    }

    fn decode(mut bytes: &[u8]) -> Option<Self> {
        let mut state = Self { commit: bytes.try_get_u64_le().ok()?, ..Self::default() };
        let (start, id) =
            (optional_slot(&mut bytes)?, BlockId(*bytes.split_off(..32)?.first_chunk()?));
        state.instructions.starts = Vec::from_iter(start.map(|slot| BlockRef { slot, id }));
        state.instructions.fill_from = optional_slot(&mut bytes)?;
        state.pages = bytes.try_get_u64_le().ok()?;
        let count = bytes.try_get_u32_le().ok()?;
        state.unsettled =
            (0..count & !HAS_VOUCHED).map(|_| slot(&mut bytes)).collect::<Option<_>>()?;
        if count & HAS_VOUCHED != 0 {
            let vouched = bytes.try_get_u32_le().ok()? as usize;
            bytes.split_off(..40 * vouched)?;
        }
        state.recent = links(bytes);
        // After the links, a late joiner's counts take 12 bytes, and the other optional fields 8 each.
        let mut rest = bytes.chunks_exact(LINK_BYTES).remainder();
        if rest.len() % 8 == 4 {
            state.earlier_pages = rest.try_get_u64_le().ok()?;
            let (earliest, has_start) = (rest.try_get_u16_le().ok()?, rest.try_get_u16_le().ok()?);
            state.recent.pop_if(|_| has_start == 1);
            state.earliest =
                state.recent.split_off(state.recent.len().checked_sub(earliest.into())?);
        }
        state.instructions.file_digest = rest.try_get_u64_le().ok();
        Some(state)
    }
}

impl OldFolder<'_> {
    /// The latest state. A folder in which damage may have taken a later one is refused.
    pub fn state(&self) -> Result<State> {
        // Every release made these with the folder.
        for name in STATE_FILES.into_iter().chain(["blocks"]) {
            if !files::has(self.disk, &self.path, name)? {
                return Err(Error::DamagedFile(self.path.join(name)));
            }
        }
        let (mut states, mut signings, mut lacking) = (Vec::new(), Vec::new(), None);
        for (name, place) in STATE_FILES.into_iter().zip(0..) {
            let (path, found) = (self.path.join(name), signings.len());
            let file = self.read(&path)?;
            let copies =
                file.chunks(PAGE).take(2).filter_map(|it| self.unseal(place, &it[..SIGNING_BYTES]));
            signings.extend(copies.filter_map(Signing::decode));
            states.extend(self.records(0, &file).filter_map(State::decode));
            // A torn save leaves that record old or new, since it fits in a sector.
            lacking = lacking.or((signings.len() == found).then_some(path));
        }
        let signing = signings.into_iter().max_by_key(|it| it.sequence).unwrap_or_default();
        let state = states.into_iter().max_by_key(|it| it.commit);
        let has_saved_both =
            signing.sequence > 2 || !self.read(&self.path.join("chain"))?.is_empty();
        if has_saved_both && (lacking.is_some() || state.is_none()) {
            return Err(Error::DamagedFile(lacking.unwrap_or(self.path.join(STATE_FILES[0]))));
        }
        let mut state = state.unwrap_or_default();
        state.instructions.signing_floor = signing.floor;
        Ok(State { signing, ..state })
    }

    /// The rooted chain, oldest first.
    pub fn chain(&self, state: &State) -> Result<Vec<BlockRef>> {
        let read = |name, count: u64, place: fn(u64) -> u64| -> Result<Vec<_>> {
            let path = self.path.join(name);
            let file = self.read(&path)?;
            let page = |number| {
                self.records(place(number), file.chunks(PAGE).nth(number as usize)?).next()
            };
            (0..count)
                .map(|it| page(it).map(links))
                .collect::<Option<_>>()
                .ok_or(Error::DamagedFile(path))
        };
        let mut chain = state.earliest.clone();
        chain.extend(
            read("earlier-chain", state.earlier_pages, |number| !number)?
                .into_iter()
                .rev()
                .flatten(),
        );
        chain.extend(read("chain", state.pages, |number| number)?.into_iter().flatten());
        chain.extend(&state.recent);
        Ok(chain)
    }

    /// The old releases too do without a list that is lost.
    pub(super) fn epoch_list(&self) -> Result<EpochList> {
        match self.json(&self.path.join("epoch-list")) {
            Err(Error::DamagedFile(_)) => Ok(EpochList::default()),
            list => list,
        }
    }

    /// The slot before which epochs have been forgotten, and the others.
    ///
    /// These releases let an epoch run on until the next began. Unless an epoch names an end that the next
    /// one respects, only its first slot is certain, so it ends there until the client extends it.
    pub fn epochs(&self) -> Result<(Slot, Vec<EpochSpec>)> {
        let EpochList { kept_from, epochs: listed, .. } = self.epoch_list()?;
        let mut held = Vec::<EpochSpec>::new();
        files::walk(self.disk, &self.path.join("epochs"), &mut |first, path| {
            if Slot(first) >= kept_from {
                held.push(self.json(&path)?);
            }
            Ok(())
        })?;
        let is_lost = |first| first >= kept_from && held.iter().all(|it| it.first_slot != first);
        if let Some(lost) = listed.iter().find(|it| is_lost(it.first_slot)) {
            return Err(Error::LostEpoch(lost.first_slot));
        }
        // Without an end, the validator file's own epoch adds nothing to that file.
        held.retain(|it| it.slots() != (Slot(0)..=EpochSpec::NO_END));
        let firsts =
            held.iter().map(|it| it.first_slot).chain(listed.iter().map(|it| it.first_slot));
        let bounds = BTreeSet::from_iter(firsts.chain([EpochSpec::NO_END]));
        for spec in &mut held {
            if bounds.range(spec.first_slot..).nth(1).is_some_and(|&next| next <= spec.last_slot) {
                spec.last_slot = spec.first_slot;
            }
        }
        Ok((kept_from, held))
    }
}
