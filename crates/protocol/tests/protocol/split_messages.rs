//! Messages that do not fit their paths.

use kestrel_protocol::{
    Body, Counter, LEAST_SIZE, Message, Nonce, PathProbe, ProbeWay, Request, Split,
};
use kestrel_shred::Slot;

use crate::net::*;
use crate::traffic::message;

/// The parts of a request from node 0 whose answer shows that it has arrived whole.
fn parts_of_a_request(net: &Net, id: u64) -> Vec<Body> {
    let request = Request::Status { from: Slot(0), proofs: (0..128).map(Slot).collect() };
    parts(id, &Message::Request(Nonce(net.now.0 + id), request))
}

fn parts(id: u64, whole: &Message) -> Vec<Body> {
    let Body::Message(bytes) = whole.encode() else { unreachable!() };
    let parts = Split::new(id, bytes.len(), 2).unwrap().parts(&bytes);
    parts.map(|part| Message::Part(part).encode()).collect()
}

fn answers(net: &mut Net, parts: impl IntoIterator<Item = Body>) -> usize {
    net.record();
    parts.into_iter().for_each(|part| net.inject(0, 1, part));
    let is_tip = |sent: &Sent| matches!(message(&sent.body), Some(Message::Tip(..)));
    net.recorded().into_iter().filter(is_tip).count()
}

fn running() -> Net {
    let mut net = Net::of(2);
    net.run(3000);
    net
}

#[test]
fn any_two_of_four_parts_give_a_message_once_and_a_repeated_part_does_not() {
    let mut net = running();
    for id in 0..16 {
        let parts = parts_of_a_request(&net, id);
        assert!(parts.len() == 4 && parts.iter().all(|it| it.wire_len() <= LEAST_SIZE));
        let pair = [id % 4, id / 4].map(|index| parts[index as usize].clone());
        let is_enough = id % 4 != id / 4;
        assert_eq!(answers(&mut net, pair), usize::from(is_enough));
        assert_eq!(answers(&mut net, parts), usize::from(!is_enough));
    }
}

#[test]
fn parts_wait_for_a_second_and_within_a_bound() {
    for (wait_ms, others, is_joined) in [(400, 200, true), (1600, 0, false), (0, 256, false)] {
        let mut net = running();
        let mut parts = parts_of_a_request(&net, 0);
        answers(&mut net, parts.pop());
        let unfinished =
            Vec::from_iter((1..=others).map(|id| parts_of_a_request(&net, id).remove(0)));
        assert_eq!(answers(&mut net, unfinished), 0);
        net.run(wait_ms);
        assert_eq!(answers(&mut net, parts.pop()), usize::from(is_joined));
    }
}

#[test]
fn a_split_message_that_holds_a_part_is_malformed() {
    let mut net = running();
    let inner = parts(
        1,
        &Message::PathProbe(Nonce::at(net.now), PathProbe::new(0, ProbeWay::Alone, 0, 100)),
    )
    .remove(0);
    answers(&mut net, parts(2, &message(&inner).unwrap()));
    assert_eq!(net.nodes[1].count(Counter::PacketMalformed), 1);
}
