use std::sync::Arc;

use kestrel_protocol::{
    BadCluster, BlockInfo, Body, Cluster, Counter, EpochSpec, Event, Identity, NotReady, Protocol,
    PublishError, RelayMapId, Route, StartError, Uncached, ValidatorFile, Write,
};
use kestrel_shred::{BlockRef, Slot};

use crate::net::*;

/// Three validators, of which `leader` leads every slot from `first` on.
fn epoch(first: u64, leader: usize) -> EpochSpec {
    let validators = Vec::from_iter((0..3).map(|node| validator(node, 2)));
    EpochSpec {
        first_slot: Slot(first),
        last_slot: Slot(FAR),
        validators,
        leaders: vec![key(leader).public()],
        max_block_bytes: None,
        features: Default::default(),
        slot_ms: None,
        start_unix_ms: None,
    }
}

fn add(net: &mut Net, node: usize, spec: EpochSpec) -> Result<(), BadCluster> {
    net.with(node, |protocol, now| protocol.add_epoch(now, spec))
}

#[test]
fn no_block_is_lost_when_the_validators_change() {
    let mut net = Net::until(3, 5);
    net.add_node();
    let validators = Vec::from_iter((1..6).map(|node| validator(node, node as u64)));
    let spec = EpochSpec::new(onward(4), validators);
    for node in 0..6 {
        net.with(node, |protocol, now| protocol.add_epoch(now, spec.clone())).unwrap();
    }
    net.restart(2, net.nodes[2].disk.clone());
    net.say_nothing_is_final(2..3);
    let chain = net.chain(0..10, 50_000);
    net.run(2000);
    for node in &net.nodes[1..5] {
        assert!(chain.iter().all(|&block| node.completed(block) == Some(false)));
    }
    assert!(chain[4..].iter().all(|&block| net.nodes[5].completed(block) == Some(false)));
    assert_eq!(net.nodes[5].protocol.tip(), chain.last().copied());
}

/// Has node 0, which leads every slot of the first epoch, send node 1 a block for `slot`.
fn send_stale_block(net: &mut Net, slot: u64, parent: Option<BlockRef>) -> BlockRef {
    let sets = Net::of(1).shred(slot, parent, b"not by the leader");
    net.inject(0, 1, Body::Shred(Route::Tree(RelayMapId::DEFAULT), sets[0].shred(0).into()));
    id_of(&sets)
}

/// Gives node 0 a chain that it has signed in these slots, and has node 1 fetch that by its tip's id.
fn fetch_stale_chain(net: &mut Net, slots: &[u64], mut parent: Option<BlockRef>) -> Vec<BlockRef> {
    let (mut disk, mut chain) = (net.nodes[0].disk.clone(), Vec::new());
    for &slot in slots {
        let sets = Net::of(1).shred(slot, parent, b"by id");
        let info = BlockInfo { block: id_of(&sets), parent, len: 5, signer: key(0).public() };
        disk.apply(Write::Set(sets[0].set())).unwrap();
        disk.apply(Write::Block(info, vec![sets[0].header().id()], None)).unwrap();
        chain.push(*parent.insert(info.block));
    }
    net.restart(0, disk);
    net.with(1, |it, now| it.fetch(now, parent.unwrap()));
    net.run(3000);
    chain
}

/// Has node 0 send node 1 a proof that it signed two versions of `slot`.
fn send_stale_proof(net: &mut Net, slot: u64) {
    for data in [b"a", b"b"] {
        let half = Net::of(1).shred(slot, None, data)[0].shred(0).into();
        net.inject(0, 1, Body::Shred(Route::Evidence, half));
    }
}

fn holds_nothing(net: &mut Net) -> bool {
    let node = &mut net.nodes[1];
    node.protocol.forks().count() == 0 && node.disk.blocks.is_empty()
}

#[test]
fn an_epoch_cannot_change_who_led_a_rooted_block() {
    let mut net = Net::until(0, 3);
    net.run_to_slot(20);
    let [root, next] = fetch_stale_chain(&mut net, &[1, 3], None)[..] else { unreachable!() };
    net.set_root(1, root);
    let refuses = |net: &mut Net, first, slot| {
        assert_eq!(add(net, 1, epoch(first, 2)), Err(BadCluster::EpochTooLate(Slot(slot))));
    };
    refuses(&mut net, 1, 1);
    net.nodes[1].stalled = Some(Vec::new());
    net.set_root(1, next);
    refuses(&mut net, 2, 3);
    net.unstall(1);
    net.restart(1, net.nodes[1].disk.clone());
    refuses(&mut net, 1, 1);
    refuses(&mut net, 2, 3);
    let leaders = [0, 0, 2].map(|node| key(node).public()).into();
    let wrong_later = add(&mut net, 1, EpochSpec { leaders, ..epoch(1, 0) });
    assert_eq!(wrong_later, Err(BadCluster::EpochTooLate(Slot(3))));
    assert_eq!(add(&mut net, 1, epoch(1, 0)), Ok(()), "this one changes no leader");
}

#[test]
fn an_old_epoch_is_taken_only_once_every_rooted_block_that_has_left_memory_has_been_compared() {
    let mut net = Net::new(ValidatorFile { slot_ms: 10, ..file(vec![1; 3]) });
    let chain = net.chain(0..4200, 10);
    net.run(1000);
    net.set_root(1, chain[4199]);
    let ended = ending(0, ValidatorFile { slot_ms: 10, ..file(vec![1; 3]) });
    net.cluster = Arc::new(Cluster::new(ended).unwrap());
    net.restart(1, net.nodes[1].disk.clone());
    assert_eq!(add(&mut net, 1, epoch(1, 1)), Err(BadCluster::EpochUnchecked(Slot(1))));
    let mut add_old = |spec, first, last| {
        net.with(1, |it, now| it.add_old_epoch(now, spec, &[Some(Slot(first)..=Slot(last))]))
    };
    // The chain may have grown at either end since it was compared.
    assert_eq!(add_old(epoch(1, 0), 0, 50), Err(BadCluster::EpochUnchecked(Slot(1))));
    assert_eq!(add_old(epoch(1, 0), 2, 4199), Err(BadCluster::EpochUnchecked(Slot(1))));
    assert!(matches!(add_old(epoch(1, 1), 0, 200), Err(BadCluster::EpochTooLate(_))));
    assert_eq!(add_old(epoch(1, 0), 0, 200), Ok(()));
}

#[test]
fn a_late_epoch_may_name_any_leader_for_a_slot_that_the_rooted_chain_skips() {
    let mut net = Net::until(1, 3);
    net.run_to_slot(4);
    let root = fetch_stale_chain(&mut net, &[1, 3], None)[1];
    net.set_root(1, root);
    let leaders = vec![key(2).public(), key(0).public()];
    assert_eq!(add(&mut net, 1, EpochSpec { leaders, ..epoch(2, 2) }), Ok(()));
}

#[test]
fn a_node_that_lacks_an_epoch_takes_no_block_of_a_former_leader_and_is_not_ready() {
    for was_away in [true, false] {
        let mut net = Net::until(1, 4);
        // Node 0 is out from slot 2 on, and node 2 leads. Node 1 is not told in time.
        let validators = Vec::from_iter((1..4).map(|node| validator(node, 1)));
        net.run_to_slot(1000);
        if was_away {
            net.restart(1, Disk::default());
        }
        let block = send_stale_block(&mut net, 1002, None);
        net.run(100);
        assert_eq!(net.nodes[1].protocol.readiness(net.now), Err(NotReady::NoEpoch));

        let spec = EpochSpec { validators, ..epoch(2, 2) };
        (0..3).for_each(|node| add(&mut net, node, spec.clone()).unwrap());
        net.run_to_slot(1010);
        let root = net.publish(1010, None, b"by the new leader");
        net.set_root(1, root);
        net.run(3000);
        assert_eq!(net.nodes[1].completed(block), None);
        assert!(net.nodes[1].disk.blocks.keys().eq([&root]));
    }
}

/// Otherwise a node that missed the epoch would go on taking the former leaders' blocks.
#[test]
fn no_epoch_can_take_a_slot_from_a_fixed_set_or_from_another_epoch() {
    assert_eq!(add(&mut Net::of(3), 1, epoch(2, 2)), Err(BadCluster::FixedSet));
    let mut net = Net::until(4, 3);
    add(&mut net, 1, through(19, epoch(10, 1))).unwrap();
    add(&mut net, 1, through(5, epoch(5, 2))).unwrap();
    let overlap = |first, last| BadCluster::Overlap { first: Slot(first), last: Slot(last) };
    for (first, last, refusal) in [
        (4, 4, overlap(0, 4)),
        (5, 10, overlap(10, 19)),
        (6, 30, overlap(10, 19)),
        (19, 30, overlap(10, 19)),
        (10, 30, BadCluster::EpochTaken(Slot(10))),
        (20, u64::MAX, BadCluster::NoEnd),
    ] {
        assert_eq!(add(&mut net, 1, through(last, epoch(first, 2))), Err(refusal));
    }
}

#[test]
fn an_epoch_is_extended_slot_by_slot_without_delaying_a_block_and_its_end_never_moves_back() {
    for first in [0, 1] {
        let mut net = Net::until(0, 3);
        let spec =
            EpochSpec { first_slot: Slot(first), ..net.cluster.epoch(Slot(0)).spec().clone() };
        let mut tip = None;
        for slot in 0..10 {
            tip = Some(net.publish(slot, tip, &bytes(200_000, slot)));
            net.run(10);
            (0..3).for_each(|node| add(&mut net, node, through(slot + 1, spec.clone())).unwrap());
            net.run(300);
            assert!(net.nodes[1..].iter().all(|node| node.first_wave_sufficed(tip.unwrap())));
        }
        add(&mut net, 1, through(3, spec)).unwrap();
        net.restart(1, net.nodes[1].disk.clone());
        let cluster = net.nodes[1].protocol.cluster();
        assert_eq!([10, 11].map(|slot| cluster.governs(Slot(slot))), [true, false]);
    }
}

#[test]
fn the_warning_comes_ten_minutes_or_a_tenth_of_an_epoch_before_the_first_gap() {
    let seen = |cluster: &Cluster, slot| {
        cluster.horizon(cluster.clock().start(Slot(slot))).map(|it| (it.last_slot.0, it.is_near))
    };
    assert_eq!(seen(&Cluster::new(file([1])).unwrap(), 5), None);
    let short = Cluster::new(ending(99, file([1]))).unwrap().with_epoch(epoch(200_000, 1)).unwrap();
    assert_eq!(
        [89, 90, 500].map(|it| seen(&short, it)),
        [false, true, true].map(|it| Some((99, it)))
    );
    let long = short.with_epoch(through(100_000, epoch(100, 2))).unwrap();
    let expected = [false, false, true].map(|it| Some((100_000, it)));
    assert_eq!([99, 98_500, 98_501].map(|it| seen(&long, it)), expected);
}

/// Why node 1 would not start on its disk with this validator file.
fn refusal_of(net: &Net, file: ValidatorFile) -> Option<StartError> {
    let (cluster, identity) = (Cluster::new(file).unwrap(), Identity::with_one_key(key(1), 0));
    let recovered = net.nodes[1].disk.recovered();
    Protocol::new(cluster.into(), identity, recovered, Arc::new(Uncached), net.now).err()
}

#[test]
fn a_validator_file_with_other_leaders_is_refused_once_the_folder_has_a_block() {
    let mut net = Net::of(3);
    let corrected = ValidatorFile { leaders: vec![key(1).public()], ..file([1; 3]) };
    net.run(100);
    assert_eq!(refusal_of(&net, corrected.clone()), None);
    net.publish(3, None, b"by the leader of the wrong file");
    net.run(300);
    assert_eq!(refusal_of(&net, corrected), Some(StartError::OtherLeaders));
    assert!(StartError::OtherLeaders.to_string().contains("kestrel recover"));

    let mut harmless = ending(1000, file([1, 2, 1]));
    harmless.validators[1].link_mbit = 777;
    assert_eq!(refusal_of(&net, harmless), None);
}

#[test]
fn a_validator_file_that_claims_the_slots_of_a_stored_or_lost_epoch_is_refused() {
    let mut net = Net::until(1, 3);
    add(&mut net, 1, epoch(2, 2)).unwrap();
    for _ in 0..2 {
        assert_eq!(refusal_of(&net, file([1; 3])), Some(BadCluster::FixedSet.into()));
        let refusal = refusal_of(&net, ending(2, file([1; 3])));
        assert_eq!(refusal, Some(StartError::FileEndsLate));
        assert!(StartError::FileEndsLate.to_string().contains("lower the file's `last_slot`"));
        net.nodes[1].disk.lose_epochs();
    }
}

#[test]
fn not_even_a_named_root_completes_a_block_that_its_epoch_rules_out() {
    let mut net = Net::until(1, 3);
    net.run_to_slot(5);
    add(&mut net, 1, epoch(2, 2)).unwrap();
    let stale = fetch_stale_chain(&mut net, &[3], None)[0];
    net.set_root(1, stale);
    net.run(5000);
    assert_eq!((net.nodes[1].completed(stale), net.nodes[1].protocol.root()), (None, None));
}

#[test]
fn a_late_epoch_keeps_what_its_leaders_signed_and_fetches_the_block_that_it_missed() {
    let mut net = Net::until(1, 3);
    let spec = EpochSpec { leaders: vec![key(0).public(), key(2).public()], ..epoch(2, 0) };
    add(&mut net, 2, spec.clone()).unwrap();
    add(&mut net, 0, through(2, spec.clone())).unwrap();
    let kept = net.publish(2, None, b"both schedules agree on this slot");
    let missed = net.publish(3, Some(kept), b"by the new leader");
    net.run(1000);
    let child = fetch_stale_chain(&mut net, &[3, 4], Some(kept))[1];
    assert_eq!(net.nodes[1].protocol.tip(), Some(child));

    (0..2).for_each(|node| add(&mut net, node, spec.clone()).unwrap());
    let forks = net.nodes[1].protocol.forks().map(|(info, connected)| (info.block, connected));
    assert_eq!(Vec::from_iter(forks), [(kept, true), (child, false)]);
    net.run(2000);
    assert_eq!(net.nodes[1].protocol.tip(), Some(missed));
}

#[test]
fn nothing_slips_past_a_late_epoch_while_the_disk_is_stalled_or_failing() {
    let mut net = Net::until(1, 3);
    net.run_to_slot(20);
    net.nodes[1].stalled = Some(Vec::new());
    fetch_stale_chain(&mut net, &[19], None);
    assert!(net.nodes[1].stalled.iter().flatten().any(|it| matches!(it, Write::Block(..))));
    send_stale_proof(&mut net, 21);
    add(&mut net, 1, epoch(2, 2)).unwrap();
    send_stale_proof(&mut net, 22);
    send_stale_block(&mut net, 20, None);
    net.unstall(1);
    assert!(holds_nothing(&mut net));
    assert_eq!(net.nodes[1].disk.recovered().proofs, [(Slot(21), key(0).public())]);
    let is_claim = |event: &Event| matches!(event, Event::Complete { .. } | Event::Equivocation(_));
    assert_eq!(net.nodes[1].when(is_claim), None);

    net.restart(1, Disk::default());
    net.nodes[1].disk.full = true;
    add(&mut net, 1, epoch(2, 2)).unwrap();
    net.nodes[1].disk.full = false;
    send_stale_block(&mut net, 20, None);
    assert!(holds_nothing(&mut net));
    net.run(600);
    assert!(net.nodes[1].saw(&Event::EpochAdded(Slot(2))), "the write is tried again");
}

#[test]
fn a_former_leader_signs_nothing_while_its_epoch_is_late() {
    let mut net = Net::until(1, 3);
    net.run_to_slot(5);
    let begun = net.with(0, |protocol, now| protocol.begin_block(now, Slot(5), None));
    assert_eq!(begun, Err(PublishError::NoEpoch(Slot(5))));
    add(&mut net, 0, epoch(2, 2)).unwrap();
    assert!(net.with(0, |protocol, now| protocol.finish_block(now, Slot(5))).is_err());
    net.run(500);
    assert_eq!(net.nodes[0].count(Counter::SignedSets), 0);
}

#[test]
fn nothing_is_accepted_beyond_an_epochs_last_slot_until_the_next_is_given() {
    let mut net = Net::new(ValidatorFile { last_slot: Some(Slot(1)), ..file(vec![1; 3]) });
    let last = net.publish(1, None, b"in the last slot");
    net.run_to_slot(2);
    let begun = net.with(0, |protocol, now| protocol.begin_block(now, Slot(2), Some(last)));
    assert_eq!(begun, Err(PublishError::NoEpoch(Slot(2))));
    send_stale_block(&mut net, 2, Some(last));
    send_stale_proof(&mut net, 3);
    assert_eq!(net.nodes[1].count(Counter::PacketNoEpoch), 1);
    assert_eq!(net.nodes[1].when(|it| matches!(it, Event::Equivocation(_))), None);

    [0, 2].into_iter().for_each(|node| add(&mut net, node, epoch(2, 2)).unwrap());
    let next = net.publish(3, Some(last), b"in the next epoch");
    net.run(8000);
    assert_eq!(net.nodes[1].protocol.tip(), Some(last));
    let backwards = EpochSpec { last_slot: Slot(1), ..epoch(2, 2) };
    assert_eq!(add(&mut net, 1, backwards), Err(BadCluster::EndsBeforeStart(Slot(1))));
    add(&mut net, 1, epoch(2, 2)).unwrap();
    net.run(3000);
    assert_eq!(net.nodes[1].protocol.tip(), Some(next));
}

#[test]
fn a_node_that_is_behind_can_be_given_past_epochs_whatever_former_leaders_send_it() {
    let mut net = Net::until(1, 3);
    (0..3).for_each(|node| add(&mut net, node, epoch(2, 2)).unwrap());
    let chain = net.chain(0..6, 100);
    net.run_to_slot(20);
    let stale = Net::of(1).shred(20, None, b"by the old schedule")[0].shred(0).into();
    net.restart(1, Disk::default());
    net.inject(0, 1, Body::Shred(Route::Tree(RelayMapId::DEFAULT), stale));
    assert_eq!(net.nodes[1].protocol.forks().count(), 0);

    add(&mut net, 1, epoch(2, 2)).unwrap();
    net.set_root(1, chain[5]);
    net.run(1000);
    assert_eq!(net.nodes[1].protocol.root(), Some(chain[5]));
    assert_eq!(add(&mut net, 1, epoch(2, 2)), Ok(()), "giving it again is harmless");
}

#[test]
fn an_epoch_whose_write_failed_can_be_given_again_after_a_later_one() {
    let mut net = Net::until(1, 3);
    net.add_node();
    let mut earlier = through(3, epoch(2, 3));
    earlier.validators.push(validator(3, 1));
    net.nodes[1].disk.full = true;
    add(&mut net, 1, earlier.clone()).unwrap();
    net.nodes[1].disk.full = false;
    for node in 0..4 {
        add(&mut net, node, epoch(4, 2)).unwrap();
        add(&mut net, node, earlier.clone()).unwrap();
    }
    let chain = net.chain(0..6, 100);
    net.run(300);
    assert_eq!(net.nodes[1].protocol.tip(), Some(chain[5]));
    let leaders = [1, 3, 5].map(|slot| net.nodes[1].protocol.cluster().leader(Slot(slot)).get());
    assert_eq!(leaders, [0, 3, 2]);
}

#[test]
fn a_former_leader_cannot_finish_after_a_late_epoch_a_block_that_it_began_before() {
    let mut net = Net::until(1, 3);
    net.run_to_slot(20);
    let sets = Net::of(1).shred(20, None, &bytes(50_000, 1));
    let route = Route::Tree(RelayMapId::DEFAULT);
    let mut shreds = sets[0].shreds().map(|shred| Body::Shred(route, shred.into()));
    net.nodes[1].linked = false;
    net.inject(0, 1, shreds.next().unwrap());
    assert_eq!(net.nodes[1].count(Counter::PacketNoEpoch), 1);
    add(&mut net, 1, epoch(2, 2)).unwrap();
    shreds.for_each(|shred| net.inject(0, 1, shred));
    assert!(holds_nothing(&mut net));
}

fn is_ready(net: &Net, node: usize) -> bool {
    net.nodes[node].protocol.readiness(net.now).is_ok()
}

#[test]
fn a_node_is_not_ready_while_no_epoch_governs_the_running_slot() {
    let mut net = Net::new(ValidatorFile { last_slot: Some(Slot(4)), ..file(vec![1; 3]) });
    net.run_to_slot(4);
    assert!(is_ready(&net, 1));
    net.run(900);
    assert!(!is_ready(&net, 1));
    net.restart(0, Disk::default());
    net.say_nothing_is_final(0..1);
    net.run_to_slot(20);
    assert!(!net.nodes[0].saw(&Event::Ready));
    assert!((0..3).all(|node| net.nodes[node].saw(&Event::NotReady(NotReady::NoEpoch))));

    (0..3).for_each(|node| add(&mut net, node, epoch(5, 0)).unwrap());
    let block = net.publish(21, None, b"the chain goes on");
    net.run(300);
    assert!((0..3).all(|node| is_ready(&net, node) && net.nodes[node].completed(block).is_some()));
}

#[test]
fn a_node_that_has_lost_the_running_epoch_is_not_ready_until_it_is_given_again() {
    let mut net = Net::until(1, 3);
    (0..3).for_each(|node| add(&mut net, node, epoch(2, 2)).unwrap());
    net.run_to_slot(5);
    let mut disk = net.nodes[1].disk.clone();
    disk.lose_epochs();
    net.restart(1, disk);
    net.say_nothing_is_final(1..2);
    net.run(5000);
    assert!(!net.nodes[1].saw(&Event::Ready));
    add(&mut net, 1, epoch(2, 2)).unwrap();
    net.run(300);
    assert!(is_ready(&net, 1));
}

#[test]
fn a_node_whose_epoch_is_late_is_not_ready_until_it_has_the_true_chain() {
    for late_ms in [2000, 10_000] {
        let mut net = Net::until(1, 3);
        [0, 2].into_iter().for_each(|node| add(&mut net, node, epoch(2, 2)).unwrap());
        net.run_to_slot(3);
        send_stale_block(&mut net, 5, None);
        let missed = net.publish(4, None, b"by the new leader");
        net.run(late_ms);
        assert!(!net.is_current(1), "after {late_ms} ms");

        add(&mut net, 1, epoch(2, 2)).unwrap();
        net.set_root(1, missed);
        assert!(!is_ready(&net, 1));
        net.nodes[1].events.clear();
        net.run(2000);
        let connected = net.nodes[1].when(|event| *event == Event::Connected(missed));
        assert!(
            connected.is_some() && connected <= net.nodes[1].when(|event| *event == Event::Ready)
        );
    }
}

#[test]
fn a_slot_whose_only_block_is_voided_after_its_deadline_is_reported_missing_then() {
    let mut net = Net::until(1, 3);
    net.run_to_slot(5);
    let stale = fetch_stale_chain(&mut net, &[5], None)[0];
    net.run(10_000);
    assert!(!net.nodes[1].saw(&Event::Missing(Slot(5))));

    net.nodes[1].events.clear();
    add(&mut net, 1, epoch(2, 2)).unwrap();
    let events = net.nodes[1].events.iter().map(|(_, event)| event);
    let verdicts = events.filter(|event| matches!(event, Event::Voided(_) | Event::Missing(_)));
    // The empty slots of the epoch have waited for it.
    let empty = (2..net.cluster.clock().first_undue(net.now).0)
        .filter(|&it| it != 5)
        .map(|it| Event::Missing(Slot(it)));
    let expected = empty.chain([Event::Voided(stale), Event::Missing(Slot(5))]);
    assert_eq!(Vec::from_iter(verdicts.cloned()), Vec::from_iter(expected));
}

#[test]
fn a_former_leaders_proof_does_not_hide_a_later_one_against_the_true_leader() {
    let mut net = Net::until(4, 3);
    net.nodes[1].linked = false;
    net.run_to_slot(5);
    send_stale_proof(&mut net, 5);

    // The epoch waits for its turn behind another epoch.
    net.nodes[1].stalled = Some(Vec::new());
    add(&mut net, 1, epoch(1000, 0)).unwrap();
    [0, 1].into_iter().for_each(|node| add(&mut net, node, through(999, epoch(5, 2))).unwrap());
    for data in [b"a", b"b"] {
        let half = net.shred(5, None, data)[0].shred(0).into();
        net.inject(2, 1, Body::Shred(Route::Evidence, half));
    }
    (0..10).for_each(|_| net.apply_one_write(1));
    net.unstall(1);
    net.run(1000);
    let proof = net.nodes[1].disk.proofs[&(Slot(5), key(2).public())].clone();
    assert!(net.nodes[1].saw(&Event::Equivocation(proof)));
}

#[test]
fn an_epoch_drops_no_proof_and_no_loose_set_of_the_slots_before_it() {
    let mut net = Net::until(4, 3);
    net.run_to_slot(5);
    let unfinished = [4, 6].map(|slot| net.shred(slot, None, &bytes(200_000, slot)).remove(0));
    [3, 5].into_iter().for_each(|slot| send_stale_proof(&mut net, slot));
    for shred in unfinished.iter().flat_map(|set| set.shreds()) {
        net.inject(0, 1, Body::Shred(Route::LATER_WAVE, shred.into()));
    }
    add(&mut net, 1, epoch(5, 2)).unwrap();
    let disk = &net.nodes[1].disk;
    assert_eq!(unfinished.map(|set| disk.sets.contains_key(&set.header().id())), [true, false]);
    assert_eq!([3, 5].map(|slot| disk.proof(Slot(slot)).is_some()), [true; 2]);
}

#[test]
fn a_block_that_is_voided_while_it_is_mended_stays_gone_whenever_the_node_crashes() {
    for writes in 0..6 {
        let mut net = Net::until(1, 3);
        net.run_to_slot(5);
        let stale = fetch_stale_chain(&mut net, &[3], None)[0];
        net.nodes[1].stalled = Some(Vec::new());
        net.with(1, |it, now| it.handle_damage(now, stale));
        net.run(500);
        (0..3).for_each(|node| add(&mut net, node, epoch(2, 2)).unwrap());
        (0..writes).for_each(|_| net.apply_one_write(1));
        let node = &net.nodes[1];
        assert!(!node.disk.holds(stale) || node.protocol.voided_blocks(stale.slot) == [stale]);

        net.restart(1, net.nodes[1].disk.clone());
        add(&mut net, 1, epoch(2, 2)).unwrap();
        let root = net.publish(20, None, b"by the new leader");
        net.set_root(1, root);
        net.run(3000);
        assert!(net.nodes[1].disk.blocks.keys().eq([&root]), "after {writes} writes");
    }
}
