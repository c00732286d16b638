//! An honest leader signs one map under each id (L5), or its own first wave is contested (R4).

use kestrel_protocol::{Counter, EpochSpec, Message, RelayMapId};
use kestrel_shred::Slot;

use crate::net::*;
use crate::traffic::message;

#[test]
fn an_epoch_that_reaches_a_leader_just_before_its_slot_does_not_make_it_sign_a_second_map() {
    const NODES: usize = 20;
    let mut net = Net::new(ending(7, file([1; NODES])));
    let parent = net.chain(0..5, 100_000).pop();
    // Only the stakes change, and with them the ranks. One member is down, and so has no duty.
    net.nodes[7].linked = false;
    let mut spec = EpochSpec {
        first_slot: Slot(8),
        last_slot: Slot(FAR),
        ..net.cluster.epoch(Slot(0)).spec().clone()
    };
    (1..).zip(&mut spec.validators).for_each(|(stake, validator)| validator.stake = 100 + stake);
    let add = |net: &mut Net, node| net.with(node, |it, now| it.add_epoch(now, spec.clone()));
    (1..NODES).for_each(|node| add(&mut net, node).unwrap());

    net.record();
    net.run_until(net.cluster.clock().start(Slot(8)) - ms(30));
    add(&mut net, 0).unwrap();
    let block = net.publish(8, parent, &bytes(1_000_000, 8));
    net.run(1000);

    let mut maps = Vec::new();
    for sent in net.recorded().iter().filter(|sent| sent.from == 0) {
        if let Some(Message::RelayMap(part)) = message(&sent.body)
            && (part.slot, part.id) == (Slot(8), RelayMapId::FIRST_WAVE)
            && !maps.contains(&part)
        {
            maps.push(part);
        }
    }
    let contested = net.linked().filter(|it| it.count(Counter::ConflictingRelayMaps) > 0).count();
    let served = net.linked().skip(1).filter(|it| it.first_wave_sufficed(block)).count();
    assert_eq!(maps.len(), 1, "{contested} nodes saw both, and the first wave served {served}");
}
