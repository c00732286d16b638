//! What a shard reads of the core's decisions.

use std::sync::Arc;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_shred::{PerLane, Slot};
use rustc_hash::FxHashSet;

use crate::relay::maps::KnownMaps;
use crate::stripes::Seats;

/// It never changes. The core replaces it whole, and the parts that stay are shared.
#[derive(Clone)]
pub struct View {
    pub maps: KnownMaps,
    pub seats: Seats,
    /// The members whose bare shreds are refused, since they have garbled some.
    pub banned: Arc<FxHashSet<ValidatorIndex>>,
    /// For each lane, a place from which on the node has settled nothing, and holds no block that has left memory. Only the core may let in the
    /// first set of an earlier one.
    pub fresh_from: Arc<PerLane<Slot>>,
}
