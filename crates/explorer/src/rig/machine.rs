//! A machine: its disk, its archive, and the node's process while that is up.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use fastrand::Rng;
use kestrel_node::rig::SteppedNode;
use kestrel_node::{Config, History, Node, PendingSignature, Signer, Start, StartCut, StartError};
use kestrel_protocol::{Time, Uncached, WallOffset};
use kestrel_shred::{PublicKey, SecretKey, Slot};
use kestrel_testkit::{FrailArchive, FrailDisk, Image};

use crate::plan::{Plan, SLOT_FILE_BYTES, transport_key};
use crate::rig::data_disk::DataDisk;
use crate::rig::mount::Mount;
use crate::rig::process::{Latency, Process};
use crate::rig::snapshot::{FOLDER, Place, Snapshot};

pub const BLOCKS: &str = "/data/segments";

/// What a small disk holds, besides one and a half times the limit on its blocks.
const SMALL_DISK_EXTRA_BYTES: u64 = 450_000;

/// What a small disk that forgets holds, for each lane. Over half a megabyte of it is the reserve.
const FORGETTING_DISK_BYTES: std::ops::Range<usize> = 1_000_000..1_600_000;

/// What a proof takes in the log and in the index, each of which has it twice.
const PROOF_BYTES: usize = 16 << 10;

/// The segments of a node that forgets have a few blocks each.
const FORGETTING_SEGMENT_BYTES: u64 = 120_000;

/// A signer that does not sign at once, so that its requests wait for their turn among the threads.
struct OutsideSigner(SecretKey);

impl Signer for OutsideSigner {
    fn public_key(&self) -> PublicKey {
        self.0.public()
    }

    fn sign(&self, pending: PendingSignature) {
        Signer::sign(&self.0, pending);
    }
}

pub struct Machine {
    pub disk: FrailDisk,
    /// The latest process's way to `disk`.
    pub data_disk: DataDisk,
    pub mount: Option<Arc<Mount>>,
    pub process: Option<Process>,
    pub latency: Latency,
    pub is_paused: bool,
    proofs_with_room: usize,
}

impl Machine {
    pub fn new(plan: &Plan, node: usize, archives: &[FrailArchive], rng: &mut Rng) -> Self {
        let (disk, archiving) = (FrailDisk::default(), plan.archiving[node]);
        let small = archiving.filter(|it| it.is_disk_small);
        let capacity = small.map(|it| (it.limit_bytes * 3 / 2 + SMALL_DISK_EXTRA_BYTES) as usize);
        let forgetting =
            plan.must_forget(node).then(|| rng.usize(FORGETTING_DISK_BYTES) * plan.lanes.count());
        disk.machine().capacity = capacity.or(forgetting);
        disk.machine().random = rng.fork();
        format(plan, node, &disk);
        let home = archiving.map(|it| archives[it.archive].clone());
        let mount = home.map(|home| Arc::new(Mount { home, impostor: None.into() }));
        let data_disk = DataDisk::new(disk.clone());
        Self {
            disk,
            data_disk,
            mount,
            process: None,
            latency: Latency::HEALTHY,
            is_paused: false,
            proofs_with_room: 0,
        }
    }

    pub fn start(
        &mut self,
        plan: &Plan,
        node: usize,
        start: Option<StartCut>,
        rng: &mut Rng,
        now: Time,
    ) -> Result<(), StartError> {
        let mut config = config(plan, node);
        self.data_disk = DataDisk::new(self.disk.clone());
        config.disk = Some(Arc::new(self.data_disk.clone()));
        match start {
            Some(StartCut { cut, epoch, fill_from }) if plan.lanes.is_one() => {
                config.start = cut[0].map(|id| Start { block: id.into(), epoch, fill_from });
            }
            start => config.start_cut = start,
        }
        config.allow_forgetting = plan.may_forget(node);
        config.cache_bytes = [0, 30_000][rng.usize(..2)];
        config.history = (self.mount.clone().zip(plan.archiving[node]))
            .map(|(archive, it)| History { archive, local_limit_bytes: it.limit_bytes });
        let (handle, mut stepped) =
            SteppedNode::start(config, rng.u64(..), Arc::new(Uncached), now, WallOffset(0))?;
        if plan.has_shards() {
            stepped.split_in_place(kestrel_testkit::net::four_shards());
        }
        if plan.may_forget(node) {
            stepped.set_segment_bytes(FORGETTING_SEGMENT_BYTES);
        }
        self.process = Some(Process::new(handle, stepped, now));
        Ok(())
    }

    /// Whether the disk has reached the step before which the machine was to crash.
    pub fn has_crashed(&self) -> bool {
        self.disk.machine().crashed.is_some()
    }

    /// Ends the process, and leaves the disk as it was at the instant of the crash.
    pub fn crash(&mut self, power_cut: Option<u64>) {
        let crashed = self.disk.machine().crashed.take();
        let image = crashed.unwrap_or_else(|| self.image());
        self.process = None;
        let mut disk = self.disk.machine();
        disk.image = power_cut.map(|seed| image.after_power_cut(seed)).unwrap_or(image);
        (disk.crash_at, disk.crashed) = (None, None);
    }

    pub fn image(&self) -> Image {
        self.disk.machine().image.clone()
    }

    pub fn is_nearly_full(&self) -> bool {
        let (disk, margin) = (self.disk.machine(), 4 * SLOT_FILE_BYTES);
        disk.capacity
            .is_some_and(|it| disk.image.bytes_under(Path::new(FOLDER)) + margin as usize > it)
    }

    /// Enlarges a small disk if its other files leave less than `bytes` for blocks. The limit does not
    /// count proofs, which are never removed, so it is the operator who must make room for them.
    pub fn keep_room_for_blocks(&self, bytes: u64) {
        let disk = &mut *self.disk.machine();
        if let Some(capacity) = &mut disk.capacity {
            let all = disk.image.bytes_under(Path::new(FOLDER));
            let blocks = disk.image.written_bytes_under(Path::new(BLOCKS));
            *capacity = (all - blocks + bytes as usize).max(*capacity);
        }
    }

    /// Enlarges the small disk of a node that forgets by what its new proofs take, since those are never forgotten.
    pub fn keep_room_for_proofs(&mut self) {
        let proofs = self.process.iter().map(|it| it.node.reader().proofs().len()).sum();
        let new = usize::saturating_sub(proofs, self.proofs_with_room);
        self.proofs_with_room += new;
        self.disk.machine().capacity.iter_mut().for_each(|it| *it += new * PROOF_BYTES);
    }

    pub fn block_bytes(&self) -> u64 {
        self.disk.machine().image.written_bytes_under(Path::new(BLOCKS)) as u64
    }

    /// What is on the disk, in a few words.
    pub fn describe_disk(&self) -> String {
        let others = self.image().bytes_under(Path::new(FOLDER)) as u64 - self.block_bytes();
        let slots = Vec::from_iter(self.slot_files().iter().map(|slot| slot.0));
        format!("its disk has {} + {others} bytes, and the slots {slots:?}", self.block_bytes())
    }

    /// The slots that have a block on the disk.
    pub fn slot_files(&self) -> BTreeSet<Slot> {
        self.slot_sizes().map(|(slot, _)| slot).collect()
    }

    /// The size of these slots' blocks.
    pub fn bytes_of(&self, slots: BTreeSet<Slot>) -> u64 {
        self.slot_sizes().filter(|(slot, _)| slots.contains(slot)).map(|(_, size)| size).sum()
    }

    fn slot_sizes(&self) -> impl Iterator<Item = (Slot, u64)> {
        let size = |places: Vec<Place>| places.iter().map(|(_, it)| it.end - it.start).sum();
        self.snapshot().places().into_iter().map(move |(block, places)| (block.slot, size(places)))
    }

    pub fn snapshot(&self) -> Snapshot {
        Snapshot::new(self.image(), self.mount.as_ref().map(|mount| &mount.home))
    }
}

/// A node's config, without its disk, its start or its archive.
pub fn config(plan: &Plan, node: usize) -> Config {
    let mut config = Config::new(plan.cluster().clone(), plan.keys[node].clone(), FOLDER);
    if let Some(transport_key) = transport_key(plan.seed, node) {
        let signing_key = std::mem::replace(&mut config.key, transport_key);
        config.signer = Some(Arc::new(OutsideSigner(signing_key)));
    }
    config
}

/// Replaces all that is on `disk` with a new data folder. That is made elsewhere, so no fault of the disk stops it.
pub fn format(plan: &Plan, node: usize, disk: &FrailDisk) {
    let new = FrailDisk::default();
    new.machine().random = disk.machine().random.fork();
    let mut config = config(plan, node);
    config.disk = Some(Arc::new(new.clone()));
    Node::format(&config).expect("the disk is empty and sound");
    disk.machine().image = new.machine().image.clone();
}
