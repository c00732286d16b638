//! A proof is never withdrawn, and its signer is called the slot's leader only once that is certain.

use std::ops::RangeInclusive;
use std::sync::Arc;

use kestrel_protocol::{
    Body, Cluster, EpochSpec, Event, HeldProof, KEPT_EPOCHS, Route, ScheduleKind, ValidatorFile,
};
use kestrel_shred::{BlockRef, Shredder, Slot};

use crate::consensus_slots::{launch, open_at, publish};
use crate::net::*;

/// The node that lacks epochs.
const WATCHED: usize = 3;

/// The validator file has node 0 lead until slot 4. The slot that is signed twice is node 1's.
const FORMER: usize = 0;
const LEADER: usize = 1;
const SLOT: u64 = 7;

fn led_by(leader: usize) -> ValidatorFile {
    ValidatorFile { leaders: vec![key(leader).public()], ..file([1; 4]) }
}

fn epoch(slots: RangeInclusive<u64>, leader: usize) -> EpochSpec {
    let validators = (0..4).map(|node| validator(node, 1)).collect();
    let spec = EpochSpec::new(Slot(*slots.start())..=Slot(*slots.end()), validators);
    EpochSpec { leaders: vec![key(leader).public()], ..spec }
}

fn add(net: &mut Net, node: usize, spec: EpochSpec) {
    net.with(node, |protocol, now| protocol.add_epoch(now, spec)).unwrap();
}

fn send_proof(net: &mut Net, to: usize, signer: usize) {
    let (id, rule) = (net.cluster.id(), net.cluster.settings().coding);
    for data in [b"a", b"b"] {
        let set = Shredder::new(id, key(signer), rule, Slot(SLOT), None).next_set(data);
        net.inject(LEADER, to, Body::Shred(Route::Evidence, set.shred(0).into()));
    }
    net.run(100);
}

/// The signer of each proof that the watched node would list, and whether it is confirmed.
fn listed(net: &Net) -> Vec<(usize, bool)> {
    let (node, mut disk) = (&net.nodes[WATCHED], net.nodes[WATCHED].disk.clone());
    let held = (0..10).filter_map(|signer| {
        let proof = node.disk.proofs.get(&(Slot(SLOT), key(signer).public()))?.clone();
        Some((signer, HeldProof::new(proof, node.protocol.cluster(), &mut disk).leader_confirmed))
    });
    held.collect()
}

/// The same for what its present process has told, in order.
fn told(net: &Net) -> Vec<(usize, bool)> {
    let proofs = net.nodes[WATCHED].events.iter().filter_map(|(_, event)| match event {
        Event::Equivocation(proof) => Some((proof.signer(), true)),
        Event::UnconfirmedProof(proof) => Some((proof.signer(), false)),
        _ => None,
    });
    proofs
        .map(|(signer, it)| ((0..).find(|&node| key(node).public() == signer).unwrap(), it))
        .collect()
}

/// The watched node lacks the slot's epoch, and has a proof against each key. No peer sends it any other.
fn with_both_proofs() -> Net {
    let mut net = Net::new(ending(4, led_by(FORMER)));
    (0..WATCHED).for_each(|node| add(&mut net, node, epoch(5..=9, LEADER)));
    net.run_to_slot(SLOT - 1);
    net.meddler =
        Box::new(|_, _, body| (!matches!(body, Body::Shred(Route::Evidence, _))).then_some(body));
    [FORMER, LEADER].into_iter().for_each(|signer| send_proof(&mut net, WATCHED, signer));
    assert_eq!((told(&net), listed(&net)), (NEITHER.into(), NEITHER.into()));
    net
}

const NEITHER: [(usize, bool); 2] = [(FORMER, false), (LEADER, false)];
const ONLY_THE_LEADER: [(usize, bool); 2] = [(FORMER, false), (LEADER, true)];
const CONFIRMED_LATER: [(usize, bool); 3] = [(FORMER, false), (LEADER, false), (LEADER, true)];

/// Gives every node so many epochs, newest first, that rooting the returned block makes it forget the slot's.
fn much_later_block(net: &mut Net) -> BlockRef {
    let last = 12 + KEPT_EPOCHS as u64;
    for slot in (10..=last).rev() {
        let end = if slot == last { FAR } else { slot };
        (0..4).for_each(|node| add(net, node, epoch(slot..=end, LEADER)));
    }
    let block = net.publish(last, None, b"skips the slot");
    net.run(300);
    block
}

#[test]
fn a_late_epoch_confirms_the_proof_against_its_leader_once_and_removes_neither() {
    for epochs in [
        [epoch(5..=9, LEADER), epoch(10..=FAR, FORMER)],
        [epoch(5..=6, LEADER), epoch(5..=9, LEADER)],
    ] {
        for order in [[0, 1], [1, 0]] {
            let mut net = with_both_proofs();
            order.into_iter().for_each(|at| add(&mut net, WATCHED, epochs[at].clone()));
            net.run(3000);
            assert_eq!(
                (told(&net), listed(&net)),
                (CONFIRMED_LATER.into(), ONLY_THE_LEADER.into())
            );
            net.restart(WATCHED, net.nodes[WATCHED].disk.clone());
            net.run(3000);
            assert_eq!((told(&net), listed(&net)), (vec![], ONLY_THE_LEADER.into()));
        }
    }
}

// Bugs 95 and 293.
#[test]
fn a_rooted_block_confirms_the_proof_against_its_signer_even_if_it_is_filled_in() {
    for (is_filled_in, is_chain_unreadable) in [(false, false), (true, false), (true, true)] {
        let mut net = with_both_proofs();
        let block = net.publish(SLOT, None, b"a");
        let root = net.publish(9, Some(block), b"later");
        net.run(300);
        (0..WATCHED).for_each(|node| net.set_root(node, root));
        net.nodes[WATCHED].disk.is_chain_unreadable = is_chain_unreadable;
        if is_filled_in {
            net.with(WATCHED, |it, now| it.start_from(now, root)).unwrap();
            net.run(3000);
            assert_eq!((told(&net), listed(&net)), (NEITHER.into(), NEITHER.into()));
            net.with(WATCHED, |it, now| it.fill_from(now, Slot(0)));
        } else {
            net.set_root(WATCHED, root);
        }
        net.run(10_000);
        net.nodes[WATCHED].disk.is_chain_unreadable = false;
        net.run(3000);
        assert_eq!((told(&net), listed(&net)), (CONFIRMED_LATER.into(), ONLY_THE_LEADER.into()));
    }
}

// Bug 290.
#[test]
fn no_former_leader_is_confirmed_however_long_the_client_pauses_between_late_epochs() {
    for pause in [200, 50_000, 70_000] {
        let mut net = with_both_proofs();
        let root = much_later_block(&mut net);
        net.set_root(WATCHED, root);
        net.run(pause);
        add(&mut net, WATCHED, epoch(5..=9, LEADER));
        net.run(70_000);
        assert!(net.nodes[WATCHED].protocol.cluster().kept_from() > Slot(SLOT));
        assert!(!told(&net).contains(&(FORMER, true)) && listed(&net)[0] == (FORMER, false));
    }
}

// Bugs 149, 153 and 210.
#[test]
fn no_crash_and_no_older_copy_of_the_proofs_changes_who_is_confirmed_once_the_epoch_is_forgotten() {
    for writes in 0..8 {
        let mut net = with_both_proofs();
        let older = net.nodes[WATCHED].disk.proofs.clone();
        add(&mut net, WATCHED, epoch(5..=9, LEADER));
        let root = much_later_block(&mut net);
        net.nodes[WATCHED].stalled = Some(Vec::new());
        net.set_root(WATCHED, root);
        (0..writes).for_each(|_| net.apply_one_write(WATCHED));
        let mut copy = net.nodes[WATCHED].disk.clone();
        copy.proofs = older;
        net.restart(WATCHED, copy);
        net.set_root(WATCHED, root);
        net.run(10_000);
        assert!(net.nodes[WATCHED].protocol.cluster().kept_from() > Slot(SLOT));
        assert_eq!(
            (told(&net), listed(&net)),
            (vec![], ONLY_THE_LEADER.into()),
            "after {writes} writes"
        );
    }
}

#[test]
fn a_proof_that_an_unsaved_epoch_has_confirmed_stays_so_through_every_crash_once_it_is_told() {
    for writes in 0..12 {
        let mut net = Net::new(ending(4, led_by(FORMER)));
        net.run_to_slot(SLOT);
        net.meddler = Box::new(|_, _, _| None);
        net.nodes[WATCHED].stalled = Some(Vec::new());
        // The slot's epoch waits behind the others, which are written one at a time.
        (100..103).for_each(|slot| add(&mut net, WATCHED, epoch(slot..=slot, 2)));
        add(&mut net, WATCHED, epoch(5..=9, LEADER));
        send_proof(&mut net, WATCHED, LEADER);
        (0..writes).for_each(|_| net.apply_one_write(WATCHED));
        let was_told = told(&net) == [(LEADER, true)];
        assert!(was_told || writes < 11, "the proof is never told");
        net.restart(WATCHED, net.nodes[WATCHED].disk.clone());
        net.run(100);
        assert!(!was_told || listed(&net) == [(LEADER, true)], "lost after {writes} writes");
        add(&mut net, WATCHED, epoch(5..=9, LEADER));
        net.run(5000);
        assert!(!was_told || told(&net).is_empty(), "told twice after {writes} writes");
    }
}

// Bug 145.
#[test]
fn a_true_proof_outlives_a_mistyped_validator_file() {
    let mut net = Net::new(led_by(LEADER));
    net.run_to_slot(9);
    net.meddler = Box::new(|_, _, _| None);
    send_proof(&mut net, WATCHED, LEADER);
    for leader in [FORMER, FORMER, LEADER] {
        net.cluster = Arc::new(Cluster::new(led_by(leader)).unwrap());
        net.restart(WATCHED, net.nodes[WATCHED].disk.clone());
        net.run(3000);
        assert_eq!(listed(&net), [(LEADER, leader == LEADER)]);
    }
}

/// The watched node has joined at slot 21 with only that slot's epoch, in which the leader has this `stake`,
/// and has filled in a chain that skips slots 1 to 20. Two peers then get the proof against the leader.
fn a_joiner_without_the_epoch(schedule: ScheduleKind, is_listed: bool, stake: u64) -> Net {
    let leaders = |leader| Vec::from_iter(is_listed.then(|| key(leader).public()));
    let mut net = launch(ending(
        4,
        ValidatorFile { schedule, leaders: leaders(FORMER), ..file([1, 0, 1, 1]) },
    ));
    let past = EpochSpec { leaders: leaders(LEADER), ..epoch(5..=19, LEADER) };
    let mut present = EpochSpec { leaders: leaders(FORMER), ..epoch(20..=FAR, FORMER) };
    present.validators[LEADER].stake = stake;
    (0..4).for_each(|node| {
        [&past, &present].into_iter().for_each(|it| add(&mut net, node, it.clone()))
    });
    let mut parent = None;
    for slot in [0, 21] {
        match schedule.is_clock() {
            true => net.run_to_slot(slot),
            false => (0..4).for_each(|node| open_at(&mut net, node, slot, FORMER)),
        }
        parent = Some(publish(&mut net, FORMER, slot, parent, 100));
        net.run(300);
    }
    (0..4).for_each(|node| net.set_root(node, parent.unwrap()));
    net.restart(WATCHED, Disk::default());
    add(&mut net, WATCHED, present);
    net.with(WATCHED, |it, now| it.start_from(now, parent.unwrap())).unwrap();
    net.with(WATCHED, |it, now| it.fill_from(now, Slot(0)));
    net.run(10_000);
    assert_eq!(net.nodes[WATCHED].disk.chain().len(), 2);
    for node in [0, 2] {
        if !schedule.is_clock() {
            open_at(&mut net, node, SLOT, LEADER);
        }
        send_proof(&mut net, node, LEADER);
    }
    net.run(10_000);
    net
}

// Bug 241.
#[test]
fn a_joiner_gets_and_keeps_the_proof_of_a_skipped_slot_whose_epoch_it_lacks() {
    let consensus = [true, false].map(|is_listed| (ScheduleKind::Consensus, is_listed));
    for (schedule, is_listed) in consensus.into_iter().chain([(ScheduleKind::Clock, true)]) {
        let mut net = a_joiner_without_the_epoch(schedule, is_listed, 1);
        // No epoch gives this key any stake.
        send_proof(&mut net, WATCHED, 9);
        assert_eq!(told(&net), [(LEADER, false)]);
        net.meddler = Box::new(|_, _, _| None);
        add(&mut net, WATCHED, epoch(5..=6, FORMER));
        net.restart(WATCHED, net.nodes[WATCHED].disk.clone());
        net.run(1000);
        assert_eq!(listed(&net), [(LEADER, false)]);
    }
}

// Bug 80.
#[test]
fn a_node_that_knows_neither_the_slot_nor_the_signer_confirms_the_proof_only_once_it_has_the_epoch()
{
    let mut net = a_joiner_without_the_epoch(ScheduleKind::Clock, true, 0);
    assert_eq!(listed(&net), [(LEADER, false)]);
    add(&mut net, WATCHED, epoch(5..=19, LEADER));
    send_proof(&mut net, WATCHED, FORMER);
    net.run(10_000);
    assert_eq!(told(&net), [(LEADER, false), (LEADER, true)]);
}
