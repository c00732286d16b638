//! Epochs that change the largest block.

use kestrel_protocol::duty::link_budgets;
use kestrel_protocol::{
    BadCluster, Body, Cluster, Counter, EpochSpec, MAX_BLOCK_BYTES, PublishError, RelayMapId,
    Route, ValidatorFile,
};
use kestrel_shred::Slot;

use crate::net::*;

const USUAL: usize = 100_000;

fn epoch(first: u64, max_block_bytes: Option<usize>) -> EpochSpec {
    let ValidatorFile { validators, leaders, .. } = with_links(4, 100);
    EpochSpec {
        first_slot: Slot(first),
        last_slot: Slot(FAR),
        validators,
        leaders,
        max_block_bytes,
        features: Default::default(),
        slot_ms: None,
        start_unix_ms: None,
    }
}

/// Blocks may be ten times the usual size in slots 2 and 3, and a tenth of it in slot 6 and later.
fn with_changing_limits() -> Net {
    let mut net =
        Net::new(ending(1, ValidatorFile { max_block_bytes: USUAL, ..with_links(4, 100) }));
    for spec in [
        through(3, epoch(2, Some(10 * USUAL))),
        through(5, epoch(4, None)),
        epoch(6, Some(USUAL / 10)),
    ] {
        for node in 0..4 {
            net.with(node, |protocol, now| protocol.add_epoch(now, spec.clone())).unwrap();
        }
    }
    net
}

#[test]
fn a_leader_is_held_to_the_limit_of_its_slots_epoch_which_is_not_inherited() {
    let mut net = with_changing_limits();
    net.restart(0, net.nodes[0].disk.clone());
    net.say_nothing_is_final(0..1);
    for (slot, limit) in [(1, USUAL), (2, 10 * USUAL), (4, USUAL), (6, USUAL / 10)] {
        net.run_until(net.cluster.clock().start(Slot(slot)) - ms(100));
        let refusal = net.with(0, |protocol, now| {
            protocol.begin_block(now, Slot(slot), None)?;
            protocol.append_block(now, Slot(slot), bytes(limit + 1, 0).into())
        });
        assert_eq!(refusal, Err(PublishError::TooLarge(limit)));
        let block = net.publish(slot, None, &bytes(limit, slot));
        net.run(290);
        assert!(net.nodes.iter().all(|node| node.completed(block) == Some(false)), "slot {slot}");
    }
}

#[test]
fn a_set_beyond_the_limit_of_its_slots_epoch_is_refused() {
    let mut net = with_changing_limits();
    net.run_to_slot(6);
    for (slot, refused) in [(5, 0), (6, 1)] {
        let shred = net.shred(slot, None, &bytes(USUAL, 0))[0].shred(0).into();
        net.inject(0, 1, Body::Shred(Route::Tree(RelayMapId::DEFAULT), shred));
        assert_eq!(net.nodes[1].count(Counter::PacketShredOutsideRule), refused);
    }
}

#[test]
fn relay_duty_is_budgeted_for_the_largest_block_of_the_epoch() {
    let budgets = |cluster: Cluster| link_budgets(&cluster, cluster.epoch(Slot(9)));
    let cluster = |max_block_bytes| {
        Cluster::new(ending(8, ValidatorFile { max_block_bytes, ..with_links(4, 100) })).unwrap()
    };
    let changed = budgets(cluster(USUAL).with_epoch(epoch(9, Some(8_000_000))).unwrap());
    assert_eq!(changed, budgets(cluster(8_000_000)));
    assert_ne!(changed, budgets(cluster(USUAL)));
}

#[test]
fn an_epoch_cannot_go_beyond_the_absolute_limit_or_be_given_again_with_another() {
    let cluster = Cluster::new(ending(0, with_links(4, 100))).unwrap();
    for bytes in [0, MAX_BLOCK_BYTES + 1] {
        let refusal = cluster.with_epoch(epoch(1, Some(bytes))).unwrap_err();
        assert_eq!(refusal, BadCluster::BlockSize(bytes));
    }
    assert_ne!(epoch(1, Some(5)).digest(), epoch(1, None).digest());
    let refusal = cluster.with_epoch(epoch(1, Some(5))).unwrap().with_epoch(epoch(1, None));
    assert_eq!(refusal.unwrap_err(), BadCluster::EpochTaken(Slot(1)));
}

#[test]
fn a_node_syncs_blocks_larger_than_its_epochs_allow_even_onto_a_disk_with_little_room() {
    let mut net = with_changing_limits();
    let chain = net.chain(2..4, 10 * USUAL);
    net.run_to_slot(30);
    net.restart(3, Disk::default());
    net.run(3000);
    assert_eq!(net.nodes[3].protocol.tip(), None, "a peer's word is not enough");
    net.nodes[3].limit = Some(ModelLimit::new(2_000_000));
    net.limit(3).local_bytes = 1_600_000;
    net.set_root(3, chain[1]);
    for _ in 0..30 {
        // The archiver makes room while sets wait.
        net.limit(3).archive(100_000);
        net.run(100);
    }
    assert_eq!(net.nodes[3].protocol.root(), Some(chain[1]));
    assert!(net.limit(3).peak_bytes <= 2_000_000);
}
