//! Downloading what peers ask for, and what they will ask for next.
//!
//! One call to S3 at a time is far slower than the chain. But a peer's order is known: it traces headers
//! backwards, and then fetches the blocks forwards. So each of its queries plans a few [`Download`]s, which
//! other threads make side by side. Planning never waits for the archive.

use kestrel_protocol::ValidatorIndex;
use kestrel_shred::{SetId, Slot};

use crate::archive::downloads::{CHUNK_BYTES, KEPT_BYTES, Part, Reservation};
use crate::archive::reading::{Patience, Tiers};
use crate::error::{Error, Result};
use crate::format::record::{Link, StoredSet};
use crate::read::reader::Reader;

/// Reading ahead looks at this many blocks, which is what a peer fetches at once, and at no more of their
/// bytes than three times what a chain of 20 MB/s makes during a call of 200 ms.
const BLOCKS_AHEAD: usize = 64;
const BYTES_AHEAD: u64 = 12 * CHUNK_BYTES;

/// The most downloads that one query plans beyond those that it needs itself.
const PLANNED_AHEAD: usize = 8;

/// A query waits for a table and two chunks at most, which is all that one set takes.
const WAITS_PER_QUERY: usize = 3;

/// A part of an archived segment that has a place in memory, and is yet to be read.
#[derive(Debug)]
pub struct Download(Part, Reservation);

/// Whether a peer's query can be answered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Presence {
    /// It needs nothing from the archive that is not [here](Reader::with_downloaded).
    #[default]
    Here,
    /// What it needs is being downloaded.
    Coming,
    /// There is no place for that now.
    Busy,
}

/// What to do about a peer's query.
#[derive(Debug, Default)]
pub struct Plan {
    /// Whether it can be answered.
    pub presence: Presence,
    /// Each of these must be [made](Reader::download).
    pub downloads: Vec<Download>,
}

struct Planner {
    tiers: Tiers,
    /// This reader never waits for the archive.
    reader: Reader,
    /// A place is made only while the downloads that nobody has used yet take less than this.
    most_bytes: u64,
    peer: ValidatorIndex,
    plan: Plan,
}

impl Planner {
    fn want(&mut self, part: Part, most_bytes: u64) -> Presence {
        let (downloads, now) = (&self.tiers.link.downloads, self.reader.shared.folder.disk.now());
        if downloads.has(now, &part) {
            return Presence::Here;
        }
        let Some(new) = downloads.reserve(now, &part, self.peer, most_bytes) else {
            return Presence::Busy;
        };
        self.plan.downloads.extend(new.map(|reservation| Download(part, reservation)));
        Presence::Coming
    }

    /// The archived parts of those sets of a block that `is_wanted` picks, or else the table that lists them.
    fn parts(&self, link: Link, is_wanted: impl Fn(&StoredSet) -> bool) -> Result<Vec<Part>> {
        let chunks = |segment, range| -> Result<Vec<Part>> {
            let object = self.tiers.moved(segment)?;
            Ok(object.map(|it| Part::chunks(it.id, range).collect()).unwrap_or_default())
        };
        let manifest = match self.reader.manifest(link) {
            Err(Error::Archive(_)) => {
                let (downloads, now) =
                    (&self.tiers.link.downloads, self.reader.shared.folder.disk.now());
                return match self.tiers.table_of(link)?.filter(|it| !downloads.has(now, it)) {
                    Some(table) => Ok(vec![table]),
                    // The table is damaged, so the manifest is read from its frame.
                    None => chunks(link.frame.segment, link.frame.range(2 * CHUNK_BYTES as usize)),
                };
            }
            manifest => manifest?,
        };
        let sets = Vec::from_iter(manifest.sets.iter().filter(|set| is_wanted(set)));
        let is_near = |a: &&StoredSet, b: &&StoredSet| {
            a.at <= b.at && b.at <= a.at.plus(CHUNK_BYTES as usize)
        };
        let runs = sets.chunk_by(is_near);
        let parts = runs.map(|run| {
            chunks(run[0].at.segment, run[0].range().start..run[run.len() - 1].range().end)
        });
        Ok(parts.collect::<Result<Vec<_>>>()?.concat())
    }

    /// Plans what the query itself needs. Returns whether a block of its slot may have moved.
    fn need(&mut self, slot: Slot, is_wanted: impl Fn(&StoredSet) -> bool) -> Result<bool> {
        let links = self.reader.links_at(slot)?;
        for &link in &links {
            let parts = self.parts(link, &is_wanted)?;
            for part in parts.iter().cloned() {
                self.plan.presence = self.want(part, self.most_bytes).max(self.plan.presence);
            }
            // A part must not wait for one that has no place, or such parts could hold all the places for ever.
            if self.plan.presence == Presence::Coming {
                let now = self.reader.shared.folder.disk.now();
                parts.iter().for_each(|part| self.tiers.link.downloads.renew(now, part));
            }
        }
        let before = self.reader.shared.state.lock().archived.before;
        Ok(links.iter().any(|link| link.frame.segment < before))
    }

    /// Reading ahead leaves half of the places for what is asked for.
    fn read_ahead(&mut self, links: impl Iterator<Item = Link>, wants_sets: bool) -> Result<()> {
        let most = self.plan.downloads.len() + PLANNED_AHEAD;
        for link in links {
            for part in self.parts(link, |_| wants_sets)? {
                if self.want(part, self.most_bytes / 2) == Presence::Busy
                    || self.plan.downloads.len() == most
                {
                    return Ok(());
                }
            }
        }
        Ok(())
    }
}

impl Reader {
    /// Plans for a peer that asks for the headers from `slot` backwards. Nothing is planned for it while more
    /// than this `share` of the memory for downloads is taken.
    pub fn plan_for_headers(&self, slot: Slot, peer: ValidatorIndex, share: f64) -> Plan {
        self.plan(peer, share, |planner| {
            if !planner.need(slot, |_| false)? {
                return Ok(());
            }
            let earlier = self.links_until(slot, 2 * BLOCKS_AHEAD)?;
            planner.read_ahead(earlier.into_iter().rev(), false)
        })
    }

    /// The same for one that asks for a set, or else for the last set of a block.
    pub fn plan_for_set(
        &self,
        slot: Slot,
        id: Option<SetId>,
        peer: ValidatorIndex,
        share: f64,
    ) -> Plan {
        self.plan(peer, share, |planner| {
            let is_asked = |set: &StoredSet| id.map_or(set.header.last, |id| set.header.id() == id);
            if !planner.need(slot, is_asked)? || id.is_none() {
                return Ok(());
            }
            let (later, mut bytes) = (self.links_from(slot, BLOCKS_AHEAD)?, 0);
            let near = later.into_iter().take_while(|link| {
                let is_near = bytes < BYTES_AHEAD;
                bytes += u64::from(link.info.len);
                is_near
            });
            planner.read_ahead(near, true)
        })
    }

    fn plan(
        &self,
        peer: ValidatorIndex,
        share: f64,
        make: impl FnOnce(&mut Planner) -> Result<()>,
    ) -> Plan {
        let Some(tiers) = self.tiers(Patience::Nothing) else { return Plan::default() };
        let (reader, most_bytes) = (self.with_downloaded(), (KEPT_BYTES as f64 * share) as u64);
        let mut planner = Planner { tiers, reader, most_bytes, peer, plan: Plan::default() };
        // What cannot be planned cannot be read either, and the answer says so.
        let _ = make(&mut planner);
        planner.plan
    }

    /// Makes a planned download. If that fails, a query that waits for it tries again.
    pub fn download(&self, Download(part, _reservation): Download) {
        _ = self.tiers(Patience::Nothing).map(|tiers| tiers.download(&part, 0));
    }

    /// A reader for peers that also has what has been downloaded. It never waits for the archive.
    pub fn with_downloaded(&self) -> Self {
        self.with_tiers(Patience::Nothing)
    }

    /// The same, but it waits for the downloads that have been planned.
    pub fn with_planned(&self) -> Self {
        self.with_tiers(Patience::PlannedDownloads)
    }

    /// A reader for one query of a peer, which may also begin a few downloads. So a small request cannot cause many.
    pub fn with_archived(&self) -> Self {
        self.with_tiers(Patience::Downloads(WAITS_PER_QUERY.into()))
    }
}
