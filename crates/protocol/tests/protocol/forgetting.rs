//! Forgetting old epochs, and giving the indices of the validators that have left to others (D9).

use std::collections::VecDeque;
use std::ops::Range;

use kestrel_protocol::{
    Body, Counter, EpochSpec, KEPT_EPOCHS, Message, Nonce, Recovered, RelayMapId, Request, Route,
    ScheduleKind, Uncached, ValidatorFile, ValidatorIndex,
};
use kestrel_shred::{BlockRef, Shredder, Slot};

use crate::consensus_slots::{launch, open_at, publish};
use crate::net::*;
use crate::replays::timely_nonce;

/// Long enough for a validator that has left to be heard no more, and for its index to rest.
const LONG_AFTER_LEAVING_MS: u64 = 70_000;
const ROOT: u64 = 100;
const KEPT_FROM: Slot = Slot(ROOT - KEPT_EPOCHS as u64);

fn epoch(first: u64, members: &[usize]) -> EpochSpec {
    let validators = members.iter().map(|&node| validator(node, 1 + first)).collect();
    EpochSpec::new(Slot(first)..=Slot(first), validators)
}

fn add(net: &mut Net, node: usize, spec: EpochSpec) {
    net.with(node, |protocol, now| protocol.add_epoch(now, spec)).unwrap();
}

/// Four validators, of which node 3 leads every slot of the first epoch and is in no other.
fn four_validators() -> Net {
    let leaders = vec![key(3).public()];
    launch(ending(
        0,
        ValidatorFile { schedule: ScheduleKind::Consensus, leaders, ..file(vec![1; 4]) },
    ))
}

/// Has nodes 0 to 2 begin an epoch in each of `slots`, and root a block of node 1 in it.
fn grow(net: &mut Net, slots: Range<u64>) -> Vec<BlockRef> {
    let mut chain = Vec::new();
    for slot in slots {
        for node in 0..3 {
            add(net, node, epoch(slot, &[0, 1, 2]));
            open_at(net, node, slot, 1);
        }
        let block = publish(net, 1, slot, net.nodes[1].protocol.root(), 100);
        net.run(100);
        (0..3).for_each(|node| net.set_root(node, block));
        chain.push(block);
    }
    net.run(1000);
    chain
}

/// Shows node 0 a proof that `signer` signed two versions of `slot`.
fn show_proof(net: &mut Net, signer: usize, slot: u64) {
    let rule = net.cluster.settings().coding;
    for data in [b"a", b"b"] {
        let shredder = Shredder::new(net.cluster.id(), key(signer), rule, Slot(slot), None);
        let half = shredder.sets(data).next().unwrap().shred(0).into();
        net.inject(2, 0, Body::Shred(Route::Evidence, half));
    }
}

fn first_slots(net: &Net, node: usize) -> Vec<u64> {
    net.nodes[node].protocol.cluster().epochs().iter().map(|it| it.spec().first_slot.0).collect()
}

fn index_at_node_0(net: &Net, node: usize) -> Option<ValidatorIndex> {
    net.nodes[0].protocol.cluster().index_of(&key(node).public())
}

#[test]
fn a_node_keeps_its_roots_epoch_the_later_ones_and_64_before_in_memory_and_on_disk() {
    let mut net = four_validators();
    add(&mut net, 0, epoch(ROOT + 1, &[0]));
    grow(&mut net, 1..ROOT + 1);
    let kept = Vec::from_iter(KEPT_FROM.0..=ROOT + 1);
    assert_eq!(first_slots(&net, 0), kept);
    assert_eq!(net.nodes[0].disk.recovered().epochs.len(), kept.len());
    net.restart(0, net.nodes[0].disk.clone());
    assert_eq!(first_slots(&net, 0), kept);
    assert_eq!(net.nodes[0].protocol.cluster().signer(Slot(0)), None);
}

#[test]
fn epochs_are_kept_until_the_root_is_durable_and_their_slots_are_no_longer_live() {
    let mut net = four_validators();
    for slot in 1..=ROOT {
        (0..3).for_each(|node| add(&mut net, node, epoch(slot, &[0, 1, 2])));
        (0..3).for_each(|node| open_at(&mut net, node, slot, 1));
    }
    let root = publish(&mut net, 1, ROOT, None, 100);
    net.run(100);
    net.nodes[2].stalled = Some(Vec::new());
    [0, 2].into_iter().for_each(|node| net.set_root(node, root));
    net.run(3000);
    assert_eq!(first_slots(&net, 0)[0], 1);
    net.run(2000);
    assert_eq!([0, 2].map(|node| first_slots(&net, node)[0]), [KEPT_FROM.0, 0]);
}

#[test]
fn an_engine_that_replays_from_genesis_succeeds_and_changes_nothing() {
    let mut net = four_validators();
    let chain = grow(&mut net, 1..ROOT + 1);
    net.restart(0, net.nodes[0].disk.clone());
    let (before, stored) = (first_slots(&net, 0), net.nodes[0].disk.recovered());
    for block in chain {
        add(&mut net, 0, epoch(block.slot.0, &[0, 1, 2]));
        open_at(&mut net, 0, block.slot.0, 1);
        net.set_root(0, block);
    }
    add(&mut net, 0, epoch(7, &[9]));
    assert_eq!((first_slots(&net, 0), net.nodes[0].disk.recovered()), (before, stored));
    assert_eq!(index_at_node_0(&net, 9), None);
}

#[test]
fn proofs_of_forgotten_slots_are_kept_and_served_and_accuse_only_the_signers_of_rooted_blocks() {
    let mut net = four_validators();
    grow(&mut net, 1..4);
    show_proof(&mut net, 1, 2);
    grow(&mut net, 4..ROOT + 1);
    [(2, 3), (1, 3), (2, 4), (3, 0)]
        .into_iter()
        .for_each(|(signer, slot)| show_proof(&mut net, signer, slot));
    // The first epoch, under which the proof would be void, must not come back even if damage has
    // taken the store's note of what was forgotten.
    let disk = net.nodes[0].disk.clone();
    let recovered = Recovered { epochs_kept_from: Slot(0), ..disk.recovered() };
    net.nodes[0] = net.boot_from(0, recovered, disk);
    net.run(100);
    assert_eq!(
        net.nodes[0].disk.recovered().proofs,
        [2, 3].map(|slot| (Slot(slot), key(1).public()))
    );

    net.nodes[1].linked = false;
    net.restart(2, Disk::default());
    add(&mut net, 2, epoch(2, &[0, 1, 2]));
    open_at(&mut net, 2, 2, 1);
    net.run(10_000);
    assert!(net.nodes[2].disk.proof(Slot(2)).is_some());
}

#[test]
fn blocks_of_forgotten_slots_are_served_and_filled_in() {
    let mut net = four_validators();
    let chain = grow(&mut net, 1..ROOT + 1);
    net.restart(2, Disk::default());
    (10..=ROOT).for_each(|slot| add(&mut net, 2, epoch(slot, &[0, 1, 2])));
    net.with(2, |protocol, now| protocol.start_from(now, *chain.last().unwrap())).unwrap();
    net.run(3000);
    assert_eq!(net.nodes[2].protocol.cluster().kept_from(), KEPT_FROM);
    net.with(2, |protocol, now| protocol.fill_from(now, Slot(0)));
    net.run(30_000);
    assert!(chain.iter().all(|block| net.nodes[2].disk.blocks.contains_key(block)));
}

#[test]
fn a_lost_epoch_is_not_asked_for_again_once_it_would_have_been_forgotten() {
    let mut net = four_validators();
    grow(&mut net, 1..4);
    net.nodes[0].disk.lose_epochs();
    net.restart(0, net.nodes[0].disk.clone());
    assert_eq!(net.nodes[0].protocol.cluster().lost_epochs().count(), 3);
    grow(&mut net, 4..ROOT + 1);
    assert_eq!(net.nodes[0].protocol.cluster().lost_epochs().count(), 0);
    assert_eq!(net.nodes[0].disk.recovered().lost_epochs, []);
}

#[test]
fn a_validator_that_has_left_is_heard_for_a_minute_and_then_its_index_goes_to_a_newcomer() {
    let mut net = four_validators();
    let chain = grow(&mut net, 1..ROOT + 1);
    assert_eq!(index_at_node_0(&net, 3), Some(ValidatorIndex(3)));
    assert_eq!(net.nodes[0].count(Counter::PacketUnauthenticated), 0);
    net.run(LONG_AFTER_LEAVING_MS);
    assert_eq!(index_at_node_0(&net, 3), None);

    net.add_node();
    for node in [0, 1, 2, 4] {
        add(&mut net, node, epoch(ROOT + 1, &[0, 1, 2, 4]));
        open_at(&mut net, node, ROOT + 1, 0);
    }
    assert_eq!(index_at_node_0(&net, 4), Some(ValidatorIndex(3)));
    let block = publish(&mut net, 0, ROOT + 1, chain.last().copied(), 100_000);
    net.run(500);
    assert_eq!(net.nodes[4].completed(block), Some(false));
    let refused = net.nodes[0].count(Counter::PacketUnauthenticated);
    net.inject(3, 0, Message::Nothing(Nonce::at(net.now)).encode());
    assert_eq!(net.nodes[0].count(Counter::PacketUnauthenticated), refused + 1);
}

#[test]
fn an_index_is_not_reused_while_the_store_has_a_query_for_it() {
    let mut net = four_validators();
    let chain = grow(&mut net, 1..ROOT + 1);
    net.nodes[0].unanswered = Some(VecDeque::new());
    let (nonce, request) = (timely_nonce(&mut net, 3, 0), Request::Tail(chain[0].slot));
    net.inject(3, 0, Message::Request(nonce, request).encode());
    net.run(LONG_AFTER_LEAVING_MS);
    add(&mut net, 0, epoch(ROOT + 1, &[0, 1, 2, 4]));
    assert_eq!(index_at_node_0(&net, 4), Some(ValidatorIndex(4)));

    for query in net.nodes[0].unanswered.take().unwrap() {
        let answer = query.answer(&mut net.nodes[0].disk, &Uncached);
        net.with(0, |protocol, now| protocol.handle_answer(now, answer));
    }
    net.run(1000);
    add(&mut net, 0, epoch(ROOT + 2, &[0, 1, 2, 5]));
    assert_eq!(index_at_node_0(&net, 5), Some(ValidatorIndex(3)));
}

#[test]
fn the_next_holder_of_an_index_inherits_neither_waiting_packets_nor_a_confirmed_address() {
    let mut net = four_validators();
    grow(&mut net, 1..ROOT + 1);
    let (slot, rule) = (Slot(ROOT + 1), net.cluster.settings().coding);
    let root = net.nodes[0].protocol.root();
    let sets = Vec::from_iter(Shredder::new(net.cluster.id(), key(1), rule, slot, root).sets(b"x"));
    net.inject(3, 0, Body::Shred(Route::Tree(RelayMapId::DEFAULT), sets[0].shred(0).into()));
    net.run(LONG_AFTER_LEAVING_MS);

    // The newcomer lists the address of the validator that has left, and never answers there.
    let mut spec = epoch(slot.0, &[0, 1, 2, 4]);
    spec.validators[3].address = validator(3, 1).address;
    add(&mut net, 0, spec.clone());
    assert_eq!(index_at_node_0(&net, 4), Some(ValidatorIndex(3)));
    net.nodes[3].linked = false;
    open_at(&mut net, 0, slot.0, 1);
    assert_eq!(net.nodes[0].completed(id_of(&sets)), None);
    add(&mut net, 0, EpochSpec { first_slot: slot.next(), last_slot: slot.next(), ..spec });
    open_at(&mut net, 0, slot.0 + 1, 0);
    publish(&mut net, 0, slot.0 + 1, root, 4_000_000);
    net.run(60_000);
    assert!(net.nodes[0].count(Counter::WithheldFromSilentAddresses) > 0);
}

/// How many epochs of `len` slots a node keeps in the end, if they come ten slots at a time and newest first,
/// and each such batch cuts short one that has a proof in its last slot.
fn epochs_kept_of_batches(slots: u64, len: usize) -> usize {
    let leaders = || vec![key(1).public()];
    let epoch = |first| EpochSpec {
        leaders: leaders(),
        ..through(first + len as u64 - 1, epoch(first, &[0, 1, 2]))
    };
    let mut net = Net::new(ending(0, ValidatorFile { leaders: leaders(), ..file(vec![1; 3]) }));
    let mut root = None;
    for first in (1..slots).step_by(10) {
        net.run_to_slot(first - 1);
        show_proof(&mut net, 1, first - 1);
        for slot in Vec::from_iter((first..first + 10).step_by(len)).into_iter().rev() {
            (0..3).for_each(|node| add(&mut net, node, epoch(slot)));
        }
        root = Some(net.publish(first + 5, root, b"a block"));
        net.run(200);
        (0..3).for_each(|node| net.set_root(node, root.unwrap()));
    }
    assert_eq!(net.nodes[0].disk.recovered().proofs.len() as u64, slots / 10);
    first_slots(&net, 0).len()
}

#[test]
fn proofs_do_not_make_epochs_pile_up_that_come_in_batches_and_newest_first() {
    for (slots, len) in [(300, 1), (600, 2)] {
        let kept = epochs_kept_of_batches(slots, len);
        assert!(kept < KEPT_EPOCHS + 30, "{kept} epochs of {len} slots");
    }
}
