//! Finding the archived blocks after both state files have been lost.

use std::path::Path;

use kestrel_protocol::Write;
use kestrel_store::{Flaw, Store};
use kestrel_testkit::{FrailArchive, FrailDisk, Image};

use crate::archive::{assert_readable, is_local, open_frail, serve, settle};
use crate::blocks::{Block, apply, chain, leader, prune, root, store_rooted};
use crate::joining::start;

const ENDS: &str = "/data/archive/chain-ends";
pub const STATES: [&str; 2] = ["/data/state-a", "/data/state-b"];
pub const STATES_AND_ENDS: [&str; 3] = [STATES[0], STATES[1], ENDS];

fn reopen(mut image: Image, lost: &[&str], archive: &FrailArchive) -> Store {
    lost.iter().for_each(|path| image.lose(Path::new(path)));
    let (_, mut store) = open_frail(image);
    serve(archive, &mut store, u64::MAX);
    store
}

fn image_of(disk: &FrailDisk) -> Image {
    disk.machine().image.clone()
}

fn fill_in(store: &mut Store, blocks: &[Block]) {
    for block in blocks.iter().rev() {
        apply(store, &[block.writes(), vec![Write::Extend(block.info.block)]].concat());
    }
}

/// A store that joined at block 40 of 80, has filled in to block 2, and has archived all but its root.
fn archived_joiner() -> (Vec<Block>, FrailDisk, Store, FrailArchive) {
    let ((disk, mut store), archive) = (open_frail(Image::default()), FrailArchive::new(1));
    let (blocks, archiver) = (chain(0..80, None, 10), serve(&archive, &mut store, 0));
    apply(&mut store, &start(&blocks[40]));
    store_rooted(&mut store, &blocks[41..]);
    settle(&archiver);
    fill_in(&mut store, &blocks[2..40]);
    settle(&archiver);
    (blocks, disk, store, archive)
}

// Bugs 246, 262 and 275.
#[test]
fn archived_blocks_are_found_without_the_states_whatever_the_index_has_lost() {
    let (blocks, disk, _, archive) = archived_joiner();
    let (chain, earlier) = ("/data/chain", "/data/earlier-chain");
    for index in [&[][..], &[chain], &[earlier], &[chain, earlier]] {
        let store = reopen(image_of(&disk), &[&STATES[..], index].concat(), &archive);
        assert_eq!(store.reader().start(), Some(blocks[2].info));
        assert_readable(&store, &blocks[2..]);
    }
}

#[test]
fn archived_blocks_are_found_whichever_one_state_is_lost() {
    let ((disk, mut store), archive) = (open_frail(Image::default()), FrailArchive::new(1));
    let (blocks, archiver) = (chain(0..90, None, 10), serve(&archive, &mut store, 0));
    store_rooted(&mut store, &blocks[..10]);
    blocks[10..].iter().for_each(|block| apply(&mut store, &block.writes()));
    apply(&mut store, &[root(&blocks[10..])]);
    settle(&archiver);
    let (joiners_blocks, joiners_disk, _, joiners_archive) = archived_joiner();
    for lost in STATES {
        assert_readable(&reopen(image_of(&disk), &[lost], &archive), &blocks);
        let joiner = reopen(image_of(&joiners_disk), &[lost], &joiners_archive);
        assert_readable(&joiner, &joiners_blocks[2..]);
    }
}

#[test]
fn a_check_finds_damage_to_either_copy_of_the_ends() {
    let (_, disk, store, _) = archived_joiner();
    let flaws = || store.reader().verify(&|_| Some(leader().public())).flaws;
    let spoil = |copy: usize| {
        disk.machine().image.edit(Path::new(ENDS), |bytes| {
            let at = copy * bytes.len() / 2 + 100;
            bytes[at] ^= 1;
        })
    };
    assert!(flaws().is_empty());
    spoil(1);
    assert!(matches!(&flaws()[..], [Flaw::OneCopy(path)] if path == Path::new(ENDS)));
    spoil(0);
    assert!(matches!(&flaws()[..], [Flaw::File(path)] if path == Path::new(ENDS)));
}

// Bug 302.
#[test]
#[should_panic(expected = "the copy of the ends has taken the last room")]
fn an_upgrade_leaves_the_last_room_on_a_disk_to_the_next_final_block() {
    let takes_next_block = |is_upgrade: bool| {
        let ((disk, mut store), archive) = (open_frail(Image::default()), FrailArchive::new(1));
        let blocks = chain(0..3, None, 2000);
        store_rooted(&mut store, &blocks[..2]);
        settle(&serve(&archive, &mut store, 0));
        if is_upgrade {
            disk.machine().image.lose(Path::new(ENDS));
        }
        let (disk, mut store) = open_frail(image_of(&disk));
        let used = disk.machine().image.bytes_under(Path::new("/"));
        disk.machine().capacity = Some(used + (20 << 10));
        settle(&serve(&archive, &mut store, 0));
        store.apply(&blocks[2].writes()).iter().all(Result::is_ok)
    };
    assert!(takes_next_block(false));
    assert!(takes_next_block(true), "the copy of the ends has taken the last room");
}

#[test]
fn a_chain_that_has_grown_since_its_ends_were_copied_is_found_whole() {
    let ((disk, mut store), archive) = (open_frail(Image::default()), FrailArchive::new(1));
    let blocks = chain(0..130, None, 10);
    apply(&mut store, &start(&blocks[50]));
    store_rooted(&mut store, &blocks[51..55]);
    fill_in(&mut store, &blocks[45..50]);
    settle(&serve(&archive, &mut store, 0));
    fill_in(&mut store, &blocks[..45]);
    store_rooted(&mut store, &blocks[55..]);
    let mut store = reopen(image_of(&disk), &STATES, &archive);
    apply(&mut store, &[root(&blocks[114..])]);
    assert_readable(&store, &blocks);
}

#[test]
fn a_power_cut_during_a_move_loses_no_block_although_both_states_are_lost_too() {
    let ((disk, mut store), archive) = (open_frail(Image::default()), FrailArchive::new(1));
    let (blocks, archiver) = (chain(0..12, None, 10), serve(&archive, &mut store, 0));
    apply(&mut store, &start(&blocks[3]));
    store_rooted(&mut store, &blocks[4..8]);
    settle(&archiver);
    fill_in(&mut store, &blocks[..3]);
    store_rooted(&mut store, &blocks[8..]);
    disk.machine().history = Some(Vec::new());
    settle(&archiver);
    let images = disk.machine().history.take().unwrap();
    for image in images.iter().flat_map(|it| (0..4).map(|seed| it.after_power_cut(seed))) {
        let mut store = reopen(image, &STATES, &archive);
        apply(&mut store, &[root(&blocks[8..])]);
        assert_readable(&store, &blocks);
    }
}

#[test]
fn the_chains_ends_are_copied_on_a_full_disk_and_a_lost_copy_is_made_once_there_is_room() {
    for is_lost in [false, true] {
        let ((disk, mut store), archive) = (open_frail(Image::default()), FrailArchive::new(1));
        let (blocks, archiver) = (chain(0..32, None, 10), serve(&archive, &mut store, 0));
        store_rooted(&mut store, &blocks);
        if is_lost {
            disk.machine().image.lose(Path::new(ENDS));
        }
        disk.machine().is_full = true;
        settle(&archiver);
        assert!(!is_local(&store.reader(), &blocks[30]), "the disk stays full");
        disk.machine().is_full = !is_lost;
        settle(&archiver);
        assert_readable(&reopen(image_of(&disk), &STATES, &archive), &blocks);
    }
}

#[test]
fn a_start_copies_the_ends_of_a_chain_that_an_earlier_build_has_archived() {
    let (blocks, disk, _, archive) = archived_joiner();
    disk.machine().image.lose(Path::new(ENDS));
    let (disk, mut store) = open_frail(image_of(&disk));
    serve(&archive, &mut store, 0);
    assert_readable(&reopen(image_of(&disk), &STATES, &archive), &blocks[2..]);
}

#[test]
fn a_fork_that_the_copied_root_has_passed_is_still_found_and_can_be_pruned() {
    let ((disk, mut store), archive) = (open_frail(Image::default()), FrailArchive::new(1));
    let (blocks, loser) = (chain((0..10).step_by(2), None, 10), chain(3..4, None, 10));
    apply(&mut store, &loser[0].writes());
    store_rooted(&mut store, &blocks);
    settle(&serve(&archive, &mut store, 0));
    let mut store = reopen(image_of(&disk), &STATES, &archive);
    assert_eq!(store.reader().forks(), [loser[0].info]);
    apply(&mut store, &[prune(&loser)]);
    assert_readable(&store, &blocks);
}

// Bug 246.
#[test]
#[should_panic(expected = "nothing on the disk names the oldest")]
fn archived_filled_in_blocks_are_found_although_the_copy_of_the_ends_is_lost_too() {
    let (blocks, disk, _, archive) = archived_joiner();
    let start = reopen(image_of(&disk), &STATES_AND_ENDS, &archive).reader().start();
    assert_eq!(start, Some(blocks[2].info), "nothing on the disk names the oldest");
}

// Bug 275.
#[test]
#[should_panic(expected = "nothing on the disk names the newest")]
fn the_newest_archived_blocks_are_found_although_the_copy_of_the_ends_is_lost_too() {
    let (blocks, disk, _, archive) = archived_joiner();
    let mut store = reopen(image_of(&disk), &STATES_AND_ENDS, &archive);
    assert!(store.apply(&[root(&blocks[72..])])[0].is_ok(), "nothing on the disk names the newest");
}
