//! Looking into the packets of a test cluster, and making the ones that a test injects.

use kestrel_protocol::{
    Assignment, BlockStatus, Body, Message, RelayMap, RelayMapId, Route, Status, ValidatorIndex,
    WaveTrees, fixed_map,
};
use kestrel_shred::{Place, Slot, VerifiedShred};

use crate::net::{Net, Sent, key};

/// The message that `body` carries, if it is one.
pub fn message(body: &Body) -> Option<Message> {
    let Body::Message(bytes) = body else { return None };
    Message::parse(bytes).ok()
}

/// The route and the place of the shred that `body` carries, whether that is whole or bare.
pub fn shred_in(body: &Body) -> Option<(Route, Place)> {
    match body {
        Body::Shred(route, shred) => {
            let (header, index) = (shred.signed_header(), shred.index());
            Some((
                *route,
                Place { slot: header.slot, number: header.number, set: header.id(), index },
            ))
        }
        Body::Bare(map, shred) => Some((Route::Tree(*map), shred.place())),
        Body::Message(_) => None,
    }
}

/// The place of the shred that `body` carries, if that belongs to any of a leader's waves, or is pushed by a partner.
pub fn wave_shred(body: &Body) -> Option<Place> {
    let (route, place) = shred_in(body)?;
    matches!(route, Route::Tree(_) | Route::Push).then_some(place)
}

/// The place of the shred that `body` carries, if that belongs to a first wave.
pub fn first_wave_shred(body: &Body) -> Option<Place> {
    let (route, place) = shred_in(body)?;
    matches!(route, Route::Tree(id) if !id.is_later_wave()).then_some(place)
}

/// Whether `body` carries a shred of a lap, or from a partner.
pub fn is_later_wave(body: &Body) -> bool {
    wave_shred(body).is_some() && first_wave_shred(body).is_none()
}

/// The status that `body` carries, if it is one.
pub fn status_in(body: &Body) -> Option<Status> {
    match message(body)? {
        Message::Status(status) => Some(status),
        _ => None,
    }
}

pub fn is_status(body: &Body) -> bool {
    status_in(body).is_some()
}

pub fn is_tip(body: &Body) -> bool {
    matches!(message(body), Some(Message::Tip(..)))
}

pub fn is_push(body: &Body) -> bool {
    matches!(body, Body::Shred(Route::Push, _))
}

/// What a member says that claims to lack all but these `blocks`, and to have room for everything.
pub fn status_of(blocks: impl IntoIterator<Item = BlockStatus>) -> Body {
    let (until, blocks) = (Slot(u64::MAX), Vec::from_iter(blocks));
    Message::Status(Status { until, spare_mbit: u16::MAX, blocks, ..Status::default() }).encode()
}

/// The trees of a map that no leader signs.
pub fn fixed_trees(net: &Net, slot: u64, id: RelayMapId) -> WaveTrees {
    WaveTrees::new(&net.cluster, Slot(slot), id, &fixed_map(&net.cluster, Slot(slot), id).unwrap())
}

/// Has the leader of `trees`, whose map has `id`, send `shred` to its head.
pub fn send_to_head(net: &mut Net, trees: &WaveTrees, id: RelayMapId, shred: VerifiedShred) {
    let head = trees.tree(shred.signed_header().number, shred.index()).head();
    net.inject(trees.leader().get(), head.get(), Body::Shred(Route::Tree(id), shred.into()));
}

/// The announcement of `map`, signed by node `signer`. The map must fit one datagram.
pub fn announcement(net: &Net, signer: usize, slot: u64, id: RelayMapId, map: &RelayMap) -> Body {
    let [part] = map.sign(net.cluster.id(), &key(signer), Slot(slot), id).try_into().unwrap();
    Message::RelayMap(part).encode()
}

/// The map with `id` that the leader of `slot` announced among the `sent` packets.
pub fn announced_map(net: &Net, sent: &[Sent], slot: u64, id: RelayMapId) -> RelayMap {
    let part = sent.iter().find_map(|sent| match message(&sent.body)? {
        Message::RelayMap(part) if (part.slot, part.id) == (Slot(slot), id) => Some(part),
        _ => None,
    });
    let members = net.cluster.epoch(Slot(slot)).members().len();
    RelayMap::from_parts([&part.expect("the map was announced")], members).unwrap()
}

/// What `map`, which is for the first epoch, says about `node`.
pub fn assignment(net: &Net, map: &RelayMap, node: usize) -> Assignment {
    map.members[rank(net, node)]
}

/// The rank of `node` in the first epoch.
pub fn rank(net: &Net, node: usize) -> usize {
    net.cluster.epoch(Slot(0)).rank(ValidatorIndex(node as u32)).unwrap()
}

/// Runs to the start of `slot`, and returns the map that is announced for its first wave meanwhile.
pub fn first_wave_map(net: &mut Net, slot: u64) -> RelayMap {
    net.record();
    net.run_to_slot(slot);
    let sent = net.recorded();
    announced_map(net, &sent, slot, RelayMapId::FIRST_WAVE)
}
