//! Bare shreds, against those who can put a good MAC on a bad one: leaders, relays and other members.

use std::collections::BTreeMap;

use kestrel_protocol::{
    Authenticator, Body, Counter, Datagram, NodeKeys, RelayMapId, SHRED_ENVELOPE_BYTES,
    ValidatorIndex,
};
use kestrel_shred::{BareShred, BlockRef, CodedSet, Header, Place, SetId, Slot};

use crate::net::misdeeds::namesakes;
use crate::net::{Net, bytes, file, id_of, key};
use crate::scene::{Scene, VICTIM};
use crate::traffic::wave_shred;

/// A bare shred with one bit of its payload changed. Any other body stays as it is.
pub fn garbled(body: Body) -> Body {
    let Body::Bare(map, shred) = body else { return body };
    let mut payload = shred.payload().to_vec();
    payload[usize::from(shred.place().index)] ^= 1;
    Body::Bare(map, BareShred::new(shred.place(), payload.into()))
}

/// The shred of `set` at `index`, bare, and naming the set `id` as its own.
fn relabelled(set: &CodedSet, index: u8, id: SetId) -> Body {
    let shred = BareShred::from(&set.shred(index));
    let place = Place { set: id, ..shred.place() };
    Body::Bare(RelayMapId::FIRST_WAVE, BareShred::new(place, shred.payload().clone()))
}

impl Scene {
    fn send_as_parent(&mut self, number: usize, index: u8, body: Body) {
        self.net.inject(self.parent(number, index), VICTIM.get(), body);
    }

    /// Sends all of a set, of which `garbler` garbles its share.
    pub fn send_all(&mut self, number: usize, garbler: Option<usize>) {
        self.send_whole(number, 0);
        for index in self.sets[number].header().shape.indices().skip(1) {
            let body = self.bare(number, index);
            let is_garbled = Some(self.parent(number, index)) == garbler;
            self.send_as_parent(number, index, if is_garbled { garbled(body) } else { body });
        }
    }

    /// The nodes whose bare shreds the victim refuses.
    pub fn banned(&mut self) -> Vec<usize> {
        let is_refused = |&node: &usize| {
            let before = self.count(Counter::PacketShredFromGarbler);
            self.net.inject(node, VICTIM.get(), self.bare(0, 1));
            self.count(Counter::PacketShredFromGarbler) > before
        };
        (0..10).filter(|&node| node != VICTIM.get()).filter(is_refused).collect()
    }
}

#[test]
fn most_shreds_travel_their_last_hop_bare_and_no_others_do() {
    let mut file = file([1; 40]);
    file.protocol.fanout = 8;
    let mut net = Net::new(file);
    net.record();
    let block = net.publish(0, None, &bytes(500_000, 1));
    net.run(390);
    assert!(net.nodes.iter().all(|node| node.first_wave_sufficed(block)));
    let sent = net.recorded();
    let shreds = Vec::from_iter(sent.iter().filter(|sent| wave_shred(&sent.body).is_some()));
    let bare = Vec::from_iter(shreds.iter().filter(|sent| matches!(sent.body, Body::Bare(..))));
    assert!(bare.len() * 10 > shreds.len() * 7, "{} of {}", bare.len(), shreds.len());
    assert!(bare.iter().all(|sent| sent.from != 0), "a head could not verify the shred");
}

#[test]
fn the_mac_of_a_bare_shred_covers_every_byte_of_it_and_so_the_whole_set_id() {
    let scene = Scene::new();
    let datagram = scene.datagram(2, scene.bare(0, 1));
    assert_eq!(datagram.len(), SHRED_ENVELOPE_BYTES + BareShred::BYTES);
    let id = scene.sets[0].header().id();
    assert!(datagram.windows(32).any(|window| window == id.0));
    let is_authentic = |datagram: &[u8]| {
        let (net, auth) = (&scene.net, scene.net.authenticator(VICTIM.get()));
        Datagram::parse(datagram).is_ok_and(|it| auth.open(&net.cluster, net.now, &it).is_some())
    };
    assert!(is_authentic(&datagram));
    for (at, bit) in (0..datagram.len()).flat_map(|at| [(at, 1), (at, 0x80)]) {
        let mut altered = datagram.clone();
        altered[at] ^= bit;
        assert!(!is_authentic(&altered), "byte {at}");
    }
}

/// Two one-set blocks of slot 0 whose set ids start with the same three bytes.
fn ground_versions(net: &Net) -> [Vec<u8>; 2] {
    let mut tried = BTreeMap::new();
    let collision = (0..).find_map(|seed| {
        let id = net.shred(0, None, &bytes(3000, seed))[0].header().id();
        Some([tried.insert(id.0[..3].to_vec(), seed)?, seed])
    });
    collision.unwrap().map(|seed| bytes(3000, seed))
}

#[test]
fn versions_whose_set_ids_share_a_prefix_are_not_mixed_and_get_no_relay_blamed() {
    let mut scene = Scene::new();
    let [first, second] = ground_versions(&scene.net);
    let other = scene.net.shred(0, None, &second).remove(0);
    (scene.sets, scene.block) = (scene.net.shred(0, None, &first), first);
    // No leader can grind this far, but the hash's last byte must count like the first.
    let mut nearly_the_same = scene.sets[0].header().id();
    nearly_the_same.0[23] ^= 1;

    scene.send_whole(0, 0);
    let mut refused = 0;
    for id in [other.header().id(), nearly_the_same] {
        for index in other.header().shape.indices() {
            scene.send_as_parent(0, index, relabelled(&other, index, id));
            refused += 1;
        }
    }
    assert_eq!(scene.count(Counter::PacketShredOtherVersion), refused);
    scene.send_enough(0);
    assert!(scene.holds_the_block());
    assert_eq!((scene.count(Counter::SetsRechecked), scene.banned()), (0, vec![]));
}

#[test]
fn a_second_version_that_is_shown_only_bare_is_never_combined_or_completed() {
    for comes_before_the_header in [false, true] {
        let mut scene = Scene::new();
        let other = scene.net.shred(0, None, &bytes(300_000, 2));
        for (number, set) in other.iter().enumerate() {
            if !comes_before_the_header {
                scene.send_whole(number, 0);
            }
            for index in set.header().shape.indices() {
                scene.send_as_parent(number, index, relabelled(set, index, set.header().id()));
            }
            scene.send_whole(number, 0);
        }
        assert!(scene.victim().disk.sets.is_empty());
        (0..3).for_each(|number| scene.send_enough(number));
        assert!(scene.holds_the_block() && scene.victim().completed(id_of(&other)).is_none());
        assert_eq!(scene.count(Counter::SetsRechecked), 0);
    }
}

#[test]
fn a_second_version_under_the_first_ones_set_id_is_never_taken_for_it() {
    // These payloads are a perfect codeword. Only the signed Merkle root tells them from the true one.
    let mut scene = Scene::new();
    let other = scene.net.shred(0, None, &[&scene.block[..1024], &bytes(130_048, 2)].concat());
    scene.send_whole(0, 0);
    for index in 1..=255 {
        scene.send_as_parent(0, index, relabelled(&other[0], index, scene.sets[0].header().id()));
    }
    assert!(scene.victim().disk.sets.is_empty() && !scene.blames_the_leader());

    scene.use_map(RelayMapId::later_wave(0));
    for number in 0..3 {
        scene.sets[number].header().shape.indices().for_each(|it| scene.send_whole(number, it));
    }
    assert!(scene.holds_the_block());
}

#[test]
fn a_member_that_forges_shreds_which_others_owe_displaces_none_and_frames_nobody() {
    const FORGER: usize = 5;
    let mut scene = Scene::new();
    for number in 0..3 {
        scene.send_whole(number, 0);
        for index in scene.sets[number].header().shape.indices() {
            if scene.parent(number, index) != FORGER {
                scene.net.inject(FORGER, VICTIM.get(), garbled(scene.bare(number, index)));
            }
        }
        scene.send_enough(number);
    }
    assert!(scene.holds_the_block() && !scene.blames_the_leader());
    assert!(scene.count(Counter::PacketShredNotFromParent) > 200);
    assert_eq!([Counter::SetsRechecked, Counter::GarbledSets].map(|it| scene.count(it)), [1, 0]);
    assert_eq!(scene.banned(), [0; 0]);
}

#[test]
fn an_outsider_cannot_get_honest_relays_banned_along_with_a_garbler() {
    let mut scene = Scene::new();
    scene.send_whole(0, 0);
    (1..100).for_each(|index| scene.forge(0, index));
    scene.send_all(0, Some(5));
    assert_eq!((scene.count(Counter::RebuiltSets), scene.banned()), (1, vec![5]));
}

#[test]
fn a_garbler_cannot_get_a_relay_banned_whose_key_starts_like_its_own() {
    const HONEST: usize = 5;
    const GARBLER: usize = 10;
    let (mut file, namesake) = (file([1; 10]), namesakes(HONEST, 1).next().unwrap());
    file.validators.push(namesake.clone());
    let mut scene = Scene::among(Net::new(file));
    // Grinding a key takes too long for a test, so the pair key comes from the victim's side.
    let shared = NodeKeys::from(key(VICTIM.get()))
        .pair_key(&scene.net.cluster, ValidatorIndex(GARBLER as u32));
    let garbler = Authenticator::with_keys(&namesake.key, vec![shared; 2].into());

    for number in 0..2 {
        let (garblers, others): (Vec<u8>, Vec<u8>) =
            (0..=255).partition(|&index| scene.parent(number, index) == GARBLER);
        scene.send_whole(number, others[0]);
        for index in garblers {
            scene.deliver(&garbler.seal(VICTIM, garbled(scene.bare(number, index))).to_bytes());
        }
        others.into_iter().for_each(|index| scene.send_bare(number, index));
    }
    assert_eq!([Counter::RebuiltSets, Counter::GarbledSets].map(|it| scene.count(it)), [2, 1]);
    assert!(scene.count(Counter::PacketShredFromGarbler) > 0);
    assert_eq!(scene.banned(), [0; 0]);
}

#[test]
fn a_garbler_is_banned_and_is_forgiven_within_a_minute() {
    let mut scene = Scene::new();
    (0..3).for_each(|number| scene.send_all(number, Some(5)));
    assert!(scene.holds_the_block() && !scene.blames_the_leader());
    assert_eq!(scene.count(Counter::GarbledSets), 1, "after the first set it is not listened to");
    for (slot, banned) in [(1, vec![5]), (25, vec![5]), (150, vec![])] {
        scene.begin_slot(slot);
        assert_eq!(scene.banned(), banned, "slot {slot}");
    }
}

#[test]
fn garbled_shreds_are_located_with_neither_repair_nor_later_waves() {
    let mut file = file([1; 40]);
    (file.protocol.fanout, file.protocol.shreds_per_set) = (8, 256);
    (file.protocol.repair, file.protocol.later_waves) = (false, false);
    let mut net = Net::new(file);
    net.loss = 0.05;
    net.meddler = Box::new(|from, _, body| Some(if from >= 36 { garbled(body) } else { body }));
    let data = bytes(500_000, 1);
    let block = net.publish(0, None, &data);
    net.run(390);
    for node in &net.nodes[1..36] {
        assert_eq!(node.disk.read(block).as_ref(), Some(&data));
        assert!(node.count(Counter::GarbledSets) > 0);
    }
}

#[test]
fn a_flood_of_bare_shreds_for_made_up_sets_takes_bounded_room_and_shuts_nobody_out() {
    let mut scene = Scene::new();
    let flood = |scene: &mut Scene, flooder| {
        let before = scene.count(Counter::PacketShredParked);
        let payload = BareShred::from(&scene.sets[0].shred(0)).payload().clone();
        for nth in 0..10_000u32 {
            let mut set = SetId::from(BlockRef::made_up(Slot(0), 1).id);
            set.0[..4].copy_from_slice(&u32::to_le_bytes(nth));
            let place = Place { slot: Slot(0), number: 50, set, index: 0 };
            let body = Body::Bare(scene.map, BareShred::new(place, payload.clone()));
            scene.net.inject(flooder, VICTIM.get(), body);
        }
        scene.count(Counter::PacketShredParked) - before
    };
    let parked: u64 = (5..10).map(|flooder| flood(&mut scene, flooder)).sum();
    assert!(parked <= 2 * 8192, "{parked}");

    // The others send their share of a set before its header comes, and none of that may be lost.
    let honest = Vec::from_iter((0..=255).filter(|&index| scene.parent(0, index) < 5));
    let flooders = Vec::from_iter((0..=255).filter(|&index| scene.parent(0, index) >= 5));
    honest.iter().for_each(|&index| scene.send_bare(0, index));
    let lacking = 128usize.saturating_sub(honest.len()).max(1);
    flooders[..lacking].iter().for_each(|&index| scene.send_whole(0, index));
    assert_eq!(scene.count(Counter::RebuiltSets), 1);

    scene.net.run(1600);
    assert!(flood(&mut scene, 5) > 8000, "the room is freed when its packets have waited too long");
}

#[test]
fn a_leader_that_codes_every_set_badly_costs_only_a_few_searches_for_each() {
    const SETS: usize = 60;
    let mut scene = Scene::new();
    scene.sets = scene.net.shred(0, None, &bytes(SETS << 17, 1));
    for number in 0..SETS {
        // Only the last payload is wrong, and it is never sent, so the others look sound.
        let (header, mut payloads) = (**scene.sets[number].header(), scene.sets[number].payloads());
        *payloads.last_mut().unwrap() ^= 1;
        let previous = scene.sets[..number].last().map_or(header.previous, |it| it.header().id());
        let header = Header { previous, ..header };
        scene.sets[number] = CodedSet::sign(header, payloads, scene.net.cluster.id(), &key(0));
        scene.send_whole(number, 0);
        (1..255).for_each(|index| scene.send_bare(number, index));
    }
    assert_eq!(scene.count(Counter::GarbledSets), SETS as u64);
    let searches = scene.count(Counter::GarbledShredSearches);
    assert!(searches <= 3 * SETS as u64, "{searches} searches");
    assert_eq!(scene.banned(), [0; 0]);
}

#[test]
fn a_leader_that_shows_each_bad_set_to_be_invalid_before_the_next_costs_no_more_searches() {
    const SETS: usize = 60;
    let mut scene = Scene::new();
    scene.sets = scene.net.shred(0, None, &bytes(SETS << 17, 1));
    let mut in_the_first_half = 0;
    for number in 0..SETS {
        if number == SETS / 2 {
            in_the_first_half = scene.count(Counter::GarbledShredSearches);
        }
        let (header, mut payloads) = (**scene.sets[number].header(), scene.sets[number].payloads());
        *payloads.last_mut().unwrap() ^= 1;
        let previous = scene.sets[..number].last().map_or(header.previous, |it| it.header().id());
        let header = Header { previous, ..header };
        scene.sets[number] = CodedSet::sign(header, payloads, scene.net.cluster.id(), &key(0));
        scene.send_whole(number, 0);
        (1..255).for_each(|index| scene.send_bare(number, index));
        // Enough whole shreds end this set's search, which lets the next set search at full speed.
        (1..128).for_each(|index| scene.send_whole(number, index));
    }
    // A slot's first eight sets may search at full speed, which takes 16 searches each and not three.
    let searches = scene.count(Counter::GarbledShredSearches);
    assert!(searches <= 8 * 16 + 3 * (SETS as u64 - 8), "{searches} searches");
    assert!(searches - in_the_first_half <= 3 * SETS as u64 / 2, "{searches} searches");
}

/// Gives set 1 all of a garbler's shreds and `sound` others, and then has the garbler banned for set 0.
/// Returns the scene, and the indices of the sound shreds that are left.
fn ban_with_another_set_open(sound: usize) -> (Scene, Vec<u8>) {
    const GARBLER: usize = 5;
    let mut scene = Scene::new();
    let (garblers, mut others): (Vec<u8>, Vec<u8>) =
        (0..=255).partition(|&index| scene.parent(1, index) == GARBLER);
    scene.send_whole(1, others.remove(0));
    for index in garblers {
        scene.send_as_parent(1, index, garbled(scene.bare(1, index)));
    }
    others.drain(..sound - 1).for_each(|index| scene.send_bare(1, index));
    assert_eq!(scene.count(Counter::RebuiltSets), 0);
    scene.send_all(0, Some(GARBLER));
    assert_eq!(scene.banned(), [GARBLER]);
    (scene, others)
}

#[test]
fn a_ban_takes_the_garblers_shreds_out_of_the_other_open_sets() {
    for sound in [50, 120] {
        let (mut scene, others) = ban_with_another_set_open(sound);
        others[..128 - sound].iter().for_each(|&index| scene.send_bare(1, index));
        assert_eq!(scene.count(Counter::RebuiltSets), 2, "after {sound} sound shreds");
    }
}

#[test]
fn a_set_that_has_enough_shreds_without_a_banned_garblers_survives_repair_and_needs_only_one_more()
{
    let (mut scene, others) = ban_with_another_set_open(130);
    scene.net.run(2000);
    scene.send_bare(1, others[0]);
    assert_eq!(scene.count(Counter::RebuiltSets), 2);
}

#[test]
fn a_set_that_has_enough_shreds_without_a_banned_garblers_is_rebuilt_at_once() {
    let (scene, _) = ban_with_another_set_open(130);
    assert_eq!(scene.count(Counter::RebuiltSets), 2);
}

#[test]
fn a_few_garbled_shreds_are_soon_located_even_when_many_sets_are_being_searched() {
    const SETS: usize = 12;
    let mut scene = Scene::new();
    scene.sets = scene.net.shred(0, None, &bytes(SETS << 17, 1));
    for number in 0..SETS {
        scene.send_whole(number, 0);
        scene.send_as_parent(number, 1, garbled(scene.bare(number, 1)));
        (2..128).for_each(|index| scene.send_bare(number, index));
    }
    (128..144).for_each(|index| scene.send_bare(SETS - 1, index));
    assert_eq!(scene.count(Counter::RebuiltSets), 1);
}

#[test]
fn a_node_that_has_banned_a_garbler_can_use_a_first_wave_whose_map_it_has_missed() {
    const GARBLER: usize = 5;
    let mut scene = Scene::new();
    (0..3).for_each(|number| scene.send_all(number, Some(GARBLER)));
    scene.net.run_to_slot(1);
    scene.sets = scene.net.shred(1, None, &scene.block);
    // Without the map, the victim cannot tell who its parents are.
    (0..3).for_each(|number| scene.send_all(number, Some(GARBLER)));
    assert!(scene.holds_the_block());
}

#[test]
fn bare_shreds_cost_no_allocation_each_whether_they_come_before_their_header_or_after() {
    // Shards that are stepped are given a copy of each datagram. Those on threads read it in place, as this one does.
    let mut scene = Scene::among(Net::with_shards(file(vec![1; 10]), None));
    let datagrams = Vec::from_iter((1..128).map(|index| {
        let body = if index == 30 { scene.whole(0, index) } else { scene.bare(0, index) };
        scene.datagram(scene.parent(0, index), body)
    }));
    let mut allocations = |datagrams: &[Vec<u8>]| {
        let datagrams = Vec::from_iter(datagrams.iter().map(Vec::as_slice));
        scene.net.with(VICTIM.get(), |node, now| {
            allocation_counter::measure(|| node.receive_datagrams(now, &datagrams)).count_total
        })
    };
    allocations(&datagrams[..1]);
    allocations(&datagrams[1..2]);
    assert_eq!(allocations(&datagrams[2..29]), 0);
    allocations(&datagrams[29..30]);
    assert_eq!(allocations(&datagrams[30..]), 0);
    scene.send_bare(0, 200);
    assert_eq!(scene.count(Counter::RebuiltSets), 1);
}

#[test]
fn two_shreds_of_each_set_and_of_made_up_sets_tie_up_no_more_than_the_stated_memory() {
    let (mut scene, mut held) = (Scene::new(), 0);
    scene.block = bytes(8_000_000, 1);
    for slot in [0, 2, 3, 4] {
        scene.begin_slot(slot);
        let real = (0..scene.sets.len()).flat_map(|it| [scene.whole(it, 0), scene.bare(it, 1)]);
        let made_up = (0..=u8::MAX).flat_map(|mark| {
            let mut id = scene.sets[0].header().id();
            id.0[..8].fill(mark);
            let place = Place { slot: Slot(slot), number: 1000, set: id, index: 1 };
            let body = Body::Bare(scene.map, BareShred::new(place, vec![0; 1024].into()));
            [body.clone(), body]
        });
        let datagrams = Vec::from_iter(real.chain(made_up).map(|body| scene.datagram(2, body)));
        let datagrams = Vec::from_iter(datagrams.iter().map(Vec::as_slice));
        held += scene.net.with(VICTIM.get(), |node, now| {
            allocation_counter::measure(|| node.receive_datagrams(now, &datagrams)).bytes_current
        });
    }
    // That is the slabs, the unvetted shreds, and twice the bytes of the other packets.
    assert!(held < 17_000_000 + 10_000_000 + 5_000_000, "{held} bytes");
    (0..scene.sets.len()).for_each(|number| scene.send_enough(number));
    assert!(scene.holds_the_block(), "a set needs no slab");
}
