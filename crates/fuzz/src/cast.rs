//! The small cluster that the fuzz targets use. Its sets are tiny, so that inputs run quickly.

use std::ops::RangeInclusive;
use std::sync::{Arc, LazyLock};

use kestrel_protocol::{
    Authenticator, Cluster, EpochSpec, Settings, Time, Validator, ValidatorFile,
};
use kestrel_shred::{BlockRef, ClusterId, CodedSet, CodingRule, Lanes, SecretKey, Shredder, Slot};

pub const ID: ClusterId = ClusterId([7; 32]);

/// Validator 0 is the one under test, and the last has no stake.
pub const STAKES: [u64; 7] = [30, 20, 20, 10, 5, 1, 0];

/// The leader schedule, which repeats and is the same in every epoch.
const LEADERS: [usize; 3] = [1, 0, 2];

pub static KEYS: LazyLock<Vec<SecretKey>> = LazyLock::new(|| {
    (0..STAKES.len()).map(|index| SecretKey::from_seed([index as u8; 32])).collect()
});

/// The last slot of the validator file's epoch. Inputs can name later slots, and give their epochs.
pub const FIRST_EPOCHS_END: Slot = Slot(15);

pub static CLUSTER: LazyLock<Arc<Cluster>> = LazyLock::new(|| Path::Trees.cluster().clone());

/// How blocks travel. Each has a cluster with the same members, leaders and clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Path {
    /// Down the trees of relay maps.
    #[default]
    Trees,
    /// Straight from the leader, or down trees.
    OneHop,
    /// By stripes.
    Stripes,
    /// In two lanes, straight from the leader or by stripes. A block's "slot" is then its place.
    Lanes,
}

impl Path {
    pub(crate) fn cluster(self) -> &'static Arc<Cluster> {
        static ALL: LazyLock<[Arc<Cluster>; 4]> =
            LazyLock::new(|| [Path::Trees, Path::OneHop, Path::Stripes, Path::Lanes].map(cluster));
        &ALL[self as usize]
    }

    pub(crate) fn lanes(self) -> Lanes {
        Lanes::new(if self == Self::Lanes { 2 } else { 1 }).unwrap()
    }

    pub(crate) fn is_direct(self) -> bool {
        matches!(self, Self::OneHop | Self::Lanes)
    }

    pub(crate) fn node_leads(self, place: Slot) -> bool {
        self.cluster().leader(place).get() == 0
    }

    pub(crate) fn start(self, place: Slot) -> Time {
        self.cluster().clock().start(self.lanes().slot_of(place))
    }

    /// The place that is `offset` places, modulo 20, from the first of the current slot.
    pub(crate) fn near(self, now: Time, offset: i8) -> Slot {
        let running = self.cluster().clock().slot_at(now).unwrap_or_default();
        Slot(self.lanes().first_place(running).0.saturating_add_signed((offset % 20).into()))
    }
}

fn cluster(path: Path) -> Arc<Cluster> {
    let EpochSpec { validators, leaders, .. } = epoch(path, Slot(0)..=FIRST_EPOCHS_END, STAKES);
    let coding = CodingRule::new(2, 2).unwrap();
    let file = ValidatorFile {
        last_slot: Some(FIRST_EPOCHS_END),
        leaders,
        lanes: path.lanes(),
        max_block_bytes: 7000,
        protocol: Settings {
            coding,
            fanout: 3,
            direct: path.is_direct(),
            stripes: Some(matches!(path, Path::Stripes | Path::Lanes)),
            ..Settings::default()
        },
        ..ValidatorFile::new(ID, 1_700_000_000_000, validators)
    };
    Arc::new(Cluster::new(file).unwrap())
}

pub static AUTHENTICATORS: LazyLock<Vec<Authenticator>> =
    LazyLock::new(|| KEYS.iter().map(|key| Authenticator::new(&CLUSTER, key.clone())).collect());

/// An epoch with the same members and the same schedule, but with other stakes.
pub fn epoch(path: Path, slots: RangeInclusive<Slot>, stakes: [u64; STAKES.len()]) -> EpochSpec {
    let (first_slot, last_slot) = slots.into_inner();
    let validators = KEYS.iter().zip(stakes).zip(1000..).map(|((key, stake), port)| Validator {
        link_mbit: 100,
        ..Validator::new(key.public(), stake, ([127, 0, 0, 1], port).into())
    });
    let turns = (path.lanes().first_place(first_slot).0..).take(LEADERS.len());
    let leaders = turns.map(|slot| KEYS[LEADERS[slot as usize % LEADERS.len()]].public());
    EpochSpec {
        first_slot,
        last_slot,
        validators: validators.collect(),
        leaders: leaders.collect(),
        max_block_bytes: None,
        features: Default::default(),
        slot_ms: None,
        start_unix_ms: None,
    }
}

pub fn leader(slot: Slot) -> &'static SecretKey {
    &KEYS[CLUSTER.leader(slot).get()]
}

/// The sets that `signer` makes of a block.
pub fn shred(
    signer: &SecretKey,
    slot: Slot,
    parent: Option<BlockRef>,
    block: &[u8],
) -> Vec<CodedSet> {
    Shredder::new(ID, signer.clone(), CLUSTER.settings().coding, slot, parent).sets(block).collect()
}
