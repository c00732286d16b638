//! Freeing a disk that has filled, with the space that the store sets aside.

use std::path::Path;
use std::sync::Arc;

use kestrel_protocol::{StoreReader, Write};
use kestrel_shred::{CodedSet, Slot};
use kestrel_store::Store;
use kestrel_testkit::{FrailArchive, FrailDisk};

use crate::archive::{serve, settle};
use crate::blocks::*;
use crate::mishaps::apply_while_away;

const LARGEST: usize = 3 * SET;

fn open_with_reserve(disk: &FrailDisk) -> Store {
    let (mut store, _) =
        Store::open_on(Arc::new(disk.clone()), Path::new("/data"), CLUSTER).unwrap();
    store.keep_reserve(LARGEST);
    store
}

fn used_bytes(disk: &FrailDisk) -> usize {
    disk.machine().image.bytes_under(Path::new("/"))
}

/// A store that holds these blocks, on a disk without a free byte.
fn filled_with(blocks: &[Block]) -> (FrailDisk, Store) {
    let disk = FrailDisk::default();
    let mut store = open_with_reserve(&disk);
    blocks.iter().for_each(|block| apply(&mut store, &block.writes()));
    let used = used_bytes(&disk);
    disk.machine().capacity = Some(used);
    (disk, store)
}

fn is_refused(store: &mut Store, block: &Block) -> bool {
    store.apply(&block.writes()).last().unwrap().is_err()
}

#[test]
fn a_full_disk_takes_a_rival_out_of_a_file() {
    let blocks = chain(0..6, None, LARGEST);
    let rival = Block::of(0, None, vec![1; LARGEST]);
    let (disk, mut store) = filled_with(&[&blocks[..], std::slice::from_ref(&rival)].concat());
    apply(&mut store, &[root(&blocks[..1]), prune([&rival])]);
    apply(&mut store, &Block::new(6, blocks.last(), 1000).writes());
    assert!(used_bytes(&disk) < disk.machine().capacity.unwrap());
}

#[test]
fn a_trial_fails_on_a_full_disk_that_still_saves_its_state_and_leaves_nothing_behind() {
    let disk = FrailDisk::default();
    let mut store = open_with_reserve(&disk);
    apply(&mut store, &[Write::Lead(Slot(1))]);
    let used = used_bytes(&disk);
    disk.machine().capacity = Some(used + SET / 2);
    apply(&mut store, &[Write::Lead(Slot(2))]);
    assert!(store.apply(&[Write::Trial(SET)])[0].is_err());
    assert!(used_bytes(&disk) < used + SET / 4);

    disk.machine().capacity = Some(used + 2 * SET);
    apply(&mut store, &[Write::Trial(SET)]);
    assert!(used_bytes(&disk) < used + SET / 4);
}

#[test]
fn a_full_disk_takes_the_new_pages_of_the_chain() {
    let blocks = chain(0..200, None, 100);
    let (_, mut store) = filled_with(&blocks);
    apply(&mut store, &[root(&blocks)]);
}

#[test]
fn only_the_next_finalized_block_takes_the_reserve_even_after_a_restart() {
    let losers = chain(1..7, None, LARGEST);
    let (disk, mut store) = filled_with(&losers);
    let next = Block::new(7, None, LARGEST);
    let (rival, later) = (Block::of(7, None, vec![1; SET]), Block::new(8, Some(&next), 1000));
    assert!(is_refused(&mut store, &next));

    let favour = Write::UseReserve(next.sets.iter().map(|set| set.header().id()).collect());
    apply(&mut store, &[favour.clone(), next.set_writes().remove(0)]);
    assert!(is_refused(&mut store, &rival) && is_refused(&mut store, &later));
    drop(store);
    let mut store = open_with_reserve(&disk);
    apply(&mut store, &[vec![favour], next.writes()].concat());
    drop(store);
    let mut store = open_with_reserve(&disk);
    assert!(is_refused(&mut store, &later));
    assert!(store.apply(&[Write::Proof(proof(7))])[0].is_err());

    apply(&mut store, &[root([&next]), prune(&losers)]);
    apply(&mut store, &later.writes());
}

#[test]
fn the_reserve_is_no_larger_than_the_blocks_above_the_root_have_been() {
    let disk = FrailDisk::default();
    let mut store = open_with_reserve(&disk);
    chain(0..50, None, 100).chunks(2).for_each(|blocks| store_rooted(&mut store, blocks));
    assert_eq!(disk.machine().image.files()[Path::new("/data/reserve")], 2 * 4 * 4096);
}

#[test]
fn the_reserve_is_no_larger_than_three_blocks_and_their_padding() {
    let (disk, _) = filled_with(&chain(0..20, None, LARGEST));
    let reserve = disk.machine().image.files()[Path::new("/data/reserve")];
    assert!((3 * LARGEST..4 * LARGEST).contains(&reserve), "{reserve} bytes");
}

/// On a full disk every broadcast ends unfinished, and leaves a witness.
#[test]
fn witnesses_do_not_take_the_space_that_the_reserve_has_lent() {
    let losers = chain(1..3, None, LARGEST);
    let (_, mut store) = filled_with(&losers);
    let next = Block::new(7, None, LARGEST);
    let favour = Write::UseReserve(next.sets.iter().map(|set| set.header().id()).collect());
    apply(&mut store, &[favour, next.set_writes().remove(0)]);
    for slot in 8..200 {
        let set = CodedSet::encode(&Block::new(slot, None, 100).sets[0]).unwrap();
        apply(&mut store, &[Write::Witness(kestrel_shred::Witness::Shred(set.shred(0).into()))]);
    }
    assert!(!is_refused(&mut store, &next));
    apply(&mut store, &[root([&next]), prune(&losers)]);
}

/// Roots `blocks` and prunes `rivals` as the protocol does: after a failure it roots one block, then
/// two, then four. It prunes only when a root has failed or all are done, which is as late as can be.
fn root_and_prune(store: &mut Store, blocks: &[Block], rivals: &[Block]) {
    let (mut rooted, mut pruned, mut longest) = (0, 0, blocks.len());
    for _ in 0..1000 {
        let path = &blocks[rooted..blocks.len().min(rooted + longest)];
        if !path.is_empty() && store.apply(&[root(path)])[0].is_ok() {
            (rooted, longest) = (rooted + path.len(), 2 * longest);
            continue;
        }
        longest = 1;
        if store.apply(&[prune(&rivals[pruned..rooted])])[0].is_ok() {
            pruned = rooted;
        }
        if pruned == rivals.len() {
            return;
        }
    }
    panic!("the disk stays full, with {rooted} blocks rooted and {pruned} rivals pruned");
}

/// Beyond 1,024 rivals, each one's witness takes space too.
#[test]
fn a_long_root_and_the_witnesses_of_its_rivals_leave_room_to_take_those_out_of_their_files() {
    for (slots, largest) in [(500, 1000), (1300, 1000), (1300, 40_000)] {
        let blocks = chain(0..slots, None, 500);
        let parents = [None].into_iter().chain(blocks.iter().map(Some));
        let rivals = Vec::from_iter((0..slots).zip(parents).map(|it| Block::new(it.0, it.1, 400)));
        let disk = FrailDisk::default();
        let (mut store, _) =
            Store::open_on(Arc::new(disk.clone()), Path::new("/data"), CLUSTER).unwrap();
        store.keep_reserve(largest);
        blocks.iter().chain(&rivals).for_each(|block| apply(&mut store, &block.writes()));
        let used = used_bytes(&disk);
        disk.machine().capacity = Some(used);

        root_and_prune(&mut store, &blocks, &rivals);
        apply(&mut store, &Block::new(slots, blocks.last(), 500).writes());
        let mut reader = store.reader();
        assert!((0..slots).all(|slot| !reader.witnesses(Slot(slot)).is_empty()));
    }
}

/// These files have no waste for a root to free, and each rival gives back only what its witness takes.
#[test]
fn the_witnesses_of_a_batch_of_rivals_leave_room_for_the_first_copy() {
    let disk = FrailDisk::default();
    let (mut store, _) =
        Store::open_on(Arc::new(disk.clone()), Path::new("/data"), CLUSTER).unwrap();
    store.keep_reserve(1000);
    let blocks = chain(0..500, None, 500);
    let parents = [None].into_iter().chain(blocks.iter().map(Some));
    let rivals = Vec::from_iter((0..500).zip(parents).map(|it| Block::new(it.0, it.1, 400)));
    for (block, rival) in blocks.iter().zip(&rivals) {
        let discard = Write::Discard(block.info.block.slot);
        apply(&mut store, &[block.writes(), rival.writes(), vec![discard]].concat());
    }
    let used = used_bytes(&disk);
    disk.machine().capacity = Some(used);

    root_and_prune(&mut store, &blocks, &rivals);
    settle(&serve(&FrailArchive::new(1), &mut store, 0));
    apply(&mut store, &Block::new(500, blocks.last(), 500).writes());
}

fn favour(block: &Block) -> Write {
    Write::UseReserve(block.sets.iter().map(|set| set.header().id()).collect())
}

/// The protocol names each block only once.
#[test]
fn a_block_that_is_named_while_the_folder_is_away_may_take_the_reserve_when_it_is_back() {
    let (disk, mut store) = filled_with(&chain(1..7, None, LARGEST));
    let next = Block::new(7, None, LARGEST);
    apply_while_away(&disk, &mut store, &[favour(&next)]);
    assert!(!is_refused(&mut store, &next));
}

#[test]
fn a_rival_whose_copy_does_not_fit_does_not_stop_the_root_that_would_free_the_disk() {
    let large = chain(0..4, None, LARGEST);
    let (lacking, winner) = (&large[..3], &large[3]);
    let rival = Block::new(3, lacking.last(), 9);
    let small = chain(4..100, Some(winner), 9);
    let losers = chain(100..106, small.last(), LARGEST);
    let tip = Block::new(106, small.last(), 9);
    let held = [&[winner.clone(), rival.clone(), tip.clone()], &small[..], &losers[..]].concat();
    for is_restarted in [false, true] {
        let (disk, mut store) = filled_with(&held);
        for block in lacking {
            apply(&mut store, &[vec![favour(block)], block.writes(), vec![root([block])]].concat());
        }
        apply(&mut store, &[root([winner])]);
        if is_restarted {
            drop(store);
            store = open_with_reserve(&disk);
        }
        assert!(store.apply(&[prune([&rival])])[0].is_err(), "the copy fits");
        // A real disk gives a write that does not fit all that is free, so the reserve takes that back.
        let (used, capacity) = (used_bytes(&disk), disk.machine().capacity.unwrap());
        let take_back = |bytes: &mut Vec<u8>| bytes.resize(bytes.len() + capacity - used, 1);
        disk.machine().image.edit(Path::new("/data/reserve"), take_back);

        small.iter().chain([&tip]).for_each(|block| apply(&mut store, &[root([block])]));
        apply(&mut store, &[prune(&losers), prune([&rival])]);
        apply(&mut store, &Block::new(107, Some(&tip), LARGEST).writes());
    }
}

#[test]
fn the_next_finalized_block_is_stored_although_later_ones_have_taken_the_last_inodes() {
    let blocks = chain(0..20, None, 1000);
    let disk = FrailDisk::default();
    let mut store = open_with_reserve(&disk);
    store_rooted(&mut store, &blocks[..1]);
    let files = disk.machine().image.files().len();
    disk.machine().most_files = Some(files + 10);
    assert!(blocks[2..].iter().any(|block| is_refused(&mut store, block)));
    apply(&mut store, &[favour(&blocks[1])]);
    assert!(!is_refused(&mut store, &blocks[1]), "the next finalized block finds no inode");

    // An inode that comes free goes back to the reserve, and not to a later block.
    disk.machine().most_files = Some(files + 11);
    assert!(is_refused(&mut store, &blocks[19]));
}
