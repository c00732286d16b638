//! Several leaders in each slot, each with a chain of its own. The numbers here are places.

use std::collections::BTreeSet;

use kestrel_protocol::{
    BadCluster, Body, Cluster, Counter, EpochSpec, Event, NotReady, OpenError, PublishError,
    RootError, RootStatus, Route, ScheduleKind, ValidatorFile, Write, WriteFailed,
};
use kestrel_shred::{BlockRef, Lane, Lanes, Slot};

use crate::net::{Disk, Net, bytes, ending, file, id_of, key, seed, validator};
use crate::traffic::{is_push, shred_in};

type Cut = [Option<BlockRef>; 3];

/// A file of `count` validators and three lanes, in which node `i` keeps lane `i`.
fn three_lanes(count: usize) -> ValidatorFile {
    let lanes = Lanes::new(3).unwrap();
    ValidatorFile { lanes, slots_per_leader: 0, leaders: Vec::new(), ..file(vec![1; count]) }
}

fn by_consensus() -> Net {
    let mut net = Net::new(ValidatorFile {
        schedule: ScheduleKind::Consensus,
        slots_per_leader: 1,
        ..three_lanes(4)
    });
    (0..4).for_each(|node| net.with(node, |protocol, _| protocol.allow_signing_from(Slot(0))));
    net
}

fn open(net: &mut Net, place: u64, leader: usize) {
    for node in 0..net.nodes.len() {
        net.with(node, |it, now| it.open_slot(now, Slot(place), key(leader).public())).unwrap();
    }
}

/// Publishes a block in each of these places, on the one before it in its lane. Returns the tips.
fn grow(net: &mut Net, mut tips: Cut, places: impl Iterator<Item = u64>) -> Cut {
    for place in places {
        let tip = &mut tips[place as usize % 3];
        *tip = Some(net.publish(place, *tip, &bytes(3000, place)));
    }
    tips
}

#[test]
fn the_blocks_of_one_slot_all_complete_at_once_and_are_no_equivocation() {
    let mut net = Net::new(ValidatorFile { slots_per_leader: 2, ..three_lanes(6) });
    let tips = grow(&mut net, [None; 3], 0..18);
    assert_eq!(net.now, net.cluster.clock().start(Slot(5)));
    net.run(800);
    for node in &net.nodes {
        assert!(
            tips.iter()
                .flatten()
                .all(|&it| node.completed(it) == Some(false) && node.saw(&Event::Connected(it)))
        );
        assert!(node.disk.proofs.is_empty());
    }
}

#[test]
fn a_parent_in_another_lane_is_refused_by_the_leader_and_by_every_recipient() {
    let mut net = Net::new(three_lanes(4));
    let [parent, own_parent, _] = grow(&mut net, [None; 3], 0..3);
    net.run_to_slot(4);
    assert_eq!(
        net.with(1, |it, now| it.begin_block(now, Slot(4), parent)),
        Err(PublishError::BadParent)
    );
    let completed = [(4, parent), (7, own_parent)].map(|(place, parent)| {
        let sets = net.shred(place, parent, b"one shred");
        net.inject(1, 3, Body::Shred(Route::LATER_WAVE, sets[0].shred(0).into()));
        net.run(500);
        net.nodes[3].completed(id_of(&sets)).is_some()
    });
    assert_eq!(completed, [false, true]);
}

#[test]
fn the_lanes_beyond_the_validators_have_no_leader() {
    for slots_per_leader in [0, 1] {
        let cluster = Cluster::new(ValidatorFile { slots_per_leader, ..three_lanes(2) }).unwrap();
        let leaders = [3, 4, 5].map(|place| cluster.signer(Slot(place)));
        assert!(matches!(leaders, [Some(one), Some(other), None] if one != other));
        assert!(!cluster.may_lead(Slot(5), &key(0).public()));
    }
}

#[test]
fn no_key_is_given_two_lanes_of_a_slot() {
    let leader = key(0).public();
    let file = ValidatorFile { leaders: vec![leader, key(1).public(), leader], ..three_lanes(4) };
    assert_eq!(Cluster::new(file).err(), Some(BadCluster::TwoLanes(leader)));
    let mut net = by_consensus();
    open(&mut net, 4, 0);
    let refusal = net.with(1, |it, now| it.open_slot(now, Slot(5), leader));
    assert_eq!(refusal, Err(OpenError::TwoLanes { leader, lane: Lane(1) }));
    open(&mut net, 5, 1);
}

#[test]
fn opening_later_slots_in_one_lane_ends_none_in_another() {
    let mut net = by_consensus();
    open(&mut net, 0, 0);
    for slot in 0..40 {
        open(&mut net, 3 * slot + 1, 1);
        net.run(250);
    }
    let block = net.publish(0, None, &bytes(50_000, 0));
    net.run(800);
    assert!(net.nodes.iter().all(|node| node.completed(block) == Some(false)));
}

#[test]
fn the_floor_counts_slots_and_not_places() {
    let mut net = Net::new(three_lanes(4));
    net.with(2, |protocol, _| protocol.allow_signing_from(Slot(2)));
    net.run_to_slot(5);
    let refusal = net.with(2, |it, now| it.begin_block(now, Slot(5), None));
    assert_eq!(refusal, Err(PublishError::BelowSigningFloor { slot: Slot(5), lowest: Slot(6) }));
    net.publish(8, None, b"the first that it may sign");
}

fn set_cut(net: &mut Net, node: usize, cut: &[Option<BlockRef>]) -> Result<RootStatus, RootError> {
    net.with(node, |protocol, now| protocol.set_cut(now, cut))
}

fn missing(net: &Net, node: usize) -> Vec<u64> {
    let events = net.nodes[node].events.iter();
    events
        .filter_map(|(_, it)| if let Event::Missing(place) = it { Some(place.0) } else { None })
        .collect()
}

#[test]
fn a_cut_is_one_write_and_prunes_only_the_losers_of_each_lane() {
    let mut net = Net::new(three_lanes(4));
    let first = grow(&mut net, [None; 3], 0..3);
    let [_, loser, _] = grow(&mut net, first, 4..5);
    let tips = grow(&mut net, first, 6..9);
    net.run(800);
    net.nodes[3].stalled = Some(Vec::new());
    let cut = [tips[0], tips[1], None];
    assert_eq!(set_cut(&mut net, 3, &cut), Ok(RootStatus::Writing));
    let path = [first[0], tips[0], first[1], tips[1]].map(Option::unwrap);
    assert_eq!(net.nodes[3].stalled, Some(vec![Write::Root(path.into())]));
    net.unstall(3);
    net.run(1000);
    net.restart(3, net.nodes[3].disk.clone());
    let node = &net.nodes[3];
    assert_eq!((node.protocol.cut(), node.protocol.tip_of(Lane(2))), (cut.into(), tips[2]));
    assert!(!node.disk.holds(loser.unwrap()) && node.disk.blocks.len() == 6);
}

// Bug 1740.
#[test]
fn a_cut_is_one_write_although_the_start_before_it_met_a_full_disk() {
    let mut net = Net::new(three_lanes(4));
    net.nodes[3].linked = false;
    let start = grow(&mut net, [None; 3], 0..6);
    net.nodes[3].stalled = Some(Vec::new());
    net.with(3, |it, now| it.start_from_cut(now, &start)).unwrap();
    net.nodes[3].linked = true;
    let mut has_failed = false;
    for _ in 0..100 {
        net.run(50);
        for write in net.nodes[3].stalled.replace(Vec::new()).unwrap() {
            let fails = matches!(write, Write::Start(_)) && !has_failed;
            has_failed |= fails;
            let result =
                if fails { Err(WriteFailed::Full) } else { net.nodes[3].disk.apply(write.clone()) };
            net.with(3, |it, now| it.handle_write_result(now, write, result));
        }
    }
    net.unstall(3);
    assert!(has_failed && net.nodes[3].disk.cut() == start);
    let tips = grow(&mut net, start, 60..66);
    net.run(800);
    net.nodes[3].stalled = Some(Vec::new());
    assert_eq!(set_cut(&mut net, 3, &tips), Ok(RootStatus::Writing));
    let writes = net.nodes[3].stalled.take().unwrap();
    assert!(matches!(&writes[..], [Write::Root(path)] if path.len() == 6), "split: {writes:?}");
}

#[test]
fn a_cut_with_any_wrong_tip_changes_nothing() {
    let mut net = Net::new(three_lanes(4));
    let root = grow(&mut net, [None; 3], 0..3);
    let [a, b, c] = grow(&mut net, root, 3..6);
    net.run(800);
    set_cut(&mut net, 3, &root).unwrap();
    let [rival, future] = [2, 3002].map(|place| BlockRef::made_up(Slot(place), 1));
    let lanes = net.cluster.lanes();
    for (cut, refusal) in [
        (vec![a], RootError::CutLength { given: 1, lanes }),
        (vec![a, b, c, None], RootError::CutLength { given: 4, lanes }),
        (
            vec![a, c, b],
            RootError::TipInWrongLane { tip: c.unwrap(), given: Lane(1), lane: Lane(2) },
        ),
        (vec![a, b, Some(rival)], RootError::OffChain(rival)),
        (vec![a, b, Some(future)], RootError::Future(future.slot)),
    ] {
        assert_eq!(set_cut(&mut net, 3, &cut), Err(refusal));
        assert_eq!(net.with(3, |it, now| it.start_from_cut(now, &cut)), Err(refusal));
        net.run(600);
        assert_eq!(net.nodes[3].disk.cut(), root);
    }
}

#[test]
fn a_lane_whose_tip_cannot_be_had_holds_up_no_other_and_keeps_the_node_from_being_ready() {
    let mut net = Net::new(three_lanes(4));
    let (mut tips, absent) = ([None; 3], Some(BlockRef::made_up(Slot(0), 1)));
    for slot in 0..10 {
        net.nodes[3].linked = slot != 4;
        tips = grow(&mut net, tips, 3 * slot + 1..3 * slot + 3);
        set_cut(&mut net, 3, &[absent, tips[1], tips[2]]).unwrap();
        net.run(390);
    }
    net.run(3000);
    assert_eq!(net.nodes[3].disk.cut(), tips);
    assert_eq!(net.nodes[3].protocol.readiness(net.now), Err(NotReady::Behind));
    net.with(3, |it, now| it.set_last_cut(now, &tips)).unwrap();
    assert_eq!(net.nodes[3].protocol.readiness(net.now), Ok(()));
}

#[test]
fn a_dead_lane_is_reported_once_for_each_slot_leaves_the_node_current_and_can_go_on() {
    let mut net = Net::new(three_lanes(4));
    let mut tips = grow(&mut net, [None; 3], 0..3);
    for slot in 1..40 {
        tips = grow(&mut net, tips, [3 * slot, 3 * slot + 2].into_iter());
        net.run(390);
        (0..4).for_each(|node| _ = set_cut(&mut net, node, &tips).unwrap());
    }
    assert_eq!(net.nodes[3].protocol.currency(net.now), Ok(()));
    let due = net.cluster.clock().missing_at(Slot(20));
    assert_eq!(net.nodes[3].when(|it| *it == Event::Missing(Slot(61))), Some(due));
    tips = grow(&mut net, tips, 120..123);
    net.run(800);
    set_cut(&mut net, 3, &tips).unwrap();
    assert_eq!(net.nodes[3].disk.cut(), tips);
    assert_eq!(missing(&net, 3), Vec::from_iter((1..40).map(|slot| 3 * slot + 1)));
}

#[test]
fn a_node_is_not_current_while_it_lacks_the_tip_of_a_lane_whose_root_is_old() {
    let mut net = Net::new(three_lanes(4));
    let early = grow(&mut net, [None; 3], 0..3);
    net.run(390);
    set_cut(&mut net, 3, &early).unwrap();
    let tips = grow(&mut net, early, [120].into_iter());
    net.run(800);
    net.nodes[3].linked = false;
    let tips = grow(&mut net, tips, [130].into_iter());
    set_cut(&mut net, 3, &[tips[0], early[1], early[2]]).unwrap();
    assert_eq!(net.nodes[3].protocol.currency(net.now), Ok(()));
    assert_eq!(set_cut(&mut net, 3, &tips), Ok(RootStatus::Fetching));
    assert!(net.nodes[3].protocol.currency(net.now).is_err());
    net.nodes[3].linked = true;
    net.run(2000);
    assert_eq!(net.nodes[3].protocol.currency(net.now), Ok(()));
}

#[test]
fn a_node_with_an_old_or_empty_disk_is_ready_only_once_it_has_caught_up_in_every_lane() {
    let mut net = Net::new(three_lanes(4));
    let early = grow(&mut net, [None; 3], 0..6);
    net.run(390);
    set_cut(&mut net, 3, &early).unwrap();
    let backup = net.nodes[3].disk.clone();
    let tips = grow(&mut net, early, (6..300).filter(|place| place % 3 != 0 || *place < 30));
    net.run(800);
    (0..3).for_each(|node| _ = set_cut(&mut net, node, &tips).unwrap());
    net.loss = 0.15;
    for disk in [backup, Disk::with_lanes(net.cluster.lanes())] {
        net.restart(3, disk);
        assert_eq!(set_cut(&mut net, 3, &tips), Ok(RootStatus::Fetching));
        net.run(30_000);
        let node = &net.nodes[3];
        assert_eq!(node.disk.chain(), net.nodes[0].disk.chain());
        let connected = tips.map(|tip| node.when(|it| *it == Event::Connected(tip.unwrap())));
        assert_eq!(node.when(|it| *it == Event::Ready), connected.into_iter().max().unwrap());
    }
}

#[test]
fn a_late_joiner_starts_each_lane_at_its_tip_across_a_restart_and_fills_in_by_slot() {
    let mut net = Net::new(three_lanes(4));
    let tips = grow(&mut net, [None; 3], (0..90).filter(|place| place % 3 != 1));
    net.run(6000);
    (0..3).for_each(|node| _ = set_cut(&mut net, node, &tips).unwrap());
    net.restart(3, Disk::with_lanes(net.cluster.lanes()));
    let mistyped = [tips[0], Some(BlockRef::made_up(Slot(4), 1)), tips[2]];
    for cut in [mistyped, tips] {
        net.with(3, |it, now| it.start_from_cut(now, &cut)).unwrap();
    }
    net.restart(3, net.nodes[3].disk.clone());
    net.run(3000);
    assert_eq!(net.nodes[3].disk.chain(), Vec::from_iter(tips.into_iter().flatten()));
    set_cut(&mut net, 3, &tips).unwrap();
    assert_eq!(net.nodes[3].protocol.readiness(net.now), Ok(()));
    net.with(3, |it, now| it.fill_from(now, Slot(20)));
    net.run(10_000);
    assert_eq!(net.nodes[3].disk.chain(), net.nodes[0].disk.chain()[40..]);
}

/// Node 3 has rooted the first of the two cuts. It is cut off, and lacks only lane 1 of the second.
fn lacking_one_tip() -> (Net, Cut, Cut) {
    let mut net = Net::new(three_lanes(4));
    let old = grow(&mut net, [None; 3], 0..3);
    let new = grow(&mut net, old, 3..4);
    net.run(800);
    set_cut(&mut net, 3, &old).unwrap();
    net.nodes[3].linked = false;
    let new = grow(&mut net, new, 13..14);
    net.run(800);
    (net, old, new)
}

#[test]
fn an_older_cut_that_is_named_as_the_last_takes_nothing_back() {
    for is_disk_slow in [false, true] {
        let (mut net, old, new) = lacking_one_tip();
        net.nodes[3].stalled = is_disk_slow.then(Vec::new);
        assert_eq!(net.with(3, |it, now| it.set_last_cut(now, &new)), Ok(RootStatus::Fetching));
        assert_eq!(net.with(3, |it, now| it.set_last_cut(now, &old)), Ok(RootStatus::Rooted));
        assert_eq!(net.nodes[3].when(|it| matches!(it, Event::RootRefused(_))), None);
        assert_eq!(net.nodes[3].protocol.readiness(net.now), Err(NotReady::Behind));
        heal(&mut net);
        net.run(3000);
        assert_eq!(net.nodes[3].disk.cut(), new);
        assert_eq!(net.nodes[3].protocol.readiness(net.now), Ok(()));
    }
}

#[test]
fn cuts_that_are_each_behind_the_root_in_some_lane_do_not_add_up_to_readiness() {
    let mut net = Net::new(three_lanes(4));
    let old = grow(&mut net, [None; 3], 0..3);
    let new = grow(&mut net, old, 3..6);
    net.run(800);
    set_cut(&mut net, 3, &new).unwrap();
    net.restart(3, net.nodes[3].disk.clone());
    for cut in [[old[0], new[1], new[2]], [new[0], old[1], new[2]]] {
        assert_eq!(set_cut(&mut net, 3, &cut), Ok(RootStatus::Rooted));
        assert_eq!(net.nodes[3].protocol.readiness(net.now), Err(NotReady::Unconfirmed));
    }
    set_cut(&mut net, 3, &new).unwrap();
    assert_eq!(net.nodes[3].protocol.readiness(net.now), Ok(()));
}

#[test]
fn a_new_cut_ends_the_doubt_that_a_future_tip_raised_in_a_stopped_lane() {
    let mut net = Net::new(three_lanes(4));
    let old = grow(&mut net, [None; 3], 0..3);
    let new = grow(&mut net, old, 3..5);
    net.run(800);
    set_cut(&mut net, 3, &old).unwrap();
    let future = BlockRef::made_up(Slot(3002), 1);
    let refusal = set_cut(&mut net, 3, &[new[0], new[1], Some(future)]);
    assert_eq!(refusal, Err(RootError::Future(future.slot)));
    set_cut(&mut net, 3, &old).unwrap();
    assert_eq!(net.nodes[3].protocol.readiness(net.now), Err(NotReady::Behind));
    set_cut(&mut net, 3, &new).unwrap();
    assert_eq!(net.nodes[3].protocol.readiness(net.now), Ok(()));
}

#[test]
fn a_start_at_a_node_that_has_a_root_skips_no_block_of_a_lane_that_has_none() {
    for is_in_config in [false, true] {
        let mut net = Net::new(three_lanes(4));
        let early = grow(&mut net, [None; 3], 0..1);
        net.run(390);
        set_cut(&mut net, 3, &early).unwrap();
        let backup = net.nodes[3].disk.clone();
        let tips = grow(&mut net, early, 3..12);
        net.run(6000);
        (0..3).for_each(|node| _ = set_cut(&mut net, node, &tips).unwrap());
        net.restart(3, backup);
        if is_in_config {
            net.with(3, |it, now| it.recall_start_cut(now, &tips)).unwrap();
        }
        net.with(3, |it, now| it.start_from_cut(now, &tips)).unwrap();
        net.run(6000);
        assert_eq!(net.nodes[3].disk.chain(), net.nodes[0].disk.chain());
    }
}

#[test]
fn a_mistyped_start_of_one_lane_can_be_replaced_after_the_others_have_started() {
    let mut net = Net::new(three_lanes(4));
    let tips = grow(&mut net, [None; 3], 0..12);
    net.run(6000);
    (0..3).for_each(|node| _ = set_cut(&mut net, node, &tips).unwrap());
    net.restart(3, Disk::with_lanes(net.cluster.lanes()));
    for cut in [[tips[0], Some(BlockRef::made_up(Slot(10), 1)), tips[2]], tips] {
        net.with(3, |it, now| it.start_from_cut(now, &cut)).unwrap();
        net.run(4000);
        assert_eq!(net.nodes[3].disk.cut()[0], tips[0]);
    }
    assert_eq!(net.nodes[3].disk.chain(), Vec::from_iter(tips.into_iter().flatten()));
}

#[test]
fn epochs_count_slots_and_a_dead_lane_keeps_none_from_being_forgotten() {
    let mut net = Net::new(ending(0, three_lanes(4)));
    let mut tips = grow(&mut net, [None; 3], 0..3);
    for slot in 1..120 {
        let validators = Vec::from_iter((0..4).map(|it| validator((it + slot as usize) % 4, 1)));
        let spec = EpochSpec::new(Slot(slot)..=Slot(slot), validators);
        (0..4).for_each(|node| net.with(node, |it, now| it.add_epoch(now, spec.clone())).unwrap());
        let cluster = net.nodes[3].protocol.cluster();
        assert_eq!(cluster.signer(Slot(3 * slot + 2)), Some(&spec.validators[2].key));
        assert_eq!(cluster.signer(Slot(3 * slot + 3)), None);
        tips = grow(&mut net, tips, 3 * slot + 1..3 * slot + 3);
        net.run(300);
        (0..4).for_each(|node| _ = set_cut(&mut net, node, &tips).unwrap());
    }
    assert_eq!(net.nodes[3].disk.cut(), tips);
    assert!(net.nodes[3].protocol.cluster().kept_from() > Slot(50));
}

/// Gives node 3 a fault, or ends its faults. Returns whether it has restarted.
fn disturb(net: &mut Net, random: &mut fastrand::Rng, backup: &mut Disk) -> bool {
    let node = &mut net.nodes[3];
    let disk = match random.u8(..20) {
        0 | 1 => node.disk.clone(),
        2 => backup.clone(),
        3 => Disk::with_lanes(net.cluster.lanes()),
        fault => {
            match fault {
                4 => *backup = Disk::clone(&node.disk),
                5 => node.linked = false,
                6 => node.disk.full = true,
                7 => _ = node.stalled.get_or_insert_default(),
                8..12 => heal(net),
                _ => {}
            }
            return false;
        }
    };
    net.restart(3, disk);
    true
}

fn heal(net: &mut Net) {
    (net.nodes[3].linked, net.nodes[3].disk.full) = (true, false);
    // A store applies writes in order, so those that the first ones cause must wait their turn.
    while net.nodes[3].stalled.as_ref().is_some_and(|writes| !writes.is_empty()) {
        net.apply_one_write(3);
    }
    net.nodes[3].stalled = None;
}

#[test]
fn through_random_faults_a_node_roots_only_final_blocks_and_is_never_ready_without_them() {
    for run in 0..40 {
        println!("run {run}");
        let (mut net, mut random) =
            (Net::new(three_lanes(4)), fastrand::Rng::with_seed(run + (seed() << 32)));
        let (mut backup, mut cuts) = (net.nodes[3].disk.clone(), vec![[None; 3]; 3]);
        let mut before = Vec::new();
        net.loss = 0.15;
        for slot in 0..50 {
            // Lane 2 dies for a while. Any other slot may be skipped, or may lose.
            let places =
                (3 * slot..3 * slot + 3).filter(|it| it % 3 < 2 || !(10..35).contains(&slot));
            let (winners, losers): (Vec<_>, Vec<_>) =
                places.partition(|_| random.u8(..4) > 0 || slot == 49);
            let tips = cuts[cuts.len() - 1];
            grow(&mut net, tips, losers.into_iter().filter(|_| random.bool()));
            cuts.push(grow(&mut net, tips, winners.into_iter()));
            net.run(random.u64(..300));
            if disturb(&mut net, &mut random, &mut backup) {
                before = net.nodes[3].disk.chain();
            }
            let named = &cuts[..cuts.len() - 2];
            (0..4).for_each(|node| _ = set_cut(&mut net, node, &named[named.len() - 1]).unwrap());
            let (node, finalized) = (&net.nodes[3], named.as_flattened());
            let chain = node.disk.chain();
            assert!(chain.iter().all(|&it| finalized.contains(&Some(it)) && node.disk.holds(it)));
            assert!(before.iter().all(|it| chain.contains(it)));
            let holds_all = finalized.iter().flatten().all(|&it| node.disk.holds(it));
            assert_eq!(node.protocol.readiness(net.now).is_ok(), holds_all, "in slot {slot}");
            before = chain;
        }
        heal(&mut net);
        (0..4).for_each(|node| _ = set_cut(&mut net, node, &cuts[cuts.len() - 1]).unwrap());
        net.run(20_000);
        let finalized = BTreeSet::from_iter(cuts.into_iter().flatten().flatten());
        for node in &net.nodes {
            let held = BTreeSet::from_iter(node.disk.blocks.keys().copied());
            assert_eq!(&held ^ &finalized, BTreeSet::new(), "the root is {:?}", node.disk.cut());
            assert!(node.disk.chain().iter().eq(&finalized));
            assert!(finalized.iter().all(|&it| node.disk.read(it) == Some(bytes(3000, it.slot.0))));
        }
    }
}

#[test]
fn a_cut_whose_write_has_failed_on_a_disk_with_room_is_written_again_as_a_whole() {
    let mut net = Net::new(three_lanes(4));
    let tips = grow(&mut net, [None; 3], 0..12);
    net.run(800);
    net.nodes[3].stalled = Some(Vec::new());
    net.with(3, |it, now| it.set_cut(now, &tips)).unwrap();
    let [first, second] = [(); 2].map(|()| {
        let writes = net.nodes[3].stalled.replace(Vec::new()).unwrap();
        let root = writes.into_iter().find(|it| matches!(it, Write::Root(_))).unwrap();
        net.with(3, |it, now| it.handle_write_result(now, root.clone(), Err(WriteFailed::Other)));
        net.run(2000);
        let Write::Root(path) = root else { unreachable!() };
        path
    });
    assert_eq!((first.len(), first), (12, second));
}

#[test]
fn a_start_that_is_behind_the_root_in_one_lane_replaces_that_of_no_other() {
    let mut net = Net::new(three_lanes(4));
    let old = grow(&mut net, [None; 3], 0..3);
    let held = grow(&mut net, old, 3..4);
    net.run(300);
    net.nodes[3].linked = false;
    let new = grow(&mut net, held, 7..8);
    net.with(3, |it, now| it.start_from_cut(now, &new)).unwrap();
    _ = net.with(3, |it, now| it.start_from_cut(now, &old));
    net.nodes[3].linked = true;
    net.run(10_000);
    assert_eq!(net.nodes[3].protocol.cut(), new);
}

#[test]
fn full_blocks_of_every_lane_wait_for_a_late_opening() {
    let mut net = Net::new(ValidatorFile {
        schedule: ScheduleKind::Consensus,
        lanes: Lanes::new(8).unwrap(),
        max_block_bytes: 1_000_000,
        slots_per_leader: 1,
        ..three_lanes(9)
    });
    net.run(2000);
    let open_all = |net: &mut Net, node| {
        for lane in 0..8 {
            net.with(node, |it, now| it.open_slot(now, Slot(lane as u64), key(lane).public()))
                .unwrap();
        }
    };
    for node in 0..8 {
        open_all(&mut net, node);
        net.with(node, |it, now| {
            let place = Slot(node as u64);
            it.allow_signing_from(Slot(0));
            it.begin_block(now, place, None).unwrap();
            it.append_block(now, place, bytes(1_000_000, place.0).into()).unwrap();
            it.finish_block(now, place).unwrap();
        });
    }
    net.run(400);
    net.nodes[8].linked = false;
    open_all(&mut net, 8);
    net.run(100);
    let events = net.nodes[8].events.iter();
    assert_eq!(events.filter(|(_, it)| matches!(it, Event::Complete { .. })).count(), 8);
}

/// Has `leader` publish a block in `place`, which it has opened.
fn lead(net: &mut Net, leader: usize, place: u64, len: usize) {
    net.with(leader, |it, now| {
        it.begin_block(now, Slot(place), None).unwrap();
        it.append_block(now, Slot(place), bytes(len, place).into()).unwrap();
        it.finish_block(now, Slot(place)).unwrap();
    });
}

// Bug 842.
#[test]
fn a_node_is_not_pushed_what_waits_for_the_opening_of_its_lane() {
    let mut net = by_consensus();
    net.run(2000);
    open(&mut net, 1, 1);
    for node in 0..3 {
        net.with(node, |it, now| it.open_slot(now, Slot(0), key(0).public())).unwrap();
    }
    net.record();
    lead(&mut net, 0, 0, 250_000);
    net.run(800);
    let pushed = net.recorded().iter().filter(|it| it.to == 3 && is_push(&it.body)).count();
    assert!(pushed == 0, "{pushed} needless shreds");
}

#[test]
fn a_node_is_pushed_what_it_turns_out_to_lack_when_its_lane_is_opened() {
    let mut net = by_consensus();
    net.run(2000);
    open(&mut net, 1, 1);
    for node in 0..3 {
        net.with(node, |it, now| it.open_slot(now, Slot(0), key(0).public())).unwrap();
    }
    net.meddler = Box::new(|_, to, body| {
        let is_lost = !is_push(&body) && shred_in(&body).is_some_and(|(_, it)| it.index > 20);
        (to != 3 || !is_lost).then_some(body)
    });
    lead(&mut net, 0, 0, 250_000);
    net.run(400);
    open(&mut net, 0, 0);
    net.run(400);
    assert!(net.nodes[3].when(|it| matches!(it, Event::Complete { .. })).is_some());
}

// Bug 846.
#[test]
fn an_awaited_block_of_a_lane_that_lags_is_left_to_its_wave() {
    let mut net = by_consensus();
    for lane in [1, 2] {
        open(&mut net, 30 + lane as u64, lane);
        lead(&mut net, lane, 30 + lane as u64, 3000);
    }
    net.run(8000);
    open(&mut net, 0, 0);
    let block = id_of(&net.shred(0, None, &bytes(250_000, 0)));
    let asked = net.nodes[3].count(Counter::RepairRequests);
    net.with(3, |it, now| it.await_block(now, block));
    lead(&mut net, 0, 0, 250_000);
    net.run(800);
    assert_eq!(net.nodes[3].completed(block), Some(false));
    assert_eq!(net.nodes[3].count(Counter::RepairRequests), asked, "it was asked for");
}

// Bug 828.
#[test]
fn heads_relay_the_first_waves_of_every_lane_after_a_late_opening() {
    let mut file = ValidatorFile {
        schedule: ScheduleKind::Consensus,
        lanes: Lanes::new(8).unwrap(),
        max_block_bytes: 1_000_000,
        slots_per_leader: 1,
        ..three_lanes(8)
    };
    (file.protocol.repair, file.protocol.direct, file.protocol.later_waves) = (false, false, false);
    file.validators.iter_mut().for_each(|it| it.link_mbit = 500);
    let mut net = Net::new(file);
    net.distance = |_, _| 1;
    net.run(2000);
    for node in 0..8 {
        net.with(node, |it, now| {
            it.allow_signing_from(Slot(0));
            it.open_slot(now, Slot(node as u64), key(node).public()).unwrap();
        });
        lead(&mut net, node, node as u64, 1_000_000);
    }
    net.run(450);
    (0..8).for_each(|lane| open(&mut net, lane as u64, lane));
    net.run(1000);
    for node in &net.nodes {
        assert_eq!(node.count(Counter::ErrandsRefused), 0);
        let events = node.events.iter();
        assert_eq!(events.filter(|(_, it)| matches!(it, Event::Complete { .. })).count(), 8);
    }
}

// Bug 3302.
#[test]
fn a_call_to_forget_deletes_nothing_that_only_an_earlier_call_has_named() {
    let mut net = Net::new(three_lanes(3));
    let first = grow(&mut net, [None; 3], 0..3);
    let tips = grow(&mut net, first, 3..18);
    net.run(800);
    net.with(0, |it, _| it.allow_forgetting());
    set_cut(&mut net, 0, &[tips[0], first[1], first[2]]).unwrap();
    net.with(0, |it, now| it.forget_before(now, Slot(5))).unwrap();
    set_cut(&mut net, 0, &tips).unwrap();
    let kept = net.nodes[0].disk.chain();
    assert_eq!(kept.len(), 1 + 2 * 6);
    net.with(0, |it, now| it.forget_before(now, Slot(0))).unwrap();
    assert_eq!(net.nodes[0].disk.chain(), kept);
}
