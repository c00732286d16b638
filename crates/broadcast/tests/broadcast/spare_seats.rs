//! Spare seats: how a remote city comes to carry the stripes that it lacks, and what liars can get from that.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use kestrel_protocol::{Body, Event, Layout, Message, STRIPES, StripeSet};
use kestrel_shred::{BlockRef, Slot};

use crate::net::{Net, Sent, file};
use crate::stripes::{broadcast, late, striped};
use crate::traffic::{message, rank, shred_in, wave_shred};

const NODES: usize = 48;
/// These have next to no stake, and so no seats. The leader's city is 50 ms from them, and the other one 30.
const REMOTE: Range<usize> = 40..NODES;

fn three_cities() -> Net {
    let mut file = striped(file([vec![1000; REMOTE.start], vec![1; REMOTE.len()]].concat()));
    file.validators.iter_mut().for_each(|it| it.link_mbit = 10_000);
    let mut net = Net::new(file);
    net.distance = |a, b| {
        let [a, b] =
            [a, b].map(|it| if REMOTE.contains(&it) { 2 } else { usize::from(it % 5 > 1) });
        [[1, 60, 50], [60, 1, 30], [50, 30, 1]][a][b]
    };
    net
}

fn layout(net: &Net) -> Layout {
    Layout::new(&net.cluster, net.cluster.epoch(Slot(0)))
}

/// The longest wait for `block` in the remote city, in ms.
fn remote_wait(net: &Net, block: BlockRef) -> u128 {
    let sent = net.nodes[0].when(|it| *it == Event::Sent(block)).unwrap();
    let is_it = |it: &Event| matches!(it, Event::Complete { info, .. } if info.block == block);
    REMOTE.map(|it| (net.nodes[it].when(is_it).unwrap() - sent).as_millis()).max().unwrap()
}

/// By stripe and head: those that are sent whole shreds of it by a head other than a carrier, although they are no carriers.
fn served_by_heads(net: &Net, sent: &[Sent]) -> BTreeMap<(usize, usize), BTreeSet<usize>> {
    let (layout, mut served) = (layout(net), BTreeMap::<_, BTreeSet<_>>::new());
    for it in sent.iter().filter(|it| it.from != 0 && matches!(it.body, Body::Shred(..))) {
        // A leaf gets one index in 22 of a full set whole.
        let Some(place) = wave_shred(&it.body).filter(|it| it.number < 4 && it.index % 22 != 0)
        else {
            continue;
        };
        let stripe = layout.stripe((place.slot, place.number, place.index));
        let is_from_head = sent.iter().any(|first| {
            (first.from, first.to) == (0, it.from)
                && shred_in(&first.body).is_some_and(|it| it.1 == place)
        });
        let carries = |node| layout.seats(rank(net, node)).contains(stripe);
        if is_from_head && !carries(it.from) && !carries(it.to) {
            served.entry((stripe, it.from)).or_default().insert(it.to);
        }
    }
    served
}

#[test]
fn a_remote_city_gets_a_block_without_a_detour_once_the_heads_know_its_spare_seats() {
    let waits = [true, false].map(|is_told| {
        let mut net = three_cities();
        net.meddler = Box::new(move |_, _, body| {
            (is_told || !matches!(message(&body), Some(Message::Seats(..)))).then_some(body)
        });
        let (block, _) = broadcast(&mut net, 10);
        assert!(net.nodes[1..].iter().all(|it| it.first_wave_sufficed(block)));
        remote_wait(&net, block)
    });
    assert!(waits[0] < 65 && waits[1] > 85, "{waits:?}");
}

#[test]
fn holders_that_die_or_come_back_without_their_seats_make_no_block_late() {
    let mut net = three_cities();
    net.run_to_slot(10);
    net.loss = 0.15;
    net.nodes[REMOTE.start].linked = false;
    net.restart(REMOTE.start + 1, Default::default());
    for slot in [11, 14, 17] {
        let (block, _) = broadcast(&mut net, slot);
        net.run(700);
        assert_eq!(late(&net, block, REMOTE.start + 1..NODES), [0; 0], "slot {slot}");
    }
}

#[test]
fn liars_get_no_more_seats_than_their_room_and_a_heads_bound_and_push_nobody_out() {
    let mut net = three_cities();
    let (_, sent) = broadcast(&mut net, 10);
    let (layout, before) = (layout(&net), served_by_heads(&net, &sent));
    let digest = net.cluster.epoch(Slot(0)).short_digest();
    for liar in 1..REMOTE.start {
        let free = StripeSet::ALL.without(layout.seats(rank(&net, liar)));
        // The second claim is beyond its room.
        for stripes in [free.iter().take(layout.spare_room(rank(&net, liar))).collect(), free] {
            let claim = Message::Seats(digest, stripes).encode();
            (0..NODES).filter(|&it| it != liar).for_each(|it| net.inject(liar, it, claim.clone()));
        }
    }
    let (block, sent) = broadcast(&mut net, 11);
    let after = served_by_heads(&net, &sent);
    let has_liar = after.values().flatten().any(|it| !REMOTE.contains(it));
    assert!(before.len() > STRIPES / 2 && has_liar, "{before:?}");
    assert!(after.values().all(|it| it.len() <= layout.most_spares()), "{after:?}");
    for liar in 1..REMOTE.start {
        let seats = after.iter().filter(|it| it.1.contains(&liar)).map(|((stripe, _), _)| *stripe);
        assert!(StripeSet::from_iter(seats).count() <= layout.spare_room(rank(&net, liar)));
    }
    assert!(remote_wait(&net, block) < 65);
}
