//! Anyone can list any address. One that does not answer must not be sent the stream of blocks.

use kestrel_protocol::{
    Ack, Body, Counter, EpochSpec, Message, Nonce, Probe, Report, Request, Route, ShredBitmap,
};
use kestrel_shred::Slot;

use crate::net::{Net, Sent, bytes, file, id_of, ms};
use crate::traffic::{message, wave_shred};

const SILENT: usize = 19;

/// Twenty equal nodes without repair, the last of which hears nothing.
fn with_a_silent_address() -> Net {
    let mut file = file([1; 20]);
    (file.protocol.fanout, file.protocol.repair) = (5, false);
    let mut net = Net::new(file);
    net.nodes[SILENT].linked = false;
    net
}

/// Publishes a block, and returns how many shreds of its waves are sent to the silent address.
fn shreds_drawn(net: &mut Net, slot: u64) -> usize {
    net.record();
    net.publish(slot, None, &bytes(200_000, slot));
    net.run(1000);
    net.recorded().iter().filter(|it| it.to == SILENT && wave_shred(&it.body).is_some()).count()
}

/// The latest probe that the leader has sent to `node`.
fn latest_probe(sent: &[Sent], node: usize) -> Option<(Nonce, Probe)> {
    let to_node = sent.iter().rev().filter(|sent| (sent.from, sent.to) == (0, node));
    to_node.filter_map(|sent| message(&sent.body)).find_map(|message| match message {
        // A probe for a landmark has no challenge.
        Message::Probe(nonce, probe) if probe.challenge != 0 => Some((nonce, probe)),
        _ => None,
    })
}

#[test]
fn an_address_that_never_answers_is_not_sent_the_stream() {
    let mut net = Net::new(file((0..20).map(|node| u64::from(node < 15))));
    (15..20).for_each(|node| net.nodes[node].linked = false);
    net.record();
    net.publish(20, None, &bytes(1_000_000, 1));
    net.run(400);
    let drawn = net.recorded().into_iter().filter(|sent| sent.to >= 15);
    let times = drawn.map(|sent| sent.body.wire_len()).sum::<usize>() as f64 / 1e6;
    assert!(
        times < 1.0,
        "five silent followers drew {times:.1} times the block to their addresses"
    );
}

#[test]
fn a_silent_follower_is_sent_only_a_few_probes_and_its_share_of_the_evidence() {
    let mut net = Net::new(file((0..20).map(|node| u64::from(node != SILENT))));
    net.nodes[SILENT].linked = false;
    net.run_to_slot(5);
    net.record();
    net.chain(6..15, 200_000);
    net.run_to_slot(15);
    let drawn = net.recorded().into_iter().filter(|sent| sent.to == SILENT);
    // Each node shows four random members one shred of each block, and cannot know who is silent.
    let (evidence, drawn): (Vec<_>, Vec<_>) =
        drawn.partition(|sent| matches!(sent.body, Body::Shred(Route::Evidence, _)));
    assert!(evidence.len() < 9 * 8, "{} shreds of evidence for 9 blocks", evidence.len());
    for Sent { from, body, .. } in &drawn {
        assert!(matches!(message(body), Some(Message::Probe(..))), "node {from} sent {body:?}");
    }
    assert!((4..=50).contains(&drawn.len()), "{} probes in 4 s", drawn.len());
}

#[test]
fn a_validator_that_has_only_just_stopped_answering_is_still_sent_every_block() {
    let mut net = with_a_silent_address();
    net.nodes[SILENT].linked = true;
    net.run_to_slot(5);
    net.meddler = Box::new(|from, _, body| (from != SILENT).then_some(body));
    let chain = net.chain(5..11, 200_000);
    net.run(390);
    assert!(chain.iter().all(|&block| net.nodes[SILENT].first_wave_sufficed(block)));
}

#[test]
fn a_silent_address_gets_every_block_from_the_moment_that_it_answers() {
    // It comes back well before a slot, just after that slot's map is made, and just as it starts.
    for early_ms in [390, 40, 0] {
        let mut net = with_a_silent_address();
        assert_eq!(shreds_drawn(&mut net, 6), 0);
        net.run_until(net.cluster.clock().start(Slot(10)) - ms(early_ms));
        net.nodes[SILENT].linked = true;
        let chain = net.chain(10..13, 500_000);
        net.run(200);
        let node = &net.nodes[SILENT];
        assert_eq!(node.completed(chain[0]), Some(false), "{early_ms} ms before its slot");
        assert!(chain[1..].iter().all(|&block| node.first_wave_sufficed(block)));
    }
}

#[test]
fn a_validator_that_lists_a_strangers_address_cannot_answer_for_it_from_elsewhere() {
    // It can guess when it was probed and how often, and knows what an accomplice was asked.
    for can_read_its_probes in [false, true] {
        let (mut net, mut accomplices_challenge) = (with_a_silent_address(), 0);
        while net.now < net.cluster.clock().start(Slot(6)) {
            net.record();
            net.run(10);
            let sent = net.recorded();
            if let Some((_, probe)) = latest_probe(&sent, SILENT - 1) {
                accomplices_challenge = probe.challenge;
            }
            let Some((nonce, Probe { challenge, .. })) = latest_probe(&sent, SILENT) else {
                continue;
            };
            let number = challenge & 0xffff;
            let guesses =
                [0, number, accomplices_challenge, accomplices_challenge & !0xffff | number];
            for guess in guesses.into_iter().chain(can_read_its_probes.then_some(challenge)) {
                net.inject(SILENT, 0, Message::Alive(nonce, guess, None).encode());
            }
            net.inject(SILENT, 0, Message::Probe(Nonce::at(net.now), Probe::default()).encode());
            net.inject(SILENT, 0, Message::Ack(Slot(6), Ack::new([])).encode());
        }
        assert_eq!(shreds_drawn(&mut net, 6) > 0, can_read_its_probes);
    }
}

#[test]
fn replaying_an_old_answer_does_not_keep_an_address_alive() {
    let mut net = with_a_silent_address();
    net.record();
    net.run(100);
    let (nonce, probe) = latest_probe(&net.recorded(), SILENT).unwrap();
    while net.now < net.cluster.clock().start(Slot(10)) {
        net.inject(SILENT, 0, Message::Alive(nonce, probe.challenge, None).encode());
        net.run(10);
    }
    assert_eq!(shreds_drawn(&mut net, 10), 0);
    assert!(net.nodes[0].count(Counter::SilentAddresses) > 0);
}

/// Has the node at the last address ask node 1 for 100 shreds every 100 ms, from wherever it really
/// is. Returns how many bytes node 1 sends to that address in each of three periods of 10 s.
fn bytes_drawn_by_requests(is_at_its_address: bool) -> [usize; 3] {
    let mut net = with_a_silent_address();
    net.nodes[SILENT].linked = is_at_its_address;
    let set = net.shred(0, None, &bytes(200_000, 1))[0].header().id();
    net.publish(0, None, &bytes(200_000, 1));
    net.run(1000);
    let request = Request::Shreds { slot: Slot(0), set, held: ShredBitmap::default(), count: 100 };
    [(); 3].map(|()| {
        net.record();
        for _ in 0..100 {
            let nonce = Nonce::at(net.now);
            net.inject(SILENT, 1, Message::Request(nonce, request.clone()).encode());
            net.inject(SILENT, 1, Message::Alive(nonce, net.now.0 | 1, None).encode());
            net.run(100);
        }
        let drawn = net.recorded().into_iter().filter(|it| (it.from, it.to) == (1, SILENT));
        drawn.map(|sent| sent.body.wire_len()).sum()
    })
}

#[test]
fn repair_requests_cannot_aim_a_stream_at_a_strangers_address() {
    let [first, second, third] = bytes_drawn_by_requests(false);
    assert!(first < 2_000_000 && second.max(third) < 10_000, "{first}, {second}, {third} bytes");
    assert!(bytes_drawn_by_requests(true).iter().all(|&bytes| bytes > 100 * 100 * 1400));
}

#[test]
fn a_validator_that_moves_to_a_strangers_address_must_answer_there_too() {
    let mut net = with_a_silent_address();
    net.nodes[SILENT].linked = true;
    let set = net.shred(0, None, &bytes(200_000, 1))[0].header().id();
    net.publish(0, None, &bytes(200_000, 1));
    let request = Request::Shreds { slot: Slot(0), set, held: ShredBitmap::default(), count: 100 };
    let mut answers = Vec::new();
    let mut served = |net: &mut Net| {
        let before = net.nodes[1].count(Counter::RepairsServed);
        for _ in 0..50 {
            net.record();
            net.run(100);
            let sent = net.recorded().into_iter().filter(|it| (it.from, it.to) == (SILENT, 1));
            let is_answer = |body: &Body| matches!(message(body), Some(Message::Alive(..)));
            answers.extend(sent.map(|sent| sent.body).filter(is_answer));
            answers.iter().for_each(|answer| net.inject(SILENT, 1, answer.clone()));
            net.inject(SILENT, 1, Message::Request(Nonce::at(net.now), request.clone()).encode());
        }
        net.nodes[1].count(Counter::RepairsServed) - before
    };
    net.run(1000);
    assert_eq!(served(&mut net), 50);

    let mut spec = EpochSpec { first_slot: Slot(20), ..net.cluster.epoch(Slot(0)).spec().clone() };
    spec.validators[SILENT].address.set_port(53);
    net.with(1, |protocol, now| protocol.add_epoch(now, spec)).unwrap();
    net.run_to_slot(20);
    net.nodes[SILENT].linked = false;
    assert!(served(&mut net) < 15);
}

/// Has the `decliners` report that they cannot keep up.
fn decline(net: &mut Net, decliners: std::ops::Range<usize>) {
    net.meddler = Box::new(move |from, _, body: Body| match message(&body) {
        Some(Message::Alive(nonce, challenge, Some(report))) if decliners.contains(&from) => {
            let report = Report { declines_waves: true, ..report };
            Some(Message::Alive(nonce, challenge, Some(report)).encode())
        }
        _ => Some(body),
    });
}

#[test]
fn a_node_that_declines_the_waves_is_sent_none_and_fetches_the_block_by_repair() {
    let mut file = file([1; 20]);
    file.protocol.fanout = 5;
    let mut net = Net::new(file);
    decline(&mut net, SILENT..20);
    assert_eq!(shreds_drawn(&mut net, 3), 0);
    net.run(2000);
    let block = id_of(&net.shred(3, None, &bytes(200_000, 3)));
    assert_eq!(net.nodes[SILENT].completed(block), Some(true));
    assert!(net.nodes[..SILENT].iter().all(|node| node.first_wave_sufficed(block)));
}

#[test]
fn a_node_that_stops_declining_is_in_the_first_wave_two_slots_later() {
    let mut net = with_a_silent_address();
    net.nodes[SILENT].linked = true;
    decline(&mut net, SILENT..20);
    assert_eq!(shreds_drawn(&mut net, 3), 0);
    net.run_to_slot(6);
    decline(&mut net, 0..0);
    let block = net.publish(8, None, &bytes(200_000, 1));
    net.run(390);
    assert!(net.nodes[SILENT].first_wave_sufficed(block));
}

#[test]
fn however_many_nodes_decline_the_waves_the_others_get_the_block_from_them() {
    for decliners in [15..20, 8..20, 2..20] {
        let mut net = with_a_silent_address();
        net.nodes[SILENT].linked = true;
        decline(&mut net, decliners.clone());
        let block = net.publish(3, None, &bytes(200_000, 1));
        net.run(390);
        assert!(net.nodes[..decliners.start].iter().all(|node| node.first_wave_sufficed(block)));
    }
}
