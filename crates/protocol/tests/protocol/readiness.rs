//! When a node says that it is ready or current, and when it says that a block does not exist.

use std::ops::Range;

use kestrel_protocol::{Body, Event, Message, NotCurrent, NotReady, ValidatorFile, Write};
use kestrel_shred::{BlockId, BlockRef, Slot};

use crate::fitness::ONE_LAPSE;
use crate::net::{Disk, Net, file, key};
use crate::traffic::{message, shred_in};

fn can_deny(net: &Net, node: usize, slot: u64, id: Option<BlockId>) -> bool {
    net.nodes[node].protocol.can_deny(net.now, Slot(slot), id)
}

/// The changes of readiness that `node` has told of.
fn changes(net: &Net, node: usize) -> Vec<Result<(), NotReady>> {
    let change = |(_, event): &(_, Event)| match *event {
        Event::Ready => Some(Ok(())),
        Event::NotReady(why) => Some(Err(why)),
        _ => None,
    };
    net.nodes[node].events.iter().filter_map(change).collect()
}

fn link(net: &mut Net, nodes: Range<usize>, linked: bool) {
    nodes.for_each(|node| net.nodes[node].linked = linked);
}

fn restart(net: &mut Net, nodes: Range<usize>) {
    nodes.for_each(|node| net.restart(node, net.nodes[node].disk.clone()));
}

fn wipe(net: &mut Net, nodes: Range<usize>) {
    nodes.for_each(|node| net.restart(node, Disk::default()));
}

/// Has the `liars` say that their tip is `tip`.
fn lie(net: &mut Net, liars: Range<usize>, tip: Option<BlockRef>) {
    net.meddler = Box::new(move |from, _, body: Body| match message(&body) {
        Some(Message::Tip(nonce, .., digests)) if liars.contains(&from) => {
            Some(Message::Tip(nonce, tip, digests).encode())
        }
        _ => Some(body),
    });
}

fn assert_became_ready_only_with(net: &Net, node: usize, tip: BlockRef) {
    let events = &net.nodes[node].events;
    let place = |wanted: Event| events.iter().position(|(_, event)| *event == wanted);
    let connected = place(Event::Connected(tip)).expect("it has fetched the tip");
    assert!(place(Event::Ready) > Some(connected), "node {node}: {:?}", changes(net, node));
}

#[test]
fn a_paused_node_is_not_current_until_it_has_fetched_what_it_missed() {
    let mut net = Net::of(5).naming_roots();
    let mut chain = net.chain(0..1, 1000);
    net.run_to_slot(1);
    assert!(net.is_current(1));
    net.nodes[1].paused = true;
    net.extend_chain(&mut chain, 2..15);
    net.run(300);
    net.nodes[1].events.clear();
    net.nodes[1].paused = false;

    // This is asked before the node has had a tick.
    assert_eq!(net.currency(1), Err(NotCurrent::OldRoot));
    net.set_root(1, chain[13]);
    assert!(!can_deny(&net, 1, chain[11].slot.0, Some(chain[11].id)));
    net.grow_for(chain[13], 2000);
    assert_became_ready_only_with(&net, 1, chain[13]);
    let when = |wanted| net.nodes[1].when(|event| *event == wanted);
    assert!(net.is_current(1) && when(Event::Current) >= when(Event::Connected(chain[13])));
}

#[test]
fn a_node_whose_peers_have_gone_says_so_once_and_is_current_when_they_return() {
    for count in [2, 7, 60] {
        let mut net = Net::of(count).naming_roots();
        let root = net.publish(9, None, b"final");
        net.run_to_slot(10);
        link(&mut net, 1..count, false);
        net.run(7000);
        assert_eq!(net.currency(0), Err(NotCurrent::OldRoot));
        net.run(20_000);
        link(&mut net, 1..count, true);
        net.grow_for(root, 2000);
        assert_eq!(net.currency_changes(0), ONE_LAPSE);
        assert_eq!(changes(&net, 0), [Ok(())]);
    }
}

#[test]
fn the_smaller_side_of_a_partition_stops_being_current() {
    let mut net =
        Net::new(ValidatorFile { leaders: vec![key(3).public()], ..file([1; 7]) }).naming_roots();
    let root = net.publish(4, None, b"final");
    net.run_to_slot(5);
    net.meddler = Box::new(|from, to, body| ((from < 3) == (to < 3)).then_some(body));
    net.grow_for(root, 12_000);
    (0..3).for_each(|node| assert_eq!(net.currency(node), Err(NotCurrent::OldRoot)));
    (3..7).for_each(|node| assert_eq!(net.currency_changes(node), [Ok(())]));
}

#[test]
fn a_node_that_falls_behind_says_so_until_it_has_caught_up() {
    let mut net = Net::of(5).naming_roots();
    let mut chain = net.chain(0..1, 1000);
    net.run_to_slot(1);
    net.nodes[1].disk.full = true;
    net.extend_chain(&mut chain, 1..21);
    assert_eq!(net.currency(1), Err(NotCurrent::OldRoot));
    net.nodes[1].disk.full = false;
    net.run(4000);
    assert_eq!(net.currency_changes(1), ONE_LAPSE);
}

/// Three of four have the block, which is enough to make it final, and then one of them loses it.
#[test]
fn a_peer_that_is_catching_up_does_not_keep_a_node_current_that_has_fallen_behind() {
    let mut net = Net::of(4).naming_roots();
    let chain = net.chain(0..3, 1000);
    net.nodes[1].disk.full = true;
    let missed = net.publish(3, Some(chain[2]), b"missed");
    net.run(100);
    wipe(&mut net, 3..4);
    net.nodes[3].disk.full = true;
    net.run(4900);
    assert_eq!(net.currency(1), Err(NotCurrent::OldRoot));
    net.nodes[1].disk.full = false;
    net.grow_for(missed, 4000);
    assert_eq!(net.currency_changes(1), ONE_LAPSE);
}

#[test]
fn nodes_that_cannot_store_a_final_block_are_not_current_although_most_of_its_holders_are_cut_off()
{
    let mut net = Net::of(7).naming_roots();
    let chain = net.chain(0..3, 1000);
    (5..7).for_each(|node| net.nodes[node].disk.full = true);
    let last = net.publish(3, Some(chain[2]), b"final");
    net.run(100);
    (2..5).for_each(|node| net.nodes[node].linked = false);
    net.run(10_000);
    assert!((0..7).all(|node| (net.nodes[node].protocol.tip() == Some(last)) == (node < 5)));
    assert_eq!(net.currency(5), Err(NotCurrent::OldRoot));
}

/// Seven nodes with a rooted chain of three blocks, and the last of those.
fn seven_with_a_chain() -> (Net, Option<BlockRef>) {
    let mut net = Net::of(7).naming_roots();
    let tip = net.chain(0..3, 1000).pop();
    net.run_to_slot(3);
    (net, tip)
}

/// The disk of node 5 hangs on the block's set, and that of node 6 only on the block itself.
#[test]
fn nodes_with_hung_disks_are_behind_within_five_seconds_and_current_once_they_have_stored_the_block()
 {
    let (mut net, tip) = seven_with_a_chain();
    (5..7).for_each(|node| net.nodes[node].stalled = Some(Vec::new()));
    let last = net.publish(3, tip, b"final");
    net.run(100);
    // These are the set's witness and the set.
    (0..2).for_each(|_| net.apply_one_write(6));
    assert!(matches!(net.nodes[6].stalled.as_deref(), Some([Write::Block(..)])));
    link(&mut net, 2..5, false);
    net.run(4900);
    (5..7).for_each(|node| assert_eq!(net.currency(node), Err(NotCurrent::OldRoot)));
    net.run(20_000);
    (5..7).for_each(|node| net.unstall(node));
    let last = net.grow_for(last, 4000);
    for node in 5..7 {
        assert_eq!(net.nodes[node].protocol.tip(), Some(last));
        assert_eq!(net.currency_changes(node), ONE_LAPSE);
    }
    (0..2).for_each(|node| assert_eq!(changes(&net, node), [Ok(())]));
}

/// Node 0 has 70% of the stake, so its block is final. It is cut off, and the two others could not store the block.
#[test]
fn a_node_that_failed_to_store_a_block_is_behind_with_no_peer_ahead_until_it_roots_a_later_one() {
    let leaders = vec![key(0).public(), key(1).public()];
    let mut net = Net::new(ValidatorFile { leaders, ..file([70, 15, 15]) }).naming_roots();
    let slot_of = |net: &Net, node, from| {
        (from..).find(|&slot| net.cluster.leader(Slot(slot)).get() == node).unwrap()
    };
    let tip = net.chain(0..3, 1000).pop();
    net.run_to_slot(3);
    (1..3).for_each(|node| net.nodes[node].disk.full = true);
    net.publish(slot_of(&net, 0, 3), tip, b"final");
    net.run(100);
    link(&mut net, 0..1, false);
    net.run(4900);
    (1..3).for_each(|node| assert_eq!(net.currency(node), Err(NotCurrent::OldRoot)));

    // A small write ends the fault, as it may on a disk that is still full.
    (1..3).for_each(|node| net.nodes[node].disk.full = false);
    net.run(30_000);
    for node in 1..3 {
        assert!(net.nodes[node].saw(&Event::DiskRecovered));
        assert_eq!(net.currency_changes(node), ONE_LAPSE[..2]);
    }

    net.publish(slot_of(&net, 1, 120), tip, b"later");
    net.run(4000);
    (1..3).for_each(|node| assert_eq!(net.currency_changes(node), ONE_LAPSE));
}

#[test]
fn a_withheld_block_that_a_node_could_not_store_does_not_end_its_readiness_while_most_stake_is_silent()
 {
    let mut net = Net::new(file([10, 10, 10, 70]));
    let tip = net.chain(0..3, 1000).pop();
    net.run_to_slot(3);
    link(&mut net, 3..4, false);
    (1..3).for_each(|node| net.nodes[node].disk.full = true);
    net.publish(3, tip, b"lost");
    net.run(100);
    net.meddler = Box::new(|_, _, body| shred_in(&body).is_none().then_some(body));
    net.run(10_000);
    link(&mut net, 3..4, true);
    net.run(6000);
    assert_eq!(changes(&net, 1), [Ok(())]);
}

/// Only a root can free such disks, and a consensus may wait for its nodes to be ready.
#[test]
fn a_minority_that_has_filled_every_other_disk_makes_nobody_unready_by_its_tip_or_by_its_silence() {
    for is_silent in [false, true] {
        let (mut net, tip) = seven_with_a_chain();
        (2..7).for_each(|node| net.nodes[node].disk.full = true);
        net.publish(3, tip, b"one fork too many");
        net.run(100);
        link(&mut net, 0..2, !is_silent);
        net.run(20_000);
        for node in 2..7 {
            assert!(net.nodes[node].protocol.has_disk_fault());
            assert_eq!(changes(&net, node), [Ok(())]);
        }
        // Nor does it keep them from becoming ready again.
        (2..7).for_each(|node| net.nodes[node].paused = true);
        net.run(3000);
        (2..7).for_each(|node| net.nodes[node].paused = false);
        net.run(20_000);
        (2..7).for_each(|node| assert_eq!(net.readiness(node), Ok(())));
    }
}

/// The root is tried again so often that repair never fetches, so no write of the missed block fails.
#[test]
fn nodes_that_cannot_write_a_root_are_not_current_without_a_final_block_that_they_have_missed() {
    let mut net = Net::of(7);
    let chain = net.chain(0..3, 1000);
    let tip = chain.last().copied();
    net.run_to_slot(3);
    net.finalize(0..7, chain[1]);
    net.names_roots = true;
    for node in 5..7 {
        net.nodes[node].disk.full = true;
        net.set_root(node, tip.unwrap());
    }
    link(&mut net, 5..7, false);
    let last = net.publish(3, tip, b"final");
    net.run(1200);
    link(&mut net, 2..5, false);
    link(&mut net, 5..7, true);
    net.run(10_000);
    assert_eq!(net.nodes[0].protocol.tip(), Some(last));
    (5..7).for_each(|node| assert_eq!(net.currency(node), Err(NotCurrent::OldRoot)));
    (5..7).for_each(|node| net.nodes[node].disk.full = false);
    let last = net.grow_for(last, 6000);
    for node in 5..7 {
        assert_eq!((net.nodes[node].protocol.tip(), net.currency(node)), (Some(last), Ok(())));
    }
}

/// Nodes 0 and 1 have voted for the block, and name the tip before it.
#[test]
fn a_minority_that_denies_a_final_block_does_not_keep_nodes_current_that_cannot_store_it() {
    for stakes in [[1; 7], [16, 16, 12, 12, 12, 16, 16], [16, 16, 12, 12, 12, 30, 2]] {
        let mut net = Net::new(ValidatorFile { leaders: vec![key(2).public()], ..file(stakes) })
            .naming_roots();
        let tip = net.chain(0..3, 1000).pop();
        net.run_to_slot(3);
        (5..7).for_each(|node| net.nodes[node].disk.full = true);
        lie(&mut net, 0..2, tip);
        net.publish(3, tip, b"final");
        net.run(25_000);
        (5..7).for_each(|node| assert_eq!(net.currency_changes(node), ONE_LAPSE[..2]));
    }
}

/// Node 0 lies, and node 2 stands for one that has not yet noticed that it lacks the block too.
#[test]
fn a_node_that_cannot_store_a_final_block_is_not_current_although_most_stake_names_its_tip() {
    let leaders = vec![key(1).public()];
    let mut net = Net::new(ValidatorFile { leaders, ..file([32, 36, 30, 2]) }).naming_roots();
    let tip = net.chain(0..3, 1000).pop();
    net.run_to_slot(3);
    net.nodes[3].disk.full = true;
    net.meddler = Box::new(move |from, _, body: Body| match message(&body) {
        Some(Message::Tip(nonce, .., digests)) if from != 1 => {
            Some(Message::Tip(nonce, tip, digests).encode())
        }
        _ => Some(body),
    });
    net.publish(3, tip, b"final");
    net.run(25_000);
    assert_eq!(net.currency_changes(3), ONE_LAPSE[..2]);
}

#[test]
fn nodes_that_their_full_disks_hold_back_take_a_root_and_are_ready_once_there_is_room() {
    let (mut net, tip) = seven_with_a_chain();
    (3..7).for_each(|node| net.nodes[node].disk.full = true);
    let last = net.publish(3, tip, b"one fork too many");
    net.run(10_000);
    (3..7).for_each(|node| assert_eq!(net.currency(node), Err(NotCurrent::OldRoot)));
    (0..7).for_each(|node| net.set_root(node, last));
    (3..7).for_each(|node| assert_eq!(net.readiness(node), Err(NotReady::Behind)));
    (3..7).for_each(|node| net.nodes[node].disk.full = false);
    net.run(6000);
    for node in 0..7 {
        assert_eq!((net.nodes[node].protocol.root(), net.readiness(node)), (Some(last), Ok(())));
    }
}

// Bug 257.
#[test]
fn a_node_that_failed_to_store_a_final_block_is_not_made_current_by_a_later_fork() {
    let mut net = Net::new(ValidatorFile { leaders: vec![key(0).public()], ..file([1; 7]) });
    let tip = net.chain(0..3, 1000).pop();
    net.run_to_slot(3);
    net.finalize(0..7, tip.unwrap());
    (5..7).for_each(|node| net.nodes[node].disk.full = true);
    let last = net.publish(3, tip, b"final");
    net.run(100);
    link(&mut net, 2..5, false);
    net.run(7000);
    assert_eq!(net.currency(5), Err(NotCurrent::OldRoot));

    // The disks have room for a small block, and are not given the final one again.
    let is_final = move |body: &Body| shred_in(body).is_some_and(|(_, it)| it.slot == last.slot);
    net.meddler = Box::new(move |_, _, body| (!is_final(&body)).then_some(body));
    net.run(1000);
    (5..7).for_each(|node| net.nodes[node].disk.full = false);
    net.publish(30, tip, b"later");
    net.run(10_000);
    let holds_it = net.nodes[5].completed(last).is_some();
    assert!(
        holds_it || net.currency_changes(5) == ONE_LAPSE[..2],
        "a later fork hides the final block"
    );
    net.set_root(5, last);
    assert_eq!(net.readiness(5), Err(NotReady::Behind));
}

#[test]
fn a_block_that_never_connects_does_not_unsettle_a_node_with_a_healthy_disk_while_most_stake_is_down()
 {
    let mut net = Net::new(file([10, 10, 10, 70]));
    net.chain(0..3, 1000);
    link(&mut net, 3..4, false);
    net.publish(5, Some(BlockRef::made_up(Slot(4), 1)), b"orphan");
    net.run(20_000);
    assert_eq!(changes(&net, 1), [Ok(())]);
}

#[test]
fn two_of_four_that_fall_behind_together_do_not_make_each_other_current() {
    let mut net = Net::of(4).naming_roots();
    let mut chain = net.chain(0..1, 1000);
    net.run_to_slot(1);
    (2..4).for_each(|node| net.nodes[node].disk.full = true);
    net.extend_chain(&mut chain, 1..21);
    (2..4).for_each(|node| assert_eq!(net.currency_changes(node), ONE_LAPSE[..2]));
    (0..2).for_each(|node| assert_eq!(net.currency_changes(node), [Ok(())]));
}

#[test]
fn a_third_of_the_stake_that_makes_up_a_tip_does_not_unsettle_a_node_whose_other_peers_are_catching_up()
 {
    let mut net = Net::of(6);
    net.chain(0..3, 1000);
    lie(&mut net, 1..3, Some(BlockRef::made_up(Slot(4), 1)));
    wipe(&mut net, 3..6);
    (3..6).for_each(|node| net.nodes[node].disk.full = true);
    net.run(15_000);
    assert_eq!(changes(&net, 0), [Ok(())]);
}

#[test]
fn a_node_is_behind_as_soon_as_consensus_finalizes_an_overdue_block_that_it_lacks() {
    let mut net = Net::of(5);
    net.nodes[1].disk.full = true;
    let block = net.publish(0, None, b"missed");
    net.run(2700);
    net.set_root(1, block);
    assert_eq!(net.readiness(1), Err(NotReady::Behind));
}

#[test]
fn a_node_is_behind_when_an_overdue_root_is_lacking_though_consensus_keeps_naming_newer_ones() {
    let mut net = Net::of(5);
    net.publish(0, None, b"first");
    for slot in 1..11 {
        net.set_root(1, BlockRef::made_up(Slot(slot), 1));
        net.run(400);
    }
    assert_eq!(net.readiness(1), Err(NotReady::Behind));
}

#[test]
fn nodes_on_empty_disks_do_not_vouch_for_each_other() {
    for wiped in 3..=6 {
        let mut net = Net::of(7);
        let chain = net.chain(0..5, 1000);
        net.run(5000);
        net.distance = |from, to| if from.min(to) == 0 { 150 } else { 1 };
        wipe(&mut net, 7 - wiped..7);
        net.finalize(7 - wiped..7, chain[4]);
        net.run(8000);
        (7 - wiped..7).for_each(|node| assert_became_ready_only_with(&net, node, chain[4]));
    }
}

#[test]
fn a_bare_majority_on_empty_disks_waits_for_the_nodes_that_have_the_chain() {
    let mut net = Net::of(7);
    let chain = net.chain(0..5, 1000);
    net.run(5000);
    link(&mut net, 0..3, false);
    wipe(&mut net, 3..7);
    net.finalize(3..7, chain[4]);
    net.run(30_000);
    (3..7).for_each(|node| assert_eq!(changes(&net, node), [Err(NotReady::Behind)]));
    link(&mut net, 0..3, true);
    net.run(4000);
    (3..7).for_each(|node| assert_became_ready_only_with(&net, node, chain[4]));
}

#[test]
fn a_validator_with_most_of_the_stake_still_catches_up_from_the_others() {
    let mut net = Net::new(file([1, 1, 1, 1000]));
    let chain = net.chain(0..5, 1000);
    net.run(5000);
    wipe(&mut net, 3..4);
    net.nodes[3].disk.full = true;
    net.set_root(3, chain[4]);
    net.run(70_000);
    net.nodes[3].disk.full = false;
    net.run(4000);
    assert_became_ready_only_with(&net, 3, chain[4]);
}

#[test]
fn those_with_nearly_all_the_stake_restart_and_lead_while_most_heads_are_down() {
    let mut net = Net::new(file([10_000, 10_000, 10_000, 1, 1, 1, 1, 1, 1, 1]));
    let chain = net.chain(0..3, 1000);
    net.run_to_slot(5);
    link(&mut net, 3..10, false);
    restart(&mut net, 0..3);
    net.say_nothing_is_final(0..3);
    net.run(1200);
    (0..3).for_each(|node| assert_eq!(net.readiness(node), Ok(())));
    let block = net.publish(9, Some(chain[2]), b"the chain goes on");
    net.run(3000);
    assert!(net.linked().all(|node| node.completed(block).is_some()));
}

#[test]
fn with_the_largest_tenth_down_the_rest_stay_ready_and_can_all_restart_at_once() {
    // The last 15 hold 99% of the stake.
    let mut net = Net::new(file((0..150).map(|node| if node < 135 { 1 } else { 1000 })));
    net.loss = 0.15;
    net.run_to_slot(1);
    link(&mut net, 135..150, false);
    net.run(40_000);
    (0..135).for_each(|node| assert_eq!(changes(&net, node), [Ok(())]));
    restart(&mut net, 0..135);
    net.say_nothing_is_final(0..135);
    net.run(5000);
    (0..135).for_each(|node| assert_eq!(changes(&net, node), [Ok(())]));
}

/// Three honest validators with 70% of the stake, and ten liars that answer sooner.
fn net_with_many_quick_liars() -> (Net, Vec<BlockRef>) {
    let mut net = Net::new(file((0..13).map(|node| if node < 3 { 70 } else { 9 })));
    let chain = net.chain(0..3, 1000);
    net.run_to_slot(20);
    net.distance = |from, to| if from.max(to) < 3 { 150 } else { 1 };
    (net, chain)
}

#[test]
fn liars_with_under_a_third_of_the_stake_cannot_make_a_node_ready_too_soon() {
    let (mut net, chain) = net_with_many_quick_liars();
    lie(&mut net, 3..13, None);
    wipe(&mut net, 1..2);
    net.set_root(1, chain[2]);
    net.run(4000);
    assert_became_ready_only_with(&net, 1, chain[2]);
}

#[test]
fn liars_with_under_a_third_of_the_stake_cannot_hold_back_a_node_or_a_whole_cluster() {
    let (mut net, _) = net_with_many_quick_liars();
    lie(&mut net, 3..13, Some(BlockRef::made_up(Slot(19), 1)));
    restart(&mut net, 1..2);
    net.say_nothing_is_final(1..2);
    net.run(500);
    assert_eq!(net.readiness(1), Ok(()));
    net.run(20_000);
    (0..3).for_each(|node| assert_eq!(changes(&net, node), [Ok(())]));

    restart(&mut net, 0..3);
    net.say_nothing_is_final(0..3);
    net.run(5000);
    (0..3).for_each(|node| assert_eq!(net.readiness(node), Ok(())));
}

#[test]
fn a_node_that_has_been_ready_goes_on_leading_while_it_hears_few_peers() {
    let mut net = Net::of(7);
    link(&mut net, 2..7, false);
    net.run_to_slot(25);
    assert!(net.is_ready(0) && !net.is_current(0));
    let block = net.publish(26, None, b"consensus asked for it");
    net.run(3000);
    assert!(net.nodes[1].completed(block).is_some());
}

#[test]
fn a_block_is_denied_only_when_the_root_has_ruled_it_out() {
    let mut net = Net::of(4);
    let first = net.publish(0, None, b"first");
    let winner = net.publish(2, Some(first), b"winner");
    let loser = net.publish(3, Some(first), b"loser");
    net.run(10_000);
    assert!(!can_deny(&net, 1, 1, None), "consensus may yet finalize a block of slot 1");

    net.set_root(1, winner);
    assert!(can_deny(&net, 1, 1, None) && can_deny(&net, 1, 2, Some(BlockId([1; 32]))));
    assert!(can_deny(&net, 1, 3, Some(loser.id)));
    assert!(!can_deny(&net, 1, 3, None) && !can_deny(&net, 1, 3, Some(BlockId([1; 32]))));

    restart(&mut net, 1..2);
    assert!(!can_deny(&net, 1, 1, None), "a node answers only after it has caught up");
}

#[test]
fn a_node_that_lacks_the_finalized_block_is_behind_even_if_it_holds_a_later_fork() {
    let mut net = Net::of(5);
    net.nodes[1].linked = false;
    net.meddler = Box::new(|_, to, body| match shred_in(&body) {
        Some((_, place)) if to == 1 && place.slot == Slot(0) => None,
        _ => Some(body),
    });
    let finalized = net.publish(0, None, b"finalized");
    net.run(300);
    net.nodes[1].linked = true;
    let fork = net.publish(1, None, b"a fork");
    net.run(10_000);
    assert_eq!((net.nodes[1].protocol.tip(), net.readiness(1)), (Some(fork), Ok(())));
    net.set_root(1, finalized);
    assert_eq!(net.readiness(1), Err(NotReady::Behind));
    net.meddler = Box::new(|_, _, body| Some(body));
    net.run(4000);
    assert_eq!((net.nodes[1].protocol.root(), net.readiness(1)), (Some(finalized), Ok(())));
}

#[test]
fn peers_whose_tip_has_lost_to_a_nodes_root_are_not_ahead_of_it() {
    let mut net = Net::of(4);
    let finalized = net.publish(0, None, b"finalized");
    net.publish(1, None, b"a later fork");
    net.run(3000);
    net.set_root(1, finalized);
    net.run(20_000);
    assert_eq!(changes(&net, 1), [Ok(())]);
}
