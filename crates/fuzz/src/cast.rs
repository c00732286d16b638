//! The small cluster that the fuzz targets use. Its sets are tiny, so that inputs run quickly.

use std::ops::RangeInclusive;
use std::sync::{Arc, LazyLock};

use kestrel_protocol::{Authenticator, Cluster, EpochSpec, Settings, Validator, ValidatorFile};
use kestrel_shred::{BlockRef, ClusterId, CodedSet, CodingRule, SecretKey, Shredder, Slot};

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

pub static CLUSTER: LazyLock<Arc<Cluster>> = LazyLock::new(|| cluster(false));

/// The same members, leaders and clock, with stripes in place of relay maps.
pub static STRIPED_CLUSTER: LazyLock<Arc<Cluster>> = LazyLock::new(|| cluster(true));

fn cluster(stripes: bool) -> Arc<Cluster> {
    let EpochSpec { validators, leaders, .. } = epoch(Slot(0)..=FIRST_EPOCHS_END, STAKES);
    let coding = CodingRule::new(2, 2).unwrap();
    let file = ValidatorFile {
        last_slot: Some(FIRST_EPOCHS_END),
        leaders,
        max_block_bytes: 7000,
        protocol: Settings {
            coding,
            fanout: 3,
            direct: false,
            stripes: Some(stripes),
            ..Settings::default()
        },
        ..ValidatorFile::new(ID, 1_700_000_000_000, validators)
    };
    Arc::new(Cluster::new(file).unwrap())
}

pub static AUTHENTICATORS: LazyLock<Vec<Authenticator>> =
    LazyLock::new(|| KEYS.iter().map(|key| Authenticator::new(&CLUSTER, key.clone())).collect());

/// An epoch with the same members and the same schedule, but with other stakes.
pub fn epoch(slots: RangeInclusive<Slot>, stakes: [u64; STAKES.len()]) -> EpochSpec {
    let (first_slot, last_slot) = slots.into_inner();
    let validators = KEYS.iter().zip(stakes).zip(1000..).map(|((key, stake), port)| Validator {
        link_mbit: 100,
        ..Validator::new(key.public(), stake, ([127, 0, 0, 1], port).into())
    });
    let turns = (first_slot.0..).take(LEADERS.len());
    let leaders = turns.map(|slot| KEYS[LEADERS[slot as usize % LEADERS.len()]].public());
    EpochSpec {
        first_slot,
        last_slot,
        validators: validators.collect(),
        leaders: leaders.collect(),
        max_block_bytes: None,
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
