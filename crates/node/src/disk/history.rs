//! Keeping the history within the disk. One thread watches the disk's space. If the node has an
//! archive, another thread moves old blocks there.
//!
//! They are two threads so that an archive which hangs cannot hide that the node is over its limit.

use std::collections::VecDeque;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use kestrel_protocol::Cluster;
use kestrel_store::{Archiver, DiskSpace, Error, Reader, Rechecker, Store};

use crate::config::History;
use crate::disk::reporter::{DiskResult, Reporter};
use crate::stats::HistoryStats;

/// How often the space is measured, and how long the archiver rests when it has nothing to move.
const PERIOD: Duration = Duration::from_millis(250);
/// How often the space is measured on a node that has no archive.
const PERIOD_WITHOUT_ARCHIVE: Duration = Duration::from_secs(10);
/// After each failure the archiver rests for twice as long, up to this.
const LONGEST_REST: Duration = Duration::from_secs(5);
/// An archiver that has nothing to move checks its archive after resting for this long.
const CHECK_GAP: Duration = Duration::from_secs(10);
/// A warning is logged when its cause begins, and then this often while the cause lasts.
const REMINDER: Duration = Duration::from_secs(600);

/// The archiver keeps room for this many of the largest blocks. One is for the next new block, and a node
/// catches up within the others while earlier ones move.
const HEADROOM_BLOCKS: u64 = 4;

/// Blocks that do not connect get `1 / ORPHAN_SHARE` of the limit while the archive fails, or has kept the archiver
/// waiting for `HUNG_AFTER`. They get no less than `LEAST_ORPHANS` of the largest blocks take, since a node that returns
/// repairs the slots that are still live, and takes new ones, while the rest of its gap waits for room.
const ORPHAN_SHARE: u64 = 2;
const LEAST_ORPHANS: u64 = 20;
const HUNG_AFTER: Duration = Duration::from_secs(30);

/// The disk counts as filling once less than `1 / LOW_SHARE` of its bytes or of its inodes is free, or
/// if either will run out within `NOTICE`.
const LOW_SHARE: u64 = 10;
const NOTICE: Duration = Duration::from_secs(3 * 24 * 3600);

/// Old blocks are fetched beyond the limit only while the disk has space for this many of the largest, or
/// is not filling. That is several seconds of fetching, so the disk is measured again before it is full.
const SPARE_BLOCKS: u64 = 20;

/// The limit counts only the blocks' bytes, so blocks also move while less than `1 / FREE_INODES_SHARE` of the inodes
/// are free. That is more than the share at which the node warns, so a working archive raises no warning.
/// They also move while the disk has under twice the bytes at which it [is low](is_low).
const FREE_INODES_SHARE: u64 = LOW_SHARE / 2;

/// The forecast uses one sample of the free space from each minute of the last hour, and needs
/// five minutes of them.
const SAMPLE_GAP: Duration = Duration::from_secs(60);
const MAX_SAMPLES: usize = 60;
const LEAST_TREND: Duration = Duration::from_secs(300);

/// The handle on the two threads. Dropping it ends them, but does not wait for the archive.
pub(super) struct HistoryThreads {
    stats: Arc<Mutex<HistoryStats>>,
    wake_archiver: Sender<()>,
    _stop: Sender<()>,
}

impl HistoryThreads {
    pub(super) fn start(
        folder: PathBuf,
        reader: Reader,
        mover: Option<Mover>,
        reporter: impl Fn() -> Reporter,
    ) -> io::Result<Self> {
        let gauge = mover.as_ref().map(|mover| mover.gauge.clone());
        let (stop, stopped) = crossbeam_channel::bounded(0);
        let (wake_archiver, woken) = crossbeam_channel::bounded(1);
        if let Some(mut mover) = mover {
            let reporter = reporter();
            let work = move || while rest(&woken, mover.step(&reporter)) {};
            thread::Builder::new().name("kestrel-archive".into()).spawn(work)?;
        }
        let mut watch = Watch::new(folder, reader, gauge);
        let stats = watch.stats.clone();
        watch.measure_disk();
        let reporter = reporter();
        let work = move || watch.run(&stopped, &reporter);
        thread::Builder::new().name("kestrel-space".into()).spawn(work)?;
        Ok(Self { stats, wake_archiver, _stop: stop })
    }

    pub(super) fn wake_archiver(&self) {
        let _ = self.wake_archiver.try_send(());
    }

    pub(super) fn stats(&self) -> HistoryStats {
        update(&self.stats, |_| ())
    }
}

/// Changes the statistics, and returns them as they then are.
fn update(stats: &Mutex<HistoryStats>, change: impl FnOnce(&mut HistoryStats)) -> HistoryStats {
    let mut stats = stats.lock().expect("no change to the statistics panics");
    change(&mut stats);
    *stats
}

/// Waits for `time` or a signal, and returns whether the node is still running.
fn rest(signals: &Receiver<()>, time: Duration) -> bool {
    signals.recv_timeout(time) != Err(RecvTimeoutError::Disconnected)
}

/// Measures the local blocks, for the statistics and for the limit.
struct Gauge {
    archiver: Archiver,
    largest_block: LargestBlock,
    stats: Arc<Mutex<HistoryStats>>,
    /// When the archiver's latest step ended, unless there is an outage; and the room for orphans that the packet thread
    /// has been told.
    worked_at: Mutex<(Option<Instant>, Option<u64>)>,
}

impl Gauge {
    /// Changes [`Self::worked_at`], and tells the packet thread if the room for orphans has changed.
    fn note_work(
        &self,
        reporter: &Reporter,
        change: impl FnOnce(Option<Instant>) -> Option<Instant>,
    ) {
        let (worked_at, told) = &mut *self.worked_at.lock().expect("no report panics");
        *worked_at = change(*worked_at);
        let limit = update(&self.stats, |_| ()).limit_bytes.filter(|_| worked_at.is_none());
        let least = LEAST_ORPHANS * self.largest_block.0.load(Relaxed);
        // Each held block keeps a witness in the checkpoint, which no move frees.
        let is_crowded = worked_at.is_some() && self.archiver.have_witnesses_their_share();
        let room = if is_crowded { Some(0) } else { limit.map(|it| least.max(it / ORPHAN_SHARE)) };
        if std::mem::replace(told, room) != room {
            reporter.report(DiskResult::RoomForOrphans(room));
        }
    }

    fn measure(&self) -> HistoryStats {
        let measured = self.archiver.local_bytes().ok();
        update(&self.stats, |stats| {
            stats.local_bytes = measured.unwrap_or(stats.local_bytes);
            stats.archive = self.archiver.counts();
        })
    }
}

/// The size of the largest block, which an epoch can change. The packet thread tells the archiver.
#[derive(Clone)]
pub(crate) struct LargestBlock(Arc<AtomicU64>);

impl LargestBlock {
    pub(crate) fn of(cluster: &Cluster) -> Self {
        Self(Arc::new(AtomicU64::new(cluster.largest_block_bytes() as u64)))
    }

    pub(crate) fn follow(&self, cluster: &Cluster) {
        self.0.store(cluster.largest_block_bytes() as u64, Relaxed);
    }
}

/// The archive thread's work.
pub(crate) struct Mover {
    gauge: Arc<Gauge>,
    reader: Reader,
    rechecker: Rechecker,
    pause: Duration,
    /// How much longer it may rest before it checks the archive.
    until_check: Duration,
    failing: Warning,
}

impl Mover {
    pub(crate) fn new(store: &mut Store, history: History, largest_block: LargestBlock) -> Self {
        let archiver = store.archive_to(history.archive, history.local_limit_bytes);
        let limit_bytes = Some(history.local_limit_bytes);
        let stats = Arc::new(Mutex::new(HistoryStats { limit_bytes, ..HistoryStats::default() }));
        let worked_at = Mutex::new((Some(Instant::now()), None));
        let gauge = Arc::new(Gauge { archiver, largest_block, stats, worked_at });
        let (pause, until_check, failing) = Default::default();
        let rechecker = Rechecker::new(store.reader().with_archive());
        Self { gauge, reader: store.reader(), rechecker, pause, until_check, failing }
    }

    /// Moves a few segments if any need to go, and returns how long to rest.
    pub(crate) fn step(&mut self, reporter: &Reporter) -> Duration {
        self.gauge
            .archiver
            .set_headroom(HEADROOM_BLOCKS * self.gauge.largest_block.0.load(Relaxed));
        let step = self.move_or_check();
        self.gauge.note_work(reporter, |_| step.is_ok().then(Instant::now));
        self.gauge.measure();
        reporter.report_damage(&self.reader);
        update(&self.gauge.stats, |stats| {
            stats.archive_fault = step.is_err();
            stats.wrong_archive = match step {
                Err(Error::WrongArchive(why)) => Some(why),
                _ => None,
            };
        });
        let is_due = self.failing.is_due(step.is_err());
        self.pause = match step {
            Ok(true) => Duration::ZERO,
            Ok(false) => {
                reporter.recheck(&mut self.rechecker);
                PERIOD
            }
            Err(error) => {
                if is_due {
                    tracing::warn!(%error, "cannot move old blocks to the archive; keeping them");
                }
                (2 * self.pause).clamp(PERIOD, LONGEST_REST)
            }
        };
        self.pause
    }

    /// The check shows a wrong archive at once, and not only when the node reaches its limit. A step that has
    /// changed something does not stand in for it, since a seal or a checkpoint never calls the archive.
    fn move_or_check(&mut self) -> Result<bool, Error> {
        let until_check = std::mem::take(&mut self.until_check).saturating_sub(self.pause);
        let has_changed = self.gauge.archiver.step()?;
        if until_check.is_zero() {
            self.gauge.archiver.check()?;
        }
        self.until_check = if until_check.is_zero() { CHECK_GAP } else { until_check };
        Ok(has_changed)
    }
}

struct Watch {
    folder: PathBuf,
    reader: Reader,
    gauge: Option<Arc<Gauge>>,
    stats: Arc<Mutex<HistoryStats>>,
    byte_trend: Trend,
    inode_trend: Trend,
    filling: Warning,
    over_limit: Warning,
}

/// How many bytes or inodes a disk has. Both are 0 for the inodes of a file system that makes them as needed.
#[derive(Clone, Copy)]
struct Supply {
    free: u64,
    total: u64,
}

impl Watch {
    fn new(folder: PathBuf, reader: Reader, gauge: Option<Arc<Gauge>>) -> Self {
        let stats = gauge.as_ref().map_or_else(Arc::default, |gauge| gauge.stats.clone());
        let (byte_trend, inode_trend, filling, over_limit) = Default::default();
        Self { folder, reader, gauge, stats, byte_trend, inode_trend, filling, over_limit }
    }

    fn run(mut self, stopped: &Receiver<()>, reporter: &Reporter) {
        let period = if self.gauge.is_some() { PERIOD } else { PERIOD_WITHOUT_ARCHIVE };
        self.measure_blocks();
        while rest(stopped, period) {
            self.measure_disk();
            self.measure_blocks();
            self.look_for_hang(Instant::now(), reporter);
        }
    }

    fn look_for_hang(&self, now: Instant, reporter: &Reporter) {
        if let Some(gauge) = &self.gauge {
            gauge.note_work(reporter, |at| at.filter(|&at| now < at + HUNG_AFTER));
        }
    }

    fn measure_disk(&mut self) {
        let Ok(disk) = rustix::fs::statvfs(&self.folder) else { return };
        let bytes =
            Supply { free: disk.f_bavail * disk.f_frsize, total: disk.f_blocks * disk.f_frsize };
        self.note_disk(
            bytes,
            Supply { free: disk.f_favail.min(disk.f_files), total: disk.f_files },
        );
    }

    fn note_disk(&mut self, bytes: Supply, inodes: Supply) {
        let now = Instant::now();
        let times_left = [
            self.byte_trend.time_left(now, bytes.free),
            self.inode_trend.time_left(now, inodes.free),
        ];
        let time_left = times_left.into_iter().flatten().min();
        let is_filling = [bytes, inodes].iter().any(|it| is_filling(it.free, it.total, time_left));
        update(&self.stats, |stats| {
            (stats.disk_free_bytes, stats.disk_filling) = (bytes.free, is_filling);
            stats.archived_before = self.reader.archived_before();
        });
        if let Some(gauge) = &self.gauge {
            let largest_block = gauge.largest_block.0.load(Relaxed);
            let is_short = inodes.free < inodes.total / FREE_INODES_SHARE
                || is_low(bytes.free / 2, bytes.total, largest_block);
            let space = match is_low(bytes.free, bytes.total, largest_block) {
                true => DiskSpace::Low,
                false if is_short => DiskSpace::Short,
                false => DiskSpace::Ample,
            };
            gauge.archiver.set_disk_space(bytes.total, space);
        }
        if self.filling.is_due(is_filling) {
            let hours_left = time_left.map(|time| time.as_secs() / 3600);
            let (free_bytes, free_inodes) = (bytes.free, (inodes.total > 0).then_some(inodes.free));
            tracing::warn!(free_bytes, free_inodes, hours_left, "the disk is filling up");
        }
    }

    fn measure_blocks(&mut self) {
        let Some(gauge) = &self.gauge else { return };
        let stats = gauge.measure();
        if self.over_limit.is_due(stats.is_over_limit()) {
            let HistoryStats { local_bytes, limit_bytes, .. } = stats;
            tracing::warn!(local_bytes, limit_bytes, "the local blocks are over their limit");
        }
    }
}

/// Whether the disk is nearly full. A tenth of a large disk is plenty, and may be all that the limit leaves.
fn is_low(free_bytes: u64, total_bytes: u64, largest_block: u64) -> bool {
    free_bytes < (SPARE_BLOCKS * largest_block).min(total_bytes / LOW_SHARE)
}

fn is_filling(free: u64, total: u64, time_left: Option<Duration>) -> bool {
    free < total / LOW_SHARE || time_left.is_some_and(|time| time < NOTICE)
}

/// The disk's free bytes or inodes over the last hour, oldest first.
#[derive(Default)]
struct Trend(VecDeque<(Instant, u64)>);

impl Trend {
    /// Takes a sample, and forecasts when the disk will be full if the free space is falling.
    fn time_left(&mut self, now: Instant, free: u64) -> Option<Duration> {
        if self.0.back().is_none_or(|&(at, _)| now - at >= SAMPLE_GAP) {
            self.0.drain(..self.0.len().saturating_sub(MAX_SAMPLES - 1));
            self.0.push_back((now, free));
        }
        let &(then, free_then) = self.0.front().filter(|&&(at, _)| now - at >= LEAST_TREND)?;
        let per_second = free_then.checked_sub(free)? as f64 / (now - then).as_secs_f64();
        Duration::try_from_secs_f64(free as f64 / per_second).ok()
    }
}

/// When a warning was last logged.
#[derive(Default)]
struct Warning(Option<Instant>);

impl Warning {
    fn is_due(&mut self, applies: bool) -> bool {
        let is_due = applies && self.0.is_none_or(|at| at.elapsed() >= REMINDER);
        self.0 = if is_due { Some(Instant::now()) } else { self.0.filter(|_| applies) };
        is_due
    }
}

#[cfg(test)]
mod tests {
    use kestrel_protocol::{BlockInfo, Write};
    use kestrel_shred::{ClusterId, CodingRule, SecretKey, Shredder, Slot};
    use kestrel_testkit::{FrailArchive, FrailDisk};

    use super::*;

    const TERABYTE: u64 = 1_000_000_000_000;

    /// The hours for which a disk that loses so many bytes a minute has been reported as filling
    /// when it is full.
    fn hours_of_notice(total: u64, bytes_per_minute: u64) -> u64 {
        let (start, mut trend) = (Instant::now(), Trend::default());
        let minutes = (0..total / bytes_per_minute).filter(|&minute| {
            let free = total - minute * bytes_per_minute;
            is_filling(free, total, trend.time_left(start + SAMPLE_GAP * minute as u32, free))
        });
        minutes.count() as u64 / 60
    }

    #[test]
    fn a_disk_is_reported_as_filling_long_before_it_is_full() {
        let full_blocks = 150 * 8_000_000;
        assert_eq!(hours_of_notice(2 * TERABYTE, full_blocks), 27, "all but its first minutes");
        assert_eq!(hours_of_notice(20 * TERABYTE, full_blocks), 71, "three days");
        assert_eq!(hours_of_notice(TERABYTE, full_blocks / 100), 138, "its last tenth");
    }

    #[test]
    fn a_disk_is_low_only_once_it_has_space_for_few_blocks() {
        assert!(!is_low(TERABYTE / 20, TERABYTE, 8_000_000), "the limit is 95% of the disk");
        assert!(is_low(100_000_000, TERABYTE, 8_000_000));
        assert!(!is_low(100_000_000, 320_000_000, 8_000_000), "a third of a small disk is free");
        assert!(is_low(30_000_000, 320_000_000, 8_000_000));
    }

    fn store_of_small_blocks(count: u64) -> Store {
        let (cluster, key, mut parent) = (ClusterId([7; 32]), SecretKey::from_seed([9; 32]), None);
        let mut store =
            kestrel_testkit::open_store(Arc::new(FrailDisk::default()), "/data".as_ref(), cluster);
        store.set_segment_bytes(0);
        for slot in (0..count).map(Slot) {
            let shredder = Shredder::new(cluster, key.clone(), CodingRule::default(), slot, parent);
            let set = shredder.sets(b"small").next().unwrap().set();
            let (block, id) = (set.header().block().unwrap(), set.header().id());
            let info = BlockInfo { block, parent, len: 5, signer: key.public() };
            let writes =
                [Write::Set(set), Write::Block(info, vec![id], None), Write::Root(vec![block])];
            assert!(store.apply(&writes).iter().all(Result::is_ok));
            parent = Some(block);
        }
        store
    }

    /// A node whose blocks are far below its limit.
    fn below_the_limit() -> (Store, Mover, Watch, Reporter) {
        let mut store = store_of_small_blocks(20);
        let archive = Arc::new(FrailArchive::new(1));
        let history = History { archive, local_limit_bytes: TERABYTE / 2 };
        let mover = Mover::new(&mut store, history, LargestBlock(Arc::new(1000.into())));
        let gauge = Some(mover.gauge.clone());
        let watch = Watch::new("/".into(), store.reader(), gauge);
        (store, mover, watch, Reporter(Arc::new(drop)))
    }

    // Bug 1411.
    #[test]
    fn a_checkpoint_that_the_archiver_writes_does_not_end_the_fault_of_its_archive() {
        let (mut store, archive) = (store_of_small_blocks(20), FrailArchive::new(1));
        archive.shelf().fault = Some(kestrel_testkit::ArchiveFault::Down);
        let history = History { archive: Arc::new(archive), local_limit_bytes: 2_000_000 };
        let mut mover = Mover::new(&mut store, history, LargestBlock(Arc::new(1000.into())));
        // This seals the segment, and leaves its checkpoint to the archiver.
        drop(store.keeper());
        store.apply(&[Write::Trial(0)]);
        mover.step(&Reporter(Arc::new(drop)));
        assert!(mover.gauge.measure().archive_fault);
    }

    // Bug 734.
    #[test]
    fn orphans_are_bounded_for_as_long_as_the_archive_hangs() {
        let (_store, mut mover, watch, _) = below_the_limit();
        let (reports, reported) = crossbeam_channel::unbounded();
        let reporter = Reporter(Arc::new(move |result| {
            if let DiskResult::RoomForOrphans(bytes) = result {
                reports.send(bytes).unwrap();
            }
        }));
        let began = Instant::now();
        mover.step(&reporter);
        watch.look_for_hang(began, &reporter);
        assert!(reported.is_empty());
        (0..2).for_each(|_| watch.look_for_hang(Instant::now() + HUNG_AFTER, &reporter));
        (0..2).for_each(|_| _ = mover.step(&reporter));
        assert_eq!(Vec::from_iter(reported.try_iter()), [Some(TERABYTE / 4), None]);
    }

    #[test]
    fn blocks_move_below_the_limit_before_other_files_have_filled_the_disk() {
        for (free, moves) in [(40_000, false), (39_000, true), (0, true), (40_000, false)] {
            let (_store, mut mover, mut watch, reporter) = below_the_limit();
            watch.note_disk(Supply { free, total: TERABYTE }, Supply { free: 0, total: 0 });
            assert_eq!(mover.step(&reporter).is_zero(), moves, "{free} are free");
        }
    }

    #[test]
    fn as_inodes_run_out_blocks_move_below_the_limit_and_then_the_node_warns() {
        // The inodes that are free and in all; whether blocks move, and the node warns.
        for (free, total, expected) in [
            (0, 0, [false, false]),
            (300_000, 1_000_000, [false, false]),
            (150_000, 1_000_000, [true, false]),
            (50_000, 1_000_000, [true, true]),
            (1_000, 1_000_000, [true, true]),
            (250_000, 1_000_000, [false, false]),
        ] {
            let (_store, mut mover, mut watch, reporter) = below_the_limit();
            watch.note_disk(Supply { free: TERABYTE, total: TERABYTE }, Supply { free, total });
            let has_moved = mover.step(&reporter).is_zero();
            let is_filling = watch.stats.lock().unwrap().disk_filling;
            assert_eq!([has_moved, is_filling], expected, "{free} are free");
        }
    }

    #[test]
    fn a_disk_whose_free_space_is_steady_or_growing_has_no_forecast() {
        let (start, mut trend) = (Instant::now(), Trend::default());
        for minute in 0..200_u32 {
            let free = TERABYTE + u64::from(minute.saturating_sub(100));
            assert_eq!(trend.time_left(start + SAMPLE_GAP * minute, free), None);
        }
        assert_eq!(trend.0.len(), MAX_SAMPLES);
    }
}
