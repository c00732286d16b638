//! The checkpoint: what the log amounts to at the beginning of one segment, so that a start reads no
//! earlier one. It is replaced by a rename, and has every page twice.

use std::collections::BTreeSet;

use bytes::Bytes;

use crate::error::{Error, Result};
use crate::format::codec::{Codec, fields};
use crate::format::entry::{LOST_RUNS, Table};
use crate::format::folder::{Folder, Name};
use crate::format::page::PAYLOAD;
use crate::format::record::Record;
use crate::format::run::Run;

#[derive(Clone, Debug, Default)]
pub struct Checkpoint {
    /// The first segment that it does not cover.
    pub segment: u32,
    /// The index, oldest run first.
    pub runs: Vec<Run>,
    /// The records that make the rest of the state out of nothing.
    pub records: Vec<Record>,
}
fields!(Checkpoint: segment, runs, records);

/// What each page begins with: its number, and how many there are.
type Numbering = (u32, u32);

impl Checkpoint {
    /// Writes the file that a rename can then make the checkpoint, and returns the bytes of its contents.
    pub fn prepare(&self, folder: &Folder) -> Result<usize> {
        let short =
            Self { records: with_lost_ranges(&self.records), runs: self.runs.clone(), ..*self };
        let (bytes, key) = (short.encode(), folder.key(Name::Checkpoint));
        let parts = bytes.chunks(PAYLOAD - size_of::<Numbering>());
        let count = parts.len() as u32;
        let pages = (0_u32..).zip(parts);
        let pages =
            pages.map(|(number, part)| key.seal(&[&(number, count).encode(), part].concat()));
        folder.create(Name::NewCheckpoint, Vec::from_iter(pages).as_flattened())?;
        Ok(bytes.len())
    }

    pub fn load(folder: &Folder) -> Result<Self> {
        Self::load_from(folder, Name::Checkpoint)
    }

    pub fn load_from(folder: &Folder, name: Name) -> Result<Self> {
        let unknown = || Error::UnknownRecord(folder.path_of(name));
        let short = Self::decode(&Self::parts(folder, name)?.concat()).ok_or_else(unknown)?;
        Ok(Self { records: without_lost_ranges(short.records), ..short })
    }

    /// What each page has of the checkpoint's encoding.
    pub fn parts(folder: &Folder, name: Name) -> Result<Vec<Bytes>> {
        let (key, mut parts) = (folder.key(Name::Checkpoint), Vec::new());
        let mut error = folder.needs_recovery(name);
        for page in folder.pages(name)? {
            let page = page.unwrap_or_else(|failure| {
                error = failure;
                Default::default()
            });
            if let Some(mut part) = key.open(&page)
                && let Some((number, count)) = Numbering::take(&mut part)
            {
                parts.resize(count as usize, None);
                parts[number as usize] = Some(page.slice_ref(part));
            }
        }
        parts.into_iter().collect::<Option<Vec<_>>>().filter(|it| !it.is_empty()).ok_or(error)
    }
}

/// A lost archive takes millions of segments with it. So the file has a run of lost ones as its last, and then
/// its first. `f09f8360` takes those for two segments, so an entry repeats the run, which that release keeps in its index.
fn with_lost_ranges(records: &[Record]) -> Vec<Record> {
    // That release would free these pages, where a recovery may have put a seal. So each such segment ends a run.
    let extents = records.iter().flat_map(|it| match it {
        Record::Fork(fork) => &fork.extents[..],
        Record::Unclaimed(pages) => std::slice::from_ref(pages),
        _ => &[],
    });
    let named = BTreeSet::from_iter(extents.map(|it| it.start.segment));
    let runs = records.chunk_by(|a, b| match (a, b) {
        (Record::Lost(a), Record::Lost(b)) => a + 1 == *b && !named.contains(a),
        _ => false,
    });
    let mut short = Vec::new();
    for run in runs {
        match *run {
            [Record::Lost(first), _, .., Record::Lost(last)] => {
                let ends = (first, last).encode();
                let key = Table::Segments.key(LOST_RUNS, blake3::hash(&ends).into());
                short.extend([
                    Record::Lost(last),
                    Record::Lost(first),
                    Record::Entry(key, ends.into()),
                ]);
            }
            _ => short.extend_from_slice(run),
        }
    }
    short
}

fn without_lost_ranges(short: Vec<Record>) -> Vec<Record> {
    let mut records = Vec::new();
    for record in short {
        match (records.last(), record) {
            (Some(&Record::Lost(last)), Record::Lost(first)) if first < last => {
                records.pop();
                records.extend((first..=last).map(Record::Lost));
            }
            (_, Record::Entry(key, _)) if key.is_of_lost_run() => {}
            (_, record) => records.push(record),
        }
    }
    records
}
