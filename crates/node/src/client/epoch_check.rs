//! Comparing a late epoch with the rooted blocks that only the store still has (I8).
//!
//! That may be the whole chain, so it is done in short steps, and never on the packet thread. The chain grows at
//! both ends meanwhile. The ledger then refuses the epoch once more, and another round compares what is new.

use std::ops::RangeInclusive;

use kestrel_protocol::{BadCluster, Cluster, EpochSpec};
use kestrel_shred::Slot;
use kestrel_store::Reader;

use crate::error::Error;

/// Other clients' reads wait for no more than so many entries of the index.
const BLOCKS_PER_STEP: usize = 1024;

/// The stretch of each lane's chain that has been compared.
pub(crate) type Compared = Vec<Option<RangeInclusive<Slot>>>;

pub(crate) struct EpochCheck {
    /// The cluster as it would be with the epoch.
    cluster: Cluster,
    places: RangeInclusive<Slot>,
    /// What will have been compared at the end of this round.
    pub(crate) compared: Compared,
    /// What this round has yet to compare. Each stretch is in the lane of its first place.
    left: Vec<RangeInclusive<Slot>>,
}

impl EpochCheck {
    /// `first` is the place that [`BadCluster::EpochUnchecked`] has named.
    pub(crate) fn new(cluster: &Cluster, spec: &EpochSpec, first: Slot) -> Result<Self, Error> {
        let lanes = cluster.lanes();
        Ok(Self {
            cluster: cluster.with_epoch(spec.clone())?,
            places: first..=lanes.last_place(spec.last_slot),
            compared: vec![None; lanes.count()],
            left: Vec::new(),
        })
    }

    /// Compares some blocks, and returns whether that has ended a round.
    pub(crate) fn step(&mut self, reader: &Reader) -> Result<bool, Error> {
        if self.left.is_empty() {
            self.begin_round(reader);
        }
        if let Some((first, last)) = self.left.pop().map(RangeInclusive::into_inner) {
            let mut blocks = reader.lane_chain(first, BLOCKS_PER_STEP + 1)?;
            blocks.retain(|it| it.block.slot <= last);
            if let Some(wrong) = blocks.iter().find(|it| self.cluster.epoch_rules_out(it)) {
                let slot = self.cluster.lanes().slot_of(wrong.block.slot);
                return Err(BadCluster::EpochTooLate(slot).into());
            }
            self.left.extend(blocks.get(BLOCKS_PER_STEP).map(|next| next.block.slot..=last));
        }
        Ok(self.left.is_empty())
    }

    fn begin_round(&mut self, reader: &Reader) {
        let lanes = reader.lanes();
        for ((lane, root), compared) in lanes.iter().zip(reader.cut()).zip(&mut self.compared) {
            let Some(root) = root else { continue };
            let start = reader.start(lane).map_or(Slot(0), |it| it.block.slot);
            let stretches = match compared.replace(start..=root.slot) {
                None => vec![start..=root.slot],
                Some(old) => vec![start..=*old.start(), *old.end()..=root.slot],
            };
            let first = lanes.place(lanes.slot_of(*self.places.start()), lane);
            let within = |it: RangeInclusive<Slot>| {
                first.max(*it.start())..=*it.end().min(self.places.end())
            };
            self.left.extend(stretches.into_iter().map(within).filter(|it| !it.is_empty()));
        }
    }
}
