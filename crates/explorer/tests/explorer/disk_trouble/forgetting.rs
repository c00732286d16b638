//! Nodes that forget their history (D11).

use kestrel_node::{Event, ForgetError, Subscription};
use kestrel_store::Recovery;

use super::*;

/// All the nodes may forget, and have rooted the blocks that are returned.
fn with_chain(blocks: u64, block_bytes: usize) -> (Net, Node, Vec<BlockRef>) {
    let mut net = Net::with_blocks_of(ScheduleKind::Consensus, block_bytes);
    (net.limit_bytes, net.may_forget) = (None, true);
    net.processes.clear();
    net.processes = (0..NODES).map(|node| net.start(node)).collect();
    let leader = net.handles().remove(0);
    net.call(leader.allow_signing_from(Slot(0))).unwrap();
    let chain = grow(&mut net, blocks);
    let node = net.handles().remove(TROUBLED);
    (net, node, chain)
}

fn grow(net: &mut Net, blocks: u64) -> Vec<BlockRef> {
    let one = |_| {
        net.grow(1, true);
        net.tip.unwrap()
    };
    (0..blocks).map(one).collect()
}

fn before(block: BlockRef, start: BlockRef) -> Option<Error> {
    Some(Error::BeforeStart { slot: block.slot, start })
}

#[test]
fn nothing_is_forgotten_without_leave_or_beyond_the_root() {
    let mut net = Net::new(ScheduleKind::Clock);
    let (chain, node) = (grow(&mut net, 3), net.handles().remove(0));
    assert_eq!(net.call(node.forget_before(chain[1].slot)), Err(ForgetError::NotAllowed.into()));
    net.call(node.block_by_id(chain[0].id)).unwrap();

    let (mut net, node, chain) = with_chain(3, 100);
    let (slot, root) = (chain[2].slot.next(), Some(chain[2].slot));
    assert_eq!(
        net.call(node.forget_before(slot)),
        Err(ForgetError::NotFinal { slot, root }.into())
    );
    net.call(node.block_by_id(chain[0].id)).unwrap();
}

#[test]
fn every_way_to_a_forgotten_block_ends_before_the_start_and_none_fetches_it() {
    let (mut net, node, chain) = with_chain(9, 100);
    let (old, start) = (chain[2], chain[6]);
    net.call(node.forget_before(start.slot)).unwrap();
    for _ in 0..2 {
        let node = net.handles().remove(TROUBLED);
        net.call(node.fill_from(Slot(0))).unwrap();
        net.call(node.fetch(chain[5])).unwrap();
        net.call(node.set_root(chain[5])).unwrap();
        net.call(node.set_root(chain[8])).unwrap();
        net.wait(12);
        let status = net.call(node.status()).unwrap();
        assert_eq!((status.start, status.unserved_slot), (Some(start), None));
        assert_eq!(net.call(node.block(old.slot, None)).err(), before(old, start));
        assert_eq!(net.call(node.await_block(old.id)).err(), before(old, start));
        assert_eq!(net.call(node.blocks(old.slot, None).unwrap().next()).err(), before(old, start));
        let mut events = net.call(node.subscribe(Some(old.slot))).unwrap();
        assert_eq!(net.call(events.next()).err(), before(old, start));
        let mut rooted = node.rooted_chain(old.slot);
        (0..2).for_each(|_| assert_eq!(net.call(rooted.next()).err(), before(old, start)));
        assert_eq!(net.call(node.rooted_chain(start.slot).next()), Ok(start));
        net.restart();
    }
}

#[test]
fn a_range_or_a_replay_that_forgetting_overtakes_fails_and_calls_no_slot_missing() {
    let (mut net, _, chain) = with_chain(300, 100);
    // A new process remembers no events, so the replay comes from the disk.
    net.restart();
    let (node, start) = (net.handles().remove(TROUBLED), chain[290]);
    let mut range = node.blocks(chain[0].slot, Some(chain[299].slot)).unwrap();
    let mut events = net.call(node.subscribe(Some(Slot(0)))).unwrap();
    net.call(range.next()).unwrap();
    net.call(events.next()).unwrap();
    net.call(node.forget_before(start.slot)).unwrap();
    assert_eq!(net.call(range.next()).err(), before(chain[1], start));
    let mut last = None;
    let error = loop {
        match net.call(events.next()).map(|it| it.event) {
            Ok(Event::Rooted(block)) => last = Some(block),
            Ok(event) => assert!(!matches!(event, Event::Missing(_)) && last < Some(start)),
            Err(error) => break error,
        }
    };
    let next = chain.iter().find(|&&it| Some(it) > last).unwrap();
    assert_eq!(Some(error), before(*next, start));
}

#[test]
fn a_block_that_is_forgotten_while_it_is_read_ends_with_an_error() {
    let (mut net, node, chain) = with_chain(3, 400_000);
    net.wait(2);
    let mut reader = net.call(node.block_by_id(chain[0].id)).unwrap();
    net.call(reader.next_without_reading_ahead()).unwrap();
    net.call(node.forget_before(chain[2].slot)).unwrap();
    assert_eq!(net.call(reader.read_to_end()).err(), before(chain[0], chain[2]));
    assert_eq!(net.call(node.stats()).unwrap().disk.damaged_blocks, 0);
}

#[test]
fn a_node_whose_disk_is_full_forgets_and_then_catches_up() {
    let (mut net, node, chain) = with_chain(40, BLOCK_BYTES);
    let used = net.disk().machine().image.bytes_under(Path::new("/data"));
    net.disk().machine().capacity = Some(used);
    net.grow(15, true);
    assert!(net.call(node.status()).unwrap().disk_fault && net.root_of(TROUBLED) < net.tip);
    net.call(node.forget_before(chain[35].slot)).unwrap();
    net.grow(5, true);
    net.wait(5);
    assert_eq!(net.root_of(TROUBLED), net.tip, "{}", net.describe());
    assert!(!net.call(node.status()).unwrap().disk_fault);
}

#[test]
fn a_node_that_needs_a_block_says_so_once_all_its_peers_have_forgotten_it() {
    for forgetting in [1, 2] {
        let (mut net, node, _) = with_chain(2, 100);
        net.is_cut_off = true;
        let missed = grow(&mut net, 40);
        for peer in &net.handles()[..forgetting] {
            net.call(peer.forget_before(missed[30].slot)).unwrap();
        }
        net.wait(10);
        net.is_cut_off = false;
        net.wait(20);
        let warnings = net.call(node.status()).unwrap().warnings.concat();
        let says_so =
            warnings.contains("peers have forgotten") && warnings.contains("new data folder");
        let has_caught_up = net.root_of(TROUBLED) == net.tip;
        assert_eq!([says_so, has_caught_up], [forgetting == 2, forgetting == 1], "{warnings}");
    }
}

/// The roots and missing slots that a subscription gives up to the root `last`.
fn verdicts(net: &mut Net, mut events: Subscription, last: BlockRef) -> Result<Vec<Event>, Error> {
    let mut told = Vec::new();
    while told.last() != Some(&Event::Rooted(last)) {
        let event = net.call(events.next())?.event;
        told.extend(matches!(event, Event::Rooted(_) | Event::Missing(_)).then_some(event));
    }
    Ok(told)
}

// Bug 3005.
#[test]
fn no_replay_passes_over_a_forgotten_block_in_silence() {
    let (mut net, node, chain) = with_chain(9, 100);
    let (gone, start) = (chain[5], chain[6]);
    net.call(node.forget_before(start.slot)).unwrap();
    for _ in 0..2 {
        let node = net.handles().remove(TROUBLED);
        let gap = Some(Error::BeforeStart { slot: Slot(0), start });
        let mut from_zero = net.call(node.subscribe(Some(Slot(0)))).unwrap();
        assert_eq!(net.call(from_zero.next()).err(), gap);
        let mut from_genesis = net.call(node.subscribe_from_cut(&[None])).unwrap();
        assert_eq!(net.call(from_genesis.next()).err(), gap);
        assert_eq!(net.call(node.rooted_chain(Slot(0)).next()).err(), gap);

        // A slot may be that of the last root seen, or of the next one needed. A cut is always the first.
        let roots = |first| Ok(Vec::from_iter(chain[first..].iter().copied().map(Event::Rooted)));
        for first in [5, 6] {
            let events = net.call(node.subscribe(Some(chain[first].slot))).unwrap();
            assert_eq!(verdicts(&mut net, events, chain[8]), roots(first));
        }
        let events = net.call(node.subscribe_from_cut(&[Some(gone.id)])).unwrap();
        assert_eq!(verdicts(&mut net, events, chain[8]), roots(6));
        net.restart();
    }
}

// Bug 3640. Its first fix took this node for a recovered one.
#[test]
fn a_replay_from_slot_zero_accepts_the_start_of_a_late_joiner_that_forgets_and_fills_in() {
    let mut net = Net::with_blocks_of(ScheduleKind::Consensus, 100);
    (net.limit_bytes, net.may_forget, net.is_cut_off) = (None, true, true);
    net.processes.clear();
    net.processes = (0..NODES).map(|node| net.start(node)).collect();
    let leader = net.handles().remove(0);
    net.call(leader.allow_signing_from(Slot(0))).unwrap();
    let chain = Vec::from_iter((0..6).map(|_| {
        net.grow(1, false);
        net.tip.unwrap()
    }));
    let (mut peers, start) = (net.handles(), chain[5]);
    let node = peers.remove(TROUBLED);
    for peer in &peers {
        net.call(peer.set_root(start)).unwrap();
        net.call(peer.forget_before(start.slot)).unwrap();
    }
    net.call(node.start_from(start)).unwrap();
    net.is_cut_off = false;
    net.wait(5);
    net.call(node.forget_before(chain[1].slot)).unwrap();
    net.call(node.fill_from(chain[1].slot)).unwrap();
    let from_zero = net.call(node.subscribe(Some(Slot(0)))).unwrap();
    assert_eq!(verdicts(&mut net, from_zero, start), Ok(vec![Event::Rooted(start)]));
}

// Bug 3640.
#[test]
fn no_replay_passes_over_the_blocks_that_the_copy_of_a_node_which_had_never_forgotten_lacks() {
    replay_a_recovered_copy(false);
}

// Bug 3640.
#[test]
fn no_replay_passes_over_the_blocks_that_a_node_which_has_forgotten_is_still_to_fill_in() {
    replay_a_recovered_copy(true);
}

fn replay_a_recovered_copy(has_forgotten: bool) {
    let mut net = with_small_disk(100, BLOCK_BYTES);
    let chain = grow(&mut net, 30);
    let first = if has_forgotten { chain[0].slot } else { Slot(0) };
    let node = net.handles().remove(TROUBLED);
    net.call(node.forget_before(first)).unwrap();
    net.is_cut_off = true;
    net.processes.pop();
    net.disk().machine().image.lose(Path::new("/data/segments/0000000001"));
    net.disk().machine().image.lose(Path::new("/data/checkpoint"));
    let runs = net.disk().list(Path::new("/data/index")).unwrap();
    runs.iter().for_each(|it| net.disk().machine().image.lose(&Path::new("/data/index").join(it)));
    let mut recovery = Recovery::open(Arc::new(net.disk().clone()), Path::new("/data")).unwrap();
    recovery.expect_forgetting();
    recovery.run(|_, _| ()).unwrap();
    net.processes.push(net.start(TROUBLED));
    for _ in 0..2 {
        let node = net.handles().remove(TROUBLED);
        let start = net.call(node.status()).unwrap().start.unwrap();
        let gap = Some(Error::BeforeStart { slot: Slot(0), start });
        let mut from_zero = net.call(node.subscribe(Some(Slot(0)))).unwrap();
        assert_eq!(net.call(from_zero.next()).err(), gap);
        // The client's own wishes do not make the node one that has joined late.
        net.call(node.fill_from(start.slot)).unwrap();
        net.restart();
    }
    let node = net.handles().remove(TROUBLED);
    net.is_cut_off = false;
    net.call(node.fill_from(Slot(0))).unwrap();
    net.wait(20);
    let events = net.call(node.subscribe(Some(first))).unwrap();
    let told = verdicts(&mut net, events, chain[29]).unwrap();
    assert!(chain.iter().all(|&it| told.contains(&Event::Rooted(it))), "{told:?}");
}

// Bug 3017.
#[test]
fn a_subscriber_hears_that_the_blocks_before_a_late_start_are_forgotten_even_if_it_was_away() {
    let mut net = Net::with_blocks_of(ScheduleKind::Consensus, 100);
    (net.limit_bytes, net.may_forget) = (None, true);
    net.restart();
    let node = net.handles().remove(TROUBLED);
    let mut live = net.call(node.subscribe(None)).unwrap();
    net.grow(1, false);
    let early = net.tip.unwrap();
    net.is_cut_off = true;
    net.grow(2, false);
    let start = net.tip.unwrap();
    net.call(node.start_from(start)).unwrap();
    net.is_cut_off = false;
    net.wait(5);
    net.call(node.block_by_id(early.id)).unwrap();
    net.call(node.forget_before(start.slot)).unwrap();
    net.restart();
    let node = net.handles().remove(TROUBLED);
    let mut resumed = net.call(node.subscribe(Some(start.slot))).unwrap();
    for events in [&mut live, &mut resumed] {
        let told = std::iter::from_fn(|| Some(net.call(events.next()).unwrap().event));
        let mut told = told.take_while(|it| *it != Event::ForgottenBefore(start.slot));
        assert!(told.all(|it| it != Event::Pruned(early)), "it is final");
    }
}

// Bug 3014.
#[test]
fn the_empty_slots_between_the_last_forgotten_block_and_the_start_are_replayed_as_missing() {
    let (mut net, node, chain) = with_chain(3, 100);
    let empty = [(); 4].map(|()| {
        net.begin_slot(0);
        Event::Missing(net.slot)
    });
    let start = grow(&mut net, 1)[0];
    net.wait(5);
    net.call(node.forget_before(chain[2].slot.next())).unwrap();
    let mut events = net.call(node.subscribe_from_cut(&[Some(chain[2].id)])).unwrap();
    let last = grow(&mut net, 1)[0];
    let mut told = Vec::new();
    while told.last() != Some(&Event::Rooted(last)) {
        told.push(net.call(events.next()).unwrap().event);
    }
    assert!(empty.iter().chain([&Event::Rooted(start)]).all(|it| told.contains(it)), "{told:?}");
}

/// The troubled node forgets, and its disk has room for about so many blocks.
fn with_small_disk(blocks: usize, block_bytes: usize) -> Net {
    let (mut net, ..) = with_chain(1, block_bytes);
    net.disk().machine().capacity = Some(blocks * block_bytes);
    net.restart();
    net
}

/// The troubled node's engine keeps five blocks, until its root has stood still for 10 s. Each second so many `new` ones are made.
fn follow(net: &mut Net, new: u64) {
    let (mut root, mut since) = (None, net.now);
    while net.root_of(TROUBLED) < net.tip && net.now < since + Duration::from_secs(10) {
        let node = net.handles().remove(TROUBLED);
        _ = net.call(node.set_root(net.tip.unwrap()));
        if net.root_of(TROUBLED) > root {
            (root, since) = (net.root_of(TROUBLED), net.now);
        }
        _ = net.call(node.forget_before(Slot(root.unwrap().slot.0.saturating_sub(5))));
        match net.now.0 / 50_000_000 % 20 < new {
            true => net.grow(1, true),
            false => net.run_until(net.now + Duration::from_millis(50)),
        }
    }
    assert_eq!(net.root_of(TROUBLED), net.tip, "{}", net.describe());
}

// Bug 3300.
#[test]
fn a_node_that_forgets_catches_up_after_an_outage_that_its_disk_could_not_hold() {
    let mut net = with_small_disk(100, BLOCK_BYTES);
    net.is_cut_off = true;
    net.grow(400, true);
    net.is_cut_off = false;
    net.restart();
    // Its engine is slow to forget, while new blocks come.
    net.grow(150, true);
    follow(&mut net, 1);
}

// Bug 3300.
#[test]
fn blocks_that_do_not_connect_leave_half_of_a_disk_that_forgets() {
    let mut net = with_small_disk(100, BLOCK_BYTES);
    net.tip = Some(BlockRef::made_up(net.slot.next(), 1));
    net.wait(1);
    net.grow(120, false);
    assert!(net.local_bytes() < 55 * BLOCK_BYTES, "{}", net.describe());
}

// Bug 3642.
#[test]
fn blocks_that_do_not_connect_leave_the_room_that_an_engine_needs_to_reach_its_next_snapshot() {
    catch_up_with_snapshots_every(55);
}

// Bug 3642.
#[test]
#[should_panic(expected = "it stays behind")]
fn an_engine_whose_snapshots_need_nine_tenths_of_the_disk_catches_up_too() {
    catch_up_with_snapshots_every(72);
}

/// With their records and the reserve, about 80 blocks fit the disk.
fn catch_up_with_snapshots_every(period: usize) {
    let mut net = with_small_disk(120, BLOCK_BYTES);
    let mut chain = Vec::new();
    let forget_to_snapshot = |net: &mut Net, chain: &[BlockRef]| {
        let (node, root) = (net.handles().remove(TROUBLED), net.root_of(TROUBLED));
        _ = net.call(node.set_root(net.tip.unwrap()));
        let snapshot = chain.iter().step_by(period).rfind(|&&it| Some(it) <= root).unwrap();
        _ = net.call(node.forget_before(snapshot.slot));
    };
    for _ in 0..period + 3 {
        chain.extend(grow(&mut net, 1));
        forget_to_snapshot(&mut net, &chain);
    }
    assert_eq!(net.root_calls.0, 0, "the disk is too small even without an outage");
    net.is_cut_off = true;
    chain.extend(grow(&mut net, 3 * period as u64));
    net.is_cut_off = false;
    net.restart();
    // New blocks come before its engine has named a root.
    chain.extend((0..60).map(|_| {
        net.grow(1, false);
        net.tip.unwrap()
    }));
    for _ in 0..60 {
        forget_to_snapshot(&mut net, &chain);
        net.wait(1);
    }
    assert_eq!(net.root_of(TROUBLED), net.tip, "it stays behind: {}", net.describe());
}

// Bug 3643.
#[test]
fn a_disk_that_is_shared_with_much_else_is_guarded_by_the_room_that_it_leaves() {
    let (mut net, ..) = with_chain(1, BLOCK_BYTES);
    net.disk().machine().capacity = Some(80 * BLOCK_BYTES);
    net.sectors.shared_bytes = 1 << 40;
    net.restart();
    net.grow(700, true);
    assert!(net.root_of(TROUBLED) < net.tip);
    follow(&mut net, 0);
}

// Bug 3304.
#[test]
fn witnesses_do_not_take_the_space_that_forgetting_frees() {
    let mut net = with_small_disk(80, BLOCK_BYTES);
    net.grow(700, true);
    assert!(net.root_of(TROUBLED) < net.tip);
    follow(&mut net, 0);
}

// Bug 3301.
#[test]
fn a_disk_that_has_filled_with_small_blocks_is_freed_by_the_first_call_to_forget() {
    fill_with_small_blocks_and_forget(0);
}

// Bug 3643.
#[test]
fn so_is_one_that_is_shared_with_much_else() {
    fill_with_small_blocks_and_forget(1 << 40);
}

fn fill_with_small_blocks_and_forget(shared_bytes: u64) {
    let mut net = Net::with_blocks_of(ScheduleKind::Consensus, 2000);
    net.sectors.shared_bytes = shared_bytes;
    net.limit_bytes = None;
    net.disk().machine().capacity = Some(3 << 20);
    net.restart();
    while net.root_of(TROUBLED) == net.tip {
        net.grow(10, true);
    }
    net.grow(30, true);
    net.may_forget = true;
    net.restart();
    let (node, root) = (net.handles().remove(TROUBLED), net.root_of(TROUBLED).unwrap());
    net.call(node.forget_before(root.slot)).unwrap();
    net.name_root(net.tip.unwrap());
    net.wait(20);
    assert_eq!(net.root_of(TROUBLED), net.tip, "{}", net.describe());
}
