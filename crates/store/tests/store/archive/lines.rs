//! A recovery does not splice the lines of objects that two copies of a folder have left.

use super::recovery::recovered;
use super::{LIMIT, Rig};
use crate::blocks::{SET, chain};
use crate::folders::Frail;

fn from_identity(rig: &Rig) -> Rig {
    let copy = rig.restart();
    for file in copy.frail.image().files().into_keys().filter(|it| !it.ends_with("identity")) {
        copy.frail.disk.machine().image.lose(&file);
    }
    recovered(&copy)
}

// Bug 1503.
#[test]
fn an_object_of_another_line_does_not_take_the_place_of_a_lost_segment() {
    let (blocks, mut first) = (chain(0..110, None, 3 * SET + 5), Rig::holding(&[]));
    // Its segments are larger, so they have later blocks than the first line's with the same numbers.
    // At this size a block spans the end of the segment before the lost one.
    let mut second = Rig::on(Frail::open(first.frail.image()), &first.archive, 3 * LIMIT);
    first.root(&blocks[..20]);
    first.settle();
    let mut first = from_identity(&first);
    let backup = first.restart();
    first.root(&blocks[first.reader.root().unwrap().slot.0 as usize + 1..25]);
    first.settle();

    // The second line ends before the number that the first has lost, then at it, and then beyond it.
    for block in blocks.chunks(1) {
        second.root(block);
        second.settle();
        let objects = first.archive.shelf().objects.clone();
        let moved = first.reader.archived_before().max(second.reader.archived_before());
        let expected = &blocks[..moved.0 as usize];
        for recover in [from_identity, recovered] {
            let found = recover(&backup);
            found.assert_reads(expected);
            // The record that roots the last of them may not have moved.
            assert!(found.reader.root() >= Some(expected[expected.len() - 2].info.block));
            first.archive.shelf().objects = objects.clone();
        }
    }
}
