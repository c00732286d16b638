//! Datagrams that are malformed, forged or replayed, and processes that restart (W3 to W6, W12).

use kestrel_protocol::{
    Body, Counter, Counts, Datagram, Frame, HEAD_BYTES, Message, Topic, ValidatorIndex,
};

use crate::net::{Net, bytes, file};

/// The tests watch what node 1 makes of node 0.
const PEER: ValidatorIndex = ValidatorIndex(0);
const NODE: ValidatorIndex = ValidatorIndex(1);

/// Three nodes after a block, and the datagrams that node 0 has sent to node 1.
fn recorded() -> (Net, Vec<Datagram>) {
    let mut net = Net::of(3);
    (net.packs, net.datagrams) = (true, Some(Vec::new()));
    net.publish(0, None, &bytes(100_000, 1));
    net.run(300);
    vote(&mut net, "first");
    net.run(100);
    let sent = take_sent(&mut net);
    net.run(30);
    assert!(counts(&net).handled > 20 && votes(&mut net) == 1);
    (net, sent)
}

fn take_sent(net: &mut Net) -> Vec<Datagram> {
    let all = net.datagrams.replace(Vec::new()).unwrap().into_iter();
    all.filter(|it| (it.0, it.1) == (0, 1)).map(|it| it.2).collect()
}

fn counts(net: &Net) -> Counts {
    net.nodes[1].protocol.link().out.lines.counts(PEER)
}

fn vote(net: &mut Net, text: &'static str) {
    net.with(0, |node, now| node.send_vote(now, None, Topic(0), text.into())).unwrap();
}

fn votes(net: &mut Net) -> usize {
    std::iter::from_fn(|| net.nodes[1].protocol.poll_vote()).count()
}

/// Delivers `datagram`, and returns by how much it has raised `counter`.
fn counted(net: &mut Net, counter: Counter, datagram: &[u8]) -> u64 {
    let before = net.nodes[1].count(counter);
    net.with(1, |node, now| node.receive_datagrams(now, &[datagram]));
    net.nodes[1].count(counter) - before
}

/// A datagram that node 1 has yet to get.
fn held_back(net: &mut Net) -> Datagram {
    net.nodes[0].linked = false;
    vote(net, "held");
    net.nodes[0].linked = true;
    take_sent(net).pop().unwrap()
}

#[test]
fn a_malformed_datagram_is_counted_and_moves_no_measurement() {
    let (mut net, _) = recorded();
    let (sound, before) = (held_back(&mut net).to_bytes(), counts(&net));
    let shortened = (0..sound.len()).map(|len| sound[..len].to_vec());
    let longer = [&[0][..], &[0, 0], &[1, 0, 0x80], &[0; 9000]].map(|it| [&sound, it].concat());
    let classes = [0x10, 0x21, 0xff].map(|class| [&[sound[0], class], &sound[2..]].concat());
    for datagram in shortened.chain(longer).chain(classes) {
        assert_eq!(counted(&mut net, Counter::PacketMalformed, &datagram), 1, "{datagram:?}");
    }
    assert_eq!(counted(&mut net, Counter::PacketUnknownVersion, &[&[6], &sound[1..]].concat()), 1);
    assert_eq!((counts(&net), votes(&mut net)), (before, 0));
    assert_eq!(counted(&mut net, Counter::VotesReceived, &sound), 1);
}

#[test]
fn a_forged_datagram_is_counted_and_moves_no_measurement() {
    let (mut net, _) = recorded();
    let (sound, before) = (held_back(&mut net).to_bytes(), counts(&net));
    for at in (2..HEAD_BYTES).chain(HEAD_BYTES + 2..sound.len()) {
        let mut forged = sound.clone();
        forged[at] ^= 0x40;
        assert_eq!(counted(&mut net, Counter::PacketUnauthenticated, &forged), 1, "byte {at}");
    }
    assert_eq!((counts(&net), votes(&mut net)), (before, 0));
    assert_eq!(counted(&mut net, Counter::VotesReceived, &sound), 1);
    assert_eq!(counts(&net).handled, before.handled + 1);
}

#[test]
fn a_replayed_datagram_is_counted_and_moves_no_measurement() {
    let (mut net, sent) = recorded();
    let (before, handled) = (counts(&net), net.nodes[1].count(Counter::PacketMessage));
    for datagram in &sent {
        assert_eq!(counted(&mut net, Counter::RepeatedDatagrams, &datagram.to_bytes()), 1);
    }
    assert_eq!((counts(&net), net.nodes[1].count(Counter::PacketMessage)), (before, handled));
}

#[test]
fn an_altered_copy_that_outruns_a_datagram_does_not_cost_its_shred() {
    let mut net = Net::of(3);
    net.datagrams = Some(Vec::new());
    net.run_to_slot(0);
    net.nodes[1].paused = true;
    net.publish(0, None, b"block");
    net.run(100);
    let mut sent = take_sent(&mut net).into_iter();
    let shred = sent.find(|it| matches!(it.frames[0].body, Body::Shred(..))).unwrap().to_bytes();
    let mut altered = shred.clone();
    *altered.last_mut().unwrap() ^= 1;
    assert_eq!(counted(&mut net, Counter::PacketUnauthenticated, &altered), 1);
    assert_eq!(counted(&mut net, Counter::PacketShredNew, &shred), 1);
    assert_eq!(net.nodes[1].count(Counter::RepeatedDatagrams), 1);
}

#[test]
fn a_restarted_sender_is_heard_at_once_and_measured_soon_and_its_dead_process_is_not() {
    let (mut net, sent) = recorded();
    let (never_came, before) = (held_back(&mut net), counts(&net));
    net.restart(0, net.nodes[0].disk.clone());
    net.with(0, |node, now| {
        let link = node.link_mut();
        link.advance_to(now);
        link.out.send_message(&link.env, NODE, &Message::Nothing(Default::default()));
    });
    let first = take_sent(&mut net).remove(0);
    assert_eq!((first.head.number, first.head.to), (0, 0));
    assert_eq!(counted(&mut net, Counter::PacketUnsolicited, &first.to_bytes()), 1);
    assert_eq!(counts(&net), before);
    net.run(150);
    vote(&mut net, "second");
    net.run(100);
    let after = counts(&net);
    assert!(after.handled > before.handled && after.restarts == before.restarts + 1);
    assert_eq!(after.numbers - after.handled, before.numbers - before.handled);
    assert_eq!(votes(&mut net), 1);
    for datagram in sent.iter().chain([&never_came]) {
        assert_eq!(counted(&mut net, Counter::RepeatedDatagrams, &datagram.to_bytes()), 1);
    }
    assert_eq!((counts(&net), votes(&mut net)), (after, 0));
}

#[test]
fn a_restarted_receiver_measures_no_recording_and_soon_measures_its_peer() {
    let (mut net, sent) = recorded();
    net.restart(1, net.nodes[1].disk.clone());
    sent.iter().for_each(|it| _ = counted(&mut net, Counter::RepeatedDatagrams, &it.to_bytes()));
    assert_eq!(counts(&net), Counts::default());
    net.run(200);
    vote(&mut net, "second");
    net.run(100);
    assert!(counts(&net).handled > 0);
}

#[test]
fn a_process_whose_numbers_have_gone_back_is_heard_again_within_a_second() {
    let (mut net, _) = recorded();
    // To node 1 this is as if node 0 had run on for long, and had then been restored from a snapshot.
    let mut ahead = held_back(&mut net);
    ahead.head.number += 100_000;
    let ahead = net.authenticator(0).reseal(NODE, ahead).to_bytes();
    assert_eq!(counted(&mut net, Counter::VotesReceived, &ahead), 1);
    let heard = [(); 20].map(|()| {
        votes(&mut net);
        vote(&mut net, "again");
        net.run(100);
        votes(&mut net)
    });
    assert!(heard[0] == 0 && heard[10..] == [1; 10], "{heard:?}");
}

#[test]
fn a_recording_draws_at_most_four_probes_a_second() {
    let (mut net, sent) = recorded();
    let mut stranger = sent[0].clone();
    stranger.head.from ^= 1;
    let stranger = net.authenticator(0).reseal(NODE, stranger).to_bytes();
    let probes = (0..200).map(|_| {
        net.run(10);
        net.record();
        counted(&mut net, Counter::PacketMessage, &stranger);
        let is_probe = |it: &Body| matches!(crate::traffic::message(it), Some(Message::Probe(..)));
        net.recorded().iter().filter(|it| is_probe(&it.body)).count()
    });
    assert_eq!(probes.sum::<usize>(), 8);
    assert_eq!(counts(&net).restarts, 0);
}

#[test]
fn frames_of_unknown_types_and_malformed_frames_are_skipped_and_the_rest_is_used() {
    let (mut net, _) = recorded();
    let mut datagram = held_back(&mut net);
    for kind in [0x70, 0xf0, 0x80, 1] {
        datagram.frames.insert(0, Frame { tag: 0, body: Body::Message(vec![kind; 20].into()) });
    }
    let datagram = net.authenticator(0).reseal(NODE, datagram).to_bytes();
    assert_eq!(counted(&mut net, Counter::PacketUnknownFrame, &datagram), 2);
    assert_eq!((net.nodes[1].count(Counter::PacketMalformed), votes(&mut net)), (2, 1));
}

#[test]
fn the_first_wave_suffices_in_packed_datagrams_at_each_mtu() {
    for mtu in [1280, 1500, 9000] {
        let mut net = Net::new(file([1; 12]));
        (net.packs, net.loss) = (true, 0.05);
        (0..12).for_each(|node| net.set_mtu(node, mtu));
        for slot in 0..4 {
            let block = net.publish(slot, None, &bytes(300_000, slot));
            net.run_to_slot(slot + 1);
            assert!(net.nodes.iter().all(|it| it.completed(block) == Some(false)), "{mtu}");
        }
        assert_eq!(net.nodes[1].count(Counter::PacketHalf) > 0, mtu == 1280);
    }
}

#[test]
fn a_jumbo_path_takes_a_fraction_of_the_datagrams_and_its_trial_never_looks_overdue() {
    let datagrams = [1500, 9000].map(|mtu| {
        let mut net = Net::new(file([1; 3]));
        (0..3).for_each(|node| net.set_mtu(node, mtu));
        net.packs = true;
        net.publish(0, None, &bytes(500_000, 0));
        while net.now < net.cluster.clock().start(kestrel_shred::Slot(3)) {
            for node in 0..3 {
                let link = net.nodes[node].protocol.link_mut();
                link.out.sizes.note_packable(ValidatorIndex((node as u32 + 1) % 3), 1 << 20);
                assert!(link.wake_at() + crate::net::ms(100) > net.now);
            }
            net.run(10);
        }
        net.datagrams = Some(Vec::new());
        let block = net.publish(4, None, &bytes(2_000_000, 1));
        net.run(390);
        assert!(net.nodes.iter().all(|node| node.first_wave_sufficed(block)));
        net.datagrams.unwrap().len()
    });
    assert!(datagrams[1] * 3 < datagrams[0], "{datagrams:?}");
}
