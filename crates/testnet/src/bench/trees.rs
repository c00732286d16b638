//! What a node spends on relay trees, which is measured without a node process.

use std::hint::black_box;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use kestrel_protocol::{Cluster, ValidatorIndex, WaveTrees};
use kestrel_shred::Slot;

use super::cast::Cast;
use super::rehearsal::{Timetable, rehearse};
use super::{Options, cpu_ms};

/// The CPU ms that the median of `count` validators spends on a block's trees: laying them out under
/// a leader's relay map, and finding for every shred its role, and any parent and children.
/// Stripes have no trees.
pub(super) fn tree_ms(options: &Options, count: usize) -> io::Result<f64> {
    if options.settings.uses_stripes(options.load.lanes) {
        return Ok(0.0);
    }
    let nowhere = |i| SocketAddr::from((Ipv4Addr::from_bits(i as u32), 1));
    let cast = Cast::new(&Vec::from_iter((0..count).map(nowhere)), options.loss)?;
    let node = ValidatorIndex(count as u32 / 2);
    let mut file = cast.file(node, &options.settings, options.load);
    let Timetable { id, map, departures, .. } = rehearse(&cast, &file, options.load, node, 0)?;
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
    let slots = (0..options.slots).map(|slot| cluster.lanes().first_place(Slot(slot)));
    Ok(cpu_ms(|| black_box(slots.map(children).sum::<usize>())).1 / options.slots as f64)
}
