//! What must not keep an archiver from freeing the disk.

use std::path::Path;
use std::sync::Arc;

use kestrel_shred::Slot;
use kestrel_store::{Access, Archiver, Disk, Error, Reader, Scrubber, Store};
use kestrel_testkit::{FrailArchive, FrailDisk, Image};

use crate::archive::{
    archived, assert_readable, is_local, name_of, open_frail, read, serve, settle,
};
use crate::blocks::{Block, CLUSTER, SET, apply, chain, prune, root, store_rooted};
use crate::joining::start;

const RECORD: &str = "/data/archive/before";

fn fill(disk: &FrailDisk) {
    let used = disk.machine().image.bytes_under(Path::new("/"));
    disk.machine().capacity = Some(used);
}

#[test]
fn an_archive_that_is_first_given_to_a_full_disk_frees_it_and_every_removal_is_on_record() {
    let (disk, mut store) = open_frail(Image::default());
    let blocks = chain(0..9, None, 5000);
    store_rooted(&mut store, &blocks);
    disk.machine().is_full = true;
    settle(&serve(&FrailArchive::new(1), &mut store, 0));
    assert_readable(&store, &blocks);
    let (_, store) = open_frail(disk.machine().image.after_power_cut(0));
    assert_eq!(store.reader().archived_before(), Slot(8));
}

#[test]
fn a_full_disk_that_has_lost_the_record_of_moves_is_freed_and_a_power_cut_loses_nothing() {
    let ((disk, mut store), archive) = (open_frail(Image::default()), FrailArchive::new(1));
    let blocks = chain(0..9, None, 5000);
    store_rooted(&mut store, &blocks);
    disk.machine().image.lose(Path::new(RECORD));
    fill(&disk);
    let archiver = serve(&archive, &mut store, 0);
    disk.machine().history = Some(Vec::new());
    assert!(archiver.step().unwrap());
    assert!(disk.machine().image.files().contains_key(Path::new(RECORD)));

    let images = disk.machine().history.take().unwrap();
    for image in images.iter().flat_map(|it| (0..4).map(|seed| it.after_power_cut(seed))) {
        let (disk, mut store) = open_frail(image);
        fill(&disk);
        let archiver = serve(&archive, &mut store, 0);
        assert_readable(&store, &blocks);
        settle(&archiver);
        assert_eq!(store.reader().archived_before(), Slot(8));
    }
}

#[test]
fn the_record_of_moves_is_made_later_if_other_writes_take_the_room_that_was_freed() {
    let (disk, mut store) = open_frail(Image::default());
    store_rooted(&mut store, &chain(0..9, None, 5000));
    disk.machine().image.lose(Path::new(RECORD));
    disk.machine().is_full = true;
    let archiver = serve(&FrailArchive::new(1), &mut store, 0);
    while archiver.step().is_ok_and(|has_moved| has_moved) {}
    assert_eq!(archiver.counts().moved_blocks, 8);
    assert!(archiver.step().is_err(), "the operator is told that the record is missing");

    disk.machine().is_full = false;
    settle(&archiver);
    let (_, store) = open_frail(disk.machine().image.after_power_cut(0));
    assert_eq!(store.reader().archived_before(), Slot(8));
}

fn spoil(archive: &FrailArchive, block: &Block, offset: u64) {
    let name = name_of(archive, block);
    archive.shelf().bad_sectors.insert(name, offset);
}

#[test]
fn an_object_with_a_bad_sector_is_damaged_and_is_replaced_once_the_block_is_fetched_again() {
    let blocks = chain(0..3, None, SET + 100);
    for (victim, offset) in [(&blocks[0], 0), (&blocks[0], 100_000), (&blocks[1], 0)] {
        let (mut store, archiver, archive) = archived(&blocks);
        spoil(&archive, victim, offset);
        assert!(matches!(read(&store.reader(), victim), Err(Error::Damaged(_))));
        assert_eq!(store.reader().take_damaged(), [victim.info.block]);
        assert_eq!(archiver.counts().damaged, 1);

        apply(&mut store, &victim.writes());
        settle(&archiver);
        assert!(!is_local(&store.reader(), victim));
        assert_readable(&store, &blocks);
    }
}

#[test]
fn a_bad_sector_in_an_object_that_another_node_wrote_or_that_moved_last_stops_no_move() {
    let blocks = chain(0..9, None, 5000);
    let (mut first, first_archiver, archive) = archived(&blocks[..4]);
    blocks[..3].iter().for_each(|block| spoil(&archive, block, 0));
    store_rooted(&mut first, &blocks[4..]);
    settle(&first_archiver);
    assert_eq!(first.reader().archived_before(), Slot(8));

    let (_, mut second) = open_frail(Image::default());
    store_rooted(&mut second, &blocks);
    settle(&serve(&archive, &mut second, 0));
    assert_eq!(second.reader().archived_before(), Slot(8));
    assert_readable(&first, &blocks);
}

#[test]
fn an_archive_whose_drive_reads_nothing_is_down_and_has_lost_nothing() {
    let blocks = chain(0..4, None, 5000);
    let (mut store, archiver, archive) = archived(&blocks[..3]);
    let names = Vec::from_iter(archive.shelf().objects.keys().cloned());
    archive.shelf().bad_sectors.extend(names.into_iter().map(|name| (name, 0)));
    assert!(matches!(read(&store.reader(), &blocks[0]), Err(Error::Archive(_))));
    assert_eq!(store.reader().take_damaged(), []);
    store_rooted(&mut store, &blocks[3..]);
    assert!(matches!(archiver.step(), Err(Error::Archive(_))));
    assert!(is_local(&store.reader(), &blocks[2]));
}

/// Adds the files that a live copy took before the rest of the folder.
fn with_files_of(earlier: &Image, later: Image) -> Image {
    let disk = FrailDisk::new(later);
    for path in earlier.files().keys().filter(|path| path.starts_with("/data/blocks")) {
        disk.open(path, Access::Write).unwrap();
        disk.machine().image.edit(path, |bytes| *bytes = earlier.read(path).to_vec());
    }
    disk.machine().image.clone()
}

fn slot_files(disk: &FrailDisk) -> Vec<u64> {
    let files = disk.machine().image.files().into_keys();
    let files = files.filter(|path| path.starts_with("/data/blocks"));
    let mut slots = Vec::from_iter(files.filter_map(|it| it.file_name()?.to_str()?.parse().ok()));
    slots.sort();
    slots
}

#[test]
fn the_files_of_pruned_forks_that_a_live_backup_brings_back_are_removed() {
    let (disk, mut store) = open_frail(Image::default());
    let blocks = chain((1..=300).map(|it| 2 * it), None, 100);
    let losers = chain((0..299).map(|it| 2 * it + 1), None, 100);
    losers.iter().for_each(|loser| apply(&mut store, &loser.writes()));
    let earlier = disk.machine().image.clone();
    store_rooted(&mut store, &blocks[..299]);
    apply(&mut store, &[prune(&losers)]);
    store_rooted(&mut store, &blocks[299..]);

    let (disk, mut store) = open_frail(with_files_of(&earlier, disk.machine().image.clone()));
    let archiver = serve(&FrailArchive::new(1), &mut store, 20_000);
    settle(&archiver);
    assert_eq!(slot_files(&disk), [600]);
    assert_eq!(archiver.counts().moved_blocks, 299);
    assert!(archiver.measure().unwrap().1.free_bytes > 0);
    assert_readable(&store, &blocks);
}

fn scrub_one_round(reader: Reader) {
    let mut scrubber = Scrubber::new(reader);
    scrubber.step();
    while !scrubber.is_between_rounds() {
        scrubber.step();
    }
}

/// A live backup of a node that has rooted `blocks`, with the files that it had before it pruned `losers`.
fn backup_with(blocks: &[Block], losers: &[Block]) -> Image {
    let (disk, mut store) = open_frail(Image::default());
    blocks.iter().chain(losers).for_each(|block| apply(&mut store, &block.writes()));
    let earlier = disk.machine().image.clone();
    let (last, others) = blocks.split_last().unwrap();
    apply(&mut store, &[root(others), prune(losers)]);
    apply(&mut store, &[root([last])]);
    with_files_of(&earlier, disk.machine().image.clone())
}

#[test]
fn the_scrub_removes_the_files_of_pruned_forks_that_a_live_backup_brings_back() {
    let blocks = chain((1..=100).map(|it| 2 * it), None, 100);
    let image = backup_with(&blocks, &chain((0..99).map(|it| 2 * it + 1), None, 100));
    let (disk, store) = open_frail(image);
    let reader = store.reader();
    drop(store);
    scrub_one_round(reader);
    assert_eq!(slot_files(&disk).len(), 199, "a closed store changes nothing");

    let (disk, store) = open_frail(disk.machine().image.clone());
    scrub_one_round(store.reader());
    assert_eq!(slot_files(&disk), Vec::from_iter((1..=100).map(|it| 2 * it)));
    assert_readable(&store, &blocks);
}

#[test]
fn the_scrub_keeps_a_fork_that_has_yet_to_be_pruned() {
    let (blocks, loser) = (chain([0, 2].into_iter(), None, 100), Block::new(1, None, 100));
    let (disk, mut store) = open_frail(Image::default());
    apply(&mut store, &loser.writes());
    store_rooted(&mut store, &blocks);
    scrub_one_round(store.reader());
    assert_eq!(slot_files(&disk), [0, 1, 2]);
}

#[test]
fn the_scrub_removes_no_final_block_whichever_states_and_indexes_are_lost() {
    let blocks = chain((0..240).step_by(2), None, 10);
    let (disk, mut store) = open_frail(Image::default());
    apply(&mut store, &start(&blocks[50]));
    store_rooted(&mut store, &blocks[51..]);
    blocks[10..50].iter().rev().for_each(|block| apply(&mut store, &block.writes()));
    let (whole, mut store) = open_frail(Image::default());
    store_rooted(&mut store, &blocks[..10]);
    let image = with_files_of(&whole.machine().image, disk.machine().image.clone());

    let paths = ["state-a", "state-b", "chain", "earlier-chain", "blocks/100", "blocks/170"];
    for losses in 0..1 << paths.len() {
        let mut image = image.clone();
        let lost = paths.iter().enumerate().filter(|(bit, _)| losses >> bit & 1 == 1);
        lost.for_each(|(_, path)| image.lose(&Path::new("/data").join(path)));
        let (disk, store) = open_frail(image);
        let before = slot_files(&disk);
        (0..2).for_each(|_| scrub_one_round(store.reader()));
        assert_eq!(slot_files(&disk), before);
    }
}

// Bug 282.
#[test]
#[should_panic(expected = "the rival stays")]
fn the_scrub_removes_a_pruned_rival_that_a_live_backup_brings_back_in_a_rooted_blocks_file() {
    let (blocks, rival) = (chain(0..4, None, 100), Block::new(1, None, SET));
    let (disk, store) = open_frail(backup_with(&blocks, &[rival]));
    scrub_one_round(store.reader());
    assert_readable(&store, &blocks);
    let bytes = disk.machine().image.bytes_under(Path::new("/data/blocks"));
    assert!(bytes < SET, "the rival stays");
}

#[test]
fn a_stray_file_stays_unless_the_rooted_chain_is_seen_to_skip_its_slot() {
    let blocks = chain(0..8, None, 100);
    let (whole, mut store) = open_frail(Image::default());
    store_rooted(&mut store, &blocks[..3]);
    let (joiner, mut store) = open_frail(Image::default());
    apply(&mut store, &start(&blocks[4]));
    store_rooted(&mut store, &blocks[5..]);

    let image = with_files_of(&whole.machine().image, joiner.machine().image.clone());
    let (disk, mut store) = open_frail(image);
    settle(&serve(&FrailArchive::new(1), &mut store, 0));
    assert_eq!(slot_files(&disk), [0, 1, 2, 7]);
}

#[test]
fn the_files_that_a_live_backup_has_from_before_its_start_leave_room_to_fill_in() {
    let blocks = chain(0..304, None, 100);
    let (disk, mut store) = open_frail(Image::default());
    apply(&mut store, &start(&blocks[300]));
    store_rooted(&mut store, &blocks[301..]);
    let states = disk.machine().image.clone();
    blocks[..300].iter().rev().for_each(|block| apply(&mut store, &block.writes()));

    let (disk, mut store) = open_frail(with_files_of(&disk.machine().image, states));
    let archiver = serve(&FrailArchive::new(1), &mut store, 1 << 30);
    archiver.set_short_of_room(true);
    settle(&archiver);
    assert_eq!(slot_files(&disk).len(), 301);
    assert!(archiver.measure().unwrap().1.free_bytes > 0);

    blocks[..300].iter().rev().for_each(|block| apply(&mut store, &block.writes()));
    apply(&mut store, &[root(&blocks[303..])]);
    assert_eq!(archiver.measure().unwrap().1.free_bytes, 0, "now they can move");
    settle(&archiver);
    assert_eq!(slot_files(&disk), [303]);
    assert_readable(&store, &blocks);
}

#[test]
fn an_unused_record_that_was_cut_short_gets_its_room_back_before_the_disk_fills() {
    let (disk, mut store) = open_frail(Image::default());
    store_rooted(&mut store, &chain(0..9, None, 5000));
    let mut image = disk.machine().image.clone();
    image.edit(Path::new(RECORD), Vec::clear);
    let (disk, mut store) = open_frail(image);
    disk.machine().is_full = true;
    settle(&serve(&FrailArchive::new(1), &mut store, 0));
    let (_, store) = open_frail(disk.machine().image.after_power_cut(0));
    assert_eq!(store.reader().archived_before(), Slot(8));
}

#[test]
fn an_unused_record_that_is_cut_short_does_not_keep_a_disk_full_that_has_filled_already() {
    for pages in [0, 1] {
        let (disk, mut store) = open_frail(Image::default());
        store_rooted(&mut store, &chain(0..9, None, 5000));
        let mut image = disk.machine().image.clone();
        image.edit(Path::new(RECORD), |bytes| bytes.truncate(pages * 4096));
        let disk = FrailDisk::new(image);
        disk.machine().is_full = true;
        let (mut store, _) =
            Store::open_on(Arc::new(disk.clone()), Path::new("/data"), CLUSTER).unwrap();
        let archiver = serve(&FrailArchive::new(1), &mut store, 0);
        // This disk stays full, so the record cannot be made afterwards either.
        while let Ok(true) = archiver.step() {}
        assert_eq!(slot_files(&disk), [8]);
    }
}

/// A full disk with 70 rooted blocks. It lacks the chain's index, and the files of slots 20 to 59.
fn torn_backup() -> (Vec<Block>, FrailDisk, Store) {
    let (disk, mut store) = open_frail(Image::default());
    let blocks = chain(0..70, None, 5000);
    store_rooted(&mut store, &blocks);
    let mut image = disk.machine().image.clone();
    image.edit(Path::new("/data/chain"), |bytes| bytes.fill(0));
    (20..60).for_each(|slot| image.lose(Path::new(&format!("/data/blocks/{slot}"))));
    let (disk, store) = open_frail(image);
    fill(&disk);
    (blocks, disk, store)
}

// Bug 242.
#[test]
fn a_full_disk_is_freed_while_the_index_waits_for_more_blocks_than_it_has_room_for() {
    let (blocks, disk, mut store) = torn_backup();
    let (archiver, mut fetched) = (serve(&FrailArchive::new(1), &mut store, 0), 0);
    for _ in 0..200 {
        let _ = archiver.step();
        let _ = archiver.measure();
        for block in store.reader().take_damaged() {
            let writes = blocks[block.slot.0 as usize].writes();
            fetched += usize::from(store.apply(&writes).iter().all(Result::is_ok));
        }
    }
    assert_eq!(slot_files(&disk), [69], "the disk stays full");
    assert_eq!(fetched, 40, "no block that has moved is fetched again");
    assert_eq!(
        archiver.local_bytes().unwrap() as usize,
        disk.machine().image.read(Path::new("/data/blocks/69")).len()
    );
    assert_readable(&store, &blocks);
}

// Bug 242.
#[test]
fn no_block_moves_ahead_of_a_damaged_index_before_its_archive_is_on_record() {
    let ((blocks, disk, mut store), archive) = (torn_backup(), FrailArchive::new(1));
    let (archiver, files) = (serve(&archive, &mut store, 0), slot_files(&disk));
    disk.machine().history = Some(Vec::new());
    while let Ok(true) = archiver.step() {}
    assert_eq!(slot_files(&disk).len(), 21, "the disk stays full");

    let images = disk.machine().history.take().unwrap();
    for image in images.iter().flat_map(|it| (0..4).map(|seed| it.after_power_cut(seed))) {
        let (disk, mut store) = open_frail(image);
        if slot_files(&disk) != files {
            for other in [FrailArchive::new(1), FrailArchive::new(2)] {
                let checked = store.reader().check_archive(Arc::new(other));
                assert!(matches!(checked, Err(Error::WrongArchive(_))));
            }
            assert!(store.reader().needs_archive_before().is_some());
        }
        serve(&archive, &mut store, 0);
        assert_readable(&store, &blocks[60..]);
    }
}

/// A store with the first 100 of 200 blocks rooted. Its index waits for slot 1, and slots 2 to 98 have moved ahead.
fn moved_ahead() -> (Vec<Block>, FrailDisk, Store, Archiver, FrailArchive) {
    let ((disk, mut store), archive) = (open_frail(Image::default()), FrailArchive::new(1));
    let blocks = chain(0..200, None, 5000);
    store_rooted(&mut store, &blocks[..100]);
    let mut image = disk.machine().image.clone();
    image.edit(Path::new("/data/chain"), |bytes| bytes.fill(0));
    image.lose(Path::new("/data/blocks/1"));
    let (disk, mut store) = open_frail(image);
    let archiver = serve(&archive, &mut store, 0);
    while let Ok(true) = archiver.step() {}
    assert_eq!(slot_files(&disk), [0, 99]);
    (blocks, disk, store, archiver, archive)
}

// Bug 266.
#[test]
fn files_go_while_the_blocks_that_moved_ahead_are_verified_again_and_that_comes_to_an_end() {
    let (blocks, disk, mut store, archiver, _) = moved_ahead();
    apply(&mut store, &blocks[1].writes());
    assert!(archiver.step().unwrap());
    // The chain grows as fast as blocks can move.
    for (step, new) in blocks[100..].chunks(4).enumerate() {
        store_rooted(&mut store, new);
        assert!(archiver.step().unwrap());
        assert!(step > 5 || slot_files(&disk).len() == 1, "the disk fills");
    }
    assert!(store.reader().archived_before() > Slot(190), "the record never catches up");
    assert_readable(&store, &blocks);
}

// Bug 266.
#[test]
fn after_a_restart_the_blocks_that_the_scrub_finds_without_a_file_wait_for_room() {
    let (blocks, disk, mut store, _, archive) = moved_ahead();
    apply(&mut store, &blocks[1].writes());
    assert_readable(&store, &blocks[..100]);
    let (_, mut store) = open_frail(disk.machine().image.clone());
    serve(&archive, &mut store, 0);
    let mut scrubber = Scrubber::new(store.reader());
    (0..200).for_each(|_| _ = scrubber.step());
    let waiting = blocks[2..99].iter().map(|block| (block.info.block, true));
    assert_eq!(store.reader().take_damage(), Vec::from_iter(waiting));
}

// Bug 266.
#[test]
fn a_block_that_the_index_needs_does_not_wait_for_room_although_the_scrub_finds_it_too() {
    let (blocks, disk, _, _, archive) = moved_ahead();
    let (_, mut store) = open_frail(disk.machine().image.clone());
    let archiver = serve(&archive, &mut store, 0);
    assert!(archiver.step().is_err());
    let mut scrubber = Scrubber::new(store.reader());
    (0..200).for_each(|_| _ = scrubber.step());
    assert!(store.reader().take_damage().contains(&(blocks[1].info.block, false)));
}

// Bug 266.
#[test]
#[should_panic(expected = "is fetched whatever the limit")]
fn after_a_restart_a_search_of_a_damaged_index_fetches_no_block_that_has_moved_ahead() {
    let (blocks, disk, _, _, archive) = moved_ahead();
    let (_, mut store) = open_frail(disk.machine().image.clone());
    serve(&archive, &mut store, 0);
    assert!(store.reader().prompt().rooted(Slot(0)).is_err());
    for (block, may_wait) in store.reader().take_damage() {
        assert!(may_wait || block == blocks[1].info.block, "{block} is fetched whatever the limit");
    }
}

// Bug 266.
#[test]
#[should_panic(expected = "room is freed more slowly")]
fn room_is_freed_at_the_usual_pace_while_the_blocks_that_moved_ahead_are_verified_again() {
    let (blocks, _, mut store, archiver, archive) = moved_ahead();
    apply(&mut store, &blocks[1].writes());
    assert!(archiver.step().unwrap());
    let mut calls_to_move = |new| {
        store_rooted(&mut store, new);
        let gets = archive.shelf().gets;
        while is_local(&store.reader(), &new[0]) {
            archiver.step().unwrap();
        }
        archive.shelf().gets - gets
    };
    let meanwhile = calls_to_move(&blocks[100..104]);
    settle(&archiver);
    assert!(meanwhile <= calls_to_move(&blocks[104..108]), "room is freed more slowly");
}

// Bug 275.
#[test]
fn the_newest_blocks_that_have_moved_ahead_are_found_after_both_states_are_lost() {
    let (blocks, disk, mut store, _, archive) = moved_ahead();
    apply(&mut store, &blocks[1].writes());
    assert_readable(&store, &blocks[..100]);
    let mut image = disk.machine().image.clone();
    ["/data/state-a", "/data/state-b"].iter().for_each(|path| image.lose(Path::new(path)));
    let (_, mut store) = open_frail(image);
    serve(&archive, &mut store, 0);
    let rooted = store.apply(&[crate::blocks::root(&blocks[96..100])]);
    assert!(rooted[0].is_ok(), "only the state named them");
}
