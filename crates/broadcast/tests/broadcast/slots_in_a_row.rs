//! A leader with several slots in a row, whose first and later waves share its link.

use std::time::Duration;

use kestrel_protocol::{BlockStatus, Body, Counter, Event, Message, Status, ValidatorFile};
use kestrel_shred::{BlockRef, Place, Slot};

use crate::net::{Net, bytes, id_of, ms, with_links};
use crate::traffic::{first_wave_shred, shred_in, status_in};

/// A quarter of the usual largest block. The links are scaled alike.
const BLOCK_BYTES: usize = 2_000_000;

/// Twenty nodes at 15% loss, whose links are as `mbit` would be for blocks of 8 MB.
fn cluster(mbit: u32) -> Net {
    let file = ValidatorFile { max_block_bytes: BLOCK_BYTES, ..with_links(20, mbit / 4) };
    let mut net = Net::new(file);
    net.loss = 0.15;
    net
}

/// Keeps from each node the shreds of first waves for which `is_lost` holds.
fn spoil_first_waves(net: &mut Net, is_lost: impl Fn(usize, Place) -> bool + 'static) {
    net.meddler = Box::new(move |_, to, body| {
        first_wave_shred(&body).is_none_or(|place| !is_lost(to, place)).then_some(body)
    });
}

/// Has node 0 stream a full block in each of so many slots, from slot 2 on.
fn stream(net: &mut Net, slots: u64) -> Vec<BlockRef> {
    let mut blocks = Vec::new();
    for slot in 2..2 + slots {
        let (bytes, parent) = (bytes(BLOCK_BYTES, slot), blocks.last().copied());
        net.run_to_slot(slot);
        net.with(0, |it, now| it.begin_block(now, Slot(slot), parent)).unwrap();
        for chunk in bytes.chunks(BLOCK_BYTES / 40) {
            net.with(0, |it, now| it.append_block(now, Slot(slot), chunk.to_vec().into())).unwrap();
            net.run(10);
        }
        net.with(0, |it, now| it.finish_block(now, Slot(slot))).unwrap();
        blocks.push(id_of(&net.shred(slot, parent, &bytes)));
    }
    net.run(2500);
    blocks
}

/// The longest that the first wave of any of the `blocks` ran on after its slot.
fn overrun(net: &Net, blocks: &[BlockRef]) -> Duration {
    let of = |block: &BlockRef| {
        let sent = net.nodes[0].when(|event| *event == Event::Sent(*block)).unwrap();
        sent - net.cluster.clock().end(block.slot)
    };
    blocks.iter().map(of).max().unwrap()
}

/// The longest that any of the `nodes` waited for `block` after its last shred, if none needed repair.
fn wait(net: &Net, block: BlockRef, nodes: std::ops::Range<usize>) -> Duration {
    let sent = net.nodes[0].when(|event| *event == Event::Sent(block)).unwrap();
    let is_unaided = |it: &Event| matches!(it, Event::Complete { info, repaired: false, .. } if info.block == block);
    let waits = nodes.map(|node| net.nodes[node].when(is_unaided).map(|at| at - sent));
    waits.map(|wait| wait.unwrap_or(Duration::MAX)).max().unwrap()
}

/// `body`, or if that is a status, one that confirms only the first few sets of each block.
fn never_content(body: Body) -> Body {
    let Some(status) = status_in(&body) else { return body };
    let open = |slot| BlockStatus::Open { slot: Slot(slot), first: 4, sets: Vec::new() };
    Message::Status(Status { blocks: (0..status.until.0).map(open).collect(), ..status }).encode()
}

/// Has the members from `first` on acknowledge only the start of each of so many blocks.
fn stream_to_the_never_content(first: usize, slots: u64) -> (Net, Vec<BlockRef>) {
    let mut net = cluster(500);
    net.meddler =
        Box::new(move |from, _, body| Some(if from < first { body } else { never_content(body) }));
    let blocks = stream(&mut net, slots);
    (net, blocks)
}

#[test]
fn one_member_that_acknowledges_only_part_of_each_block_holds_up_no_first_wave() {
    let (net, blocks) = stream_to_the_never_content(19, 4);
    let overrun = overrun(&net, &blocks);
    assert!(overrun < ms(100), "the leader fell {overrun:?} behind");
    assert!(blocks.iter().all(|&block| wait(&net, block, 1..19) <= ms(1000)));
}

#[test]
fn many_that_acknowledge_only_part_of_each_block_do_not_put_the_leader_ever_further_behind() {
    let (net, blocks) = stream_to_the_never_content(14, 24);
    let overrun = overrun(&net, &blocks);
    assert!(overrun < ms(600), "the leader fell {overrun:?} behind");
    assert!(blocks.iter().all(|&block| wait(&net, block, 1..20) <= ms(1000)));
}

// Bug 746.
#[test]
fn second_copies_take_no_time_on_a_link_that_has_room_for_them_beside_the_pace() {
    for stripes in [false, true] {
        let [once, twice] = [false, true].map(|second_copy| {
            let mut file = with_links(20, 1000);
            file.validators[0].link_mbit = 2500;
            (file.protocol.second_copy, file.protocol.shreds_per_set) = (second_copy, 200);
            file.protocol.stripes = Some(stripes);
            let mut net = Net::new(file);
            net.loss = 0.15;
            net.run_to_slot(4);
            let block = net.publish(4, None, &bytes(4_000_000, 1));
            net.run(500);
            let sent = net.nodes[0].when(|event| *event == Event::Sent(block)).unwrap();
            (sent - net.cluster.clock().start(Slot(4)), net.nodes[0].count(Counter::SentPackets))
        });
        assert!(twice.1 > once.1 + 5000, "there were no second copies: {once:?}, {twice:?}");
        assert!(twice.0 < once.0.mul_f64(1.1), "stripes {stripes}: {once:?}, {twice:?}");
    }
}

#[test]
fn the_later_waves_of_a_wide_failure_do_not_wait_for_the_next_first_wave() {
    let mut net = cluster(360);
    spoil_first_waves(&mut net, |_, place| place.slot == Slot(2) && place.index % 4 == 0);
    let blocks = stream(&mut net, 3);
    assert!(blocks.iter().all(|&block| wait(&net, block, 1..20) <= ms(1000)));
}

#[test]
fn a_wide_failure_is_noticed_while_one_members_round_waits_for_the_link() {
    let mut net = cluster(320);
    spoil_first_waves(&mut net, |to, place| {
        let is_lost =
            if place.number < 12 { to == 19 && place.number >= 4 } else { place.index % 3 == 0 };
        place.slot == Slot(2) && is_lost
    });
    let blocks = stream(&mut net, 4);
    assert!(wait(&net, blocks[0], 1..19) <= ms(1000));
}

#[test]
fn a_lone_member_that_is_short_is_on_time_on_links_that_the_next_first_wave_nearly_fills() {
    let mut net = cluster(400);
    net.nodes[19].linked = false;
    spoil_first_waves(&mut net, |to, place| to == 18 && place.slot == Slot(2) && place.number >= 8);
    let blocks = stream(&mut net, 3);
    assert!(wait(&net, blocks[0], 1..19) <= ms(1000), "the block was late");
}

#[test]
fn a_dead_members_last_resort_does_not_take_a_slow_links_later_waves_from_the_next_slot() {
    let mut net = cluster(400);
    net.run_to_slot(2);
    net.nodes[19].linked = false;
    spoil_first_waves(&mut net, |_, place| place.slot == Slot(3) && place.number >= 8);
    let blocks = stream(&mut net, 2);
    assert!(wait(&net, blocks[1], 1..19) <= ms(1000));
}

#[test]
fn second_copies_do_not_make_a_first_wave_run_on_into_the_next_slot() {
    let mut net = cluster(500);
    let blocks = stream(&mut net, 2);
    let overrun = overrun(&net, &blocks);
    assert!(overrun < ms(100), "the leader fell {overrun:?} behind");
}

#[test]
fn the_later_waves_of_a_wide_failure_do_not_starve_those_of_an_older_slot() {
    let mut net = cluster(1000);
    net.run_to_slot(2);
    // Node 19 is left to the first block's last resort, and six others stay short of the second block.
    net.meddler = Box::new(|from, to, body| {
        let is_lost = match shred_in(&body) {
            Some((_, place)) if place.slot == Slot(2) => {
                to == 19 && first_wave_shred(&body).is_some()
            }
            Some((_, place)) => (13..19).contains(&to) && place.number > 0,
            None => (from, to) == (19, 0),
        };
        (!is_lost).then_some(body)
    });
    let blocks = stream(&mut net, 2);
    assert!(wait(&net, blocks[0], 1..20) <= ms(1000));
}
