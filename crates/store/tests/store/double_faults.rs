//! A second fault that comes before the first has been mended.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use kestrel_protocol::{Recovered, Write};
use kestrel_shred::Slot;
use kestrel_store::Store;
use kestrel_testkit::{FrailArchive, FrailDisk, Image};

use crate::archive::{assert_readable, open_frail, serve, settle};
use crate::blocks::{Block, CLUSTER, apply, chain, root, store_rooted};
use crate::joining::start;

const PAGE: usize = 4096;

fn open_on(disk: &FrailDisk) -> (Store, Recovered) {
    Store::open_on(Arc::new(disk.clone()), Path::new("/data"), CLUSTER).unwrap()
}

fn image(disk: &FrailDisk) -> Image {
    disk.machine().image.clone()
}

/// Has these of the disk's next steps fail.
fn fail(disk: &FrailDisk, steps: Range<usize>) {
    let machine = &mut *disk.machine();
    machine.failing = machine.steps + steps.start..machine.steps + steps.end;
}

/// The disk before each step of `work`.
fn history(disk: &FrailDisk, work: impl FnOnce()) -> Vec<Image> {
    disk.machine().history = Some(Vec::new());
    work();
    disk.machine().history.take().unwrap()
}

/// A store that has opened while its disk took no writes. It takes them again.
fn opened_on_a_full_disk(image: Image) -> (FrailDisk, Store) {
    let disk = FrailDisk::new(image);
    disk.machine().spares_idle_syncs = true;
    fail(&disk, 0..9999);
    let (store, _) = open_on(&disk);
    fail(&disk, 0..0);
    (disk, store)
}

#[test]
fn two_failed_writes_do_not_tear_both_copies_of_the_record_of_the_moves() {
    let blocks = chain(0..4, None, 10);
    for (first, second) in (0..6).flat_map(|first| (0..6).map(move |second| (first, second))) {
        let ((disk, mut store), archive) = (open_frail(Image::default()), FrailArchive::new(1));
        let archiver = serve(&archive, &mut store, 0);
        for (step, blocks) in [first, second].into_iter().zip(blocks.chunks(2)) {
            fail(&disk, 0..0);
            store_rooted(&mut store, blocks);
            fail(&disk, step..step + 1);
            let _ = archiver.step();
        }
        let (_, mut store) = open_frail(image(&disk));
        serve(&archive, &mut store, 0);
        assert_readable(&store, &blocks);
    }
}

#[test]
fn no_block_moves_for_a_root_that_only_the_page_cache_has() {
    let blocks = chain(0..4, None, 10);
    let ((disk, mut store), archive) = (open_frail(Image::default()), FrailArchive::new(1));
    blocks.iter().for_each(|block| apply(&mut store, &block.writes()));
    fail(&disk, 1..2);
    assert!(store.apply(&[root(&blocks)])[0].is_err());

    let (disk, mut store) = opened_on_a_full_disk(image(&disk));
    assert_eq!(store.reader().root(), Some(blocks[3].info.block));
    let archiver = serve(&archive, &mut store, 0);
    settle(&archiver);
    for seed in 0..10 {
        let (_, mut store) = open_frail(image(&disk).after_power_cut(seed));
        serve(&archive, &mut store, 0);
        assert_readable(&store, &blocks);
    }

    apply(&mut store, &[Write::Lead(Slot(4))]);
    assert!(archiver.step().unwrap());
}

/// On a file system that copies on write, even writing a file over itself takes space.
#[test]
fn a_store_that_opens_on_a_full_disk_takes_from_the_reserve_to_write_its_files_again() {
    let blocks = chain(0..2, None, 10);
    let (disk, mut store) = open_frail(Image::default());
    store.keep_reserve(10);
    blocks.iter().for_each(|block| apply(&mut store, &block.writes()));
    let (disk, mut store) = opened_on_a_full_disk(image(&disk));
    store.keep_reserve(10);
    fail(&disk, 0..1);
    apply(&mut store, &[root(&blocks)]);
}

#[test]
fn a_torn_block_is_dropped_although_an_earlier_manifest_could_not_be_read_for_a_while() {
    let [hidden, torn] = [0, 1].map(|slot| Block::new(slot, None, 3 * PAGE));
    let (disk, mut store) = open_frail(Image::default());
    // Each of these has a commit's number, and leaves it nowhere on the disk.
    apply(&mut store, &vec![Write::Discard(Slot(9)); 50]);
    apply(&mut store, &hidden.writes());
    for page in [3, 4] {
        disk.machine().image.spoil(Path::new("/data/blocks/0"), page * PAGE);
    }
    let (disk, mut store) = open_frail(image(&disk));
    for mut image in history(&disk, || apply(&mut store, &torn.writes())) {
        image.heal();
        for seed in 0..100 {
            let reader = open_frail(image.after_power_cut(seed)).1.reader();
            assert!(reader.forks().iter().all(|it| reader.read_block(it.block).is_ok()));
        }
    }
}

#[test]
fn a_rooted_block_is_reported_when_a_rival_is_stored_over_its_unreadable_manifest() {
    let [winner, rival] = [100, 200].map(|len| Block::new(0, None, len));
    let (disk, mut store) = open_frail(Image::default());
    store_rooted(&mut store, std::slice::from_ref(&winner));
    for page in [1, 2] {
        disk.machine().image.spoil(Path::new("/data/blocks/0"), page * PAGE);
    }
    let (_, mut store) = open_frail(image(&disk));
    apply(&mut store, &rival.writes());
    assert_eq!(store.reader().take_damaged(), [winner.info.block]);
}

#[test]
fn after_a_state_file_is_lost_a_failed_save_and_a_power_cut_do_not_tear_both() {
    let (block, kept) = (Block::new(0, None, 10), Path::new("/data/state-b"));
    let (disk, mut store) = open_frail(Image::default());
    store_rooted(&mut store, std::slice::from_ref(&block));
    apply(&mut store, &[Write::Lead(Slot(1))]);
    disk.machine().image.lose(Path::new("/data/state-a"));

    // The first save goes to both files. The write to the second fails, and tears it.
    let (disk, mut store) = open_frail(image(&disk));
    let before = image(&disk);
    fail(&disk, 4..5);
    assert!(store.apply(&[Write::Lead(Slot(2))])[0].is_err());
    assert!(image(&disk).read(kept) != before.read(kept));
    disk.machine().image.edit(kept, |bytes| bytes[2 * PAGE..].fill(0));

    for image in history(&disk, || apply(&mut store, &[Write::Lead(Slot(2))])) {
        for seed in 0..100 {
            let (_, store) = open_frail(image.after_power_cut(seed));
            assert_eq!(store.reader().root(), Some(block.info.block));
        }
    }
}

#[test]
fn the_rest_of_a_longer_state_does_not_hide_that_both_copies_of_the_latest_are_damaged() {
    let blocks = chain(0..100, None, 10);
    let (disk, mut store) = open_frail(Image::default());
    apply(&mut store, &start(&blocks[40]));
    store_rooted(&mut store, &blocks[41..70]);
    blocks[8..40].iter().rev().for_each(|block| apply(&mut store, &block.writes()));
    blocks[70..74].chunks(1).for_each(|block| store_rooted(&mut store, block));
    for path in ["/data/state-a", "/data/state-b"].map(Path::new) {
        let mut image = image(&disk);
        assert_eq!(image.files()[path], 6 * PAGE);
        image.edit(path, |bytes| bytes[2 * PAGE..4 * PAGE].fill(0));
        assert_eq!(open_frail(image).1.reader().damaged_states(), [path]);
    }
}

#[test]
fn a_start_that_mends_a_manifest_loses_no_block_to_a_power_cut_a_failed_write_or_a_full_disk() {
    let [first, second, third] = [100, 200, 300].map(|len| Block::new(0, None, len));
    let (disk, mut store) = open_frail(Image::default());
    [&first, &second].into_iter().for_each(|block| apply(&mut store, &block.writes()));
    let path = Path::new("/data/blocks/0");
    let size = image(&disk).files()[path];
    let mut flawed = [(); 3].map(|()| image(&disk));
    flawed[0].spoil(path, size - PAGE);
    flawed[1].spoil(path, size - 2 * PAGE);
    flawed[2].edit(path, |bytes| bytes.truncate(size - PAGE));
    let assert_holds = |image: Image, blocks: &[&Block]| {
        let reader = open_frail(image).1.reader();
        for block in blocks {
            assert!(reader.read_block(block.info.block).unwrap() == block.bytes);
        }
    };
    for flawed in flawed {
        let disk = FrailDisk::new(flawed.clone());
        let steps = history(&disk, || drop(open_on(&disk)));
        for (step, cut) in steps.iter().flat_map(|step| (0..8).map(move |cut| (step, cut))) {
            assert_holds(step.after_power_cut(cut), &[&first, &second]);
        }
        for step in (0..steps.len()).map(Some).chain([None]) {
            let disk = FrailDisk::new(flawed.clone());
            match step {
                Some(step) => fail(&disk, step..step + 1),
                None => disk.machine().capacity = Some(flawed.bytes_under(Path::new("/"))),
            }
            let opened = Store::open_on(Arc::new(disk.clone()), Path::new("/data"), CLUSTER);
            assert!(opened.is_ok() || step.is_some(), "it does not open on a full disk");
            let Ok((mut store, _)) = opened else { continue };
            fail(&disk, 0..0);
            disk.machine().capacity = None;
            apply(&mut store, &third.writes());
            assert_holds(image(&disk).after_power_cut(0), &[&first, &second, &third]);
        }
    }
}
