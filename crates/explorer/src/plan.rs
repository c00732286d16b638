//! The cluster that a seed draws. Nothing here changes during a run.
//!
//! Members are numbered as in the validator file: first the nodes, and last the *rogue*, a
//! dishonest validator that runs no node. Node 0 is the *keeper*. It crashes like the others, but
//! never loses its data, and a block is finalized only once the keeper holds it. So whatever the
//! faults, every finalized block can be fetched from somewhere.
//!
//! Throughout the explorer, the slot of a block is its *place*, which names its lane too.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use fastrand::Rng;
use kestrel_protocol::{
    Authenticator, Cluster, EpochSpec, ScheduleKind, Time, Validator, ValidatorFile,
};
use kestrel_shred::{ClusterId, CodingRule, Lane, Lanes, PublicKey, SecretKey, Slot};

pub const KEEPER: usize = 0;

pub const GENESIS_MS: u64 = 1_800_000_000_000;

/// In the seeds that have this bit, the nodes have several shards.
pub const SEEDS_WITH_SHARDS: u64 = 1 << 32;

/// In the seeds that have this bit, the cluster has several lanes.
pub const SEEDS_WITH_LANES: u64 = 1 << 33;

/// In those that have this bit too, the cuts seldom advance the first lane until the faults end. Their failing disks
/// do not seem full, so each cut must still be saved at once.
pub const SEEDS_WITH_LAG: u64 = 1 << 34;

/// In the seeds that have this bit, clients call for forgetting, and the nodes other than the keeper that have no
/// archive allow it.
pub const SEEDS_WITH_FORGETTING: u64 = 1 << 40;

/// In the seeds that have this bit too, those nodes have disks that hold only a part of the chain, and their engines keep
/// forgetting.
pub const SEEDS_WITH_SMALL_DISKS: u64 = 1 << 44;

/// In the seeds that have this bit, later epochs change the slot time, and a node's clock may be wrong just when it
/// is given an epoch or a floor.
pub const SEEDS_WITH_SLOT_TIMES: u64 = 1 << 46;

/// A sparse slot is a height shifted by this much, plus a round.
pub const ROUND_BITS: u32 = 16;

/// About the most that one slot's file takes on a disk.
pub const SLOT_FILE_BYTES: u64 = 20_000;

/// By how much a node may pass its limit, for the blocks that were on their way when it was met.
pub const LIMIT_SLACK_BYTES: u64 = 8 * SLOT_FILE_BYTES;

pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// A node's archive, by number, and the limit on its local blocks.
#[derive(Clone, Copy, Debug)]
pub struct Archiving {
    pub archive: usize,
    pub limit_bytes: u64,
    /// Whether the disk is not much larger than the limit.
    pub is_disk_small: bool,
}

pub struct Plan {
    pub seed: u64,
    pub nodes: usize,
    pub lanes: Lanes,
    /// From this place on, no node publishes in its lane.
    dead_from: Option<Slot>,
    pub keys: Vec<SecretKey>,
    pub public_keys: Vec<PublicKey>,
    pub is_rogue_active: bool,
    /// The keys with which the rogue seals its packets.
    pub rogue_keys: Authenticator,
    pub first_slot: Slot,
    pub is_sparse: bool,
    /// The usual time from one slot to the next.
    pub pace: Duration,
    /// The validator file's epoch, and then the later ones.
    pub epochs: Vec<EpochSpec>,
    /// For each epoch, whether it is first given with too early an end, and then extended.
    pub is_extended: Vec<bool>,
    /// At each index, the cluster with the epochs up to that one.
    pub clusters: Vec<Cluster>,
    pub archiving: Vec<Option<Archiving>>,
}

impl Plan {
    pub fn draw(seed: u64, rng: &mut Rng) -> Self {
        let nodes = rng.usize(3..=5);
        let keys = Vec::from_iter((0..=nodes).map(|i| SecretKey::from_seed([i as u8 + 1; 32])));
        let public_keys = Vec::from_iter(keys.iter().map(SecretKey::public));
        let has_slot_times = seed & SEEDS_WITH_SLOT_TIMES != 0;
        let is_clock = (rng.u8(..3) == 0) != has_slot_times;
        let is_sparse = !is_clock && rng.bool();
        let shift = if is_sparse { ROUND_BITS } else { 0 };
        let first_height = if is_clock { 0 } else { [0, 0, 3, 10_000, 1 << 40][rng.usize(..5)] };
        let pace = ms(if is_clock { [200, 400] } else { [120, 300] }[rng.usize(..2)]);

        let mut epochs = vec![draw_epoch(rng, seed, &public_keys, Slot(0))];
        let (mut height, mut is_extended) = (first_height, vec![false]);
        for _ in 0..rng.usize(..4) + usize::from(has_slot_times) {
            height += rng.u64(2..30);
            let first_slot = Slot(height << shift);
            epochs.last_mut().unwrap().last_slot = Slot(first_slot.0 - 1);
            is_extended.push(rng.bool());
            let max_block_bytes = height.is_multiple_of(2).then_some(12_000);
            epochs.push(EpochSpec {
                max_block_bytes,
                ..draw_epoch(rng, seed, &public_keys, first_slot)
            });
        }
        let EpochSpec { last_slot, validators, leaders, .. } = epochs[0].clone();
        let mut file = ValidatorFile::new(ClusterId([9; 32]), GENESIS_MS, validators);
        file.last_slot = (epochs.len() > 1).then_some(last_slot);
        (file.leaders, file.max_block_bytes) = (leaders, 10_000);
        file.schedule = if is_clock { ScheduleKind::Clock } else { ScheduleKind::Consensus };
        file.slot_ms = if is_clock { pace.as_millis() as u32 } else { 200 };
        file.protocol.coding = CodingRule::new(3, 3).expect("the rule is valid");
        let mut dead_from = None;
        if seed & SEEDS_WITH_LANES != 0 {
            let count = rng.u8(2..=4);
            file.lanes = Lanes::new(count.into()).expect("the count is valid");
            file.slots_per_leader = [0, 1, 1, 3][rng.usize(..4)];
            file.protocol.direct = rng.bool();
            let slot = Slot((first_height + rng.u64(..40).saturating_sub(10)) << shift);
            dead_from = rng.bool().then(|| file.lanes.place(slot, Lane(rng.u8(..count))));
        }
        let mut clusters = vec![Cluster::new(file).expect("the file is valid")];
        for epoch in &mut epochs[1..] {
            if has_slot_times {
                draw_slot_time(rng, clusters.last().unwrap(), epoch);
            }
            let next = clusters.last().unwrap().with_epoch(epoch.clone());
            clusters.push(next.expect("the epoch is valid"));
        }

        let archiving = (0..nodes).map(|node| {
            (rng.bool() && !(seed & SEEDS_WITH_FORGETTING != 0 && node == 1)).then(|| Archiving {
                archive: rng.usize(..2),
                limit_bytes: rng.u64(12..30) * SLOT_FILE_BYTES,
                is_disk_small: rng.u8(..3) == 0,
            })
        });
        Self {
            archiving: archiving.collect(),
            lanes: clusters[0].lanes(),
            dead_from,
            is_extended,
            is_rogue_active: rng.bool(),
            rogue_keys: Authenticator::new(&clusters[0], keys[nodes].clone()),
            first_slot: Slot(first_height << shift),
            seed,
            nodes,
            keys,
            public_keys,
            is_sparse,
            pace,
            epochs,
            clusters,
        }
    }

    /// Whether the nodes hand their costly work to other threads, as real ones do under load.
    pub fn has_shards(&self) -> bool {
        self.seed & SEEDS_WITH_SHARDS != 0
    }

    pub fn has_slot_times(&self) -> bool {
        self.seed & SEEDS_WITH_SLOT_TIMES != 0
    }

    pub fn has_forgetting(&self) -> bool {
        self.seed & SEEDS_WITH_FORGETTING != 0
    }

    pub fn may_forget(&self, node: usize) -> bool {
        self.has_forgetting() && node != KEEPER && self.archiving[node].is_none()
    }

    pub fn must_forget(&self, node: usize) -> bool {
        self.seed & SEEDS_WITH_SMALL_DISKS != 0 && self.may_forget(node)
    }

    pub fn rogue(&self) -> usize {
        self.nodes
    }

    /// The cluster as its validator file defines it.
    pub fn cluster(&self) -> &Cluster {
        &self.clusters[0]
    }

    pub fn is_clock(&self) -> bool {
        self.cluster().schedule().kind().is_clock()
    }

    pub fn slot_start(&self, slot: Slot) -> Time {
        self.clusters[self.epoch_of(slot)].clock().start(self.lanes.slot_of(slot))
    }

    /// The slot time of the epoch of `slot`.
    pub fn slot_len(&self, slot: Slot) -> Duration {
        self.clusters[self.epoch_of(slot)].epoch(slot).slot_len()
    }

    /// The first place of the slot that is `count` slots after that of `place`.
    pub fn slots_after(&self, place: Slot, count: u64) -> Slot {
        self.lanes.later(self.lanes.first_place(self.lanes.slot_of(place)), count)
    }

    pub fn lags(&self, lane: Lane) -> bool {
        self.seed & SEEDS_WITH_LAG != 0 && !self.lanes.is_one() && lane == Lane(0)
    }

    pub fn fails_with_room(&self) -> bool {
        self.seed & SEEDS_WITH_LAG != 0
    }

    pub fn is_dead(&self, slot: Slot) -> bool {
        self.dead_from
            .is_some_and(|it| it <= slot && self.lanes.lane_of(it) == self.lanes.lane_of(slot))
    }

    /// The index of the epoch that governs `slot`.
    pub fn epoch_of(&self, slot: Slot) -> usize {
        self.epochs.partition_point(|epoch| epoch.first_slot <= self.lanes.slot_of(slot)) - 1
    }

    /// The indices of those later epochs that are among `specs` with their true ends.
    pub fn whole_epochs<'a>(&self, specs: impl Iterator<Item = &'a EpochSpec>) -> BTreeSet<usize> {
        specs
            .filter_map(|spec| (1..self.epochs.len()).find(|&it| self.epochs[it] == *spec))
            .collect()
    }

    /// The member that leads `slot`, unless its epoch has fewer leaders than lanes.
    pub fn leader(&self, slot: Slot) -> Option<usize> {
        self.leader_under(self.epoch_of(slot), slot)
    }

    /// The member that a client would take to lead `slot` if it went by `epoch`.
    pub fn leader_under(&self, epoch: usize, slot: Slot) -> Option<usize> {
        let (spec, lane) = (&self.epochs[epoch], usize::from(self.lanes.lane_of(slot).0));
        let is_named =
            !self.is_clock() && (spec.leaders.is_empty() || epoch != self.epoch_of(slot));
        let named = || {
            let staked = Vec::from_iter(spec.validators.iter().filter(|it| it.stake > 0));
            let first =
                Rng::with_seed(self.seed ^ self.lanes.slot_of(slot).0).usize(..staked.len());
            (is_named && lane < staked.len()).then(|| &staked[(first + lane) % staked.len()].key)
        };
        self.clusters[epoch].signer(slot).or_else(named).map(|key| self.member(key))
    }

    pub fn member(&self, key: &PublicKey) -> usize {
        self.public_keys.iter().position(|it| it == key).expect("every key is a member's")
    }
}

/// Draws a validator set. One node may have no stake, and the rogue has little stake or has left.
/// In every other run, nodes 0 and 2 hold only a transport key, and have a signer. The rogue, which is
/// member 3 or later, never does.
pub fn transport_key(seed: u64, node: usize) -> Option<SecretKey> {
    (seed % 2 == 1 && matches!(node, 0 | 2)).then(|| SecretKey::from_seed([node as u8 + 101; 32]))
}

/// Gives a slot time to an epoch that is to follow the last one of `before`.
fn draw_slot_time(rng: &mut Rng, before: &Cluster, epoch: &mut EpochSpec) {
    let is_clock = before.schedule().kind().is_clock();
    let choices = if is_clock { [100, 200, 400, 1200] } else { [200, 200, 3000, 8000] };
    epoch.slot_ms = rng.choice(choices);
    epoch.start_unix_ms = is_clock.then(|| before.clock().start(epoch.first_slot).0 / 1_000_000);
}

fn draw_epoch(rng: &mut Rng, seed: u64, keys: &[PublicKey], first_slot: Slot) -> EpochSpec {
    let (rogue, unstaked) = (keys.len() - 1, rng.usize(1..2 * keys.len()));
    let members = if first_slot > Slot(0) && rng.u8(..4) == 0 { &keys[..rogue] } else { keys };
    let validators = Vec::from_iter(members.iter().enumerate().map(|(member, &key)| Validator {
        key,
        transport_key: transport_key(seed, member).map(|key| key.public()),
        stake: match member {
            _ if member == rogue => 15,
            _ if member == unstaked => 0,
            _ => rng.u64(80..120),
        },
        address: ([10, 0, 0, member as u8 + 1], 8000).into(),
        link_mbit: 0,
        books_slots: false,
    }));
    let mut leaders = Vec::new();
    if rng.u8(..3) == 0 {
        leaders.extend(validators.iter().filter(|it| it.stake > 0).map(|it| it.key));
        rng.shuffle(&mut leaders);
    }
    EpochSpec { leaders, ..EpochSpec::new(first_slot..=Slot(u64::MAX - 1), validators) }
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, nodes, pace, first_slot, .. } = self;
        let schedule = if self.is_clock() { "the clock" } else { "consensus" };
        let rogue = if self.is_rogue_active { "cheats" } else { "is silent" };
        writeln!(f, "seed {seed}: {nodes} nodes; member {nodes} {rogue}")?;
        writeln!(f, "slots follow {schedule}, about {pace:?} apart, from slot {first_slot}")?;
        if !self.lanes.is_one() {
            let Self { lanes, dead_from, .. } = self;
            writeln!(
                f,
                "{lanes} lanes, so slots are told as places; a lane dies at {dead_from:?}"
            )?;
        }
        for (index, epoch) in self.epochs.iter().enumerate() {
            let stakes = Vec::from_iter(epoch.validators.iter().map(|it| it.stake));
            let leaders = Vec::from_iter(epoch.leaders.iter().map(|key| self.member(key)));
            let (first, last) = (epoch.first_slot, epoch.last_slot);
            writeln!(
                f,
                "epoch {index}: {first} to {last}, stakes {stakes:?}, leaders {leaders:?}, slots of {:?}",
                self.slot_len(self.lanes.first_place(first))
            )?;
        }
        for (node, archiving) in self.archiving.iter().enumerate() {
            archiving.iter().try_for_each(|it| writeln!(f, "node {node}: {it:?}"))?;
        }
        Ok(())
    }
}
