use kestrel_protocol::duty::{ONE, stream_bits_per_slot};
use kestrel_protocol::{Cluster, RelayMap, SlotTrees, ValidatorIndex};
use kestrel_shred::Slot;
use proptest::prelude::*;

use crate::net::file;

fn cluster(stakes: &[u64], fanout: u32, link_mbit: impl Fn(usize) -> u32) -> Cluster {
    let mut file = file(stakes.iter().copied());
    file.protocol.fanout = fanout;
    (file.validators.iter_mut().enumerate()).for_each(|(n, v)| v.link_mbit = link_mbit(n));
    Cluster::new(file).unwrap()
}

fn zipf(count: u64) -> Vec<u64> {
    (1..=count).map(|rank| 1_000_000_000 / rank).collect()
}

/// The packets that each validator sends, for each shred, over 64 full sets.
fn measured_load(slot_trees: &SlotTrees, count: usize) -> Vec<f64> {
    let trees = (0..64).flat_map(|set| (0..=255).map(move |index| slot_trees.tree(set, index)));
    let sent =
        |n| trees.clone().map(|tree| tree.children(ValidatorIndex(n)).count()).sum::<usize>();
    (0..count as u32).map(|n| sent(n) as f64 / (64.0 * 256.0)).collect()
}

proptest! {
    #[test]
    fn every_tree_reaches_every_node_exactly_once_in_three_hops(
        others in prop::collection::vec(prop_oneof![0..3u64, 0..1000u64, any::<u64>()], 0..150),
        fanout in 1..200u32,
        links in prop::collection::vec(prop_oneof![0..3u32, 100..20_000u32], 151),
        down in prop::collection::vec(0..150usize, 0..200),
        far in prop::collection::vec(0..150usize, 0..50),
        shortcut in any::<bool>(),
        (slot, set, index) in any::<(u64, u16, u8)>(),
    ) {
        let stakes = [&[5], others.as_slice()].concat();
        let cluster = cluster(&stakes, fanout, |n| links[n]);
        let map = if shortcut { RelayMap::shortcut(down, far) } else { RelayMap::new(down, far) };
        let slot_trees = SlotTrees::new(&cluster, Slot(slot), &map);
        let tree = slot_trees.tree(set, index);

        let mut reached = vec![0; stakes.len()];
        let mut layer = vec![ValidatorIndex(0)];
        for _ in 0..3 {
            let parents = std::mem::take(&mut layer);
            for (parent, child) in parents.iter().flat_map(|&p| tree.children(p).map(move |c| (p, c))) {
                prop_assert_eq!(tree.parent(child), Some(parent));
                prop_assert!(stakes[parent.get()] > 0, "a follower relays");
                prop_assert!(parent.0 == 0 || tree.has_duty(parent));
                reached[child.get()] += 1;
                layer.push(child);
            }
        }
        for (rank, member) in cluster.epoch(Slot(0)).members().iter().enumerate() {
            let receives = member.index.0 != 0 && map.reaches(rank);
            prop_assert_eq!(reached[member.index.get()], i32::from(receives));
        }
    }

    #[test]
    fn duty_is_in_proportion_to_capped_stake(
        others in prop::collection::vec(1..1_000_000u64, 60..300), fanout in 18..50u32,
    ) {
        let cluster = cluster(&[&[1], others.as_slice()].concat(), fanout, |_| 0);
        let slot_trees = SlotTrees::new(&cluster, Slot(0), &RelayMap::default());
        let duty = slot_trees.duty();
        prop_assert_eq!(duty.relay_chance.iter().sum::<u64>(), u64::from(fanout) * ONE);
        prop_assert_eq!(duty.head_chance.iter().sum::<u64>(), ONE);

        let members = cluster.epoch(Slot(0)).members();
        let ranked = || members.iter().zip(&duty.relay_chance).filter(|(m, _)| m.index.0 != 0);
        let cap = *duty.relay_chance.iter().max().unwrap();
        let (heaviest_free, chance) = ranked().find(|(_, chance)| **chance < cap).unwrap();
        let per_stake = *chance as f64 / heaviest_free.stake as f64;
        for (member, &chance) in ranked() {
            let expected = (member.stake as f64 * per_stake).min(cap as f64);
            prop_assert!((chance as f64 - expected).abs() < 4.0);
        }
    }
}

#[test]
fn what_each_node_sends_matches_its_duty() {
    let cluster = cluster(&zipf(200), 20, |_| 0);
    let slot_trees = SlotTrees::new(&cluster, Slot(0), &RelayMap::default());
    for (rank, load) in measured_load(&slot_trees, 200).into_iter().enumerate().skip(1) {
        let duty = slot_trees.duty().load(rank) as f64 / ONE as f64;
        assert!((load / duty - 1.0).abs() < 0.1, "rank {rank} sends {load}, and owes {duty}");
    }
}

#[test]
fn no_whale_carries_much_of_a_small_cluster() {
    let stakes = [vec![1, 1_000_000], vec![1; 28]].concat();
    let slot_trees = SlotTrees::new(&cluster(&stakes, 6, |_| 0), Slot(0), &RelayMap::default());
    assert!(measured_load(&slot_trees, 30)[1] / 29.0 < 0.06);
}

#[test]
fn no_relay_map_makes_a_node_send_more_than_its_link_allows() {
    let link_mbit = |n| if n < 30 { 10_000 } else { 1000 };
    let cluster = cluster(&zipf(300), 30, link_mbit);
    let stream_mbit = stream_bits_per_slot(&cluster) as f64 / 0.4e6;
    let others = || (0..300).filter(|&rank| rank != 40);
    let aimed = [
        RelayMap::new(others(), []),
        RelayMap::new([], others()),
        RelayMap::shortcut(35..300, others()),
    ];
    for map in [RelayMap::default(), RelayMap::new(0..30, [])].into_iter().chain(aimed) {
        let slot_trees = SlotTrees::new(&cluster, Slot(0), &map);
        for rank in 1..300 {
            let mbit = slot_trees.duty().load(rank) as f64 / ONE as f64 * stream_mbit;
            assert!(mbit <= 0.601 * f64::from(link_mbit(rank)), "rank {rank} sends {mbit} Mbit/s");
        }
    }
}

#[test]
fn those_that_are_down_get_no_duty_while_others_have_room() {
    let slot_trees =
        SlotTrees::new(&cluster(&zipf(300), 30, |_| 0), Slot(0), &RelayMap::new(1..31, []));
    assert!((1..31).all(|rank| slot_trees.duty().load(rank) == 0));
}

#[test]
fn leaders_are_drawn_by_stake_whatever_the_order_of_the_file() {
    let mut file = file([1, 3, 0, 6]);
    file.leaders.clear();
    let forward = Cluster::new(file.clone()).unwrap();
    file.validators.reverse();
    let backward = Cluster::new(file).unwrap();
    let mut led = [0.0f64; 4];
    for slot in (0..10_000).map(Slot) {
        assert_eq!(forward.key(forward.leader(slot)), backward.key(backward.leader(slot)));
        led[forward.leader(slot).get()] += 0.001;
    }
    assert!(led.iter().zip([1.0, 3.0, 0.0, 6.0]).all(|(led, stake)| (led - stake).abs() < 0.2));
    assert_eq!(led[2], 0.0);
}

#[test]
fn a_lone_validator_with_a_declared_link_has_nobody_to_send_to() {
    let slot_trees = SlotTrees::new(&cluster(&[1], 200, |_| 1000), Slot(0), &RelayMap::default());
    assert_eq!(slot_trees.tree(0, 0).children(ValidatorIndex(0)).count(), 0);
}
