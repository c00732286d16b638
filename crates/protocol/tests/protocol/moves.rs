//! A validator moves to another address without an epoch (M1 to M4).

use std::net::SocketAddr;
use std::sync::Arc;

use kestrel_protocol::{
    Challenge, Cluster, EpochSpec, Greeting, Identity, Link, Move, ProcessId, Rank, ScheduleKind,
    Time, Twin, Uncached, ValidatorFile, ValidatorIndex,
};
use kestrel_shred::{Lanes, Slot};

use crate::consensus_slots::{launch, open_at};
use crate::net::*;

const MOVER: usize = 5;

fn elsewhere(host: u8) -> SocketAddr {
    ([192, 0, 2, host], 9000).into()
}

/// A cluster that has carried a few blocks, and in which packets reach only the address that they are sent to.
fn running(file: ValidatorFile) -> Net {
    let mut net = Net::new(file);
    (net.goes_by_addresses, net.greetings) = (true, Some(Vec::new()));
    assert_all_get_blocks(&mut net);
    net
}

/// Restarts `node` at `address`, which it announces.
fn move_to(net: &mut Net, node: usize, address: SocketAddr) {
    restart(net, node);
    net.nodes[node].address = address;
    net.with(node, |protocol, _| protocol.link_mut().announce_address(Some(address)));
}

/// Restarts `node` at its listed address.
fn restart(net: &mut Net, node: usize) {
    net.restart(node, net.nodes[node].disk.clone());
    net.set_last_root(node, None);
}

/// Starts a second process with the mover's key, and returns its number.
fn start_twin(net: &mut Net, address: SocketAddr) -> usize {
    let disk = net.nodes[MOVER].disk.clone();
    let mut twin = net.boot_from(MOVER, disk.recovered(), disk);
    twin.address = address;
    twin.protocol.link_mut().announce_address(Some(address));
    net.nodes.push(twin);
    net.nodes.len() - 1
}

fn address_at(net: &Net, node: usize, of: usize) -> SocketAddr {
    net.nodes[node].protocol.cluster().address(ValidatorIndex(of as u32), net.now)
}

#[track_caller]
fn assert_found(net: &Net, mover: usize, address: SocketAddr) {
    for node in (0..net.cluster.keys().len()).filter(|&node| node != mover) {
        assert_eq!(address_at(net, node, mover), address, "at node {node}");
    }
}

/// Publishes in all lanes of the next three slots. Every node must complete each block, and without repair unless
/// packets are lost.
#[track_caller]
fn assert_all_get_blocks(net: &mut Net) {
    let lanes = net.cluster.lanes();
    let running = net.cluster.schedule().running(net.now);
    let first = running.map_or(Slot(0), |place| lanes.slot_of(place).next());
    let places = lanes.places(first..=Slot(first.0 + 2));
    let places = places.start().0..=places.end().0;
    let blocks = Vec::from_iter(places.map(|it| net.publish(it, None, &bytes(300_000, it))));
    net.run(if net.loss > 0.0 { 3000 } else { 1000 });
    for (number, node) in net.nodes.iter().enumerate() {
        for &block in &blocks {
            let is_repaired = node.completed(block);
            assert!(is_repaired.is_some_and(|it| !it || net.loss > 0.0), "node {number}, {block}");
        }
    }
}

fn take_greetings(net: &mut Net) -> Vec<(SocketAddr, Greeting)> {
    net.greetings.replace(Vec::new()).unwrap()
}

fn deliver(net: &mut Net, to: usize, greeting: Greeting) {
    net.with(to, |protocol, now| protocol.receive_greeting(now, elsewhere(99), greeting));
}

/// Has the member `from` send any step that it likes.
fn forge(net: &mut Net, from: usize, to: usize, step: Move) {
    let to_index = ValidatorIndex(to as u32);
    deliver(net, to, net.authenticator(from).seal_move(key(from).public(), to_index, step));
}

fn twin_of(net: &Net, node: usize) -> Option<Twin> {
    net.nodes[node].protocol.link().twin()
}

#[test]
fn a_cluster_in_which_nobody_moves_sends_nothing_about_moves() {
    let mut net = running(file([1; 8]));
    restart(&mut net, MOVER);
    assert_all_get_blocks(&mut net);
    assert!(take_greetings(&mut net).iter().all(|(_, it)| Move::of(it).is_none()));
}

// Bug 336.
#[test]
fn a_validator_that_has_moved_gets_blocks_and_leads_without_an_epoch() {
    let leaders = vec![key(0).public(), key(MOVER).public()];
    let mut net = running(ValidatorFile { leaders, ..file([1; 8]) });
    // Its peers use up the old address's allowance first.
    net.nodes[MOVER].linked = false;
    net.run(90_000);
    move_to(&mut net, MOVER, elsewhere(1));
    net.run(100);
    assert_found(&net, MOVER, elsewhere(1));
    let table = net.nodes[0].protocol.peer_table(net.now);
    assert!(table.members.iter().any(|row| row.address == elsewhere(1)));
    net.run(1000);
    assert_all_get_blocks(&mut net);
    assert_eq!(twin_of(&net, MOVER), None);
}

#[test]
fn a_move_takes_under_five_seconds_at_15_percent_loss_with_one_lane_or_several() {
    for lanes in [1, 3].map(|count| Lanes::new(count).unwrap()) {
        let leaders = (0..3).map(|node| key(node).public()).collect();
        let mut net = running(ValidatorFile { lanes, leaders, ..file([1; 20]) });
        net.loss = 0.15;
        move_to(&mut net, MOVER, elsewhere(1));
        let deadline = net.now + ms(5000);
        net.run(3000);
        assert_all_get_blocks(&mut net);
        assert_found(&net, MOVER, elsewhere(1));
        let is_from_waves =
            |it: &_| matches!(it, kestrel_protocol::Event::Complete { repaired: false, .. });
        assert!(net.nodes[MOVER].when(is_from_waves).unwrap() < deadline);
    }
}

#[test]
fn peers_that_restart_or_were_away_during_the_move_find_the_mover() {
    let mut net = running(file([1; 8]));
    net.nodes[1].linked = false;
    move_to(&mut net, MOVER, elsewhere(1));
    net.run(120_000);
    net.nodes[1].linked = true;
    [0, 2].into_iter().for_each(|node| restart(&mut net, node));
    net.run(300);
    assert_found(&net, MOVER, elsewhere(1));
    net.run(2000);
    assert_all_get_blocks(&mut net);
}

#[test]
fn a_validator_moves_on_and_then_back_whether_or_not_it_announces_the_return() {
    let mut net = running(file([1; 8]));
    for to in [elsewhere(1), elsewhere(2), address(MOVER), elsewhere(1)] {
        move_to(&mut net, MOVER, to);
        net.run(100);
        assert_found(&net, MOVER, to);
        net.run(1000);
        assert_all_get_blocks(&mut net);
    }
    restart(&mut net, MOVER);
    net.run(3000);
    assert_found(&net, MOVER, address(MOVER));
    take_greetings(&mut net);
    assert_all_get_blocks(&mut net);
    assert!(take_greetings(&mut net).iter().all(|(_, it)| Move::of(it).is_none()));
}

// Bug 1014. Its machine resolves its name otherwise than its peers do.
#[test]
fn a_validator_that_is_wrong_about_its_listed_address_is_found_when_it_returns_there() {
    let mut file = file([1; 8]);
    let mut net = running(file.clone());
    move_to(&mut net, MOVER, elsewhere(1));
    net.run(1000);
    assert_found(&net, MOVER, elsewhere(1));
    let listed = std::mem::replace(&mut file.validators[MOVER].address, elsewhere(2));
    let usual = std::mem::replace(&mut net.cluster, Arc::new(Cluster::new(file).unwrap()));
    restart(&mut net, MOVER);
    (net.cluster, net.nodes[MOVER].address) = (usual, listed);
    net.run(5000);
    assert_found(&net, MOVER, listed);
}

#[test]
fn movers_find_each_other_although_each_knows_only_the_others_old_addresses() {
    let mut net = running(file([1; 8]));
    (0..6).for_each(|node| move_to(&mut net, node, elsewhere(node as u8 + 1)));
    net.run(2000);
    (0..6).for_each(|node| assert_found(&net, node, elsewhere(node as u8 + 1)));
    assert_all_get_blocks(&mut net);
}

#[test]
fn a_move_outlasts_an_epoch_that_lists_the_old_address_and_ends_with_one_that_lists_the_new() {
    let mut net = running(ending(19, file([1; 8])));
    let epochs = [(20, 39, address(MOVER)), (40, 79, elsewhere(1)), (80, FAR, elsewhere(2))];
    for (first, last, listed) in epochs {
        let (first_slot, last_slot) = (Slot(first), Slot(last));
        let mut spec =
            EpochSpec { first_slot, last_slot, ..net.cluster.epoch(Slot(0)).spec().clone() };
        spec.validators[MOVER].address = listed;
        (0..8).for_each(|node| net.with(node, |it, now| it.add_epoch(now, spec.clone())).unwrap());
        if first == 20 {
            move_to(&mut net, MOVER, elsewhere(1));
            net.run(100);
        }
    }
    for (first, last) in [(15, 30), (37, 60)] {
        for slot in first..last {
            net.run_to_slot(slot);
            assert_found(&net, MOVER, elsewhere(1));
        }
        take_greetings(&mut net);
        assert_all_get_blocks(&mut net);
    }
    assert!(take_greetings(&mut net).iter().all(|(_, it)| Move::of(it).is_none()));
    net.run_to_slot(80);
    restart(&mut net, MOVER);
    net.nodes[MOVER].address = elsewhere(2);
    net.run(1000);
    assert_all_get_blocks(&mut net);
}

#[test]
fn a_strangers_address_gets_only_a_few_short_datagrams_and_never_more_than_were_sent() {
    let mut net = running(file([1; 8]));
    let (victim, claimant) = (elsewhere(7), key(MOVER).public());
    forge(&mut net, MOVER, 0, Move::Notice(claimant, victim));
    net.run(3000);
    assert_eq!(take_greetings(&mut net).len(), 1);
    // The member has a true cookie for its own address, and tries that and many ports.
    forge(&mut net, MOVER, 0, Move::Notice(claimant, address(MOVER)));
    let Some(Move::Challenge(own, _)) = Move::of(&take_greetings(&mut net)[0].1) else { panic!() };
    for port in 1..=1000 {
        let address = SocketAddr::new(victim.ip(), port);
        let stolen = Challenge { address, ..own };
        forge(&mut net, MOVER, 0, Move::Notice(claimant, address));
        forge(
            &mut net,
            MOVER,
            0,
            Move::Answer(stolen, Rank { term: 0, since: Time(1) }, ProcessId(1)),
        );
        let for_peer = Challenge { address: self::address(0), ..own };
        forge(&mut net, MOVER, 0, Move::Challenge(for_peer, address));
        net.run(1);
        assert_found(&net, MOVER, self::address(MOVER));
    }
    let drawn = take_greetings(&mut net).iter().filter(|(to, _)| to.ip() == victim.ip()).count();
    assert!((1..=230).contains(&drawn), "{drawn} datagrams in 1 s");
}

#[test]
fn a_stranger_that_passes_a_challenge_on_does_not_get_its_own_address_confirmed() {
    let mut net = running(file([1; 8]));
    move_to(&mut net, MOVER, elsewhere(1));
    forge(&mut net, 1, 0, Move::Notice(key(MOVER).public(), elsewhere(7)));
    let (to, challenge) = take_greetings(&mut net).pop().unwrap();
    assert_eq!(to, elsewhere(7));
    deliver(&mut net, MOVER, challenge);
    assert_eq!(take_greetings(&mut net), []);
}

#[test]
fn a_step_with_any_byte_changed_or_for_no_single_host_draws_nothing() {
    let mut net = running(file([1; 8]));
    let notice = Move::Notice(key(1).public(), elsewhere(1));
    let sound = net.authenticator(1).seal_move(key(1).public(), ValidatorIndex(0), notice);
    for at in 0..Greeting::BYTES {
        let mut bytes = sound.to_bytes();
        bytes[at] ^= 1;
        Greeting::parse(&bytes).into_iter().for_each(|it| deliver(&mut net, 0, it));
    }
    for address in ["0.0.0.0:1", "192.0.2.1:0", "224.0.0.1:1", "255.255.255.255:1", "[ff02::1]:1"] {
        forge(&mut net, 1, 0, Move::Notice(key(1).public(), address.parse().unwrap()));
    }
    assert_eq!(take_greetings(&mut net), []);
    deliver(&mut net, 0, sound);
    assert_eq!(take_greetings(&mut net).len(), 1);
}

#[test]
fn replays_of_an_earlier_move_neither_bring_its_address_back_nor_hold_up_the_next() {
    let mut net = running(file([1; 8]));
    move_to(&mut net, MOVER, elsewhere(1));
    net.run(3000);
    let mut recorded = take_greetings(&mut net);
    recorded.retain(|&(to, _)| to == address(0));
    let replay = |net: &mut Net, millis| {
        for _ in 0..millis / 10 {
            recorded.iter().for_each(|&(_, greeting)| deliver(net, 0, greeting));
            net.run(10);
        }
        address_at(net, 0, MOVER)
    };
    move_to(&mut net, MOVER, elsewhere(2));
    assert!((0..10).all(|_| replay(&mut net, 100) == elsewhere(2)));
    net.nodes[MOVER].linked = false;
    assert!((0..50).all(|_| replay(&mut net, 100) == elsewhere(2)));
    restart(&mut net, MOVER);
    assert_eq!(replay(&mut net, 1000), address(MOVER));
    restart(&mut net, 0);
    assert_eq!(replay(&mut net, 1000), address(MOVER));
}

#[test]
fn an_announcement_from_a_clock_that_is_years_ahead_does_not_outlast_its_host() {
    let mut net = running(file([1; 8]));
    forge(&mut net, MOVER, 0, Move::Notice(key(MOVER).public(), elsewhere(1)));
    let Some(Move::Challenge(sent, _)) = Move::of(&take_greetings(&mut net)[0].1) else { panic!() };
    forge(
        &mut net,
        MOVER,
        0,
        Move::Answer(sent, Rank { term: 0, since: Time::NEVER }, ProcessId(1)),
    );
    assert_eq!(address_at(&net, 0, MOVER), elsewhere(1));
    move_to(&mut net, MOVER, elsewhere(2));
    net.run(2500);
    assert_found(&net, MOVER, elsewhere(2));
}

#[test]
fn an_old_host_that_comes_back_gets_no_traffic_and_both_hosts_learn_of_each_other() {
    // The old host is at the listed address, or has moved; and the new one is elsewhere, or at the listed address.
    for (old, new) in [
        (None, elsewhere(2)),
        (Some(elsewhere(1)), elsewhere(2)),
        (Some(elsewhere(1)), address(MOVER)),
    ] {
        let mut net = running(file([1; 8]));
        old.into_iter().for_each(|old| move_to(&mut net, MOVER, old));
        net.run(1000);
        net.nodes[MOVER].linked = false;
        let twin = start_twin(&mut net, new);
        net.run(10_000);
        assert_eq!((twin_of(&net, MOVER), twin_of(&net, twin)), (None, None));
        net.nodes[MOVER].linked = true;
        net.run(1000);
        for _ in 0..100 {
            assert_found(&net, MOVER, new);
            let address = net.nodes[MOVER].address;
            assert_eq!(twin_of(&net, twin), Some(Twin { address, term: 0, is_later: false }));
            assert_eq!(twin_of(&net, MOVER), Some(Twin { address: new, term: 0, is_later: true }));
            net.run(50);
        }
        net.nodes[MOVER].linked = false;
        net.run(2500);
        assert_eq!(twin_of(&net, twin), None);
    }
}

#[test]
fn a_host_of_an_earlier_term_does_not_keep_the_traffic_by_starting_later() {
    let mut net = running(file([1; 8]));
    net.nodes[MOVER].protocol.link_mut().env.term = 1;
    let fenced = start_twin(&mut net, elsewhere(1));
    net.run(1000);
    for _ in 0..100 {
        assert_found(&net, MOVER, address(MOVER));
        let holder = Twin { address: address(MOVER), term: 1, is_later: true };
        assert_eq!(twin_of(&net, fenced), Some(holder));
        net.run(50);
    }
}

#[test]
fn neither_a_member_nor_a_replay_makes_a_node_believe_in_a_twin() {
    let mut net = running(file([1; 8]));
    let twin = start_twin(&mut net, elsewhere(1));
    net.run(1000);
    net.nodes[twin].linked = false;
    let mut recorded = take_greetings(&mut net);
    restart(&mut net, MOVER);
    for _ in 0..20 {
        for address in [elsewhere(1), address(MOVER), address(1)] {
            forge(&mut net, 1, MOVER, Move::Notice(key(MOVER).public(), address));
        }
        // Its own datagrams are reflected too.
        let own = take_greetings(&mut net);
        recorded.extend(own.into_iter().filter(|(to, _)| *to == elsewhere(1)));
        recorded.iter().for_each(|&(_, greeting)| deliver(&mut net, MOVER, greeting));
        net.run(100);
        assert_eq!(twin_of(&net, MOVER), None);
    }
}

#[test]
fn one_round_reaches_all_of_2000_members_in_a_second_and_in_small_bursts() {
    let cluster = Cluster::new(file(vec![1; 2000])).unwrap().into();
    let (identity, start) = (Identity::with_one_key(key(MOVER), 0), Time::from_unix_ms(GENESIS_MS));
    let mut link = Link::new(cluster, identity, Arc::new(Uncached), start);
    link.announce_address(Some(elsewhere(1)));
    let mut told = Vec::new();
    while link.wake_at() < start + ms(1000) {
        link.advance_to(link.wake_at());
        link.send_spare();
        let burst = Vec::from_iter(std::iter::from_fn(|| link.out.next_greeting()));
        assert!(burst.len() <= 32);
        told.extend(burst.into_iter().map(|(to, _)| to));
    }
    assert!(told.into_iter().eq((0..2000).map(address)));
}

// Bug 836.
#[test]
fn a_mover_goes_on_announcing_an_address_that_only_its_own_validator_file_lists() {
    let (mut net, mut own) = (running(file([1; 8])), file([1; 8]));
    own.validators[MOVER].address = elsewhere(1);
    let common = std::mem::replace(&mut net.cluster, Cluster::new(own).unwrap().into());
    move_to(&mut net, MOVER, elsewhere(1));
    net.cluster = common;
    net.run(10_000);
    restart(&mut net, 0);
    net.run(1000);
    assert_found(&net, MOVER, elsewhere(1));
}

// Bug 837.
#[test]
fn the_first_epoch_is_extended_whatever_addresses_a_nodes_validator_file_has() {
    let mut net = running(ending(19, file([1; 8])));
    let mut spec = EpochSpec { last_slot: Slot(99), ..net.cluster.epoch(Slot(0)).spec().clone() };
    spec.validators[MOVER].address = elsewhere(1);
    (0..8).for_each(|node| net.with(node, |it, now| it.add_epoch(now, spec.clone())).unwrap());
    net.run_to_slot(20);
    restart(&mut net, 0);
    net.run_to_slot(30);
    assert_found(&net, MOVER, address(MOVER));
    assert_all_get_blocks(&mut net);
    spec.validators[MOVER].stake += 1;
    assert!(net.with(0, |it, now| it.add_epoch(now, spec)).is_err());
}

// Bug 1032.
#[test]
fn a_validator_whose_client_has_missed_the_epoch_that_moves_it_is_found_where_it_still_is() {
    let file = ValidatorFile { schedule: ScheduleKind::Consensus, ..file([1; 8]) };
    let mut net = launch(ending(9, file));
    (net.goes_by_addresses, net.greetings) = (true, Some(Vec::new()));
    let mut spec = EpochSpec::new(onward(10), net.cluster.epoch(Slot(0)).spec().validators.clone());
    spec.validators[MOVER].address = elsewhere(1);
    for node in 0..8 {
        net.with(node, |it, now| it.add_epoch(now, spec.clone())).unwrap();
        open_at(&mut net, node, if node == MOVER { 8 } else { 10 }, 0);
    }
    net.run(5000);
    assert_found(&net, MOVER, address(MOVER));

    open_at(&mut net, MOVER, 10, 0);
    net.nodes[MOVER].address = elsewhere(1);
    net.run(1000);
    assert_found(&net, MOVER, elsewhere(1));
    net.run(6000);
    take_greetings(&mut net);
    net.run(3000);
    assert!(take_greetings(&mut net).iter().all(|(_, it)| Move::of(it).is_none()));
}

// Bug 1282.
#[test]
fn a_validator_that_lacks_the_epoch_that_moves_it_is_found_where_it_still_is() {
    for cut_off_ms in [0, 60_000] {
        let file = ValidatorFile { schedule: ScheduleKind::Consensus, ..file([1; 8]) };
        let mut net = launch(ending(9, file));
        (net.goes_by_addresses, net.nodes[MOVER].linked) = (true, false);
        let validators = net.cluster.epoch(Slot(0)).spec().validators.clone();
        let mut spec = EpochSpec::new(onward(10), validators);
        spec.validators[MOVER].address = elsewhere(1);
        open_at(&mut net, MOVER, 8, 0);
        for node in (0..8).filter(|&it| it != MOVER) {
            net.with(node, |it, now| it.add_epoch(now, spec.clone())).unwrap();
            open_at(&mut net, node, 10, 0);
        }
        net.run(cut_off_ms);
        net.nodes[MOVER].linked = true;
        for _ in 0..4 {
            net.run(5000);
            assert_found(&net, MOVER, address(MOVER));
        }

        net.with(MOVER, |it, now| it.add_epoch(now, spec.clone())).unwrap();
        open_at(&mut net, MOVER, 10, 0);
        net.nodes[MOVER].address = elsewhere(1);
        net.run(5000);
        assert_found(&net, MOVER, elsewhere(1));
    }
}

// Bug 1282.
#[test]
fn a_validator_that_lacks_the_epoch_that_moves_it_is_found_also_if_slots_follow_the_clock() {
    let mut net = running(ending(19, file([1; 8])));
    let mut spec = EpochSpec::new(onward(20), net.cluster.epoch(Slot(0)).spec().validators.clone());
    spec.validators[MOVER].address = elsewhere(1);
    for node in (0..8).filter(|&it| it != MOVER) {
        net.with(node, |it, now| it.add_epoch(now, spec.clone())).unwrap();
    }
    net.run_to_slot(40);
    assert_found(&net, MOVER, address(MOVER));
}

#[test]
fn members_that_hear_each_other_send_few_notices_while_consensus_stands_still() {
    let file = ValidatorFile { schedule: ScheduleKind::Consensus, ..file([1; 8]) };
    let mut net = launch(ending(9, file));
    (net.goes_by_addresses, net.greetings) = (true, Some(Vec::new()));
    net.run(20_000);
    assert!(take_greetings(&mut net).iter().all(|(_, it)| Move::of(it).is_none()));
    net.run(40_000);
    // An exchange has at most four steps.
    assert!(take_greetings(&mut net).len() <= 8 * 40 * 4);
}

#[test]
fn a_forgotten_host_does_not_take_a_movers_traffic_back_while_consensus_stands_still() {
    let file = ValidatorFile { schedule: ScheduleKind::Consensus, ..file([1; 8]) };
    let mut net = launch(ending(9, file));
    net.goes_by_addresses = true;
    start_twin(&mut net, elsewhere(1));
    for _ in 0..60 {
        net.run(1000);
        assert_found(&net, MOVER, elsewhere(1));
    }
}

// Bug 1523.
#[test]
fn a_forgotten_host_that_lacks_the_epoch_of_a_move_does_not_disturb_the_validator() {
    let mut net = running(ending(19, file([1; 8])));
    let mut spec = EpochSpec::new(onward(20), net.cluster.epoch(Slot(0)).spec().validators.clone());
    spec.validators[MOVER].address = elsewhere(1);
    for node in (0..8).filter(|&it| it != MOVER) {
        net.with(node, |it, now| it.add_epoch(now, spec.clone())).unwrap();
    }
    net.nodes[MOVER].linked = false;
    net.run_to_slot(21);
    let moved = start_twin(&mut net, elsewhere(1));
    net.nodes[moved].protocol.link_mut().announce_address(None);
    net.with(moved, |it, now| it.add_epoch(now, spec.clone())).unwrap();
    net.nodes[MOVER].linked = true;
    for _ in 0..40 {
        net.run(1000);
        assert_found(&net, MOVER, elsewhere(1));
        assert_eq!(twin_of(&net, moved), None);
    }
}

// Bugs 1282 and 1523.
#[test]
fn a_new_host_that_starts_late_takes_the_traffic_from_the_former_one_for_good() {
    let mut net = running(ending(19, file([1; 8])));
    let mut spec = EpochSpec::new(onward(20), net.cluster.epoch(Slot(0)).spec().validators.clone());
    spec.validators[MOVER].address = elsewhere(1);
    for node in (0..8).filter(|&it| it != MOVER) {
        net.with(node, |it, now| it.add_epoch(now, spec.clone())).unwrap();
    }
    net.run_to_slot(40);
    assert_found(&net, MOVER, address(MOVER));
    let moved = start_twin(&mut net, elsewhere(1));
    net.nodes[moved].protocol.link_mut().announce_address(None);
    net.with(moved, |it, now| it.add_epoch(now, spec.clone())).unwrap();
    for turn in 0..20 {
        net.run(1200);
        assert_found(&net, MOVER, elsewhere(1));
        assert_eq!(twin_of(&net, moved), None);
        net.nodes[moved].linked = !(5..15).contains(&turn);
    }
}

// Bug 1300.
#[test]
fn the_holder_of_a_term_keeps_the_traffic_at_the_listed_address_though_it_never_hears_its_rival() {
    let mut net = running(file([1; 8]));
    net.nodes[MOVER].protocol.link_mut().env.term = 2;
    net.run(20_000);
    take_greetings(&mut net);
    for _ in 0..50 {
        forge(&mut net, MOVER, 0, Move::Notice(key(MOVER).public(), elsewhere(1)));
        net.run(100);
        let challenges = take_greetings(&mut net).into_iter().filter_map(|(_, it)| Move::of(&it));
        for step in challenges {
            if let Move::Challenge(challenge, _) = step
                && challenge.address == elsewhere(1)
            {
                let rank = Rank { term: 1, since: net.now };
                forge(&mut net, MOVER, 0, Move::Answer(challenge, rank, ProcessId::default()));
            }
        }
        assert_eq!(address_at(&net, 0, MOVER), address(MOVER));
    }
}

// Bugs 1072 and 1206.
#[test]
fn a_time_that_may_not_be_a_wall_clocks_does_not_count() {
    for (ahead, heard_share) in [(0, 0.0), (1800, 0.0)] {
        let mut net = running(file([1; 2]));
        let compare = |net: &mut Net| net.with(0, |it, _| it.link_mut().compare_clocks());
        let own = compare(&mut net).time;
        let sent_at = own + std::time::Duration::from_secs(ahead);
        let challenge = Challenge { address: address(0), sent_at, cookie: 1 };
        forge(&mut net, 1, 0, Move::Challenge(challenge, address(1)));
        let told = compare(&mut net);
        assert!(told.time <= net.now, "the time has been advanced");
        assert_eq!(told.heard_share, Some(heard_share));
    }
}
