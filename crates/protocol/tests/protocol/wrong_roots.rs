//! Wrong roots do not hold up a right one, however many they are and wherever they lie (T3, D8).

use kestrel_protocol::{
    Body, Counter, Event, Message, NotReady, Request, Route, ScheduleKind, ValidatorFile, Write,
    WriteFailed,
};
use kestrel_shred::{BlockRef, Slot};

use crate::consensus_slots::{launch, open_at, publish, sign};
use crate::net::*;
use crate::traffic::{is_tip, message};

pub const BEHIND: usize = 3;

/// Four validators. One has missed a chain with a block in each of `slots`, and their openings too.
pub fn gap(slots: impl IntoIterator<Item = u64>, link_mbit: u32) -> (Net, Vec<BlockRef>) {
    let file = ValidatorFile { schedule: ScheduleKind::Consensus, ..with_links(4, link_mbit) };
    let (mut net, mut chain) = (launch(file), Vec::new());
    net.nodes[BEHIND].linked = false;
    for slot in slots {
        (0..BEHIND).for_each(|node| open_at(&mut net, node, slot, 0));
        let block = publish(&mut net, 0, slot, chain.last().copied(), 100);
        net.run(100);
        (0..BEHIND).for_each(|node| net.set_root(node, block));
        chain.push(block);
    }
    net.run(5000);
    net.nodes[BEHIND].linked = true;
    (net, chain)
}

pub fn made_up(slots: std::ops::Range<u64>) -> Vec<BlockRef> {
    slots.map(|slot| BlockRef::made_up(Slot(slot), 0)).collect()
}

fn name(net: &mut Net, roots: &[BlockRef]) {
    net.with(BEHIND, |it, now| roots.iter().for_each(|&root| _ = it.set_root(now, root).unwrap()));
}

fn assert_reaches(net: &mut Net, root: BlockRef, within_ms: u64) {
    let mut waited = 0;
    while net.nodes[BEHIND].protocol.root() != Some(root) {
        assert!(waited < within_ms, "the right root is held up");
        net.run(10);
        waited += 10;
    }
}

fn assert_refused(net: &Net, wrong: &[BlockRef]) {
    assert!(wrong.iter().all(|&it| net.nodes[BEHIND].saw(&Event::RootRefused(it))));
}

#[test]
fn a_right_root_is_rooted_behind_any_number_of_wrong_ones() {
    // The last count is more than the trail holds.
    for count in [64, 300, 5000] {
        let (mut net, chain) = gap([1].into_iter().chain(6000..6100), 1000);
        let wrong = made_up(2..2 + count);
        name(&mut net, &wrong);
        name(&mut net, &[chain[100]]);
        assert_reaches(&mut net, chain[100], 10_000);
        assert_refused(&net, &wrong);
    }
}

#[test]
fn a_right_root_is_rooted_with_many_wrong_ones_between_each_two_of_its_ancestors() {
    let (mut net, chain) = gap((1..=6).map(|it| 100 * it), 1000);
    let wrong = made_up(1..600);
    name(&mut net, &wrong);
    name(&mut net, &[chain[5]]);
    assert_reaches(&mut net, chain[5], 20_000);
    assert_refused(&net, &wrong);
}

fn assert_found_between_wrong_ones(link_mbit: u32) {
    let (mut net, chain) = gap(120..125, link_mbit);
    name(&mut net, &[chain[4]]);
    name(&mut net, &[made_up(1..120), made_up(130..230)].concat());
    assert_reaches(&mut net, chain[4], 60_000);
    assert!(!net.nodes[BEHIND].saw(&Event::RootRefused(chain[4])));
    assert!(!net.nodes[BEHIND].saw(&Event::RootRefused(made_up(130..131)[0])));
}

#[test]
fn a_right_root_is_found_between_wrong_ones_that_were_named_after_it() {
    assert_found_between_wrong_ones(1000);
}

#[test]
fn a_right_root_is_found_between_wrong_ones_on_a_slow_link() {
    assert_found_between_wrong_ones(100);
}

#[test]
fn a_right_root_that_no_peer_tells_of_is_found_although_wrong_ones_were_named_first_and_last() {
    let (mut net, chain) = gap(120..125, 1000);
    net.meddler = Box::new(|_, _, body| (!is_tip(&body)).then_some(body));
    name(&mut net, &[made_up(130..180), vec![chain[4]], made_up(180..230)].concat());
    assert_reaches(&mut net, chain[4], 15_000);
}

// Bug 1033.
#[test]
fn a_right_root_is_found_although_held_blocks_without_a_parent_were_named_after_it() {
    for count in [1, 3, 40] {
        let (mut net, chain) = gap(120..125, 1000);
        net.meddler = Box::new(|_, _, body| (!is_tip(&body)).then_some(body));
        let (mut named, mut parent) = (vec![chain[1], chain[4]], BlockRef::made_up(Slot(199), 0));
        for slot in 200..200 + count {
            open_at(&mut net, BEHIND, slot, 0);
            let sets = sign(&net, 0, slot, Some(parent), b"held");
            sets[0]
                .shreds()
                .for_each(|it| net.inject(0, BEHIND, Body::Shred(Route::Push, it.into())));
            parent = id_of(&sets);
            named.push(parent);
        }
        assert!(net.nodes[BEHIND].disk.holds(parent));
        net.nodes[BEHIND].linked = false;
        for root in named {
            name(&mut net, &[root]);
            net.run(1500);
        }
        net.nodes[BEHIND].linked = true;
        assert_reaches(&mut net, chain[4], 15_000);
    }
}

#[test]
fn the_requests_for_wrong_roots_leave_room_for_a_right_one_on_a_slow_link() {
    for wrong in [made_up(1..60), made_up(1..120)] {
        let (mut net, chain) = gap(120..125, 50);
        name(&mut net, &wrong);
        name(&mut net, &[chain[4]]);
        assert_reaches(&mut net, chain[4], 30_000);
    }
}

#[test]
fn a_right_root_is_rooted_after_an_outage_that_began_while_it_was_traced() {
    let (mut net, chain) = gap(200..600, 1000);
    name(&mut net, &made_up(1..200));
    name(&mut net, &[chain[399]]);
    net.meddler = Box::new(|_, _, body| match message(&body) {
        Some(Message::Request(_, Request::Headers { slot, .. })) if slot < Slot(400) => None,
        _ => Some(body),
    });
    net.run(20_000);
    assert_eq!(net.nodes[BEHIND].protocol.root(), None);
    net.meddler = Box::new(|_, _, body| Some(body));
    assert_reaches(&mut net, chain[399], 10_000);
}

#[test]
fn a_long_chain_whose_roots_were_all_named_is_rooted_promptly_even_after_an_outage() {
    for outage_ms in [0, 30_000] {
        let (mut net, chain) = gap(1..=600, 1000);
        net.nodes[BEHIND].linked = false;
        name(&mut net, &chain);
        net.run(outage_ms);
        net.nodes[BEHIND].linked = true;
        assert_reaches(&mut net, chain[599], 5000);
    }
}

#[test]
fn thousands_of_wrong_roots_cost_few_requests() {
    let (mut net, _) = gap([1], 1000);
    name(&mut net, &made_up(2..4000));
    net.run(40_000);
    let before = net.nodes[BEHIND].count(Counter::RepairRequests);
    net.run(10_000);
    let requests = net.nodes[BEHIND].count(Counter::RepairRequests) - before;
    assert!(requests < 2500, "{requests} requests in 10 s");
}

/// A right root, after which thousands of wrong ones were named.
fn crowded_out() -> (Net, BlockRef) {
    let (mut net, chain) = gap([1100], 1000);
    let wrong = [made_up(1..1100), made_up(1101..4300)].concat();
    name(&mut net, &chain);
    name(&mut net, &wrong);
    (net, chain[0])
}

#[test]
fn a_right_root_that_thousands_of_wrong_ones_have_crowded_out_is_rooted_once_it_is_named_again() {
    let (mut net, right) = crowded_out();
    name(&mut net, &[right]);
    assert_reaches(&mut net, right, 10_000);
}

#[test]
fn a_right_root_is_rooted_although_thousands_of_wrong_ones_were_named_after_it() {
    let (mut net, right) = crowded_out();
    assert_reaches(&mut net, right, 400_000);
    assert!(!net.nodes[BEHIND].saw(&Event::RootRefused(right)));
}

#[test]
fn a_replayed_root_hands_over_to_the_one_named_before_it_and_not_to_a_higher_wrong_one() {
    let (mut net, chain) = gap(1..=20, 1000);
    name(&mut net, &made_up(500..501));
    name(&mut net, &[chain[19], chain[2]]);
    assert_reaches(&mut net, chain[19], 5000);
}

#[test]
fn a_wrong_root_between_each_two_right_ones_does_not_stop_catching_up() {
    let (mut net, chain) = gap(1..=300, 1000);
    for (slot, &right) in (1000..).zip(&chain[280..]) {
        for root in [BlockRef::made_up(Slot(slot), 0), right] {
            name(&mut net, &[root]);
            net.run(200);
        }
    }
    assert!(net.nodes[BEHIND].protocol.root() >= Some(chain[280]));
    assert_reaches(&mut net, chain[299], 3000);
}

/// Drops the requests that `is_lost` picks, and no others.
fn lose_requests(net: &mut Net, is_lost: fn(&Request) -> bool) {
    net.meddler = Box::new(move |_, _, body| match message(&body) {
        Some(Message::Request(_, request)) if is_lost(&request) => None,
        _ => Some(body),
    });
}

#[test]
fn a_joiner_outlasts_a_long_wait_for_its_start_with_more_blocks_after_it_than_the_trail_holds() {
    let (mut net, chain) = gap(1..=4400, 1000);
    lose_requests(&mut net, |it| matches!(it, Request::Shreds { .. }));
    net.with(BEHIND, |it, now| it.start_from(now, chain[50])).unwrap();
    name(&mut net, &[chain[4399]]);
    net.run(40_000);
    assert_eq!(net.nodes[BEHIND].protocol.root(), None);
    lose_requests(&mut net, |_| false);
    assert_reaches(&mut net, chain[4399], 60_000);
}

#[test]
fn a_right_root_is_traced_back_to_a_held_block_through_a_trail_that_is_full_of_wrong_ones() {
    // Which block the sample drops depends on the ids.
    for first in [6000, 6100, 6200] {
        let (mut net, chain) = gap([1].into_iter().chain(first..first + 20), 1000);
        open_at(&mut net, BEHIND, 1, 0);
        net.with(BEHIND, |it, now| it.fetch(now, chain[0]));
        net.run(5000);
        assert!(net.nodes[BEHIND].completed(chain[0]).is_some());
        name(&mut net, &made_up(2..5000));
        name(&mut net, &[chain[20]]);
        assert_reaches(&mut net, chain[20], 20_000);
    }
}

#[test]
fn many_true_roots_that_nobody_sends_are_seen_to_be_unserved_on_a_slow_link() {
    for link_mbit in [20, 40] {
        let (mut net, chain) = gap(1..=100, link_mbit);
        lose_requests(&mut net, |_| true);
        name(&mut net, &chain[30..]);
        net.run(30_000);
        for _ in 0..60 {
            net.run(1000);
            let unserved = net.nodes[BEHIND].protocol.unserved_slot(net.now);
            assert!(unserved.is_some(), "the stall has lapsed at {link_mbit} Mbit/s");
        }
        lose_requests(&mut net, |_| false);
        assert_reaches(&mut net, chain[99], 60_000);
    }
}

/// The node traces a fork of `len` blocks, which its peers prune before they have sent any of it. Returns
/// the tip of that fork, and the right root.
fn dead_fork(len: u64) -> (Net, BlockRef, BlockRef) {
    dead_fork_of(len, 100, 1000)
}

/// The same, if the fork's blocks have `block_len` bytes.
fn dead_fork_of(len: u64, block_len: usize, link_mbit: u32) -> (Net, BlockRef, BlockRef) {
    let (mut net, chain) = gap([1], link_mbit);
    name(&mut net, &chain);
    assert_reaches(&mut net, chain[0], 5000);
    net.nodes[BEHIND].linked = false;
    let [wrong, right] = [(2..2 + len, block_len), (200..205, 100)].map(|(slots, block_len)| {
        slots.fold(chain[0], |parent, slot| {
            (0..BEHIND).for_each(|node| open_at(&mut net, node, slot, 0));
            let block = publish(&mut net, 0, slot, Some(parent), block_len);
            net.run(100 + block_len as u64 / 2000);
            block
        })
    });
    net.run(5000);
    net.nodes[BEHIND].linked = true;
    lose_requests(&mut net, |it| matches!(it, Request::Shreds { .. }));
    name(&mut net, &[wrong]);
    net.run(5000);
    (0..BEHIND).for_each(|node| net.set_root(node, right));
    net.run(5000);
    lose_requests(&mut net, |_| false);
    (net, wrong, right)
}

fn assert_rooted_behind_a_dead_fork(len: u64) {
    let (mut net, wrong, right) = dead_fork(len);
    name(&mut net, &[right]);
    assert_reaches(&mut net, right, 60_000);
    assert_refused(&net, &[wrong]);
}

#[test]
fn a_right_root_is_rooted_behind_a_short_dead_fork_that_has_been_traced() {
    assert_rooted_behind_a_dead_fork(50);
}

#[test]
fn a_right_root_is_rooted_behind_a_long_dead_fork_that_has_been_traced() {
    assert_rooted_behind_a_dead_fork(80);
}

#[test]
fn a_right_root_is_rooted_behind_wrong_ones_and_a_dead_fork_of_large_blocks_on_a_slow_link() {
    let (mut net, _, right) = dead_fork_of(50, 1_000_000, 100);
    name(&mut net, &made_up(100..120));
    name(&mut net, &[right]);
    assert_reaches(&mut net, right, 60_000);
}

#[test]
fn a_right_root_is_rooted_behind_a_long_dead_fork_of_large_blocks_on_a_slow_link() {
    let (mut net, _, right) = dead_fork_of(80, 1_000_000, 100);
    name(&mut net, &[right]);
    assert_reaches(&mut net, right, 60_000);
}

/// Gives the node a limit that leaves room to fetch so many `blocks` at a time.
fn leave_room_for(net: &mut Net, blocks: u64) {
    let largest = with_links(4, 1000).max_block_bytes as u64 + BLOCK_OVERHEAD_BYTES;
    let mut limit = ModelLimit::reached(1000 * largest);
    // A sixty-fourth of the limit is kept for live blocks.
    limit.local_bytes -= limit.local_bytes / 64 + blocks * (100 + BLOCK_OVERHEAD_BYTES);
    limit.fail_archive();
    net.nodes[BEHIND].limit = Some(limit);
}

#[test]
fn a_right_root_is_rooted_behind_a_dead_fork_that_would_take_all_of_the_disks_room() {
    for (len, room) in [(50, 10), (80, 10), (80, 1), (80, 0)] {
        let (mut net, wrong, right) = dead_fork(len);
        leave_room_for(&mut net, room);
        name(&mut net, &[right]);
        assert_reaches(&mut net, right, 60_000);
        assert_refused(&net, &[wrong]);
    }
}

/// Whether the right root is reached on a disk that takes only the sets which may use its reserve.
fn is_rooted_on_a_full_disk(dead_blocks: u64) -> bool {
    let (mut net, _, right) = dead_fork(dead_blocks);
    net.nodes[BEHIND].stalled = Some(Vec::new());
    name(&mut net, &[right]);
    for _ in 0..6000 {
        for write in net.nodes[BEHIND].stalled.replace(Vec::new()).unwrap() {
            let result = match &write {
                Write::Set(_) | Write::BulkSet(_) => Err(WriteFailed::Full),
                Write::Trial(_) => Err(WriteFailed::Full),
                _ => net.nodes[BEHIND].disk.apply(write.clone()),
            };
            net.with(BEHIND, |it, now| it.handle_write_result(now, write, result));
        }
        net.run(10);
    }
    net.nodes[BEHIND].protocol.root() == Some(right)
}

#[test]
fn a_right_root_is_rooted_behind_a_dead_fork_on_a_full_disk() {
    assert!(is_rooted_on_a_full_disk(0), "the reserve does not work even without a fork");
    assert!(is_rooted_on_a_full_disk(10), "the right root is held up");
}

#[test]
fn a_true_chain_whose_root_stands_still_gets_no_more_than_its_room() {
    let (mut net, chain) = gap(1..=200, 1000);
    leave_room_for(&mut net, 0);
    net.limit(BEHIND).set_disk_low(true);
    name(&mut net, &chain);
    net.run(120_000);
    assert_eq!(net.nodes[BEHIND].protocol.forks().count(), 0);
    leave_room_for(&mut net, 1000);
    assert_reaches(&mut net, chain[199], 10_000);
}

#[test]
fn traced_roots_that_nobody_sends_stay_unserved_on_a_slow_link() {
    let (mut net, chain) = gap(1..=200, 40);
    lose_requests(&mut net, |it| matches!(it, Request::Shreds { .. }));
    name(&mut net, &chain);
    net.run(20_000);
    lose_requests(&mut net, |_| true);
    net.run(30_000);
    for _ in 0..400 {
        net.run(1000);
        assert!(
            net.nodes[BEHIND].protocol.unserved_slot(net.now).is_some(),
            "the stall has lapsed"
        );
    }
    lose_requests(&mut net, |_| false);
    assert_reaches(&mut net, chain[199], 60_000);
}

#[test]
fn a_root_that_is_rooted_on_the_way_to_one_named_before_it_is_not_refused() {
    let (mut net, chain) = gap(1..=5, 1000);
    lose_requests(&mut net, |it| matches!(it, Request::Shreds { slot: Slot(1), .. }));
    name(&mut net, &[chain[4], chain[2]]);
    net.run(3000);
    lose_requests(&mut net, |_| false);
    assert_reaches(&mut net, chain[4], 5000);
    assert!(!net.nodes[BEHIND].saw(&Event::RootRefused(chain[2])));
}

#[test]
fn a_node_is_behind_the_last_root_although_hundreds_of_wrong_ones_had_displaced_it() {
    let (mut net, chain) = gap(1..=10, 1000);
    net.run(3000);
    lose_requests(&mut net, |it| !matches!(it, Request::Status { .. }));
    name(&mut net, &made_up(100..400));
    net.set_last_root(BEHIND, Some(chain[9]));
    net.run(3000);
    assert_eq!(net.nodes[BEHIND].protocol.readiness(net.now), Err(NotReady::Behind));
}
