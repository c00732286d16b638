//! Nodes that all have to wait for their processors. What they then do must not add to the load.

use kestrel_protocol::{Counter, Message, Position, ValidatorFile};

use crate::net::{Net, bytes, file, key};
use crate::traffic::message;

#[test]
fn a_first_wave_that_is_held_up_at_every_hop_draws_no_lap() {
    let mut file = file([1; 60]);
    (file.protocol.fanout, file.protocol.repair) = (8, false);
    let mut net = Net::new(file);
    net.run_to_slot(2);
    net.jitter_micros = 500_000;
    let block = net.publish(10, None, &bytes(250_000, 1));
    net.run(2500);
    assert!(net.nodes.iter().all(|node| node.completed(block) == Some(false)));
    assert_eq!(net.nodes[0].count(Counter::LapShreds), 0);
}

#[test]
fn a_queue_does_not_move_a_nodes_position() {
    // A coming leader probes the landmarks so often that one queue is in all its latest samples.
    let leaders = vec![key(0).public(), key(1).public()];
    let mut net = Net::new(ValidatorFile { leaders, ..file([1; 10]) });
    let position = |net: &mut Net| -> Position {
        net.record();
        net.run(2000);
        let sent = net.recorded().into_iter().rev().filter(|it| it.from == 1);
        let mut reports = sent.filter_map(|it| match message(&it.body)? {
            Message::Alive(_, _, report, _) => report,
            _ => None,
        });
        reports.next().unwrap().position
    };
    net.jitter_micros = 1;
    net.run_to_slot(1);
    let calm = position(&mut net);
    net.distance = |_, _| 100;
    assert_eq!(position(&mut net), calm);
}
