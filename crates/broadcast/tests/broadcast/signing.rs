//! A signer that is slow, wrong or down.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_protocol::{Counter, Event, PublishError, SignerFault};
use kestrel_shred::{SignRequest, Slot};

use crate::net::{Net, bytes, key, ms};

/// A net whose leader's requests wait until the test answers them.
fn with_remote_signer(nodes: usize) -> Net {
    let mut net = Net::of(nodes);
    net.nodes[0].unsigned = Some(VecDeque::new());
    net
}

fn take_requests(net: &mut Net) -> Vec<SignRequest> {
    net.nodes[0].unsigned.as_mut().unwrap().drain(..).map(|(_, request)| request).collect()
}

fn sign(net: &mut Net, request: &SignRequest) {
    net.with(0, |it, now| it.handle_signature(now, request, Ok(request.sign(&key(0)))));
}

fn begin(net: &mut Net, slot: u64) -> Result<(), PublishError> {
    net.with(0, |protocol, now| protocol.begin_block(now, Slot(slot), None))
}

fn failed(net: &Net, slot: u64, fault: SignerFault) -> bool {
    net.nodes[0].saw(&Event::PublishFailed(Slot(slot), PublishError::Signer(Slot(slot), fault)))
}

/// How long a block of 31 sets takes to reach a peer, if a chunk of it is handed over every 5 ms, and
/// the signer takes `delay`.
fn time_to_complete(chunk_len: usize, delay: Option<Duration>) -> Duration {
    let mut net = Net::of(2);
    net.nodes[0].unsigned = delay.map(|_| VecDeque::new());
    net.run_to_slot(0);
    let (began, data) = (net.now, bytes(4_000_000, 1));
    let mut chunks = VecDeque::from_iter(data.chunks(chunk_len));
    begin(&mut net, 0).unwrap();
    for millis in 0..600 {
        if let Some(chunk) = chunks.pop_front_if(|_| millis % 5 == 0) {
            net.with(0, |it, now| it.append_block(now, Slot(0), chunk.to_vec().into())).unwrap();
            if chunks.is_empty() {
                net.with(0, |protocol, now| protocol.finish_block(now, Slot(0))).unwrap();
            }
        }
        let due = net.now - delay.unwrap_or_default();
        while let Some(waiting) = &mut net.nodes[0].unsigned
            && let Some((_, request)) = waiting.pop_front_if(|(asked_at, _)| *asked_at <= due)
        {
            sign(&mut net, &request);
        }
        net.run(1);
    }
    net.nodes[1].when(|event| matches!(event, Event::Complete { .. })).unwrap() - began
}

#[test]
fn a_slow_signer_delays_a_block_once_and_not_for_each_set() {
    for chunk_len in [4_000_000, 100_000] {
        let local = time_to_complete(chunk_len, None);
        for delay in [ms(5), ms(50)] {
            let remote = time_to_complete(chunk_len, Some(delay));
            assert!(remote <= local + delay + ms(5), "{remote:?} and {local:?} for {delay:?}");
        }
    }
}

#[test]
fn signatures_may_come_in_any_order_and_twice() {
    let mut net = with_remote_signer(3);
    let block = net.publish(0, None, &bytes(1_500_000, 1));
    net.run(10);
    let requests = take_requests(&mut net);
    for request in requests[1..].iter().rev().chain(&requests[1..]) {
        sign(&mut net, request);
    }
    net.run(100);
    assert_eq!(net.nodes[1].count(Counter::PacketShredNew), 0);
    sign(&mut net, &requests[0]);
    net.run(300);
    assert_eq!(net.nodes[1].completed(block), Some(false));
}

#[test]
fn nothing_is_requested_before_the_slot_is_on_disk_and_has_started() {
    let mut net = with_remote_signer(3);
    net.run_to_slot(0);
    net.nodes[0].stalled = Some(Vec::new());
    for slot in [0, 1] {
        begin(&mut net, slot).unwrap();
        net.with(0, |protocol, now| protocol.finish_block(now, Slot(slot))).unwrap();
    }
    net.run(100);
    assert_eq!(take_requests(&mut net), []);
    net.unstall(0);
    net.run(100);
    let slots = take_requests(&mut net).into_iter().map(|request| request.header.slot);
    assert_eq!(Vec::from_iter(slots), [Slot(0)]);
}

/// Opens slot 0, and returns the request for its first set.
fn request_one_set(net: &mut Net) -> SignRequest {
    net.run_to_slot(0);
    begin(net, 0).unwrap();
    net.with(0, |it, now| it.append_block(now, Slot(0), bytes(140_000, 1).into())).unwrap();
    take_requests(net)[0]
}

#[test]
fn a_request_spends_the_slot_and_its_late_answer_is_not_used() {
    let ways_to_give_up: [fn(&mut Net, &SignRequest); 3] = [
        |net, _| net.with(0, |protocol, _| protocol.abort_block(Slot(0))),
        |net, _| net.with(0, |protocol, _| protocol.allow_signing_from(Slot(1))),
        |net, it| net.with(0, |p, now| p.handle_signature(now, it, Err(SignerFault::Down))),
    ];
    for give_up in ways_to_give_up {
        let mut net = with_remote_signer(3);
        let request = request_one_set(&mut net);
        give_up(&mut net, &request);
        assert!(!net.nodes[0].protocol.awaits_signer(Slot(0)));
        assert_eq!(begin(&mut net, 0), Err(PublishError::AlreadySigned(Slot(0))));
        sign(&mut net, &request);
        net.run(500);
        assert_eq!(net.nodes[0].count(Counter::SignedSets), 0);
        assert_eq!(take_requests(&mut net), []);
    }
}

#[test]
fn a_new_floor_gives_up_a_block_whose_last_set_is_with_the_signer() {
    let mut net = with_remote_signer(3);
    net.publish(0, None, b"block");
    net.run(1);
    let request = take_requests(&mut net)[0];
    net.with(0, |protocol, _| protocol.allow_signing_from(Slot(1)));
    sign(&mut net, &request);
    net.run(500);
    let why = PublishError::BelowSigningFloor { slot: Slot(0), lowest: Slot(1) };
    assert!(net.nodes[0].saw(&Event::PublishFailed(Slot(0), why)));
    assert_eq!(net.nodes[0].count(Counter::SignedSets), 0);
}

#[test]
fn the_signature_of_another_header_fails_the_block() {
    let mut net = with_remote_signer(3);
    let request = request_one_set(&mut net);
    let other = net.shred(0, None, b"another")[0].header().verify(request.cluster).unwrap();
    net.with(0, |protocol, now| protocol.handle_signature(now, &request, Ok(other)));
    assert!(failed(&net, 0, SignerFault::BadSignature));
}

#[test]
fn a_silent_signer_is_blamed_until_it_signs_again() {
    let mut net = with_remote_signer(3);
    net.publish(0, None, b"never signed");
    net.run_to_slot(8);
    assert!(failed(&net, 0, SignerFault::TooSlow));
    assert_eq!(net.nodes[0].protocol.signer_fault(), Some(&SignerFault::TooSlow));
    assert_eq!(net.nodes[0].count(Counter::SignerFailures), 1);

    net.nodes[0].unsigned = None;
    let block = net.publish(9, None, b"signed");
    net.run(300);
    assert_eq!(net.nodes[1].completed(block), Some(false));
    assert_eq!(net.nodes[0].protocol.signer_fault(), None);
}

#[test]
fn a_signer_that_has_had_no_time_to_answer_is_not_blamed() {
    // The block of slot 0 is given up 2.9 s after the slot's start.
    for (asked_after_ms, pause_ms) in [(0, 2800), (1000, 1850), (2800, 0)] {
        let mut net = with_remote_signer(3);
        net.run_to_slot(0);
        begin(&mut net, 0).unwrap();
        net.run(asked_after_ms);
        net.with(0, |protocol, now| protocol.finish_block(now, Slot(0))).unwrap();
        net.run(10);
        assert_eq!(take_requests(&mut net).len(), 1);
        net.nodes[0].paused = true;
        net.run(pause_ms);
        net.nodes[0].paused = false;
        net.run(1000);
        assert_eq!(net.nodes[0].protocol.signer_fault(), None, "{asked_after_ms}, {pause_ms}");
        assert!(net.nodes[0].saw(&Event::PublishFailed(Slot(0), PublishError::TooLate(Slot(0)))));
    }
}

#[test]
fn a_node_that_was_paused_does_not_blame_its_signer() {
    let mut net = with_remote_signer(3);
    request_one_set(&mut net);
    net.nodes[0].paused = true;
    net.run(5000);
    net.nodes[0].paused = false;
    net.run(100);
    assert!(net.nodes[0].saw(&Event::PublishFailed(Slot(0), PublishError::TooLate(Slot(0)))));
    assert_eq!(net.nodes[0].protocol.signer_fault(), None);
    assert_eq!(net.nodes[0].count(Counter::SignerFailures), 0);
    assert!(begin(&mut net, 0).is_err());
}
