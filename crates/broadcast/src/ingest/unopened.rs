//! Authentic packets of slots that the client has not opened yet (S2).
//!
//! Shreds outrun votes, so they often come before this node knows who leads their slot, and so
//! before it can check them. They wait here for as long as it takes. When there is no room, the
//! sender with the most packets loses its oldest, so a flood pushes out only itself. A replayed packet
//! takes no second place.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::BuildHasher;
use std::ops::RangeInclusive;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::time::Time;
use kestrel_link::wire::packet::{Body, Packet, Route};
use kestrel_shred::{PAYLOAD_BYTES, SetId, Slot};
use rustc_hash::FxBuildHasher;
use rustc_hash::FxHashMap;

/// There is room for this many packets for each data shred of each lane's largest block, which covers all
/// its waves, and never for fewer than `FEWEST_PLACES`.
const PLACES_PER_DATA_SHRED: usize = 4;
const FEWEST_PLACES: usize = 4096;
/// The lanes together have no more than this, which is about 128 MB, unless one lane needs more.
const PLACES_FOR_LANES: usize = 80_000;

/// For so many slots it is remembered that their feed was dropped. That is 16 in each of the most lanes.
const DROPPED_FEEDS: usize = 4096;

/// A packet's slot, sender and MAC, which all its copies share.
type Identity = (Slot, ValidatorIndex, u64);

/// A packet that has waited, and its sender.
pub(crate) type Kept = (ValidatorIndex, Packet);

#[derive(Clone)]
struct Waiting {
    /// How many packets had come before it.
    arrival: u64,
    packet: Packet,
}

#[derive(Default)]
pub(crate) struct Unopened {
    packets: BTreeMap<Identity, Waiting>,
    /// The slot and MAC of each packet of each sender that has any, by arrival.
    queues: FxHashMap<ValidatorIndex, BTreeMap<u64, (Slot, u64)>>,
    /// The length of each queue, with its sender.
    lengths: BTreeSet<(usize, ValidatorIndex)>,
    arrivals: u64,
    /// When a shred of each slot's feed was first dropped for want of room, and those slots from the earliest on.
    feed_dropped_at: FxHashMap<Slot, Time>,
    dropped_feeds: VecDeque<Slot>,
}

impl Unopened {
    /// Keeps `packet`. Returns whether that has dropped a packet: itself as a copy, or another to make room.
    pub(crate) fn keep(
        &mut self,
        env: &Env,
        from: ValidatorIndex,
        slot: Slot,
        packet: Packet,
    ) -> bool {
        let tag = match &packet.body {
            // Only its own sender's messages can collide with it.
            Body::Message(bytes) => FxBuildHasher.hash_one(bytes),
            _ => packet.tag,
        };
        let arrival = self.arrivals;
        let Entry::Vacant(place) = self.packets.entry((slot, from, tag)) else {
            return true;
        };
        place.insert(Waiting { arrival, packet });
        self.arrivals += 1;
        self.change_queue(from, |queue| _ = queue.insert(arrival, (slot, tag)));

        let is_full = self.packets.len() > places(env);
        if is_full && let Some(&(_, heaviest)) = self.lengths.last() {
            let (slot, dropped) = self.drop_oldest(heaviest);
            if matches!(dropped.body, Body::Shred(Route::Feed, _)) {
                self.note_dropped_feed(env.now, slot);
            }
        }
        is_full
    }

    fn note_dropped_feed(&mut self, now: Time, slot: Slot) {
        self.feed_dropped_at.entry(slot).or_insert_with(|| {
            self.dropped_feeds.push_back(slot);
            now
        });
        let is_full = self.dropped_feeds.len() > DROPPED_FEEDS;
        if let Some(earliest) = self.dropped_feeds.pop_front_if(|_| is_full) {
            self.feed_dropped_at.remove(&earliest);
        }
    }

    pub(crate) fn feed_dropped_at(&self, slot: Slot) -> Option<Time> {
        self.feed_dropped_at.get(&slot).copied()
    }

    /// The slots before `end` for which packets wait, the latest first.
    pub(crate) fn slots_before(&self, end: Slot) -> impl Iterator<Item = Slot> {
        let before = |&slot: &Slot| {
            let (&(earlier, ..), _) =
                self.packets.range(..of_slots(slot..=slot).start()).next_back()?;
            Some(earlier)
        };
        std::iter::successors(before(&end), before)
    }

    /// Takes out the packets of the slots that `picked` picks among `slots`, in the order in which to handle them.
    pub(crate) fn release(
        &mut self,
        slots: RangeInclusive<Slot>,
        mut picked: impl FnMut(Slot) -> bool,
    ) -> Vec<Kept> {
        // Packets come slot by slot, so each slot is judged once.
        let mut judged = None;
        let released =
            Vec::from_iter(self.packets.extract_if(of_slots(slots), |&(slot, ..), _| {
                judged.take_if(|&mut (earlier, _)| earlier != slot);
                judged.get_or_insert_with(|| (slot, picked(slot))).1
            }));
        for &((_, sender, _), Waiting { arrival, .. }) in &released {
            self.change_queue(sender, |queue| _ = queue.remove(&arrival));
        }
        in_order(released)
    }

    /// Copies of the shreds of the sets of `slot` that `picked` picks. The shreds themselves stay, because this
    /// node may owe them to others once their slot is opened.
    pub(crate) fn copy_sets(&self, slot: Slot, mut picked: impl FnMut(SetId) -> bool) -> Vec<Kept> {
        let mut is_picked = |packet: &Packet| match &packet.body {
            Body::Shred(_, shred) => picked(shred.signed_header().id()),
            Body::Bare(_, shred) => picked(shred.place().set),
            Body::Message(_) => false,
        };
        let picked =
            self.packets.range(of_slots(slot..=slot)).filter(|(_, it)| is_picked(&it.packet));
        in_order(picked.map(|(&identity, it)| (identity, it.clone())).collect())
    }

    pub(crate) fn forget_peer(&mut self, peer: ValidatorIndex) {
        while self.queues.contains_key(&peer) {
            self.drop_oldest(peer);
        }
    }

    fn drop_oldest(&mut self, sender: ValidatorIndex) -> (Slot, Packet) {
        let oldest = self.change_queue(sender, BTreeMap::pop_first);
        let (_, (slot, tag)) = oldest.expect("no queue is empty");
        (slot, self.packets.remove(&(slot, sender, tag)).expect("it was queued").packet)
    }

    fn change_queue<T>(
        &mut self,
        sender: ValidatorIndex,
        edit: impl FnOnce(&mut BTreeMap<u64, (Slot, u64)>) -> T,
    ) -> T {
        let queue = self.queues.entry(sender).or_default();
        self.lengths.remove(&(queue.len(), sender));
        let result = edit(queue);
        if queue.is_empty() {
            self.queues.remove(&sender);
        } else {
            self.lengths.insert((queue.len(), sender));
        }
        result
    }
}

fn places(env: &Env) -> usize {
    let of_a_lane = PLACES_PER_DATA_SHRED * (env.cluster.largest_block_bytes() / PAYLOAD_BYTES);
    (of_a_lane * env.lanes().count()).clamp(FEWEST_PLACES, PLACES_FOR_LANES).max(of_a_lane)
}

/// The identities of all the packets of these slots.
fn of_slots(slots: RangeInclusive<Slot>) -> RangeInclusive<Identity> {
    (*slots.start(), ValidatorIndex(0), 0)..=(*slots.end(), ValidatorIndex(u32::MAX), u64::MAX)
}

/// Puts relay maps first, and each set's whole shreds before its bare ones, so that none has to
/// wait again.
fn in_order(mut packets: Vec<(Identity, Waiting)>) -> Vec<Kept> {
    packets.sort_by_key(|((slot, ..), Waiting { arrival, packet, .. })| match &packet.body {
        Body::Message(_) => (None, *arrival),
        Body::Shred(_, shred) => (Some((*slot, shred.signed_header().number, false)), *arrival),
        Body::Bare(_, shred) => (Some((*slot, shred.place().number, true)), *arrival),
    });
    packets.into_iter().map(|((_, sender, _), it)| (sender, it.packet)).collect()
}
