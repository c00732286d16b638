//! Authentic packets of slots that the client has not opened yet (S2).
//!
//! Shreds outrun votes, so they often come before this node knows who leads their slot, and so
//! before it can check them. They wait here for as long as it takes. When there is no room, the
//! sender with the most packets loses its oldest, so a flood pushes out only itself.

use std::collections::{BTreeSet, VecDeque};

use kestrel_shred::{PAYLOAD_BYTES, Slot};
use rustc_hash::FxHashMap;

use crate::cluster::epoch::ValidatorIndex;
use crate::io::env::Env;
use crate::wire::packet::{Body, Packet};

/// There is room for this many packets for each data shred of the largest block, which covers all
/// its waves, and never for fewer than `FEWEST_PLACES`.
const PLACES_PER_DATA_SHRED: usize = 4;
const FEWEST_PLACES: usize = 4096;

#[derive(Default)]
pub(crate) struct Unopened {
    /// The packets of each sender that has any, oldest first. They add up to `total`.
    queues: FxHashMap<ValidatorIndex, VecDeque<(Slot, Packet)>>,
    /// The length of each queue, with its sender.
    lengths: BTreeSet<(usize, ValidatorIndex)>,
    total: usize,
}

impl Unopened {
    /// Keeps `packet`. Returns whether another packet was dropped to make room.
    pub(crate) fn keep(
        &mut self,
        env: &Env,
        from: ValidatorIndex,
        slot: Slot,
        packet: Packet,
    ) -> bool {
        self.change(from, |queue| queue.push_back((slot, packet)));
        let data_shreds = env.cluster.max_block_bytes() / PAYLOAD_BYTES;
        let is_full = self.total > (PLACES_PER_DATA_SHRED * data_shreds).max(FEWEST_PLACES);
        if is_full && let Some(&(_, heaviest)) = self.lengths.last() {
            self.change(heaviest, |queue| _ = queue.pop_front());
        }
        is_full
    }

    /// Takes out the packets that `picked` picks. Relay maps come first and bare shreds
    /// last, so that none has to wait again.
    pub(crate) fn release(&mut self, picked: impl Fn(Slot, &Packet) -> bool) -> Vec<Packet> {
        let mut released = Vec::new();
        for (_, sender) in self.lengths.clone() {
            self.change(sender, |queue| {
                if queue.iter().any(|(slot, packet)| picked(*slot, packet)) {
                    let (taken, kept): (VecDeque<_>, _) =
                        queue.drain(..).partition(|(slot, packet)| picked(*slot, packet));
                    released.extend(taken);
                    *queue = kept;
                }
            });
        }
        released.sort_by_key(|(slot, packet)| match &packet.body {
            Body::Message(_) => (*slot, 0, false),
            Body::Shred(_, shred) => (*slot, shred.signed_header().number, false),
            Body::Bare(_, shred) => (*slot, shred.place().number, true),
        });
        released.sort_by_key(|(_, packet)| !matches!(packet.body, Body::Message(_)));
        released.into_iter().map(|(_, packet)| packet).collect()
    }

    fn change(&mut self, sender: ValidatorIndex, edit: impl FnOnce(&mut VecDeque<(Slot, Packet)>)) {
        let queue = self.queues.entry(sender).or_default();
        self.lengths.remove(&(queue.len(), sender));
        self.total -= queue.len();
        edit(queue);
        self.total += queue.len();
        if queue.is_empty() {
            self.queues.remove(&sender);
        } else {
            // A queue that once held a flood must give its memory back.
            queue.shrink_to(if queue.capacity() > 4 * queue.len() { 0 } else { usize::MAX });
            self.lengths.insert((queue.len(), sender));
        }
    }
}
