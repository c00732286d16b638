//! One step of each disk thread's work. No step waits for its queue or sleeps, so a test rig can
//! run them all in one thread, in any order.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crossbeam_channel::Sender;
use kestrel_protocol::{Compute, Precedence, Query, ValidatorIndex, Write};
use kestrel_shred::{SetId, Slot};
use kestrel_store::{Download, Plan, Presence, Reader, Rechecker, Scrubber, Store};

use crate::disk::reporter::{DiskResult, Reporter};

/// The least pause before the scrub's first two rounds. It then doubles up to the second value, so that a node with few
/// blocks does not spend its time on reading the same ones.
pub(crate) const SCRUB_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_SCRUB_PAUSE: Duration = Duration::from_secs(60);

/// The scrub's pace counts a smaller block as this large, since opening its file costs as much.
const SCRUB_MIN_BYTES: u64 = 64 << 10;

/// A step of the scrub ends once it has counted this much, because clients' reads wait for it.
const SCRUB_STEP_BYTES: u64 = 1 << 20;

/// On a disk that reads fewer bytes a second than this, the scrub slows down in proportion, but at most so many times.
const IDLE_DISK_RATE: f64 = 100e6;
const SCRUB_MOST_SLOWDOWN: f64 = 10.0;

/// The most queries that may wait for the archive, in all and of one peer. Twice as many may be open, so
/// a slow archive never keeps a peer from being served recent blocks.
pub(crate) const MAX_ARCHIVE_QUERIES: usize = 256;
const MAX_ARCHIVE_QUERIES_PER_PEER: usize = 32;

/// How many queries may be waiting for the archive, and what share of the memory for downloads may be taken,
/// for a peer to add to that. So the last places are the members' (F7).
fn archive_places(precedence: Precedence) -> (usize, f64) {
    match precedence {
        Precedence::Member => (MAX_ARCHIVE_QUERIES, 1.0),
        Precedence::Greeted | Precedence::Listed => (MAX_ARCHIVE_QUERIES_PER_PEER, 0.75),
        Precedence::Validator | Precedence::Stranger => (MAX_ARCHIVE_QUERIES_PER_PEER / 8, 0.5),
    }
}

/// How many downloads are made at once for peers.
pub(crate) const DOWNLOADS_AT_ONCE: usize = 24;

/// The queues of the threads that call the archive for peers.
pub(crate) struct ArchiveQueues {
    queries: Sender<Query>,
    /// The peers of the latest queries in that queue, oldest first, and the sets that they ask for.
    peers: VecDeque<(ValidatorIndex, Option<(Slot, SetId)>)>,
    downloads: Sender<Download>,
}

impl ArchiveQueues {
    pub(crate) fn new(queries: Sender<Query>, downloads: Sender<Download>) -> Self {
        Self { queries, peers: VecDeque::new(), downloads }
    }

    /// Has a query wait for its download, or returns it if too many wait.
    fn hold(&mut self, query: Query) -> Option<Query> {
        let (peer, places) = (query.peer(), archive_places(query.precedence()).0);
        self.peers.drain(..self.peers.len() - self.queries.len());
        let of_peer = self.peers.iter().filter(|it| it.0 == peer).count();
        let set = query.asked_set();
        let is_repeat = set.is_some() && self.peers.contains(&(peer, set));
        if is_repeat || self.peers.len() >= places || of_peer >= MAX_ARCHIVE_QUERIES_PER_PEER {
            return Some(query);
        }
        self.peers.push_back((peer, set));
        self.queries.try_send(query).err().map(|refused| refused.into_inner())
    }
}

/// Applies a batch of writes, and answers it.
pub(crate) fn write(store: &mut Store, writes: Vec<Write>, reporter: &Reporter) {
    let started = Instant::now();
    let results = store.apply(&writes);
    let took = started.elapsed();
    let is_only_sets = writes.iter().all(|write| write.set().is_some());
    reporter.report(DiskResult::Written { writes, results, took });
    if !is_only_sets && let Some(bytes) = store.take_room_ahead() {
        reporter.report(DiskResult::RoomAhead(bytes));
    }
    if !is_only_sets && let Some(is_crowded) = store.take_crowding() {
        reporter.report(DiskResult::RoomForOrphans(is_crowded.then_some(0)));
    }
}

/// Answers a peer's query from the local disk or from what has been downloaded, or passes it on to `archive`.
pub(crate) fn serve(
    reader: &mut Reader,
    compute: &dyn Compute,
    mut query: Query,
    archive: &mut ArchiveQueues,
    reporter: &Reporter,
) {
    let Plan { presence, downloads } = plan(reader, &query);
    downloads.into_iter().for_each(|it| _ = archive.downloads.send(it));
    if presence == Presence::Coming {
        let Some(refused) = archive.hold(query) else { return };
        query = refused;
    }
    reporter.report(DiskResult::Answered(match presence {
        Presence::Here => query.answer(&mut reader.with_downloaded(), compute),
        // Too many queries wait for the archive, so the local disk answers: it has nothing.
        Presence::Coming | Presence::Busy => query.put_off(reader, compute),
    }));
    reporter.report_damage(reader);
}

/// What to download for a query, and for those that will follow it. Who has more places comes first (F7).
fn plan(reader: &Reader, query: &Query) -> Plan {
    let share = archive_places(query.precedence()).1;
    match (query.asked_set(), query.asked_headers(), query.block_slot()) {
        (Some((slot, set)), ..) => reader.plan_for_set(slot, Some(set), query.peer(), share),
        (_, Some(slots), _) => reader.plan_for_headers(*slots.end(), query.peer(), share),
        (.., Some(slot)) => reader.plan_for_set(slot, None, query.peer(), share),
        _ => Plan::default(),
    }
}

/// Downloads something that a peer is expected to ask for.
pub(crate) fn download(reader: &Reader, download: Download, reporter: &Reporter) {
    reader.download(download);
    reporter.report_damage(reader);
}

/// Answers a peer's query about a block that has moved to the archive.
pub(crate) fn serve_archived(
    reader: &Reader,
    compute: &dyn Compute,
    query: Query,
    reporter: &Reporter,
) {
    // A download of its own would hold up all the other queries, until their chunks were gone too. A peer
    // asks again for sets and headers.
    let is_repeated = query.asked_set().is_some() || query.asked_headers().is_some();
    let mut store = if is_repeated { reader.with_planned() } else { reader.with_archived() };
    reporter.report(DiskResult::Answered(query.answer(&mut store, compute)));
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
    rechecker: Rechecker,
    bytes_per_second: u64,
    /// The least pause after the present round.
    pause: Duration,
    /// What that round has checked, and how much of this or of what it has read has been paid for by rests.
    checked: u64,
    paid: u64,
}

impl Scrub {
    pub(crate) fn new(reader: Reader, bytes_per_second: u64) -> Self {
        Self {
            scrubber: Scrubber::new(reader.clone()),
            rechecker: Rechecker::new(reader.clone()),
            reader,
            bytes_per_second,
            pause: SCRUB_PAUSE,
            checked: 0,
            paid: 0,
        }
    }

    /// Checks a few blocks, and returns how long to wait before the next. The pace must not be 0.
    pub(crate) fn step(&mut self, reporter: &Reporter, now: impl Fn() -> Instant) -> Duration {
        reporter.recheck(&mut self.rechecker);
        let (mut bytes, mut counted, started) = (0, 0, now());
        while counted < SCRUB_STEP_BYTES.min(self.bytes_per_second) {
            let read = self.scrubber.step();
            (bytes, self.checked) = (bytes + read, self.checked + read.max(SCRUB_MIN_BYTES));
            counted =
                self.checked.max(self.scrubber.chunk_bytes()).saturating_sub(self.paid).max(1);
            if self.scrubber.is_between_rounds() {
                break;
            }
        }
        self.scrubber.take_flaws().iter().for_each(|flaw| tracing::warn!("{flaw}"));
        reporter.report(DiskResult::Scrubbed { bytes });
        reporter.report_damage(&self.reader);
        let rest = Duration::from_secs_f64(counted as f64 / self.bytes_per_second as f64);
        let rest = rest.mul_f64(scrub_slowdown(counted, now() - started));
        if !self.scrubber.is_between_rounds() {
            self.paid += counted;
            return rest;
        }
        (self.checked, self.paid) = (0, 0);
        let longer = (2 * self.pause).min(LONGEST_SCRUB_PAUSE);
        rest.max(std::mem::replace(&mut self.pause, longer))
    }
}

/// How many times longer the scrub rests after a step, so that it gives way to blocks on a busy disk.
fn scrub_slowdown(bytes: u64, took: Duration) -> f64 {
    (took.as_secs_f64() * IDLE_DISK_RATE / bytes as f64).clamp(1.0, SCRUB_MOST_SLOWDOWN)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use kestrel_protocol::BlockInfo;
    use kestrel_shred::{ClusterId, CodingRule, SecretKey, Shredder, Slot};
    use kestrel_testkit::FrailDisk;

    use super::*;

    /// The rests that the scrub takes in its first round of 200 small blocks.
    fn rests(bytes_per_second: u64) -> Vec<Duration> {
        let (id, key) = (ClusterId([1; 32]), SecretKey::from_seed([1; 32]));
        let disk = Arc::new(FrailDisk::default());
        let mut store = kestrel_testkit::open_store(disk, "/node".as_ref(), id);
        let mut parent = None;
        for slot in (0..200).map(Slot) {
            let mut cut = Shredder::new(id, key.clone(), CodingRule::default(), slot, parent);
            let set = cut.next_set(b"bytes").set();
            let block = set.header().block().unwrap();
            let info = BlockInfo { block, parent, len: 5, signer: key.public() };
            let claim = Write::Block(info, vec![block.id.into()], None);
            let writes = [Write::Set(set), claim, Write::Root(vec![block])];
            assert!(store.apply(&writes).iter().all(Result::is_ok));
            parent = Some(block);
        }
        let (mut scrub, reporter) =
            (Scrub::new(store.reader(), bytes_per_second), Reporter(Arc::new(drop)));
        let now = Instant::now();
        let mut rests = vec![scrub.step(&reporter, || now)];
        while !scrub.scrubber.is_between_rounds() {
            rests.push(scrub.step(&reporter, || now));
        }
        rests
    }

    #[test]
    fn the_scrub_gives_way_on_a_busy_disk_but_never_stops() {
        let slowdown = |ms| scrub_slowdown(1_000_000, Duration::from_millis(ms)).round();
        assert_eq!([0, 10, 40, 60_000].map(slowdown), [1.0, 1.0, 4.0, 10.0]);
    }

    #[test]
    fn the_scrub_of_a_small_store_slows_to_a_round_a_minute() {
        let disk = Arc::new(FrailDisk::default());
        let store = kestrel_testkit::open_store(disk, "/node".as_ref(), ClusterId([1; 32]));
        let (mut scrub, now) = (Scrub::new(store.reader(), 2_000_000), Instant::now());
        let rests = [(); 7].map(|()| scrub.step(&Reporter(Arc::new(drop)), || now).as_secs());
        assert_eq!(rests, [2, 4, 8, 16, 32, 60, 60]);
    }

    // Bug 2620.
    #[test]
    fn the_scrub_reads_no_faster_than_its_pace_among_small_blocks_of_a_busy_node() {
        let (id, key) = (ClusterId([1; 32]), SecretKey::from_seed([1; 32]));
        let disk = Arc::new(FrailDisk::default());
        let mut store = kestrel_testkit::open_store(disk.clone(), "/node".as_ref(), id);
        let mut slots = (0..).map(Slot);
        for commit in 0..400 {
            let blocks = slots.by_ref().take(if commit % 4 == 0 { 1 } else { 12 });
            let writes = Vec::from_iter(blocks.flat_map(|slot| {
                let mut cut = Shredder::new(id, key.clone(), CodingRule::default(), slot, None);
                let set = cut.next_set(&[1; 2000]).set();
                let block = set.header().block().unwrap();
                let info = BlockInfo { block, parent: None, len: 2000, signer: key.public() };
                [Write::Set(set), Write::Block(info, vec![block.id.into()], None)]
            }));
            assert!(store.apply(&writes).iter().all(Result::is_ok));
        }
        let (mut scrub, now) = (Scrub::new(store.reader(), 2_000_000), Instant::now());
        disk.machine().bytes_read = 0;
        let rests = [(); 5].map(|()| scrub.step(&Reporter(Arc::new(drop)), || now));
        let pace = disk.machine().bytes_read as f64 / rests.iter().sum::<Duration>().as_secs_f64();
        assert!((1e6..2.1e6).contains(&pace), "{pace} B/s");
    }

    // Bug 132.
    #[test]
    fn the_scrub_keeps_its_pace_in_short_steps_and_rests_after_a_round() {
        for (pace, seconds) in [(100_000, 130..135), (2_000_000, 6..9), (1_000_000_000, 2..3)] {
            let rests = rests(pace);
            let round: Duration = rests.iter().sum();
            assert!(seconds.contains(&round.as_secs()), "a round takes {round:?} at {pace} B/s");
            assert!(rests.len() >= 200 / 16 && rests.last() >= Some(&SCRUB_PAUSE), "{rests:?}");
        }
    }
}
