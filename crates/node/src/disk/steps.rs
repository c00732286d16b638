//! One step of each disk thread's work. No step waits for its queue or sleeps, so a test rig can
//! run them all in one thread, in any order.

use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use kestrel_protocol::{Compute, Precedence, Query, Write};
use kestrel_store::{Reader, Scrubber, Store};

use crate::disk::reporter::{DiskResult, Reporter};

/// The most writes that are applied as one batch. None is acknowledged until the whole batch is
/// done.
const WRITES_AT_ONCE: usize = 64;

/// The least time between two blocks that the scrub checks, so that an idle node uses little CPU.
pub(crate) const SCRUB_PAUSE: Duration = Duration::from_secs(2);

/// The most queries of peers that may wait for the archive. A peer may have twice as many open, so
/// a slow archive never keeps a peer from being served recent blocks.
pub(crate) const MAX_ARCHIVE_QUERIES: usize = 32;

/// A query is queued for the archive only while fewer than this many wait, so the last places are the members' (F7).
fn archive_places(precedence: Precedence) -> usize {
    match precedence {
        Precedence::Member => MAX_ARCHIVE_QUERIES,
        Precedence::Greeted | Precedence::Listed => MAX_ARCHIVE_QUERIES / 4,
        Precedence::Validator | Precedence::Stranger => MAX_ARCHIVE_QUERIES / 8,
    }
}

/// Applies `first` and the writes that are queued behind it. Returns whether they were all from the
/// middle of a block, so that more will come.
pub(crate) fn write(
    store: &mut Store,
    first: Write,
    queue: &Receiver<Write>,
    reporter: &Reporter,
) -> bool {
    let writes = Vec::from_iter([first].into_iter().chain(queue.try_iter()).take(WRITES_AT_ONCE));
    let started = Instant::now();
    let results = store.apply(&writes);
    let took = started.elapsed();
    let more_will_come = writes.iter().all(is_mid_block) && queue.is_empty();
    reporter.report(DiskResult::Written { writes, results, took });
    more_will_come
}

pub(super) fn is_mid_block(write: &Write) -> bool {
    matches!(write, Write::Set(set) if set.header().number > 0 && !set.header().last)
}

/// Answers a peer's query from the local disk, or passes it on to `archive_queries`.
pub(crate) fn serve(
    reader: &mut Reader,
    compute: &dyn Compute,
    mut query: Query,
    archive_queries: &Sender<Query>,
    reporter: &Reporter,
) {
    // If too many queries wait for the archive, the local disk answers: it has nothing.
    let has_room = archive_queries.len() < archive_places(query.precedence());
    if has_room && query.block_slot().is_some_and(|slot| reader.may_be_archived(slot)) {
        let Err(refused) = archive_queries.try_send(query) else { return };
        query = refused.into_inner();
    }
    reporter.report(DiskResult::Answered(query.answer(reader, compute)));
    reporter.report_damage(reader);
}

/// Answers a peer's query about a block that has moved to the archive.
pub(crate) fn serve_archived(
    reader: &Reader,
    compute: &dyn Compute,
    query: Query,
    reporter: &Reporter,
) {
    reporter.report(DiskResult::Answered(query.answer(&mut reader.with_archived(), compute)));
    reporter.report_damage(reader);
}

/// Runs a client's read.
pub(crate) fn read(reader: &Reader, read: impl FnOnce(&Reader), reporter: &Reporter) {
    read(reader);
    reporter.report_damage(reader);
}

/// The scrub, and its pace.
pub(crate) struct Scrub {
    reader: Reader,
    scrubber: Scrubber,
    bytes_per_second: u64,
}

impl Scrub {
    pub(crate) fn new(reader: Reader, bytes_per_second: u64) -> Self {
        Self { scrubber: Scrubber::new(reader.clone()), reader, bytes_per_second }
    }

    /// Checks one block, and returns how long to wait before the next. The pace must not be 0.
    pub(crate) fn step(&mut self, reporter: &Reporter) -> Duration {
        let bytes = self.scrubber.step();
        reporter.report(DiskResult::Scrubbed { bytes });
        reporter.report_damage(&self.reader);
        Duration::from_secs_f64(bytes as f64 / self.bytes_per_second as f64).max(SCRUB_PAUSE)
    }
}
