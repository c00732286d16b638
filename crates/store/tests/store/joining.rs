//! A chain that starts at a named block, and grows backwards.

use std::path::Path;
use std::sync::Arc;

use kestrel_protocol::{Recovered, Write};
use kestrel_shred::Slot;
use kestrel_store::{Error, Scrubber, Store};
use kestrel_testkit::{FrailArchive, FrailDisk, Image};

use crate::archive::{assert_readable, serve, settle};
use crate::blocks::{Block, CLUSTER, apply, chain, leader, open, prune, root, store_rooted};
use crate::lost_states::{STATES, STATES_AND_ENDS};

pub fn start(block: &Block) -> Vec<Write> {
    [block.writes(), vec![Write::Start(vec![block.info.block])]].concat()
}

/// Checks that the rooted chain is exactly `blocks`, however it is searched.
#[track_caller]
fn assert_chain(store: &Store, blocks: &[Block]) {
    let reader = store.reader();
    let infos = Vec::from_iter(blocks.iter().map(|block| block.info));
    assert_eq!(reader.chain(.., usize::MAX).unwrap(), infos);
    assert_eq!(reader.start(), infos[0].parent.map(|_| infos[0]));
    for Block { info, bytes, .. } in blocks {
        assert_eq!(reader.rooted(info.block.slot).unwrap(), Some(*info));
        assert_eq!(reader.rooted(info.block.slot.next()).unwrap(), None);
        assert!(reader.read_block(info.block).unwrap() == *bytes);
    }
}

#[test]
fn a_chain_starts_at_any_block_and_is_filled_in_back_to_genesis() {
    let folder = tempfile::tempdir().unwrap();
    let (mut store, _) = open(folder.path());
    let blocks = chain((0..240).step_by(2), None, 10);
    apply(&mut store, &blocks[70].writes());
    assert!(matches!(store.apply(&[root([&blocks[70]])])[..], [Err(Error::OffChain(_))]));
    apply(&mut store, &start(&blocks[70]));
    assert!(matches!(store.apply(&start(&blocks[72])).pop(), Some(Err(Error::OffChain(_)))));
    store_rooted(&mut store, &blocks[71..]);

    for first in (0..70).rev() {
        apply(&mut store, &blocks[first].writes());
        drop(store);
        let recovered;
        (store, recovered) = open(folder.path());
        assert_eq!((recovered.start, recovered.blocks), (store.reader().start(), Vec::new()));
        assert_chain(&store, &blocks[first..]);
    }
    assert!(matches!(store.apply(&[prune([&blocks[3]])])[..], [Err(Error::Rooted(_))]));
    let report = store.reader().verify(&|_| Some(leader().public()));
    assert_eq!((report.blocks, report.flaws.len()), (120, 0));

    std::fs::remove_file(folder.path().join("earlier-chain")).unwrap();
    assert_chain(&store, &blocks);
    [0, 20].iter().for_each(|slot| {
        std::fs::remove_file(folder.path().join(format!("blocks/{slot}"))).unwrap();
    });
    let mut scrubber = Scrubber::new(store.reader());
    (0..120).for_each(|_| _ = scrubber.step());
    let damaged = store.reader().take_damaged();
    assert_eq!(Vec::from_iter(damaged.iter().map(|block| block.slot)), [Slot(0), Slot(20)]);
}

#[test]
fn a_joiner_that_loses_both_states_keeps_the_blocks_that_it_had_filled_in() {
    let losses = [&["state-a", "state-b"][..], &["state-a", "state-b", "earlier-chain"]];
    for (lost, first) in losses.into_iter().flat_map(|lost| [0, 6, 60].map(|first| (lost, first))) {
        let folder = tempfile::tempdir().unwrap();
        let (mut store, _) = open(folder.path());
        let blocks = chain((0..240).step_by(2), None, 10);
        apply(&mut store, &start(&blocks[70]));
        store_rooted(&mut store, &blocks[71..]);
        for block in blocks[first..70].iter().rev() {
            apply(&mut store, &[block.writes(), vec![Write::Extend(block.info.block)]].concat());
        }
        drop(store);
        lost.iter().for_each(|name| _ = std::fs::remove_file(folder.path().join(name)));
        let (mut store, _) = open(folder.path());
        apply(&mut store, &[root(&blocks[71..])]);
        assert_chain(&store, &blocks[first..]);
        drop(store);
        assert_chain(&open(folder.path()).0, &blocks[first..]);
    }
}

/// A store whose chain began at the block `first`, and which has lost both states and page 0 of its index.
fn without_states_and_first_page(first: usize, is_archived: bool) -> (Store, Vec<Block>) {
    without_first_page_and(&STATES, first, is_archived)
}

fn without_first_page_and(lost: &[&str], first: usize, is_archived: bool) -> (Store, Vec<Block>) {
    let ((disk, mut store, _), archive) = (open_frail(Image::default()), FrailArchive::new(1));
    let blocks = chain((0..240).step_by(2), None, 10);
    apply(&mut store, &start(&blocks[first]));
    store_rooted(&mut store, &blocks[first + 1..]);
    settle(&serve(&archive, &mut store, if is_archived { 0 } else { u64::MAX }));
    let mut image = disk.machine().image.clone();
    lost.iter().for_each(|path| image.lose(Path::new(path)));
    image.edit(Path::new("/data/chain"), |bytes| bytes[0] ^= 1);
    let (_, mut store, _) = open_frail(image);
    serve(&archive, &mut store, u64::MAX);
    (store, blocks)
}

#[test]
fn a_joiner_that_loses_both_states_and_its_first_page_does_not_begin_at_genesis() {
    let (store, blocks) = without_states_and_first_page(20, false);
    assert_eq!(store.reader().start(), Some(blocks[20].info));
}

#[test]
fn a_joiner_that_cannot_find_its_first_block_denies_no_earlier_one() {
    let (store, blocks) = without_first_page_and(&STATES_AND_ENDS, 20, true);
    assert!(matches!(store.reader().rooted(blocks[5].info.block.slot), Err(Error::DamagedFile(_))));
    assert_readable(&store, &blocks[20..100]);
}

#[test]
fn a_joiner_that_has_lost_its_start_finds_it_at_the_next_opening_and_archives_again() {
    let ((disk, mut store, _), archive) = (open_frail(Image::default()), FrailArchive::new(1));
    let blocks = chain((0..240).step_by(2), None, 10);
    apply(&mut store, &start(&blocks[20]));
    store_rooted(&mut store, &blocks[21..]);
    let mut image = disk.machine().image.clone();
    for path in ["/data/state-a", "/data/state-b", "/data/blocks/50"] {
        image.lose(Path::new(path));
    }
    image.edit(Path::new("/data/chain"), |bytes| bytes[0] ^= 1);
    let (disk, mut store, _) = open_frail(image);
    apply(&mut store, &[blocks[25].writes(), vec![root(&blocks[116..])]].concat());
    assert!(store.reader().rooted(Slot(0)).is_err());

    let (_, mut store, recovered) = open_frail(disk.machine().image.clone());
    assert_eq!(recovered.start, Some(blocks[20].info));
    settle(&serve(&archive, &mut store, 0));
    assert!(store.reader().archived_before() > blocks[118].info.block.slot);
    assert_readable(&store, &blocks[20..]);
}

// Bug 262.
#[test]
fn a_joiner_that_loses_both_states_and_its_first_page_finds_its_archived_start() {
    let (store, blocks) = without_states_and_first_page(20, true);
    assert_eq!(store.reader().start(), Some(blocks[20].info), "a start never calls the archive");
    assert_readable(&store, &blocks[20..]);
}

// Bug 262.
#[test]
#[should_panic(expected = "nothing on the disk names the start")]
fn a_joiner_that_loses_the_copy_of_the_chains_ends_too_finds_its_archived_start() {
    let (store, blocks) = without_first_page_and(&STATES_AND_ENDS, 20, true);
    let start = store.reader().start();
    assert_eq!(start, Some(blocks[20].info), "nothing on the disk names the start");
}

#[test]
fn a_chain_from_genesis_keeps_its_root_and_its_archived_blocks_without_states_and_first_page() {
    let (store, blocks) = without_states_and_first_page(0, true);
    assert_eq!(store.reader().root(), Some(blocks[119].info.block));
    assert_readable(&store, &blocks);

    let (store, blocks) = without_first_page_and(&STATES_AND_ENDS, 0, true);
    assert_eq!(store.reader().root(), Some(blocks[95].info.block));
    assert_readable(&store, &blocks[..96]);
}

// Bug 246.
#[test]
fn a_joiner_that_loses_both_states_keeps_the_filled_in_blocks_that_it_has_archived() {
    let (folder, archive) = (tempfile::tempdir().unwrap(), FrailArchive::new(1));
    let (mut store, _) = open(folder.path());
    let blocks = chain((0..240).step_by(2), None, 10);
    apply(&mut store, &start(&blocks[70]));
    store_rooted(&mut store, &blocks[71..]);
    for block in blocks[..70].iter().rev() {
        apply(&mut store, &[block.writes(), vec![Write::Extend(block.info.block)]].concat());
    }
    settle(&serve(&archive, &mut store, 0));
    drop(store);
    for name in ["state-a", "state-b"] {
        std::fs::remove_file(folder.path().join(name)).unwrap();
    }
    let (mut store, _) = open(folder.path());
    settle(&serve(&archive, &mut store, 0));
    assert!(store.reader().start().is_none_or(|it| it == blocks[6].info), "whole pages are lost");
    assert_eq!(store.reader().start(), None, "only the state named the oldest");
}

fn open_frail(image: Image) -> (FrailDisk, Store, Recovered) {
    let disk = FrailDisk::new(image);
    let (store, recovered) =
        Store::open_on(Arc::new(disk.clone()), Path::new("/data"), CLUSTER).unwrap();
    (disk, store, recovered)
}

#[test]
fn a_power_cut_while_filling_in_loses_no_block_that_was_acknowledged() {
    let (disk, mut store, _) = open_frail(Image::default());
    let blocks = chain((0..72).step_by(2), None, 10);
    apply(&mut store, &start(&blocks[35]));
    for next in (0..35).rev() {
        disk.machine().history = Some(Vec::new());
        apply(&mut store, &blocks[next].writes());
        let images = disk.machine().history.take().unwrap();
        for (image, seed) in images.iter().flat_map(|it| (0..4).map(move |seed| (it, seed))) {
            let (_, store, recovered) = open_frail(image.after_power_cut(seed * next as u64));
            let is_unfilled = recovered.start == Some(blocks[next + 1].info);
            assert_chain(&store, &blocks[next + usize::from(is_unfilled)..]);
        }
    }
}

#[test]
fn a_power_cut_while_adopting_held_blocks_leaves_each_on_the_chain_or_among_the_forks() {
    let (disk, mut store, _) = open_frail(Image::default());
    let blocks = chain((0..142).step_by(2), None, 10);
    apply(&mut store, &Vec::from_iter(blocks.iter().flat_map(Block::writes)));
    disk.machine().history = Some(Vec::new());
    apply(&mut store, &start(&blocks[70]));
    for batch in blocks[..70].rchunks(67) {
        apply(
            &mut store,
            &Vec::from_iter(batch.iter().rev().map(|it| Write::Extend(it.info.block))),
        );
    }
    assert_chain(&store, &blocks);
    let images = disk.machine().history.take().unwrap();
    for (image, seed) in images.iter().flat_map(|it| (0..8).map(move |seed| (it, seed))) {
        let (_, store, recovered) = open_frail(image.after_power_cut(seed));
        let held = recovered.blocks.iter().chain(&recovered.recently_rooted);
        assert!(held.eq(blocks.iter().map(|block| &block.info)));
        if recovered.root.is_some() {
            assert_chain(&store, &blocks[recovered.blocks.len()..]);
        }
    }
}
