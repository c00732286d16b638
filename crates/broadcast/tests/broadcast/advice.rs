//! What a client is told of the capacity and of overload, and what becomes of a block that cannot fit (O1, O2, O4).

use kestrel_protocol::{Event, PublishError, ValidatorFile};
use kestrel_shred::{Lanes, Slot};

use crate::net::{Net, bytes, key, with_links};
use crate::traffic::shred_in;

fn bytes_per_slot(net: &mut Net, node: usize) -> usize {
    net.with(node, |it, now| it.capacity_bytes_per_second(now)) as usize * 2 / 5
}

#[test]
fn lanes_that_keep_well_within_what_they_are_told_are_on_time() {
    let (lanes, leaders) = (Lanes::new(4).unwrap(), Vec::new());
    let mut net =
        Net::new(ValidatorFile { lanes, slots_per_leader: 0, leaders, ..with_links(4, 50) });
    let blocks = Vec::from_iter((0..40).map(|place| {
        let len = bytes_per_slot(&mut net, place as usize % 4) * 3 / 5;
        net.publish(place, None, &bytes(len, place))
    }));
    net.run(1400);
    for block in blocks {
        assert!(net.nodes.iter().all(|node| node.completed(block) == Some(false)), "{block:?}");
    }
}

#[test]
fn a_block_that_the_declared_links_cannot_carry_in_time_is_refused_unsent() {
    for others_mbit in [20, 1000] {
        let mut file = with_links(4, others_mbit);
        file.validators[0].link_mbit = 20;
        let mut net = Net::new(file);
        assert!(bytes_per_slot(&mut net, 0) < 1_000_000);
        net.record();
        net.publish(0, None, &bytes(8_000_000, 0));
        net.run(3500);
        let refusal =
            |it: &Event| matches!(it, Event::PublishFailed(Slot(0), PublishError::OverCapacity(_)));
        assert!(net.nodes[0].when(refusal).is_some());
        assert!(net.recorded().iter().all(|it| shred_in(&it.body).is_none()));

        let slow = net.publish(10, None, &bytes(2_000_000, 1));
        net.run(3000);
        assert!(net.nodes[0].saw(&Event::Sent(slow)));
    }
}

#[test]
fn a_node_that_the_waves_fail_says_so_however_short_the_slots_and_many_the_lanes() {
    for (slot_ms, lanes) in [(50, 1), (200, 8), (400, 8)] {
        let leaders = (0..8).map(|node| key(node).public()).collect();
        let lanes = Lanes::new(lanes).unwrap();
        let mut file = ValidatorFile { slot_ms, lanes, leaders, ..with_links(9, 1000) };
        file.protocol.repair = false;
        let mut net = Net::new(file);
        net.meddler = Box::new(|_, to, body| {
            (to != 8 || shred_in(&body).is_none_or(|(_, it)| it.index < 4)).then_some(body)
        });
        let places = 6000 / u64::from(slot_ms) * lanes.count() as u64;
        for place in 0..places {
            net.publish(place, None, &bytes(20_000, place));
            let said = [7, 8].map(|node| net.with(node, |it, now| it.is_overloaded(now)));
            assert!(place < places * 2 / 3 || said == [false, true], "{slot_ms} ms, place {place}");
        }
    }
}

// Bug 1540.
#[test]
fn the_capacity_does_not_stay_below_the_stream_that_the_waves_bring_again() {
    let mut net = Net::new(with_links(9, 1000));
    net.nodes.iter_mut().for_each(|node| node.uplink_mbit = Some(20));
    (0..12).for_each(|slot| _ = net.publish(slot, None, &bytes(2_000_000, slot)));
    assert!(bytes_per_slot(&mut net, 0) < 1_000_000);
    net.nodes.iter_mut().for_each(|node| node.uplink_mbit = None);
    (12..24).for_each(|slot| _ = net.publish(slot, None, &bytes(2_000_000, slot)));
    for node in 0..9 {
        let told = bytes_per_slot(&mut net, node);
        let is_measured = net.with(node, |it, now| it.is_capacity_measured(now));
        assert!(
            told >= 2_000_000 && (told < 4_000_000 || !is_measured),
            "{told}, measured: {is_measured}"
        );
    }
}

/// Seven members on links of 50 Mbit/s, of which only so many have stake.
fn few_with_stake(staked: usize) -> Net {
    let mut file = with_links(7, 50);
    file.validators[staked..].iter_mut().for_each(|it| it.stake = 0);
    Net::new(file)
}

// Bug 1202.
#[test]
fn the_capacity_counts_the_copies_that_few_members_with_stake_must_send() {
    for staked in 1..=3 {
        let mut net = few_with_stake(staked);
        let len = bytes_per_slot(&mut net, 0) * 3 / 5;
        assert!(len > 100_000, "{staked} with stake carry more than {len} bytes");
        let blocks = Vec::from_iter((0..20).map(|slot| net.publish(slot, None, &bytes(len, slot))));
        net.run(1400);
        for block in blocks {
            assert!(
                net.nodes.iter().all(|it| it.completed(block) == Some(false)),
                "{staked}: {block:?}"
            );
        }
    }
}

// Bug 1204.
#[test]
fn a_leader_without_heads_refuses_a_block_whose_copies_cannot_leave_in_time() {
    let mut net = few_with_stake(1);
    net.publish(5, None, &bytes(3_500_000, 0));
    net.run(3500);
    let refusal = |it: &Event| matches!(it, Event::PublishFailed(_, PublishError::OverCapacity(_)));
    assert!(net.nodes[0].when(refusal).is_some());

    let slow = net.publish(15, None, &bytes(1_000_000, 1));
    net.run(3000);
    assert!(net.nodes[0].saw(&Event::Sent(slow)));
}

/// Streams a block of `len` bytes in slot 0 in eight parts, with its size stated.
fn stream_with_size(net: &mut Net, len: usize) {
    net.with(0, |it, now| it.begin_block(now, Slot(0), None)).unwrap();
    net.with(0, |it, now| it.state_size(now, Slot(0), len)).unwrap();
    for part in bytes(len, 0).chunks(len.div_ceil(8)) {
        _ = net.with(0, |it, now| it.append_block(now, Slot(0), part.to_vec().into()));
        net.run(45);
    }
    _ = net.with(0, |it, now| it.finish_block(now, Slot(0)));
}

// Bug 832.
#[test]
fn a_streamed_block_that_outgrows_the_links_is_refused_for_its_size() {
    let mut net = Net::new(with_links(4, 20));
    net.run_to_slot(0);
    net.record();
    stream_with_size(&mut net, 8_000_000);
    let fitting = net.nodes[0].events.iter().find_map(|(_, it)| match *it {
        Event::PublishFailed(_, PublishError::OverCapacity(bytes)) => Some(bytes),
        _ => None,
    });
    let fitting = fitting.expect("the block is not refused for its size");
    assert!(net.recorded().iter().all(|it| shred_in(&it.body).is_none()));

    stream_with_size(&mut net, fitting);
    net.run(1500);
    let is_it =
        |it: &Event| matches!(it, Event::Complete { info, .. } if info.len as usize == fitting);
    assert!(net.nodes.iter().all(|node| node.when(is_it).is_some()), "{fitting} bytes");
}

// Bug 1204. What is left of a signed block 2.5 s after its slot leaves in one burst, or not at all.
#[test]
fn a_block_that_only_just_seems_to_fit_is_refused_or_leaves_at_the_links_pace() {
    let mut net = Net::new(with_links(4, 20));
    let block = net.publish(10, None, &bytes(4_900_000, 0));
    net.run(2895);
    let refusal = |it: &Event| matches!(it, Event::PublishFailed(_, PublishError::OverCapacity(_)));
    let has_ended = net.nodes[0].when(refusal).is_some() || net.nodes[0].saw(&Event::Sent(block));
    assert!(has_ended, "the block is signed, and overruns its time");
}

// Bug 1204.
#[test]
fn the_shreds_for_loss_and_for_a_blocks_end_do_not_make_it_overrun_its_time() {
    for (nodes, loss, len, fits) in
        [(4, 0.0, 4_400_000, true), (20, 0.15, 2_700_000, true), (20, 0.15, 3_600_000, false)]
    {
        let mut file = with_links(nodes, 1000);
        file.validators[0].link_mbit = 20;
        let mut net = Net::new(file);
        net.loss = loss;
        let block = net.publish(10, None, &bytes(len, 0));
        net.run(2895);
        let is_due = |it: &Event| match fits {
            true => *it == Event::Sent(block),
            false => matches!(it, Event::PublishFailed(_, PublishError::OverCapacity(_))),
        };
        assert!(net.nodes[0].when(is_due).is_some(), "{len} bytes");
    }
}
