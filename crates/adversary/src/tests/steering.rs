//! The attackers that aim at what honest nodes learn.

use kestrel_protocol::{Bitmap, Position, RelayMap, Report, Status, WaveTrees};

use super::*;

/// A test bench at the first of three sybils among 30 nodes, which have these faults.
fn sybil(faults: &[&str]) -> Bench {
    let faults = faults.iter().map(|keys| format!("[[fault]]\npick = 'sybils'\n{keys}\n"));
    let text = "slots = 10\nblocks.size = '1kB'\nvalidators = { count = 30, sybils = 3 }\n";
    Bench::of(&(text.to_owned() + &String::from_iter(faults)), |_| 27)
}

/// A test bench at the leader of slot 4 among 30 nodes, which cheats in this way.
fn cheat(keys: &str) -> Bench {
    let text = "slots = 6\nblocks.size = '300kB'\nvalidators.count = 30";
    let fault = format!("[[fault]]\nfrom_slot = 4\nuntil_slot = 5\n{keys}");
    Bench::of(&format!("{text}\n{fault}"), |script| script.slots[4].leader)
}

fn messages(sent: Vec<(usize, Body)>) -> Vec<Message> {
    let message = |(_, body)| match body {
        Body::Message(bytes) => Message::parse(&bytes).ok(),
        _ => None,
    };
    sent.into_iter().filter_map(message).collect()
}

/// The route and the set's number of each shred of `slot` that `to` is sent until `end`.
fn shreds_to(bench: &mut Bench, to: usize, slot: u64, end: Micros) -> Vec<(Route, u16)> {
    let shred = |(receiver, body)| match body {
        Body::Shred(route, shred) if receiver == to && shred.signed_header().slot.0 == slot => {
            Some((route, shred.signed_header().number))
        }
        _ => None,
    };
    bench.bodies_until(end).into_iter().filter_map(shred).collect()
}

fn alive(report: Option<Report>) -> Message {
    Message::Alive(Nonce::at(Time(0)), 7, report, Default::default())
}

#[test]
fn one_attackers_keys_can_be_mute_and_stall_and_complain_at_once() {
    let mut bench = sybil(&["kind = 'stall'", "kind = 'mute'", "kind = 'complain'"]);
    let (position, suspects) = (Position::UNKNOWN, Bitmap::default());
    let report = Report { position, delivery_percent: Some(99), suspects };
    bench.pass_to(0, 0, Message::Status(Status::default()).encode());
    bench.pass_to(0, 0, alive(Some(report.clone())).encode());
    let is_false_receipt = |it: &Message| matches!(it, Message::Receipt(it) if it.grant == 1);
    let at_once = messages(bench.bodies_until(79 * MILLI));
    assert!(at_once.len() == 2 && at_once.iter().all(is_false_receipt), "{at_once:?}");
    let complaint = Report { delivery_percent: Some(0), suspects: (0..27).collect(), ..report };
    assert_eq!(messages(bench.bodies_until(80 * MILLI)), [alive(Some(complaint))]);
}

#[test]
fn answers_that_are_held_back_come_just_before_the_askers_slot_and_few_of_them() {
    let mut bench = sybil(&["kind = 'stall'\nhold = true"]);
    let leader = bench.script.slots[9].leader;
    (0..50).for_each(|_| bench.pass_to(3_250 * MILLI, leader, alive(None).encode()));
    assert_eq!(bench.bodies_until(3_350 * MILLI), []);
    assert_eq!(bench.bodies_until(3_520 * MILLI).len(), 5);
}

#[test]
fn a_clique_passes_shreds_only_to_its_own() {
    let mut bench = sybil(&["kind = 'withhold'\nclique = true"]);
    let body = Body::Shred(Route::Tree(RelayMapId::DEFAULT), bench.first_shred(0));
    [0, 28].into_iter().for_each(|to| bench.pass_to(MILLI, to, body.clone()));
    assert_eq!(bench.bodies_until(SECOND), [(28, body)]);
}

#[test]
fn empty_trees_are_announced_and_their_sets_begun_but_nothing_is_sent_down_them() {
    let mut bench = cheat("kind = 'empty-trees'");
    let to = bench.peer();
    let begun = Vec::from_iter((0..8).map(|number| (Route::LATER_WAVE, number)));
    assert_eq!(shreds_to(&mut bench, to, 4, 9 * SECOND), begun);
    assert_eq!(bench.adversary.poll_cheated(), Some(Slot(4)));
    assert_eq!(messages(cheat("kind = 'empty-trees'").bodies_until(9 * SECOND)).len(), 29);
}

#[test]
fn a_trickle_begins_one_set_at_a_time_from_before_its_slot_until_long_after() {
    let mut bench = cheat("kind = 'trickle'");
    let to = bench.peer();
    for (number, end) in (0..).zip([1, 3, 4, 5]) {
        let begun = shreds_to(&mut bench, to, 4, end * SECOND);
        assert_eq!(begun, [(Route::Tree(RelayMapId::DEFAULT), number)]);
    }
}

#[test]
fn a_made_up_parent_is_followed_by_the_honest_blocks_shreds_as_repair() {
    let mut bench = cheat("kind = 'mislabel'");
    let parent = bench.script.slots[4].parent.unwrap();
    assert_eq!((parent.slot, bench.script.version(parent)), (Slot(3), None));
    let to = bench.peer();
    assert!(!shreds_to(&mut bench, to, 4, 1_200 * MILLI).is_empty());
    let labelled = [0, 1, 2].map(|number| (Route::Repair, number));
    assert_eq!(shreds_to(&mut bench, to, 3, 9 * SECOND), labelled);
}

#[test]
fn bad_sets_are_shown_one_by_one_to_the_poorest_nodes() {
    let shown = shreds_to(&mut cheat("kind = 'bad-code'\none_by_one = true"), 29, 4, 9 * SECOND);
    let pushed = |number| shown.iter().filter(|&&it| it == (Route::LATER_WAVE, number)).count();
    assert_eq!([pushed(0), pushed(1)], [128, 128]);
}

#[test]
fn a_sole_relay_jam_has_each_head_serve_the_victims_as_leaves_for_as_long_as_is_asked() {
    let mut bench = cheat("kind = 'jam'\nsole_relay = true\nfor_ms = 4000");
    let (head, Body::Message(bytes)) = bench.bodies_until(1_900 * MILLI).remove(0) else {
        panic!()
    };
    let Ok(Message::RelayMap(part)) = Message::parse(&bytes) else { panic!() };
    let map = RelayMap::from_parts([&part], 30).unwrap();
    let trees = WaveTrees::new(&bench.cluster, Slot(4), part.id, &map);
    let tree = trees.tree(0, 0);
    assert_eq!(tree.head().get(), head);
    assert!(tree.children(tree.head()).any(|it| it.validator.get() == 29 && !it.has_duty));

    bench.bodies_until(5_500 * MILLI);
    assert_eq!(bench.adversary.poll_cheated(), None);
    assert!(!bench.bodies_until(6 * SECOND).is_empty());
    assert_eq!(bench.adversary.poll_cheated(), Some(Slot(4)));
}
