//! Each lane has a chain of its own, a cut is saved at once, and a lane that stops holds nothing back.

use std::sync::Arc;

use kestrel_protocol::{Dropped, StoreReader, Write};
use kestrel_shred::{Lane, Lanes, Slot};
use kestrel_store::Error;
use kestrel_testkit::FrailArchive;

use crate::blocks::{Block, SET, apply, chain, note, prune, root, store_rooted};
use crate::faults::steps_of;
use crate::folders::Frail;

pub fn three_lanes() -> Frail {
    Frail::with_lanes(Lanes::new(3).unwrap())
}

/// The chain of one of three lanes, with a block in each of so many slots.
pub fn lane(lane: u64, slots: u64, len: usize) -> Vec<Block> {
    chain((0..slots).map(|slot| 3 * slot + lane), None, len)
}

fn holding(lanes: &[Vec<Block>]) -> Frail {
    let mut frail = three_lanes();
    apply(&mut frail.store, &Vec::from_iter(lanes.iter().flatten().flat_map(Block::writes)));
    frail
}

#[test]
fn a_crash_at_any_step_leaves_the_old_cut_or_the_new_one() {
    // These records take several pages.
    let lanes = [0, 1, 2].map(|it| lane(it, 100, 10));
    let Frail { disk, mut store, .. } = holding(&lanes);
    apply(&mut store, &[root(lanes.iter().map(|it| &it[0]))]);
    let [old, new] =
        [0, 99].map(|at| Vec::from_iter(lanes.iter().map(|it| Some(it[at].info.block))));
    let mut found = std::collections::BTreeSet::new();
    for image in steps_of(&disk, || apply(&mut store, &[root(lanes.iter().flatten())])) {
        for left in (0..20).map(|seed| image.after_power_cut(seed)).chain([image.clone()]) {
            found.insert(Frail::open(left).store.reader().cut());
        }
    }
    assert_eq!(Vec::from_iter(found), [old, new]);
}

#[test]
fn a_cut_that_is_wrong_in_one_lane_changes_no_other() {
    let lanes = [0, 1].map(|it| lane(it, 2, 10));
    let stray = Block::new(5, Some(&lanes[0][0]), 10);
    let mut frail = holding(&[lanes.concat(), vec![stray.clone()]]);
    for wrong in [&lanes[1][1], &stray] {
        let result = frail.store.apply(&[root([&lanes[0][0], wrong])]);
        assert!(matches!(result[..], [Err(Error::OffChain(block))] if block == wrong.info.block));
    }
    assert_eq!(frail.store.reader().cut(), [None; 3]);
    assert_eq!(Frail::open(frail.image()).store.reader().cut(), [None; 3]);
}

#[test]
fn the_chains_are_read_by_lane_or_together_from_every_part_of_the_index() {
    let (lanes, mut frail) =
        ([lane(0, 700, 900), lane(1, 3, 900), lane(2, 500, 900)], three_lanes());
    lanes.iter().flat_map(|it| it.chunks(50)).for_each(|it| store_rooted(&mut frail.store, it));
    let reader = Frail::open(frail.image().after_power_cut(0)).store.reader();
    let mut all = Vec::from_iter(lanes.iter().flatten().map(|it| it.info));
    assert_eq!(reader.lane_chain(Slot(4), 99).unwrap(), all[701..703]);
    all.sort_by_key(|info| info.block);
    assert!(reader.walk_chain(Slot(0)).map(Result::unwrap).eq(all.iter().copied()));
    assert_eq!(reader.chain(Slot(5).., 7).unwrap(), all[5..12]);
    let report = reader.verify(&|_| None);
    assert_eq!((report.blocks, report.flaws.len()), (1203, 0));
}

#[test]
fn each_lane_starts_fills_in_and_prunes_by_its_own_root() {
    let lanes = [0, 1, 2].map(|it| lane(it, 6, 10));
    let loser = Block::new(4, None, 10);
    let mut frail = holding(&[lanes[0][5..].into(), lanes[1][2..].into(), vec![loser.clone()]]);
    let starts = Write::Start(vec![lanes[0][5].info.block, lanes[1][2].info.block]);
    apply(&mut frail.store, &[vec![starts, prune([&loser])], lanes[0][4].writes()].concat());
    let reader = Frail::open(frail.image().after_power_cut(0)).store.reader();
    let starts = [0, 1, 2].map(|lane| reader.start(Lane(lane)));
    assert_eq!(starts, [Some(lanes[0][4].info), Some(lanes[1][2].info), None]);
    let replayed = [7, 10].map(|root| reader.dropped_since(Slot(root)));
    assert_eq!(replayed, [vec![Dropped::Pruned(loser.info.block)], vec![]]);
}

#[test]
fn a_lane_that_has_stopped_holds_back_no_segment_and_can_go_on_later() {
    let moved = [false, true].map(|has_fork| {
        let (stopped, mut frail) = (lane(1, 2, 100), three_lanes());
        let archiver = frail.store.archive_to(Arc::new(FrailArchive::new(1)), 1 << 20);
        archiver.set_headroom(500_000);
        store_rooted(&mut frail.store, &stopped[..1]);
        if has_fork {
            apply(&mut frail.store, &stopped[1].writes());
        }
        for block in lane(0, 9, 3 * SET).chunks(1) {
            store_rooted(&mut frail.store, block);
            while archiver.step().unwrap() {}
        }
        let reader = frail.store.reader().with_archive();
        if has_fork {
            apply(&mut frail.store, &[root(&stopped)]);
            assert_eq!(reader.read_block(stopped[1].info.block).unwrap(), stopped[1].bytes);
        }
        reader.archived_before()
    });
    assert!(moved[0] > Slot(0) && moved[1] == moved[0], "{moved:?}");
}

#[test]
fn the_checkpoint_does_not_grow_with_the_notes_of_a_lane_that_has_stopped() {
    let mut frail = three_lanes();
    let sizes = Vec::from_iter(lane(0, 400, 100).chunks(1).map(|block| {
        apply(&mut frail.store, &[note(block[0].info.block.slot.0 + 1)]);
        store_rooted(&mut frail.store, block);
        frail.image().files()[std::path::Path::new("/data/checkpoint")]
    }));
    assert_eq!(sizes[50], sizes[399]);
    assert!(Frail::open(frail.image()).store.reader().noted_leader(Slot(1)).is_some());
}
