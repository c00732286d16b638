//! Bulk writes follow the archive's pace, and live ones never wait for it.

use kestrel_protocol::Write;
use kestrel_shred::Set;
use kestrel_store::{DiskSpace, Error};
use kestrel_testkit::{ArchiveFault, FrailArchive};

use super::{LIMIT, Rig, history};
use crate::blocks::{Block, SET, apply, chain, root};
use crate::folders::{Decay, Frail};

fn takes(rig: &mut Rig, set: &Set) -> bool {
    match rig.frail.store.apply(&[Write::BulkSet(set.clone())]).remove(0) {
        Err(Error::NoRoom { .. }) => false,
        taken => taken.map(|()| true).unwrap(),
    }
}

/// Stores a block, and runs the archiver only when a set is refused. Returns the most that the folder held.
fn fetch(rig: &mut Rig, block: &Block) -> u64 {
    let mut peak = rig.local_bytes();
    for set in &block.sets {
        while !takes(rig, set) {
            assert!(rig.archiver.step().unwrap(), "the set waits, and nothing moves");
        }
        peak = peak.max(rig.local_bytes());
    }
    apply(&mut rig.frail.store, &[block.claim()]);
    peak.max(rig.local_bytes())
}

// Bugs 267 and 321.
#[test]
fn catching_up_stays_within_the_limit_in_whichever_order_the_blocks_come() {
    let blocks = history();
    for stride in [1, 39, 7] {
        let mut rig = Rig::holding(&[]);
        rig.archiver.set_headroom(12 * SET as u64);
        let peak = (0..40).map(|it| fetch(&mut rig, &blocks[it * stride % 40])).max();
        assert!(peak <= Some(LIMIT), "{peak:?}");
        let mut rig = rig.restart();
        apply(&mut rig.frail.store, &[root(&blocks)]);
        rig.assert_reads(&blocks);
    }
}

#[test]
fn blocks_that_are_larger_than_the_limit_are_fetched_too() {
    for limit in [0, 100_000] {
        let mut rig = Rig::on(Frail::new(), &FrailArchive::new(1), limit);
        rig.archiver.set_headroom(80 * SET as u64);
        let blocks = chain(0..3, None, 20 * SET);
        assert!(blocks.iter().all(|block| fetch(&mut rig, block) < 5 * SET as u64));
        rig.restart().assert_reads(&blocks);
    }
}

#[test]
fn bulk_writes_get_half_of_what_moves_while_live_ones_keep_the_folder_over_its_limit() {
    let (mut rig, old) = (Rig::holding(&history()), Block::new(99, None, 40 * SET));
    assert!(!takes(&mut rig, &old.sets[0]));
    let before = rig.local_bytes();
    rig.archiver.step().unwrap();
    let half = (before - rig.local_bytes()).min(LIMIT / 2) as usize / 2 / SET;
    rig.root(&chain(40..60, history().last(), 3 * SET));
    let taken = old.sets.iter().take_while(|set| takes(&mut rig, set)).count();
    assert!(half > 2 && taken.abs_diff(half) <= 2, "{taken} for {half}");
}

// Bug 2121.
#[test]
fn damaged_blocks_are_mended_although_the_files_that_stay_for_them_take_all_the_room() {
    const SMALL_LIMIT: u64 = 200_000;
    for space in [DiskSpace::Ample, DiskSpace::Low] {
        let blocks = chain(0..20, None, SET + 5);
        let mut rig = Rig::on(Frail::new(), &FrailArchive::new(1), SMALL_LIMIT);
        rig.root(&blocks);
        let files = Vec::from_iter(blocks[..4].iter().map(|block| {
            let (file, range) = rig.reader.locate(block.info.block).unwrap().remove(0);
            Decay::Flipped.strike(&mut rig.frail.disk.machine().image, &file, range.start as usize);
            file
        }));
        let staying = |rig: &Rig| {
            files.iter().filter(|it| rig.frail.image().files().contains_key(*it)).count()
        };
        rig.archiver.set_disk_space(1 << 30, space);
        rig.settle();
        let before = rig.local_bytes();
        assert_eq!((staying(&rig), rig.reader.take_damaged().len()), (4, 4));
        assert!(before > SMALL_LIMIT * 2 / 3, "{before} bytes leave room for bulk sets");

        let peak = blocks[..4].iter().map(|block| fetch(&mut rig, block)).max();
        assert!(peak < Some(before + 4 * SET as u64), "{peak:?} after {before}");
        rig.wait(2);
        rig.settle();
        assert!(staying(&rig) == 0 && rig.local_bytes() <= SMALL_LIMIT);
        rig.restart().assert_reads(&blocks);
    }
}

// Bug 310.
#[test]
fn bulk_writes_pass_the_limit_once_the_archive_fails_or_hangs_unless_the_disk_itself_is_low() {
    for (is_failing, seconds) in [(true, 2), (false, 30)] {
        let (mut rig, old) = (Rig::having_moved(&history()[..20]), Block::new(99, None, 10 * SET));
        let old_history = history().remove(0);
        rig.root(&history()[20..]);
        assert!(rig.local_bytes() > LIMIT);
        rig.archive.shelf().fault = Some(ArchiveFault::Down);
        assert!(!is_failing || rig.archiver.step().is_err());
        for wait in [seconds - 1, 1] {
            assert!(!takes(&mut rig, &old.sets[0]));
            rig.wait(wait);
        }
        assert!(!takes(&mut rig, &old_history.sets[0]), "history has passed the limit");
        assert!(old.sets.iter().all(|set| takes(&mut rig, set)));
        rig.archiver.set_disk_space(1 << 30, DiskSpace::Low);
        assert!(!takes(&mut rig, &old.sets[0]));
    }
}

#[test]
fn a_restarted_store_takes_no_bulk_write_before_it_has_measured_its_segments() {
    let mut rig = Rig::holding(&history()).restart();
    assert!(!takes(&mut rig, &Block::new(99, None, SET).sets[0]));
}
