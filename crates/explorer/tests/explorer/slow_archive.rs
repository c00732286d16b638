//! Empty nodes catch up, in virtual time, from peers whose blocks are in an archive as slow as S3.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use kestrel_node::rig::{SteppedNode, Worker};
use kestrel_node::{Config, History, Node};
use kestrel_protocol::{
    BlockInfo, Cluster, ScheduleKind, Time, Uncached, Validator, ValidatorFile, WallOffset, Write,
};
use kestrel_shred::{BlockRef, ClusterId, CodingRule, SecretKey, Shredder, Slot};
use kestrel_store::DiskSpace;
use kestrel_testkit::{FrailArchive, FrailDisk};

const CLUSTER: ClusterId = ClusterId([9; 32]);
const GENESIS_MS: u64 = 1_800_000_000_000;
const BEGINNING: Time = Time::from_unix_ms(GENESIS_MS + 3_600_000);
const SLOT: Duration = Duration::from_millis(400);
const TURN: Duration = Duration::from_millis(1);

/// How long each call to the archive takes.
const CALL: Duration = Duration::from_millis(200);

/// How long after one empty node the next is told the root.
const APART: Duration = Duration::from_secs(3);

// Bug 200.
#[test]
fn a_node_outruns_a_chain_of_full_blocks_that_its_only_peer_reads_from_a_slow_archive() {
    assert_outruns_chain(1, 24, 8_000_000);
}

// Bug 200.
#[test]
fn a_node_outruns_a_chain_of_small_blocks_that_its_peers_read_from_a_slow_archive() {
    assert_outruns_chain(3, 150, 300_000);
}

// Bug 225.
#[test]
fn nodes_that_catch_up_at_once_from_one_peer_with_a_slow_archive_all_outrun_the_chain() {
    let (speed, _) = catch_up(4, 1, 50, 4_000_000);
    assert!(speed > 1.0, "the slowest goes {speed:.2} times as fast as the chain");
}

// Bug 225.
#[test]
fn none_of_the_nodes_that_catch_up_at_once_from_one_peer_with_a_slow_archive_stands_still() {
    // Like followers, nodes without stake turn to the one peer that has the blocks.
    assert_none_stands_still(race(4, 0, 1, 60, 4_000_000));
}

// Bug 225.
#[test]
fn none_of_eight_such_nodes_stands_still() {
    assert_none_stands_still(race(8, 0, 1, 60, 4_000_000));
}

// Bug 225.
#[test]
fn nor_does_one_of_eight_that_also_ask_each_other_stand_still() {
    assert_none_stands_still(race(8, 1, 1, 30, 4_000_000));
}

fn assert_none_stands_still(race: Race) {
    let standstill = race.longest_standstill;
    assert!(standstill < Duration::from_secs(15), "a root stood still for {standstill:?}");
}

fn assert_outruns_chain(peers: usize, blocks: usize, block_bytes: usize) {
    let (speed, downloads) = catch_up(1, peers, blocks, block_bytes);
    assert!(speed > 1.5, "it goes {speed:.2} times as fast as the chain");
    assert!(downloads < 1.5, "each peer downloads each byte {downloads:.2} times");
}

/// Returns how many times as fast as the chain the slowest of the `empty` nodes went, and how often each peer
/// downloaded each byte. Like followers, the empty nodes do not hear each other.
fn catch_up(empty: usize, peers: usize, blocks: usize, block_bytes: usize) -> (f64, f64) {
    let Race { speed, downloads, .. } = race(empty, 1, peers, blocks, block_bytes);
    (speed, downloads)
}

struct Race {
    speed: f64,
    downloads: f64,
    /// The longest that the root of a node which was catching up did not move.
    longest_standstill: Duration,
}

/// The same, where each of the `empty` nodes has `stake`.
fn race(empty: usize, stake: u64, peers: usize, blocks: usize, block_bytes: usize) -> Race {
    let validators = (0..empty + peers).map(|node| {
        let stake = if node < empty { stake } else { 1 };
        Validator::new(key(node).public(), stake, ([10, 0, 0, node as u8 + 1], 8000).into())
    });
    let mut file = ValidatorFile::new(CLUSTER, GENESIS_MS, validators.collect());
    (file.schedule, file.max_block_bytes) = (ScheduleKind::Consensus, block_bytes as _);
    let (cluster, archive) = (Cluster::new(file).unwrap(), FrailArchive::new(1));
    let disks = Vec::from_iter((0..empty + peers).map(|_| FrailDisk::default()));
    let root = archive_chain(&disks[empty..], &archive, &key(empty), blocks, block_bytes);
    let start =
        |(node, disk)| Process::start(&cluster, node, disk, (node >= empty).then_some(&archive));
    let mut processes = Vec::from_iter(disks.iter().enumerate().map(start));
    let bytes_before = archive.shelf().bytes_read;
    let handles = Vec::from_iter(processes[..empty].iter().map(|it| it.handle.clone()));
    let mut calls = Vec::from_iter(handles.iter().map(|it| Box::pin(it.set_root(root))));
    let (mut speeds, began) = (vec![None; empty], |node| BEGINNING + APART * node as u32);
    let mut moves = Vec::from_iter((0..empty).map(|node| (None, began(node))));
    let mut longest_standstill = Duration::ZERO;

    let (origin, mut now, chain_time) = (Instant::now(), BEGINNING, SLOT * blocks as u32);
    while speeds.contains(&None) {
        if let Some(node) = (0..empty).find(|&node| now == began(node)) {
            assert!(calls[node].as_mut().now_or_never().is_none());
        }
        now = now + TURN;
        for node in 0..empty + peers {
            disks[node].machine().now = Some(origin + (now - BEGINNING));
            for (to, datagram) in processes[node].step(now, &archive) {
                if node.max(to) >= empty {
                    processes[to].inbox.push(datagram);
                }
            }
        }
        for (node, speed) in speeds.iter_mut().enumerate() {
            let reached = processes[node].node.protocol().root();
            if reached != moves[node].0 {
                moves[node] = (reached, now);
            } else if speed.is_none() {
                longest_standstill = longest_standstill.max(now - moves[node].1);
            }
            if reached == Some(root) || now >= began(node) + 2 * chain_time {
                let rooted = reached.map_or(0, |root| root.slot.0 + 1);
                speed.get_or_insert((SLOT * rooted as u32).div_duration_f64(now - began(node)));
            }
        }
    }
    let downloaded = archive.shelf().bytes_read - bytes_before;
    let speed = speeds.into_iter().flatten().fold(f64::INFINITY, f64::min);
    let downloads = downloaded as f64 / (peers * blocks * block_bytes) as f64;
    Race { speed, downloads, longest_standstill }
}

fn key(node: usize) -> SecretKey {
    SecretKey::from_seed([node as u8 + 1; 32])
}

/// Roots a chain on each disk, and moves all its sealed segments to the archive. Returns the root.
fn archive_chain(
    disks: &[FrailDisk],
    archive: &FrailArchive,
    leader: &SecretKey,
    blocks: usize,
    len: usize,
) -> BlockRef {
    let open = |disk: &FrailDisk| {
        let mut store =
            kestrel_testkit::open_store(Arc::new(disk.clone()), Path::new("/data"), CLUSTER);
        let archiver = store.archive_to(Arc::new(archive.clone()), 1 << 30);
        archiver.set_disk_space(1 << 30, DiskSpace::Short);
        (archiver, store)
    };
    let (mut stores, mut parent) = (Vec::from_iter(disks.iter().map(open)), None);
    for slot in (0..blocks as u64).map(Slot) {
        let mut shredder =
            Shredder::new(CLUSTER, leader.clone(), CodingRule::default(), slot, parent);
        let (bytes, set_bytes) = (vec![slot.0 as u8; len], CodingRule::default().set_bytes());
        let cut = |part| shredder.next_set(part).set();
        let sets = Vec::from_iter(bytes.chunks(set_bytes).map(cut));
        let block = sets.last().unwrap().header().block().unwrap();
        let info = BlockInfo { block, parent, len: len as u32, signer: leader.public() };
        let claim = Write::Block(info, sets.iter().map(|set| set.header().id()).collect(), None);
        let writes = sets.into_iter().map(Write::Set).chain([claim, Write::Root(vec![block])]);
        let writes = Vec::from_iter(writes);
        for ((archiver, store), disk) in stores.iter_mut().zip(disks) {
            assert!(store.apply(&writes).iter().all(Result::is_ok));
            while archiver.step().unwrap() {}
            disk.machine().image.free_removed_files();
        }
        parent = Some(block);
    }
    parent.unwrap()
}

struct Process {
    handle: Node,
    node: SteppedNode,
    inbox: Vec<Vec<u8>>,
    /// Until when the thread that answers from the archive is busy with the calls that it has made.
    serves_at: Time,
    /// When each running download ends.
    downloads: VecDeque<Time>,
}

impl Process {
    fn start(
        cluster: &Cluster,
        node: usize,
        disk: &FrailDisk,
        archive: Option<&FrailArchive>,
    ) -> Self {
        let mut config = Config::new(cluster.clone(), key(node), "/data");
        config.disk = Some(Arc::new(disk.clone()));
        config.history =
            archive.map(|it| History { archive: Arc::new(it.clone()), local_limit_bytes: 1 << 30 });
        // This is refused unless the disk is new.
        _ = Node::format(&config);
        let seed = std::env::var("NET_SEED").map_or(0, |it| it.parse().unwrap()) + node as u64;
        let (handle, node) =
            SteppedNode::start(config, seed, Arc::new(Uncached), BEGINNING, WallOffset(0)).unwrap();
        Self { handle, node, inbox: Vec::new(), serves_at: BEGINNING, downloads: VecDeque::new() }
    }

    /// Returns the datagrams that the node sends, and to whom.
    fn step(&mut self, now: Time, archive: &FrailArchive) -> Vec<(usize, Vec<u8>)> {
        let (node, inbox) = (&mut self.node, std::mem::take(&mut self.inbox));
        let turn = node.turn(now, WallOffset(0), &Vec::from_iter(inbox.iter().map(Vec::as_slice)));
        for worker in [Worker::Write, Worker::Serve, Worker::Read] {
            while node.has_work(worker) {
                node.work(worker);
            }
        }
        while self.downloads.pop_front_if(|end| *end <= now).is_some() {
            node.work(Worker::Download);
        }
        self.downloads.resize(node.running_downloads(), now + CALL);
        while self.serves_at <= now && node.has_work(Worker::ServeArchived) {
            let gets = archive.shelf().gets;
            node.work(Worker::ServeArchived);
            self.serves_at = now + CALL * (archive.shelf().gets - gets) as u32;
        }
        Vec::from_iter(turn.datagrams.iter().map(|(to, it)| (to.get(), it.to_bytes())))
    }
}
