//! Nodes that were set up otherwise than their peers (D10).

use std::sync::Arc;

use kestrel_protocol::{Cluster, EpochSpec, Event, NotReady, ScheduleKind, ValidatorFile};
use kestrel_shred::{CodingRule, Lanes, Slot};

use crate::consensus_slots::{launch, open_at, publish};
use crate::net::*;

const SCHEDULES: [ScheduleKind; 2] = [ScheduleKind::Clock, ScheduleKind::Consensus];

fn with_other_fanout(mut file: ValidatorFile) -> ValidatorFile {
    file.protocol.fanout += 1;
    file
}

/// Restarts `node` on an empty disk with another validator file.
fn restart_with(net: &mut Net, node: usize, file: ValidatorFile) {
    let usual = std::mem::replace(&mut net.cluster, Arc::new(Cluster::new(file).unwrap()));
    net.restart(node, Disk::default());
    net.set_last_root(node, None);
    net.cluster = usual;
}

fn readiness(net: &Net, node: usize) -> Result<(), NotReady> {
    net.nodes[node].protocol.readiness(net.now)
}

fn was_ever_told_of_a_difference(node: &Node) -> bool {
    let reasons = [NotReady::OtherSettings, NotReady::OtherEpoch];
    reasons.into_iter().any(|why| node.saw(&Event::NotReady(why)))
}

#[test]
fn a_node_with_other_settings_says_so_until_its_peers_agree_with_it_or_fall_silent() {
    for schedule in SCHEDULES {
        let file = ValidatorFile { schedule, ..file([1; 4]) };
        let mut net = Net::new(file.clone());
        net.run(5000);
        restart_with(&mut net, 3, with_other_fanout(file.clone()));
        net.run(10_000);
        assert_eq!(readiness(&net, 3), Err(NotReady::OtherSettings));
        assert!(!net.nodes[..3].iter().any(was_ever_told_of_a_difference));

        net.nodes[3].linked = false;
        net.run(16_000);
        assert_eq!(readiness(&net, 3), Ok(()));
        net.nodes[3].linked = true;
        net.run(10_000);
        assert_eq!(readiness(&net, 3), Err(NotReady::OtherSettings));

        (0..3).for_each(|node| restart_with(&mut net, node, with_other_fanout(file.clone())));
        net.run(20_000);
        assert!((0..4).all(|node| readiness(&net, node).is_ok()));
    }
}

#[test]
fn a_node_finds_out_although_it_polls_far_less_than_a_third_of_the_stake() {
    let file = ValidatorFile { schedule: ScheduleKind::Consensus, ..file([1; 120]) };
    let mut net = Net::new(file.clone());
    restart_with(&mut net, 7, with_other_fanout(file));
    net.run(16_000);
    assert_eq!(readiness(&net, 7), Err(NotReady::OtherSettings));
    assert_eq!(net.nodes.iter().filter(|node| was_ever_told_of_a_difference(node)).count(), 1);
}

#[test]
fn a_third_of_the_stake_with_most_of_the_keys_cannot_make_a_node_unready() {
    for schedule in SCHEDULES {
        let file = ValidatorFile { schedule, ..file([4, 4, 4, 1, 1, 1, 1, 1, 1]) };
        let mut net = Net::new(file.clone());
        net.run(5000);
        (3..9).for_each(|node| restart_with(&mut net, node, with_other_fanout(file.clone())));
        for _ in 0..10 {
            net.restart(0, Disk::default());
            net.run(20_000);
            assert!(!net.nodes[..3].iter().any(was_ever_told_of_a_difference));
        }
    }
}

#[test]
fn the_digest_of_the_settings_covers_what_needs_agreement_and_nothing_else() {
    let changes = |schedule, change: fn(&mut ValidatorFile)| {
        let mut files = [(); 2].map(|()| ValidatorFile { schedule, ..file([1; 3]) });
        change(&mut files[1]);
        let [usual, changed] = files.map(|file| Cluster::new(file).unwrap().digests(None));
        usual != changed
    };
    let agreed: [fn(&mut ValidatorFile); 9] = [
        |file| file.schedule = ScheduleKind::Consensus,
        |file| file.genesis_unix_ms += 1,
        |file| file.slot_ms += 1,
        |file| file.max_block_bytes += 1,
        |file| file.protocol.coding = CodingRule::new(128, 64).unwrap(),
        |file| file.protocol.fanout += 1,
        |file| file.protocol.duty_cap_percent += 0.5,
        |file| file.protocol.link_cap_percent += 1,
        |file| file.protocol.sets_per_tree += 1,
    ];
    assert!(agreed.into_iter().all(|change| changes(ScheduleKind::Clock, change)));
    let free: [fn(&mut ValidatorFile); 4] = [
        |file| file.genesis_unix_ms += 1,
        |file| file.validators[1].stake += 1,
        |file| file.protocol.zones = false,
        |file| file.protocol.repair_delay_ms += 1,
    ];
    assert!(!free.into_iter().any(|change| changes(ScheduleKind::Consensus, change)));
}

/// What node 3 says after a block of slot 5, if its epoch is the others' with this `change`.
fn readiness_with_an_epoch(change: fn(&mut EpochSpec)) -> Result<(), NotReady> {
    let mut net =
        launch(ending(3, ValidatorFile { schedule: ScheduleKind::Consensus, ..file([1; 4]) }));
    for node in 0..4 {
        let mut spec = EpochSpec::new(onward(5), (0..4).map(|it| validator(it, 10)).collect());
        if node == 3 {
            change(&mut spec);
        }
        net.with(node, |protocol, now| protocol.add_epoch(now, spec)).unwrap();
        open_at(&mut net, node, 5, 0);
    }
    publish(&mut net, 0, 5, None, 100);
    net.run(10_000);
    assert!(!net.nodes[..3].iter().any(was_ever_told_of_a_difference));
    readiness(&net, 3)
}

#[test]
fn a_node_whose_epoch_differs_from_its_peers_says_so() {
    let changes: [fn(&mut EpochSpec); 6] = [
        // Bug 3355.
        |spec| spec.first_slot = Slot(4),
        |spec| (spec.first_slot, spec.validators[1].stake) = (Slot(4), 7),
        |spec| spec.validators[1].stake += 1,
        |spec| spec.validators[1].link_mbit = 100,
        |spec| spec.leaders = vec![key(0).public()],
        |spec| spec.max_block_bytes = Some(1000),
    ];
    assert_eq!(changes.map(readiness_with_an_epoch), [Err(NotReady::OtherEpoch); 6]);
}

#[test]
fn an_epoch_that_is_only_written_otherwise_is_no_difference() {
    let changes: [fn(&mut EpochSpec); 4] = [
        |spec| spec.validators.reverse(),
        |spec| spec.validators[1].address.set_port(9),
        |spec| spec.last_slot = Slot(99),
        |spec| spec.max_block_bytes = Some(8_000_000),
    ];
    assert_eq!(changes.map(readiness_with_an_epoch), [Ok(()); 4]);
}

// Bug 712.
#[test]
fn a_node_with_other_settings_finds_out_within_a_few_round_trips() {
    for (schedule, count) in SCHEDULES.into_iter().flat_map(|it| [(it, 4), (it, 60)]) {
        let file = ValidatorFile { schedule, ..file(vec![1; count]) };
        let mut net = Net::new(file.clone());
        net.run(5000);
        restart_with(&mut net, 3, with_other_fanout(file));
        for _ in 0..100 {
            net.run(200);
            assert_eq!(readiness(&net, 3), Err(NotReady::OtherSettings));
        }
    }
}

// Bug 1031.
#[test]
fn a_minority_of_over_a_third_with_other_settings_makes_only_itself_unready() {
    for stakes in [vec![33, 33, 35], vec![50, 10, 40], vec![89, 1, 10]] {
        let (odd, file) = (stakes.len() - 1, file(stakes));
        let mut net = Net::new(file.clone());
        restart_with(&mut net, odd, with_other_fanout(file));
        for _ in 0..5 {
            net.run(20_000);
            assert!(!net.nodes[..odd].iter().any(was_ever_told_of_a_difference));
            assert_eq!(readiness(&net, odd), Err(NotReady::OtherSettings));
            net.restart(0, Disk::default());
        }
    }
}

// Bugs 1200 and 1203.
#[test]
fn a_node_that_no_peer_agrees_with_says_so_however_much_stake_it_thinks_it_has() {
    let mut net = Net::new(file([1; 4]));
    net.chain(0..2, 1000);
    restart_with(&mut net, 3, file([1, 1, 1, 10]));
    net.run(16_000);
    assert_eq!(readiness(&net, 3), Err(NotReady::OtherEpoch));
}

// Bug 3363.
#[test]
fn a_lane_that_has_stopped_keeps_no_past_epoch_wrong() {
    let (schedule, lanes) = (ScheduleKind::Consensus, Lanes::new(2).unwrap());
    let file = ValidatorFile { schedule, lanes, leaders: Vec::new(), ..file([1; 4]) };
    let mut net = launch(ending(0, file));
    for node in 0..4 {
        let members = |stake| (0..4).map(move |it| validator(it, if it == 2 { stake } else { 10 }));
        let past =
            EpochSpec::new(Slot(1)..=Slot(4), members(if node == 3 { 11 } else { 10 }).collect());
        for spec in [past, EpochSpec::new(onward(5), members(10).collect())] {
            net.with(node, |protocol, now| protocol.add_epoch(now, spec)).unwrap();
        }
    }
    for (place, leader) in [(3, 1), (10, 0)] {
        (0..4).for_each(|node| open_at(&mut net, node, place, leader));
        publish(&mut net, leader, place, None, 100);
        net.run(3000);
    }
    net.run(20_000);
    for _ in 0..600 {
        net.run(100);
        assert_eq!(readiness(&net, 3), Ok(()));
    }
}
