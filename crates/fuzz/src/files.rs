//! Fuzzes the files that operators write. Each file must either be refused with an error, or be
//! usable.

use std::sync::Arc;

use kestrel_api::{Address, Token};
use kestrel_protocol::{
    Cluster, EpochSpec, Identity, Protocol, Recovered, RelayMap, SlotTrees, Uncached, ValidatorFile,
};
use kestrel_scenario::scenario::Scenario;
use kestrel_shred::Slot;

use crate::cast::{CLUSTER, KEYS};

/// Parses `input` as a validator file, as an epoch, and as each kind of value that a node's config
/// has.
pub fn config(input: &[u8]) {
    let Ok(text) = str::from_utf8(input) else { return };
    _ = (text.parse::<Address>(), text.parse::<Token>());
    if let Ok(Ok(cluster)) = toml::from_str::<ValidatorFile>(text).map(Cluster::new) {
        run(cluster);
    }
    if let Ok(Ok(cluster)) = toml::from_str::<EpochSpec>(text).map(|it| CLUSTER.with_epoch(it)) {
        run(cluster);
    }
}

/// Checks the latest epoch's first trees, and runs a node into its first slot.
fn run(cluster: Cluster) {
    let epoch = cluster.epochs().last().unwrap();
    let slot = epoch.spec().first_slot;
    for map in [RelayMap::default(), RelayMap::new([0, 2], [1])] {
        check_tree(&cluster, slot, &map);
    }
    let mut now = cluster.clock().live(slot).start;
    let identity = Identity { key: KEYS[0].clone(), seed: 0 };
    let mut node =
        Protocol::new(cluster.into(), identity, Recovered::default(), Arc::new(Uncached), now)
            .unwrap();
    for _ in 0..50 {
        node.tick(now);
        now = node.next_deadline().max(now);
    }
}

fn check_tree(cluster: &Cluster, slot: Slot, map: &RelayMap) {
    let slot_trees = SlotTrees::new(cluster, slot, map);
    let tree = slot_trees.tree(0, 0);
    let members = cluster.epoch(slot).members();
    let mut reached = vec![slot_trees.leader()];
    for parent in members.iter().map(|member| member.index) {
        for child in tree.children(parent) {
            assert_eq!(tree.parent(child), Some(parent));
            assert!(!reached.contains(&child));
            reached.push(child);
        }
    }
    assert_eq!(reached.len(), members.len());
}

/// Parses `input` as a scenario. A scenario that is accepted must read back the same after it is
/// written out.
pub fn scenario(input: &[u8]) {
    let Ok(Ok(scenario)) = str::from_utf8(input).map(Scenario::parse) else { return };
    let text = scenario.to_toml().unwrap();
    assert_eq!(Scenario::parse(&text).unwrap().to_toml().unwrap(), text);
}
