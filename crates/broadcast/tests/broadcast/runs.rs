//! Several packets for one peer at once: when runs form, and what waiting for them may cost.

use std::collections::BTreeMap;

use kestrel_protocol::{Body, Counter, Event, Time, ValidatorFile};
use kestrel_shred::{BlockRef, Lanes, Slot};

use crate::net::{Net, Sent, bytes, id_of, ms, with_links};
use crate::traffic::first_wave_shred;

const SET: usize = 128 * 1024;

/// Three layers, and no repair to hide behind.
fn relayed(mbit: u32) -> ValidatorFile {
    let mut file = with_links(16, mbit);
    (file.protocol.fanout, file.protocol.repair) = (4, false);
    file
}

/// How many packets the relays have sent in the mean run.
fn mean_run(net: &Net) -> f64 {
    let total = |counter| net.nodes.iter().map(|it| it.count(counter) as f64).sum::<f64>();
    total(Counter::RelayedPackets) / total(Counter::RelayedRuns)
}

/// When the last node had `block`.
fn completed_at(net: &Net, block: BlockRef) -> Time {
    let is_it =
        |event: &Event| matches!(event, Event::Complete { info, .. } if info.block == block);
    net.nodes.iter().map(|node| node.when(is_it).unwrap()).max().unwrap()
}

/// Streams a block of this many `sets`, and returns the relays' mean run, their longest, and when the last node had it.
fn streamed(sets_per_tree: u16, sets: usize) -> (f64, usize, Time) {
    let mut file = ValidatorFile { max_block_bytes: sets * SET, ..relayed(10_000) };
    file.protocol.sets_per_tree = sets_per_tree;
    let mut net = Net::new(file);
    net.record();
    let block = net.stream(0, &bytes(sets * SET, 1), SET);
    net.run(300);
    assert!(net.nodes[1..].iter().all(|node| node.first_wave_sufficed(block)));
    let mut runs = BTreeMap::new();
    for sent in net.recorded().iter().filter(|it| matches!(it.body, Body::Bare(..))) {
        let index = first_wave_shred(&sent.body).map(|it| it.index);
        *runs.entry((sent.at, sent.from, sent.to, index)).or_insert(0) +=
            usize::from(sent.from != 0);
    }
    (mean_run(&net), runs.into_values().max().unwrap(), completed_at(&net, block))
}

#[test]
fn a_streamed_block_travels_in_runs_and_ends_no_later_for_that() {
    // The first block ends with its slot, and the second long before.
    for sets in [62, 30] {
        let ((single, by_chance, expected), (run, longest, at)) =
            (streamed(1, sets), streamed(16, sets));
        // Here each packet comes by itself, so an idle relay sends the first of a run alone.
        assert!(longest >= 2 * by_chance, "runs of up to {by_chance} and {longest}");
        assert!(run > single, "mean runs of {single} and {run}");
        assert!(at <= expected + ms(3), "{:?} later", at - expected);
    }
}

// Bug 1741.
#[test]
fn the_runs_of_a_streamed_block_are_a_fifth_longer_than_by_chance() {
    for sets in [62, 30] {
        let (single, run) = (streamed(1, sets).0, streamed(16, sets).0);
        assert!(run > 1.2 * single, "mean runs of {single} and {run}");
    }
}

/// 64 nodes that have found their paths to be jumbo ones.
fn jumbo_net() -> Net {
    let mut file = ValidatorFile { max_block_bytes: 32 * SET, ..with_links(64, 1000) };
    (file.protocol.fanout, file.protocol.repair) = (4, false);
    let mut net = Net::new(file);
    net.packs = true;
    (0..64).for_each(|node| net.set_mtu(node, 9000));
    net.run_to_slot(10);
    assert!(net.nodes.iter().all(|it| it.protocol.link().out.sizes.shreds_in_a_datagram() == 8));
    net
}

/// Streams a block of so many `sets` evenly over each of two slots of such a net. Returns the packets of the second.
fn stream_evenly(sets: u32) -> Vec<Sent> {
    let (mut net, block) = (jumbo_net(), bytes(sets as usize * SET - 1, 1));
    for slot in [12, 14] {
        net.run_to_slot(slot);
        net.record();
        net.with(0, |it, now| it.begin_block(now, Slot(slot), None)).unwrap();
        for set in block.chunks(SET) {
            net.run_until(net.now + ms(390) / sets);
            net.with(0, |it, now| it.append_block(now, Slot(slot), set.to_vec().into())).unwrap();
        }
        net.with(0, |it, now| it.finish_block(now, Slot(slot))).unwrap();
    }
    net.run(300);
    let block = id_of(&net.shred(14, None, &block));
    assert!(net.nodes[1..].iter().all(|node| node.completed(block).is_some()));
    net.recorded()
}

/// The set number and the index of each shred that the leader has sent.
fn from_the_leader(sent: &[Sent]) -> Vec<(u16, u8)> {
    let shreds = sent.iter().filter(|it| it.from == 0).filter_map(|it| first_wave_shred(&it.body));
    shreds.map(|it| (it.number, it.index)).collect()
}

/// The mean number of bare shreds in a datagram, where those that leave for one peer at once share them.
fn bare_shreds_in_a_datagram(sent: &[Sent]) -> f64 {
    let mut at_once = BTreeMap::<_, usize>::new();
    for sent in sent.iter().filter(|it| matches!(it.body, Body::Bare(..))) {
        *at_once.entry((sent.at, sent.from, sent.to)).or_default() += 1;
    }
    let datagrams: usize = at_once.values().map(|it| it.div_ceil(8)).sum();
    at_once.values().sum::<usize>() as f64 / datagrams as f64
}

#[test]
fn held_sets_leave_in_batches_that_fill_jumbo_datagrams() {
    // Eight sets of the slower stream would take too long to come, and a band has two shreds of each.
    for (sets, expected) in [(32, [8; 4]), (16, [4; 4])] {
        let sent = from_the_leader(&stream_evenly(sets));
        let first_rows = sent.chunk_by(|one, next| one.1 == next.1).filter(|it| it[0].1 == 0);
        assert_eq!(Vec::from_iter(first_rows.map(<[_]>::len)), expected);
    }
}

#[test]
fn a_leaf_on_jumbo_paths_gets_nearly_full_datagrams_although_its_relays_get_pieces() {
    for sets in [32, 16] {
        let mean = bare_shreds_in_a_datagram(&stream_evenly(sets));
        assert!(mean > 6.0, "{mean} shreds in a datagram");
    }
}

#[test]
fn a_first_wave_that_comes_long_after_its_slot_still_fills_jumbo_datagrams() {
    let (mut net, block) = (jumbo_net(), bytes(8 * SET - 1, 1));
    net.run_to_slot(12);
    net.with(0, |it, now| it.begin_block(now, Slot(12), None)).unwrap();
    net.run(800);
    net.record();
    net.with(0, |it, now| it.append_block(now, Slot(12), block.clone().into())).unwrap();
    net.with(0, |it, now| it.finish_block(now, Slot(12))).unwrap();
    net.run(500);
    let block = id_of(&net.shred(12, None, &block));
    assert!(net.nodes[1..].iter().all(|node| node.completed(block).is_some()));
    let mean = bare_shreds_in_a_datagram(&net.recorded());
    assert!(mean > 6.0, "{mean} shreds in a datagram");
}

#[test]
fn a_long_last_batch_on_jumbo_paths_is_followed_by_no_extra_shreds() {
    let sent = from_the_leader(&stream_evenly(32));
    let shreds = |number| sent.iter().filter(|it| it.0 == number).count();
    // It only has the wider margin of the sets for which partners would come too late.
    assert!(shreds(30) < shreds(0) * 11 / 10, "{} shreds after {}", shreds(30), shreds(0));
}

#[test]
fn two_neighbouring_indices_share_a_way_but_those_of_a_small_set_do_not() {
    let mut net = Net::new(relayed(10_000));
    net.record();
    net.publish(2, None, &bytes(SET - 1, 1));
    net.run(100);
    let from_leader = net.recorded().into_iter().filter(|it| it.from == 0);
    let heads = BTreeMap::from_iter(
        from_leader.filter_map(|it| Some((first_wave_shred(&it.body)?.index, it.to))),
    );
    let shared = |indices: std::ops::Range<u8>| {
        indices.step_by(2).filter(|it| heads[it] == heads[&(it + 1)]).count()
    };
    assert_eq!((shared(0..16), shared(16..128)), (0, 56));
}

#[test]
fn sets_are_held_back_only_briefly_when_the_client_stalls() {
    let mut net = Net::new(ValidatorFile { slot_ms: 5000, ..relayed(10_000) });
    net.run_to_slot(0);
    net.record();
    net.with(0, |it, now| it.begin_block(now, Slot(0), None)).unwrap();
    for _ in 0..4 {
        net.with(0, |it, now| it.append_block(now, Slot(0), bytes(SET, 1).into())).unwrap();
        net.run(10);
    }
    net.run(100);
    let mut left_at = BTreeMap::new();
    for sent in net.recorded().into_iter().rev() {
        left_at.extend(first_wave_shred(&sent.body).map(|it| (it.number, sent.at)));
    }
    assert_eq!(left_at.len(), 4);
    assert!(left_at[&0] + ms(30) < left_at[&1] && left_at[&1] == left_at[&3], "{left_at:?}");
}

/// The mean run when eight lanes each send a block of a single set at once.
fn run_across_lanes(mbit: u32) -> f64 {
    let mut file = ValidatorFile { max_block_bytes: SET, ..relayed(mbit) };
    (file.lanes, file.slots_per_leader, file.leaders) = (Lanes::new(8).unwrap(), 0, Vec::new());
    let mut net = Net::new(file);
    let blocks =
        Vec::from_iter((8..16).map(|place| net.publish(place, None, &bytes(100_000, place))));
    net.run(300);
    assert!(net.nodes.iter().all(|node| blocks.iter().all(|&it| node.completed(it).is_some())));
    mean_run(&net)
}

#[test]
fn a_carrier_joins_the_shreds_of_several_lanes_unless_its_link_is_slow() {
    let (fast, slow) = (run_across_lanes(10_000), run_across_lanes(100));
    assert!(fast > 1.4 && slow == 1.0, "runs of {fast} and {slow}");
}

#[test]
fn a_fast_stream_leaves_in_whole_groups_with_both_copies_together() {
    // The most shreds with one index that leave the leader at once.
    let longest_row = |slot_ms: u32| {
        let mut file = ValidatorFile { slot_ms, max_block_bytes: 32 * SET + 1, ..relayed(25_000) };
        (file.protocol.relay_maps, file.protocol.later_waves) = (false, false);
        let mut net = Net::new(file);
        net.run_to_slot(0);
        net.record();
        net.with(0, |it, now| it.begin_block(now, Slot(0), None)).unwrap();
        for _ in 0..16 {
            net.with(0, |it, now| it.append_block(now, Slot(0), bytes(2 * SET, 1).into())).unwrap();
            net.run(1);
        }
        net.with(0, |it, now| it.finish_block(now, Slot(0))).unwrap();
        net.run(200);
        let first = net
            .recorded()
            .into_iter()
            .filter(|it| it.from == 0)
            .filter_map(|it| first_wave_shred(&it.body));
        let rows = Vec::from_iter(first.map(|it| it.index));
        rows.chunk_by(|one, next| one == next).map(<[_]>::len).max().unwrap()
    };
    assert_eq!(longest_row(20), 2 * 16);
    assert!(longest_row(400) <= 16);
}
