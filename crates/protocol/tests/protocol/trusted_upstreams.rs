//! Followers without a client, which take their roots and epochs from an upstream that they trust (F8).

use kestrel_protocol::{
    Body, Decided, EpochSpec, Event, FeedPolicy, Message, NotCurrent, NotReady, ScheduleKind,
    UpstreamRoot, Validator, ValidatorFile,
};
use kestrel_shred::{BlockRef, Lanes, Slot};

use crate::currency::{SCHEDULES, VALIDATORS, finalize, net_of, net_on};
use crate::fitness::ONE_LAPSE;
use crate::followers::name_upstreams;
use crate::net::*;
use crate::traffic::message;

/// The last of the validators.
const UPSTREAM: usize = VALIDATORS - 1;

fn feed_anyone(net: &mut Net, node: usize) {
    net.nodes[node].protocol.set_feed_policy(FeedPolicy { keys: Vec::new(), anyone_up_to: 4 });
}

/// Starts `node` on `disk`, with nothing from a client.
fn start(net: &mut Net, node: usize, disk: Disk, trusted: &[usize]) {
    net.restart(node, disk);
    feed_anyone(net, node);
    for &upstream in trusted {
        net.with(node, |protocol, now| {
            let number = protocol.add_trusted_upstream(now, key(upstream).public());
            protocol.locate_upstream(now, number, vec![address(upstream)]);
        });
    }
}

fn follower(net: &mut Net, trusted: &[usize]) -> usize {
    let node = net.nodes.len();
    if node == VALIDATORS {
        (0..VALIDATORS).for_each(|validator| feed_anyone(net, validator));
    }
    net.add_node();
    start(net, node, Disk::with_lanes(net.cluster.lanes()), trusted);
    node
}

/// Followers that each trust the one before. The first trusts [`UPSTREAM`].
fn tiers(net: &mut Net, count: usize) -> Vec<usize> {
    (0..count).map(|tier| follower(net, &[UPSTREAM + tier])).collect()
}

fn with_epochs(schedule: ScheduleKind) -> Net {
    net_of(ValidatorFile { schedule, last_slot: Some(Slot(29)), ..file([1; VALIDATORS]) })
}

fn epoch(first: u64, last: u64, stake: u64) -> EpochSpec {
    let validators = (0..VALIDATORS).map(|node| validator(node, stake)).collect();
    EpochSpec {
        leaders: vec![key(0).public()],
        ..EpochSpec::new(Slot(first)..=Slot(last), validators)
    }
}

fn give_validators(net: &mut Net, spec: &EpochSpec) {
    (0..VALIDATORS)
        .for_each(|node| net.with(node, |it, now| it.add_epoch(now, spec.clone())).unwrap());
}

fn holds(net: &Net, node: usize, spec: &EpochSpec) -> bool {
    net.nodes[node].protocol.cluster().epoch(spec.first_slot).spec() == spec
}

#[test]
fn eight_tiers_without_clients_become_current_and_stay_so_although_packets_are_lost() {
    for schedule in SCHEDULES {
        let (mut net, mut chain) = (net_on(schedule), Vec::new());
        net.loss = 0.15;
        let tiers = tiers(&mut net, 8);
        finalize(&mut net, &mut chain, 30, VALIDATORS, 150);
        assert!(tiers.iter().all(|&node| net.is_current(node)), "{schedule:?}");
        net.nodes.iter_mut().for_each(|node| node.events.clear());
        finalize(&mut net, &mut chain, 200, VALIDATORS, 150);
        for &node in &tiers {
            assert_eq!(
                net.nodes[node].when(|it| matches!(it, Event::NotCurrent(_))),
                None,
                "{node} {schedule:?}"
            );
        }
        net.run(5000);
        assert!(tiers.iter().all(|&node| net.nodes[node].protocol.root() == chain.last().copied()));
    }
}

#[test]
fn a_follower_is_ready_when_its_upstream_says_that_no_block_is_final() {
    for schedule in SCHEDULES {
        let mut net = net_on(schedule);
        let node = follower(&mut net, &[UPSTREAM]);
        net.run(1000);
        assert_eq!((net.readiness(node), net.currency(node)), (Ok(()), Err(NotCurrent::NoNewRoot)));
    }
}

// Bugs 292 and 317.
#[test]
fn no_tier_stays_current_for_longer_than_its_stalled_upstream_even_with_a_slow_clock() {
    for schedule in SCHEDULES {
        let (mut net, mut chain) = (net_on(schedule), Vec::new());
        let tiers = tiers(&mut net, 14);
        finalize(&mut net, &mut chain, 40, VALIDATORS, 150);
        finalize(&mut net, &mut chain, 8, UPSTREAM, 150);
        tiers.iter().for_each(|&node| net.set_clock(node, -2200));
        assert!(tiers.iter().all(|&node| net.is_current(node)));
        while net.is_current(UPSTREAM) {
            net.run(10);
        }
        assert!(tiers.iter().all(|&node| net.is_ready(node) && !net.is_current(node)));
        tiers.iter().for_each(|&node| net.set_clock(node, 0));
        finalize(&mut net, &mut chain, 30, VALIDATORS, 150);
        assert!(tiers.iter().all(|&node| net.is_current(node)));
    }
}

#[test]
fn followers_that_trust_each_other_do_not_keep_each_other_current() {
    for schedule in SCHEDULES {
        let (mut net, mut chain) = (net_on(schedule), Vec::new());
        let pair = [VALIDATORS + 1, VALIDATORS].map(|other| follower(&mut net, &[UPSTREAM, other]));
        finalize(&mut net, &mut chain, 10, VALIDATORS, 150);
        net.nodes[UPSTREAM].linked = false;
        finalize(&mut net, &mut chain, 13, UPSTREAM, 150);
        pair.iter().for_each(|&node| assert_eq!(net.currency_changes(node), ONE_LAPSE[..2]));
        start(&mut net, pair[0], Disk::default(), &[pair[1]]);
        finalize(&mut net, &mut chain, 13, UPSTREAM, 150);
        assert!(net.is_ready(pair[0]) && !net.nodes[pair[0]].saw(&Event::Current));
    }
}

#[test]
fn answers_that_are_replayed_or_held_up_keep_no_follower_current_and_make_none_ready() {
    for schedule in SCHEDULES {
        let (mut net, mut chain) = (net_on(schedule), Vec::new());
        let node = follower(&mut net, &[UPSTREAM]);
        finalize(&mut net, &mut chain, 10, VALIDATORS, 150);
        // Each answer comes 6 s late, with a root that is new to the follower, and was young then.
        let mut held = std::collections::VecDeque::new();
        net.meddler = Box::new(move |_, _, body| {
            if !matches!(message(&body), Some(Message::Decided(..))) {
                return Some(body);
            }
            held.push_back(body);
            (held.len() > 60).then(|| held.pop_front()).flatten()
        });
        finalize(&mut net, &mut chain, 60, VALIDATORS, 150);
        assert_eq!(net.currency_changes(node), ONE_LAPSE[..2]);
        start(&mut net, node, Disk::default(), &[UPSTREAM]);
        finalize(&mut net, &mut chain, 30, VALIDATORS, 150);
        assert_eq!(net.readiness(node), Err(NotReady::NoUpstreamRoot));
    }
}

#[test]
fn nothing_is_taken_from_an_upstream_that_is_not_trusted_or_has_another_key() {
    let (mut net, mut chain) = (net_on(ScheduleKind::Clock), Vec::new());
    let node = follower(&mut net, &[]);
    name_upstreams(&mut net, node, &[1]);
    net.with(node, |protocol, now| {
        let number = protocol.add_trusted_upstream(now, key(99).public());
        protocol.locate_upstream(now, number, vec![address(UPSTREAM)]);
    });
    net.meddler = Box::new(move |_, to, body| match message(&body) {
        Some(Message::Tip(nonce, Some(tip), _)) if to == node => {
            let root = UpstreamRoot::Block(tip, Some(ms(0)));
            Some(Message::Decided(nonce, Decided { root, epochs: Vec::new() }).encode())
        }
        _ => Some(body),
    });
    finalize(&mut net, &mut chain, 20, VALIDATORS, 150);
    let protocol = &net.nodes[node].protocol;
    assert_eq!((protocol.tip(), protocol.root()), (Some(chain[19]), None));
    assert_eq!(net.readiness(node), Err(NotReady::NoUpstreamRoot));
}

// Bug 1323.
#[test]
fn a_follower_knows_that_no_trusted_upstream_answers_although_another_feeds_it() {
    let mut net = net_on(ScheduleKind::Clock);
    let node = follower(&mut net, &[]);
    name_upstreams(&mut net, node, &[1]);
    for (pinned, is_in_vain) in [(None, false), (Some(99), true), (Some(UPSTREAM), false)] {
        if let Some(pinned) = pinned {
            net.with(node, |protocol, now| {
                let number = protocol.add_trusted_upstream(now, key(pinned).public());
                protocol.locate_upstream(now, number, vec![address(UPSTREAM)]);
            });
        }
        net.run(3000);
        assert!(!net.nodes[node].protocol.follows_in_vain());
        assert_eq!(net.nodes[node].protocol.trusts_in_vain(), is_in_vain);
    }
}

#[test]
fn an_upstream_on_an_old_or_empty_disk_gives_no_root_until_the_one_that_it_was_given_is_on_that_disk()
 {
    for (schedule, is_empty) in SCHEDULES.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut net, mut chain) = (net_on(schedule), Vec::new());
        let node = follower(&mut net, &[UPSTREAM]);
        finalize(&mut net, &mut chain, 5, VALIDATORS, 150);
        let disk = if is_empty { Disk::default() } else { net.nodes[UPSTREAM].disk.clone() };
        finalize(&mut net, &mut chain, 5, VALIDATORS, 150);
        start(&mut net, UPSTREAM, disk, &[]);
        start(&mut net, node, Disk::default(), &[UPSTREAM]);
        net.run(3000);
        net.nodes[UPSTREAM].stalled = Some(Vec::new());
        net.set_root(UPSTREAM, chain[9]);
        net.run(1000);
        assert!(!net.nodes[node].saw(&Event::Ready));
        net.unstall(UPSTREAM);
        finalize(&mut net, &mut chain, 10, VALIDATORS, 150);
        assert!(net.is_current(node));
    }
}

#[test]
fn a_follower_stays_current_when_one_of_its_two_trusted_upstreams_is_lost() {
    for (schedule, lost) in SCHEDULES.into_iter().flat_map(|it| [(it, 2), (it, 3)]) {
        let (mut net, mut chain) = (net_on(schedule), Vec::new());
        let node = follower(&mut net, &[2, 3]);
        finalize(&mut net, &mut chain, 10, VALIDATORS, 150);
        net.nodes[lost].linked = false;
        finalize(&mut net, &mut chain, 30, VALIDATORS, 150);
        assert_eq!(net.currency_changes(node), [Ok(())]);
    }
}

#[test]
fn a_large_epoch_and_its_extensions_reach_every_tier_in_time_although_packets_are_lost() {
    for schedule in SCHEDULES {
        let (mut net, mut chain) = (with_epochs(schedule), Vec::new());
        net.loss = 0.15;
        let tiers = tiers(&mut net, 3);
        let mut large =
            EpochSpec { max_block_bytes: Some(500_000), ..epoch(200, 299, u64::MAX / 8) };
        large.leaders = vec![key(0).public(); 100];
        large.validators.extend((100..400).map(|node| {
            Validator {
                transport_key: Some(key(1000 + node).public()),
                address: format!(
                    "[1111:2222:3333:4444:5555:6666:7777:8888%4000000000]:{}",
                    20_000 + node
                )
                .parse()
                .unwrap(),
                link_mbit: 500,
                ..validator(node, 0)
            }
        }));
        give_validators(&mut net, &large);
        for last in 40..140 {
            give_validators(&mut net, &epoch(30, last, 7));
            finalize(&mut net, &mut chain, 1, VALIDATORS, 150);
        }
        assert!(tiers.iter().all(|&node| net.is_current(node)));
        net.run(2000);
        for &node in &tiers {
            assert!(!net.nodes[node].saw(&Event::NotReady(NotReady::NoEpoch)));
            net.restart(node, net.nodes[node].disk.clone());
            assert!(holds(&net, node, &epoch(30, 139, 7)) && holds(&net, node, &large));
        }
    }
}

#[test]
fn tiers_that_restart_together_on_old_or_empty_disks_catch_up_over_the_epochs_that_they_missed() {
    for (schedule, is_empty) in SCHEDULES.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut net, mut chain) = (with_epochs(schedule), Vec::new());
        let tiers = tiers(&mut net, 3);
        finalize(&mut net, &mut chain, 10, VALIDATORS, 150);
        tiers.iter().for_each(|&node| net.nodes[node].linked = false);
        (3..12).for_each(|tens| give_validators(&mut net, &epoch(10 * tens, 10 * tens + 9, tens)));
        finalize(&mut net, &mut chain, 55, VALIDATORS, 150);
        for &node in &tiers {
            let disk = if is_empty { Disk::default() } else { net.nodes[node].disk.clone() };
            start(&mut net, node, disk, &[node - 1]);
        }
        finalize(&mut net, &mut chain, 25, VALIDATORS, 150);
        for &node in &tiers {
            let when = |wanted| net.nodes[node].when(|event| *event == wanted).unwrap();
            assert!(
                when(Event::Connected(chain[64])) <= when(Event::Ready).min(when(Event::Current))
            );
            assert!(net.is_current(node) && holds(&net, node, &epoch(110, 119, 11)));
        }
    }
}

#[test]
fn a_follower_stays_current_when_an_epoch_makes_it_a_member() {
    for schedule in SCHEDULES {
        let (mut net, mut chain) = (with_epochs(schedule), Vec::new());
        let node = follower(&mut net, &[UPSTREAM]);
        let mut spec = epoch(30, 199, 1);
        spec.validators.push(validator(node, 0));
        give_validators(&mut net, &spec);
        finalize(&mut net, &mut chain, 100, VALIDATORS, 150);
        assert!(holds(&net, node, &spec));
        assert_eq!(net.currency_changes(node), [Ok(())]);
    }
}

#[test]
fn a_follower_says_why_it_refuses_its_upstreams_epoch_and_seldom_fetches_it_again() {
    let (mut net, mut chain) = (with_epochs(ScheduleKind::Clock), Vec::new());
    let node = follower(&mut net, &[UPSTREAM]);
    net.with(node, |it, now| it.add_epoch(now, epoch(30, 31, 5))).unwrap();
    give_validators(&mut net, &epoch(30, 199, 7));
    net.record();
    finalize(&mut net, &mut chain, 50, VALIDATORS, 150);
    let refused = net.with(node, |it, now| it.add_epoch(now, epoch(30, 199, 7))).unwrap_err();
    assert_eq!(net.nodes[node].protocol.feed_status().refusal, Some(refused.to_string()));
    assert!(!net.is_ready(node) && !net.is_current(node));
    let asks = net
        .recorded()
        .into_iter()
        .filter(|it| matches!(message(&it.body), Some(Message::AskEpoch(..))));
    assert!(asks.count() <= 6);
}

#[test]
fn two_tiers_take_whole_cuts_and_epochs_however_many_messages_a_cut_needs() {
    for count in [3, 256] {
        let lanes = Lanes::new(count).unwrap();
        let file = ValidatorFile {
            lanes,
            slots_per_leader: 0,
            leaders: Vec::new(),
            ..file([1; VALIDATORS])
        };
        let (mut net, mut cut) = (Net::new(ending(9, file.clone())), vec![None; lanes.count()]);
        for first in (10..300).step_by(10) {
            give_validators(
                &mut net,
                &EpochSpec::new(Slot(first)..=Slot(first + 9), file.validators.clone()),
            );
        }
        net.loss = 0.15;
        let tiers = tiers(&mut net, 2);
        for slot in 0..40 {
            for lane in if slot < 5 { 0..3 } else { 1..3 } {
                cut[lane] = Some(net.publish(slot * count + lane as u64, cut[lane], b"a batch"));
            }
            net.run(390);
            (0..VALIDATORS)
                .for_each(|node| _ = net.with(node, |it, now| it.set_cut(now, &cut)).unwrap());
        }
        net.run(10_000);
        for node in tiers {
            assert_eq!((net.nodes[node].disk.cut(), net.readiness(node)), (cut.clone(), Ok(())));
            assert!(net.nodes[node].saw(&Event::Current));
        }
    }
}

#[test]
fn a_cut_of_which_one_part_never_comes_makes_no_follower_ready() {
    let mut net =
        Net::new(ValidatorFile { lanes: Lanes::new(40).unwrap(), ..file([1; VALIDATORS]) });
    let node = follower(&mut net, &[UPSTREAM]);
    net.meddler = Box::new(|_, _, body| match message(&body) {
        Some(Message::Decided(_, Decided { root: UpstreamRoot::Tips(first, ..), .. }))
            if first.0 > 0 =>
        {
            None
        }
        _ => Some(body),
    });
    net.run(5000);
    assert_eq!(net.readiness(node), Err(NotReady::NoUpstreamRoot));
    net.meddler = Box::new(|_, _, body| Some(body));
    net.run(1000);
    assert_eq!(net.readiness(node), Ok(()));
}

// Bug 420.
#[test]
fn epochs_with_the_same_members_are_taken_without_a_pause() {
    let mut net = with_epochs(ScheduleKind::Clock);
    let epochs = Vec::from_iter((30..40).map(|slot| epoch(slot, slot, 2)));
    epochs.iter().for_each(|spec| give_validators(&mut net, spec));
    let node = follower(&mut net, &[UPSTREAM]);
    net.run(4000);
    assert!(epochs.iter().all(|spec| holds(&net, node, spec)));
}

#[test]
fn a_removed_upstream_gives_no_further_root() {
    let mut net = net_on(ScheduleKind::Clock);
    let [kept, removed] = [(); 2].map(|()| follower(&mut net, &[UPSTREAM]));
    name_upstreams(&mut net, removed, &[0]);
    let blocks = net.chain(5..7, 1000);
    net.run(1000);
    net.set_root(UPSTREAM, blocks[0]);
    net.run(1000);
    net.with(removed, |protocol, now| protocol.remove_upstream(now, 0));
    net.set_root(UPSTREAM, blocks[1]);
    net.run(1000);
    let roots = [removed, kept].map(|node| net.nodes[node].protocol.root().unwrap());
    assert_eq!(roots[..], blocks);
}

// Bug 862.
#[test]
fn a_follower_gets_the_epochs_that_passed_while_it_was_away_and_seldom_asks_for_a_true_gap() {
    for schedule in SCHEDULES {
        let (mut net, mut chain) = (with_epochs(schedule), Vec::new());
        net.loss = 0.15;
        let node = follower(&mut net, &[UPSTREAM]);
        net.nodes[node].linked = false;
        let slots = (30..100).chain([200]);
        let epochs = Vec::from_iter(slots.map(|slot| epoch(slot, slot, slot)));
        epochs.iter().for_each(|spec| give_validators(&mut net, spec));
        finalize(&mut net, &mut chain, 70, VALIDATORS, 150);
        net.nodes[node].linked = true;
        net.run(60_000);
        assert!(epochs.iter().all(|spec| holds(&net, node, spec)));
        net.record();
        net.run(60_000);
        let is_part = |it: &Sent| matches!(message(&it.body), Some(Message::EpochPart(..)));
        assert!(net.recorded().into_iter().filter(is_part).count() <= 6);
    }
}

// Bug 810.
#[test]
fn a_follower_keeps_up_with_a_hundred_epochs_a_second_however_far_behind_the_root_is() {
    let mut net = with_epochs(ScheduleKind::Consensus);
    let node = follower(&mut net, &[UPSTREAM]);
    net.run(2000);
    for slot in 30..1000 {
        give_validators(&mut net, &epoch(slot, slot, slot));
        net.run(10);
        assert!(net.nodes[node].protocol.cluster().governs(Slot(slot - 30)), "slot {slot}");
    }
}

// Bug 1051.
#[test]
fn a_follower_keeps_up_with_an_epoch_of_two_thousand_members_in_every_slot() {
    let others = Vec::from_iter((100..2100).map(|node| validator(node, 0)));
    for loss in [0.0, 0.15] {
        let mut net = with_epochs(ScheduleKind::Consensus);
        let node = follower(&mut net, &[UPSTREAM]);
        net.run(2000);
        net.loss = loss;
        for slot in 1000..1040 {
            let mut spec = epoch(slot, slot, slot);
            spec.validators.extend(others.iter().cloned());
            net.with(UPSTREAM, |it, now| it.add_epoch(now, spec)).unwrap();
            net.run(400);
            let cluster = net.nodes[node].protocol.cluster();
            assert!(slot < 1007 || cluster.governs(Slot(slot - 7)), "slot {slot}, loss {loss}");
        }
    }
}

// Bug 791.
#[test]
fn a_follower_on_another_fork_says_that_it_refuses_its_upstreams_roots() {
    let (mut net, mut chain) = (net_on(ScheduleKind::Consensus), Vec::new());
    let node = follower(&mut net, &[UPSTREAM]);
    finalize(&mut net, &mut chain, 5, VALIDATORS, 150);
    let loser = crate::currency::next_block(&mut net, chain.last().copied());
    net.set_root(node, loser);
    net.run(3000);
    assert_eq!(net.nodes[node].protocol.feed_status().refusal, None);
    // It hears of the root before it has the block, so it cannot refuse that at once.
    net.nodes[node].linked = false;
    finalize(&mut net, &mut chain, 1, VALIDATORS, 150);
    net.nodes[node].linked = true;
    net.run(20_000);
    let refusal = net.nodes[node].protocol.feed_status().refusal;
    assert!(refusal.is_some_and(|it| it.contains("does not descend")));
}

// Bug 791.
#[test]
fn a_follower_with_a_fixed_set_says_that_it_refuses_its_upstreams_epochs() {
    let mut net = with_epochs(ScheduleKind::Clock);
    give_validators(&mut net, &epoch(30, 99, 2));
    let fixed = kestrel_protocol::Cluster::new(file([1; VALIDATORS])).unwrap();
    let usual = std::mem::replace(&mut net.cluster, fixed.into());
    let node = follower(&mut net, &[UPSTREAM]);
    net.cluster = usual;
    let mut chain = Vec::new();
    for _ in 0..10 {
        finalize(&mut net, &mut chain, 9, VALIDATORS, 150);
        let refusal = net.nodes[node].protocol.feed_status().refusal;
        assert_eq!(refusal, Some(kestrel_protocol::BadCluster::FixedSet.to_string()));
    }
}

/// A follower that has been told the last of three blocks, and gets no shred.
fn follower_that_lacks_its_upstreams_root() -> (Net, usize, Vec<BlockRef>) {
    let (mut net, mut chain) = (net_on(ScheduleKind::Consensus), Vec::new());
    finalize(&mut net, &mut chain, 3, VALIDATORS, 150);
    let node = follower(&mut net, &[UPSTREAM]);
    net.meddler = Box::new(|_, _, body| matches!(body, Body::Message(_)).then_some(body));
    net.run(2000);
    assert_eq!(net.readiness(node), Err(NotReady::Behind));
    (net, node, chain)
}

// Bug 3501.
#[test]
fn a_client_that_knows_less_than_the_upstream_does_not_take_back_the_upstreams_root() {
    let (mut net, node, chain) = follower_that_lacks_its_upstreams_root();
    net.set_root(node, chain[2]);
    net.set_last_root(node, None);
    assert_eq!(net.readiness(node), Err(NotReady::Behind));
    net.meddler = Box::new(|_, _, body| Some(body));
    net.run(5000);
    let protocol = &net.nodes[node].protocol;
    assert_eq!((protocol.root(), protocol.feed_status().refusal), (Some(chain[2]), None));
}

// Bug 3501.
#[test]
fn an_upstreams_root_is_taken_again_after_it_has_been_replaced_as_a_start() {
    let (mut net, node, chain) = follower_that_lacks_its_upstreams_root();
    for start in [chain[2], chain[0]] {
        net.with(node, |it, now| it.start_from(now, start)).unwrap();
        net.run(500);
    }
    net.meddler = Box::new(|_, _, body| Some(body));
    net.run(5000);
    let protocol = &net.nodes[node].protocol;
    assert_eq!((protocol.root(), protocol.feed_status().refusal), (Some(chain[2]), None));
}

#[test]
fn a_client_can_take_back_the_root_of_an_upstream_that_has_been_removed() {
    let (mut net, node, chain) = follower_that_lacks_its_upstreams_root();
    net.with(node, |protocol, now| protocol.remove_upstream(now, 0));
    net.set_last_root(node, None);
    assert!(net.nodes[node].saw(&Event::RootRefused(chain[2])));
    assert_eq!(net.nodes[node].protocol.feed_status().refusal, None);
}
