//! Each path finds the size of datagram that it carries, and blocks pass at every size.

use std::collections::BTreeMap;

use kestrel_protocol::{
    Counter, GREATEST_SIZE, LEAST_SIZE, Message, USUAL_SIZE, ValidatorFile, ValidatorIndex,
};
use kestrel_shred::BlockRef;

use crate::followers::{follower, open_net};
use crate::narrow_paths::{is_of_a_check, watching};
use crate::net::*;
use crate::traffic::{first_wave_shred, message};

const WIDE: usize = usize::MAX;

fn net_with_mtus(mtus: &[usize]) -> Net {
    let mut net = watching(Net::new(ValidatorFile { slot_ms: 1000, ..file(vec![1; mtus.len()]) }));
    mtus.iter().enumerate().for_each(|(node, &mtu)| net.set_mtu(node, mtu));
    net.run(3000);
    net
}

fn size(net: &Net, from: usize, to: usize) -> usize {
    net.nodes[from].protocol.link().out.sizes.of(ValidatorIndex(to as u32))
}

/// The sizes of the paths from `node` to each of the others, and of those back.
fn sizes_around(net: &Net, node: usize) -> Vec<usize> {
    let others = (0..net.nodes.len()).filter(|&it| it != node);
    let mut sizes =
        Vec::from_iter(others.flat_map(|it| [size(net, node, it), size(net, it, node)]));
    sizes.sort();
    sizes.dedup();
    sizes
}

/// Publishes a block in each of the next slots. Returns how many of them some node lacked after a second, or had repaired.
fn late_blocks(net: &mut Net, count: u64) -> usize {
    let is_late = |net: &mut Net, block: BlockRef| {
        net.run(1000);
        net.nodes[1..].iter().any(|node| node.completed(block) != Some(false))
    };
    let first = net.cluster.schedule().running_slot(net.now).unwrap().0 + 1;
    let late = (first..first + count).filter(|&slot| {
        let block = net.publish(slot, None, &bytes(500_000, slot));
        net.run(0);
        is_late(net, block)
    });
    late.count()
}

// Bug 2031.
#[test]
fn blocks_are_on_time_under_loss_at_any_mix_of_interfaces() {
    for mtus in [
        [1280; 6],
        [9000; 6],
        [1500, 1420, 1280, 9000, 9000, 1500],
        [1280, 9000, 9000, 1500, 1460, 4000],
    ] {
        let mut net = net_with_mtus(&mtus);
        net.loss = 0.05;
        assert_eq!(late_blocks(&mut net, 5), 0, "{mtus:?}");
        for (from, to) in (0..6).flat_map(|from| (0..6).map(move |to| (from, to))) {
            let carried = match mtus[from].min(mtus[to]) {
                1500 => USUAL_SIZE,
                mtu => mtu - 28,
            };
            let size = size(&net, from, to);
            // A path that has carried few shreds has no use for a jumbo size.
            assert!(
                from == to || size == carried || size == carried.min(USUAL_SIZE),
                "{size} from {from} to {to} of {mtus:?}"
            );
        }
        let jumbo = net.nodes.iter().any(|it| it.protocol.link().path_sizes().jumbo() > 0);
        assert_eq!(jumbo, mtus.contains(&9000));
    }
}

#[test]
fn a_hop_that_narrows_in_silence_is_fitted_by_all_until_it_is_widened() {
    let inwards: fn(usize, usize) -> usize = |_, to| if to == 3 { 1400 } else { WIDE };
    for (nodes, hop) in
        [(4, inwards), (40, inwards), (40, |from, _| if from == 3 { 1280 } else { WIDE })]
    {
        let mut net = net_with_mtus(&vec![1500; nodes]);
        net.hop_mtu = hop;
        net.run(14_000);
        assert_eq!(sizes_around(&net, 3), [LEAST_SIZE]);
        assert_eq!((size(&net, 0, 1), late_blocks(&mut net, 2)), (USUAL_SIZE, 0));
        assert!(net.nodes.iter().all(|node| node.protocol.paths().narrow.is_empty()));

        // A new process knows nothing of the hop, and its turn to check that path may be far off.
        net.restart(2, Disk::default());
        net.nodes[2].protocol.set_last_root(net.now, None).unwrap();
        late_blocks(&mut net, 2);
        assert_eq!(size(&net, 2, 3), LEAST_SIZE);

        net.hop_mtu = |_, _| WIDE;
        net.run(25_000);
        assert_eq!(sizes_around(&net, 3), [USUAL_SIZE]);
    }
}

#[test]
fn a_path_under_suspicion_is_checked_out_of_turn() {
    let mut net = net_with_mtus(&[1500; 4]);
    net.hop_mtu = |from, to| if (from, to) == (0, 1) { 1400 } else { WIDE };
    net.with(0, |it, _| it.link_mut().out.sizes.suspect(ValidatorIndex(1)));
    net.run(3000);
    assert_eq!(
        [size(&net, 0, 1), size(&net, 1, 0), size(&net, 0, 2)],
        [LEAST_SIZE, LEAST_SIZE, USUAL_SIZE]
    );
}

#[test]
fn two_sites_that_a_tunnel_joins_do_not_waver() {
    let mut net = net_with_mtus(&[1500; 24]);
    net.hop_mtu = |from, to| if (from < 12) != (to < 12) { 1400 } else { WIDE };
    // Three rounds cover every path.
    net.run(45_000);
    for step in 0..12 {
        assert!((0..12).all(|it| (12..24).all(|far| size(&net, it, far) == LEAST_SIZE)), "{step}");
        net.run(5000);
    }
}

#[test]
fn a_jumbo_size_is_used_only_where_it_is_proved_and_is_given_up_when_a_hop_narrows() {
    let mut net = net_with_mtus(&[9000; 5]);
    assert_eq!(sizes_around(&net, 0), [USUAL_SIZE]);
    net.hop_mtu = |from, to| if from.max(to) == 4 { 1500 } else { WIDE };
    assert_eq!(late_blocks(&mut net, 4), 0);
    assert_eq!((size(&net, 0, 1), sizes_around(&net, 4)), (GREATEST_SIZE, vec![USUAL_SIZE]));

    net.hop_mtu = |_, _| 1500;
    late_blocks(&mut net, 12);
    assert!((0..5).all(|node| sizes_around(&net, node) == [USUAL_SIZE]));
    assert_eq!(late_blocks(&mut net, 2), 0);

    net.hop_mtu = |_, _| WIDE;
    net.run(60_000);
    late_blocks(&mut net, 20);
    assert_eq!([size(&net, 0, 1), size(&net, 0, 4)], [GREATEST_SIZE; 2]);
    net.run(61_000);
    assert_eq!(sizes_around(&net, 0), [USUAL_SIZE], "a proof lapses");
}

#[test]
fn jumbo_paths_cost_an_idle_node_under_5_kb_a_second_and_a_busy_one_a_fiftieth_of_its_traffic() {
    let cost = |net: &mut Net, run: fn(&mut Net)| {
        net.record();
        run(net);
        let (checks, rest): (Vec<_>, Vec<_>) =
            net.recorded().into_iter().partition(|it| is_of_a_check(&it.body));
        [checks, rest].map(|sent| sent.iter().map(|it| it.body.wire_len()).sum::<usize>())
    };
    for mtu in [1280, 9000] {
        let [checks, _] = cost(&mut net_with_mtus(&[mtu; 20]), |net| net.run(100_000));
        assert!(checks / 20 / 100 < 5000, "{checks}");
    }
    let mut net = net_with_mtus(&[9000; 4]);
    late_blocks(&mut net, 2);
    let [checks, rest] = cost(&mut net, |net| _ = late_blocks(net, 30));
    assert!(checks < 4 * 30 * 5000 + rest / 50, "{checks} beside {rest}");
}

#[test]
fn a_follower_behind_a_tunnel_is_fed_datagrams_that_fit() {
    let mut net = open_net();
    let node = follower(&mut net, &[0, 1]);
    let mut net = watching(net);
    net.set_mtu(node, 1280);
    net.run(5000);
    net.record();
    let slot = net.cluster.schedule().running_slot(net.now).unwrap().0 + 1;
    let block = net.publish(slot, None, &bytes(500_000, 1));
    net.run(1000);
    assert_eq!(net.nodes[node].completed(block), Some(false));
    let asks = |it: &Sent| {
        it.from == node
            && matches!(
                message(&it.body),
                Some(Message::Request(_, kestrel_protocol::Request::Shreds { .. }))
            )
    };
    assert!(!net.recorded().iter().any(asks) && net.nodes[node].count(Counter::PacketHalf) > 0);
}

/// How many paths have a jumbo size, among those for which `counts` holds.
fn jumbo_paths(net: &Net, counts: impl Fn(usize, usize) -> bool) -> usize {
    let nodes = 0..net.nodes.len();
    let paths = nodes.clone().flat_map(|from| nodes.clone().map(move |to| (from, to)));
    paths.filter(|&(from, to)| counts(from, to) && size(net, from, to) > USUAL_SIZE).count()
}

fn large_jumbo_net(hop_mtu: fn(usize, usize) -> usize) -> Net {
    let mut net = watching(Net::new(ValidatorFile { slot_ms: 1000, ..file(vec![1; 80]) }));
    (0..80).for_each(|node| net.set_mtu(node, 9000));
    (net.hop_mtu, net.loss) = (hop_mtu, 0.15);
    net.run(15_000);
    net
}

#[test]
fn among_many_members_paths_are_jumbo_before_they_carry_anything_until_a_hop_narrows() {
    let mut net = large_jumbo_net(|_, _| WIDE);
    assert!(jumbo_paths(&net, |_, _| true) > 80 * 79 * 9 / 10);
    net.hop_mtu = |_, to| if to == 3 { 1500 } else { WIDE };
    net.run(25_000);
    assert_eq!(jumbo_paths(&net, |_, to| to == 3), 0);
    assert!(jumbo_paths(&net, |_, _| true) > 79 * 78 * 9 / 10);
    assert_eq!(late_blocks(&mut net, 2), 0);
}

#[test]
fn sites_that_are_jumbo_only_within_presume_nothing_between_them_and_probe_little() {
    let mut net = large_jumbo_net(|from, to| if from / 20 == to / 20 { WIDE } else { 1500 });
    net.record();
    net.run(60_000);
    assert_eq!(jumbo_paths(&net, |from, to| from / 20 != to / 20), 0);
    let checks = net.recorded().into_iter().filter(|it| is_of_a_check(&it.body));
    let jumbo = checks.map(|it| it.body.wire_len()).filter(|&len| len > USUAL_SIZE);
    let bytes_per_second = jumbo.sum::<usize>() / 80 / 60;
    assert!(bytes_per_second < 3000, "{bytes_per_second}");
}

#[test]
fn on_jumbo_paths_a_streamed_block_leaves_in_sets_that_fill_a_datagram() {
    const SET: usize = 128 * 1024;
    let mut file = ValidatorFile { slot_ms: 200, ..with_links(64, 10_000) };
    (file.protocol.fanout, file.protocol.direct) = (8, false);
    let mut net = watching(Net::new(file));
    (0..64).for_each(|node| net.set_mtu(node, 9000));
    net.run(5000);
    assert!(jumbo_paths(&net, |_, _| true) > 64 * 63 * 9 / 10);

    net.record();
    let slot = net.cluster.schedule().running_slot(net.now).unwrap().0 + 1;
    let block = net.stream(slot, &bytes(16 * SET, slot), SET);
    net.run(300);
    assert!(net.nodes.iter().all(|node| node.completed(block) == Some(false)));
    let mut left_at = BTreeMap::new();
    for sent in net.recorded().into_iter().rev() {
        left_at.extend(first_wave_shred(&sent.body).map(|it| (it.number, sent.at)));
    }
    for first in [0, 8] {
        assert!(left_at[&(first + 7)] < left_at[&first] + ms(2), "{left_at:?}");
    }
}
