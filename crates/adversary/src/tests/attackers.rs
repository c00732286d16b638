//! The attackers that aim at the choice of relays, or at the next leader's slot.

use std::collections::BTreeMap;

use kestrel_protocol::{Bitmap, BlockStatus, Position, RelayMap, Report, Status, WaveTrees};

use super::*;
use crate::capture::{LANDMARK_DELAY, Plan};

const A_THIRD_LIES: &str = "
    slots = 1
    validators.count = 300
    blocks.size = '1kB'
    network = { link_mbit = 1000, top_link_mbit = 10000 }
    fault = [{ kind = 'withhold', from_slot = 1, stake = 0.33, lie = true }]";

impl Bench {
    fn liar() -> Self {
        Self::of(A_THIRD_LIES, |script| script.faults[0].nodes[0])
    }

    pub(super) fn pass_to(&mut self, now: Micros, to: usize, body: Body) {
        self.adversary.pass(now, to, body);
    }

    pub(super) fn bodies_until(&mut self, end: Micros) -> Vec<(usize, Body)> {
        let body = |(to, datagram)| match datagram {
            Traffic::Datagram(it) => (to, it.frames[0].body.clone()),
            Traffic::Raw(_) => panic!("only a flood sends junk"),
        };
        self.sent_until(end).into_iter().map(body).collect()
    }

    /// What goes out at once when the node says `message` at `now`.
    fn says(&mut self, now: Micros, message: &Message) -> Message {
        self.pass_to(now, self.peer(), message.encode());
        match &self.bodies_until(now)[..] {
            [(_, Body::Message(bytes))] => Message::parse(bytes).unwrap(),
            others => panic!("{others:?}"),
        }
    }

    pub(super) fn first_shred(&self, slot: usize) -> Shred {
        let slot = &self.script.slots[slot];
        let bytes = self.script.contents(slot, 0);
        self.script.shredder(slot).sets(&bytes).next().unwrap().shred(0).into()
    }
}

#[test]
fn intermittent_withholders_all_keep_back_the_same_one_slot_in_every_few() {
    let text = "slots = 10\nblocks.size = '1kB'
        fault = [{ kind = 'withhold', from_slot = 2.5, every = 3, count = 2 }]";
    for nth in 0..2 {
        let mut bench = Bench::of(text, |script| script.faults[0].nodes[nth]);
        let withheld = (2..10).filter(|&slot| {
            let body = Body::Shred(Route::Repair, bench.first_shred(slot));
            bench.pass_to(5 * SECOND, bench.peer(), body);
            bench.bodies_until(0).is_empty()
        });
        assert_eq!(Vec::from_iter(withheld), [2, 5, 8]);
    }
}

#[test]
fn a_liar_accuses_exactly_the_honest_and_acknowledges_nothing_while_its_fault_lasts() {
    let mut bench = Bench::liar();
    let truth = Report {
        position: Position::UNKNOWN,
        delivery_percent: Some(40),
        suspects: Bitmap::default(),
    };
    let blocks = vec![BlockStatus::Done(Slot(0)..Slot(1))];
    let status = Message::Status(Status { blocks, ..Status::default() });
    let answer = Message::Alive(Nonce(1), 7, Some(truth), Default::default());
    assert_eq!(
        [bench.says(MILLI, &answer), bench.says(MILLI, &status)],
        [answer.clone(), status.clone()]
    );

    let Message::Alive(Nonce(1), 7, Some(lie), _) = bench.says(SECOND, &answer) else { panic!() };
    assert_eq!(lie.delivery_percent, Some(100));
    for (rank, member) in bench.cluster.epoch(Slot(0)).members().iter().enumerate() {
        assert_ne!(lie.suspects.contains(rank), bench.script.faults[0].picks(member.index.get()));
    }
    let Message::Status(lie) = bench.says(SECOND, &status) else { panic!() };
    assert_eq!((lie.blocks, lie.spare_mbit), (Vec::new(), u16::MAX));
}

#[test]
fn a_lying_landmark_answers_the_rich_late_and_the_poor_at_once() {
    let mut bench = Bench::liar();
    let answer = Message::Alive(Nonce(1), 7, None, Default::default()).encode();
    let (rich, poor) = (usize::from(bench.node == 0), 299);
    [rich, poor].into_iter().for_each(|to| bench.pass_to(0, to, answer.clone()));
    assert_eq!(bench.bodies_until(LANDMARK_DELAY - 1), [(poor, answer.clone())]);
    assert_eq!(bench.bodies_until(LANDMARK_DELAY), [(rich, answer)]);
}

#[test]
fn a_third_of_the_stake_marks_out_most_honest_validators_and_spreads_over_their_zones() {
    let Bench { script, cluster, .. } = Bench::liar();
    let liars = &script.faults[0];
    let plan = Plan::new(&script, &cluster, cluster.epoch(Slot(0)), |node| liars.picks(node));
    let victims = plan.accused.iter().filter(|&rank| rank >= plan.first_poor).count();
    assert!(2 * victims > 300 - liars.nodes.len(), "{victims}");
    let claimed = Vec::from_iter(plan.positions.iter().flatten().map(|position| position.0));
    assert_eq!(claimed.len(), liars.nodes.len());
    assert!(BTreeSet::from_iter(claimed).len() > 3);
}

#[test]
fn a_hoarder_sends_and_serves_its_block_to_the_next_leader_alone() {
    let text = "slots = 2\nvalidators.stake = 'equal'\nblocks.size = '1kB'
        fault = [{ kind = 'hoard', until_slot = 1 }]";
    let mut bench = Bench::of(text, |script| script.slots[0].leader);
    let (heir, shred) = (bench.script.slots[1].leader, bench.first_shred(0));
    let pushed = bench.bodies_until(SECOND);
    assert_eq!(pushed.len(), shred.signed_header().shape.total());
    assert!(pushed.iter().all(|&(to, _)| to == heir));
    assert_eq!(bench.adversary.poll_cheated(), Some(Slot(0)));

    let headers = Message::Headers(Nonce(1), vec![**shred.signed_header()]).encode();
    let routes = [Route::Tree(RelayMapId::FIRST_WAVE), Route::LATER_WAVE, Route::Repair];
    for to in 0..20 {
        let shreds = routes.map(|route| Body::Shred(route, shred.clone()));
        shreds.into_iter().for_each(|body| bench.pass_to(SECOND, to, body));
        bench.pass_to(SECOND, to, headers.clone());
    }
    let served = [(heir, Body::Shred(Route::Repair, shred)), (heir, headers)];
    assert_eq!(bench.bodies_until(SECOND), served);
}

const JAM: &str = "slots = 1\nvalidators.count = 60\nfault = [{ kind = 'jam' }]";

/// The map with this id that each node was sent.
fn maps(sent: &[(usize, Body)], id: RelayMapId) -> BTreeMap<usize, RelayMap> {
    let map = |(to, body): &(usize, Body)| {
        let Body::Message(bytes) = body else { return None };
        let Ok(Message::RelayMap(part)) = Message::parse(bytes) else { return None };
        Some((*to, RelayMap::from_parts([&part], 60).filter(|_| part.id == id)?))
    };
    sent.iter().filter_map(map).collect()
}

#[test]
fn a_jammer_frames_the_richest_relays_with_too_few_shreds_to_rebuild_any_set() {
    let mut bench =
        Bench::of(&JAM.replace("'jam'", "'jam', frame = true"), |script| script.slots[0].leader);
    let id = RelayMapId::FIRST_WAVE;
    let sent = bench.bodies_until(bench.script.span_of(Slot(0)).until - 1);
    let map = maps(&sent, id).into_values().next().unwrap();
    let trees = WaveTrees::new(&bench.cluster, Slot(0), id, &map);
    let (mut places, mut relays) = (BTreeSet::new(), BTreeSet::new());
    for (_, body) in &sent {
        if let Body::Shred(_, shred) = body {
            let tree = trees.tree(shred.signed_header().number, shred.index());
            relays.insert(tree.children(tree.head()).next().unwrap().validator.get());
            places.insert((shred.signed_header().number, shred.index()));
        }
    }
    assert_eq!(relays, (20..35).filter(|&node| node != bench.node).collect());
    for number in 0..24 {
        let count = places.range((number, 0)..=(number, u8::MAX)).count();
        assert!((64..128).contains(&count), "{count}");
    }
}

#[test]
fn a_jammer_waits_for_the_next_slot_and_has_every_head_send_twice_to_the_same_victims() {
    let mut bench = Bench::of(JAM, |script| script.slots[0].leader);
    let early = bench.bodies_until(bench.script.span_of(Slot(1)).from - 1);
    for (_, body) in &early {
        let Body::Message(bytes) = body else { panic!("a shred left before the next slot") };
        assert!(matches!(Message::parse(bytes), Ok(Message::RelayMap(_))));
    }
    assert_jams_the_next_slot(bench, &early, RelayMapId::FIRST_WAVE);
}

#[test]
fn a_jammer_that_has_spent_its_first_wave_on_framing_jams_with_a_later_wave() {
    let mut bench =
        Bench::of(&JAM.replace("'jam'", "'jam', frame = true"), |script| script.slots[0].leader);
    let next_slot = bench.script.span_of(Slot(1));
    bench.bodies_until(next_slot.from - 1);
    let mut sent = BTreeMap::<_, usize>::new();
    for (_, body) in bench.bodies_until(next_slot.until) {
        let Body::Shred(Route::Tree(id), _) = body else { panic!("{body:?}") };
        *sent.entry(id).or_default() += 1;
    }
    assert!(sent.keys().copied().eq((0..RelayMapId::LATER_WAVES).map(RelayMapId::later_wave)));
    assert!(sent.values().all(|&count| count >= 24 * 256), "{sent:?}");
    assert_eq!(bench.adversary.poll_cheated(), Some(Slot(0)));
}

/// `early` is what the jammer sent in its own slot.
fn assert_jams_the_next_slot(mut bench: Bench, early: &[(usize, Body)], id: RelayMapId) {
    let (next_slot, maps) = (bench.script.span_of(Slot(1)), maps(early, id));
    assert!(maps.len() > 40);
    let mut victims = BTreeSet::new();
    for (&head, map) in &maps {
        let trees = WaveTrees::new(&bench.cluster, Slot(0), id, map);
        let tree = trees.tree(3, 7);
        assert_eq!(tree.head().get(), head);
        assert!(map.shape.twice_to_relays && tree.children(tree.head()).all(|it| it.has_duty));
        victims.extend(tree.children(tree.head()).map(|child| child.validator));
    }
    assert!((8..=10).contains(&victims.len()), "{victims:?}");

    let sent = bench.bodies_until(next_slot.until);
    assert!(sent.iter().all(|(to, _)| maps.contains_key(to)));
    let gigabits = sent.iter().map(|(_, body)| 8.0 * body.wire_len() as f64).sum::<f64>() / 1e9;
    assert!((3.3..4.0).contains(&gigabits), "{gigabits}");
    assert_eq!(bench.adversary.poll_cheated(), Some(Slot(0)));
}
