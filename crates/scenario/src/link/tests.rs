use super::*;
use crate::scenario::Scenario;
use crate::time::{MILLI, SECOND};

/// Four nodes, 10 ms apart, with `rest` after the `[network]` table's first key.
fn links(rest: &str) -> Vec<Link> {
    let text = format!(
        "slots = 1\nslot_ms = 1000\nvalidators.count = 4\nblocks.size = '0B'\n\
         [network]\nlatency = '10ms'\n{rest}"
    );
    let network = Network::new(Arc::new(Script::new(Scenario::parse(&text).unwrap(), 1).unwrap()));
    (0..4).map(|node| Link::new(network.clone(), node)).collect()
}

fn arrival(links: &mut [Link], now: Micros, from: usize, to: usize) -> Option<Micros> {
    links[from].send(now, to, 100).next().map(|arrival| arrival.at)
}

/// The share of packets lost, and the mean length of a run of them.
fn losses(link: &mut Link) -> (f64, f64) {
    let lost: Vec<_> = (0..200_000).map(|_| link.send(0, 1, 100).next().is_none()).collect();
    let runs = lost.windows(2).filter(|pair| pair[1] && !pair[0]).count();
    let Counters { link_packets, link_losses, .. } = link.counters();
    assert_eq!(link_losses as usize, lost.iter().filter(|&&lost| lost).count());
    (link_losses as f64 / link_packets as f64, link_losses as f64 / runs as f64)
}

#[test]
fn losses_are_independent_unless_bursts_are_asked_for() {
    let (share, run) = losses(&mut links("loss = 0.2")[0]);
    assert!((share - 0.2).abs() < 0.01 && (run - 1.25).abs() < 0.05, "{share} {run}");
    let (share, run) = losses(&mut links("loss = 0.2\nloss_burst = 8")[0]);
    assert!((share - 0.2).abs() < 0.02 && (run - 8.0).abs() < 0.5, "{share} {run}");
}

#[test]
fn packets_are_delayed_duplicated_and_damaged_as_the_scenario_says() {
    let link = &mut links("jitter_ms = 5\nduplicate = 0.1\ncorrupt = 0.05")[0];
    let arrivals: Vec<_> = (0..20_000).flat_map(|_| link.send(0, 1, 100)).collect();
    assert!((21_700..22_300).contains(&arrivals.len()));
    assert!(arrivals.iter().all(|arrival| (10 * MILLI..=15 * MILLI).contains(&arrival.at)));
    assert!(arrivals.iter().any(|arrival| arrival.at > 14 * MILLI));
    let damages: Vec<_> = arrivals.iter().filter_map(|arrival| arrival.damage).collect();
    assert!((950..1_250).contains(&damages.len()));
    for damage in damages {
        let mut datagram = [0; 1];
        damage.apply(&mut datagram);
        assert_ne!(datagram, [0]);
    }
}

#[test]
fn a_full_link_queues_for_100_ms_and_then_drops_each_way() {
    // With its headers, each packet takes 1 ms.
    let link = &mut links("link_mbit = 8")[0];
    let sent: Vec<_> = (0..200).flat_map(|_| link.send(0, 1, 972)).collect();
    assert_eq!((sent.len(), sent[100].at), (101, 111 * MILLI));
    assert_eq!(link.counters().link_losses, 0);
    assert_eq!((0..200).filter_map(|_| link.receive(0, 972)).last(), Some(101 * MILLI));
    assert_eq!(link.receive(SECOND, 972), Some(SECOND + MILLI));
}

#[test]
fn a_packet_takes_the_time_of_the_tighter_of_a_links_two_limits_each_way() {
    for (keys, len, passed) in
        [("", 972, 101), ("link_mbit = 4", 20, 101), ("link_mbit = 4", 972, 51)]
    {
        let link = &mut links(&format!("packets_per_second = 1000\n{keys}"))[0];
        assert_eq!((0..200).flat_map(|_| link.send(0, 1, len)).count(), passed);
        assert_eq!((0..200).filter_map(|_| link.receive(0, len)).count(), passed);
    }
}

#[test]
fn a_link_loses_the_datagrams_that_exceed_its_mtu() {
    for (keys, fits) in [("", 1472), ("mtu = 1280", 1252), ("mtu = 9000", 8972)] {
        let link = &mut links(keys)[0];
        assert_eq!([fits, fits + 1].map(|len| link.send(0, 1, len).count()), [1, 0]);
    }
}

#[test]
fn control_packets_are_named_after_their_messages() {
    use kestrel_protocol::{Message, Nonce, Request};
    let link = &mut links("")[0];
    let nothing = Message::Nothing(Nonce(0)).encode();
    let ask = Message::Request(Nonce(0), Request::Tail(kestrel_shred::Slot(0))).encode();
    for body in [Some(&nothing), Some(&ask), Some(&nothing), None] {
        link.count_control_packet(0, body);
    }
    let expected = [("ask_tail".into(), 1), ("nothing".into(), 2), ("other".into(), 1)];
    assert_eq!(link.counters().control_by_kind, expected.into());
}

#[test]
fn control_packets_count_only_while_the_slots_run() {
    let link = &mut links("")[0];
    [-1, 0, SECOND - 1, SECOND].into_iter().for_each(|at| link.count_control_packet(at, None));
    assert_eq!(link.counters().control_packets, 2);
}

#[test]
fn a_policer_drops_what_would_wait_longer_than_its_short_queue() {
    let link = &mut links("link_mbit = 8\nqueue_ms = 2")[0];
    assert_eq!((0..200).flat_map(|_| link.send(0, 1, 972)).count(), 3);
    assert_eq!((0..200).filter_map(|_| link.receive(0, 972)).count(), 3);
}

#[test]
fn the_given_share_of_pairs_loses_every_packet_both_ways() {
    for (share, expected) in [(0.0, 0), (0.34, 2), (1.0, 6)] {
        let links = &mut links(&format!("dead_pairs = {share}"));
        let mut dead = 0;
        for (a, b) in [(0, 1), (0, 2), (0, 3), (1, 2), (1, 3), (2, 3)] {
            let there = arrival(links, 0, a, b).is_none();
            assert_eq!(arrival(links, SECOND, b, a).is_none(), there);
            dead += usize::from(there);
        }
        assert_eq!(dead, expected);
    }
}

#[test]
fn a_cut_parts_the_picked_nodes_from_each_other_too_while_it_lasts() {
    let links = &mut links("[[fault]]\nkind = 'cut'\npick = 'nodes:0,1'\nuntil_slot = 1");
    let reach = [(0, 1), (0, 2), (2, 0), (2, 3)].map(|(a, b)| arrival(links, 0, a, b).is_some());
    assert_eq!(reach, [false, false, false, true]);
    assert!(arrival(links, SECOND, 0, 1).is_some());
}

#[test]
fn a_one_way_partition_still_hears_the_rest() {
    for one_way in [false, true] {
        let fault =
            format!("[[fault]]\nkind = 'partition'\npick = 'nodes:0,1'\none_way = {one_way}");
        let links = &mut links(&fault);
        let reach =
            [(0, 1), (0, 2), (2, 0), (2, 3)].map(|(a, b)| arrival(links, 0, a, b).is_some());
        assert_eq!(reach, [true, false, one_way, true]);
    }
}

#[test]
fn a_slow_node_is_slow_both_ways() {
    let links = &mut links("[[fault]]\nkind = 'slow'\npick = 'nodes:0'\ndelay_ms = 30");
    let times = [(0, 1), (1, 0), (1, 2)].map(|(a, b)| arrival(links, 0, a, b).unwrap() / MILLI);
    assert_eq!(times, [40, 40, 10]);
}

#[test]
fn nothing_is_injected_into_an_external_network() {
    let links = &mut links(
        "external = true\nloss = 1.0\njitter_ms = 5\nlink_mbit = 1\npackets_per_second = 1",
    );
    assert_eq!(arrival(links, 7, 0, 1), Some(7));
}

#[test]
fn weather_replaces_the_networks_loss_while_it_lasts_and_the_worst_prevails() {
    let weather = |keys| format!("[[fault]]\nkind = 'weather'\n{keys}\n");
    let faults =
        ["loss = 0\nuntil_slot = 2", "loss = 0.3\nloss_burst = 8\nuntil_slot = 1"].map(weather);
    let links = &mut links(&format!("loss = 1.0\n{}", faults.concat()));
    let (share, run) = losses(&mut links[0]);
    assert!((share - 0.3).abs() < 0.02 && (run - 8.0).abs() < 0.5, "{share} {run}");
    assert!((0..100).all(|_| arrival(links, SECOND, 0, 1).is_some()));
    assert!((0..100).all(|_| arrival(links, 2 * SECOND, 0, 1).is_none()));
}

#[test]
fn bytes_count_as_sent_to_a_dead_node_only_while_it_is_down() {
    let link = &mut links("[[fault]]\npick = 'nodes:1'\nuntil_slot = 0.5")[0];
    for (at, to, len) in [(0, 1, 100), (0, 2, 20), (600 * MILLI, 1, 3)] {
        _ = link.send(at, to, len);
    }
    assert_eq!(link.counters().bytes_to_dead, 100);
}

#[test]
fn a_bunch_of_arrivals_waits_only_if_the_link_could_not_have_brought_it_meanwhile() {
    let mut link = links("link_mbit = 1000").remove(0).beside_jitter(2 * MILLI);
    // Each takes 10 µs.
    let waits = Vec::from_iter((0..300).map(|_| link.receive(SECOND, 1222).unwrap() - SECOND));
    assert_eq!((waits[0], waits[199], waits[200], waits[299]), (0, 0, 10, MILLI));
}

#[test]
fn a_policer_passes_a_burst_without_delay_and_then_only_its_rate() {
    // With its headers, each packet takes 1 ms.
    let link = &mut links("link_mbit = 8\nqueue_ms = 50\npoliced = true")[0];
    let sent = Vec::from_iter((0..200).flat_map(|_| link.send(0, 1, 972)).map(|it| it.at));
    assert_eq!(sent, [10 * MILLI; 51]);
    let mut received = |at| Vec::from_iter((0..200).filter_map(|_| link.receive(at, 972)));
    assert_eq!((received(0), received(20 * MILLI)), (vec![0; 51], vec![20 * MILLI; 20]));
}

#[test]
fn a_change_of_routes_lengthens_every_path_for_its_time() {
    let links = &mut links(
        "[[fault]]\nkind = 'reroute'\ndelay_ms = 75\nfrom_slot = 0.2\nuntil_slot = 0.6\n\
         [[fault]]\nkind = 'slow'\npick = 'nodes:3'\ndelay_ms = 5",
    );
    for (ms, to, path_ms) in [(199, 1, 10), (200, 1, 85), (599, 3, 90), (600, 2, 10)] {
        assert_eq!(arrival(links, ms * MILLI, 0, to), Some((ms + path_ms) * MILLI));
    }
}
