//! Blocks that go from their leader straight to every member.

use kestrel_protocol::{Body, Counter, Event, Message, PublishError, RelayMapId, Route};
use kestrel_shred::{BareShred, BlockRef, CodedSet, Lanes, Slot};

use crate::net::{Net, Sent, bytes, id_of, key, with_links};
use crate::traffic::{is_status, message, shred_in, wave_shred};

const NODES: usize = 16;
const HOP_MS: u64 = 25;

/// A cluster on 1 Gbit/s that has had a first small block, with relay maps and with stripes.
fn clusters() -> impl Iterator<Item = Net> {
    [false, true].into_iter().map(|stripes| {
        let mut file = with_links(NODES, 1000);
        (file.protocol.direct, file.protocol.stripes) = (true, Some(stripes));
        let mut net = Net::new(file);
        (net.distance, net.jitter_micros) = (|_, _| HOP_MS, 100);
        net.publish(0, None, &bytes(2000, 0));
        net.run(300);
        net
    })
}

/// Publishes a block of `len` bytes. Returns it, the longest wait for it in ms, and what was sent.
fn publish(net: &mut Net, slot: u64, len: usize) -> (BlockRef, u64, Vec<Sent>) {
    net.record();
    let block = net.publish(slot, None, &bytes(len, slot));
    let start = net.now;
    net.run(1000);
    let is_done = |it: &Event| matches!(it, Event::Complete { info, .. } if info.block == block);
    let waits = net.linked().map(|node| node.when(is_done).expect("it has the block") - start);
    (block, waits.max().unwrap().as_millis() as u64, net.recorded())
}

fn is_direct(body: &Body) -> bool {
    shred_in(body).is_some_and(|(route, _)| route == Route::DIRECT)
}

fn all_shreds_are_direct(sent: &[Sent]) -> bool {
    sent.iter().filter(|it| wave_shred(&it.body).is_some()).all(|it| is_direct(&it.body))
}

fn give(net: &mut Net, to: usize, sets: &[CodedSet]) {
    for shred in sets.iter().flat_map(CodedSet::shreds) {
        net.inject(0, to, Body::Shred(Route::DIRECT, shred.into()));
    }
}

#[test]
fn a_small_block_takes_one_hop_and_no_map() {
    for mut net in clusters() {
        for (slot, len) in [(4, 0), (8, 1), (12, 2000), (16, 100_000)] {
            let (_, wait, sent) = publish(&mut net, slot, len);
            assert!(wait < 2 * HOP_MS - 5, "{len} bytes took {wait} ms");
            assert!(all_shreds_are_direct(&sent), "{len} bytes");
            assert!(!sent.iter().any(|it| matches!(message(&it.body), Some(Message::RelayMap(_)))));
        }
    }
}

// Bug 750.
#[test]
fn a_link_that_nobody_has_declared_or_measured_is_trusted_with_copies_of_only_a_tiny_block() {
    let mut file = with_links(NODES, 0);
    file.protocol.direct = true;
    let mut net = Net::new(file);
    (net.distance, net.jitter_micros) = (|_, _| HOP_MS, 100);
    publish(&mut net, 0, 200);
    let (_, _, sent) = publish(&mut net, 4, 200);
    assert!(all_shreds_are_direct(&sent));
    let (_, _, sent) = publish(&mut net, 8, 100_000);
    let from_leader = sent.iter().filter(|it| it.from == 0).map(|it| it.body.wire_len());
    assert!(from_leader.sum::<usize>() < 600_000, "the leader sent every member a copy");
}

/// Four nodes in one rack, which have had a first block.
fn rack() -> Net {
    let mut file = with_links(4, 10_000);
    file.protocol.direct = true;
    let mut net = Net::new(file);
    net.distance = |_, _| 0;
    publish(&mut net, 0, 1_000_000);
    net
}

#[test]
fn a_hop_costs_more_for_more_sets_so_a_few_members_in_one_rack_get_large_blocks_directly() {
    let mut net = rack();
    for (slot, len) in [(4, 1_000_000), (8, 1_900_000)] {
        assert!(all_shreds_are_direct(&publish(&mut net, slot, len).2), "{len} bytes");
    }
}

/// Whether the last of some slots goes directly, among six members of which the first few have a lane each.
fn is_direct_among_leaders(leaders: usize) -> bool {
    let mut file = with_links(6, 400);
    (file.protocol.direct, file.lanes) = (true, Lanes::new(6).unwrap());
    (file.slots_per_leader, file.leaders) = (0, Vec::new());
    let mut net = Net::new(file);
    for slot in 1..5 {
        net.run_to_slot(6 * slot);
        net.record();
        for place in (6 * slot..).take(leaders) {
            net.publish(place, None, &bytes(500_000, place));
        }
        net.run(300);
    }
    let sent = net.recorded();
    assert!(sent.iter().any(|it| wave_shred(&it.body).is_some()));
    sent.iter().filter_map(|it| shred_in(&it.body)).all(|it| !matches!(it.0, Route::Head(_)))
}

#[test]
fn a_block_that_a_lone_leader_has_relayed_goes_directly_where_all_lead_alike() {
    assert_eq!([1, 6].map(is_direct_among_leaders), [false, true]);
}

#[test]
fn a_leader_without_peers_waits_for_no_pace() {
    let mut file = with_links(1, 0);
    file.protocol.direct = true;
    let (_, wait, _) = publish(&mut Net::new(file), 0, 4_000_000);
    assert!(wait < 10, "it took {wait} ms");
}

#[test]
fn the_wait_has_no_step_where_relays_take_over() {
    for mut net in clusters() {
        let sweep = Vec::from_iter((1..=12).map(|nth| {
            let (_, wait, sent) = publish(&mut net, 3 * nth, 100_000 + 15_000 * nth as usize);
            (wait, all_shreds_are_direct(&sent))
        }));
        assert!(sweep[0].1 && !sweep[11].1, "{sweep:?}");
        assert!(sweep.windows(2).all(|it| it[0].0.abs_diff(it[1].0) <= 6), "{sweep:?}");
    }
}

#[test]
fn a_large_block_after_small_ones_is_relayed_at_once() {
    for mut net in clusters() {
        let (block, wait, sent) = publish(&mut net, 4, 2_000_000);
        let own = sent.iter().filter(|it| it.from == 0).map(|it| it.body.wire_len()).sum::<usize>();
        assert!(wait < 4 * HOP_MS && own < 4_000_000, "{wait} ms, {own} bytes");
        assert!(net.nodes[1..].iter().all(|node| node.first_wave_sufficed(block)));
    }
}

#[test]
fn a_small_block_under_an_announced_map_is_held_against_no_relay() {
    let mut net = clusters().next().unwrap();
    publish(&mut net, 2, 1_000_000);
    for slot in [5, 8, 11, 14] {
        assert!(all_shreds_are_direct(&publish(&mut net, slot, 100_000).2));
    }
    let (.., sent) = publish(&mut net, 17, 0);
    let reports = Vec::from_iter(sent.iter().filter_map(|it| match message(&it.body)? {
        Message::Alive(.., report, _) => report,
        _ => None,
    }));
    assert!(!reports.is_empty() && reports.iter().all(|it| it.delivery_percent.is_none()));
    assert!(net.nodes.iter().all(|node| node.count(Counter::RelaysSuspected) == 0));
}

#[test]
fn members_that_the_leader_cannot_reach_get_the_block_from_partners() {
    for mut net in clusters() {
        net.meddler = Box::new(|from, to, body| (from != 0 || to > 3).then_some(body));
        let (block, ..) = publish(&mut net, 2, 20_000);
        assert!(net.nodes.iter().all(|node| node.completed(block) == Some(false)));
    }
}

#[test]
fn a_sudden_loss_makes_no_direct_block_late_although_every_status_is_lost() {
    for mut net in clusters() {
        net.run_to_slot(2);
        net.loss = 0.15;
        net.meddler = Box::new(|_, _, body| (!is_status(&body)).then_some(body));
        let (block, ..) = publish(&mut net, 2, 50_000);
        assert!(net.nodes.iter().all(|node| node.completed(block) == Some(false)));
    }
}

#[test]
fn a_leader_that_dies_midway_leaves_everyone_with_the_block_or_everyone_told() {
    // The block needs two shreds. The first case ends in the first turn, and the second reaches one member twice.
    for (packets, is_whole) in [(NODES / 2, false), (NODES, true)] {
        for mut net in clusters() {
            net.run_to_slot(2);
            let mut left = packets;
            net.meddler = Box::new(move |from, _, body| {
                let passes = from != 0 || left > 0;
                left = left.saturating_sub(is_direct(&body).into());
                passes.then_some(body)
            });
            let block = net.publish(2, None, &bytes(2000, 2));
            net.run(if is_whole { 1000 } else { 3000 });
            for node in &net.nodes[1..] {
                assert_eq!(node.completed(block), is_whole.then_some(false));
                assert_eq!(node.saw(&Event::Missing(Slot(2))), !is_whole);
            }
        }
    }
}

#[test]
fn a_leader_that_sends_members_different_versions_directly_is_proved_to_all() {
    for (victims, loss) in [(1, 0.0), (NODES / 2, 0.15)] {
        for mut net in clusters() {
            net.run_to_slot(2);
            (net.nodes[0].linked, net.loss) = (false, loss);
            let versions = [1, 2].map(|seed| net.shred(2, None, &bytes(2000, seed)));
            let version_of = |node| &versions[usize::from(node <= victims)];
            (1..NODES).for_each(|node| give(&mut net, node, version_of(node)));
            net.run(1000);
            for (nth, node) in net.nodes.iter().enumerate().skip(1) {
                assert_eq!(node.completed(id_of(version_of(nth))), Some(false));
                assert!(node.when(|it| matches!(it, Event::Equivocation { .. })).is_some());
            }
        }
    }
}

#[test]
fn a_member_cannot_spoil_a_direct_set_with_bare_shreds() {
    for mut net in clusters() {
        net.run_to_slot(2);
        let sets = net.shred(2, None, &bytes(20_000, 2));
        let bare = |index| BareShred::from(&sets[0].shred(index));
        net.inject(0, 1, Body::Shred(Route::DIRECT, sets[0].shred(0).into()));
        for index in 1..20 {
            let forged = BareShred::new(bare(index).place(), bytes(1024, 3).into());
            net.inject(2, 1, Body::Bare(RelayMapId::DIRECT, forged));
        }
        (1..20).for_each(|index| net.inject(0, 1, Body::Bare(RelayMapId::DIRECT, bare(index))));
        net.run(5);
        assert_eq!(net.nodes[1].completed(id_of(&sets)), Some(false));
    }
}

#[test]
fn the_next_leader_and_the_named_members_have_a_relayed_block_first() {
    for stripes in [false, true] {
        let mut file = with_links(NODES, 1000);
        (file.protocol.direct, file.protocol.stripes) = (true, Some(stripes));
        file.leaders = [0, 5].map(|node| key(node).public()).into();
        let mut net = Net::new(file);
        net.distance = |_, _| HOP_MS;
        net.run_to_slot(2);
        let block = bytes(600_000, 1);
        net.with(0, |it, now| {
            it.begin_block(now, Slot(2), None)?;
            let stranger = key(NODES).public();
            assert_eq!(
                it.serve_first(now, Slot(2), &[stranger]),
                Err(PublishError::NotMember(stranger))
            );
            it.serve_first(now, Slot(2), &[0, 9, 9].map(|node| key(node).public()))?;
            it.append_block(now, Slot(2), block.clone().into())?;
            it.finish_block(now, Slot(2))
        })
        .unwrap();
        let block = id_of(&net.shred(2, None, &block));
        net.run(2 * HOP_MS);
        assert_eq!(
            Vec::from_iter((1..NODES).filter(|&it| net.nodes[it].completed(block).is_some())),
            [5, 9]
        );
        net.run(HOP_MS);
        assert!(net.nodes[1..].iter().all(|node| node.first_wave_sufficed(block)));
    }
}
