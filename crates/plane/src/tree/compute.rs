//! Laying out trees, behind a trait so that a simulator can share the result between its nodes.

use std::sync::Arc;

use kestrel_link::cluster::Cluster;
use kestrel_link::cluster::epoch::Epoch;
use kestrel_link::io::compute::{Compute, Uncached};
use kestrel_link::wire::relay_map::{RelayMap, RelayMapId};
use kestrel_shred::Slot;

use crate::stripes::layout::Layout;
use crate::tree::WaveTrees;

/// A [`Compute`] that also lays out trees. By default it does the real work.
pub trait TreeCompute: Compute {
    /// Lays out the stripes of one epoch.
    fn stripes(&self, cluster: &Cluster, epoch: &Epoch) -> Arc<Layout> {
        Arc::new(Layout::new(cluster, epoch))
    }

    /// Lays out the trees of one wave.
    fn trees(
        &self,
        cluster: &Cluster,
        slot: Slot,
        id: RelayMapId,
        map: &RelayMap,
    ) -> Arc<WaveTrees> {
        Arc::new(WaveTrees::new(cluster, slot, id, map))
    }
}

impl TreeCompute for Uncached {}
