//! The two figures that are measured without a node process: a leader's coding, and a node's relay
//! trees.

use std::hint::black_box;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use kestrel_protocol::{Cluster, RelayMap, Settings, SlotTrees, ValidatorIndex};
use kestrel_shred::{ClusterId, CodedSet, SecretKey, Shredder, Slot};

use super::stage::Cast;
use super::{BLOCK_BYTES, cpu_ms};

/// The milliseconds of CPU time that it takes to code and sign a block, and to serialize all its
/// shreds.
pub(super) fn leader_ms(settings: &Settings, blocks: u64) -> f64 {
    let (key, mut bytes) = (SecretKey::from_seed([1; 32]), vec![0; BLOCK_BYTES]);
    let lead = |slot| {
        fastrand::Rng::with_seed(slot).fill(&mut bytes);
        let shredder =
            Shredder::new(ClusterId::default(), key.clone(), settings.coding, Slot(slot), None);
        let lay_out = |set: CodedSet| set.shreds().for_each(|shred| drop(black_box(shred)));
        cpu_ms(|| shredder.sets(&bytes).for_each(lay_out)).1
    };
    (0..blocks).map(lead).sum::<f64>() / blocks as f64
}

/// The CPU ms that the median of `count` validators spends on a block's trees: laying them out
/// under the empty relay map and under the leader's, and for every shred its role, and any parent
/// and children.
pub(super) fn tree_ms(settings: &Settings, count: usize, blocks: u64) -> io::Result<f64> {
    let nowhere = |i| SocketAddr::from((Ipv4Addr::from_bits(i as u32), 1));
    let cast = Cast::new(&Vec::from_iter((0..count).map(nowhere)))?;
    let node = ValidatorIndex(count as u32 / 2);
    let cluster = Cluster::new(cast.file(node, settings)).map_err(io::Error::other)?;
    let (map, rule) = (cast.map(node), settings.coding);
    let children = |slot| {
        black_box(SlotTrees::new(&cluster, slot, &RelayMap::default()));
        let slot_trees = SlotTrees::new(&cluster, slot, &map);
        let sets = 0..rule.sets(BLOCK_BYTES) as u16;
        let shreds = sets.flat_map(|set| rule.full().indices().map(move |index| (set, index)));
        let trees = shreds.map(|(set, index)| slot_trees.tree(set, index));
        let owed = trees.filter(|tree| tree.has_duty(node));
        owed.map(|tree| tree.children(node).chain(tree.parent(node)).map(black_box).count())
            .sum::<usize>()
    };
    Ok(cpu_ms(|| black_box((0..blocks).map(Slot).map(children).sum::<usize>())).1 / blocks as f64)
}
