//! The validator file, which defines a cluster.

use kestrel_shred::{ClusterId, Lanes, PublicKey, Slot};
use serde::{Deserialize, Serialize};

use crate::cluster::leaders::Rota;
use crate::cluster::settings::Settings;
use crate::cluster::size::Size;
use crate::cluster::spec::Validator;
use crate::cluster::written;
use crate::schedule::ScheduleKind;

/// The file that defines a cluster. Every node must be given the same one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorFile {
    /// Distinguishes this cluster from all others. Every signature covers it.
    pub cluster: ClusterId,
    /// What opens the slots: the wall clock, or each node's consensus engine.
    #[serde(default, skip_serializing_if = "ScheduleKind::is_clock")]
    pub schedule: ScheduleKind,
    /// When slot 0 starts, in milliseconds since the Unix epoch. It is not used if slots follow
    /// consensus.
    pub genesis_unix_ms: u64,
    /// The length of a slot, in milliseconds. If slots follow consensus, it is the time that the
    /// largest block may take to send, and slots may be far shorter or longer.
    #[serde(default = "ValidatorFile::default_slot_ms")]
    pub slot_ms: u32,
    /// How many validators lead each slot at once, from 1 to 256. Each lane has a chain of its own.
    ///
    /// The default is one, which is what a ledger with a single chain needs. Set it if several validators
    /// propose at once, as in a DAG. It cannot change once the cluster has started. See `journal/lanes.md`.
    #[serde(default, skip_serializing_if = "Lanes::is_one")]
    pub lanes: Lanes,
    /// How many slots in a row a leader keeps its lane. With 0, the validators with stake take the lanes in the
    /// order in which they are listed, and keep them for the whole epoch.
    #[serde(default = "ValidatorFile::default_slots_per_leader", skip_serializing_if = "is_one")]
    pub slots_per_leader: u64,
    /// The largest block, up to [`MAX_BLOCK_BYTES`](super::MAX_BLOCK_BYTES), in every epoch that names none of its own.
    #[serde(default = "ValidatorFile::default_max_block_bytes")]
    #[serde(deserialize_with = "Size::as_usize")]
    pub max_block_bytes: usize,
    /// The last slot of the first validator set, as [`EpochSpec::last_slot`](super::epoch::EpochSpec::last_slot). Without one the set is
    /// *fixed*: it governs every slot, and the cluster takes no epochs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_slot: Option<Slot>,
    /// The leaders of the slots from 0 on, as a list that repeats. A slot takes one for each lane.
    /// If the list is empty, leaders are
    /// drawn by stake; or, if slots follow consensus, they are not known until the client names them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub leaders: Vec<PublicKey>,
    /// The protocol's settings, such as the fanout and the coding rule.
    #[serde(default, deserialize_with = "Settings::deserialize_table")]
    #[serde(skip_serializing_if = "is_default")]
    pub protocol: Settings,
    /// The first validator set.
    #[serde(rename = "validator", deserialize_with = "written::validators")]
    pub validators: Vec<Validator>,
}

impl ValidatorFile {
    /// A file with the default slot length, block size and settings.
    pub fn new(cluster: ClusterId, genesis_unix_ms: u64, validators: Vec<Validator>) -> Self {
        Self {
            cluster,
            schedule: ScheduleKind::Clock,
            genesis_unix_ms,
            slot_ms: Self::default_slot_ms(),
            lanes: Lanes::ONE,
            slots_per_leader: Self::default_slots_per_leader(),
            max_block_bytes: Self::default_max_block_bytes(),
            last_slot: None,
            leaders: Vec::new(),
            protocol: Settings::default(),
            validators,
        }
    }

    /// The same for a cluster whose slots follow consensus, and which therefore has no genesis time.
    pub fn following_consensus(cluster: ClusterId, validators: Vec<Validator>) -> Self {
        Self { schedule: ScheduleKind::Consensus, ..Self::new(cluster, 0, validators) }
    }

    pub(super) fn rota(&self) -> Rota {
        Rota { lanes: self.lanes, slots_per_leader: self.slots_per_leader }
    }

    fn default_slots_per_leader() -> u64 {
        1
    }

    fn default_slot_ms() -> u32 {
        400
    }

    fn default_max_block_bytes() -> usize {
        8_000_000
    }
}

fn is_default(settings: &Settings) -> bool {
    *settings == Settings::default()
}

fn is_one(number: &u64) -> bool {
    *number == 1
}
