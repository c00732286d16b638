//! Authentic packets that came too early: before their relay map, or before their set's header.
//!
//! They are kept for a moment, and handled again when what they wait for arrives. A header comes by
//! itself, with the set's next whole shred. A relay map is announced only once, so a node that
//! missed it asks those who sent it shreds under that map (R1).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::message::{Message, Request};
use kestrel_link::wire::packet::Packet;
use kestrel_link::wire::relay_map::RelayMapId;
use kestrel_shred::{SetId, Slot};
use rustc_hash::FxHashMap;

/// Any sender may use the first this many places. As many again are divided equally among the
/// members, so that a sender who invents maps or sets cannot shut the others out.
const COMMON_PLACES: usize = 8192;

const LONGEST_WAIT: Duration = ms(1000);

/// This many senders are asked for missing relay maps at a time, this often.
const SENDERS_ASKED: usize = 2;
const ASK_PERIOD: Duration = ms(40);

/// What a packet waits for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Awaited {
    RelayMap(Slot, RelayMapId),
    Header(SetId),
}

/// The packets that wait for one thing, and when the first of them came.
struct Group {
    since: Time,
    packets: Vec<(ValidatorIndex, Packet)>,
    /// The sender and the MAC of each, so that a second copy takes no second place.
    seen: BTreeSet<(ValidatorIndex, u64)>,
}

#[derive(Default)]
pub(crate) struct Parked {
    groups: BTreeMap<Awaited, Group>,
    /// The packets of each sender that has any. They add up to `total`.
    counts: FxHashMap<ValidatorIndex, usize>,
    total: usize,
    ask_at: Time,
}

impl Parked {
    /// Keeps `packet`, and returns whether there was room for it.
    pub(crate) fn park(
        &mut self,
        env: &Env,
        awaited: Awaited,
        from: ValidatorIndex,
        packet: Packet,
    ) -> bool {
        let own_places = COMMON_PLACES.div_ceil(env.cluster.epoch_at(env.now).members().len());
        let own = self.counts.entry(from).or_default();
        if self.total >= COMMON_PLACES && *own >= own_places {
            return false;
        }
        let empty = Group { since: env.now, packets: Vec::new(), seen: BTreeSet::new() };
        let group = self.groups.entry(awaited).or_insert(empty);
        if group.seen.insert((from, packet.tag)) {
            (*own, self.total) = (*own + 1, self.total + 1);
            group.packets.push((from, packet));
        }
        true
    }

    /// Takes out the packets that have waited for `awaited`.
    pub(crate) fn release(&mut self, awaited: Awaited) -> impl Iterator<Item = Packet> + use<> {
        let packets = self.groups.remove(&awaited).map_or(Vec::new(), |group| group.packets);
        for (from, _) in &packets {
            *self.counts.get_mut(from).expect("every parked packet is counted") -= 1;
        }
        self.total -= packets.len();
        packets.into_iter().map(|(_, packet)| packet)
    }

    /// Relay maps sort before headers.
    fn waiting_for_maps(&self) -> impl Iterator<Item = (Slot, RelayMapId, &Group)> {
        self.groups.iter().map_while(|(awaited, group)| match *awaited {
            Awaited::RelayMap(slot, id) => Some((slot, id, group)),
            Awaited::Header(_) => None,
        })
    }

    pub(crate) fn wake_at(&self) -> Time {
        if self.waiting_for_maps().next().is_some() { self.ask_at } else { Time::NEVER }
    }

    /// Asks for the relay maps that packets wait for. Senders are drawn alike however many packets
    /// each has parked, so that one liar cannot draw all the requests to itself.
    pub(crate) fn tick(&mut self, env: &Env, out: &mut Outputs) {
        self.ask_at = env.now + ASK_PERIOD;
        let mut by_sender = BTreeMap::<_, Vec<_>>::new();
        for (slot, id, group) in self.waiting_for_maps() {
            for (from, _) in &group.packets {
                let maps = by_sender.entry(*from).or_default();
                maps.extend((maps.last() != Some(&(slot, id))).then_some((slot, id)));
            }
        }
        for (sender, maps) in out.rng.choose_multiple(by_sender, SENDERS_ASKED) {
            let (slot, id) = maps[out.rng.usize(..maps.len())];
            let request = Message::Request(out.nonce(env), Request::RelayMap(slot, id));
            out.send_message(env, sender, &request);
        }
    }

    pub(crate) fn forget_peer(&mut self, peer: ValidatorIndex) {
        for group in self.groups.values_mut() {
            group.packets.retain(|&(from, _)| from != peer);
            group.seen.retain(|&(from, _)| from != peer);
        }
        self.total -= self.counts.remove(&peer).unwrap_or(0);
    }

    /// Drops the packets that have waited too long.
    pub(crate) fn sweep(&mut self, now: Time) {
        let expired = self.groups.iter().filter(|(_, group)| now >= group.since + LONGEST_WAIT);
        for awaited in Vec::from_iter(expired.map(|(&awaited, _)| awaited)) {
            drop(self.release(awaited));
        }
        self.counts.retain(|_, count| *count > 0);
    }
}
