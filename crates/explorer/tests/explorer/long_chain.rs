//! What only a long chain shows. A seed's chain is far too short, and the model is too slow for a long
//! one, so three whole nodes with an archive run here with no model and no faults.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use kestrel_node::rig::{SteppedNode, Worker};
use kestrel_node::{Config, History, Node, Subscription};
use kestrel_protocol::{
    Cluster, ScheduleKind, Time, Uncached, Validator, ValidatorFile, WallOffset,
};
use kestrel_shred::{BlockRef, ClusterId, CodingRule, SecretKey, Slot};
use kestrel_testkit::{FrailArchive, FrailDisk};

const NODES: usize = 3;
const GENESIS_MS: u64 = 1_800_000_000_000;
const BEGINNING: Time = Time::from_unix_ms(GENESIS_MS);
const SLOT: Duration = Duration::from_millis(200);
const TURN: Duration = Duration::from_millis(1);
const WORKERS: [Worker; 6] = [
    Worker::Write,
    Worker::Serve,
    Worker::ServeArchived,
    Worker::Download,
    Worker::Read,
    Worker::ReadArchived,
];

/// Keeping so much as the number of every other slot is twice this.
const ALLOWED_BYTES_PER_SLOT: u64 = 2;

#[test]
fn memory_does_not_grow_with_a_chain_on_the_clock() {
    // A node remembers 4,096 rooted blocks, and as many pruned ones.
    assert_bounded(ScheduleKind::Clock, 9600);
}

#[test]
fn memory_does_not_grow_with_a_chain_that_follows_consensus() {
    // It also remembers 16,384 openings.
    assert_bounded(ScheduleKind::Consensus, 16_800);
}

#[test]
fn a_node_that_catches_up_on_small_blocks_does_not_wait_for_its_archiver_to_end_a_rest() {
    let mut net = Net::new(ScheduleKind::Consensus);
    net.grow(1000);
    net.disks[1] = FrailDisk::default();
    net.measure_and_restart(1);
    let (began, handle) = (net.now, net.processes[1].handle.clone());
    net.call(handle.set_root(net.root.unwrap())).unwrap();
    net.call(handle.ready()).unwrap();
    net.call(handle.set_root(net.root.unwrap())).unwrap();
    assert_eq!(net.processes[1].node.protocol().root(), net.root);
    assert!(net.now - began < Duration::from_secs(10), "{:?}", net.now - began);
}

/// Measures one node once every bounded table has filled, and another, which has done the same work,
/// when the chain is twice as long.
fn assert_bounded(schedule: ScheduleKind, slots_to_fill_tables: u64) {
    let mut net = Net::new(schedule);
    net.grow(slots_to_fill_tables);
    let filled = net.measure_and_restart(1);
    net.grow(slots_to_fill_tables);
    let twice_as_far = net.measure_and_restart(0);
    println!("{filled} bytes, and {twice_as_far} after {slots_to_fill_tables} more slots");
    assert!(net.archive.shelf().objects.len() as u64 > slots_to_fill_tables * 9 / 10);
    assert!(filled > 100_000, "something else holds on to the node's memory");
    assert!(twice_as_far <= filled + ALLOWED_BYTES_PER_SLOT * slots_to_fill_tables);
}

struct Process {
    handle: Node,
    node: SteppedNode,
    events: Option<Subscription>,
    inbox: Vec<Vec<u8>>,
    archive_at: Time,
    scrub_at: Time,
}

struct Net {
    cluster: Cluster,
    disks: [FrailDisk; NODES],
    archive: FrailArchive,
    processes: Vec<Process>,
    now: Time,
    /// Stands for the beginning, in the clocks of the disks.
    origin: Instant,
    slot: Slot,
    root: Option<BlockRef>,
}

fn key(node: usize) -> SecretKey {
    SecretKey::from_seed([node as u8 + 1; 32])
}

impl Net {
    fn new(schedule: ScheduleKind) -> Self {
        let validators = (0..NODES).map(|node| {
            Validator::new(key(node).public(), 1, ([10, 0, 0, node as u8 + 1], 8000).into())
        });
        let mut file = ValidatorFile::new(ClusterId([9; 32]), GENESIS_MS, validators.collect());
        (file.schedule, file.slot_ms, file.max_block_bytes) =
            (schedule, SLOT.as_millis() as u32, 10_000);
        file.protocol.coding = CodingRule::new(3, 3).unwrap();
        let mut net = Self {
            cluster: Cluster::new(file).unwrap(),
            disks: Default::default(),
            archive: FrailArchive::new(1),
            processes: Vec::new(),
            now: BEGINNING,
            origin: Instant::now(),
            slot: Slot(0),
            root: None,
        };
        net.processes = (0..NODES).map(|node| net.start(node)).collect();
        (0..NODES).for_each(|node| net.attach_engine(node));
        net
    }

    fn start(&self, node: usize) -> Process {
        let mut config = Config::new(self.cluster.clone(), key(node), "/data");
        config.disk = Some(Arc::new(self.disks[node].clone()));
        let archive = Arc::new(self.archive.clone());
        config.history = Some(History { archive, local_limit_bytes: 100_000 });
        // This is refused unless the disk is new.
        _ = Node::format(&config);
        let (compute, now) = (Arc::new(Uncached), self.now);
        let (handle, node) = SteppedNode::start(config, 0, compute, now, WallOffset(0)).unwrap();
        Process { handle, node, events: None, inbox: Vec::new(), archive_at: now, scrub_at: now }
    }

    fn attach_engine(&mut self, node: usize) {
        let handle = self.processes[node].handle.clone();
        self.call(handle.allow_signing_from(self.slot)).unwrap();
        let root = self.processes[node].node.protocol().root();
        self.call(handle.set_last_root(root)).unwrap();
        self.call(handle.ready()).unwrap();
        self.processes[node].events = Some(self.call(handle.subscribe(None)).unwrap());
    }

    /// Returns the bytes that ending the node's process frees. Its disk and archive are not among them.
    fn measure_and_restart(&mut self, node: usize) -> u64 {
        let process = self.processes.remove(node);
        let freed = -allocation_counter::measure(|| drop(process)).bytes_current;
        self.processes.insert(node, self.start(node));
        self.attach_engine(node);
        freed as u64
    }

    /// Every other slot has a block that is rooted. The rest have one that loses, or now and then none.
    fn grow(&mut self, slots: u64) {
        let handles = Vec::from_iter(self.processes.iter().map(|it| it.handle.clone()));
        for count in 0..slots {
            let leader = self.begin_slot(&handles);
            if count % 16 == 0 {
                self.disks.iter().for_each(|disk| disk.machine().image.free_removed_files());
                continue;
            }
            let publish = handles[leader].publish(self.slot, self.root, vec![1; 100]);
            let block = self.call(publish).unwrap();
            for handle in &handles {
                let reader = self.call(handle.await_block(block.id)).unwrap();
                self.call(reader.read_to_end()).unwrap();
            }
            if count % 2 == 1 {
                handles.iter().for_each(|handle| _ = self.call(handle.set_root(block)).unwrap());
                self.root = Some(block);
            }
        }
    }

    /// Moves on to the next slot, and returns its leader.
    fn begin_slot(&mut self, handles: &[Node]) -> usize {
        self.slot = self.cluster.clock().next_after(self.now);
        let start = self.cluster.clock().start(self.slot);
        while self.now < start {
            let due = self.processes.iter().map(Process::due).fold(start, Time::min);
            self.now = self.now.max(due - TURN);
            self.step();
        }
        if self.cluster.schedule().kind().is_clock() {
            return self.cluster.leader(self.slot).get();
        }
        let (slot, leader) = (self.slot, self.slot.0 as usize % NODES);
        for handle in handles {
            self.call(handle.open_slot(slot, key(leader).public())).unwrap();
        }
        leader
    }

    /// Runs the nodes until the call returns.
    fn call<T>(&mut self, call: impl Future<Output = T>) -> T {
        let (mut call, deadline) = (pin!(call), self.now + Duration::from_secs(60));
        loop {
            if let Some(answer) = call.as_mut().now_or_never() {
                return answer;
            }
            assert!(self.now < deadline, "a call never returns");
            self.step();
        }
    }

    /// Lets every thread of every node do what is due, in one turn's time.
    fn step(&mut self) {
        self.now = self.now + TURN;
        for node in 0..NODES {
            self.disks[node].machine().now = Some(self.origin + (self.now - BEGINNING));
            for (to, datagram) in self.processes[node].step(self.now) {
                self.processes[to].inbox.push(datagram);
            }
        }
    }
}

impl Process {
    /// When the node next has work.
    fn due(&self) -> Time {
        let is_idle = self.inbox.is_empty() && !self.node.has_mail();
        if is_idle { self.node.protocol().next_deadline().min(self.archive_at) } else { BEGINNING }
    }

    /// Returns the datagrams that the node sends, and to whom.
    fn step(&mut self, now: Time) -> Vec<(usize, Vec<u8>)> {
        if now < self.due() {
            return Vec::new();
        }
        let (node, inbox) = (&mut self.node, std::mem::take(&mut self.inbox));
        let turn = node.turn(now, WallOffset(0), &Vec::from_iter(inbox.iter().map(Vec::as_slice)));
        for worker in WORKERS {
            while node.has_work(worker) {
                node.work(worker);
            }
        }
        if turn.wakes_archiver || now >= self.archive_at {
            self.archive_at = now + node.archive().expect("every node has an archive");
        }
        if now >= self.scrub_at {
            self.scrub_at = now + node.scrub();
        }
        while let Some(event) = self.events.as_mut().and_then(|it| it.next().now_or_never()) {
            event.unwrap();
        }
        Vec::from_iter(turn.datagrams.iter().map(|(to, it)| (to.get(), it.to_bytes())))
    }
}
