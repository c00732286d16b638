//! One trial: the benchmark sends some slots' traffic to a real `kestrel node` process, and checks
//! everything that the node does.
//!
//! Meanwhile a client follows the node's events and moves its root, as a ledger would.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;
use std::{io, thread};

use kestrel_api::client::Event;
use kestrel_api::{Address, Client, Target};
use kestrel_protocol::{Need, Settings, Status, Time};
use kestrel_shred::{BlockRef, Slot};
use rayon::slice::ParallelSliceMut;
use serde::Serialize;
use tokio::time::{sleep, timeout};

use super::BLOCK_BYTES;
use super::generator::{self, Played};
use super::peers::{Peers, Received, Relayed};
use super::stage::{Stage, now};
use crate::process::Process;

/// The number of slots by which the root trails the tip.
const ROOT_LAG: u64 = 4;

/// How long after the last slot the node may take to complete its blocks. It then has
/// `SETTLE_DELAY` to finish sending.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(1);
const SETTLE_DELAY: Duration = Duration::from_millis(100);

/// Percentiles of a set of waits, in milliseconds.
#[derive(Clone, Copy, Debug, Default, Serialize)]
#[allow(missing_docs, reason = "the names say it all")]
pub struct Waits {
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

impl Waits {
    fn of(mut waits: Vec<Duration>) -> Self {
        waits.par_sort_unstable();
        let at = |share: f64| {
            let rank = (share * waits.len() as f64).ceil() as usize;
            waits.get(rank.saturating_sub(1)).map_or(0.0, |wait| wait.as_secs_f64() * 1e3)
        };
        Self { p50: at(0.5), p99: at(0.99), max: at(1.0) }
    }
}

/// The results of one trial.
#[derive(Clone, Debug, Serialize)]
pub struct Trial {
    /// The node's CPU time for each block, user and system, over all its threads.
    pub cpu_ms: f64,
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
    /// The number of statuses that the node sent, for each block.
    pub acks: f64,
    /// The number of shreds that the node served as repair, for each block.
    pub served: usize,
    /// The time from a shred being sent to the node until the node's child has that shred.
    pub relay_ms: Waits,
    /// The time from the last packet that a block needed until the client is told that the block is
    /// complete.
    pub complete_ms: Waits,
    /// The number of blocks that the node did not complete in time, or whose bytes read back wrong.
    pub failed_blocks: usize,
    /// The number of blocks that no status of the node confirmed in full.
    pub misacknowledged_blocks: usize,
    /// The number of shreds that the node owed to a child, and that never arrived there.
    pub unrelayed: usize,
    /// The number of datagrams that the node should not have sent: duplicates, altered shreds, and
    /// shreds for the wrong peer.
    pub wrong_packets: usize,
    /// The furthest that the generator fell behind its schedule. If this is large, the machine was
    /// too busy.
    pub generator_lag_ms: f64,
}

impl Trial {
    /// Whether the node did all its work, and nothing else.
    pub fn is_right(&self) -> bool {
        self.failed_blocks + self.misacknowledged_blocks + self.unrelayed + self.wrong_packets == 0
    }
}

/// What the client saw.
struct Seen {
    completions: BTreeMap<BlockRef, Time>,
    hashes: BTreeMap<BlockRef, blake3::Hash>,
    cpu_us: u64,
    max_rss_bytes: u64,
}

/// The program, folder and sockets that every trial uses.
pub(super) struct Rig<'a> {
    pub program: &'a Path,
    pub dir: &'a Path,
    pub peers: &'a Peers,
}

impl Rig<'_> {
    /// Starts a fresh node and sends it `slots` slots of traffic, with repair requests if
    /// `requests` is set.
    pub fn trial(&self, stage: &Stage, slots: u64, requests: bool) -> io::Result<Trial> {
        let dir = tempfile::Builder::new().prefix("").tempdir_in(self.dir)?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let ((played, seen), received) = self.peers.listen(stage, || {
            thread::scope(|scope| {
                let generator = scope.spawn(|| generator::play(stage, slots, requests));
                let seen = runtime.block_on(self.watch(stage, slots, dir.path()));
                (generator.join().expect("no panics"), seen)
            })
        });
        Ok(judge(stage.cluster.settings(), &played?, &seen?, received))
    }

    async fn watch(&self, stage: &Stage<'_>, slots: u64, dir: &Path) -> io::Result<Seen> {
        let (process, client) = self.start(stage, dir).await?;
        let usage = || process.usage().ok_or_else(|| io::Error::other("the node has died"));
        let (clock, mut completions) = (stage.cluster.clock(), BTreeMap::new());
        sleep(clock.genesis - now()).await;
        let before = usage()?;
        let limit = clock.start(Slot(slots)) + COMPLETION_TIMEOUT - now();
        if let Ok(Err(status)) = timeout(limit, follow(&client, slots, &mut completions)).await {
            return Err(io::Error::other(status));
        }
        sleep(SETTLE_DELAY).await;
        let after = usage()?;

        let mut hashes = BTreeMap::new();
        for &block in completions.keys() {
            let reader =
                client.block(block.slot, Some(block.id)).await.map_err(io::Error::other)?;
            hashes.insert(block, blake3::hash(&reader.read_to_end().await.unwrap_or_default()));
        }
        process.kill().await;
        let (cpu_us, max_rss_bytes) = (after.cpu_us - before.cpu_us, after.max_rss_bytes);
        Ok(Seen { completions, hashes, cpu_us, max_rss_bytes })
    }

    async fn start(&self, stage: &Stage<'_>, dir: &Path) -> io::Result<(Process, Client)> {
        let (config, log) = (dir.join("node.toml"), dir.join("log"));
        let api = Address::Unix(dir.join("api"));
        let key = &stage.cast.keys[stage.node.get()];
        kestrel_node::write_key_file(&dir.join("key"), key).map_err(io::Error::other)?;
        let validators = toml::to_string(&stage.file).map_err(io::Error::other)?;
        std::fs::write(dir.join("validators.toml"), validators)?;
        let settings = toml::toml! {
            key_file = "key"
            validator_file = "validators.toml"
            data_dir = "data"
            api.listen = ["unix:api"]
        };
        std::fs::write(&config, settings.to_string())?;
        crate::scratch::format(&dir.join("data"), stage.file.cluster, stage.file.lanes)?;

        let args = [super::NODE_COMMAND.as_ref(), config.as_os_str()];
        let (mut process, _output) = Process::start(self.program, &args, &log)?;
        loop {
            if let Ok(client) = Client::connect(&Target::new(&api)).await {
                return Ok((process, client));
            }
            if timeout(Duration::from_millis(20), process.exited()).await.is_ok() {
                let log = std::fs::read_to_string(&log)?;
                return Err(io::Error::other(format!("the node did not start: {log}")));
            }
        }
    }
}

/// Records when each block is complete, and keeps the root `ROOT_LAG` slots behind.
async fn follow(
    client: &Client,
    slots: u64,
    completions: &mut BTreeMap<BlockRef, Time>,
) -> Result<(), kestrel_api::Status> {
    let mut events = client.subscribe(Some(Slot(0))).await?;
    while (completions.len() as u64) < slots {
        let Event::Complete { info, .. } = events.next().await?.event else { continue };
        completions.insert(info.block, now());
        let is_final = |block: &&BlockRef| block.slot.0 + ROOT_LAG == info.block.slot.0;
        if let Some(&root) = completions.keys().find(is_final) {
            let client = client.clone();
            tokio::spawn(async move { client.set_root(root).await });
        }
    }
    Ok(())
}

fn judge(settings: &Settings, played: &[Played], seen: &Seen, mut received: Received) -> Trial {
    received.relayed.par_sort_unstable();
    let (mut relay_waits, mut owed, mut delivered, mut bytes_out) = (Vec::new(), 0, 0, 0);
    let mut is_matched = vec![false; received.relayed.len()];
    for duty in played.iter().flat_map(|slot| &slot.duties) {
        owed += duty.packets.len();
        for packet in &duty.packets {
            let (wanted, name) = ((packet.shred, packet.to), |it: &Relayed| (it.shred, it.to));
            let first = received.relayed.partition_point(|relayed| name(relayed) < wanted);
            let mut copies =
                (first..is_matched.len()).take_while(|&at| name(&received.relayed[at]) == wanted);
            let Some(found) = copies.find(|&at| !is_matched[at]) else { continue };
            is_matched[found] = true;
            (delivered, bytes_out) = (delivered + 1, bytes_out + packet.len);
            // If the node rebuilt and relayed a shred before it arrived, the time says nothing
            // about the delay of relaying.
            let at = received.relayed[found].at;
            relay_waits.extend(duty.sent.filter(|&sent| sent <= at).map(|sent| at - sent));
        }
    }
    let wait = |slot: &Played| Some(*seen.completions.get(&slot.block)? - slot.last_needed);
    let is_held = |slot: &&Played| seen.hashes.get(&slot.block) == Some(&slot.hash);
    let lag = played.iter().map(|slot| slot.lateness).max().unwrap_or_default();
    let is_misacknowledged = |played: &&Played| {
        let sets = 0..settings.coding.sets(BLOCK_BYTES) as u16;
        let confirms = |status: &Status| {
            sets.clone().all(|it| status.need(played.block.slot, it) == Some(Need::NOTHING))
        };
        received.statuses.iter().any(confirms) != settings.acknowledge
    };
    let blocks = played.len();
    let copies = |bytes: usize| bytes as f64 / (blocks * BLOCK_BYTES) as f64;
    Trial {
        cpu_ms: seen.cpu_us as f64 / 1e3 / blocks as f64,
        max_rss_mb: seen.max_rss_bytes as f64 / 1e6,
        packets_in: played.iter().map(|slot| slot.packets).sum::<usize>() / blocks,
        packets_out: delivered / blocks,
        copies_in: copies(played.iter().map(|slot| slot.bytes).sum()),
        copies_out: copies(bytes_out),
        acks: received.statuses.len() as f64 / blocks as f64,
        misacknowledged_blocks: played.iter().filter(is_misacknowledged).count(),
        served: received.served / blocks,
        relay_ms: Waits::of(relay_waits),
        complete_ms: Waits::of(played.iter().filter_map(wait).collect()),
        failed_blocks: blocks - played.iter().filter(is_held).count(),
        unrelayed: owed - delivered,
        wrong_packets: received.relayed.len() - delivered + received.bad,
        generator_lag_ms: lag.as_secs_f64() * 1e3,
    }
}

#[cfg(test)]
mod tests {
    use kestrel_protocol::{BlockStatus, ValidatorIndex};

    use super::*;
    use crate::bench::script::{Duty, Owed};

    /// Judges a node that owed shred 7 to each of `children`, did what `received` shows, and stored
    /// `stored`.
    fn trial(children: &[u32], received: Received, stored: &[u8]) -> Trial {
        let block = BlockRef { slot: Slot(0), id: Default::default() };
        let packets = children.iter().map(|&to| Owed { shred: 7, to: ValidatorIndex(to), len: 1 });
        let played = Played {
            block,
            hash: blake3::hash(b"block"),
            packets: 1,
            bytes: 1,
            duties: vec![Duty { packets: packets.collect(), sent: None }],
            last_needed: Time(0),
            lateness: Duration::ZERO,
        };
        let hashes = [(block, blake3::hash(stored))].into();
        let seen = Seen { completions: BTreeMap::new(), hashes, cpu_us: 0, max_rss_bytes: 0 };
        judge(&Settings::default(), &[played], &seen, received)
    }

    fn received(relayed: &[(u64, u32)]) -> Received {
        let relayed = relayed.iter().map(|&(shred, to)| Relayed {
            shred,
            to: ValidatorIndex(to),
            at: Time(0),
        });
        Received { relayed: relayed.collect(), ..Received::default() }
    }

    /// Judges a node that owed shred 7 to validators 1 and 2, sent `relayed`, and stored `stored`.
    fn judged(relayed: &[(u64, u32)], stored: &[u8]) -> [usize; 3] {
        let trial = trial(&[1, 2], received(relayed), stored);
        [trial.failed_blocks, trial.unrelayed, trial.wrong_packets]
    }

    #[test]
    fn a_child_that_is_owed_two_copies_must_get_exactly_two() {
        for (copies, faults) in [(1, [1, 0]), (2, [0, 0]), (3, [0, 1])] {
            let trial = trial(&[1, 1], received(&vec![(7, 1); copies]), b"block");
            assert_eq!([trial.unrelayed, trial.wrong_packets], faults);
        }
    }

    #[test]
    fn a_status_must_confirm_the_whole_block() {
        let sets = Settings::default().coding.sets(BLOCK_BYTES) as u16;
        let is_right = |first, times| {
            let blocks = vec![BlockStatus::Open { slot: Slot(0), first, sets: Vec::new() }];
            let statuses = vec![Status { blocks, ..Status::default() }; times];
            trial(&[], Received { statuses, ..Received::default() }, b"block").is_right()
        };
        assert!(is_right(sets, 1) && !is_right(sets, 0) && !is_right(sets - 1, 1));
    }

    #[test]
    fn a_node_is_right_only_if_it_stores_the_block_and_relays_exactly_what_it_owes() {
        assert_eq!(judged(&[(7, 2), (7, 1)], b"block"), [0, 0, 0]);
        assert_eq!(judged(&[(7, 2), (7, 1)], b"other"), [1, 0, 0]);
        assert_eq!(judged(&[(7, 1)], b"block"), [0, 1, 0]);
        assert_eq!(judged(&[(7, 1), (7, 2), (7, 2)], b"block"), [0, 0, 1]);
        assert_eq!(judged(&[(7, 1), (7, 3)], b"block"), [0, 1, 1]);
        assert_eq!(judged(&[(7, 1), (8, 2)], b"block"), [0, 1, 1]);
    }
}
