//! A ledger that changes its validators at every height. One whole node leads it, in virtual time, and
//! is measured after a quarter of the epochs and after all of them.
//!
//! `EPOCHS` sets how many there are. `docs/testing.md` has the command for a long run.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use kestrel_node::rig::{SteppedNode, Worker};
use kestrel_node::{Config, Node};
use kestrel_protocol::{
    Cluster, EpochSpec, KEPT_EPOCHS, ScheduleKind, Time, Uncached, Validator, ValidatorFile,
    WallOffset,
};
use kestrel_shred::{BlockRef, ClusterId, SecretKey, Slot};
use kestrel_testkit::FrailDisk;

const MEMBERS: u64 = 150;
/// So many members are replaced by new keys in each epoch. All the stakes change too.
const REPLACED: u64 = 3;
const HEIGHT_TIME: Duration = Duration::from_millis(200);
const TURN: Duration = Duration::from_millis(1);

/// A node remembers so many opened slots, and fewer rooted blocks. Until those tables are full, each
/// height may add this much to its memory. One epoch takes 26,000 bytes.
const REMEMBERED_SLOTS: u64 = 16_384;
const BYTES_PER_REMEMBERED_SLOT: u64 = 500;

#[test]
fn memory_the_folder_and_the_work_of_an_epoch_and_of_a_start_do_not_grow_with_the_epochs() {
    let epochs = std::env::var("EPOCHS").map_or(2000, |it| it.parse().expect("EPOCHS is a number"));
    let [few, many] = [epochs / 4, epochs].map(Costs::after);
    println!("{few:#?}\n{many:#?}");
    let more_slots = many.epochs.min(REMEMBERED_SLOTS) - few.epochs.min(REMEMBERED_SLOTS);
    let is_flat = |cost: fn(&Costs) -> u64, growth| cost(&many) <= cost(&few) * 21 / 20 + growth;
    assert!(few.heap_bytes > 1_000_000, "something else holds on to the node's memory");
    assert!(is_flat(|it| it.heap_bytes, more_slots * BYTES_PER_REMEMBERED_SLOT));
    assert!(is_flat(|it| it.bytes_read_to_start, more_slots * BYTES_PER_REMEMBERED_SLOT));
    assert!(few.epoch_bytes_on_disk > 1_000_000, "the epochs' pages were not found");
    assert!(is_flat(|it| it.epoch_bytes_on_disk, 0));
    assert!(is_flat(|it| it.bytes_allocated_for_an_epoch, 0));
}

// Bug 436.
#[test]
fn a_wait_for_readiness_ends_although_the_lacking_epoch_comes_in_the_same_turn() {
    let (validators, genesis_ms) = (vec![validator(0)], 1_800_000_000_000);
    let mut file = ValidatorFile::new(ClusterId([9; 32]), genesis_ms, validators.clone());
    file.last_slot = Some(Slot(9));
    let mut ledger = Ledger::of(file);
    let handle = ledger.handle.clone();
    ledger.call(handle.set_last_root(None)).unwrap();
    ledger.call(handle.ready()).unwrap();
    // The process is paused until its epoch has ended.
    ledger.now = ledger.now + Duration::from_secs(10);
    let epoch = handle.add_epoch(EpochSpec::new(Slot(10)..=Slot(9999), validators));
    assert_eq!(ledger.call(futures_util::future::join(handle.ready(), epoch)), (Ok(()), Ok(())));
}

#[derive(Debug)]
#[expect(dead_code, reason = "the times are only printed")]
struct Costs {
    epochs: u64,
    /// What ending the node's process frees. Its disk is not among that.
    heap_bytes: u64,
    epoch_bytes_on_disk: u64,
    bytes_allocated_for_an_epoch: u64,
    bytes_read_to_start: u64,
    time_for_an_epoch: Duration,
    time_to_start: Duration,
}

impl Costs {
    fn after(epochs: u64) -> Self {
        let mut ledger = Ledger::new();
        (1..=epochs).for_each(|height| ledger.grow(height));
        let (spec, began) = (ledger.next_epoch(epochs + 1), Instant::now());
        let allocated = allocation_counter::measure(|| ledger.add_epoch(spec)).bytes_total;
        let time_for_an_epoch = began.elapsed();
        let Ledger { node, handle, config, disk, now, .. } = ledger;
        let freed = -allocation_counter::measure(|| drop((node, handle))).bytes_current;

        let (read_before, began) = (disk.machine().bytes_read, Instant::now());
        let (_, restarted) = start(config, now);
        let time_to_start = began.elapsed();
        assert_eq!(restarted.protocol().cluster().kept_from().0, epochs - KEPT_EPOCHS as u64);
        let machine = disk.machine();
        let segments =
            machine.image.files().into_keys().filter(|it| it.starts_with("/data/segments"));
        let pages = segments.flat_map(|file| machine.image.read(&file).chunks(4096));
        let of_epochs = pages.filter(|page| page.windows(7).any(|it| it == br#""stake""#));
        Self {
            epochs,
            heap_bytes: freed as u64,
            epoch_bytes_on_disk: of_epochs.map(|page| page.len() as u64).sum(),
            bytes_allocated_for_an_epoch: allocated,
            bytes_read_to_start: (machine.bytes_read - read_before) as u64,
            time_for_an_epoch,
            time_to_start,
        }
    }
}

struct Ledger {
    handle: Node,
    node: SteppedNode,
    config: Box<dyn Fn() -> Config>,
    disk: FrailDisk,
    now: Time,
    root: Option<BlockRef>,
    /// The node itself is first, and the others never answer.
    validators: Vec<Validator>,
}

fn key(number: u64) -> SecretKey {
    SecretKey::from_seed([number.to_le_bytes(); 4].as_flattened().try_into().unwrap())
}

fn validator(number: u64) -> Validator {
    let address = ((0x0a00_0000 + number as u32).to_be_bytes(), 8000).into();
    Validator::new(key(number).public(), 1000, address)
}

fn start(config: impl Fn() -> Config, now: Time) -> (Node, SteppedNode) {
    SteppedNode::start(config(), 0, Arc::new(Uncached), now, WallOffset(0)).unwrap()
}

impl Ledger {
    fn new() -> Self {
        let mut file =
            ValidatorFile::new(ClusterId([9; 32]), 0, (0..MEMBERS).map(validator).collect());
        file.last_slot = Some(Slot(0));
        file.schedule = ScheduleKind::Consensus;
        Self::of(file)
    }

    fn of(file: ValidatorFile) -> Self {
        let (validators, disk) = (file.validators.clone(), FrailDisk::default());
        let (cluster, mounted) = (Cluster::new(file).unwrap(), disk.clone());
        let config = Box::new(move || {
            let mut config = Config::new(cluster.clone(), key(0), "/data");
            config.disk = Some(Arc::new(mounted.clone()));
            config
        });
        let now = Time::from_unix_ms(1_800_000_000_000);
        Node::format(&config()).unwrap();
        let (handle, node) = start(&config, now);
        let mut ledger =
            Self { handle: handle.clone(), node, config, disk, now, root: None, validators };
        ledger.call(handle.allow_signing_from(Slot(0))).unwrap();
        ledger
    }

    fn next_epoch(&mut self, height: u64) -> EpochSpec {
        let first_new = MEMBERS + (height - 1) * REPLACED;
        self.validators.drain(1..=REPLACED as usize);
        self.validators.extend((first_new..first_new + REPLACED).map(validator));
        self.validators.iter_mut().for_each(|it| it.stake = 1000 + height % 9000);
        EpochSpec::new(Slot(height)..=Slot(height), self.validators.clone())
    }

    fn add_epoch(&mut self, spec: EpochSpec) {
        self.call(self.handle.clone().add_epoch(spec)).unwrap();
    }

    /// Begins an epoch at `height`, and finalizes a block in it.
    fn grow(&mut self, height: u64) {
        let (handle, ends) = (self.handle.clone(), self.now + HEIGHT_TIME);
        let spec = self.next_epoch(height);
        self.add_epoch(spec);
        self.call(handle.open_slot(Slot(height), self.validators[0].key)).unwrap();
        let block = self.call(handle.publish(Slot(height), self.root, "a block")).unwrap();
        self.call(handle.set_root(block)).unwrap();
        self.root = Some(block);
        // The peers' silence makes no difference here, so the timers run only once more.
        self.now = self.now.max(ends - TURN);
        self.step();
        if height.is_multiple_of(100) {
            self.disk.machine().image.free_removed_files();
        }
    }

    /// Runs the node until the call returns.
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

    fn step(&mut self) {
        self.now = self.now + TURN;
        self.node.turn(self.now, WallOffset(0), &[]);
        for worker in [Worker::Write, Worker::Serve, Worker::Read] {
            while self.node.has_work(worker) {
                self.node.work(worker);
            }
        }
    }
}
