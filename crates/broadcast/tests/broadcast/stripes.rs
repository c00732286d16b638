//! First waves that go by stripes: whom a leaf chooses, what happens when nodes disagree, and what a leader cannot do.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use kestrel_protocol::{
    Body, Cluster, Counter, EpochSpec, Errand, Event, Layout, Message, RelayMapId, Route, STRIPES,
    StripeSet, ValidatorFile,
};
use kestrel_shred::{BareShred, BlockRef, Lanes, Slot};

use crate::bare_shreds::garbled;
use crate::net::{Net, Sent, bytes, ending, file, key, ms, onward, validator, with_links};
use crate::traffic::{message, wave_shred};

const NODES: usize = 40;

/// `file` with stripes that have carriers, and without repair.
pub fn striped(mut file: ValidatorFile) -> ValidatorFile {
    (file.protocol.stripes, file.protocol.fanout, file.protocol.repair) = (Some(true), 8, false);
    file
}

fn city(node: usize) -> usize {
    node % 2
}

fn two_cities() -> Net {
    let mut net = Net::new(striped(with_links(NODES, 1000)));
    net.distance = |a, b| if city(a) == city(b) { 2 } else { 60 };
    net
}

/// Publishes a block in `slot`, and returns it with all that was sent in the next 350 ms.
pub fn broadcast(net: &mut Net, slot: u64) -> (BlockRef, Vec<Sent>) {
    net.run_to_slot(slot);
    net.record();
    let block = net.publish(slot, None, &bytes(600_000, slot));
    net.run(350);
    (block, net.recorded())
}

fn bare(sent: &[Sent]) -> impl Iterator<Item = &Sent> {
    sent.iter().filter(|it| matches!(it.body, Body::Bare(..)))
}

/// The most copies of one bare shred that any node was sent.
fn most_copies(sent: &[Sent]) -> usize {
    let mut copies = BTreeMap::new();
    for sent in bare(sent) {
        let place = wave_shred(&sent.body).unwrap();
        *copies.entry((sent.to, place.slot, place.number, place.index)).or_insert(0) += 1;
    }
    copies.into_values().max().unwrap_or(0)
}

/// Those of `nodes` that did not have `block` within a second of the end of its first wave.
pub fn late(net: &Net, block: BlockRef, nodes: Range<usize>) -> Vec<usize> {
    let sent =
        net.nodes.iter().find_map(|it| it.when(|event| *event == Event::Sent(block))).unwrap();
    let is_it =
        |event: &Event| matches!(event, Event::Complete { info, .. } if info.block == block);
    nodes.filter(|&it| net.nodes[it].when(is_it).is_none_or(|at| at > sent + ms(1000))).collect()
}

#[test]
fn with_every_message_lost_each_member_still_gets_each_shred_once() {
    for stakes in [vec![1; NODES], Vec::from_iter((0..NODES as u64).rev().map(|it| it.pow(4)))] {
        let mut net = Net::new(striped(file(stakes)));
        net.meddler = Box::new(|_, _, body| message(&body).is_none().then_some(body));
        let (block, sent) = broadcast(&mut net, 0);
        assert!(net.nodes[1..].iter().all(|it| it.first_wave_sufficed(block)));
        assert_eq!(most_copies(&sent), 1);
    }
}

#[test]
fn leaves_choose_carriers_in_their_own_city_and_give_up_the_default_ones() {
    let mut net = two_cities();
    let (block, sent) = broadcast(&mut net, 0);
    assert!(net.nodes[1..].iter().all(|it| it.first_wave_sufficed(block)));
    assert_eq!(most_copies(&sent), 1);
    let crossing = bare(&sent).filter(|it| city(it.from) != city(it.to)).count();
    assert!(10 * crossing < bare(&sent).count(), "{crossing} bare shreds went to the other city");
}

#[test]
fn queues_move_no_leaf_to_another_feeder() {
    let feeders = |sent: &[Sent]| BTreeSet::from_iter(bare(sent).map(|it| (it.from, it.to)));
    let mut net = two_cities();
    let before = feeders(&broadcast(&mut net, 5).1);
    net.distance = |a, b| if city(a) == city(b) { 2 } else { 60 } + if a % 4 < 2 { 45 } else { 0 };
    let after = feeders(&broadcast(&mut net, 30).1);
    assert!(after.is_subset(&before), "{} ties are new", after.difference(&before).count());
}

#[test]
fn restarts_make_no_block_late_and_the_copies_that_they_cause_soon_end() {
    let mut net = two_cities();
    net.loss = 0.15;
    for slot in 1..4 {
        net.run_to_slot(slot);
        for node in (0..4).map(|it| 4 * slot as usize + it) {
            net.restart(node, Default::default());
        }
        let (block, _) = broadcast(&mut net, slot);
        net.run(if slot == 3 { 700 } else { 0 });
        assert_eq!(late(&net, block, 16..NODES), [0; 0]);
        assert!(slot < 3 || late(&net, block, 1..16).is_empty());
    }
    net.loss = 0.0;
    let (block, sent) = broadcast(&mut net, 50);
    assert!(net.nodes[1..].iter().all(|it| it.first_wave_sufficed(block)));
    assert_eq!(most_copies(&sent), 1);
}

#[test]
fn a_member_that_can_no_longer_send_is_served_before_and_after_its_wishes_lapse() {
    const MUTE: usize = 5;
    let mut net = two_cities();
    net.run_to_slot(0);
    net.meddler = Box::new(|from, _, body| (from != MUTE).then_some(body));
    for slot in (0..50).step_by(5) {
        let (block, _) = broadcast(&mut net, slot);
        net.run(700);
        assert_eq!(late(&net, block, 1..NODES), [0; 0], "slot {slot}");
    }
}

#[test]
fn members_that_die_or_withhold_are_soon_neither_heads_nor_feeders() {
    const FAILING: Range<usize> = 32..NODES;
    for is_dead in [true, false] {
        let mut net = two_cities();
        net.run_to_slot(0);
        net.meddler = Box::new(move |from, _, body| {
            (!FAILING.contains(&from) || (!is_dead && message(&body).is_some())).then_some(body)
        });
        let blocks = Vec::from_iter((0..16).map(|slot| broadcast(&mut net, slot).0));
        let (block, sent) = broadcast(&mut net, 16);
        assert!(blocks.iter().all(|&it| late(&net, it, 1..FAILING.start).is_empty()));
        assert!(net.nodes[1..FAILING.start].iter().all(|it| it.first_wave_sufficed(block)));

        let honest = |it: &&Sent| !FAILING.contains(&it.from) && it.to == 1;
        let handed = sent.iter().filter(|it| matches!(it.body, Body::Shred(Route::Head(_), _)));
        let (wasted, handed): (Vec<_>, Vec<_>) = handed.partition(|it| FAILING.contains(&it.to));
        assert!(10 * wasted.len() < handed.len(), "{} of {}", wasted.len(), handed.len());
        let layout = Layout::new(&net.cluster, net.cluster.epoch(block.slot));
        let places = sent.iter().filter(honest).filter_map(|it| wave_shred(&it.body));
        let heard: StripeSet =
            places.map(|it| layout.stripe((it.slot, it.number, it.index))).collect();
        assert!(heard.iter().count() >= STRIPES - 4, "{heard:?}");
    }
}

#[test]
fn members_that_wish_for_every_stripe_fill_no_carriers_link_and_starve_nobody() {
    const GREEDY: Range<usize> = 28..NODES;
    let mut net = two_cities();
    net.meddler = Box::new(|from, _, body| match message(&body) {
        Some(Message::Wish(nonce, mut wish)) if GREEDY.contains(&from) => {
            wish.stripes.iter_mut().for_each(|it| it.1 = StripeSet::ALL);
            Some(Message::Wish(nonce, wish).encode())
        }
        _ => Some(body),
    });
    let (block, sent) = broadcast(&mut net, 5);
    assert!(net.nodes[1..].iter().all(|it| it.first_wave_sufficed(block)));
    // A link of 1 Gbit/s carries under three copies of full blocks.
    let one_copy = sent.iter().filter(|it| it.to == 1 && wave_shred(&it.body).is_some()).count();
    for carrier in 0..NODES {
        assert!(bare(&sent).filter(|it| it.from == carrier).count() < 3 * one_copy);
    }
}

#[test]
fn a_leader_with_all_the_stake_serves_the_members_itself() {
    for members in [3, 12] {
        let mut net = Net::new(striped(file((0..members).map(|it| u64::from(it == 0)))));
        let (block, _) = broadcast(&mut net, 0);
        assert!(net.nodes[1..].iter().all(|it| it.first_wave_sufficed(block)));
    }
}

/// Another member forges every bare shred of each of these `slots`. Returns which of their first waves were spoiled.
fn spoiled_by_forgers(slots: [u64; 3]) -> Vec<bool> {
    const FORGERS: Range<usize> = 17..20;
    let mut file = striped(with_links(FORGERS.end, 1000));
    file.protocol.fanout = 200;
    let mut net = Net::new(file);
    let mut spoiled = Vec::new();
    for (forger, slot) in FORGERS.zip(slots) {
        net.run_to_slot(slot);
        for shred in net.shred(slot, None, &bytes(600_000, slot)).iter().flat_map(|it| it.shreds())
        {
            let forged = garbled(Body::Bare(RelayMapId::FIRST_WAVE, BareShred::from(&shred)));
            (1..FORGERS.start).for_each(|victim| net.inject(forger, victim, forged.clone()));
        }
        let (block, _) = broadcast(&mut net, slot);
        net.run(700);
        assert_eq!(late(&net, block, 1..FORGERS.start), [0; 0]);
        spoiled.push(!net.nodes[1..FORGERS.start].iter().all(|it| it.first_wave_sufficed(block)));
    }
    spoiled
}

#[test]
fn members_that_take_turns_at_forging_every_bare_shred_spoil_only_one_first_wave() {
    assert_eq!(spoiled_by_forgers([0, 5, 10]), [true, false, false]);
}

// Bug 731.
#[test]
fn forgers_cannot_spoil_another_first_wave_in_every_minute() {
    assert_eq!(spoiled_by_forgers([0, 5, 150])[1..], [false; 2], "a first wave is spoiled again");
}

/// Four lanes, which the nodes 0 to 3 keep, on links of 125 Mbit/s.
fn four_lanes(fanout: u32) -> Net {
    let mut file = striped(with_links(NODES, 125));
    (file.lanes, file.slots_per_leader, file.leaders) = (Lanes::new(4).unwrap(), 0, Vec::new());
    (file.max_block_bytes, file.protocol.fanout) = (1_000_000, fanout);
    Net::new(file)
}

#[test]
fn leaders_that_hand_every_head_every_shred_fill_no_link_and_delay_no_other_lane() {
    const SPREAD: Errand = Errand::Spread { twice: true, echo: false };
    for fanout in [8, 200] {
        let mut net = four_lanes(fanout);
        net.run_to_slot(16);
        // Lanes 1 to 3 send their running slots and those that they have saved up, in first waves and in laps.
        let mut floods = Vec::from_iter([5, 6, 7, 17, 18, 19, 21, 22, 23].map(|place| {
            let sets = net.shred(place, None, &bytes(400_000, place));
            (place as usize % 4, Vec::from_iter(sets.iter().flat_map(|set| set.shreds())))
        }));
        let mut block = None;
        for tick in 0..400 {
            if tick == 200 {
                net.record();
                block = Some(net.publish(20, None, &bytes(50_000, 1)));
            }
            for (leader, shreds) in &mut floods {
                let route = Route::Head(if tick % 4 == 0 { Errand::Lap } else { SPREAD });
                let body = Body::Shred(route, shreds.pop().unwrap().into());
                (4..NODES).for_each(|head| net.inject(*leader, head, body.clone()));
            }
            net.run(2);
        }
        let sent = net.recorded();

        for node in 0..NODES {
            let relayed = sent.iter().filter(|it| it.to == node && it.from >= 4);
            let relayed = relayed.filter(|it| wave_shred(&it.body).is_some());
            let mbit = relayed.map(|it| 8 * it.body.wire_len()).sum::<usize>() / 400_000;
            assert!(
                (20..=125).contains(&mbit),
                "node {node} was sent {mbit} Mbit/s, fanout {fanout}"
            );
        }
        assert!(net.nodes[4..].iter().all(|it| it.completed(block.unwrap()) == Some(false)));
    }
}

#[test]
fn only_its_leader_can_make_a_node_the_head_of_a_shred_and_only_once() {
    let mut net = four_lanes(200);
    net.run_to_slot(4);
    let shred = net.shred(4, None, &bytes(50_000, 1))[0].shred(1);
    let body = Body::Shred(Route::Head(Errand::Spread { twice: false, echo: false }), shred.into());
    let relayed = [1, 0, 0].map(|from| {
        net.record();
        net.inject(from, 9, body.clone());
        net.run(30);
        bare(&net.recorded()).count()
    });
    assert_eq!(relayed, [0, NODES - 1, 0]);
}

#[test]
fn a_leader_sends_no_map_and_probes_no_more_than_any_other_member() {
    let mut net = four_lanes(8);
    net.run_to_slot(0);
    net.record();
    (0..20).for_each(|place| _ = net.publish(place, None, &bytes(20_000, place)));
    net.run(400);
    let mut wishes = [0; NODES];
    for sent in net.recorded() {
        let message = message(&sent.body);
        assert!(!matches!(message, Some(Message::RelayMap(_))));
        wishes[sent.from] += usize::from(matches!(message, Some(Message::Wish(..))));
    }
    assert!(wishes.iter().all(|it| (25..=100).contains(it)), "{wishes:?} in 2 s");
}

#[test]
fn blocks_too_small_to_reach_many_heads_draw_no_lap() {
    let mut net = four_lanes(8);
    (0..8).for_each(|place| _ = net.publish(place, None, &bytes(place as usize * 1000, place)));
    net.run(1500);
    assert!(
        net.nodes
            .iter()
            .all(|it| it.count(Counter::LapShreds) + it.count(Counter::TopUpShreds) == 0)
    );
}

#[test]
fn feeders_are_chosen_for_an_epoch_before_it_starts() {
    let mut net = Net::new(ending(9, striped(file(vec![1; NODES]))));
    net.distance = two_cities().distance;
    let validators = Vec::from_iter((0..NODES).map(|node| validator(node, 100 + node as u64)));
    let epoch =
        EpochSpec { leaders: vec![key(0).public()], ..EpochSpec::new(onward(10), validators) };
    (0..NODES).for_each(|node| net.with(node, |it, now| it.add_epoch(now, epoch.clone())).unwrap());
    for slot in [9, 10] {
        let (block, sent) = broadcast(&mut net, slot);
        assert!(net.nodes[1..].iter().all(|it| it.first_wave_sufficed(block)));
        let crossing = bare(&sent).filter(|it| city(it.from) != city(it.to)).count();
        assert!(10 * crossing < bare(&sent).count(), "{crossing} in slot {slot}");
    }
}

#[test]
fn keys_with_little_stake_get_few_seats_and_a_whale_gets_no_more_than_its_cap() {
    let stakes = [vec![1 << 40], vec![1 << 30; 269], vec![1 << 20; 30]].concat();
    let cluster = Cluster::new(striped(file(stakes))).unwrap();
    let layout = Layout::new(&cluster, cluster.epoch(Slot(0)));
    let seats =
        |ranks: Range<usize>| ranks.map(|it| layout.seats(it).iter().count()).sum::<usize>();
    assert_eq!(seats(0..300), STRIPES * layout.carriers(0).len());
    assert!(seats(270..300) <= 1);
    // Two fifths of its link carry five fourths of the stream.
    assert!(seats(0..1).abs_diff(seats(0..300) * 5 / 4 / 300) <= 1);
}

#[test]
fn heads_that_were_late_for_one_block_are_heads_of_the_next() {
    let mut net = Net::new(striped(with_links(8, 1000)));
    net.run_to_slot(0);
    net.distance = |from, _| if from >= 5 { 150 } else { 20 };
    broadcast(&mut net, 0);
    net.distance = |_, _| 20;
    let (_, sent) = broadcast(&mut net, 2);
    assert!(sent.iter().any(|it| it.to >= 5 && matches!(it.body, Body::Shred(Route::Head(_), _))));
}

// Bug 729. A head's share of a link is what it would be among 2,000 members on 1 Gbit/s.
#[test]
fn a_leader_that_gives_every_head_one_stripe_cannot_exceed_its_carriers_burst() {
    const LINK_MBIT: usize = 20;
    let mut file = striped(with_links(NODES, LINK_MBIT as u32));
    file.max_block_bytes = file.protocol.coding.set_bytes();
    let block = bytes(file.max_block_bytes, 1);
    let mut net = Net::new(file);
    net.run_to_slot(0);
    let layout = Layout::new(&net.cluster, net.cluster.epoch(Slot(0)));
    let spread = Errand::Spread { twice: true, echo: false };
    let set = net.shred(0, None, &block).remove(0);
    let of_one_stripe = set.shreds().filter(|it| layout.stripe((Slot(0), 0, it.index())) == 0);
    net.record();
    for (shred, errand) in of_one_stripe.zip([spread, spread, spread, Errand::Lap]) {
        let body = Body::Shred(Route::Head(errand), shred.into());
        (1..NODES).for_each(|head| net.inject(0, head, body.clone()));
    }
    net.run(150);
    let mut received = [0; NODES];
    for sent in net.recorded().iter().filter(|it| wave_shred(&it.body).is_some()) {
        received[sent.to] += sent.body.wire_len();
    }
    // The heads share half a link for 150 ms.
    let (most, allowed) = (received.into_iter().max().unwrap(), LINK_MBIT * 125 / 2 * 150);
    assert!(most <= allowed, "{most} bytes in one burst, where {allowed} are allowed");
}

// Bug 730.
#[test]
#[should_panic(expected = "of the duty")]
fn keys_with_little_stake_get_little_duty_in_a_fast_stream_too() {
    let mut file = striped(file([vec![50; 200], vec![1; 100]].concat()));
    (file.lanes, file.slots_per_leader, file.leaders) = (Lanes::new(16).unwrap(), 0, Vec::new());
    (file.slot_ms, file.max_block_bytes) = (50, 250_000);
    let cluster = Cluster::new(file).unwrap();
    let layout = Layout::new(&cluster, cluster.epoch(Slot(0)));
    let share: f64 = (200..300).map(|rank| layout.share(rank)).sum();
    assert!(share < 0.1, "a hundredth of the stake has {share:.2} of the duty");
}
