//! Epochs that change the slot time.

use kestrel_protocol::{
    BadCluster, Cluster, EpochSpec, Event, ScheduleKind, Time, ValidatorFile, duty::link_budgets,
};
use kestrel_shred::{BlockRef, Lanes, Slot};

use crate::followers::allow;
use crate::net::*;

const NODES: usize = 5;

/// The validator file's slots of 400 ms end with slot 9.
fn first_epoch() -> ValidatorFile {
    ending(9, ValidatorFile { leaders: Vec::new(), ..with_links(NODES, 1000) })
}

fn epoch(first: u64, last: u64, slot_ms: u32, since_genesis_ms: u64) -> EpochSpec {
    EpochSpec {
        slot_ms: Some(slot_ms),
        start_unix_ms: Some(GENESIS_MS + since_genesis_ms),
        ..EpochSpec::new(Slot(first)..=Slot(last), first_epoch().validators)
    }
}

/// Slots take 200 ms from slot 10 on, in two epochs, and 3 s from slot 60 on.
fn changes() -> [EpochSpec; 3] {
    [epoch(10, 29, 200, 4000), epoch(30, 59, 200, 8000), epoch(60, FAR, 3000, 14_000)]
}

fn start_ms(slot: u64) -> u64 {
    400 * slot.min(10) + 200 * (slot.clamp(10, 60) - 10) + 3000 * slot.saturating_sub(60)
}

fn at(since_genesis_ms: u64) -> Time {
    Time::from_unix_ms(GENESIS_MS + since_genesis_ms)
}

fn add(net: &mut Net, node: usize, spec: &EpochSpec) {
    net.with(node, |protocol, now| protocol.add_epoch(now, spec.clone())).unwrap();
}

/// A net whose first `told` nodes have been given the changes.
fn changing(file: ValidatorFile, told: usize) -> Net {
    let mut net = Net::new(file);
    (0..told).for_each(|node| changes().iter().for_each(|spec| add(&mut net, node, spec)));
    net
}

fn publish(net: &mut Net, place: Slot, parent: Option<BlockRef>, len: usize) -> BlockRef {
    net.run_until(at(start_ms(net.cluster.lanes().slot_of(place).0)));
    net.publish(place.0, parent, &bytes(len, place.0))
}

fn grow(net: &mut Net, chain: &mut Vec<BlockRef>, slots: std::ops::Range<u64>) {
    slots.for_each(|slot| chain.push(publish(net, Slot(slot), chain.last().copied(), 20_000)));
}

fn missing(net: &Net, node: usize) -> Vec<(u64, Time)> {
    let events = net.nodes[node].events.iter();
    events
        .filter_map(
            |&(at, ref it)| if let Event::Missing(slot) = it { Some((slot.0, at)) } else { None },
        )
        .collect()
}

#[test]
fn no_block_is_late_when_slots_are_halved_and_then_made_long() {
    for lanes in [1, 3].map(|count| Lanes::new(count).unwrap()) {
        let mut net = changing(ValidatorFile { lanes, ..first_epoch() }, NODES);
        net.loss = 0.05;
        let (mut tips, mut blocks) = (vec![None; lanes.count()], Vec::new());
        for (slot, lane) in (0..63).flat_map(|slot| lanes.iter().map(move |lane| (slot, lane))) {
            let tip = &mut tips[usize::from(lane.0)];
            *tip = Some(publish(&mut net, lanes.place(Slot(slot), lane), *tip, 200_000));
            blocks.push((tip.unwrap(), net.now));
        }
        net.run(2000);
        for (number, node) in net.nodes.iter().enumerate() {
            for &(block, sent_at) in &blocks {
                let is_it = |it: &Event| matches!(it, Event::Complete { info, repaired: false, .. } if info.block == block);
                assert!(
                    node.when(is_it).is_some_and(|at| at < sent_at + ms(400)),
                    "{block:?} at {number}"
                );
            }
            assert_eq!(missing(&net, number), []);
            assert_eq!(node.protocol.cluster().clock().slot_len, ms(3000));
            assert_eq!(node.protocol.max_root_age(), ms(36_000));
        }
    }
}

#[test]
fn each_empty_slot_is_reported_once_by_its_own_deadline() {
    let mut net = changing(first_epoch(), NODES);
    net.run_until(at(start_ms(63) + 1000));
    let due = |slot| (slot, at(start_ms(slot) + if slot < 60 { 2600 } else { 3800 }));
    assert_eq!(missing(&net, 0), Vec::from_iter((0..63).map(due)));
}

#[test]
fn a_restart_keeps_the_slot_times_and_the_history() {
    let (mut net, mut chain) = (changing(first_epoch(), NODES), Vec::new());
    grow(&mut net, &mut chain, 0..20);
    net.run(150);
    net.finalize(0..NODES, chain[18]);
    let leader = net.nodes[0].protocol.cluster().leader(Slot(20)).get();
    let node = (leader + 1) % NODES;
    net.restart(node, net.nodes[node].disk.clone());
    net.set_root(node, chain[18]);
    assert_eq!(net.nodes[node].protocol.cluster().schedule().running_slot(net.now), Some(Slot(19)));
    grow(&mut net, &mut chain, 20..21);
    net.run(300);
    net.finalize(0..NODES, chain[20]);
    assert_eq!((net.nodes[node].disk.chain(), missing(&net, node)), (chain, vec![]));
}

#[test]
fn a_joiner_needs_only_the_epoch_of_its_start_and_a_follower_takes_the_changes_on_trust() {
    let (mut net, mut chain) = (changing(first_epoch(), NODES), Vec::new());
    grow(&mut net, &mut chain, 0..40);
    net.run(150);
    net.finalize(0..NODES, chain[38]);
    let leaders = [40, 41].map(|it| net.nodes[0].protocol.cluster().leader(Slot(it)).get());
    let joiner = (1..NODES).find(|it| !leaders.contains(it)).unwrap();
    net.restart(joiner, Disk::default());
    add(&mut net, joiner, &changes()[1]);
    net.with(joiner, |protocol, now| protocol.start_from(now, chain[38])).unwrap();
    net.add_node();
    allow(&mut net, 0, &[], 1);
    net.with(NODES, |protocol, now| {
        let number = protocol.add_trusted_upstream(now, key(0).public());
        protocol.locate_upstream(now, number, vec![address(0)]);
    });
    grow(&mut net, &mut chain, 40..42);
    net.run(150);
    assert_eq!(net.nodes[joiner].completed(chain[41]), Some(false));
    net.finalize(0..NODES, chain[41]);
    net.run(3000);
    assert!(net.is_current(joiner) && net.is_current(NODES));
    assert_eq!(net.nodes[NODES].disk.chain(), chain);
    assert_eq!(
        net.nodes[NODES].protocol.cluster().clock(),
        net.nodes[0].protocol.cluster().clock()
    );
}

#[test]
fn a_node_that_gets_a_change_late_goes_on_from_the_true_slot_and_signs_none_that_has_begun() {
    for (since_genesis_ms, running, floor) in [(9000, 35, 36), (60_000, 75, 0)] {
        let mut net = changing(first_epoch(), NODES - 1);
        net.run_until(at(since_genesis_ms));
        changes()
            .iter()
            .rev()
            .filter(|it| it.first_slot.0 <= running)
            .for_each(|spec| add(&mut net, NODES - 1, spec));
        assert_eq!(net.nodes[NODES - 1].protocol.signing_floor(), Some(Slot(floor)));
        net.run(1);
        net.nodes.iter_mut().for_each(|node| node.events.clear());
        net.run(4500);
        assert!(!missing(&net, 0).is_empty());
        assert_eq!(missing(&net, NODES - 1), missing(&net, 0));
    }
}

#[test]
fn epochs_give_one_clock_in_any_order_and_its_slots_rise_across_a_gap() {
    let (file, specs) = (Cluster::new(first_epoch()).unwrap(), changes());
    for order in [[0, 1, 2], [2, 1, 0], [1, 2, 0], [2, 0, 1]] {
        let mut cluster = file.clone();
        for next in order {
            cluster = cluster.with_epoch(specs[next].clone()).unwrap();
            let clock = cluster.clock();
            for slot in (0..70).map(Slot) {
                let [first, last] = [clock.start(slot), Time(clock.end(slot).0 - 1)];
                assert_eq!([first, last].map(|it| clock.slot_at(it)), [Some(slot); 2]);
                assert!(!cluster.governs(slot) || first == at(start_ms(slot.0)));
                assert_eq!(clock.first_undue(clock.missing_at(slot)), slot.next());
            }
        }
    }
}

#[test]
fn an_epoch_is_refused_unless_it_starts_when_the_one_before_ends() {
    let file = Cluster::new(first_epoch()).unwrap();
    let halved = file.with_epoch(changes()[0].clone()).unwrap();
    let unix = |since_genesis_ms| i128::from(GENESIS_MS + since_genesis_ms);
    let wrong = |first, starts, due| BadCluster::WrongStart {
        first: Slot(first),
        starts: unix(starts),
        due: unix(due),
    };
    let plain = EpochSpec { slot_ms: None, start_unix_ms: None, ..changes()[1].clone() };
    let later = file.with_epoch(changes()[1].clone()).unwrap();
    let by_consensus =
        Cluster::new(ValidatorFile { schedule: ScheduleKind::Consensus, ..first_epoch() }).unwrap();
    for (cluster, spec, refusal) in [
        (&file, epoch(10, 29, 200, 3999), wrong(10, 3999, 4000)),
        (&file, epoch(10, 29, 200, 4001), wrong(10, 4001, 4000)),
        (&file, epoch(20, 29, 200, 4099), wrong(20, 4099, 8000)),
        (&file, epoch(10, 29, 9, 4000), BadCluster::SlotLength(9)),
        (&halved, plain.clone(), wrong(30, 12_000, 8000)),
        (
            &halved,
            EpochSpec { slot_ms: Some(200), ..plain.clone() },
            BadCluster::NoStart(unix(8000)),
        ),
        (&halved, epoch(10, 29, 100, 4000), BadCluster::EpochTaken(Slot(10))),
        (&later, epoch(10, 29, 100, 4000), wrong(30, 8000, 6000)),
        (
            &later,
            EpochSpec::new(Slot(0)..=Slot(29), first_epoch().validators),
            wrong(30, 8000, 12_000),
        ),
        (&by_consensus, changes()[0].clone(), BadCluster::StartWithoutClock),
    ] {
        assert_eq!(cluster.with_epoch(spec).err(), Some(refusal));
    }
    assert!(by_consensus.with_epoch(EpochSpec { slot_ms: Some(200), ..plain }).is_ok());
}

#[test]
fn an_epochs_digests_cover_its_slot_time_and_its_trees_go_by_its_own() {
    let file = Cluster::new(first_epoch()).unwrap();
    let specs = [epoch(30, 59, 200, 8000), epoch(30, 59, 200, 8001), epoch(30, 59, 400, 8000)];
    let clusters = specs.clone().map(|spec| file.with_epoch(spec).unwrap());
    for other in [1, 2] {
        assert_ne!(specs[0].digest(), specs[other].digest());
        assert_ne!(
            clusters[0].epoch(Slot(30)).short_digest(),
            clusters[other].epoch(Slot(30)).short_digest()
        );
    }
    let budgets = |cluster: &Cluster| link_budgets(cluster, cluster.epoch(Slot(30)));
    assert_eq!(budgets(&clusters[0]), budgets(&clusters[0].as_at(at(9000)).unwrap()));
    assert_ne!(budgets(&clusters[0]), budgets(&clusters[2]));
}
