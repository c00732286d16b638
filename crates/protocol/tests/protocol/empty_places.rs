//! Finding out which places have no block, when there are many places (T2).

use kestrel_protocol::{Body, Counter, Message, Route, ValidatorFile};
use kestrel_shred::Lanes;

use crate::net::*;
use crate::traffic::shred_in;

const ASKER: usize = 7;

/// Node `i` leads lane `i`, and there are 32 places in 400 ms.
fn four_quick_lanes() -> Net {
    let (lanes, leaders) = (Lanes::new(4).unwrap(), Vec::new());
    Net::new(ValidatorFile { lanes, slot_ms: 50, slots_per_leader: 0, leaders, ..file([1; 8]) })
}

#[test]
fn empty_places_cost_less_than_one_request_each() {
    let (mut net, mut tip) = (four_quick_lanes(), None);
    for slot in 0..200 {
        tip = Some(net.publish(4 * slot, tip, b"only one lane of four has blocks"));
    }
    let requests = net.nodes[ASKER].count(Counter::RepairRequests);
    assert!(requests < 3 * 200, "{requests} requests");
}

#[test]
fn blocks_that_nothing_names_are_found_among_the_empty_places_within_three_seconds() {
    let mut net = four_quick_lanes();
    net.meddler = Box::new(|_, to, body| match &body {
        Body::Shred(Route::Repair, _) => Some(body),
        Body::Message(bytes) => match Message::parse(bytes) {
            Ok(Message::Tip(..) | Message::Shown(_)) => None,
            _ => Some(body),
        },
        _ => (to != ASKER || shred_in(&body).is_none()).then_some(body),
    });
    let blocks = [64, 77, 95].map(|place| (net.publish(place, None, &bytes(9000, place)), net.now));
    for (block, sent_at) in blocks {
        net.run_until(sent_at + ms(3000));
        assert_eq!(net.nodes[ASKER].completed(block), Some(true), "{block}");
    }
}
