//! Authentic packets of slots that the client has not opened yet (S2).
//!
//! Shreds outrun votes, so they often come before this node knows who leads their slot, and so
//! before it can check them. They wait here for as long as it takes. When there is no room, the
//! sender with the most packets loses its oldest, so a flood pushes out only itself.

use std::collections::{BTreeSet, VecDeque};

use kestrel_shred::{PAYLOAD_BYTES, SetId, Slot};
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
        let data_shreds = env.cluster.largest_block_bytes() / PAYLOAD_BYTES;
        let is_full = self.total > (PLACES_PER_DATA_SHRED * data_shreds).max(FEWEST_PLACES);
        if is_full && let Some(&(_, heaviest)) = self.lengths.last() {
            self.change(heaviest, |queue| _ = queue.pop_front());
        }
        is_full
    }

    /// Takes out the packets of the slots that `picked` picks, in the order in which to handle them.
    pub(crate) fn release(
        &mut self,
        picked: impl Fn(Slot) -> bool,
    ) -> Vec<(ValidatorIndex, Packet)> {
        let mut released = Vec::new();
        for (_, sender) in self.lengths.clone() {
            self.change(sender, |queue| {
                if queue.iter().any(|(slot, _)| picked(*slot)) {
                    let (taken, kept): (VecDeque<_>, _) =
                        queue.drain(..).partition(|(slot, _)| picked(*slot));
                    released.extend(taken.into_iter().map(|(slot, packet)| (sender, slot, packet)));
                    *queue = kept;
                }
            });
        }
        in_order(released)
    }

    /// Copies of the shreds of the sets that `picked` picks. The shreds themselves stay, because this
    /// node may owe them to others once their slot is opened.
    pub(crate) fn copy_sets(
        &self,
        picked: impl Fn(SetId) -> bool,
    ) -> Vec<(ValidatorIndex, Packet)> {
        let is_picked = |packet: &Packet| match &packet.body {
            Body::Shred(_, shred) => picked(shred.signed_header().id()),
            Body::Bare(_, shred) => picked(shred.place().set),
            Body::Message(_) => false,
        };
        let copies = self.lengths.iter().flat_map(|&(_, sender)| {
            let packets = self.queues[&sender].iter().filter(|(_, packet)| is_picked(packet));
            packets.map(move |(slot, packet)| (sender, *slot, packet.clone()))
        });
        in_order(copies.collect())
    }

    pub(crate) fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.change(peer, VecDeque::clear);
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

/// Puts relay maps first, and each set's whole shreds before its bare ones, so that none has to
/// wait again.
fn in_order(mut packets: Vec<(ValidatorIndex, Slot, Packet)>) -> Vec<(ValidatorIndex, Packet)> {
    packets.sort_by_key(|(_, slot, packet)| match &packet.body {
        Body::Message(_) => None,
        Body::Shred(_, shred) => Some((*slot, shred.signed_header().number, false)),
        Body::Bare(_, shred) => Some((*slot, shred.place().number, true)),
    });
    packets.into_iter().map(|(sender, _, packet)| (sender, packet)).collect()
}
