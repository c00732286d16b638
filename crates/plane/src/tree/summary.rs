//! What an operator may want to know about a first wave: its rate, its zones, and this node's part.

use kestrel_link::cluster::Cluster;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_shred::Slot;

use crate::tree::WaveTrees;

/// The first wave of one slot, as its relay map describes it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FirstWaveSummary {
    /// The slot.
    pub slot: Slot,
    /// How many shreds of each full set the wave sends. A block's last sets get more.
    pub shreds_per_set: usize,
    /// How many shreds rebuild a full set.
    pub data_shreds_per_set: usize,
    /// The number of recipients in each zone that has any. The leader is not a recipient.
    pub zone_sizes: Vec<usize>,
    /// Which entry of `zone_sizes` is this node's zone; `None` if the wave does not go to it.
    pub own_zone: Option<usize>,
    /// Whether this node is the head or a relay of any of the wave's trees.
    pub has_duty: bool,
}

impl WaveTrees {
    /// The entry of [`FirstWaveSummary::zone_sizes`] for the zone of `validator`, if it is a recipient.
    pub fn zone_of(&self, validator: ValidatorIndex) -> Option<usize> {
        (*self.seats.get(validator.get())?)?.zone.map(usize::from)
    }

    /// Whether the zone of `validator` is served through relays, and not by the heads alone.
    pub fn has_relays_near(&self, validator: ValidatorIndex) -> bool {
        self.zone_of(validator).is_some_and(|zone| self.zones[zone].size.leaves() > 0)
    }

    /// Whether `validator` is the head or a relay of any of the trees.
    pub fn gives_duty(&self, cluster: &Cluster, validator: ValidatorIndex) -> bool {
        let rank = cluster.epoch(self.slot()).rank(validator);
        rank.and_then(|rank| self.duty.load.get(rank)).is_some_and(|&load| load > 0)
    }
}

impl FirstWaveSummary {
    pub fn new(cluster: &Cluster, trees: &WaveTrees, me: Option<ValidatorIndex>) -> Self {
        let (slot, full) = (trees.slot(), cluster.settings().coding.full());
        Self {
            slot,
            shreds_per_set: usize::from(trees.shape.shreds_per_set).min(full.total()),
            data_shreds_per_set: full.data(),
            zone_sizes: trees.zones.iter().map(|zone| zone.size.members).collect(),
            own_zone: me.and_then(|me| trees.zone_of(me)),
            has_duty: me.is_some_and(|me| trees.gives_duty(cluster, me)),
        }
    }

    /// The shreds that the wave sends for each data shred.
    pub fn rate(&self) -> f64 {
        self.shreds_per_set as f64 / self.data_shreds_per_set as f64
    }
}
