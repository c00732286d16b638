//! What an operator may want to know about a first wave: its rate, its zones, and this node's part.

use kestrel_shred::Slot;

use crate::cluster::Cluster;
use crate::cluster::epoch::ValidatorIndex;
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

impl FirstWaveSummary {
    pub(crate) fn new(cluster: &Cluster, trees: &WaveTrees, me: Option<ValidatorIndex>) -> Self {
        let (slot, full) = (trees.slot(), cluster.settings().coding.full());
        let seat = me.and_then(|me| *trees.seats.get(me.get())?);
        let load = me.and_then(|me| trees.duty.load.get(cluster.epoch(slot).rank(me)?));
        Self {
            slot,
            shreds_per_set: usize::from(trees.shape.shreds_per_set).min(full.total()),
            data_shreds_per_set: full.data(),
            zone_sizes: trees.zones.iter().map(|zone| zone.size.members).collect(),
            own_zone: seat.and_then(|seat| seat.zone).map(usize::from),
            has_duty: load.is_some_and(|&load| load > 0),
        }
    }

    /// The shreds that the wave sends for each data shred.
    pub fn rate(&self) -> f64 {
        self.shreds_per_set as f64 / self.data_shreds_per_set as f64
    }
}
