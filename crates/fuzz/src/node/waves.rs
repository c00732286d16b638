//! The relay maps that the peers sign, and the shreds that they send down those maps' trees.
//!
//! A node relays a shred, and keeps a vetted bare one, only if it comes from the right parent. Random
//! senders would seldom be that, so a [`Burst`] looks the parents up.

use std::collections::BTreeMap;

use arbitrary::Arbitrary;
use kestrel_protocol::{
    Assignment, Body, RelayMap, RelayMapId, Route, ValidatorIndex, WaveShape, WaveTrees,
    default_map, fixed_map,
};
use kestrel_shred::{BareShred, CodedSet, Header, PAYLOAD_BYTES, Place, Slot};

use super::bits;
use super::rig::Rig;
use crate::cast::{AUTHENTICATORS, STAKES};
use crate::pick;

pub const NODE: ValidatorIndex = ValidatorIndex(0);

/// The first map that the peers signed under each id, which is the one that the node keeps.
pub type SignedMaps = BTreeMap<(Slot, RelayMapId), RelayMap>;

/// Any relay map of up to three zones.
#[derive(Arbitrary, Debug)]
pub struct AnyMap {
    members: [u8; STAKES.len()],
    relays: u8,
    shreds_per_set: u8,
    twice_to_relays: bool,
    ignores_stake: bool,
    lacks_a_member: bool,
}

impl From<AnyMap> for RelayMap {
    fn from(any: AnyMap) -> Self {
        let assign = |&byte: &u8| {
            let zone = usize::from(byte % 4).checked_sub(1);
            Assignment::new(zone, byte & 4 != 0, byte & 8 != 0)
        };
        let shape = WaveShape {
            relays: any.relays.into(),
            shreds_per_set: any.shreds_per_set.into(),
            twice_to_relays: any.twice_to_relays,
            ignores_stake: any.ignores_stake,
            has_bands: any.shreds_per_set % 2 == 1,
        };
        let members = any.members.iter().skip(any.lacks_a_member.into());
        Self { shape, members: members.map(assign).collect() }
    }
}

pub fn relay_map_id(number: u8) -> RelayMapId {
    RelayMapId::new(number % RelayMapId::COUNT as u8).unwrap()
}

/// The route down the trees of [`relay_map_id`]. Where blocks may go in one hop, that replaces the default map.
pub fn route_of_wave(rig: &Rig, number: u8) -> Route {
    match relay_map_id(number) {
        RelayMapId::DEFAULT if rig.judge.path.is_direct() => Route::DIRECT,
        id => Route::Tree(id),
    }
}

/// Some shreds of one set, each from the node's parent in its tree, in one batch of datagrams.
#[derive(Arbitrary, Debug)]
pub struct Burst {
    set: u8,
    map: u8,
    /// Bitmaps of the indices that are sent, that are sent bare, and that suffer `harm`.
    sent: u8,
    bare: u8,
    harmed: u8,
    harm: Harm,
}

#[derive(Arbitrary, Debug)]
enum Harm {
    /// The parent changes a byte of a bare shred's payload, and then seals it.
    Garble(u16),
    /// The parent puts the payload of another set in a bare shred.
    Swap(u8),
    /// The parent gives a bare shred this index.
    Renumber(u8),
    /// Someone changes a byte of the sealed datagram.
    Corrupt { at: u16, flip: u8 },
    /// The acting peer sends the shred, whoever the parent is.
    Usurp,
}

impl Burst {
    pub fn send(&self, rig: &mut Rig, maps: &SignedMaps, actor: ValidatorIndex) {
        let Some(set) = pick(&rig.judge.sets, self.set) else { return };
        let (header, route, cluster) =
            (set.header(), route_of_wave(rig, self.map), rig.node.cluster());
        let Some(wave @ (slot, id)) = route.wave(header.slot) else {
            let leader = cluster.leader(header.slot);
            return self.send_by(rig, route, actor, |_| Some(leader));
        };
        let signed = maps.get(&wave).filter(|map| map.members.len() == STAKES.len());
        let map = fixed_map(cluster, slot, id)
            .or(signed.cloned())
            .unwrap_or_else(|| default_map(cluster, slot));
        let (trees, number) = (WaveTrees::new(cluster, slot, id, &map), header.number);
        self.send_by(rig, route, actor, |index| trees.tree(number, index).parent(NODE));
    }

    pub fn header(&self, rig: &Rig) -> Option<Header> {
        pick(&rig.judge.sets, self.set).map(|set| **set.header())
    }

    pub fn indices(&self) -> impl Iterator<Item = u8> {
        bits(self.sent)
    }

    /// Sends each shred by `route`, from the `parent` of its index.
    pub fn send_by(
        &self,
        rig: &mut Rig,
        route: Route,
        actor: ValidatorIndex,
        parent: impl Fn(u8) -> Option<ValidatorIndex>,
    ) {
        let Some(set) = pick(&rig.judge.sets, self.set) else { return };

        let datagram = |index: u8| {
            let harm = bits(self.harmed).any(|bit| bit == index).then_some(&self.harm);
            let parent = parent(index).filter(|&parent| parent != NODE);
            let sender = parent.filter(|_| !matches!(harm, Some(Harm::Usurp))).unwrap_or(actor);
            let body = match route {
                Route::Tree(id) if bits(self.bare).any(|bit| bit == index) => {
                    Body::Bare(id, bare_shred(rig, set, index, harm))
                }
                _ => Body::Shred(route, set.shred(index).into()),
            };
            let mut bytes = AUTHENTICATORS[sender.get()].seal(NODE, body).to_bytes();
            if let Some(&Harm::Corrupt { at, flip }) = harm {
                let at = usize::from(at) % bytes.len();
                bytes[at] ^= flip;
            }
            bytes
        };
        let indices =
            self.indices().filter(|&index| usize::from(index) < set.header().shape.total());
        let datagrams = Vec::from_iter(indices.map(datagram));
        rig.receive(&Vec::from_iter(datagrams.iter().map(Vec::as_slice)));
    }
}

fn bare_shred(rig: &Rig, set: &CodedSet, index: u8, harm: Option<&Harm>) -> BareShred {
    let header = set.header();
    let mut place = Place { slot: header.slot, number: header.number, set: header.id(), index };
    let mut payload = set.payload(index).to_vec();
    match harm {
        Some(&Harm::Garble(at)) => payload[usize::from(at) % PAYLOAD_BYTES] ^= 1,
        Some(&Harm::Swap(other)) => {
            let other = pick(&rig.judge.sets, other).expect("`set` is one of them");
            payload = other.payload(index % other.header().shape.total() as u8).to_vec();
        }
        Some(&Harm::Renumber(index)) => place.index = index,
        Some(Harm::Corrupt { .. } | Harm::Usurp) | None => {}
    }
    BareShred::new(place, payload.into())
}
