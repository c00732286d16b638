use kestrel_protocol::{
    Authenticator, Body, Cluster, MAX_DATAGRAM_BYTES, Message, Nonce, Packet, RelayMap, RelayMapId,
    Request, Route, Settings, ShredBitmap, SignedRelayMap, SlotTrees, ValidatorFile,
    ValidatorIndex, pair_key,
};
use kestrel_shred::{BlockId, BlockRef, EquivocationProof, Shredder, Slot};
use proptest::prelude::*;
use serde_json::{Value, json};

use crate::net::{Net, file, key};

const PARENT: BlockRef = BlockRef { slot: Slot(3), id: BlockId([9; 32]) };

fn messages() -> Vec<Message> {
    let (net, nonce) = (Net::of(1), Nonce(0x0102_0304_0506_0708));
    let (slot, set) = (PARENT.slot, PARENT.id.into());
    let header = **net.shred(5, Some(PARENT), b"x")[0].header();
    let (number, map) = (RelayMapId::new(1).unwrap(), RelayMap::new([2, 9], [1]));
    vec![
        Message::Probe(nonce),
        Message::Alive(nonce, 300),
        Message::RelayMap(SignedRelayMap::new(net.cluster.id(), &key(0), slot, number, map)),
        Message::Request(
            nonce,
            Request::Shreds { slot, set, held: ShredBitmap([5; 32]), count: 7 },
        ),
        Message::Request(nonce, Request::Headers { slot, set, oldest: Slot(1) }),
        Message::Request(nonce, Request::Tail(slot)),
        Message::Request(nonce, Request::Status { from: Slot(1), proofs: vec![Slot(2), Slot(4)] }),
        Message::Nothing(nonce),
        Message::Headers(nonce, vec![header]),
        Message::Tip(nonce, Some(PARENT), true),
        Message::Tip(nonce, None, false),
        Message::Request(nonce, Request::RelayMap(slot, number)),
    ]
}

/// What `docs/vectors.json` must hold.
fn vectors() -> Value {
    let mut file = file([500, 90, 80, 70, 60, 50, 40, 30, 20, 10, 5, 0]);
    (file.leaders, file.protocol.fanout) = (Vec::new(), 4);
    file.validators.iter_mut().skip(2).step_by(2).for_each(|v| v.link_mbit = 500);
    let cluster = Cluster::new(file.clone()).unwrap();
    let (slot, leader) = (Slot(5), cluster.leader(Slot(5)));
    let (to, leader_key) = (ValidatorIndex(11), key(leader.get()));
    let shredder = || {
        Shredder::new(cluster.id(), leader_key.clone(), file.protocol.coding, slot, Some(PARENT))
    };
    let block = Vec::from_iter((0..140_000).map(|i| (i % 251) as u8));
    let sets = Vec::from_iter(shredder().sets(&block));
    let auth = Authenticator::new(&cluster, &leader_key);
    let datagram = |body| hex::encode(auth.seal(to, body).to_bytes());
    let shred = |set: usize, index| {
        Body::Shred(Route::Tree(RelayMapId::default()), sets[set].shred(index).into())
    };
    let proof =
        EquivocationProof::new(sets[0].shred(0).into(), shredder().next_set(b"").shred(0).into());
    let tree = |map: RelayMap, set, index| {
        let ranks = |marked: fn(&RelayMap, usize) -> bool| {
            Vec::from_iter((0..12).filter(|&rank| marked(&map, rank)))
        };
        let slot_trees = SlotTrees::new(&cluster, slot, &map);
        let parents =
            (0..12).map(|n| slot_trees.tree(set, index).parent(ValidatorIndex(n)).map(|p| p.0));
        json!({"down": ranks(RelayMap::is_down), "far": ranks(RelayMap::is_far), "reached": ranks(RelayMap::reaches),
            "set": set, "index": index, "parents": Vec::from_iter(parents),
            "relay_chance": slot_trees.duty().relay_chance, "head_chance": slot_trees.duty().head_chance})
    };
    json!({
        "validator_file": file,
        "test_only_key_seeds": Vec::from_iter((0..12).map(|n| hex::encode(key(n).seed()))),
        "leaders_of_slots_0_to_15": Vec::from_iter((0..16).map(|slot| cluster.leader(Slot(slot)).0)),
        "trees_of_slot_5": [
            tree(RelayMap::default(), 0, 0),
            tree(RelayMap::default(), 1, 200),
            tree(RelayMap::new([1, 3], [2, 5]), 0, 7),
            tree(RelayMap::shortcut(3..12, [4, 5]), 1, 3),
            tree(RelayMap::shortcut([1, 2, 3, 5, 7, 9, 10], [2, 10]), 0, 9),
        ],
        "block": {"slot": slot, "parent": PARENT, "len": block.len(), "byte_i": "i mod 251"},
        "headers": Vec::from_iter(sets.iter().map(|set| hex::encode(set.header().to_bytes()))),
        "set_ids": Vec::from_iter(sets.iter().map(|set| set.header().id())),
        "from_the_leader_to_validator_11": {
            "pair_key": hex::encode(pair_key(cluster.id(), &leader_key, cluster.key(to))),
            "set_0_shred_200": datagram(shred(0, 200)),
            "set_1_shred_8": datagram(shred(1, 8)),
            "set_1_shred_20": datagram(shred(1, 20)),
            "probe": datagram(messages()[0].encode()),
        },
        "messages": Vec::from_iter(messages().iter().map(|m| hex::encode(m.encode().as_bytes()))),
        "proof_against_an_empty_version": hex::encode(proof.unwrap().to_bytes()),
    })
}

/// To change a format on purpose, raise its version, and run this with `UPDATE_VECTORS=1`.
#[test]
fn the_formats_match_the_golden_vectors() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/vectors.json");
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(path, format!("{:#}\n", vectors())).unwrap();
    }
    let golden: Value = serde_json::from_str(&std::fs::read_to_string(path).unwrap()).unwrap();
    assert_eq!(vectors(), golden);
}

#[test]
fn every_message_survives_the_wire() {
    let net = Net::of(2);
    let largest = RelayMap::new(0..70_000, 0..70_000);
    let largest =
        SignedRelayMap::new(net.cluster.id(), &key(0), Slot(0), RelayMapId::default(), largest);
    for message in messages().into_iter().chain([Message::RelayMap(largest)]) {
        let sent = net.authenticator(0).seal(ValidatorIndex(1), message.encode());
        assert!(sent.wire_len() <= MAX_DATAGRAM_BYTES);
        let received = Packet::parse(&sent.to_bytes()).unwrap();
        assert_eq!((Message::parse(received.body.as_bytes()), received), (Ok(message), sent));
    }
}

#[test]
fn no_flipped_bit_leaves_a_datagram_authentic() {
    let net = Net::of(2);
    let shred = Body::Shred(Route::Repair, net.shred(0, None, b"x")[0].shred(3).into());
    for body in [shred, messages()[3].encode()] {
        let sent = net.authenticator(0).seal(ValidatorIndex(1), body).to_bytes();
        let opens = |bytes: &[u8]| {
            net.authenticator(1).open(&net.cluster, net.now, &Packet::parse(bytes).ok()?)
        };
        assert_eq!(opens(&sent), Some(ValidatorIndex(0)));
        for bit in 0..sent.len() * 8 {
            let mut bytes = sent.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(opens(&bytes), None, "bit {bit}");
        }
    }
}

#[test]
fn a_bad_validator_file_is_refused_with_the_cause() {
    let refusal = |spoil: fn(&mut ValidatorFile)| {
        let mut file = file([1, 1]);
        spoil(&mut file);
        Cluster::new(file).unwrap_err().to_string()
    };
    assert!(refusal(|file| file.max_block_bytes = 1 << 30).contains("max_block_bytes"));
    assert!(refusal(|file| file.protocol.fanout = 0).contains("fanout"));
    assert!(refusal(|file| file.validators[1].key = key(0).public()).contains("twice"));
    assert!(refusal(|file| file.validators[1].key.0 = [0; 32]).contains("not a usable"));
    assert!(refusal(|file| file.validators[0].stake = 0).contains("leader"));
}

#[test]
fn keys_override_a_preset_and_unknown_ones_are_named() {
    let read = |text: &str| Settings::from_table(text.parse().unwrap());
    let settings = read("preset = 'agave-shape'\nfanout = 50").unwrap();
    assert_eq!((settings.fanout, settings.coding.to_string()), (50, "32:32".into()));
    assert!(read("fanuot = 1").unwrap_err().to_string().contains("fanuot"));
}

proptest! {
    #[test]
    fn a_message_that_parses_has_only_that_encoding(
        kind in 0..12u8, rest in prop::collection::vec(0..3u8, 0..200),
    ) {
        let bytes = [&[kind], rest.as_slice()].concat();
        if let Ok(message) = Message::parse(&bytes) {
            prop_assert_eq!(message.encode(), Body::Message(bytes.into()));
        }
    }
}
