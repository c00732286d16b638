//! Reading everything back in the background, so that damage is found before a block is needed.

use std::sync::Arc;

use kestrel_shred::Slot;

use crate::check::chunks::{CHUNK, Chunks};
use crate::check::copies::{Flaw, Round};
use crate::format::entry::ALL_SLOTS;
use crate::format::record::Link;
use crate::io::buffer::PAGE;
use crate::read::lookup::Want;
use crate::read::reader::Reader;

/// How many links of the rooted chain are read at a time.
const LINKS: usize = 256;

/// The most flaws that wait to be taken.
const MAX_FLAWS: usize = 16;

/// Checks the whole folder in endless rounds: first the forks, then the rooted chain from the root
/// backwards, and beside those every page that is kept twice. It leaves the archive out.
///
/// A damaged block is reported through [`Reader::take_damaged`]. A page that has lost one copy gets it back.
#[derive(Debug)]
pub struct Scrubber {
    reader: Reader,
    /// What the present round has lately read.
    chunks: Arc<Chunks>,
    /// The blocks to check next, last first.
    queue: Vec<Link>,
    /// The latest slot of the rooted chain that this round has yet to queue.
    rooted_until: Option<Slot>,
    files: Round,
    flaws: Vec<Flaw>,
}

impl Scrubber {
    /// Starts with the newest blocks, which are the likeliest to be asked for.
    pub fn new(reader: Reader) -> Self {
        let (queue, rooted_until, files, flaws) = Default::default();
        Self {
            chunks: Chunks::new(reader.shared.clone()),
            reader,
            queue,
            rooted_until,
            files,
            flaws,
        }
    }

    /// Checks one block and a few pages. Returns about how many bytes that read, and never 0, so that the
    /// caller can pace the scrub.
    pub fn step(&mut self) -> u64 {
        if self.is_between_rounds() {
            self.queue = self.reader.shared.state.lock().forks.values().map(|it| it.link).collect();
            self.rooted_until = Some(*ALL_SLOTS.end());
            self.chunks = Chunks::new(self.reader.shared.clone());
            self.files = Round::new(&self.reader.shared, true);
        }
        if self.queue.is_empty() {
            self.queue_rooted();
        }
        let block = self.queue.pop().inspect(|&link| self.check(link));
        let known = self.flaws.len();
        let pages = self.files.step(&self.reader.shared, &*self.chunks, &mut self.flaws);
        if self.flaws[known..].iter().any(|flaw| matches!(flaw, Flaw::Unreadable(_))) {
            // Reading a proof that was on a lost page reports it, so that it is fetched again.
            self.reader
                .proofs()
                .into_iter()
                .for_each(|(slot, key)| _ = self.reader.read_proof(slot, key));
        }
        self.flaws.truncate(MAX_FLAWS);
        block.map_or(0, |link| u64::from(link.info.len)) + pages + PAGE as u64
    }

    /// How many bytes of chunks the present round has read. Among small blocks that can be several times what its steps
    /// have checked, since the search for a folded frame reads others on its way.
    pub fn chunk_bytes(&self) -> u64 {
        self.chunks.read_bytes()
    }

    /// Whether the next step begins a new round.
    pub fn is_between_rounds(&self) -> bool {
        self.queue.is_empty() && self.rooted_until.is_none() && self.files.is_over()
    }

    /// Takes what has been found since the last call, apart from damaged blocks.
    pub fn take_flaws(&mut self) -> Vec<Flaw> {
        std::mem::take(&mut self.flaws)
    }

    /// Reads a block, which reports it if it is damaged.
    fn check(&self, link: Link) {
        let is_sound = |reader: &Reader| reader.reread(link, |_| Ok(())).is_ok();
        let quick =
            Reader { source: self.chunks.clone(), reports_damage: false, ..self.reader.clone() };
        if u64::from(link.info.len) > CHUNK || !is_sound(&quick) {
            is_sound(&self.reader);
        }
    }

    fn queue_rooted(&mut self) {
        let Some(until) = self.rooted_until.take() else { return };
        match self.reader.links(Slot(0), until, Want::Last(LINKS)) {
            Ok(links) => self.queue = links,
            Err(error) => self.flaws.push(error.into()),
        }
        if self.queue.len() == LINKS {
            self.rooted_until = self.queue[0].info.block.slot.0.checked_sub(1).map(Slot);
        }
        self.queue.retain(|link| !self.reader.is_out_of_reach(link.frame));
    }
}
