//! Followers that fall behind together (F6).

use kestrel_protocol::{Body, Counter, FeedPolicy, Message, ScheduleKind, ValidatorFile};
use kestrel_shred::{BlockRef, Lanes, Slot};

use crate::consensus_slots::{launch, open_at, publish};
use crate::followers::{allow, follower, open_net};
use crate::net::*;
use crate::traffic::message;

/// A block of this many slots ago has been final for nearly 5 s.
const SLOTS_IN_FIVE_SECONDS: usize = 12;

/// Publishes `count` more blocks. None of the `nodes` may meanwhile be current without a block of 5 s ago.
/// If their clients do not go by their own nodes, consensus gives them each root a slot after its block.
fn extend(net: &mut Net, chain: &mut Vec<BlockRef>, count: usize, nodes: &[usize]) {
    for _ in 0..count {
        let slot = net.cluster.clock().next_after(net.now).0;
        chain.push(net.publish(slot, chain.last().copied(), &bytes(2000, slot)));
        if let Some(&root) = chain.iter().rev().nth(1).filter(|_| !net.names_roots) {
            nodes.iter().for_each(|&node| _ = net.with(node, |it, now| it.set_root(now, root)));
        }
        let Some(&old) = chain.iter().rev().nth(SLOTS_IN_FIVE_SECONDS) else { continue };
        for &node in nodes {
            let is_behind = net.nodes[node].completed(old).is_none();
            assert!(
                !(is_behind && net.is_current(node)),
                "current and behind: {node} in slot {slot}"
            );
        }
    }
}

/// Has `liar` tell every follower of a tip that does not exist.
fn make_up_tip(net: &mut Net, liar: usize, slot: u64) {
    let tip = Some(BlockRef::made_up(Slot(slot), 1));
    net.meddler = Box::new(move |from, to, body| match message(&body) {
        Some(Message::Tip(nonce, .., digests)) if from == liar && to > 2 => {
            Some(Message::Tip(nonce, tip, digests).encode())
        }
        _ => Some(body),
    });
}

fn assert_stay_ready(net: &mut Net, nodes: &[usize]) {
    for _ in 0..200 {
        net.run(100);
        assert!(nodes.iter().all(|&it| net.is_ready(it)));
    }
}

// Bug 289.
#[test]
fn followers_with_slow_clocks_do_not_keep_each_other_current() {
    for slow_ms in [1000, 2000, 2500, 3000, 3500, 4000, 5000, 8000, 20_000] {
        let (mut net, mut chain) = (open_net(), Vec::new());
        // A first process would not answer requests that are dated so early.
        (0..2).for_each(|node| net.nodes[node].protocol.note_earlier_process());
        net.say_nothing_is_final(0..3);
        let pair = [follower(&mut net, &[0, 4]), follower(&mut net, &[1, 3])];
        let all = [pair[0], pair[1], follower(&mut net, &[pair[0]])];
        extend(&mut net, &mut chain, 80, &all);
        net.run(200);
        assert!(all.iter().all(|&it| net.is_current(it)));
        pair.iter().for_each(|&it| net.set_clock(it, -slow_ms));
        extend(&mut net, &mut chain, 120, &all);
        pair.iter().for_each(|&it| net.set_clock(it, 0));
        extend(&mut net, &mut chain, 25, &all);
        assert!(all.iter().all(|&it| net.is_current(it)), "{slow_ms} ms");
    }
}

// Bug 289.
#[test]
fn followers_whose_clocks_drift_slow_do_not_keep_each_other_current() {
    let (mut net, mut chain) = (open_net(), Vec::new());
    let pair = [follower(&mut net, &[0, 4]), follower(&mut net, &[1, 3])];
    let all = [pair[0], pair[1], follower(&mut net, &[pair[0]])];
    extend(&mut net, &mut chain, 30, &all);
    for step in 0..250 {
        pair.iter().for_each(|&it| net.set_clock(it, -50 * step));
        extend(&mut net, &mut chain, 1, &all);
    }
}

#[test]
fn followers_with_an_honest_way_are_current_beside_an_upstream_that_names_a_future_tip() {
    let (mut net, mut chain) = (open_net().naming_roots(), Vec::new());
    net.nodes[2].protocol.set_feed_policy(FeedPolicy { keys: Vec::new(), anyone_up_to: 8 });
    let honest = follower(&mut net, &[1]);
    let first = follower(&mut net, &[2, honest]);
    let second = follower(&mut net, &[2, first]);
    let all = [first, second, follower(&mut net, &[second])];
    extend(&mut net, &mut chain, 20, &all);
    make_up_tip(&mut net, 2, u64::MAX);
    for slot in 0..150 {
        extend(&mut net, &mut chain, 1, &all);
        assert!(net.is_current(first), "after {slot} slots");
        assert!(slot < 50 || all.iter().all(|&it| net.is_current(it)), "after {slot} slots");
    }
    // The chain halts.
    assert_stay_ready(&mut net, &all);
}

#[derive(Clone, Copy)]
enum Fault {
    HungDisk,
    FullDisk,
    NoLongDatagrams,
}

fn begin_fault(net: &mut Net, faulty: &[usize], fault: Fault) {
    match fault {
        Fault::HungDisk => faulty.iter().for_each(|&it| net.nodes[it].stalled = Some(Vec::new())),
        Fault::FullDisk => faulty.iter().for_each(|&it| net.nodes[it].disk.full = true),
        Fault::NoLongDatagrams => {
            let faulty = faulty.to_vec();
            let passes = move |to, body: &Body| !faulty.contains(&to) || body.wire_len() < 600;
            net.meddler = Box::new(move |_, to, body| passes(to, &body).then_some(body));
        }
    }
}

/// Tiers of two followers that each name both of the tier above. Returns the first of each.
fn tiers(net: &mut Net, count: usize) -> Vec<usize> {
    let mut above = [0, 1];
    let add_tier = |_| {
        above = [follower(net, &above), follower(net, &above)];
        above[0]
    };
    (0..count).map(add_tier).collect()
}

/// One follower of each tier gets the fault, after `sound_slots`.
fn assert_tiers_find_that_they_are_behind(
    mut net: Net,
    count: usize,
    fault: Fault,
    sound_slots: usize,
) {
    let mut chain = Vec::new();
    let faulty = tiers(&mut net, count);
    extend(&mut net, &mut chain, sound_slots, &faulty);
    assert!(faulty.iter().all(|&it| net.is_current(it)));
    begin_fault(&mut net, &faulty, fault);
    extend(&mut net, &mut chain, 50, &faulty);

    // The fault ends in a halted chain, beside a liar.
    make_up_tip(&mut net, faulty[0] + 1, chain.last().unwrap().slot.0 + 1);
    for &node in &faulty {
        net.nodes[node].disk.full = false;
        if net.nodes[node].stalled.is_some() {
            net.unstall(node);
        }
    }
    net.run(30_000);
    assert!(faulty.iter().all(|&it| net.nodes[it].protocol.tip() == chain.last().copied()));
    assert_stay_ready(&mut net, &faulty);
}

// Bug 292.
#[test]
fn a_few_tiers_of_followers_that_stall_together_stop_being_current_within_five_seconds() {
    for (fault, count) in [(Fault::HungDisk, 4), (Fault::FullDisk, 4), (Fault::NoLongDatagrams, 2)]
    {
        (60..65).for_each(|slots| {
            assert_tiers_find_that_they_are_behind(open_net().naming_roots(), count, fault, slots)
        });
    }
}

// Bug 292.
#[test]
fn fourteen_tiers_of_followers_whose_disks_fail_together_stop_being_current_within_five_seconds() {
    for fault in [Fault::HungDisk, Fault::FullDisk] {
        (100..103).for_each(|slots| {
            assert_tiers_find_that_they_are_behind(open_net().naming_roots(), 14, fault, slots)
        });
    }
}

// Bug 292.
#[test]
fn fourteen_distant_tiers_of_followers_that_stall_together_stop_being_current_within_five_seconds()
{
    let mut net = open_net().naming_roots();
    net.distance = |from, to| if from.max(to) > 2 { 100 } else { 20 };
    assert_tiers_find_that_they_are_behind(net, 14, Fault::HungDisk, 200);
}

// Bug 292.
#[test]
fn fourteen_tiers_of_followers_that_get_no_shreds_stop_being_current_within_five_seconds() {
    assert_tiers_find_that_they_are_behind(
        open_net().naming_roots(),
        14,
        Fault::NoLongDatagrams,
        100,
    );
}

// Bug 309.
#[test]
fn a_ring_of_three_followers_is_fed_again_soon_after_their_validator_has_restarted() {
    let (mut net, mut chain) = (open_net().naming_roots(), Vec::new());
    let allow = |net: &mut Net| {
        net.nodes[2].protocol.set_feed_policy(FeedPolicy { keys: Vec::new(), anyone_up_to: 8 })
    };
    allow(&mut net);
    let ring = [4, 5, 3].map(|next| follower(&mut net, &[2, next]));
    extend(&mut net, &mut chain, 20, &ring);
    net.run(200);
    // The chain halts, so no block shows that a feed brings nothing.
    for _restart in 0..20 {
        net.restart(2, net.nodes[2].disk.clone());
        allow(&mut net);
        net.run(10_000);
        for _ in 0..100 {
            net.run(100);
            let depths = ring.map(|it| net.nodes[it].protocol.feed_status().depth);
            assert!(depths.iter().all(|&it| it <= Some(3)), "the ring feeds itself: {depths:?}");
        }
    }
}

// Bug 316.
#[test]
fn followers_with_an_honest_way_are_current_beside_a_validator_whose_clock_is_fast() {
    let leaders = (0..3).map(|it| key(it).public()).collect();
    let (mut net, mut chain) =
        (Net::new(ValidatorFile { leaders, ..file([1; 3]) }).naming_roots(), Vec::new());
    for node in &mut net.nodes {
        node.protocol.set_feed_policy(FeedPolicy { keys: Vec::new(), anyone_up_to: 2 });
    }
    let pair = [follower(&mut net, &[0, 4]), follower(&mut net, &[1, 3])];
    let all = [pair[0], pair[1], follower(&mut net, &[pair[0]])];
    extend(&mut net, &mut chain, 30, &all);
    net.run(200);
    net.set_clock(0, 5000);
    for slot in 30..250 {
        net.run_to_slot(slot);
        let (parent, early) = (chain.last().copied(), Slot(slot + SLOTS_IN_FIVE_SECONDS as u64));
        if net.cluster.leader(Slot(slot)).get() != 0 {
            chain.push(net.publish(slot, parent, &bytes(2000, slot)));
        }
        // Validator 0 leads by its own clock, and nobody builds on its blocks.
        if slot >= 50 && net.cluster.leader(early).get() == 0 {
            net.with(0, |protocol, now| {
                protocol.begin_block(now, early, parent).unwrap();
                protocol.append_block(now, early, bytes(2000, early.0).into()).unwrap();
                protocol.finish_block(now, early).unwrap();
            });
        }
        for node in all.into_iter().filter(|_| slot >= 100) {
            let tip = net.nodes[node].protocol.tip().unwrap();
            assert!(tip.slot >= chain[chain.len() - 5].slot);
            assert!(net.is_current(node), "caught up and not current: {node} in slot {slot}");
        }
    }
}

/// Two followers name a validator and each other. Their clocks are set back, and later they get the fault.
fn assert_slow_followers_find_that_they_are_behind(slow_ms: i64, fault: Fault) {
    for sound_slots in 50..58 {
        let (mut net, mut chain) = (open_net(), Vec::new());
        let pair = [follower(&mut net, &[0, 4]), follower(&mut net, &[1, 3])];
        extend(&mut net, &mut chain, 30, &pair);
        pair.iter().for_each(|&it| net.set_clock(it, -slow_ms));
        extend(&mut net, &mut chain, sound_slots, &pair);
        begin_fault(&mut net, &pair, fault);
        extend(&mut net, &mut chain, 25, &pair);
    }
}

#[test]
fn followers_with_sound_clocks_stop_being_current_within_five_seconds_of_a_stall() {
    for fault in [Fault::FullDisk, Fault::HungDisk, Fault::NoLongDatagrams] {
        assert_slow_followers_find_that_they_are_behind(0, fault);
        assert_slow_followers_find_that_they_are_behind(400, fault);
    }
}

// Bug 317.
#[test]
fn followers_with_clocks_two_seconds_slow_and_full_disks_stop_being_current_within_five_seconds() {
    assert_slow_followers_find_that_they_are_behind(2200, Fault::FullDisk);
}

// Bug 317.
#[test]
fn followers_with_clocks_one_second_slow_and_no_shreds_stop_being_current_within_five_seconds() {
    assert_slow_followers_find_that_they_are_behind(1000, Fault::NoLongDatagrams);
}

/// A follower names validator 0 and two siblings, which each name another validator. One sibling names
/// that follower too, and feeds a line of tiers. The link to its validator is cut in slot 100.
fn assert_sibling_fails_over(fast_ms: i64) {
    let leaders = (0..3).map(|it| key(it).public()).collect();
    let (mut net, mut chain) =
        (Net::new(ValidatorFile { leaders, ..file([1; 3]) }).naming_roots(), Vec::new());
    for node in &mut net.nodes {
        node.protocol.set_feed_policy(FeedPolicy { keys: Vec::new(), anyone_up_to: 2 });
    }
    let first = follower(&mut net, &[0, 4, 5]);
    let sibling = follower(&mut net, &[1, first]);
    follower(&mut net, &[2]);
    let mut line = vec![sibling];
    for tier in 0..3 {
        line.push(follower(&mut net, &[line[tier]]));
    }
    extend(&mut net, &mut chain, 30, &line);
    net.run(200);
    net.set_clock(0, fast_ms);
    for slot in 30..250 {
        net.run_to_slot(slot);
        let (parent, early) = (chain.last().copied(), Slot(slot + SLOTS_IN_FIVE_SECONDS as u64));
        if net.cluster.leader(Slot(slot)).get() != 0 {
            chain.push(net.publish(slot, parent, &bytes(2000, slot)));
        }
        // Validator 0 leads by its own clock, and nobody builds on its blocks.
        if fast_ms > 0 && slot >= 50 && net.cluster.leader(early).get() == 0 {
            net.with(0, |protocol, now| {
                protocol.begin_block(now, early, parent).unwrap();
                protocol.append_block(now, early, bytes(2000, early.0).into()).unwrap();
                protocol.finish_block(now, early).unwrap();
            });
        }
        let is_fed = |&node: &usize| net.nodes[node].protocol.feed_status().depth.is_some();
        if slot == 100 {
            assert!(line.iter().all(is_fed));
            let is_cut = move |ends| ends == (1, sibling) || ends == (sibling, 1);
            net.meddler = Box::new(move |from, to, body| (!is_cut((from, to))).then_some(body));
        } else if slot >= 200 {
            assert!(net.is_current(first));
            assert!(line.iter().all(is_fed), "no feed beside a current upstream in slot {slot}");
        }
    }
}

#[test]
fn a_follower_that_loses_its_validator_is_fed_by_its_sibling() {
    assert_sibling_fails_over(0);
}

// Bug 319.
#[test]
fn a_follower_that_loses_its_validator_is_fed_by_a_sibling_whose_validator_has_a_fast_clock() {
    assert_sibling_fails_over(5000);
}

/// A slow clock delays the blocks, and so the roots of a client that goes by its own node.
#[test]
fn followers_that_name_their_own_blocks_stay_current_no_longer_than_their_clocks_are_slow() {
    for (slow_ms, fault) in [(2200, Fault::FullDisk), (1000, Fault::NoLongDatagrams)] {
        for sound_slots in 50..58 {
            let (mut net, mut chain) = (open_net().naming_roots(), Vec::new());
            let pair = [follower(&mut net, &[0, 4]), follower(&mut net, &[1, 3])];
            extend(&mut net, &mut chain, 30, &pair);
            assert!(pair.iter().all(|&it| net.is_current(it)));
            pair.iter().for_each(|&it| net.set_clock(it, -slow_ms));
            extend(&mut net, &mut chain, sound_slots, &[]);
            begin_fault(&mut net, &pair, fault);
            let slots = SLOTS_IN_FIVE_SECONDS + (slow_ms as usize).div_ceil(400);
            for _ in 0..25 {
                extend(&mut net, &mut chain, 1, &[]);
                let old = chain[chain.len() - 1 - slots];
                let is_behind = |node: usize| net.nodes[node].completed(old).is_none();
                assert!(!pair.iter().any(|&it| is_behind(it) && net.is_current(it)));
            }
        }
    }
}

// Bug 812.
#[test]
fn as_many_unfed_followers_as_there_are_lanes_all_learn_of_a_block_after_a_quiet_spell() {
    let lanes = Lanes::new(4).unwrap();
    let mut net = Net::new(ValidatorFile { lanes, ..file([1]) });
    allow(&mut net, 0, &[], 1);
    let followers = [(); 4].map(|()| follower(&mut net, &[0]));
    let block = net.publish(lanes.first_place(Slot(20)).0, None, &bytes(2000, 0));
    net.run(5000);
    assert_eq!(followers.map(|it| net.nodes[it].completed(block).is_some()), [true; 4]);
}

// Bug 811.
#[test]
fn a_follower_stays_ready_and_keeps_its_feeder_if_finality_takes_more_blocks_than_it_can_keep() {
    for lag in [4, 8] {
        let (schedule, max_block_bytes) = (ScheduleKind::Consensus, 1_000_000);
        let mut net = launch(ValidatorFile {
            schedule,
            max_block_bytes,
            leaders: Vec::new(),
            ..file([1; 4])
        });
        let (node, mut chain) = (4, Vec::new());
        net.add_node();
        net.restart(node, Disk::default());
        for upstream in [1, 2] {
            allow(&mut net, upstream, &[], 1);
            net.with(node, |protocol, now| {
                let number = protocol.add_trusted_upstream(now, key(upstream).public());
                protocol.locate_upstream(now, number, vec![address(upstream)]);
            });
        }
        for count in 0..30 {
            let slot = net.cluster.clock().next_after(net.now).0;
            net.run_to_slot(slot);
            (0..4).for_each(|validator| open_at(&mut net, validator, slot, 0));
            chain.push(publish(&mut net, 0, slot, chain.last().copied(), max_block_bytes));
            if let Some(&root) = chain.iter().rev().nth(lag) {
                net.finalize(0..4, root);
            }
            net.run(350);
            assert!(count < 15 || net.is_ready(node), "lag {lag}, block {count}");
        }
        assert_eq!(net.nodes[node].protocol.counters()[Counter::FeedsWithheld], 0);
    }
}

// Bug 744.
#[test]
fn a_follower_whose_feed_is_withheld_takes_none_from_below_itself() {
    assert_no_ring_forms(false);
}

// Bug 1285.
#[test]
#[should_panic(expected = "the followers have formed a ring")]
fn no_ring_forms_through_a_follower_of_a_release_that_passes_no_traces_on() {
    assert_no_ring_forms(true);
}

/// The first of three followers in a line has its feed withheld, and names the last as an upstream.
fn assert_no_ring_forms(second_drops_traces: bool) {
    let mut net = open_net();
    // Validator 2 has no feed left, but answers repair.
    allow(&mut net, 2, &[], 1);
    follower(&mut net, &[2]);
    net.run(500);
    let line = [&[1, 6][..], &[4], &[5, 2]].map(|upstreams| follower(&mut net, upstreams));
    net.run_to_slot(5);
    net.meddler = Box::new(move |from, to, body| {
        if second_drops_traces
            && to == line[1]
            && matches!(message(&body), Some(Message::Trace(..)))
        {
            return None;
        }
        Some(body).filter(|body| (from, to) != (1, line[0]) || matches!(body, Body::Message(_)))
    });
    let mut parent = None;
    for slot in 6..30 {
        parent = Some(net.publish(slot, parent, &bytes(10_000, slot)));
        let depths = line.map(|it| net.nodes[it].protocol.feed_status().depth);
        assert!(
            depths.iter().all(|&it| it <= Some(3)),
            "the followers have formed a ring: {depths:?}"
        );
    }
}
