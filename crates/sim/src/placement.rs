//! Which shard runs which node.
//!
//! A relay sends each shred to nodes near it. If those share a shard, the shred and its reference counts
//! move into one core's cache, and not into every core's.

use kestrel_scenario::world::World;

/// The shard of each node. Shards are of equal size, and each has the nodes of as few cities as may be.
pub(crate) fn place(world: &World, shards: usize) -> Vec<u16> {
    let count = world.nodes.len();
    let mut order = Vec::from_iter(0..count);
    // Reversing the bits spreads a city's richest nodes, which are the busiest, over its shards.
    order.sort_by_key(|&node| {
        (world.nodes[node].region, world.nodes[node].city, node.reverse_bits())
    });
    let mut shard_of = vec![0; count];
    for (position, node) in order.into_iter().enumerate() {
        shard_of[node] = (position * shards / count) as u16;
    }
    shard_of
}
