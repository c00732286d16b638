//! Recovery by partners and an echo.

use std::collections::BTreeSet;
use std::ops::Range;

use kestrel_protocol::{
    BlockStatus, Body, Counter, KeyPrefix, MAX_DATAGRAM_BYTES, Message, Need, RelayMapId, Route,
    ShredBitmap, Status, ValidatorFile, default_map,
};
use kestrel_shred::{BareShred, BlockRef, Slot};
use proptest::prelude::*;

use crate::net::{Net, Sent, bytes, file, id_of, key, ms};
use crate::traffic::{announcement, first_wave_shred, is_push, status_in, status_of, wave_shred};

/// A cluster with no repair to hide behind. The members from `staked` on have no stake, so that starving those harms
/// nobody else.
fn partnered(count: usize, staked: usize) -> ValidatorFile {
    let mut file = file((0..count).map(|node| u64::from(node < staked)));
    (file.protocol.fanout, file.protocol.repair) = (8, false);
    file
}

fn lose(net: &mut Net, is_lost: impl Fn(usize, usize, &Body) -> bool + 'static) {
    net.meddler = Box::new(move |from, to, body| (!is_lost(from, to, &body)).then_some(body));
}

fn starve(net: &mut Net, starved: Range<usize>) {
    lose(net, move |_, to, body| starved.contains(&to) && first_wave_shred(body).is_some());
}

/// Publishes a block in slot 0, waits a second, and checks that every linked node has it. Returns what was sent.
#[track_caller]
fn deliver(net: &mut Net, len: usize) -> Vec<Sent> {
    net.run_to_slot(0);
    net.record();
    let block = net.publish(0, None, &bytes(len, 1));
    net.run(1000);
    assert_all_have(net, block);
    net.recorded()
}

#[track_caller]
fn assert_all_have(net: &Net, block: BlockRef) {
    assert_eq!(net.linked().position(|node| node.completed(block) != Some(false)), None);
}

fn leaders_extra(net: &Net) -> [u64; 2] {
    [Counter::TopUpShreds, Counter::LapShreds].map(|it| net.nodes[0].count(it))
}

#[test]
fn a_first_wave_that_suffices_is_followed_by_nothing() {
    let mut net = Net::new(partnered(40, 30));
    let sent = deliver(&mut net, 300_000);
    assert!(!sent.iter().any(|it| is_push(&it.body)));
    assert_eq!(leaders_extra(&net), [0, 0]);
}

#[test]
fn a_node_that_gets_its_blocks_sends_twenty_statuses_a_second() {
    let mut net = Net::new(partnered(40, 30));
    net.run_to_slot(0);
    let before = net.nodes[39].count(Counter::StatusesSent);
    net.chain(0..10, 100_000);
    net.run_to_slot(10);
    let sent = net.nodes[39].count(Counter::StatusesSent) - before;
    assert!((78..=82).contains(&sent), "{sent} in 4 s");
}

#[test]
fn partners_serve_the_nodes_that_the_first_wave_missed_at_no_cost_to_the_leader() {
    let mut net = Net::new(partnered(40, 30));
    starve(&mut net, 35..40);
    let sent = deliver(&mut net, 1_000_000);
    let pushed = BTreeSet::from_iter(sent.iter().filter(|it| is_push(&it.body)).map(|it| it.to));
    assert_eq!(pushed, (35..40).collect());
    assert_eq!(leaders_extra(&net), [0, 0]);
}

#[test]
fn the_first_block_after_a_pause_reaches_a_node_that_saw_nothing_of_it() {
    let mut net = Net::new(partnered(7, 7));
    net.run_to_slot(200);
    starve(&mut net, 6..7);
    let block = net.publish(200, None, &bytes(100_000, 1));
    net.run(1000);
    assert_all_have(&net, block);
}

#[test]
fn one_honest_partner_is_enough_when_the_others_withhold() {
    let mut net = Net::new(partnered(40, 30));
    net.run(1500);
    net.record();
    net.run_to_slot(0);
    let sent = net.recorded();
    let honest = sent
        .iter()
        .rfind(|it| it.from == 39 && it.to != 0 && status_in(&it.body).is_some())
        .unwrap()
        .to;
    lose(&mut net, move |from, to, body| {
        to == 39 && (first_wave_shred(body).is_some() || (is_push(body) && from != honest))
    });
    deliver(&mut net, 1_000_000);
}

#[test]
fn partners_that_have_died_are_replaced() {
    let mut net = Net::new(partnered(40, 30));
    net.run(1500);
    let partners = |net: &mut Net| {
        net.record();
        net.run(400);
        let sent =
            net.recorded().into_iter().filter(|it| it.from == 39 && status_in(&it.body).is_some());
        BTreeSet::from_iter(sent.map(|it| it.to))
    };
    let dead = partners(&mut net);
    dead.iter().for_each(|&node| net.nodes[node].linked = false);
    net.run(3700);
    let new = partners(&mut net);
    assert!(dead.len() == 8 && new.len() == 8 && new.is_disjoint(&dead), "{dead:?} {new:?}");
}

#[test]
fn a_node_whose_bare_shreds_are_all_garbled_is_pushed_whole_ones() {
    let mut net = Net::new(partnered(40, 30));
    net.meddler = Box::new(|_, to, body| match body {
        Body::Bare(map, shred) if to == 39 => Some(Body::Bare(
            map,
            BareShred::new(shred.place(), vec![7; shred.payload().len()].into()),
        )),
        _ => Some(body),
    });
    deliver(&mut net, 300_000);
    assert!(net.nodes[39].count(Counter::GarbledSets) > 0);
}

#[test]
fn a_leader_tops_up_a_first_wave_of_which_a_fifth_is_lost() {
    let mut net = Net::new(partnered(40, 40));
    net.distance = |_, _| 2;
    lose(
        &mut net,
        |from, _, body| matches!(body, Body::Shred(_, shred) if from == 0 && shred.index() % 5 == 1),
    );
    let block = net.stream(0, &bytes(1_500_000, 1), 40_000);
    net.run(100);
    assert_all_have(&net, block);
    assert!(matches!(leaders_extra(&net), [(1..), 0]), "{:?}", leaders_extra(&net));
}

#[test]
fn laps_bring_a_block_whose_first_wave_and_every_status_are_lost() {
    let mut net = Net::new(partnered(40, 40));
    net.run_to_slot(0);
    net.loss = 0.15;
    (36..40).for_each(|node| net.nodes[node].linked = false);
    lose(&mut net, |_, _, body| first_wave_shred(body).is_some() || status_in(body).is_some());
    deliver(&mut net, 1_000_000);
}

#[test]
fn a_path_that_has_become_longer_does_not_put_off_the_laps_beyond_the_promise() {
    let mut net = Net::new(partnered(10, 10));
    net.run(1000);
    net.distance = |from, to| if from.min(to) == 0 { 120 } else { 3 };
    starve(&mut net, 1..10);
    deliver(&mut net, 100_000);
}

#[test]
fn heads_that_withhold_cannot_hide_that_by_echoing_that_all_has_arrived() {
    let mut net = Net::new(partnered(100, 100));
    net.distance = |from, to| if from.max(to) <= 10 { 1 } else { 40 };
    net.meddler = Box::new(|from, _, body| match (from, status_in(&body)) {
        (1..=10, Some(status)) => {
            let blocks = vec![BlockStatus::Done(Slot(0)..Slot(9))];
            Some(Message::Status(Status { blocks, ..status }).encode())
        }
        (1..=10, None) => matches!(body, Body::Message(_)).then_some(body),
        _ => Some(body),
    });
    let sent = deliver(&mut net, 200_000);
    assert!(
        sent.iter().all(|it| it.from != 0 || first_wave_shred(&it.body).is_none() || it.to <= 10)
    );
}

#[test]
fn a_leader_cannot_aim_a_later_wave_by_signing_its_map() {
    let mut net = Net::new(partnered(10, 10));
    net.run_to_slot(0);
    let map =
        announcement(&net, 0, 0, RelayMapId::later_wave(0), &default_map(&net.cluster, Slot(0)));
    let refused = net.nodes[1].count(Counter::PacketUnsolicited);
    net.inject(0, 1, map);
    assert_eq!(net.nodes[1].count(Counter::PacketUnsolicited), refused + 1);
}

#[test]
fn a_member_that_claims_to_lack_everything_gets_two_sets_worth_and_only_from_its_circle() {
    let mut net = Net::new(partnered(200, 200));
    net.nodes[199].paused = true;
    net.record();
    net.publish(0, None, &bytes(130_000, 1));
    for _ in 0..40 {
        (0..199).for_each(|node| net.inject(199, node, status_of([])));
        net.run(25);
    }
    let mut pushed = [0; 200];
    net.recorded()
        .iter()
        .filter(|it| it.to == 199 && is_push(&it.body))
        .for_each(|it| pushed[it.from] += 1);
    assert!(pushed.iter().all(|&count| count <= 256), "{pushed:?}");
    assert!((30..90).contains(&pushed.iter().filter(|&&count| count > 0).count()), "{pushed:?}");
}

#[test]
fn leaders_that_starve_a_node_neither_fill_its_link_nor_hold_up_an_honest_block() {
    let mut file = partnered(20, 19);
    file.validators.iter_mut().for_each(|it| it.link_mbit = if it.stake > 0 { 1000 } else { 30 });
    file.leaders = [1, 2, 0].map(|node| key(node).public()).into();
    let mut net = Net::new(file);
    starve(&mut net, 19..20);
    net.run_to_slot(2);
    let hostile = [(0, 1), (1, 2)].map(|(slot, leader)| {
        let sets = net.shred(slot, None, &bytes(4_000_000, slot));
        for shred in sets.iter().flat_map(|set| set.shreds().take(set.header().shape.data())) {
            (3..19).for_each(|to| {
                net.inject(leader, to, Body::Shred(Route::Push, shred.clone().into()))
            });
        }
        id_of(&sets)
    });
    net.run(100);
    net.record();
    let honest = net.publish(2, None, &bytes(200_000, 1));
    net.run(800);
    let pushes = net.recorded().into_iter().filter(|it| it.to == 19 && is_push(&it.body));
    let mbit = pushes.map(|it| it.body.wire_len()).sum::<usize>() / 100_000;
    assert!((15..=30).contains(&mbit), "{mbit} Mbit/s");
    assert_eq!(net.nodes[19].completed(honest), Some(false));
    assert_eq!(hostile.map(|block| net.nodes[19].completed(block)), [None; 2]);
}

#[test]
fn a_node_that_has_no_room_is_pushed_nothing() {
    let mut net = Net::new(partnered(20, 19));
    net.meddler = Box::new(|from, to, body| match status_in(&body) {
        Some(status) if from == 19 => {
            Some(Message::Status(Status { spare_mbit: 0, ..status }).encode())
        }
        _ => (to != 19 || first_wave_shred(&body).is_none()).then_some(body),
    });
    net.record();
    let block = net.publish(0, None, &bytes(100_000, 1));
    net.run(1000);
    assert!(!net.recorded().iter().any(|it| is_push(&it.body)));
    assert_eq!([18, 19].map(|node| net.nodes[node].completed(block)), [Some(false), None]);
}

#[test]
fn statuses_grow_neither_with_the_blocks_a_second_nor_at_a_leader_with_the_members() {
    for (members, slot_ms) in [(40, 100), (40, 10), (120, 10)] {
        let mut net = Net::new(ValidatorFile {
            slot_ms,
            max_block_bytes: 1000,
            ..partnered(members, members)
        });
        net.run_to_slot(0);
        net.record();
        net.chain(0..1000 / u64::from(slot_ms), 10);
        net.run_until(net.cluster.clock().start(Slot(0)) + ms(1000));
        let mut sent = net.recorded();
        sent.retain(|it| status_in(&it.body).is_some());
        // Every 25 ms a node tells eight partners and the leader, and the leader hears two panels and its wards.
        let busiest =
            (0..members).map(|node| sent.iter().filter(|it| it.from == node).count()).max();
        assert!(busiest <= Some(41 * 9), "{busiest:?} from one of {members}, every {slot_ms} ms");
        let heard =
            BTreeSet::from_iter(sent.iter().filter(|it| it.to == 0).map(|it| it.from)).len();
        assert!((10..=60).contains(&heard), "{heard} of {members}, every {slot_ms} ms");
    }
}

#[test]
fn unfinished_blocks_of_other_slots_do_not_crowd_the_running_ones_out_of_a_status() {
    // One lane in ten has left every block unfinished, for 2,000 places either way.
    let blocks = (0..400).flat_map(|nth| {
        let (slot, sets) = (Slot(10 * nth), vec![Need { shreds: 100, held: None }; 128]);
        [
            BlockStatus::Open { slot, first: 0, sets },
            BlockStatus::Done(slot.next()..Slot(slot.0 + 9)),
        ]
    });
    let whole = Status { until: Slot(4000), blocks: blocks.collect(), ..Status::default() };
    let mut status = whole.clone();
    status.fit_around(Slot(2000));
    let read = status_in(&Message::Status(status).encode()).unwrap();
    assert!((1850..2150).map(Slot).all(|slot| read.need(slot, 7) == whole.need(slot, 7)));
    assert_eq!([0, 9, 3990, 3999].map(|slot| read.need(Slot(slot), 0)), [None; 4]);
}

#[test]
fn heavy_loss_is_seldom_taken_for_silence() {
    let mut net = Net::new(partnered(40, 40));
    net.loss = 0.4;
    net.chain(0..20, 128_000);
    let blind: u64 = net.nodes.iter().map(|it| it.count(Counter::BlindShreds)).sum();
    assert!(blind < 39 * 20 * 125 / 2, "{blind} shreds were pushed blindly");
}

fn need() -> impl Strategy<Value = Need> {
    any::<(u8, Option<[u8; 32]>)>()
        .prop_map(|(shreds, held)| Need { shreds, held: held.map(ShredBitmap) })
}

proptest! {
    #[test]
    fn a_status_that_is_cut_to_fit_a_datagram_says_nothing_false(
        entries in prop::collection::vec((0..3u64, 0..3u64, 0..300u16, prop::collection::vec(need(), 0..40)), 0..150),
    ) {
        let mut status = Status::default();
        for (gap, done, first, sets) in entries {
            let slot = Slot(status.until.0 + gap);
            status.until = Slot(slot.0 + done.max(1));
            status.blocks.push(match done {
                0 => BlockStatus::Open { slot, first, sets },
                _ => BlockStatus::Done(slot..status.until),
            });
        }
        let body = Message::Status(status.clone()).encode();
        prop_assert!(body.wire_len() <= MAX_DATAGRAM_BYTES);
        let read = status_in(&body).unwrap();
        prop_assert!(read.until == status.until && read.blocks.len() >= status.blocks.len().min(35));
        for slot in (0..status.until.0).map(Slot) {
            for number in (0..400).step_by(3) {
                let [truth, told] = [&status, &read].map(|it| it.need(slot, number));
                let truth = truth.filter(|_| slot >= read.from);
                let is_too_far = read.halvings > 0 && truth.is_some() && told.is_none() && number >= 8;
                let without_bitmap = truth.map(|it| Need { held: None, ..it });
                prop_assert!(told == truth || told == without_bitmap || is_too_far);
            }
        }
    }

    #[test]
    fn any_bytes_may_claim_to_be_a_status(
        rest in prop::collection::vec(prop::sample::select(&[0, 1, 2, 0x7f, 0x80, 0xff]), 0..120),
    ) {
        if let Ok(Message::Status(status)) = Message::parse(&[&[30], &rest[..]].concat()) {
            status.need(Slot(1), u16::MAX);
            prop_assert_eq!(status_in(&Message::Status(status.clone()).encode()), Some(status));
        }
    }
}

#[test]
fn a_node_is_not_pushed_the_shreds_that_wait_in_its_socket() {
    let mut net = Net::new(partnered(40, 30));
    net.run_to_slot(0);
    net.distance = |_, to| if to == 39 { 200 } else { 20 };
    net.with(39, |it, now| it.note_unread(now));
    let sent = deliver(&mut net, 300_000);
    assert_eq!(sent.iter().filter(|it| is_push(&it.body)).count(), 0);
}

#[test]
fn a_status_of_few_large_blocks_is_cut_without_leaving_any_out() {
    let open = |slot| BlockStatus::Open { slot, first: 0, sets: vec![Need::EVERYTHING; 60] };
    let blocks = (0..30).map(Slot).map(open).collect();
    let status = Status { until: Slot(30), blocks, ..Status::default() };
    assert_eq!(status_in(&Message::Status(status).encode()).unwrap().blocks.len(), 30);
}

// Bug 745.
#[test]
fn a_member_that_has_been_dead_for_half_a_minute_is_sent_little_more_than_a_live_one() {
    const DEAD: usize = 39;
    let mut net = Net::new(partnered(40, 30));
    net.run_to_slot(0);
    net.nodes[DEAD].paused = true;
    net.chain(0..75, 10);
    net.run_to_slot(78);
    net.record();
    net.publish(78, None, &bytes(500_000, 1));
    net.run(1000);
    let sent = net.recorded();
    let [dead, live] = [DEAD, DEAD - 1]
        .map(|to| sent.iter().filter(|it| it.to == to && wave_shred(&it.body).is_some()).count());
    assert!(dead <= 2 * live, "a dead member is sent {dead} shreds, and a live one {live}");
}

/// Whether two of `staked` members are in each other's circles, by the rule of `docs/partners.md`.
fn share_a_circle(nodes: [usize; 2], staked: usize) -> bool {
    let [a, b] = nodes.map(|node| KeyPrefix::from(&key(node).public()).0);
    let z = (a ^ b).wrapping_add(0x9e37_79b9_7f4a_7c15);
    let z = (z ^ (z >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let z = (z ^ (z >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    (u128::from(z ^ (z >> 31)) * staked as u128) >> 64 < 64
}

// Bug 732. The attacker needs only the victim's key to choose its own.
#[test]
#[should_panic(expected = "the victim has no honest partner")]
fn cheap_keys_that_were_chosen_for_a_victims_circle_cannot_keep_a_block_from_it() {
    const NODES: usize = 80;
    let victim = (1..NODES).find(|&it| !share_a_circle([0, it], NODES)).unwrap();
    let is_chosen = move |node| node != victim && share_a_circle([node, victim], NODES);
    let mut file = file((0..NODES).map(|node| if is_chosen(node) { 1 } else { 1_000_000 }));
    file.protocol.repair = false;
    let mut net = Net::new(file);
    lose(&mut net, move |from, to, body| {
        to == victim && (first_wave_shred(body).is_some() || (is_push(body) && is_chosen(from)))
    });
    let block = net.publish(0, None, &bytes(300_000, 1));
    net.run(1000);
    assert!(net.nodes[victim].completed(block).is_some(), "the victim has no honest partner");
}

#[test]
fn a_member_that_has_long_been_silent_gets_blocks_in_time_while_a_fifth_withholds() {
    const SILENT: usize = 39;
    let mut net = Net::new(partnered(40, 30));
    net.run_to_slot(0);
    lose(&mut net, |from, _, _| from == SILENT);
    net.chain(0..40, 10);
    net.loss = 0.15;
    lose(&mut net, |from, to, body| {
        from == SILENT || (to == SILENT && from % 5 == 1 && wave_shred(body).is_some())
    });
    for (slot, len) in (42..102).step_by(3).zip([10, 3000, 60_000, 500_000].into_iter().cycle()) {
        net.run_to_slot(slot);
        let block = net.publish(slot, None, &bytes(len, slot));
        net.run(1000);
        assert_eq!(net.nodes[SILENT].completed(block), Some(false), "slot {slot}");
    }
}

#[test]
fn members_that_fall_silent_together_are_pushed_little_and_still_get_their_blocks() {
    const SILENT: Range<usize> = 36..40;
    let mut net = Net::new(partnered(40, 40));
    net.chain(0..5, 10);
    net.loss = 0.15;
    lose(&mut net, |from, _, _| SILENT.contains(&from));
    net.chain(5..15, 10);
    net.record();
    let blocks = net.chain(15..25, 500_000);
    net.run(1000);
    for node in &net.nodes[SILENT] {
        assert!(blocks.iter().all(|&it| node.completed(it) == Some(false)));
    }
    let sent = net.recorded();
    let to_them = || sent.iter().filter(|it| SILENT.contains(&it.to));
    let pushed = to_them().filter(|it| is_push(&it.body)).count();
    let waves = to_them().filter(|it| first_wave_shred(&it.body).is_some()).count();
    assert!(pushed < waves, "{pushed} pushes beside {waves} shreds of waves");
}

// Bug 3821.
#[test]
fn a_member_that_cannot_send_needs_no_feeder_although_others_are_silent_too() {
    const SILENT: Range<usize> = 36..40;
    let mut file = partnered(40, 40);
    file.protocol.stripes = Some(true);
    let mut net = Net::new(file);
    net.chain(0..5, 10);
    lose(&mut net, |from, to, body| {
        SILENT.contains(&from) || (SILENT.contains(&to) && first_wave_shred(body).is_some())
    });
    net.chain(5..35, 10);
    let blocks = net.chain(35..38, 200_000);
    net.run(1000);
    assert!(blocks.iter().all(|&it| net.nodes[39].completed(it) == Some(false)));
}

// Bug 400.
#[test]
#[should_panic(expected = "nobody else pushes")]
fn a_node_whose_partners_all_withhold_is_pushed_every_block_by_others() {
    const VICTIM: usize = 39;
    let mut net = Net::new(partnered(40, 30));
    net.distance = |a, b| 5 + (a + b) as u64 % 40;
    let sent = deliver(&mut net, 10);
    let is_from_ward =
        |it: &&Sent| it.from == VICTIM && status_in(&it.body).is_some_and(|it| it.spare_mbit > 0);
    let partners = BTreeSet::from_iter(sent.iter().filter(is_from_ward).map(|it| it.to));
    lose(&mut net, move |from, to, body| {
        let is_short = first_wave_shred(body).is_some_and(|it| it.index % 2 == 1);
        to == VICTIM && (is_short || (is_push(body) && partners.contains(&from)))
    });
    for slot in [3, 6, 9, 30, 33] {
        net.run_to_slot(slot);
        let block = net.publish(slot, None, &bytes(300_000, slot));
        net.run(1000);
        assert_eq!(net.nodes[VICTIM].completed(block), Some(false), "nobody else pushes");
    }
}
