//! How the duty of relaying, and the turns to lead, are shared among the members.

use kestrel_broadcast::tree::duty::{Duty, ONE, stream_bits_per_slot};
use kestrel_broadcast::tree::{WaveTrees, default_map};
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::cluster::{Cluster, ValidatorFile};
use kestrel_link::wire::relay_map::{Assignment, RelayMap, RelayMapId};
use kestrel_shred::Slot;

use crate::net::transports::file;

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

fn zipf(count: u64) -> Vec<u64> {
    (1..=count).map(|rank| 1_000_000_000 / rank).collect()
}

fn default_trees(cluster: &Cluster) -> WaveTrees {
    WaveTrees::new(cluster, Slot(0), RelayMapId::DEFAULT, &default_map(cluster, Slot(0)))
}

/// The default map, in which the ranks that `is_spared` picks have no duty.
fn map_without(cluster: &Cluster, is_spared: impl Fn(usize) -> bool) -> RelayMap {
    let mut map = default_map(cluster, Slot(0));
    for (rank, member) in map.members.iter_mut().enumerate() {
        *member = Assignment::new(Some(0), !is_spared(rank), !is_spared(rank));
    }
    map
}

/// The packets that each validator sends for each shred, over 64 full sets that share no trees. One to a node that has
/// duty counts as `whole`.
fn measured_load(trees: &WaveTrees, count: usize, whole: f64) -> Vec<f64> {
    let all = (0..64).flat_map(|set| (0..=255).map(move |index| trees.tree(16 * set, index)));
    let sent = |node| {
        let children = all.clone().flat_map(|tree| tree.children(ValidatorIndex(node)));
        children.map(|child| if child.has_duty { whole } else { 1.0 }).sum::<f64>()
    };
    (0..count as u32).map(|node| sent(node) / (64.0 * 256.0)).collect()
}

#[test]
fn what_each_node_sends_matches_its_duty() {
    let trees = default_trees(&cluster(&zipf(200), 20, |_| 0));
    for (rank, load) in measured_load(&trees, 200, 4.0 / 3.0).into_iter().enumerate().skip(1) {
        let duty = trees.duty().load[rank] as f64 / ONE as f64;
        assert!((load / duty - 1.0).abs() < 0.1, "rank {rank} sends {load}, and owes {duty}");
    }
}

#[test]
fn no_whale_carries_much_of_a_small_cluster() {
    let stakes = [vec![1, 1000], vec![1; 28]].concat();
    let share = measured_load(&default_trees(&cluster(&stakes, 6, |_| 0)), 30, 1.0)[1] / 29.0;
    assert!(share < 0.06, "{share}");
}

#[test]
fn no_node_owes_more_than_its_link_allows_while_the_map_leaves_others_room() {
    let link_mbit = |n| if n < 30 { 10_000 } else { 1000 };
    let cluster = cluster(&zipf(300), 30, link_mbit);
    let stream_mbit = stream_bits_per_slot(cluster.epoch(Slot(0))) as f64 / 0.4e6;
    // When many are spared the others have too little room, and their caps of 40% are raised.
    for (spared, share) in [(0..0, 0.401), (0..30, 0.601), (100..300, 0.601)] {
        let map = map_without(&cluster, |rank| spared.contains(&rank));
        let duty = Duty::new(&cluster, Slot(0), &map);
        for rank in 1..300 {
            let mbit = duty.load[rank] as f64 / ONE as f64 * stream_mbit;
            assert!(
                mbit <= share * f64::from(link_mbit(rank)),
                "{spared:?}: {rank} sends {mbit} Mbit/s"
            );
        }
    }
}

#[test]
fn a_whale_that_declares_no_link_owes_no_more_than_one_that_declares_ten_gigabits() {
    let load = |link_mbit: u32| {
        let cluster = cluster(&zipf(2000), 45, |_| link_mbit);
        Duty::new(&cluster, Slot(0), &default_map(&cluster, Slot(0))).load[1]
    };
    assert_eq!(load(0), load(10_000));
    assert!(load(0) < load(100_000));
}

#[test]
fn those_that_the_map_spares_get_no_duty() {
    let cluster = cluster(&zipf(300), 30, |_| 0);
    let map = map_without(&cluster, |rank| (1..31).contains(&rank));
    assert_eq!(Duty::new(&cluster, Slot(0), &map).load[1..31], [0; 30]);
}

#[test]
fn keys_with_no_real_stake_get_no_real_duty() {
    // 1,800 honest validators at 1 Gbit/s, and 200 keys with a stake of 1 that declare no limit.
    let stakes = (0..2000).map(|n| if n < 1800 { 1_000_000_000_000 / (n + 10) } else { 1 });
    let cluster = cluster(&Vec::from_iter(stakes), 200, |n| if n < 1800 { 1000 } else { 0 });
    // An honest map within the promise: a tenth is down, and 15% more are spared.
    let map = map_without(&cluster, |rank| rank < 1800 && rank % 20 < 5);
    let duty = Duty::new(&cluster, Slot(0), &map);
    for chances in [duty.relay_chance, duty.head_chance] {
        let share = chances[1800..].iter().sum::<u64>() as f64 / chances.iter().sum::<u64>() as f64;
        assert!(share < 0.01, "4e-11 of the stake has {:.0}% of the duty", 100.0 * share);
    }
}

#[test]
fn keys_with_no_real_stake_get_no_real_duty_however_many_they_are() {
    let stakes = Vec::from_iter((0..60).map(|n| if n < 20 { 1_000_000_000 } else { 100 }));
    let cluster = cluster(&stakes, 200, |_| 10_000);
    let mut map = default_map(&cluster, Slot(0));
    for ignores_stake in [false, true] {
        map.shape.ignores_stake = ignores_stake;
        let chances = Duty::new(&cluster, Slot(0), &map).head_chance;
        let share = chances[20..].iter().sum::<u64>() as f64 / ONE as f64;
        assert!(share < 0.01, "2e-7 of the stake has {:.0}% of the duty", 100.0 * share);
    }
}

#[test]
fn no_link_is_overfilled_while_those_of_members_with_little_stake_stand_idle() {
    let stakes = Vec::from_iter((1..=60u64).map(|rank| 1_000_000_000_000 / rank.pow(6)));
    let cluster = cluster(&stakes, 200, |_| 1000);
    let stream_mbit = stream_bits_per_slot(cluster.epoch(Slot(0))) as f64 / 0.4e6;
    let mut map = default_map(&cluster, Slot(0));
    for ignores_stake in [false, true] {
        map.shape.ignores_stake = ignores_stake;
        let busiest = Duty::new(&cluster, Slot(0), &map).load.into_iter().max().unwrap();
        let mbit = busiest as f64 / ONE as f64 * stream_mbit;
        assert!(mbit <= 601.0, "one link is given {mbit} Mbit/s");
    }
}

#[test]
fn the_richest_tenth_does_not_carry_a_wave_alone_however_fast_its_links() {
    for count in [20, 40, 120] {
        let stake = |rank: u64| (1e15 / (rank as f64).powi(7)) as u64 + 1;
        let cluster = cluster(&Vec::from_iter((1..=count).map(stake)), 200, |_| 0);
        let mut map = default_map(&cluster, Slot(0));
        for ignores_stake in [false, true] {
            map.shape.ignores_stake = ignores_stake;
            let chances = Duty::new(&cluster, Slot(0), &map).head_chance;
            let share = chances[1..=count as usize / 10].iter().sum::<u64>() as f64 / ONE as f64;
            assert!(share < 0.9, "a tenth of {count} has {:.0}% of the duty", 100.0 * share);
        }
    }
}

#[test]
fn a_wave_that_ignores_stake_draws_equally_from_keys_with_a_little_of_it() {
    // The last has 7e-6 of the stake.
    let stakes = Vec::from_iter((1..=50u64).map(|rank| 1_000_000_000_000 / rank.pow(3)));
    let cluster = cluster(&stakes, 200, |_| 1000);
    let mut map = default_map(&cluster, Slot(0));
    map.shape.ignores_stake = true;
    let chances = Duty::new(&cluster, Slot(0), &map).head_chance;
    assert!(chances[1..].iter().all(|chance| chance.abs_diff(ONE / 49) <= 1), "{chances:?}");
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
    let trees = default_trees(&cluster(&[1], 200, |_| 1000));
    assert_eq!(trees.tree(0, 0).children(LEADER).count(), 0);
}
