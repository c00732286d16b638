//! The two figures that are measured without a node process: a leader's coding, and a node's relay
//! trees.

use std::hint::black_box;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use kestrel_protocol::{Cluster, Settings, ValidatorIndex, WaveTrees};
use kestrel_shred::{ClusterId, CodedSet, SecretKey, Shredder, Slot};

use super::cast::Cast;
use super::rehearsal::{Timetable, rehearse};
use super::{BLOCK_BYTES, Options, cpu_ms};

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

/// The CPU ms that the median of `count` validators spends on a block's trees: laying them out under
/// a leader's relay map, and finding for every shred its role, and any parent and children.
pub(super) fn tree_ms(options: &Options, count: usize) -> io::Result<f64> {
    let nowhere = |i| SocketAddr::from((Ipv4Addr::from_bits(i as u32), 1));
    let cast = Cast::new(&Vec::from_iter((0..count).map(nowhere)), options.loss)?;
    let node = ValidatorIndex(count as u32 / 2);
    let mut file = cast.file(node, &options.settings);
    let Timetable { id, map, departures, .. } = rehearse(&cast, &file, node, 0)?;
    file.leaders.truncate(1);
    let cluster = Cluster::new(file).map_err(io::Error::other)?;
    let children = |slot| {
        let wave = WaveTrees::new(&cluster, slot, id, &map);
        let trees = departures.keys().map(|&(set, index)| wave.tree(set, index));
        let owed = trees.filter(|tree| tree.has_duty(node));
        owed.map(|tree| {
            black_box((tree.parent(node), tree.children(node).map(black_box).count())).1
        })
        .sum::<usize>()
    };
    let slots = (0..options.blocks).map(Slot);
    Ok(cpu_ms(|| black_box(slots.map(children).sum::<usize>())).1 / options.blocks as f64)
}
