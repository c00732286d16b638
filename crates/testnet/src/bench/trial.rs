//! One trial: the benchmark sends some slots' traffic to a real `kestrel node` process, and checks
//! everything that the node does.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use std::{io, thread};

use kestrel_protocol::Time;
use serde::Serialize;
use tokio::sync::{Mutex, mpsc};

use super::accounts::Accounts;
use super::client::{self, Progress};
use super::generator::Generator;
use super::node::{KEPT_BYTES, Node, Used};
use super::stage::{Stage, now};
use super::waits::Waits;
use super::{Bench, spawn};

/// How often the accounts are closed and old blocks are freed.
const ROUND: Duration = Duration::from_millis(20);

/// After the last packet the node has this long to complete its blocks, and then `SETTLE_DELAY` to finish sending.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(1);
pub(super) const SETTLE_DELAY: Duration = Duration::from_millis(100);

/// Reading is given up once no block has come for this long.
const READ_TIMEOUT: Duration = Duration::from_secs(10);

/// The connections over which blocks are read back.
const READERS: usize = 8;

/// The benchmark was itself too slow if over 1% of its sends were later than this, or of its reads than that.
const LATEST_SEND_MS: f64 = 20.0;
const LATEST_READ_MS: f64 = 100.0;

/// What goes on beside the broadcast.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    /// Nothing. The blocks are read back afterwards, if the disk may keep them all.
    Plain,
    /// Peers ask the node for repair.
    Serving,
    /// The client reads each block as soon as it is complete. The first block that is lost or not fully relayed ends the trial.
    Rate,
}

/// The results of one trial.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Trial {
    /// The blocks' megabytes a second.
    pub mb_s: f64,
    /// How many shards the node had.
    pub shards: usize,
    /// The length of each block.
    pub block_bytes: usize,
    /// For how long blocks were played.
    pub seconds: f64,
    /// The number of blocks that were played.
    pub blocks: usize,
    /// The node's CPU time for each block, user and system, over all its threads.
    pub cpu_ms: f64,
    /// The same by the names of the threads.
    pub threads_ms: BTreeMap<String, f64>,
    /// How often each of those goes to sleep, for each block.
    pub threads_sleeps: BTreeMap<String, f64>,
    /// How often the store syncs, for each block.
    pub syncs: f64,
    /// Whether that includes serving every block to a client through gRPC.
    pub includes_reading: bool,
    /// The node's peak resident memory.
    pub max_rss_mb: f64,
    /// The number of packets that the node was sent, for each block.
    pub packets_in: usize,
    /// The number of shreds that the node relayed, for each block.
    pub packets_out: usize,
    /// The bytes of the datagrams that the node was sent, for each byte of block.
    pub copies_in: f64,
    /// The bytes of the shreds that the node relayed, for each byte of block.
    pub copies_out: f64,
    /// The mean number of packets that reached the node joined, and that reached a peer joined.
    pub run_in: f64,
    /// See `run_in`.
    pub run_out: f64,
    /// The number of statuses that the node sent, for each block.
    pub acks: f64,
    /// The number of shreds that the node served as repair, for each block.
    pub served: usize,
    /// The time from a shred being sent to the node until the node's child has that shred.
    pub relay_ms: Waits,
    /// The time from the last packet that a block needed until the client is told that the block is
    /// complete.
    pub complete_ms: Waits,
    /// The time from then until the client has the block's last byte, if it reads while the blocks come.
    pub read_ms: Waits,
    /// What became of the first block that was not read back right.
    pub first_misread: Option<String>,
    /// The number of blocks that the node did not complete in time, or whose bytes read back wrong.
    pub failed_blocks: usize,
    /// Those of them that it did not complete in time.
    pub late_blocks: usize,
    /// How many seconds into the trial the first block was that came late or was not fully relayed.
    pub first_fault_seconds: Option<f64>,
    /// The number of blocks that no status of the node confirmed in full.
    pub misacknowledged_blocks: usize,
    /// The number of shreds that the node owed to a child, and that never arrived there.
    pub unrelayed: usize,
    /// The number of datagrams that the node should not have sent: duplicates, altered shreds, and
    /// shreds for the wrong peer.
    pub wrong_packets: usize,
    /// The furthest that the generator fell behind its schedule.
    pub generator_lag_ms: f64,
    /// How far it was behind for 99% of its sends.
    pub generator_lag_p99_ms: f64,
    /// How long the played validators took to read 99% of what they were sent.
    pub peers_lag_p99_ms: f64,
    /// Whether either lag was so large that the trial says nothing certain about the node.
    pub benchmark_was_late: bool,
    /// The node's own counters, where they are not 0.
    pub counters: BTreeMap<String, u64>,
}

impl Trial {
    /// Whether the node did all its work, and nothing else.
    pub fn is_right(&self) -> bool {
        self.failed_blocks + self.misacknowledged_blocks + self.unrelayed + self.wrong_packets == 0
    }
}

impl Bench<'_> {
    /// Starts a fresh node, and sends it `slots` slots of traffic.
    pub(super) fn trial(&self, stage: &Stage, slots: u64, kind: Kind) -> io::Result<Trial> {
        let (accounts, progress) = (Arc::<Accounts>::default(), Arc::<Progress>::default());
        let includes_reading = kind == Kind::Rate || slots * stage.load.slot_bytes() > KEPT_BYTES;
        let run = || {
            let node = self.start_node(stage, slots)?;
            let (queue, unread) = mpsc::unbounded_channel();
            let (shared, unread) =
                ((accounts.clone(), progress.clone()), Arc::new(Mutex::new(unread)));
            let events = self.runtime.spawn(client::follow(
                node.client.clone(),
                stage.load.lanes,
                shared,
                queue,
            ));
            let start_readers = |count| {
                (0..count).try_for_each(|_| {
                    let client = self.runtime.block_on(node.connect())?;
                    self.runtime.spawn(client::read(client, unread.clone(), progress.clone()));
                    io::Result::Ok(())
                })
            };
            let early_readers = if includes_reading { READERS } else { 0 };
            start_readers(early_readers)?;
            let used = self.play(stage, &node, (slots, kind), (&accounts, &progress))?;
            if events.is_finished() {
                self.runtime.block_on(events)?.map_err(io::Error::other)?;
            }
            start_readers(READERS - early_readers)?;
            finish_reading(&progress);
            Ok((used, self.runtime.block_on(node.stop())))
        };
        let ((used, counters), heard) = self.peers.listen(stage, |it| accounts.check(it), run)?;

        let tally = accounts.tally();
        let (blocks, lateness) = (tally.blocks, tally.lateness.waits());
        let copies = |bytes: usize| bytes as f64 / tally.block_bytes as f64;
        let seconds =
            |blocks| (blocks * stage.load.block_bytes) as f64 / 1e6 / stage.load.mb_per_second();
        let to_confirm = if stage.cluster.settings().acknowledge { blocks } else { 0 };
        let peers_lag_p99_ms = heard.lag.waits().p99;
        Ok(Trial {
            mb_s: stage.load.mb_per_second(),
            shards: if used.threads_ms.contains_key("kestrel-shard") {
                stage.width.get()
            } else {
                1
            },
            block_bytes: stage.load.block_bytes,
            seconds: seconds(blocks),
            blocks,
            cpu_ms: used.cpu_ms,
            threads_ms: used.threads_ms,
            threads_sleeps: used.threads_sleeps,
            syncs: used.syncs,
            includes_reading,
            max_rss_mb: used.max_rss_mb,
            packets_in: tally.packets_in / blocks,
            packets_out: tally.packets_out / blocks,
            copies_in: copies(tally.bytes_in),
            copies_out: copies(tally.bytes_out),
            run_in: tally.packets_in as f64 / tally.runs_in as f64,
            run_out: heard.mean_run(),
            acks: tally.statuses as f64 / blocks as f64,
            served: tally.served / blocks,
            relay_ms: tally.relay_waits.waits(),
            complete_ms: tally.completion_waits.waits(),
            read_ms: match includes_reading {
                true => progress.waits.lock().expect("no panics").waits(),
                false => Waits::default(),
            },
            first_misread: progress.first_failure.get().cloned(),
            failed_blocks: blocks - progress.right.load(Relaxed).min(tally.completed),
            late_blocks: blocks - tally.completed,
            first_fault_seconds: tally.before_first_fault.map(seconds),
            misacknowledged_blocks: to_confirm.abs_diff(tally.confirmed),
            unrelayed: tally.unrelayed,
            wrong_packets: tally.wrong_packets,
            generator_lag_ms: lateness.max,
            generator_lag_p99_ms: lateness.p99,
            peers_lag_p99_ms,
            benchmark_was_late: lateness.p99 > LATEST_SEND_MS || peers_lag_p99_ms > LATEST_READ_MS,
            counters,
        })
    }

    /// Plays the slots and closes all their accounts. Returns what the node has used for each block after the warm-up.
    fn play(
        &self,
        stage: &Stage,
        node: &Node,
        (slots, kind): (u64, Kind),
        (accounts, progress): (&Accounts, &Progress),
    ) -> io::Result<Used> {
        let (peers, stop) = (&self.peers, &AtomicBool::new(false));
        let used = || self.runtime.block_on(node.used());
        let clock = stage.cluster.clock();
        let warm_slots = stage.load.slots_in(self.options.warm_up).min(slots - 1);
        let (requests, rising_slots) =
            (kind == Kind::Serving, if kind == Kind::Rate { warm_slots } else { 0 });
        let generator = Generator { stage, peers, accounts, requests, rising_slots, stop };
        let warm_at = clock.genesis + clock.slot_len * warm_slots as u32;
        let (before, warm) = thread::scope(|scope| {
            let playing = spawn(scope, "bench-play", || generator.play(slots));
            let supervise = || {
                thread::sleep(clock.genesis - now());
                let (before, mut warm) = (used()?, None);
                while !playing.is_finished() {
                    thread::sleep(ROUND);
                    if warm_slots > 0 && warm.is_none() && now() >= warm_at {
                        warm = Some((now(), used()?));
                    }
                    // A block that was freed before it is read would seem to have been lost.
                    let is_far_behind =
                        (progress.unread() * stage.load.block_bytes) as u64 > KEPT_BYTES / 2;
                    stop.fetch_or(is_far_behind && kind == Kind::Rate, Relaxed);
                    if !is_far_behind {
                        node.free_old_blocks()?;
                    }
                    while accounts.close_next(now()).is_some() {}
                    let has_failed = accounts.tally().before_first_fault.is_some();
                    stop.fetch_or(has_failed && kind == Kind::Rate, Relaxed);
                }
                io::Result::Ok((before, warm))
            };
            let before = supervise();
            stop.store(true, Relaxed);
            playing.join().expect("no panics").and(before)
        })?;
        // Blocks are under way at both ends of this window, so it holds the work of as many as began in it.
        let steady = warm.map(|(since, warm)| {
            let slots = (now() - since).div_duration_f64(clock.slot_len);
            Ok(used()?.for_each(&warm, slots * stage.load.lanes.count() as f64))
        });
        let deadline = now() + COMPLETION_TIMEOUT;
        while !accounts.are_all_complete() && now() < deadline {
            thread::sleep(ROUND);
        }
        thread::sleep(SETTLE_DELAY);
        let after = used()?;
        // The played validators need a moment to read what has come last.
        thread::sleep(SETTLE_DELAY);
        while accounts.close_next(Time::NEVER).is_some() {}
        steady.unwrap_or_else(|| Ok(after.for_each(&before, accounts.tally().blocks as f64)))
    }
}

fn finish_reading(progress: &Progress) {
    let mut latest = (0, now());
    while latest.0 < progress.completed.load(Relaxed) && now() < latest.1 + READ_TIMEOUT {
        thread::sleep(ROUND);
        let read = progress.read.load(Relaxed);
        if read > latest.0 {
            latest = (read, now());
        }
    }
}
