//! Downloading what a peer that catches up will ask for next.
//!
//! A call to S3 takes far longer than a peer waits for an answer, and one call at a time is slower than
//! the chain. But a peer's order is known: it traces headers backwards, and then fetches the blocks
//! forwards, each from its last set. So each of its queries plans a few [`Download`]s, which other
//! threads make side by side. Planning never waits for the archive, and no answer depends on it.

use std::iter::successors;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use kestrel_protocol::ValidatorIndex;
use kestrel_shred::{BlockRef, SetId, Slot};

use crate::error::Error;
use crate::read::archive_link::ArchiveLink;
use crate::read::archived::{BLOCKS_PER_QUERY, Run};
use crate::read::reader::Reader;

/// How many runs are downloaded from a set that is asked for on. At 200 ms a call that allows for three
/// times the rate of a chain of full blocks.
const RUNS_AHEAD: usize = 12;

/// For this long after a peer's query, nothing is planned for peers of a lower rank.
const FAVOUR: Duration = Duration::from_secs(1);

/// A peer repeats a refused request within 2.2 s and a round trip. So after this long it has what it lacked.
const ASKS_AGAIN_WITHIN: Duration = Duration::from_secs(3);

/// A block's headers, or one of its runs, that has a place in the cache and is yet to be read.
#[derive(Debug)]
pub struct Download {
    block: BlockRef,
    run: Option<Run>,
}

impl Reader {
    /// Plans for a peer that asks for the headers in `slots`: those of the last few blocks. Peers of a
    /// higher `rank` come first.
    pub fn plan_for_headers(&self, slots: RangeInclusive<Slot>, rank: u8) -> Vec<Download> {
        let Some((link, now)) = self.link_for(rank) else { return Vec::new() };
        let blocks = self.archived_blocks(slots, usize::MAX);
        headers_of(link, now, blocks.into_iter().rev().take(BLOCKS_PER_QUERY))
    }

    /// Plans for a peer that asks for a set: the headers of the next few blocks, and the first run that
    /// is lacking from that set on.
    pub fn plan_for_set(&self, slot: Slot, id: SetId, rank: u8) -> Vec<Download> {
        let Some((link, now)) = self.link_for(rank) else { return Vec::new() };
        let blocks = self.archived_blocks(slot..=Slot(u64::MAX), BLOCKS_PER_QUERY);
        let known = blocks.iter().map_while(|&it| Some((it, link.headers.get(now, it)?)));
        let runs = known.flat_map(|(block, headers)| {
            let last = headers.number_of(if block.slot == slot { id } else { block.id.into() });
            let first = last.map(|number| Run::of(&headers, number));
            let before =
                move |run: &Run| Some(Run::of(&headers, run.numbers.start.checked_sub(1)?));
            successors(first, before).map(move |run| (block, run))
        });
        let run =
            runs.take(RUNS_AHEAD).find(|(block, run)| link.runs.reserve(now, run.entry(*block)));
        let run = run.map(|(block, run)| Download { block, run: Some(run) });
        run.into_iter().chain(headers_of(link, now, blocks)).collect()
    }

    /// Notes that `peer` has asked for a set of `slot` that is not downloaded. Returns whether that is the
    /// oldest such slot for which it still asks.
    pub fn note_lacking(&self, peer: ValidatorIndex, slot: Slot) -> bool {
        let Some(link) = self.index.archive.get() else { return true };
        let (now, mut oldest) = (self.index.folder.disk.now(), link.oldest_lacking.lock());
        match oldest.get(&peer) {
            Some(&(older, until)) if older < slot && now < until => return false,
            Some(_) => {}
            None => oldest.retain(|_, (_, until)| now < *until),
        }
        oldest.insert(peer, (slot, now + ASKS_AGAIN_WITHIN));
        true
    }

    /// Makes a planned download. If that fails, the query that needs it tries again.
    pub fn download(&self, Download { block, run }: Download) {
        // A block that has been mended is served from its file.
        if matches!(self.prompt().block_sets(block), Err(Error::Archived(_))) {
            let _ = match run {
                Some(run) => self.index.object(block).and_then(|it| it.kept_run(&run)).map(drop),
                None => self.index.archived_headers(block).map(drop),
            };
        }
    }

    /// The link and the time, unless a peer of a higher rank has lately asked.
    fn link_for(&self, rank: u8) -> Option<(&ArchiveLink, Instant)> {
        let (link, now) = (self.index.archive.get()?, self.index.folder.disk.now());
        let mut favoured = link.favoured.lock();
        favoured.is_none_or(|(other, until)| other <= rank || until <= now).then(|| {
            *favoured = Some((rank, now + FAVOUR));
            (&**link, now)
        })
    }

    fn archived_blocks(&self, slots: RangeInclusive<Slot>, most: usize) -> Vec<BlockRef> {
        let (chain, before) = (self.prompt().chain(slots, most), self.archived_before());
        let blocks = chain.unwrap_or_default().into_iter().map(|info| info.block);
        blocks.filter(|block| block.slot < before).collect()
    }
}

fn headers_of(
    link: &ArchiveLink,
    now: Instant,
    blocks: impl IntoIterator<Item = BlockRef>,
) -> Vec<Download> {
    let lacking = blocks.into_iter().filter(|&block| link.headers.reserve(now, (block, 1)));
    lacking.map(|block| Download { block, run: None }).collect()
}
