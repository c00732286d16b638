//! What follows the first wave, in pushes and laps, and the statuses that take a node out of that.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use kestrel_protocol::{
    Bitmap, BlockStatus, Body, Event, Message, RelayMapId, Report, Route, Time,
};
use kestrel_shred::{BlockRef, Slot};

use crate::net::{Net, Sent, bytes, file, ms, with_links};
use crate::traffic::{
    first_wave_shred, is_later_wave, is_push, is_status, message, rank, shred_in, status_of,
    wave_shred,
};

/// Forty nodes in three layers, with no repair to hide behind. The last ten are followers, so that
/// starving those harms nobody else.
fn unaided() -> Net {
    let mut file = file((0..40).map(|node| u64::from(node < 30)));
    (file.protocol.fanout, file.protocol.repair) = (8, false);
    Net::new(file)
}

/// Keeps the whole first wave from the `starved` nodes.
fn starve(net: &mut Net, starved: Range<usize>) {
    net.meddler = Box::new(move |_, to, body| {
        (!starved.contains(&to) || first_wave_shred(&body).is_none()).then_some(body)
    });
}

fn lose_statuses(_: usize, _: usize, body: Body) -> Option<Body> {
    (!is_status(&body)).then_some(body)
}

/// Publishes a block in slot 0, and waits a second. Returns it, and the packets of its later waves.
fn publish(net: &mut Net, len: usize) -> (BlockRef, Vec<Sent>) {
    net.record();
    let block = net.publish(0, None, &bytes(len, 1));
    net.run(1000);
    (block, net.recorded().into_iter().filter(|sent| is_later_wave(&sent.body)).collect())
}

fn receivers<'a>(sent: impl IntoIterator<Item = &'a Sent>) -> BTreeSet<usize> {
    sent.into_iter().map(|sent| sent.to).collect()
}

fn first_wave_ended(net: &Net, block: BlockRef) -> Time {
    net.nodes[0].when(|event| *event == Event::Sent(block)).unwrap()
}

#[test]
fn nodes_that_have_acknowledged_are_sent_no_later_wave() {
    let mut net = unaided();
    let (block, later) = publish(&mut net, 300_000);
    assert!(net.nodes.iter().all(|node| node.first_wave_sufficed(block)));
    assert_eq!(later.len(), 0);
}

#[test]
fn nodes_that_have_all_become_slow_are_given_longer_to_acknowledge() {
    let mut net = unaided();
    net.run(1000);
    // A block makes more hops than a probe, so it is held up by more than the longer round trip.
    net.distance = |_, _| 60;
    let (block, later) = publish(&mut net, 300_000);
    assert!(net.nodes.iter().all(|node| node.first_wave_sufficed(block)));
    assert_eq!(later.len(), 0);
}

#[test]
fn a_lone_node_that_is_short_is_the_only_one_that_is_sent_more() {
    let mut net = unaided();
    starve(&mut net, 37..38);
    let (block, later) = publish(&mut net, 300_000);
    assert!(net.nodes.iter().all(|node| node.completed(block) == Some(false)));
    assert!(!net.nodes[37].first_wave_sufficed(block), "the client is told of the later wave");
    assert_eq!(receivers(later.iter().filter(|sent| sent.from != 0)), [37].into());
}

#[test]
fn many_nodes_that_are_short_are_served_by_their_partners() {
    let mut net = unaided();
    starve(&mut net, 30..38);
    let (block, later) = publish(&mut net, 300_000);
    assert!(net.nodes.iter().all(|node| node.completed(block) == Some(false)));
    assert!(later.iter().all(|sent| is_push(&sent.body) && sent.from != 0));
    assert!(receivers(&later).into_iter().eq(30..38));
}

#[test]
fn the_later_waves_alone_are_enough_for_nodes_that_have_nothing_at_heavy_loss() {
    for starved in [1..2, 1..9, 1..40] {
        let mut net = unaided();
        net.loss = 0.15;
        starve(&mut net, starved.clone());
        let (block, _) = publish(&mut net, 1_000_000);
        assert!(net.nodes.iter().all(|node| node.completed(block) == Some(false)), "{starved:?}");
    }
}

#[test]
fn the_later_waves_begin_with_the_shreds_that_the_first_wave_left_out() {
    let mut file = file([1; 10]);
    (file.protocol.shreds_per_set, file.protocol.tail_ms) = (140, 0);
    let mut net = Net::new(file);
    net.meddler = Box::new(lose_statuses);
    let (_, later) = publish(&mut net, 200_000);
    let places =
        later.iter().filter(|sent| sent.from == 0).filter_map(|sent| wave_shred(&sent.body));
    let indices = places.filter(|place| place.number == 0).map(|place| place.index);
    assert!(indices.take(256).eq((140..=255).chain(0..140)));
}

#[test]
fn sets_that_a_node_has_acknowledged_are_left_out_of_its_later_waves() {
    let mut net = unaided();
    net.meddler = Box::new(|_, to, body| match wave_shred(&body) {
        Some(place) if to == 37 && place.number == 1 => None,
        _ => Some(body),
    });
    let (_, later) = publish(&mut net, 500_000);
    let numbers = later.iter().filter_map(|sent| Some(wave_shred(&sent.body)?.number));
    assert_eq!(BTreeSet::from_iter(numbers), [1].into());
}

#[test]
fn when_every_acknowledgement_is_lost_every_shred_is_still_sent_and_in_time() {
    let mut net = unaided();
    net.meddler = Box::new(lose_statuses);
    let (block, later) = publish(&mut net, 300_000);
    assert!(later.iter().all(|sent| sent.at < first_wave_ended(&net, block) + ms(650)));
    for node in 1..40 {
        let shreds = later.iter().filter(|it| it.to == node).filter_map(|it| shred_in(&it.body));
        let (routes, places): (Vec<_>, Vec<_>) = shreds.filter(|(_, it)| it.number == 0).unzip();
        assert_eq!(BTreeSet::from_iter(places.iter().map(|place| place.index)).len(), 256);
        assert!(routes.iter().any(|&route| route != routes[0]), "the heads were drawn only once");
    }
}

#[test]
fn an_acknowledgement_speaks_only_for_its_sender_and_its_slot() {
    let mut net = unaided();
    starve(&mut net, 37..38);
    let block = net.publish(0, None, &bytes(300_000, 1));
    net.run(10);
    let claim = |slot| status_of([BlockStatus::Done(Slot(slot)..Slot(slot + 1))]);
    for to in 0..30 {
        (1..37).filter(|&liar| liar != to).for_each(|liar| net.inject(liar, to, claim(0)));
        net.inject(37, to, claim(1));
    }
    net.run(990);
    assert_eq!(net.nodes[37].completed(block), Some(false));
}

#[test]
fn a_replayed_status_does_not_draw_the_sets_that_its_sender_has_since_confirmed() {
    let mut net = unaided();
    net.run_to_slot(0);
    net.record();
    net.publish(0, None, &bytes(300_000, 1));
    net.run(100);
    let old = Vec::from_iter(
        net.recorded().into_iter().filter(|it| it.from == 37 && is_status(&it.body)),
    );
    net.run(40);
    net.record();
    for _ in 0..100 {
        net.run(10);
        old.iter().rev().for_each(|it| net.inject(37, it.to, it.body.clone()));
    }
    assert!(!old.is_empty() && !net.recorded().iter().any(|it| is_later_wave(&it.body)));
}

#[test]
fn a_node_sends_statuses_at_a_fixed_rate() {
    // A block that is sent at once, and one that takes five slots.
    for (len, chunk_len) in [(300_000, 300_000), (6_000_000, 18_000)] {
        let mut net = Net::of(4);
        net.record();
        net.stream(0, &bytes(len, 1), chunk_len);
        net.run(6000);
        let mut times = BTreeMap::<_, Vec<_>>::new();
        for sent in net.recorded().iter().filter(|sent| is_status(&sent.body)) {
            times.entry((sent.from, sent.to)).or_default().push(sent.at);
        }
        assert_eq!(times.len(), 4 * 3);
        assert!(times.values().flat_map(|it| it.windows(2)).all(|it| it[1] - it[0] >= ms(25)));
    }
}

#[test]
fn later_waves_keep_to_what_the_common_link_has_spare_and_end_within_the_promised_second() {
    // Full blocks leave a link of 400 Mbit/s only the least spare share, which is 35%.
    const SPARE_BYTES_PER_MS: usize = 17_500;
    const BURST_BYTES: usize = 500_000;
    let mut file = with_links(2, 400);
    file.validators[0].link_mbit = 10_000;
    let mut net = Net::new(file);
    net.meddler = Box::new(lose_statuses);
    net.record();
    let block = net.publish(0, None, &bytes(8_000_000, 1));
    net.run(3000);
    let later = Vec::from_iter(net.recorded().into_iter().filter(|it| is_later_wave(&it.body)));
    let bytes = |sent: &[Sent]| sent.iter().map(|sent| sent.body.wire_len()).sum::<usize>();
    // So slow a link has no time for a whole lap, and is kept busy to the end.
    let afterwards = &later[later.partition_point(|it| it.at < first_wave_ended(&net, block))..];
    assert!(
        (800..=900).contains(&(bytes(afterwards) / SPARE_BYTES_PER_MS)),
        "{}",
        bytes(afterwards)
    );
    let first_wave_ended = first_wave_ended(&net, block);
    assert!(later.iter().all(|sent| sent.at <= first_wave_ended + ms(850)));
    for first in (0..later.len()).step_by(50) {
        let end = later.partition_point(|sent| sent.at < later[first].at + ms(100));
        assert!(bytes(&later[first..end]) <= 100 * SPARE_BYTES_PER_MS + BURST_BYTES);
    }
}

#[test]
fn silence_draws_three_laps_and_no_more() {
    const SPARE_BYTES_PER_MS: usize = 17_500;
    let mut file = with_links(2, 400);
    file.validators[0].link_mbit = 10_000;
    let mut net = Net::new(file);
    net.meddler = Box::new(lose_statuses);
    // Three laps of every set take 520 ms of the spare rate.
    net.record();
    net.publish(0, None, &bytes(1_550_000, 1));
    net.run(3000);
    let later = net.recorded().into_iter().filter(|it| is_later_wave(&it.body));
    let time = later.map(|sent| sent.body.wire_len()).sum::<usize>() / SPARE_BYTES_PER_MS;
    assert!((500..=540).contains(&time), "{time}");
}

/// When the last packet of the first wave of `slot` would have left the leader's link of 400 Mbit/s.
fn first_wave_left_the_link(sent: &[Sent], slot: Slot) -> Time {
    let (mut free_at, mut left) = (Time(0), Time(0));
    for Sent { at, body, .. } in sent.iter().filter(|sent| sent.from == 0) {
        free_at = free_at.max(*at) + Duration::from_nanos(20 * (body.wire_len() as u64 + 28));
        if first_wave_shred(body).is_some_and(|place| place.slot == slot) {
            left = free_at;
        }
    }
    left
}

#[test]
fn later_waves_yield_to_the_next_slots_first_wave() {
    // Three nodes that never acknowledge are enough to fill the leader's link.
    let sent = |meddler: fn(usize, usize, Body) -> Option<Body>, next_len| {
        let mut net = Net::new(with_links(4, 400));
        net.meddler = Box::new(meddler);
        net.record();
        net.publish(0, None, &bytes(3_000_000, 1));
        net.publish(1, None, &bytes(next_len, 2));
        net.run(390);
        net.recorded()
    };
    for next_len in [1000, 3_000_000] {
        let (calm, contended) =
            (sent(|_, _, body| Some(body), next_len), sent(lose_statuses, next_len));
        let [without, with] = [&calm, &contended].map(|it| first_wave_left_the_link(it, Slot(1)));
        let is_earlier = |it: &&Sent| wave_shred(&it.body).is_some_and(|it| it.slot == Slot(0));
        let earlier_ended = contended.iter().rfind(is_earlier).unwrap().at;
        assert!(earlier_ended > with, "the waves of slot 0 were over too soon to show anything");
        assert!(with < without + ms(10), "it was held up by {:?}", with - without);
    }
}

#[test]
fn a_member_that_never_acknowledges_does_not_use_up_another_nodes_later_waves() {
    const SHORT_OF_A_SET: usize = 1;
    const FOLLOWER: usize = 5;
    for follower_acknowledges in [true, false] {
        let mut file = with_links(6, 500);
        (file.validators[FOLLOWER].stake, file.protocol.repair) = (0, false);
        file.validators[0].link_mbit = 10_000;
        let mut net = Net::new(file);
        net.meddler = Box::new(move |from, to, body| match first_wave_shred(&body) {
            Some(place) if to == SHORT_OF_A_SET && place.number == 1 => None,
            _ if from == FOLLOWER && is_status(&body) && !follower_acknowledges => None,
            _ => Some(body),
        });
        let block = net.stream(0, &bytes(8_000_000, 1), 125_000);
        net.run(3000);
        let completed = net.nodes[SHORT_OF_A_SET].completed(block);
        assert_eq!(completed, Some(false), "the follower acknowledges: {follower_acknowledges}");
    }
}

#[test]
fn a_few_near_members_that_never_acknowledge_do_not_cost_distant_nodes_their_later_waves() {
    // Twelve keys of 140 are hostile. Eight of them outvote the four honest nodes of a distant
    // city, and relay nothing. The other four are near the leader, and do their duty.
    const DISTANT: Range<usize> = 128..132;
    const WITHHOLDERS: Range<usize> = 132..140;
    const NEAR: Range<usize> = 1..5;
    for near_ones_acknowledge in [true, false] {
        let mut file = with_links(140, 1000);
        file.protocol.repair = false;
        let mut net = Net::new(file);
        net.loss = 0.15;
        net.distance = |a, b| if (a < DISTANT.start) == (b < DISTANT.start) { 5 } else { 90 };
        let suspects = Bitmap::from_iter(DISTANT.map(|node| rank(&net, node)));
        net.meddler = Box::new(move |from, _, body| match message(&body) {
            Some(Message::Alive(nonce, challenge, Some(report), _))
                if WITHHOLDERS.contains(&from) =>
            {
                let report = Report { suspects: suspects.clone(), ..report };
                Some(Message::Alive(nonce, challenge, Some(report), Default::default()).encode())
            }
            Some(Message::Status(_)) if NEAR.contains(&from) && !near_ones_acknowledge => None,
            None if WITHHOLDERS.contains(&from) && wave_shred(&body).is_some() => None,
            _ => Some(body),
        });
        let block = net.publish(5, None, &bytes(3_000_000, 1));
        net.run(2000);
        let late =
            Vec::from_iter((0..DISTANT.end).filter(|&it| net.nodes[it].completed(block).is_none()));
        assert_eq!(late, [0; 0], "the near ones acknowledge: {near_ones_acknowledge}");
    }
}

/// The node that [`short_of_the_first_set`] leaves short.
const SHORT: usize = 37;

/// Streams a block over most of slot 0. The first wave leaves one node `lacking` so many shreds of the
/// first set, and the first `lost` later shreds for it are lost too. Returns the block, and all those shreds.
fn short_of_the_first_set(net: &mut Net, lacking: usize, lost: usize) -> (BlockRef, Vec<Sent>) {
    let mut later = 0;
    net.meddler = Box::new(move |_, to, body| {
        let is_of_the_set = wave_shred(&body).is_some_and(|place| place.number == 0);
        later += usize::from(to == SHORT && is_of_the_set && is_later_wave(&body));
        let is_lost = match first_wave_shred(&body) {
            Some(place) => usize::from(place.index) + lacking >= 128,
            None => later <= lost,
        };
        (to != SHORT || !is_of_the_set || !is_lost).then_some(body)
    });
    net.record();
    let block = net.stream(0, &bytes(1_000_000, 1), 16_000);
    net.run(1000);
    assert_eq!(net.nodes[SHORT].completed(block), Some(false), "it lacked {lacking}");
    let is_for_it = |sent: &Sent| {
        let place = wave_shred(&sent.body).filter(|_| is_later_wave(&sent.body));
        sent.to == SHORT && place.is_some_and(|place| place.number == 0)
    };
    (block, net.recorded().into_iter().filter(is_for_it).collect())
}

#[test]
fn a_node_that_is_short_of_an_early_set_is_sent_more_before_the_block_has_ended() {
    let mut net = unaided();
    let (block, later) = short_of_the_first_set(&mut net, 20, 0);
    assert!(later[0].at < first_wave_ended(&net, block));
}

#[test]
fn a_round_is_the_smaller_the_fewer_shreds_a_node_says_that_it_lacks() {
    let sent = |lacking| short_of_the_first_set(&mut unaided(), lacking, 0).1.len();
    let (few, many) = (sent(5), sent(100));
    assert!(few < 128 && 2 * few < many, "{few} shreds, and {many}");
}

#[test]
fn a_round_that_is_lost_is_followed_by_another_once_the_node_could_have_answered() {
    let round = short_of_the_first_set(&mut unaided(), 20, 0).1.len();
    let (_, later) = short_of_the_first_set(&mut unaided(), 20, round);
    let mut pushed_at = BTreeMap::new();
    let gaps = later.iter().filter_map(|it| Some(it.at - pushed_at.insert(it.from, it.at)?));
    let pause = gaps.filter(|&gap| gap > ms(5)).min();
    assert!(pause > Some(ms(40)), "a partner's second round followed after {pause:?}");
}

#[test]
fn claiming_a_huge_shortfall_draws_nothing_from_the_leader_and_two_sets_worth_from_a_partner() {
    let mut net = unaided();
    net.meddler = Box::new(|from, _, body| {
        Some(if from == SHORT && is_status(&body) { status_of([]) } else { body })
    });
    let mut drawn = BTreeMap::<_, usize>::new();
    for sent in publish(&mut net, 300_000).1 {
        assert!(sent.to == SHORT && sent.from != 0);
        *drawn.entry((sent.from, wave_shred(&sent.body).unwrap().number)).or_default() += 1;
    }
    assert_eq!(drawn.into_values().max(), Some(256));
}

// Bug 466.
#[test]
#[should_panic(expected = "a lie draws")]
fn claiming_a_huge_shortfall_draws_no_more_than_the_last_resort() {
    let drawn = |lies: bool| {
        let mut net = unaided();
        net.meddler = Box::new(move |from, _, body| match is_status(&body) {
            true if !lies => None,
            true if from == SHORT => Some(status_of([])),
            _ => Some(body),
        });
        publish(&mut net, 300_000).1.iter().filter(|sent| sent.to == SHORT).count()
    };
    let (silent, lying) = (drawn(false), drawn(true));
    assert!(10 * lying <= 11 * silent, "a lie draws {lying} shreds against {silent}");
}

#[test]
fn a_node_that_the_leader_cannot_reach_gets_every_block_from_the_first_wave() {
    const CUT_OFF: usize = 7;
    for broken in [&[(0, CUT_OFF)][..], &[(CUT_OFF, 0)], &[(0, CUT_OFF), (CUT_OFF, 0)]] {
        let mut net = unaided();
        net.meddler =
            Box::new(move |from, to, body| (!broken.contains(&(from, to))).then_some(body));
        let chain = net.chain(0..25, 30_000);
        net.run(1000);
        let missed = chain.iter().filter(|&&block| !net.nodes[CUT_OFF].first_wave_sufficed(block));
        assert_eq!(Vec::from_iter(missed.map(|block| block.slot.0)), [0; 0], "{broken:?}");
    }
}

#[test]
fn a_node_that_the_leader_cannot_reach_gets_every_block_in_time_at_the_promised_loss() {
    const CUT_OFF: usize = 7;
    let mut net = unaided();
    net.loss = 0.15;
    // Beyond that, the first wave fails it for a third of its shreds, which it cannot tell the leader.
    net.meddler = Box::new(|from, to, body| {
        let is_broken = [(0, CUT_OFF), (CUT_OFF, 0)].contains(&(from, to));
        let is_lost = to == CUT_OFF && first_wave_shred(&body).is_some_and(|it| it.index % 3 == 0);
        (!is_broken && !is_lost).then_some(body)
    });
    for slot in [0, 3, 6, 9] {
        let block = net.publish(slot, None, &bytes(300_000, slot));
        net.run(1000);
        assert_eq!(net.nodes[CUT_OFF].completed(block), Some(false), "slot {slot}");
    }
}

#[test]
fn the_rounds_of_a_small_block_are_spread_over_waves_that_each_carry_a_shred_once() {
    let mut net = unaided();
    net.meddler = Box::new(lose_statuses);
    let (_, later) = publish(&mut net, 5000);
    let to_heads = later.iter().filter(|sent| sent.from == 0).map(|sent| match &sent.body {
        Body::Shred(Route::Tree(map), shred) => (*map, shred.index()),
        other => panic!("{other:?}"),
    });
    let to_heads = Vec::from_iter(to_heads);
    assert_eq!(BTreeSet::from_iter(&to_heads).len(), to_heads.len());
    assert!(BTreeSet::from_iter(to_heads.iter().map(|(map, _)| map)).len() >= 4);
}

#[test]
fn a_node_that_has_just_fallen_silent_is_sent_enough_to_rebuild_a_block_at_heavy_loss() {
    const MUTE: usize = 37;
    let mut net = unaided();
    net.publish(0, None, &bytes(1000, 0));
    net.run(100);
    let mut rng = fastrand::Rng::with_seed(1);
    net.meddler = Box::new(move |from, to, body| {
        let is_lost = to == MUTE && (first_wave_shred(&body).is_some() || rng.f64() < 0.35);
        (from != MUTE && !is_lost).then_some(body)
    });
    let block = net.publish(3, None, &bytes(300_000, 1));
    net.run(1000);
    assert_eq!(net.nodes[MUTE].completed(block), Some(false));
}

#[test]
fn a_node_that_was_never_heard_gets_a_small_block_although_it_loses_most_of_a_round() {
    const MUTE: usize = 37;
    let (mut net, mut run_of_losses) = (unaided(), 100);
    net.meddler = Box::new(move |from, to, body| {
        let is_in_run = to == MUTE && is_later_wave(&body) && run_of_losses > 0;
        run_of_losses -= usize::from(is_in_run);
        let is_lost = is_in_run || (to == MUTE && first_wave_shred(&body).is_some());
        (from != MUTE && !is_lost).then_some(body)
    });
    let block = net.publish(3, None, &bytes(60_000, 1));
    net.run(1000);
    assert_eq!(net.nodes[MUTE].completed(block), Some(false));
}

#[test]
fn a_member_that_has_only_just_fallen_silent_shares_the_later_waves_of_a_wide_failure() {
    const QUIET: usize = 29;
    let mut net = unaided();
    net.run_to_slot(4);
    net.meddler = Box::new(|from, to, body| {
        (from != QUIET && (to < 10 || first_wave_shred(&body).is_none())).then_some(body)
    });
    let block = net.publish(6, None, &bytes(300_000, 1));
    // The last resort has not begun by then.
    net.run(390);
    assert_eq!([QUIET - 1, QUIET].map(|node| net.nodes[node].completed(block)), [Some(false); 2]);
}

#[test]
fn a_block_that_is_unfinished_after_a_slot_goes_on_being_reported() {
    // Node 37 gets the last of the three sets only after 700 ms. It can tell that it is short if it has a shred of that.
    for (shreds_seen, longest_pause) in [(0, ms(125)), (1, ms(25))] {
        let mut net = unaided();
        net.meddler = Box::new(|_, to, body| {
            (to != 37 || wave_shred(&body).is_none_or(|place| place.number < 2)).then_some(body)
        });
        let (block, left) = (net.publish(0, None, &bytes(300_000, 1)), net.now);
        net.record();
        give_of_the_last_set(&mut net, shreds_seen);
        net.run(700);
        give_of_the_last_set(&mut net, usize::MAX);
        net.run(1000);
        assert_eq!(net.nodes[37].completed(block), Some(false));
        let times = times_of_statuses(&mut net, left);
        assert!(times[0] < ms(150) && times.last() > Some(&ms(1000)), "{times:?}");
        for pair in times.windows(2) {
            let pause = pair[1] - pair[0];
            assert!(pair[1] > ms(700) || pause <= longest_pause, "{times:?}");
            assert!(pause <= ms(125) && (pair[1] < ms(850) || pause > ms(25)), "{times:?}");
        }
    }
}

/// Gives node 37 so many shreds of the last set of the block of 300 kB in slot 0.
fn give_of_the_last_set(net: &mut Net, count: usize) {
    for shred in net.shred(0, None, &bytes(300_000, 1))[2].shreds().take(count) {
        net.inject(1, 37, Body::Shred(Route::Tree(RelayMapId::later_wave(0)), shred.into()));
    }
}

/// How long after `left` node 37 sent statuses.
fn times_of_statuses(net: &mut Net, left: Time) -> Vec<Duration> {
    let sent = net.recorded().into_iter().filter(|it| it.from == 37 && is_status(&it.body));
    let mut times = Vec::from_iter(sent.map(|it| it.at - left));
    times.dedup();
    times
}

#[test]
fn statuses_slow_down_once_the_waves_of_an_unfinished_block_have_ended() {
    let last_quick_status = |shreds_seen| {
        let mut net = unaided();
        net.meddler =
            Box::new(|_, _, body| wave_shred(&body).is_none_or(|it| it.number < 2).then_some(body));
        net.publish(0, None, &bytes(300_000, 1));
        let left = net.now;
        net.record();
        give_of_the_last_set(&mut net, shreds_seen);
        net.run(4000);
        let times = times_of_statuses(&mut net, left);
        times.windows(2).rfind(|it| it[1] - it[0] <= ms(25)).map(|it| it[1])
    };
    assert_eq!(last_quick_status(0), None);
    let last = last_quick_status(1).unwrap();
    assert!((ms(850)..ms(1200)).contains(&last), "{last:?}");
}

#[test]
fn a_node_that_cannot_send_gets_streamed_blocks_in_time_at_the_promised_loss() {
    // It falls silent as the first block begins, in a cluster with and without other receivers.
    for (mut net, mute) in [(unaided(), 37), (Net::of(2), 1)] {
        net.loss = 0.15;
        net.run_to_slot(4);
        net.meddler = Box::new(move |from, _, body| (from != mute).then_some(body));
        for slot in [4, 8, 32] {
            let block = net.stream(slot, &bytes(2_000_000, slot), 32_000);
            net.run(1000);
            assert_eq!(net.nodes[mute].completed(block), Some(false), "node {mute}, slot {slot}");
        }
    }
}
