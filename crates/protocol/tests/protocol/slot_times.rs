//! Epochs that change the slot time.

use kestrel_protocol::{
    BadCluster, Cluster, EpochSpec, Event, PublishError, RootError, ScheduleKind, Time,
    ValidatorFile, duty::link_budgets,
};
use kestrel_shred::{BlockRef, Lanes, Slot};

use crate::followers::allow;
use crate::net::consensus::{launch, open_at, sign};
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
fn a_node_that_gets_a_change_late_goes_on_from_the_true_slot() {
    for (since_genesis_ms, running) in [(9000, 35), (60_000, 75)] {
        let mut net = changing(first_epoch(), NODES - 1);
        net.run_until(at(since_genesis_ms));
        changes()
            .iter()
            .rev()
            .filter(|it| it.first_slot.0 <= running)
            .for_each(|spec| add(&mut net, NODES - 1, spec));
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

/// One validator, which leads every slot, and has been given a floor before genesis.
fn alone() -> Net {
    Net::new(ending(9, with_links(1, 1000)))
}

fn add_alone(net: &mut Net, spec: EpochSpec) {
    add(net, 0, &EpochSpec { validators: spec.validators[..1].to_vec(), ..spec });
}

fn begin(net: &mut Net, slot: u64) -> Result<(), PublishError> {
    net.with(0, |it, now| it.begin_block(now, Slot(slot), None))
}

// Bug 3350. By the first epoch alone, slot 570 would be running.
#[test]
fn past_epochs_that_come_in_order_bar_no_coming_slot() {
    for gives_floor_late in [false, true] {
        let mut net = alone();
        net.run_until(at(60_100));
        if gives_floor_late {
            net.with(0, |it, _| it.allow_signing_from(Slot(166)));
        }
        add_alone(&mut net, epoch(10, 29, 100, 4000));
        add_alone(&mut net, epoch(30, FAR, 400, 6000));
        assert_eq!(begin(&mut net, 166), Ok(()));
    }
}

// Bug 3350.
#[test]
fn a_clock_that_is_fast_when_an_epoch_or_a_floor_comes_bars_no_slot_once_it_is_right() {
    let mut net = alone();
    net.run_until(at(1000));
    net.set_clock(0, 3_600_000);
    net.with(0, |it, _| it.allow_signing_from(Slot(3)));
    add_alone(&mut net, epoch(10, FAR, 200, 4000));
    net.set_clock(0, 0);
    net.run_until(at(4100));
    assert_eq!(begin(&mut net, 11), Ok(()));
}

// Bugs 3208 and 3350. The guess is slot 22, and slot 35 is running.
#[test]
fn a_floor_that_may_have_been_read_off_a_guess_bars_the_slots_that_had_begun() {
    for (is_epoch_first, set_back_ms) in [(false, 0), (true, 0), (false, 3000), (true, 3000)] {
        let mut net = alone();
        net.run_until(at(9100));
        if !is_epoch_first {
            net.with(0, |it, _| it.allow_signing_from(Slot(23)));
        }
        add_alone(&mut net, epoch(10, FAR, 200, 4000));
        if is_epoch_first {
            net.with(0, |it, _| it.allow_signing_from(Slot(23)));
        }
        net.set_clock(0, -set_back_ms);
        net.run(set_back_ms as u64);
        let barred = PublishError::BelowSigningFloor { slot: Slot(35), lowest: Slot(36) };
        assert_eq!([begin(&mut net, 35), begin(&mut net, 36)], [Err(barred), Ok(())]);
    }
}

// Bug 3620.
#[test]
fn another_lanes_block_bars_no_slot_after_a_floor_under_a_fast_clock() {
    let lanes = Lanes::new(2).unwrap();
    let mut net = Net::new(ValidatorFile { lanes, ..first_epoch() });
    let [other, own] = [10, 11].map(Slot);
    let node = net.cluster.leader(own).get();
    net.run_until(at(1000));
    net.set_clock(node, 3_600_000);
    net.with(node, |it, _| it.allow_signing_from(Slot(3)));
    net.set_clock(node, 0);
    let block = publish(&mut net, other, None, 1000);
    net.run(150);
    assert!(net.nodes[node].completed(block).is_some());
    assert_eq!(net.with(node, |it, now| it.begin_block(now, own, None)), Ok(()));
}

// Bug 3744.
#[test]
fn another_lanes_block_bars_no_slot_after_a_start_on_a_fast_clock() {
    let lanes = Lanes::new(2).unwrap();
    let mut net = Net::new(ValidatorFile { lanes, ..first_epoch() });
    let [other, own] = [10, 11].map(Slot);
    let node = net.cluster.leader(own).get();
    net.run_until(at(400));
    net.restart_with_clock(node, 3_600_000);
    net.set_clock(node, 0);
    net.say_nothing_is_final(node..node + 1);
    let block = publish(&mut net, other, None, 1000);
    net.run(150);
    assert!(net.nodes[node].completed(block).is_some());
    assert_eq!(net.with(node, |it, now| it.begin_block(now, own, None)), Ok(()));
}

// Bug 3621.
#[test]
fn every_slot_that_has_waited_for_its_epoch_is_reported() {
    let mut net = alone();
    net.run_until(at(100_000));
    add_alone(&mut net, epoch(10, FAR, 10, 4000));
    net.run(100);
    assert!(missing(&net, 0).len() < 2000, "a subscriber cannot take them all at once");
    net.run(4000);
    let reported = missing(&net, 0).into_iter().map(|it| it.0);
    assert!(reported.take(9000).eq(0..9000));
}

// Bug 3351.
#[test]
fn a_root_is_refused_as_future_only_if_no_epoch_could_have_let_its_slot_begin() {
    let (mut net, mut chain) = (changing(first_epoch(), NODES), Vec::new());
    grow(&mut net, &mut chain, 0..60);
    net.restart(1, Disk::default());
    net.with(1, |protocol, now| protocol.start_from(now, chain[58])).unwrap();
    let far = id_of(&sign(&net, 0, 5000, None, b"block"));
    let refused = net.with(1, |protocol, now| protocol.start_from(now, far));
    assert_eq!(refused.err(), Some(RootError::Future(far.slot)));
}

// Bug 3015.
#[test]
fn a_slot_of_an_unknown_epoch_is_reported_missing_only_once_it_is_known_to_be_due() {
    let mut net = alone();
    let reported = |net: &Net| Vec::from_iter(missing(net, 0).iter().map(|it| it.0));
    net.run_until(at(20_000));
    assert_eq!(reported(&net), Vec::from_iter(0..10));
    assert!(net.nodes[0].protocol.undecided_slots(net.now).eq([Slot(10)]));
    add_alone(&mut net, epoch(10, 19, 3000, 4000));
    net.run(1);
    assert_eq!(reported(&net), Vec::from_iter(0..15));
    // The epoch between is still unknown, but its slots are over when this one begins.
    add_alone(&mut net, epoch(30, FAR, 400, 50_000));
    net.run_until(at(50_000));
    assert_eq!(reported(&net), Vec::from_iter(0..20));
    net.run(2600);
    assert_eq!(reported(&net), Vec::from_iter(0..31));
}

#[test]
fn a_process_that_starts_without_its_epoch_reports_no_slot_that_was_due_before_it_at_once() {
    let mut net = alone();
    net.run_until(at(20_000));
    net.restart(0, Disk::default());
    net.nodes[0].events.clear();
    net.run(1000);
    add_alone(&mut net, epoch(10, FAR, 200, 4000));
    net.run(1);
    assert_eq!(Vec::from_iter(missing(&net, 0).iter().map(|it| it.0)), Vec::from_iter(78..83));
}

// Bug 3354.
#[test]
fn an_epoch_without_its_slot_time_is_refused_after_a_gap_too_unless_it_is_stored_already() {
    let file = Cluster::new(first_epoch()).unwrap();
    let plain = EpochSpec { slot_ms: None, start_unix_ms: None, ..changes()[2].clone() };
    let halved = file.with_epoch(changes()[0].clone()).unwrap();
    let [starts, due] = [24_000, 14_000].map(|it| i128::from(GENESIS_MS + it));
    let refusal = BadCluster::WrongStart { first: Slot(60), starts, due };
    assert_eq!(halved.with_epoch(plain.clone()).err(), Some(refusal));
    let opened = file.with_stored_epochs(&[changes()[0].clone(), plain.clone()]).unwrap();
    assert!(opened.governs(Slot(60)) && opened.with_epoch(plain).is_ok());
}

/// Slots follow consensus, and take 20 s until slot 9, and then 400 ms.
fn shortened_under_consensus(lanes: u64) -> Net {
    let (schedule, lanes) = (ScheduleKind::Consensus, Lanes::new(lanes).unwrap());
    let mut net = launch(ValidatorFile { schedule, lanes, slot_ms: 20_000, ..first_epoch() });
    let spec = EpochSpec { start_unix_ms: None, ..epoch(10, FAR, 400, 0) };
    (0..NODES).for_each(|node| add(&mut net, node, &spec));
    net
}

// Bug 3353.
#[test]
fn an_opened_slot_is_reported_missing_by_its_own_epochs_slot_time() {
    for order in [[9, 10], [10, 9]] {
        let mut net = shortened_under_consensus(1);
        let opened = net.now;
        order.into_iter().for_each(|slot| open_at(&mut net, 0, slot, 1));
        net.run(30_000);
        assert_eq!(missing(&net, 0), [(10, opened + ms(2600)), (9, opened + ms(20_800))]);
    }
}

// Bug 3360.
#[test]
fn a_leader_keeps_its_epochs_slot_time_when_another_lane_enters_the_next() {
    let mut net = shortened_under_consensus(2);
    for node in 0..NODES {
        open_at(&mut net, node, 18, 0);
    }
    begin(&mut net, 18).unwrap();
    (0..NODES).for_each(|node| open_at(&mut net, node, 21, 1));
    net.run(10_000);
    net.with(0, |it, now| {
        it.append_block(now, Slot(18), bytes(1000, 1).into())?;
        it.finish_block(now, Slot(18))
    })
    .unwrap();
    net.run(1000);
    let is_it =
        |it: &Event| matches!(it, Event::Complete { info, .. } if info.block.slot == Slot(18));
    assert!(net.nodes.iter().all(|node| node.when(is_it).is_some()));
}
