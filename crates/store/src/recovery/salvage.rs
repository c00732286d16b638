//! What is left of an index that cannot be used as it is: each sound page of each file, whether or not a
//! checkpoint lists it. An entry is made only once its record is durable, so every one is true.

use std::collections::{BTreeMap, BTreeSet};

use crate::archive::object::Object;
use crate::error::Result;
use crate::format::codec::Codec;
use crate::format::entry::{Entry, Table};
use crate::format::folder::{Folder, INDEX, Name};
use crate::format::record::Link;
use crate::format::run::Run;
use crate::recovery::sources;
use crate::state::index::Entries;

#[derive(Default)]
pub struct Salvage {
    /// The numbers of the files.
    pub files: BTreeSet<u64>,
    /// The files that have a rooted block of each segment.
    holders: BTreeMap<u32, BTreeSet<u64>>,
    /// The rooted blocks of the files that were last asked for, by segment.
    loaded: BTreeMap<u64, BTreeMap<u32, Vec<Link>>>,
    /// The object to which each segment is said to have moved.
    pub objects: BTreeMap<u32, Object>,
}

impl Salvage {
    /// Takes stock of the files of the index, but for those that are `in_use`.
    pub fn survey(folder: &Folder, in_use: &[Run]) -> Result<Self> {
        let mut salvage = Self::default();
        salvage.files.extend(folder.numbers::<u64>(INDEX)?);
        in_use.iter().for_each(|run| _ = salvage.files.remove(&run.number));
        for &file in &salvage.files {
            for entry in entries(folder, file)? {
                if let Some(link) = link_of(&entry) {
                    salvage.holders.entry(link.frame.segment).or_default().insert(file);
                } else if entry.0.table == Table::Segments
                    && let Some(object) = Object::decode(&entry.1)
                    && salvage.objects.get(&object.id.segment).is_none_or(|held| !held.is_sound)
                {
                    salvage.objects.insert(object.id.segment, object);
                }
            }
        }
        Ok(salvage)
    }

    /// The rooted blocks whose records were in a segment, in order. Ask for the segments in order too.
    pub fn rooted_in(&mut self, folder: &Folder, segment: u32) -> Result<Vec<Link>> {
        let mut links = Vec::new();
        for file in self.holders.remove(&segment).unwrap_or_default() {
            let mut by_segment = self.loaded.remove(&file).unwrap_or_default();
            if by_segment.is_empty() {
                let all = entries(folder, file)?.into_iter().filter_map(|entry| link_of(&entry));
                for link in all.filter(|link| link.frame.segment >= segment) {
                    by_segment.entry(link.frame.segment).or_default().push(link);
                }
            }
            links.extend(by_segment.remove(&segment).unwrap_or_default());
            self.loaded.insert(file, by_segment);
        }
        self.loaded.retain(|_, it| it.last_key_value().is_some_and(|(&last, _)| last > segment));
        links.sort_by_key(|link| link.info.block);
        Ok(links)
    }
}

/// The entries in the sound pages of one file.
pub fn entries(folder: &Folder, file: u64) -> Result<Entries> {
    let key = folder.key(Name::Run(file));
    let pages = sources::readable_pages(folder, Name::Run(file))?.into_iter().flatten();
    Ok(pages.filter_map(|page| Entry::decode_all(key.open(&page)?)).flatten().collect())
}

pub fn link_of(entry: &Entry) -> Option<Link> {
    Link::from_entry(entry).filter(|_| entry.0.table == Table::Chain)
}
