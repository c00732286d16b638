//! No note of a leader is lost to later ones, to a power cut or to a full disk.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use kestrel_protocol::{StoreReader, Write};
use kestrel_shred::{PublicKey, Slot};
use kestrel_store::Store;
use kestrel_testkit::{FrailDisk, Image};

use crate::blocks::*;
use crate::mishaps::apply_while_away;

fn open_on(disk: &FrailDisk) -> Store {
    Store::open_on(Arc::new(disk.clone()), Path::new("/data"), CLUSTER).unwrap().0
}

/// Key 0 stands for no note.
fn note_by(key: u8) -> Option<PublicKey> {
    (key > 0).then_some(PublicKey([key; 32]))
}

fn notes(slots: impl IntoIterator<Item = u64>, key: u8) -> Vec<Write> {
    slots.into_iter().map(|slot| Write::NoteLeader(Slot(slot), PublicKey([key; 32]))).collect()
}

/// Whether each of these slots has the note of one of `keys`, after a power cut.
fn has_notes(image: &Image, seed: u64, mut slots: impl Iterator<Item = u64>, keys: &[u8]) -> bool {
    let mut reader = open_on(&FrailDisk::new(image.after_power_cut(seed))).reader();
    slots.all(|slot| keys.iter().any(|&key| reader.noted_leader(Slot(slot)) == note_by(key)))
}

fn image(disk: &FrailDisk) -> Image {
    disk.machine().image.clone()
}

const FIRST: Range<u64> = 0x1_2310..0x1_2400;

/// A store whose next note makes those of [`FIRST`] move to their bucket.
fn crowded() -> (FrailDisk, Store) {
    let disk = FrailDisk::default();
    let mut store = open_on(&disk);
    apply(&mut store, &notes((FIRST.start..).take(600), 1));
    (disk, store)
}

#[test]
fn a_power_cut_at_any_step_of_moving_notes_loses_none_and_brings_no_old_one_back() {
    let (disk, mut store) = crowded();
    for (old, new) in [(1, 2), (2, 4), (4, 3)] {
        for (writes, keys) in [(notes(FIRST, new), [old, new]), (notes([1 << 40], 1), [new; 2])] {
            disk.machine().history = Some(Vec::new());
            apply(&mut store, &writes);
            let history = disk.machine().history.take().unwrap();
            for (image, step) in history.iter().zip(0u64..) {
                let is_kept = |it: u64| has_notes(image, 5 * step + it, FIRST.step_by(7), &keys);
                assert!(is_kept(0) && (1..5).all(is_kept));
            }
            assert!(has_notes(&image(&disk), 0, FIRST, &[new]));
        }
    }
    assert_eq!(image(&disk).bytes_under(Path::new("/data/leaders")), 4 * 4 * 4096);
}

#[test]
fn no_failure_while_notes_move_loses_one_and_the_next_root_makes_up_for_it() {
    for (first, count) in (0..20).flat_map(|first| [(first, 1), (first, 25)]) {
        let (disk, mut store) = crowded();
        let first = disk.machine().steps + first;
        disk.machine().failing = first..first + count;
        store.apply(&notes([1 << 40], 1));
        assert!(has_notes(&image(&disk), first as u64, FIRST.step_by(7), &[1]));
        disk.machine().failing = 0..0;
        store_rooted(&mut store, &chain(0..1, None, 10));
        assert!(has_notes(&image(&disk), 0, FIRST.step_by(7).chain([1 << 40]), &[1]));
    }
}

// Bug 128.
#[test]
fn a_full_disk_takes_thousands_of_notes_and_later_ones_wait_for_room() {
    let (disk, mut store) = crowded();
    disk.machine().is_full = true;
    (0..34).for_each(|it| apply(&mut store, &notes(100 * it + 1..100 * it + 101, 1)));
    assert!(has_notes(&image(&disk), 0, 1..3401, &[1]));
    assert!(store.apply(&notes(3401..5000, 1))[0].is_err());
    assert_eq!(store.reader().noted_leader(Slot(4999)), note_by(1));
    disk.machine().is_full = false;
    store_rooted(&mut store, &chain(0..1, None, 10));
    assert!(has_notes(&image(&disk), 0, 1..5000, &[1]));
}

#[test]
fn notes_and_roots_go_on_although_the_directory_of_the_older_notes_takes_no_file() {
    let folder = tempfile::tempdir().unwrap();
    let (mut store, _) = open(folder.path());
    std::fs::write(folder.path().join("leaders"), []).unwrap();
    (0..10).for_each(|it| apply(&mut store, &notes(500 * it + 1..500 * it + 501, 1)));
    store_rooted(&mut store, &chain(0..1, None, 10));
    drop(store);
    let mut reader = open(folder.path()).0.reader();
    assert!((1..5001).all(|slot| reader.noted_leader(Slot(slot)) == note_by(1)));
}

#[test]
fn the_note_of_a_slot_that_is_rooted_costs_one_sync_and_no_space() {
    let disk = FrailDisk::default();
    let mut store = open_on(&disk);
    apply(&mut store, &notes([1 << 40], 1));
    for blocks in chain(0..600, None, 10).chunks(20) {
        disk.machine().syncs = 0;
        apply(&mut store, &notes(blocks.iter().map(|it| it.info.block.slot.0), 1));
        assert_eq!(disk.machine().syncs, 1);
        store_rooted(&mut store, blocks);
    }
    assert_eq!(image(&disk).bytes_under(Path::new("/data/leaders")), 0);
}

#[test]
fn a_note_that_is_made_changed_or_taken_back_while_the_folder_is_away_is_saved_with_the_next_root()
{
    let disk = FrailDisk::default();
    let mut store = open_on(&disk);
    apply(&mut store, &notes([2, 3], 1));
    let later = [(1, 1), (2, 2), (3, 4)];
    apply_while_away(&disk, &mut store, &later.map(|(slot, key)| notes([slot], key)).concat());
    assert!(
        later.iter().all(|&(slot, key)| store.reader().noted_leader(Slot(slot)) == note_by(key))
    );
    store_rooted(&mut store, &chain(4..5, None, 10));
    assert!(later.iter().all(|&(slot, key)| has_notes(&image(&disk), 0, slot..=slot, &[key])));
}

// Bug 195.
#[test]
fn a_page_that_can_be_read_again_has_kept_its_notes_and_brings_back_none_that_was_replaced() {
    for has_moved in [false, true] {
        let disk = FrailDisk::default();
        apply(&mut open_on(&disk), &notes([1, 2], 1));
        disk.machine().image.spoil(Path::new("/data/latest-leaders"), 0);
        let mut store = open_on(&disk);
        apply(&mut store, &notes([2], 2));
        if has_moved {
            apply(&mut store, &notes(1000..1600, 1));
            apply(&mut store, &notes([2000], 1));
            assert!(image(&disk).bytes_under(Path::new("/data/leaders")) > 0);
        }
        drop(store);
        assert_eq!(disk.machine().image.heal(), 1);
        for _ in 0..2 {
            assert!(has_notes(&image(&disk), 0, 1..2, &[1]));
            assert!(has_notes(&image(&disk), 0, 2..3, &[if has_moved { 0 } else { 2 }]));
            apply(&mut open_on(&disk), &notes([3], 1));
        }
        apply(&mut open_on(&disk), &notes([2], 3));
        assert!(has_notes(&image(&disk), 0, 2..3, &[3]));
    }
}
