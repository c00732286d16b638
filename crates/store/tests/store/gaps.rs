//! Slots that are numbered with gaps cost what dense ones do, in a data folder and in an archive.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use kestrel_store::Store;
use kestrel_testkit::{FrailArchive, FrailDisk, Image};

use crate::archive::{assert_readable, entries_under, open_frail, serve, settle};
use crate::blocks::{Block, CLUSTER, apply, chain, open, prune, store_rooted};

/// The slot of each height: dense, and with room for rounds.
const NUMBERINGS: [fn(u64) -> u64; 3] =
    [|height| height, |height| (height << 16) + height % 3, |height| (height << 32) + 15];

#[test]
fn gaps_in_the_numbering_do_not_make_a_directory_for_each_block() {
    for slot_of in NUMBERINGS {
        let (folder, archive) = (tempfile::tempdir().unwrap(), FrailArchive::new(1));
        let (mut store, _) = open(folder.path());
        let blocks = chain((65_440..65_640).map(slot_of), None, 10);
        store_rooted(&mut store, &blocks);
        let directories =
            || entries_under(&folder.path().join("blocks")).iter().filter(|it| it.is_dir()).count();
        assert!(directories() <= blocks.len() / 10, "{}", directories());

        settle(&serve(&archive, &mut store, 0));
        assert!(directories() <= 3, "only the way to the root is left, not {}", directories());
        let names = Vec::from_iter(archive.shelf().objects.keys().map(PathBuf::from));
        let in_archive = BTreeSet::from_iter(names.iter().flat_map(|it| it.ancestors().skip(1)));
        assert!(in_archive.len() <= blocks.len() / 10, "{in_archive:?}");
        assert_readable(&store, &blocks);
    }
}

/// How many names `work` lists or opens.
fn lookups(disk: &FrailDisk, work: impl FnOnce()) -> usize {
    let before = disk.machine().lookups;
    work();
    disk.machine().lookups - before
}

/// What it takes to open a folder with these blocks, to measure it after a write to an old slot, and to
/// move a few blocks.
fn costs(blocks: &[Block]) -> [usize; 3] {
    let (disk, mut store) = open_frail(Image::default());
    blocks.chunks(64).for_each(|some| store_rooted(&mut store, some));
    let reopen = || drop(Store::open_on(Arc::new(disk.clone()), Path::new("/data"), CLUSTER));
    let archiver = serve(&FrailArchive::new(1), &mut store, 0);
    archiver.measure().unwrap();
    let rival = Block::new(blocks[200].info.block.slot.0, Some(&blocks[199]), 20);
    apply(&mut store, &rival.writes());
    let measuring = lookups(&disk, || _ = archiver.measure().unwrap());
    let moving = lookups(&disk, || assert!(archiver.step().unwrap()));
    drop(store);
    [lookups(&disk, reopen), measuring, moving]
}

#[test]
fn opening_measuring_and_moving_cost_no_more_with_twice_the_local_blocks() {
    for slot_of in NUMBERINGS {
        let blocks = chain((0..8704).map(slot_of), None, 10);
        let (few, many) = (costs(&blocks[..4608]), costs(&blocks));
        assert!(few.iter().zip(many).all(|(few, many)| many < few * 5 / 4), "{few:?} {many:?}");
    }
}

#[test]
fn a_block_is_durable_in_directories_that_a_killed_process_was_making() {
    let root = Block::new(0x20_0000, None, 10);
    // One slot is after the root, and one is behind it.
    for block in [0x7654_3210, 0x12_3456].map(|slot| Block::new(slot, None, 10)) {
        let (disk, mut store) = open_frail(Image::default());
        store_rooted(&mut store, std::slice::from_ref(&root));
        disk.machine().history = Some(Vec::new());
        apply(&mut store, &block.writes());
        let killed = disk.machine().history.take().unwrap();
        for image in killed {
            let (disk, mut store) = open_frail(image);
            apply(&mut store, &block.writes());
            let (disk, mut store) = open_frail(disk.machine().image.after_power_cut(0));
            assert_readable(&store, std::slice::from_ref(&block));
            apply(&mut store, &[prune([&block])]);
            let (_, store) = open_frail(disk.machine().image.after_power_cut(0));
            assert_eq!(store.reader().blocks_at(block.info.block.slot).unwrap(), []);
        }
    }
}
