//! How many shreds of each set the first wave sends: the rate, and the extra shreds for the tail.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_protocol::{Counter, Message, Report, Settings};
use kestrel_shred::Slot;

use crate::net::{Net, Sent, bytes, file, ms};
use crate::traffic::{first_wave_map, first_wave_shred, message, wave_shred};

/// Forty nodes in three layers, which have nothing but the first wave.
fn first_wave_only(adjust: impl FnOnce(&mut Settings)) -> Net {
    let mut file = file([1; 40]);
    (file.protocol.fanout, file.protocol.tail_ms) = (8, 0);
    (file.protocol.repair, file.protocol.later_waves) = (false, false);
    adjust(&mut file.protocol);
    Net::new(file)
}

/// The same, after a block in slot 0 that is too small for anyone to report on its delivery.
fn after_a_first_block(adjust: impl FnOnce(&mut Settings)) -> Net {
    let mut net = first_wave_only(adjust);
    net.publish(0, None, b"the first block");
    net
}

/// By set number: how many different shreds the leader sent.
fn shreds_sent(sent: &[Sent]) -> Vec<usize> {
    let mut indices = BTreeMap::<_, BTreeSet<_>>::new();
    for place in sent.iter().filter(|it| it.from == 0).filter_map(|it| first_wave_shred(&it.body)) {
        indices.entry(place.number).or_default().insert(place.index);
    }
    indices.values().map(BTreeSet::len).collect()
}

/// Publishes two full sets and a short one. Returns how many shreds of the first the leader sent,
/// and how many nodes completed the block.
fn publish(net: &mut Net, slot: u64) -> (usize, usize) {
    net.run_to_slot(slot);
    net.record();
    let block = net.publish(slot, None, &bytes(300_000, slot));
    net.run(390);
    let completed = net.nodes.iter().filter(|node| node.completed(block).is_some());
    let completed = completed.count();
    (shreds_sent(&net.recorded())[0], completed)
}

#[test]
fn a_leader_that_has_measured_nothing_sends_every_shred() {
    let mut net = first_wave_only(|_| {});
    net.meddler = Box::new(|_, to, body| {
        (to != 0 || !matches!(message(&body), Some(Message::Alive(..)))).then_some(body)
    });
    assert_eq!(publish(&mut net, 0), (256, 40));
}

#[test]
fn before_any_report_the_first_wave_sends_as_many_shreds_as_the_loss_calls_for() {
    // The ranges are wide, because 39 peers give a leader only a rough estimate of the loss.
    for (loss, expected) in [(0.0, 129..160), (0.05, 150..200), (0.15, 180..256), (0.3, 240..257)] {
        let mut net = first_wave_only(|_| {});
        net.loss = loss;
        net.publish(0, None, b"too small for anyone to report on its delivery");
        let (shreds, completed) = publish(&mut net, 1);
        assert!(expected.contains(&shreds), "{shreds} shreds at a loss of {loss}");
        assert!(completed == 40 || loss > 0.15, "{completed} nodes at a loss of {loss}");
    }
}

#[test]
fn at_the_promised_loss_the_first_wave_leaves_some_shreds_out_on_average() {
    let mut net = first_wave_only(|_| {});
    net.loss = 0.15;
    let mean = (0..10).map(|slot| publish(&mut net, slot).0).sum::<usize>() / 10;
    assert!((180..240).contains(&mean), "{mean} shreds");
}

/// Loses exactly this share of the leader's first probes, of its repeated ones, of the answers to each, and of all
/// other packets. With random loss, the leader's sample of it would be several points off in many runs.
fn lose_evenly(net: &mut Net, percent: u32) {
    let (mut owed, mut is_repeat) = (BTreeMap::<_, u32>::new(), BTreeMap::new());
    net.meddler = Box::new(move |from, to, body| {
        let peer = match message(&body) {
            Some(Message::Probe(..)) if from == 0 => Some(to),
            Some(Message::Alive(..)) if to == 0 => Some(from),
            _ => None,
        };
        let kind = peer.map(|peer| (from == 0, is_repeat.get(&peer) == Some(&true)));
        let owed = owed.entry(kind).or_insert(50);
        let is_lost = *owed + percent >= 100;
        *owed = (*owed + percent) % 100;
        is_repeat.extend(peer.filter(|_| is_lost || to == 0).map(|peer| (peer, is_lost)));
        (!is_lost).then_some(body)
    });
}

#[test]
fn the_rate_rises_within_a_second_of_the_loss_and_falls_again_after_it() {
    let mut net = after_a_first_block(|_| {});
    let before = publish(&mut net, 1).0;
    lose_evenly(&mut net, 15);
    let during = publish(&mut net, 5).0;
    lose_evenly(&mut net, 0);
    let after = (6..16).map(|slot| publish(&mut net, slot).0).last().unwrap();
    assert!(before + 25 < during && after < before + 8, "{before}, {during}, {after}");
}

#[test]
fn the_rate_rises_and_falls_as_soon_if_the_loss_is_random() {
    let mut net = after_a_first_block(|_| {});
    let before = publish(&mut net, 1).0;
    net.loss = 0.15;
    let during = publish(&mut net, 5).0;
    net.loss = 0.0;
    let after = (6..16).map(|slot| publish(&mut net, slot).0).last().unwrap();
    // The leader's sample of the loss moves both by a few shreds.
    assert!(before + 20 < during && after < before + 10, "{before}, {during}, {after}");
}

#[test]
fn the_rate_follows_a_loss_of_shreds_that_probes_do_not_show() {
    let mut net = after_a_first_block(|_| {});
    let mut rng = fastrand::Rng::with_seed(1);
    net.meddler = Box::new(move |from, _, body| {
        (from == 0 || wave_shred(&body).is_none() || rng.f64() > 0.15).then_some(body)
    });
    let outcomes = Vec::from_iter((1..9).map(|slot| publish(&mut net, slot)));
    assert!(outcomes[0].1 < 20, "the loss is too light to matter: {outcomes:?}");
    assert!(outcomes[4..].iter().all(|&(_, completed)| completed == 40), "{outcomes:?}");
}

#[test]
fn a_fixed_rate_is_kept_whatever_the_loss() {
    for loss in [0.0, 0.3] {
        let mut net = first_wave_only(|settings| settings.shreds_per_set = 170);
        net.loss = loss;
        assert_eq!(publish(&mut net, 0).0, 170);
    }
}

#[test]
fn a_fixed_rate_is_never_fewer_shreds_than_a_set_needs_nor_more_than_it_has() {
    for (fixed, sent) in [(1, 128), (u16::MAX, 256)] {
        let mut net = first_wave_only(|settings| settings.shreds_per_set = fixed);
        assert_eq!(publish(&mut net, 0), (sent, 40));
    }
}

#[test]
fn relays_do_not_make_up_the_shreds_that_the_rate_leaves_out() {
    let mut net = first_wave_only(|settings| settings.shreds_per_set = 170);
    net.loss = 0.05;
    net.record();
    net.publish(0, None, &bytes(300_000, 1));
    net.run(390);
    let sent = net.recorded();
    let mut places = sent.iter().filter_map(|sent| wave_shred(&sent.body));
    assert!(places.all(|place| place.index < 170));
    assert!(net.nodes.iter().any(|node| node.count(Counter::RelayedRebuiltShreds) > 0));
}

#[test]
fn shreds_go_to_their_heads_twice_only_when_the_network_is_lossy() {
    for (loss, copies) in [(0.0, 1), (0.15, 2)] {
        let mut net = first_wave_only(|_| {});
        net.loss = loss;
        net.record();
        net.publish(0, None, &bytes(300_000, 1));
        net.run(390);
        let sent = net.recorded();
        let packets = sent.iter().filter(|it| it.from == 0 && wave_shred(&it.body).is_some());
        assert_eq!(packets.count(), copies * shreds_sent(&sent).iter().sum::<usize>());
    }
}

#[test]
fn only_the_sets_at_the_end_of_a_block_get_extra_shreds() {
    // A set is filled every 24 ms, so the last two full ones leave within 40 ms of the end.
    for (tail_ms, extended) in [(0, 0), (40, 2)] {
        let mut net = after_a_first_block(|settings| settings.tail_ms = tail_ms);
        let rate = usize::from(first_wave_map(&mut net, 1).shape.shreds_per_set);
        net.record();
        net.stream(1, &bytes(6 * 131_072 + 10_240, 1), 32_768);
        net.run(200);
        let sent = shreds_sent(&net.recorded());
        let (body, tail) = sent[..6].split_at(6 - extended);
        assert!(body.iter().all(|&shreds| shreds == rate), "{sent:?}");
        assert!(tail.iter().all(|&shreds| shreds >= rate + 25), "{sent:?}");
        let last = net.shred(0, None, &[0; 10_240]).remove(0);
        assert!(sent[6] >= 3 * last.header().shape.data(), "a short set needs a wide margin");
    }
}

#[test]
fn a_few_followers_that_hold_back_their_answers_do_not_raise_everyones_rate() {
    const FOLLOWERS: std::ops::Range<usize> = 196..200;
    let first_wave = |followers_hold_back: bool| {
        let mut net = Net::new(file((0..200).map(|node| u64::from(!FOLLOWERS.contains(&node)))));
        net.publish(0, None, b"too small for anyone to report on its delivery");
        net.meddler = Box::new(move |from, to, body| {
            (!followers_hold_back || !FOLLOWERS.contains(&from) || to != 0).then_some(body)
        });
        // For the 8 s in which a leader probes them, they answer nothing. Just before it makes its
        // map they answer every tenth probe, and each such answer counts as nine losses.
        net.record();
        net.run_until(net.cluster.clock().start(Slot(20)) - ms(80));
        let sent = net.recorded();
        for follower in FOLLOWERS {
            let answers = sent.iter().filter(|it| (it.from, it.to) == (follower, 0));
            let answers =
                answers.filter(|it| matches!(message(&it.body), Some(Message::Alive(..))));
            for answer in answers.skip(5).step_by(10) {
                net.inject(follower, 0, answer.body.clone());
            }
        }
        let shape = first_wave_map(&mut net, 20).shape;
        (shape.shreds_per_set, shape.twice_to_relays)
    };
    let (calm, attacked) = (first_wave(false), first_wave(true));
    assert!(attacked.0 <= calm.0 + 8 && attacked.1 == calm.1, "{attacked:?} against {calm:?}");
}

#[test]
fn one_follower_that_complains_in_a_small_zone_does_not_have_every_shred_sent_to_everyone() {
    const SMALL_CITY: usize = 134;
    const FOLLOWER: usize = 139;
    let rate = |follower_complains: bool| {
        let mut net = Net::new(file((0..140).map(|node| u64::from(node != FOLLOWER))));
        net.distance = |a, b| if (a < SMALL_CITY) == (b < SMALL_CITY) { 3 } else { 30 };
        net.meddler = Box::new(move |from, _, body| match message(&body) {
            Some(Message::Alive(nonce, challenge, Some(report), _)) if from == FOLLOWER => {
                let report = Report { delivery_percent: follower_complains.then_some(0), ..report };
                Some(Message::Alive(nonce, challenge, Some(report), Default::default()).encode())
            }
            _ => Some(body),
        });
        (0..5).for_each(|slot| _ = net.publish(slot, None, &bytes(140_000, slot)));
        first_wave_map(&mut net, 5).shape.shreds_per_set
    };
    let (calm, attacked) = (rate(false), rate(true));
    assert!(attacked <= calm + 8, "{attacked} shreds of each set, against {calm}");
}
