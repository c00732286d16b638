//! Duty and trees, under honest relay maps and under any map that a leader may sign.

use kestrel_protocol::duty::{Duty, ONE};
use kestrel_protocol::{
    Assignment, Body, Cluster, RelayMap, RelayMapId, Route, ValidatorFile, ValidatorIndex,
    WaveShape, WaveTrees, default_map,
};
use kestrel_shred::{ClusterId, CodingRule, Slot};
use proptest::prelude::*;

use crate::net::{Net, bytes, file, key};
use crate::traffic::{announcement, first_wave_shred};

const LEADER: ValidatorIndex = ValidatorIndex(0);

fn file_of(stakes: &[u64], fanout: u32, link_mbit: impl Fn(usize) -> u32) -> ValidatorFile {
    let mut file = file(stakes.iter().copied());
    file.protocol.fanout = fanout;
    (file.validators.iter_mut().enumerate()).for_each(|(n, v)| v.link_mbit = link_mbit(n));
    file
}

fn cluster(stakes: &[u64], fanout: u32, link_mbit: impl Fn(usize) -> u32) -> Cluster {
    Cluster::new(file_of(stakes, fanout, link_mbit)).unwrap()
}

/// The stakes and links of up to `most` validators, of which the first has some stake.
fn any_validators(most: usize) -> impl Strategy<Value = (Vec<u64>, Vec<u32>)> {
    let stake = prop_oneof![0..3u64, 0..1000u64, any::<u64>(), Just(u64::MAX)];
    let link = prop_oneof![0..3u32, 100..20_000u32, any::<u32>()];
    prop::collection::vec((stake, link), 1..=most).prop_map(|mut validators| {
        validators[0].0 = validators[0].0.max(1);
        validators.into_iter().unzip()
    })
}

/// Any map for `members`: with one zone or many, and with nobody, a few or everybody in each role.
fn any_map(members: usize) -> impl Strategy<Value = RelayMap> {
    let relays = prop_oneof![0..3u16, 0..40u16, any::<u16>()];
    let shape = (relays, prop_oneof![0..300u16, any::<u16>()], any::<[bool; 3]>()).prop_map(
        |(relays, shreds_per_set, [twice_to_relays, ignores_stake, has_bands])| WaveShape {
            relays,
            shreds_per_set,
            twice_to_relays,
            ignores_stake,
            has_bands,
        },
    );
    let zones = prop_oneof![1..4usize, 1..=Assignment::ZONES];
    let percents = prop::array::uniform3(prop::sample::select(&[0, 5, 50, 90, 100][..]));
    (shape, zones, percents, any::<u64>()).prop_map(move |(shape, zones, percents, seed)| {
        let mut rng = fastrand::Rng::with_seed(seed);
        let assign = |_| {
            let [is_recipient, may_relay, may_be_head] = percents.map(|it| rng.u8(..100) < it);
            Assignment::new(is_recipient.then(|| rng.usize(..zones)), may_relay, may_be_head)
        };
        RelayMap { shape, members: (0..members).map(assign).collect() }
    })
}

fn any_validators_and_map(most: usize) -> impl Strategy<Value = ((Vec<u64>, Vec<u32>), RelayMap)> {
    any_validators(most).prop_flat_map(|it| (Just(it.clone()), any_map(it.0.len())))
}

fn any_announced_id() -> impl Strategy<Value = RelayMapId> {
    (1..RelayMapId::COUNT as u8).prop_map(|number| RelayMapId::new(number).unwrap())
}

proptest! {
    #[test]
    fn every_tree_reaches_every_recipient_exactly_once_in_three_hops(
        ((stakes, links), map) in any_validators_and_map(150),
        id in any_announced_id(),
        (slot, set, index) in any::<(u64, u16, u8)>(),
    ) {
        let cluster = cluster(&stakes, 200, |n| links[n]);
        let trees = WaveTrees::new(&cluster, Slot(slot), id, &map);
        let tree = trees.tree(set, index);

        let mut reached = vec![0; stakes.len()];
        let mut layer = vec![LEADER];
        for _ in 0..3 {
            let parents = std::mem::take(&mut layer);
            for (parent, child) in parents.iter().flat_map(|&p| tree.children(p).map(move |c| (p, c))) {
                prop_assert_eq!(tree.parent(child.validator), Some(parent));
                prop_assert_eq!(tree.has_duty(child.validator), child.has_duty);
                prop_assert!(stakes[parent.get()] > 0, "a member without stake relays");
                prop_assert!(parent == LEADER || tree.has_duty(parent));
                reached[child.validator.get()] += 1;
                layer.push(child.validator);
            }
        }
        prop_assert!(layer.iter().all(|&leaf| tree.children(leaf).next().is_none()));
        for (member, role) in cluster.epoch(Slot(0)).members().iter().zip(&map.members) {
            let (node, is_head) = (member.index, member.index == tree.head());
            let receives = node != LEADER && (role.zone().is_some() || is_head);
            prop_assert_eq!(reached[node.get()], i32::from(receives));
            prop_assert_eq!(tree.parent(node).is_some(), receives);
            if tree.has_duty(node) {
                let is_allowed = if is_head { role.may_be_head() } else { role.may_relay() };
                prop_assert!(is_allowed, "{node:?} has a duty that the map does not allow");
            }
        }
    }

    #[test]
    fn any_map_survives_being_cut_into_signed_parts(
        map in prop_oneof![1..50usize, 1000..6000usize].prop_flat_map(any_map),
    ) {
        let (cluster, members) = (ClusterId([7; 32]), map.members.len());
        let parts = map.sign(cluster, &key(0), Slot(0), RelayMapId::FIRST_WAVE);
        prop_assert!(parts.len() <= members.div_ceil(1024), "nodes would refuse so many parts");
        prop_assert!(parts.iter().all(|part| part.verify(cluster, &key(0).public()).is_ok()));
        prop_assert_eq!(RelayMap::from_parts(&parts, members + 1), None);
        prop_assert_eq!(RelayMap::from_parts(&parts, members), Some(map));
    }

    #[test]
    fn duty_is_in_proportion_to_capped_stake(
        others in prop::collection::vec(1..1_000_000u64, 60..300), fanout in 18..50u32,
    ) {
        let cluster = cluster(&[&[1], others.as_slice()].concat(), fanout, |_| 0);
        let duty = Duty::new(&cluster, Slot(0), &default_map(&cluster, Slot(0)));
        prop_assert_eq!(duty.relay_chance.iter().sum::<u64>(), u64::from(fanout) * ONE);
        prop_assert_eq!(duty.head_chance.iter().sum::<u64>(), ONE);

        let members = cluster.epoch(Slot(0)).members();
        let ranked = || members.iter().zip(&duty.relay_chance).filter(|(m, _)| m.index != LEADER);
        let cap = *duty.relay_chance.iter().max().unwrap();
        let (heaviest_free, chance) = ranked().find(|(_, chance)| **chance < cap).unwrap();
        let per_stake = *chance as f64 / heaviest_free.stake as f64;
        for (member, &chance) in ranked() {
            let expected = (member.stake as f64 * per_stake).min(cap as f64);
            prop_assert!((chance as f64 - expected).abs() < 4.0);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn no_map_that_a_leader_signs_makes_a_node_panic(
        ((stakes, links), mut map) in any_validators_and_map(16),
        id in any_announced_id(),
        is_too_short in prop::bool::weighted(0.1),
    ) {
        let mut file = file_of(&stakes, 4, |n| links[n]);
        file.protocol.relay_maps = false;
        let mut net = Net::new(file);
        net.run_to_slot(0);
        let trees = WaveTrees::new(&net.cluster, Slot(0), id, &map);
        map.members.truncate(stakes.len() - usize::from(is_too_short));
        (1..stakes.len()).for_each(|node| net.inject(0, node, announcement(&net, 0, 0, id, &map)));
        for shred in net.shred(0, None, &bytes(60_000, 1))[0].shreds() {
            for child in trees.tree(0, shred.index()).children(LEADER) {
                let body = Body::Shred(Route::Tree(id), shred.clone().into());
                net.inject(0, child.validator.get(), body);
            }
        }
        net.run(1500);
    }

    #[test]
    fn a_block_reaches_everyone_whatever_the_stakes_and_whatever_links_others_declare(
        (stakes, links) in any_validators(16),
        fanout in 1..20u32,
    ) {
        let mut net = Net::new(file_of(&stakes, fanout, |n| links[n]));
        let block = net.publish(0, None, &bytes(3000, 1));
        net.run(3000);
        prop_assert!(net.nodes.iter().all(|node| node.completed(block).is_some()));
    }

    #[test]
    fn the_waves_bring_a_block_to_everyone_whatever_the_coding_rule_and_the_length_of_a_slot(
        (data, recovery) in prop_oneof![(1..4usize, 1..4usize), (1..=128usize, 1..=128usize), Just((255, 1)), Just((1, 255))],
        slot_ms in prop_oneof![Just(10u32), 10..3000u32],
        (nodes, fanout) in (1..12usize, 1..6u32),
        sets_per_tree in prop_oneof![1..4u16, Just(u16::MAX)],
        shreds_per_set in prop_oneof![Just(0u16), any::<u16>()],
        (len, room) in (0..20_000usize, prop_oneof![Just(1usize), 1..8_000_000usize]),
        loses_first_wave in any::<bool>(),
    ) {
        let mut file = file_of(&vec![1; nodes], fanout, |_| 0);
        (file.slot_ms, file.max_block_bytes) = (slot_ms, len + room);
        file.protocol.coding = CodingRule::new(data, recovery).unwrap();
        (file.protocol.sets_per_tree, file.protocol.shreds_per_set) = (sets_per_tree, shreds_per_set);
        file.protocol.repair = false;
        let mut net = Net::new(file);
        net.meddler = Box::new(move |_, _, body| {
            (!loses_first_wave || first_wave_shred(&body).is_none()).then_some(body)
        });
        let block = net.publish(1, None, &bytes(len, 1));
        net.run(1000);
        prop_assert!(net.nodes.iter().all(|node| node.completed(block).is_some()));
    }
}

#[test]
fn the_crash_of_a_whale_among_keys_with_no_real_stake_makes_no_block_late() {
    // Such keys get next to no duty, so the whale's share is far above the cap.
    let mut file = file_of(&[vec![1, 1_000_000], vec![1; 28]].concat(), 6, |_| 0);
    file.protocol.repair = false;
    let mut net = Net::new(file);
    net.loss = 0.15;
    net.run_to_slot(3);
    net.nodes[1].linked = false;
    let block = net.publish(3, None, &bytes(1_000_000, 1));
    net.run(1000);
    assert!(net.linked().all(|node| node.completed(block).is_some()));
}
