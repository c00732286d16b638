//! Making the runs of the next checkpoint: the new entries come in, and those of forgotten slots go.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use kestrel_shred::Slot;

use crate::error::Result;
use crate::format::checkpoint::Checkpoint;
use crate::format::entry::{Entry, Key, Table};
use crate::format::folder::Folder;
use crate::format::forgotten::Forgotten;
use crate::format::page::PAYLOAD;
use crate::format::record::Record;
use crate::format::run::Run;
use crate::read::lookup::Want;
use crate::read::shared::Shared;
use crate::state::index::Entries;

/// A run of this many pages is not merged again. That bounds the work of a checkpoint, and ten million
/// blocks still make only a few hundred runs.
const FULL_RUN_PAGES: usize = 1024;

/// So many of a run's pages are read to tell how much of it is forgotten.
const SAMPLED_PAGES: u32 = 8;

/// So many witnesses of lagging lanes are read to tell which notes they need. All later notes stay.
const WITNESSES_SEEN: usize = 4096;

/// Tells which entries a folder that has forgotten still needs.
pub struct Sieve {
    pub forgotten: Forgotten,
    /// The notes before this slot go in every lane, although one that lags forgets no block after its root.
    notes_from: Slot,
    /// The slots that keep their notes all the same, since those say whether a signer led: any with a proof, and any with
    /// a witness or a fork that is not forgotten.
    noted: BTreeSet<Slot>,
}

impl Sieve {
    pub fn new(forgotten: Forgotten, shared: &Shared) -> Self {
        let slots = forgotten.slots();
        let [first, mut notes_from] =
            [slots.iter().min(), slots.iter().max()].map(|it| it.copied().unwrap_or_default());
        let mut held = Vec::new();
        if first < notes_from {
            match shared
                .entries(Table::Evidence.keys(first..=notes_from), Want::First(WITNESSES_SEEN))
            {
                Ok(witnesses) => held.extend(witnesses.iter().map(|(key, _)| key.slot)),
                Err(_) => notes_from = first,
            }
            notes_from = held.get(WITNESSES_SEEN - 1).copied().unwrap_or(notes_from);
        }
        let state = shared.state.lock();
        held.extend(state.forks.keys().map(|it| it.slot).take_while(|&it| it < notes_from));
        held.retain(|&slot| !forgotten.has_slot(slot));
        let noted = state.proofs.iter().map(|&(slot, _)| slot).chain(held).collect();
        Self { forgotten, notes_from, noted }
    }

    /// It goes by what the checkpoint itself says is forgotten, so that its index has no gap whatever becomes of later records.
    /// And it keeps the blocks whose pages have yet to be freed, since the sweeper finds those by the index.
    pub fn of(checkpoint: &Checkpoint, shared: &Shared) -> Option<Self> {
        let mut forgotten = checkpoint.records.iter().find_map(Record::forgotten)?.clone();
        let state = shared.state.lock();
        for (lane, kept) in state.ends.lanes().iter().zip(&mut forgotten.lanes) {
            let freed_before = state.freed_before.get(&lane).copied().unwrap_or_default();
            kept.iter_mut().for_each(|kept| kept.slot = kept.slot.min(freed_before));
        }
        drop(state);
        Some(Self::new(forgotten, shared))
    }

    pub fn keeps(&self, key: &Key) -> bool {
        match key.table {
            Table::Proofs | Table::Accused => true,
            Table::Notes => {
                key.slot >= self.notes_from && !self.forgotten.has_slot(key.slot)
                    || self.noted.contains(&key.slot)
            }
            Table::Chain | Table::Evidence => !self.forgotten.has_slot(key.slot),
            Table::Segments => {
                !key.slot.0.try_into().is_ok_and(|it| self.forgotten.has_segment(it))
            }
        }
    }

    /// Whether about half of a run or more is needless, so that writing it anew saves more than it takes.
    fn is_worth_using_on(&self, folder: &Folder, run: &Run) -> bool {
        let latest = self.forgotten.slots().into_iter().max().unwrap_or_default();
        let tables = [Table::Chain, Table::Evidence, Table::Notes];
        if !tables.iter().any(|table| run.overlaps(&table.keys(Slot(0)..=latest))) {
            return false;
        }
        let pages = (0..run.pages).step_by(run.pages.div_ceil(SAMPLED_PAGES) as usize);
        let sample = pages.flat_map(|page| run.page(folder, page)).flatten();
        let (kept, needless): (Vec<_>, Vec<_>) = sample.partition(|(key, _)| self.keeps(key));
        !needless.is_empty() && bytes_of(&needless) >= bytes_of(&kept)
    }
}

pub struct Merge<'a> {
    folder: &'a Folder,
    old: &'a [Run],
    sieve: Option<Sieve>,
    /// How many more pages of old runs may be taken into new ones.
    pages_left: usize,
    /// The old runs, and then every one that has been made.
    known: Vec<Run>,
}

impl<'a> Merge<'a> {
    pub fn new(folder: &'a Folder, old: &'a [Run], sieve: Option<Sieve>, pages: usize) -> Self {
        Self { folder, old, sieve, pages_left: pages, known: old.to_vec() }
    }

    /// The runs of an index that also has these entries. A run that cannot be read stays as it is.
    pub fn runs_with(&mut self, newer: &[Arc<Entries>]) -> Result<Vec<Run>> {
        let mut runs = Vec::new();
        for run in self.old {
            let is_stale =
                self.sieve.as_ref().is_some_and(|it| it.is_worth_using_on(self.folder, run));
            let is_sifted = is_stale
                && self.read(run).is_some_and(|entries| self.add(&mut runs, entries).is_ok());
            runs.extend((!is_sifted).then(|| run.clone()));
        }
        let newer = newer.iter().flat_map(|it| it.iter().map(|(&key, it)| (key, it.clone())));
        self.add(&mut runs, newer.collect())?;
        Ok(runs)
    }

    /// Removes the runs that it has made.
    pub fn undo(&self) {
        self.known[self.old.len()..].iter().for_each(|run| _ = self.folder.remove(run.name()));
    }

    fn read(&self, run: &Run) -> Option<Vec<Entry>> {
        Some(run.all_pages(self.folder).collect::<Result<Vec<_>>>().ok()?.concat())
    }

    /// Appends a run of these entries, or else changes nothing. It takes in the latest runs while they are not much
    /// larger than it is, so there are few small runs, and an entry is rewritten only a few times.
    fn add(&mut self, runs: &mut Vec<Run>, mut newer: Vec<Entry>) -> Result<()> {
        let is_kept = |(key, _): &Entry| self.sieve.as_ref().is_none_or(|it| it.keeps(key));
        newer.retain(is_kept);
        let (mut pages, mut untouched) = (bytes_of(&newer).div_ceil(PAYLOAD), &runs[..]);
        let mut parts = VecDeque::from([newer]);
        while let [earlier @ .., run] = untouched
            && (run.pages as usize) < FULL_RUN_PAGES.min(2 * pages)
            && run.pages as usize <= self.pages_left
            && let Some(older) = self.read(run)
        {
            (pages, untouched) = (pages + run.pages as usize, earlier);
            self.pages_left -= run.pages as usize;
            parts.push_front(older);
        }
        if pages > 0 {
            let mut entries = Entries::new();
            for (key, value) in parts.into_iter().flatten().filter(is_kept) {
                if !entries.get(&key).is_some_and(|held| key.table.keeps_older(held, &value)) {
                    entries.insert(key, value);
                }
            }
            let run = Run::create(self.folder, &entries, &self.known)?;
            self.known.push(run.clone());
            runs.splice(untouched.len().., [run]);
        }
        Ok(())
    }
}

fn bytes_of(entries: &[Entry]) -> usize {
    entries.iter().map(|(key, value)| size_of_val(key) + value.len()).sum()
}
