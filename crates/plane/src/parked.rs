//! Packets that came before their relay map or their set's header, and sets that were rebuilt before their map.
//!
//! They are kept for a moment, and handled again when what they wait for arrives. A header comes by
//! itself, with the set's next whole shred. A relay map is announced only once, so a node that
//! missed it asks those who sent it shreds under that map (R1).
//!
//! Only an authentic packet begins a wait. Bare shreds may then join it unvetted. Those have places of
//! their own, so forgeries can only make the genuine ones take the authentic way.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::io::port::Port;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::packet::{Packet, UnhashedBarePacket};
use kestrel_link::wire::relay_map::RelayMapId;
use kestrel_shred::{CodedSet, SetId, Slot};
use rustc_hash::FxHashMap;

use crate::unvetted::Unvetted;

/// Any sender may use the first this many places. As many again are divided equally among the
/// members, so that a sender who invents maps or sets cannot shut the others out.
const COMMON_PLACES: usize = 8192;

/// So many rebuilt sets may wait, which is a block of 8 MB. They take 18 MB.
const MOST_REBUILT: usize = 64;

const LONGEST_WAIT: Duration = ms(1000);

/// This many senders are asked for missing relay maps at a time, this often.
const SENDERS_ASKED: usize = 2;
const ASK_PERIOD: Duration = ms(40);

/// What a packet waits for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Awaited {
    RelayMap(Slot, RelayMapId),
    /// The set's checked header.
    Set(SetId),
}

/// What has waited.
pub(crate) enum Waiting {
    Packet(Packet),
    Unvetted(Unvetted),
    /// A set that was rebuilt before its map came, and whether its first wave sufficed.
    Rebuilt(Arc<CodedSet>, bool),
}

/// The packets that wait for one thing, and when the first of them came.
struct Group {
    since: Time,
    packets: Vec<(ValidatorIndex, Packet)>,
    /// The sender and the MAC of each, so that a second copy takes no second place.
    seen: BTreeSet<(ValidatorIndex, u64)>,
    unvetted: Unvetted,
    rebuilt: Vec<(Arc<CodedSet>, bool)>,
}

impl Group {
    fn new(since: Time) -> Self {
        Self {
            since,
            packets: Vec::new(),
            seen: BTreeSet::new(),
            unvetted: Unvetted::default(),
            rebuilt: Vec::new(),
        }
    }
}

#[derive(Default)]
pub(crate) struct Parked {
    groups: BTreeMap<Awaited, Group>,
    /// The packets of each sender that has any. They add up to `total`.
    counts: FxHashMap<ValidatorIndex, usize>,
    total: usize,
    unvetted_places: usize,
    rebuilt_sets: usize,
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
        // A timer that seemed overdue would make the node take itself for starved.
        if self.wake_at() == Time::NEVER {
            self.ask_at = self.ask_at.max(env.now);
        }
        let own_places = COMMON_PLACES.div_ceil(env.cluster.epoch_at(env.now).members().len());
        let own = self.counts.entry(from).or_default();
        if self.total >= COMMON_PLACES && *own >= own_places {
            return false;
        }
        let group = self.groups.entry(awaited).or_insert_with(|| Group::new(env.now));
        if group.seen.insert((from, packet.tag)) {
            (*own, self.total) = (*own + 1, self.total + 1);
            group.packets.push((from, packet));
        }
        true
    }

    /// Keeps a bare shred unvetted, if others wait for its set and there is room. Returns whether it did.
    pub(crate) fn park_unvetted(&mut self, bare: &UnhashedBarePacket) -> bool {
        let group = self.groups.get_mut(&Awaited::Set(bare.shred.place.set));
        let Some(group) = group.filter(|_| self.unvetted_places < COMMON_PLACES) else {
            return false;
        };
        let before = group.unvetted.places();
        let is_kept = group.unvetted.push(bare);
        self.unvetted_places += group.unvetted.places() - before;
        is_kept
    }

    /// Keeps a rebuilt set, if packets wait for the map of its first wave and there is room.
    pub(crate) fn park_rebuilt(&mut self, set: &Arc<CodedSet>, first_wave_sufficed: bool) {
        let group =
            self.groups.get_mut(&Awaited::RelayMap(set.header().slot, RelayMapId::FIRST_WAVE));
        let Some(group) = group.filter(|_| self.rebuilt_sets < MOST_REBUILT) else { return };
        group.rebuilt.push((set.clone(), first_wave_sufficed));
        self.rebuilt_sets += 1;
    }

    /// Takes out what has waited for `awaited`.
    pub(crate) fn release(&mut self, awaited: Awaited) -> impl Iterator<Item = Waiting> + use<> {
        let Group { packets, unvetted, rebuilt, .. } =
            self.groups.remove(&awaited).unwrap_or_else(|| Group::new(Time::NEVER));
        for (from, _) in &packets {
            *self.counts.get_mut(from).expect("every parked packet is counted") -= 1;
        }
        self.total -= packets.len();
        self.rebuilt_sets -= rebuilt.len();
        self.unvetted_places -= unvetted.places();
        packets
            .into_iter()
            .map(|(_, packet)| Waiting::Packet(packet))
            .chain([Waiting::Unvetted(unvetted)])
            .chain(rebuilt.into_iter().map(|(set, sufficed)| Waiting::Rebuilt(set, sufficed)))
    }

    pub(crate) fn release_all(&mut self) -> Vec<Waiting> {
        Vec::from_iter(self.groups.keys().copied())
            .into_iter()
            .flat_map(|it| self.release(it))
            .collect()
    }

    /// Relay maps sort before sets.
    fn waiting_for_maps(&self) -> impl Iterator<Item = (Slot, RelayMapId, &Group)> {
        self.groups.iter().map_while(|(awaited, group)| match *awaited {
            Awaited::RelayMap(slot, id) => Some((slot, id, group)),
            Awaited::Set(_) => None,
        })
    }

    pub(crate) fn wake_at(&self) -> Time {
        if self.waiting_for_maps().next().is_some() { self.ask_at } else { Time::NEVER }
    }

    /// Whom to ask now for which of the relay maps that packets wait for. Senders are drawn alike however many
    /// packets each has parked, so that one liar cannot draw all the requests to itself.
    pub(crate) fn draw_requests(
        &mut self,
        env: &Env,
        out: &mut dyn Port,
    ) -> Vec<(ValidatorIndex, (Slot, RelayMapId))> {
        self.ask_at = env.now + ASK_PERIOD;
        let mut by_sender = BTreeMap::<_, Vec<_>>::new();
        for (slot, id, group) in self.waiting_for_maps() {
            for (from, _) in &group.packets {
                let maps = by_sender.entry(*from).or_default();
                maps.extend((maps.last() != Some(&(slot, id))).then_some((slot, id)));
            }
        }
        let senders = out.rng().choose_multiple(by_sender, SENDERS_ASKED).into_iter();
        senders.map(|(sender, maps)| (sender, maps[out.rng().usize(..maps.len())])).collect()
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
