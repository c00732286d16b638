//! Fuzzes the files that operators write. Each file must either be refused with an error, or be
//! usable.

use std::sync::Arc;

use kestrel_api::{Address, Token};
use kestrel_protocol::{
    Assignment, Cluster, EpochSpec, Identity, Protocol, Recovered, Uncached, ValidatorFile,
    default_map,
};
use kestrel_scenario::scenario::Scenario;

use crate::cast::{CLUSTER, KEYS};
use crate::trees;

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
    let mut map = default_map(&cluster, slot);
    trees::check(&cluster, slot, &map);
    for (rank, member) in map.members.iter_mut().enumerate() {
        *member = Assignment::new(Some(rank % 2), rank != 0 && rank != 2, rank > 2);
    }
    trees::check(&cluster, slot, &map);
    let mut now = cluster.clock().live(slot).start;
    let identity = Identity::with_one_key(KEYS[0].clone(), 0);
    let mut node =
        Protocol::new(cluster.into(), identity, Recovered::default(), Arc::new(Uncached), now)
            .unwrap();
    for _ in 0..50 {
        node.tick(now);
        now = node.next_deadline().max(now);
    }
}

/// Parses `input` as a scenario. A scenario that is accepted must read back the same after it is
/// written out.
pub fn scenario(input: &[u8]) {
    let Ok(Ok(scenario)) = str::from_utf8(input).map(Scenario::parse) else { return };
    let text = scenario.to_toml().unwrap();
    assert_eq!(Scenario::parse(&text).unwrap().to_toml().unwrap(), text);
}
