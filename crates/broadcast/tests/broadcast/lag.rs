//! A node whose datagrams queue on their way in: what it is spared, and what it is no longer sent (O5).

use std::cell::Cell;
use std::ops::Range;

use kestrel_protocol::{Body, Counter, Message, ValidatorFile};
use kestrel_shred::{BlockRef, Lanes};

use crate::net::{Net, Sent, bytes, file, four_shards, key, ms};
use crate::traffic::{assignment, first_wave_map, first_wave_shred, is_push, message, wave_shred};

const NODES: usize = 24;
const SLOW: usize = 5;

thread_local! {
    /// The nodes that have a queue, and its length in ms.
    static QUEUE: Cell<((usize, usize), u64)> = const { Cell::new(((0, 0), 0)) };
}

fn relayed() -> ValidatorFile {
    let mut file = file([1; NODES]);
    file.protocol.fanout = 6;
    file
}

fn with_queues(mut net: Net) -> Net {
    QUEUE.set(((0, 0), 0));
    net.packs = true;
    net.distance = |_, to| {
        let ((first, end), wait) = QUEUE.get();
        5 + if (first..end).contains(&to) { wait } else { 0 }
    };
    stream(&mut net, 0..3, 0..0);
    net
}

/// Has node 0 stream a block in each of the `slots`, while the queues of the `slow` nodes grow to 200 ms.
fn stream(net: &mut Net, slots: Range<u64>, slow: Range<usize>) -> Vec<BlockRef> {
    let lanes = net.cluster.lanes().count() as u64;
    let mut publish = |slot: u64| {
        let block = net.publish(slot * lanes, None, &bytes(400_000, slot));
        for _ in 0..3 {
            QUEUE.set((
                (slow.start, slow.end),
                (QUEUE.get().1 + 20).min(200 * slow.len().min(1) as u64),
            ));
            net.run(100);
        }
        block
    };
    slots.map(&mut publish).collect()
}

fn count(net: &Net, counter: Counter) -> u64 {
    net.nodes.iter().map(|node| node.count(counter)).sum()
}

fn is_about_lag(body: &Body) -> bool {
    matches!(message(body), Some(Message::AskLag(_) | Message::Lag(..)))
}

fn waves_from(sent: &[Sent], node: usize) -> usize {
    sent.iter().filter(|it| it.from == node && wave_shred(&it.body).is_some()).count()
}

#[test]
fn nothing_is_said_of_lags_where_nothing_queues() {
    let mut net = with_queues(Net::new(relayed()));
    net.record();
    stream(&mut net, 3..8, 0..0);
    assert!(!net.recorded().iter().any(|it| is_about_lag(&it.body)));
}

#[test]
fn a_leader_gives_no_duty_to_a_member_that_lags_until_that_has_ended() {
    let mut net = with_queues(Net::new(relayed()));
    let has_duty = |net: &mut Net, slot| {
        let map = first_wave_map(net, slot);
        let own = assignment(net, &map, SLOW);
        own.may_relay() || own.may_be_head()
    };
    let blocks = stream(&mut net, 3..9, SLOW..SLOW + 1);
    assert!(!has_duty(&mut net, 10));
    stream(&mut net, 10..28, 0..0);
    assert!(has_duty(&mut net, 29));
    assert!(
        net.nodes.iter().all(|node| blocks.iter().all(|&it| node.completed(it) == Some(false)))
    );
}

#[test]
fn a_node_that_stands_out_relays_nothing_on_any_shard_even_if_no_leader_hears_of_it() {
    for shards in [None, Some(four_shards())] {
        let mut file = relayed();
        (file.protocol.relay_maps, file.protocol.sets_per_tree) = (false, 1);
        let mut net = with_queues(Net::with_shards(file, shards));
        stream(&mut net, 3..6, SLOW..SLOW + 1);
        net.record();
        let blocks = stream(&mut net, 6..9, SLOW..SLOW + 1);
        let sent = net.recorded();
        assert!(waves_from(&sent, SLOW) == 0 && waves_from(&sent, SLOW + 1) > 0);
        net.run(600);
        assert!(
            net.nodes.iter().all(|node| blocks.iter().all(|&it| node.completed(it) == Some(false)))
        );
    }
}

#[test]
fn a_leader_that_stands_out_still_sends_its_own_blocks() {
    let mut net = with_queues(Net::new(relayed()));
    let blocks = stream(&mut net, 3..9, 0..1);
    net.run(600);
    assert_eq!(count(&net, Counter::ShedShreds), 0);
    assert!(
        net.nodes.iter().all(|node| blocks.iter().all(|&it| node.completed(it) == Some(false)))
    );
}

#[test]
fn leaves_replace_a_feeder_that_lags() {
    let mut file = relayed();
    file.protocol.stripes = Some(true);
    (file.lanes, file.slots_per_leader) = (Lanes::new(2).unwrap(), 0);
    file.leaders = vec![key(0).public(), key(1).public()];
    let mut net = with_queues(Net::new(file));
    let owed = |net: &mut Net, slots| {
        let before = net.nodes[SLOW].count(Counter::ShedShreds);
        net.record();
        stream(net, slots, SLOW..SLOW + 1);
        waves_from(&net.recorded(), SLOW) as u64 + net.nodes[SLOW].count(Counter::ShedShreds)
            - before
    };
    let [at_first, _, later] = [3..5, 5..13, 13..15].map(|slots| owed(&mut net, slots));
    assert!(4 * later < at_first, "{later} after {at_first}");
}

#[test]
fn no_node_stops_relaying_or_loses_its_duty_while_all_lag_alike() {
    let mut net = with_queues(Net::new(relayed()));
    stream(&mut net, 3..12, 0..NODES);
    assert!(count(&net, Counter::LaggingPeriods) > 0);
    assert_eq!(count(&net, Counter::ShedShreds), 0);
    assert!(
        first_wave_map(&mut net, 13).members[1..].iter().filter(|it| !it.may_relay()).count() < 3
    );
}

// Bug 3820.
#[test]
fn no_node_stops_relaying_because_all_routes_have_grown_in_two_steps() {
    let mut net = with_queues(Net::new(relayed()));
    for (slot, wait) in (3..).zip([15, 145, 145, 145]) {
        net.run_to_slot(slot);
        QUEUE.set(((0, NODES), wait));
        net.stream(slot, &bytes(1_000_000, slot), 50_000);
    }
    assert!(count(&net, Counter::LaggingPeriods) > 0);
    assert_eq!(count(&net, Counter::ShedShreds), 0);
}

#[test]
fn a_node_is_not_pushed_what_waits_in_its_queue() {
    let mut net = with_queues(Net::new(relayed()));
    net.record();
    stream(&mut net, 3..9, SLOW..SLOW + 1);
    let sent = net.recorded();
    let since = net.now - ms(1600);
    let to_it = || sent.iter().filter(|it| it.to == SLOW && it.at > since);
    let pushed = to_it().filter(|it| is_push(&it.body)).count();
    let waves = to_it().filter(|it| first_wave_shred(&it.body).is_some()).count();
    assert!(20 * pushed < waves, "{pushed} pushes beside {waves} shreds of waves");
}

#[test]
fn a_leader_under_stripes_sends_a_small_block_fewer_spare_shreds_while_members_queue() {
    let shreds = |slow: Range<usize>| {
        let mut file = relayed();
        (file.protocol.stripes, file.protocol.direct) = (Some(true), false);
        // The rate is fixed, so that no estimate of the loss differs between the two runs.
        file.protocol.shreds_per_set = 180;
        let mut net = with_queues(Net::new(file));
        stream(&mut net, 3..12, slow);
        let before = net.nodes[0].count(Counter::FirstWaveShreds);
        net.publish(12, None, &bytes(20_000, 12));
        net.run(300);
        net.nodes[0].count(Counter::FirstWaveShreds) - before
    };
    let (calm, queued) = (shreds(0..0), shreds(SLOW..SLOW + 3));
    assert!(10 * queued < 9 * calm, "{queued} shreds after {calm}");
}
