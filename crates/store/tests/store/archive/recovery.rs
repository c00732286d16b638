//! A recovery finds every archived segment, whatever else the folder has lost.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use kestrel_protocol::{Dropped, StoreReader, Write};
use kestrel_shred::{BlockRef, Lane, Slot};
use kestrel_store::{Error, Recovery};
use kestrel_testkit::{FrailArchive, FrailDisk, Image, flipped};

use super::{LIMIT, Rig, history};
use crate::blocks::{Block, SET, apply, chain, epoch, note, prune, witness};
use crate::folders::{DATA, Frail};

/// The folder after it has lost every file but its identity and perhaps its segments, and has been recovered.
fn recover(rig: &Rig, archive: &FrailArchive, keeps_segments: bool) -> Result<Image, Error> {
    recover_with(rig, archive, |file| keeps_segments && file.starts_with("/data/segments"))
}

fn recover_with(
    rig: &Rig,
    archive: &FrailArchive,
    keeps: impl Fn(&Path) -> bool,
) -> Result<Image, Error> {
    let mut image = rig.frail.image();
    for file in image.files().into_keys() {
        if !(file.ends_with("identity") || keeps(&file)) {
            image.lose(&file);
        }
    }
    let disk = FrailDisk::new(image);
    let mut recovery = Recovery::open(Arc::new(disk.clone()), DATA.as_ref())?;
    recovery
        .set_archive(Arc::new(archive.clone()))
        .inspect_err(|_| assert_eq!(disk.machine().steps, 0))?;
    recovery.run(|_, _| ())?;
    Ok(disk.machine().image.after_power_cut(0))
}

pub fn recovered(rig: &Rig) -> Rig {
    rig.restart_on(recover(rig, &rig.archive, true).unwrap())
}

/// What is in the name of every object with the number of the segment in which a block ends.
fn number_of(rig: &Rig, block: &Block) -> String {
    let file = rig.reader.with_archive().locate(block.info.block).unwrap().pop().unwrap().0;
    format!("/{}-", file.file_name().unwrap().display())
}

fn lose_object_of(rig: &Rig, block: &Block) {
    let number = number_of(rig, block);
    rig.archive.shelf().objects.retain(|name, _| !name.contains(&number));
}

// Bugs 266 and 275.
#[test]
fn the_archived_blocks_are_found_without_any_index_and_the_limit_goes_on_holding() {
    let blocks = history();
    let mut rig = recovered(&Rig::having_moved(&blocks[..25]));
    assert_eq!(rig.reader.root(), Some(blocks[24].info.block));
    assert!(rig.local_bytes() <= LIMIT);
    rig.root(&blocks[25..]);
    rig.settle();
    assert!(rig.local_bytes() <= LIMIT);
    recovered(&rig).assert_reads(&blocks);
}

// Bugs 246 and 262.
#[test]
fn a_joiner_finds_its_archived_start_and_the_blocks_that_it_had_filled_in() {
    let blocks = history();
    for first in [20, 5, 0] {
        let mut rig = Rig::holding(&[]);
        let start = vec![Write::Start(vec![blocks[20].info.block])];
        apply(&mut rig.frail.store, &[blocks[20].writes(), start].concat());
        blocks[first..20].iter().rev().for_each(|it| apply(&mut rig.frail.store, &it.writes()));
        rig.root(&blocks[21..]);
        rig.settle();
        let rig = recovered(&rig);
        assert_eq!(rig.reader.start(Lane(0)), (first > 0).then_some(blocks[first].info));
        rig.assert_reads(&blocks[first..]);
    }
}

#[test]
fn a_folder_that_has_only_its_identity_gets_back_what_had_moved() {
    let blocks = history();
    let rig = Rig::having_moved(&blocks);
    let moved = rig.reader.archived_before().0 as usize;
    rig.restart_on(recover(&rig, &rig.archive, false).unwrap()).assert_reads(&blocks[..moved]);
}

#[test]
fn each_copy_of_a_folder_finds_its_own_among_the_segments_with_one_number() {
    let past = history();
    let original = Rig::having_moved(&past);
    let copies = [1, 2, 3].map(|len| {
        let (mut rig, own) = (original.restart(), chain(40..60, past.last(), 3 * SET + len));
        rig.root(&own);
        rig.settle();
        (rig, own)
    });
    for (rig, own) in copies {
        recovered(&rig).assert_reads(&[past.clone(), own].concat());
    }
}

/// Copies of one folder that share an archive, each with its whole chain.
fn diverged_copies() -> [(Rig, Vec<Block>); 3] {
    let past = history();
    let original = Rig::having_moved(&past);
    [1, 2, 3].map(|len| {
        let (mut rig, own) = (original.restart(), chain(40..70, past.last(), 3 * SET + len));
        rig.root(&own);
        rig.settle();
        (rig, [past.clone(), own].concat())
    })
}

// Bug 435.
#[test]
fn a_copy_that_has_lost_the_record_of_its_moves_still_finds_its_own_segments() {
    let copies = diverged_copies();
    let end_of = |rig: &Rig, it: &Block| rig.reader.locate(it.info.block).unwrap().pop().unwrap().0;
    for (rig, blocks) in copies {
        let last: PathBuf = end_of(&rig, &blocks[68]);
        let keeps = |file: &Path| file.starts_with("/data/segments") && file <= last.as_path();
        let image = recover_with(&rig, &rig.archive, keeps).unwrap();
        rig.restart_on(image).assert_reads(&blocks[..69]);
    }
}

// Bug 435.
#[test]
fn a_folder_that_has_only_its_identity_gets_the_history_of_one_copy_and_no_mixture() {
    let copies = diverged_copies();
    let any = &copies[0].0;
    let found = any.restart_on(recover(any, &any.archive, false).unwrap());
    let moved = any.reader.archived_before().0 as usize;
    let holds = |blocks: &[Block]| blocks.iter().filter(|it| found.read(it).is_ok()).count();
    let mut held = copies.each_ref().map(|(_, blocks)| holds(&blocks[..moved]));
    held.sort();
    assert!(moved > 60);
    assert_eq!(held, [40, 40, moved]);
}

#[test]
fn an_epoch_whose_segment_has_moved_is_found_by_a_start_without_the_archive_and_by_a_recovery() {
    let mut rig = Rig::holding(&[]);
    apply(&mut rig.frail.store, &[1, 2, 3].map(|slot| Write::Epoch(epoch(slot))));
    apply(&mut rig.frail.store, &[Write::ForgetEpochs(Slot(2))]);
    rig.root(&history());
    rig.settle();
    apply(&mut rig.frail.store, &[Write::ForgetEpochs(Slot(3))]);
    assert!(!rig.frail.image().files().keys().any(|file| file.ends_with("segments/0000000000")));
    assert_eq!(Frail::open(rig.frail.image()).recovered.epochs, [epoch(3)]);
    assert_eq!(recovered(&rig).frail.recovered.epochs, [epoch(3)]);
}

#[test]
fn a_recovery_refuses_another_archive_and_an_emptied_one() {
    let rig = Rig::having_moved(&history());
    for id in [1, 2] {
        assert!(matches!(recover(&rig, &FrailArchive::new(id), true), Err(Error::WrongArchive(_))));
    }
}

// Bug 706.
#[test]
fn the_identity_alone_gives_the_latest_root_and_what_any_copy_has_signed_or_was_told() {
    let past = history();
    let original = Rig::having_moved(&past);
    let [_, later] = [40..100, 200..230].map(|slots| {
        let (mut rig, own) = (original.restart(), chain(slots.clone(), past.last(), 3 * SET));
        let slot = slots.start;
        apply(&mut rig.frail.store, &[Write::Lead(Slot(slot)), Write::Epoch(epoch(slot))]);
        rig.root(&own);
        rig.settle();
        own
    });
    let found = original.restart_on(recover(&original, &original.archive, false).unwrap());
    found.assert_reads(&later[..15]);
    assert_eq!(found.frail.recovered.epochs, [epoch(40), epoch(200)]);
    assert!([40, 200].iter().all(|&it| found.frail.recovered.led.contains(Slot(it))));
}

// Bug 900.
#[test]
fn a_later_copy_of_a_block_that_is_damaged_does_not_replace_a_sound_one() {
    let blocks = history();
    let mut rig = Rig::having_moved(&blocks);
    apply(&mut rig.frail.store, &blocks[0].writes());
    let (file, bytes) = rig.reader.locate(blocks[0].info.block).unwrap().remove(0);
    rig.frail.disk.machine().image.edit(&file, |it| it[bytes.start as usize] ^= 1);
    recovered(&rig).assert_reads(&blocks);
}

// Bug 952.
#[test]
fn a_backup_that_was_started_gets_the_blocks_that_moved_after_it_was_made() {
    let (blocks, mut original) = (history(), Rig::having_moved(&history()[..10]));
    let (mut restored, fork) = (original.restart(), Block::new(99, blocks.last(), SET));
    apply(&mut original.frail.store, &fork.writes());
    original.root(&blocks[10..]);
    original.settle();
    apply(&mut restored.frail.store, &[Write::Lead(Slot(77))]);
    let moved = original.reader.archived_before().0 as usize;

    let disk = FrailDisk::new(restored.frail.image());
    disk.machine().history = Some(Vec::new());
    let mut recovery = Recovery::open(Arc::new(disk.clone()), DATA.as_ref()).unwrap();
    recovery.set_archive(Arc::new(original.archive.clone())).unwrap();
    recovery.set_local_limit(LIMIT);
    let report = recovery.run(|_, _| ()).unwrap();
    assert!(report.root >= Some(blocks[moved - 2].info.block) && report.incomplete.is_empty());
    let steps = disk.machine().history.take().unwrap();
    assert!(steps.iter().all(|it| it.bytes_under(DATA.as_ref()) < 5 * LIMIT as usize / 2));
    for image in steps.into_iter().rev().step_by(37) {
        restored.frail.disk.machine().image = image.after_power_cut(1);
        let found =
            original.restart_on(recover_with(&restored, &original.archive, |_| true).unwrap());
        found.assert_reads(&[&blocks[..moved], std::slice::from_ref(&fork)].concat());
        assert!(found.reader.root() == report.root && found.frail.recovered.led.contains(Slot(77)));
    }
}

// Bug 706.
#[test]
fn each_copy_makes_up_for_the_objects_that_the_other_has_lost() {
    let blocks = chain(0..60, None, 3 * SET + 5);
    let original = Rig::having_moved(&blocks[..10]);
    for (slot, end) in [(20, 50), (30, 60)] {
        let (mut rig, others) = (original.restart(), original.objects());
        apply(&mut rig.frail.store, &[Write::Lead(Slot(slot as u64))]);
        rig.root(&blocks[10..end]);
        rig.settle();
        let number = number_of(&rig, &blocks[slot]);
        rig.archive.shelf().objects.retain(|it, _| others.contains(it) || !it.contains(&number));
    }
    let found = original.restart_on(recover(&original, &original.archive, false).unwrap());
    found.assert_reads(&blocks[..50]);
    // Bug 1003.
    assert!(found.reader.root() >= Some(blocks[49].info.block));
}

// Bug 1002.
#[test]
fn an_import_moves_segments_sooner_if_the_disk_is_smaller_than_the_limit() {
    let (blocks, mut original) = (history(), Rig::having_moved(&history()[..10]));
    let mut restored = original.restart();
    original.root(&blocks[10..]);
    original.settle();
    apply(&mut restored.frail.store, &[Write::Lead(Slot(77))]);
    let moved = original.reader.archived_before().0 as usize;
    for limit in [4 * LIMIT, u64::MAX] {
        let disk = FrailDisk::new(restored.frail.image());
        disk.machine().capacity = Some(2 * LIMIT as usize);
        let mut recovery = Recovery::open(Arc::new(disk.clone()), DATA.as_ref()).unwrap();
        recovery.set_archive(Arc::new(original.archive.clone())).unwrap();
        recovery.set_local_limit(limit);
        assert!(recovery.run(|_, _| ()).unwrap().root >= Some(blocks[moved - 2].info.block));
        let image = disk.machine().image.after_power_cut(0);
        original.restart_on(image).assert_reads(&blocks[..moved]);
    }
}

// Bug 1002.
#[test]
fn a_recovery_without_room_does_not_shut_out_the_node_that_could_make_some() {
    let rig = Rig::having_moved(&history());
    let disk = FrailDisk::new(rig.frail.image());
    disk.machine().is_full = true;
    let mut recovery = Recovery::open(Arc::new(disk.clone()), DATA.as_ref()).unwrap();
    recovery.set_archive(Arc::new(rig.archive.clone())).unwrap();
    assert!(recovery.run(|_, _| ()).unwrap_err().is_full_disk());
    let image = disk.machine().image.clone();
    rig.restart_on(image).assert_reads(&history());
}

// Bug 1132.
#[test]
fn an_adoption_finds_the_earlier_copy_of_a_block_whose_later_object_is_damaged() {
    let blocks = history();
    let mut rig = Rig::having_moved(&blocks[..20]);
    apply(&mut rig.frail.store, &blocks[0].writes());
    rig.root(&blocks[20..]);
    rig.settle();
    let number = number_of(&rig, &blocks[0]);
    let name = rig.objects().into_iter().find(|it| it.contains(&number)).unwrap();
    rig.archive.shelf().objects.get_mut(&name).unwrap().clear();

    let disk = FrailDisk::new(rig.frail.image());
    let mut recovery = Recovery::open(Arc::new(disk.clone()), DATA.as_ref()).unwrap();
    recovery.adopt_archive(Arc::new(rig.archive.clone())).unwrap();
    recovery.run(|_, _| ()).unwrap();
    let image = disk.machine().image.after_power_cut(0);
    rig.restart_on(image).assert_reads(&blocks[..1]);
}

// Bug 1133.
#[test]
fn a_backup_that_was_given_a_later_start_gets_the_final_blocks_behind_the_gap() {
    let (blocks, mut original) = (history(), Rig::holding(&[]));
    let mut restored = original.restart();
    original.root(&blocks[..30]);
    original.settle();
    let start = vec![Write::Start(vec![blocks[39].info.block])];
    apply(&mut restored.frail.store, &[blocks[39].writes(), start].concat());
    let found = recovered(&restored);
    found.assert_reads(&blocks[..15]);
    assert_eq!(found.reader.root(), Some(blocks[39].info.block));
}

/// The recovery of a folder that starts at the last of these blocks, whose archive has some of the first.
fn recovered_with_a_gap() -> (Vec<Block>, Rig) {
    let (blocks, mut original) = (history(), Rig::holding(&[]));
    let mut restored = original.restart();
    original.root(&blocks[..30]);
    original.settle();
    let start = vec![Write::Start(vec![blocks[39].info.block])];
    apply(&mut restored.frail.store, &[blocks[39].writes(), start].concat());
    (blocks, recovered(&restored))
}

// Bug 1564.
#[test]
#[should_panic(expected = "it is only held")]
fn a_final_block_before_one_that_is_in_no_source_is_rooted() {
    let (blocks, found) = recovered_with_a_gap();
    assert!(found.reader.rooted(Slot(0)).unwrap() == Some(blocks[0].info), "it is only held");
}

// Bug 1564.
#[test]
fn final_blocks_before_one_that_is_in_no_source_are_held_and_are_rooted_once_that_has_come() {
    let (blocks, mut found) = recovered_with_a_gap();
    let held = found.reader.forks().len();
    assert!(held >= 15 && found.reader.start(Lane(0)) == Some(blocks[39].info));
    found.assert_reads(&blocks[..held]);
    blocks[held..39].iter().rev().for_each(|it| apply(&mut found.frail.store, &it.writes()));
    let extend = |it: &Block| apply(&mut found.frail.store, &[Write::Extend(it.info.block)]);
    blocks[..held].iter().rev().for_each(extend);
    assert_eq!(found.reader.walk_chain(Slot(0)).flatten().count(), blocks.len());
}

// Bug 1134.
#[test]
fn a_pruned_fork_does_not_come_back_damaged_if_the_record_of_that_is_lost() {
    let blocks = history();
    let (mut rig, forks) =
        (Rig::holding(&blocks[..5]), chain([7, 99].into_iter(), Some(&blocks[4]), 2 * SET));
    forks.iter().for_each(|it| apply(&mut rig.frail.store, &it.writes()));
    rig.root(&blocks[5..10]);
    let prune = Write::Drop(forks.iter().map(|it| Dropped::Pruned(it.info.block)).collect());
    apply(&mut rig.frail.store, &[blocks[10].writes(), vec![prune]].concat());
    rig.root(&blocks[10..]);
    rig.settle();
    lose_object_of(&rig, &blocks[10]);
    let image = recover_with(&rig, &rig.archive, |file| !file.ends_with("checkpoint")).unwrap();
    assert_eq!(rig.restart_on(image).frail.recovered.blocks, []);
}

// Bug 1070.
#[test]
fn a_backup_still_opens_if_its_disk_has_no_room_for_the_rest_of_its_last_segment() {
    let blocks = chain(0..40, None, 20 * SET);
    let mut original = Rig::on(Frail::new(), &FrailArchive::new(1), 20 * LIMIT);
    original.root(&blocks[..1]);
    let backup = original.frail.image();
    original.root(&blocks[1..]);
    original.settle();
    for free in (0..3_000_000).step_by(200_000) {
        let disk = FrailDisk::new(backup.clone());
        disk.machine().capacity = Some(backup.bytes_under("/".as_ref()) + free);
        let mut recovery = Recovery::open(Arc::new(disk.clone()), DATA.as_ref()).unwrap();
        recovery.set_archive(Arc::new(original.archive.clone())).unwrap();
        assert!(recovery.run(|_, _| ()).is_ok() || free < 2_500_000);
        let image = disk.machine().image.clone();
        original.restart_on(image).assert_reads(&blocks[..1]);
    }
}

// Bug 1079.
#[test]
fn a_freed_fork_is_not_held_although_the_root_that_pruned_it_is_lost_too() {
    let blocks = history();
    let (mut rig, fork) = (Rig::holding(&blocks[..5]), Block::new(7, Some(&blocks[4]), SET));
    [&fork]
        .into_iter()
        .chain(&blocks[5..])
        .for_each(|it| apply(&mut rig.frail.store, &it.writes()));
    apply(&mut rig.frail.store, &[Write::Drop(vec![Dropped::Pruned(fork.info.block)])]);
    rig.settle();
    let found = rig.restart_on(recover(&rig, &rig.archive, false).unwrap());
    assert!(matches!(found.read(&fork), Err(Error::NotHeld(_))));
    found.assert_reads(&blocks[..20]);
}

// Bugs 1079 and 1230.
#[test]
fn a_fork_that_was_held_when_it_moved_as_zeros_is_damaged_and_not_forgotten() {
    let blocks = history();
    let (mut rig, fork) = (Rig::holding(&blocks[..5]), Block::new(99, Some(&blocks[4]), SET));
    apply(&mut rig.frail.store, &fork.writes());
    blocks[5..].iter().for_each(|it| apply(&mut rig.frail.store, &it.writes()));
    let (file, at) = rig.reader.locate(fork.info.block).unwrap().remove(0);
    rig.frail.disk.machine().image.edit(&file, |it| it[at.start as usize..at.end as usize].fill(0));
    rig.settle();
    for has_tables in [true, false] {
        for name in rig.objects().into_iter().filter(|_| !has_tables) {
            let len = name.split('-').nth(1).unwrap().parse().unwrap();
            rig.archive.shelf().objects.get_mut(&name).unwrap().truncate(len);
        }
        let found = rig.restart_on(recover(&rig, &rig.archive, false).unwrap());
        assert!(matches!(found.read(&fork), Err(Error::Damaged(_))));
    }
}

// Bug 1076.
#[test]
fn a_backup_that_was_started_gets_the_witnesses_for_which_no_rooted_block_stands() {
    let (blocks, mut original) = (history(), Rig::holding(&[]));
    let mut restored = original.restart();
    let others = [3, 99].map(|slot| Block::new(slot, None, 100));
    apply(
        &mut original.frail.store,
        &[witness(&others[0].sets[0]), witness(&others[1].sets[0]), note(99)],
    );
    for block in blocks.chunks(1) {
        apply(&mut original.frail.store, &[witness(&block[0].sets[0])]);
        original.root(block);
    }
    original.settle();
    apply(&mut restored.frail.store, &[Write::Lead(Slot(77))]);
    let mut found = recovered(&restored).reader;
    assert_eq!([2, 3, 99].map(|slot| found.witnesses(Slot(slot)).len()), [0, 2, 1]);
    assert!(found.noted_leader(Slot(99)) == original.reader.noted_leader(Slot(99)));
}

// Bug 1138.
#[test]
fn a_freed_epoch_does_not_make_its_segment_incomplete_if_the_record_of_that_is_lost() {
    let (blocks, mut rig) = (history(), Rig::holding(&[]));
    apply(&mut rig.frail.store, &[Write::Epoch(epoch(1))]);
    rig.root(&blocks);
    apply(&mut rig.frail.store, &[Write::ForgetEpochs(Slot(2))]);
    rig.settle();
    let disk = FrailDisk::new(recover(&rig, &rig.archive, false).unwrap());
    let mut recovery = Recovery::open(Arc::new(disk), DATA.as_ref()).unwrap();
    recovery.set_archive(Arc::new(rig.archive.clone())).unwrap();
    let incomplete = recovery.run(|_, _| ()).unwrap().incomplete;
    assert!(incomplete.len() == 1 && !incomplete[0].ends_with("0000000000"), "{incomplete:?}");
}

// Bug 1139.
#[test]
fn a_fork_that_only_the_backup_has_whole_stays_readable_when_its_segment_moves_again() {
    let blocks = history();
    let (mut rig, fork) = (Rig::holding(&blocks[..5]), Block::new(99, Some(&blocks[4]), SET));
    apply(&mut rig.frail.store, &fork.writes());
    let backup = rig.restart();
    rig.root(&blocks[5..10]);
    let prune = Write::Drop(vec![Dropped::Pruned(fork.info.block)]);
    apply(&mut rig.frail.store, &[blocks[10].writes(), vec![prune]].concat());
    for later in blocks[10..].chunks(5) {
        rig.root(later);
        rig.settle();
    }
    lose_object_of(&rig, &blocks[10]);
    let found = recovered(&backup);
    found.read(&fork).unwrap();
    found.settle();
    found.read(&fork).unwrap();
    recovered(&found).read(&fork).unwrap();
}

// Bug 1140.
#[test]
fn a_segment_that_is_put_back_replaces_its_stand_in_in_the_archive() {
    let blocks = chain(0..60, None, SET - 100);
    let whole = Rig::holding(&blocks);
    let file = whole.reader.locate(blocks[3].info.block).unwrap().remove(0).0;
    let rig = whole.restart_on(recover_with(&whole, &whole.archive, |it| it != file).unwrap());
    rig.settle();
    let moments = [rig.frail.image(), whole.frail.image()];
    rig.frail.disk.machine().image = super::backups::copy_of(&moments, |it| (*it == file).into());
    let found = recovered(&rig);
    found.assert_reads(&blocks);
    found.settle();
    assert!(!found.is_local(&blocks[3]));
    found.restart_on(found.frail.image()).assert_reads(&blocks);
}

/// The recovery of a folder that has pruned this fork, and has lost the record of that.
fn recovered_without_a_prune() -> (Vec<Block>, Block, Rig) {
    let blocks = history();
    let (mut rig, fork) = (Rig::holding(&blocks[..5]), Block::new(7, Some(&blocks[4]), SET));
    apply(&mut rig.frail.store, &fork.writes());
    blocks[5..].iter().for_each(|it| apply(&mut rig.frail.store, &it.writes()));
    apply(&mut rig.frail.store, &[Write::Drop(vec![Dropped::Pruned(fork.info.block)])]);
    let last = rig.reader.locate(blocks[20].info.block).unwrap().remove(0).0;
    let keeps = |file: &Path| file.starts_with("/data/segments") && file <= last.as_path();
    let found = rig.restart_on(recover_with(&rig, &rig.archive, keeps).unwrap());
    (blocks, fork, found)
}

// Bug 1392.
#[test]
#[should_panic(expected = "it is back")]
fn a_freed_fork_whose_prune_is_lost_stays_gone() {
    let (_, fork, found) = recovered_without_a_prune();
    assert!(matches!(found.read(&fork), Err(Error::NotHeld(_))), "it is back");
}

// Bug 1392.
#[test]
fn a_freed_fork_whose_prune_is_lost_reads_as_damaged_until_it_is_pruned_again() {
    let (blocks, fork, mut found) = recovered_without_a_prune();
    assert!(matches!(found.read(&fork), Err(Error::Damaged(_))));
    found.assert_reads(&blocks[..20]);
    apply(&mut found.frail.store, &[Write::Drop(vec![Dropped::Pruned(fork.info.block)])]);
    assert!(matches!(found.restart().read(&fork), Err(Error::NotHeld(_))));
}

// Bug 1137.
#[test]
fn a_copy_that_was_archived_and_then_pruned_makes_up_for_a_later_one() {
    let blocks = history();
    let mut rig = Rig::holding(&[]);
    blocks[..20].iter().for_each(|it| apply(&mut rig.frail.store, &it.writes()));
    rig.settle();
    assert!(!rig.is_local(&blocks[1]));
    apply(&mut rig.frail.store, &[prune(&blocks[..20])]);
    rig.root(&blocks[..20]);
    rig.settle();
    let (file, set) = rig.reader.with_archive().locate(blocks[1].info.block).unwrap().remove(0);
    let number = format!("/{}-", file.file_name().unwrap().display());
    let name = rig.objects().into_iter().find(|it| it.contains(&number)).unwrap();
    let sound = rig.archive.shelf().objects.remove(&name).unwrap();
    for harmed in [None, Some(flipped(&sound, set.start as usize))] {
        rig.archive.shelf().objects.extend(harmed.map(|it| (name.clone(), it)));
        assert!(rig.restart_on(rig.frail.image()).read(&blocks[1]).is_err());
        let found = rig.restart_on(recover_with(&rig, &rig.archive, |_| true).unwrap());
        found.assert_reads(&blocks[..20]);
        recovered(&found).assert_reads(&blocks[..20]);
    }
}

// Bug 1137.
#[test]
fn only_a_recovery_that_trusts_the_checkpoint_misses_an_earlier_copy_that_the_index_knows_nothing_of()
 {
    let (blocks, mut rig) = (history(), Rig::holding(&[]));
    blocks[..20].iter().for_each(|it| apply(&mut rig.frail.store, &it.writes()));
    rig.settle();
    // These make the store forget that it has ever had the first blocks.
    let later = |it| Dropped::Pruned(BlockRef { slot: Slot(100 + it), ..blocks[0].info.block });
    let later = Write::Drop((0..Dropped::KEPT as u64).map(later).collect());
    apply(&mut rig.frail.store, &[prune(&blocks[..20]), later]);
    rig.root(&blocks[..20]);
    rig.settle();
    let (_, set) = rig.reader.with_archive().locate(blocks[1].info.block).unwrap().remove(0);
    let number = number_of(&rig, &blocks[1]);
    let name = rig.objects().into_iter().find(|it| it.contains(&number)).unwrap();
    let harmed = flipped(&rig.archive.shelf().objects[&name], set.start as usize);
    rig.archive.shelf().objects.insert(name, harmed);
    for trusts in [true, false] {
        let disk = FrailDisk::new(rig.frail.image());
        let mut recovery = Recovery::open(Arc::new(disk.clone()), DATA.as_ref()).unwrap();
        recovery.set_archive(Arc::new(rig.archive.clone())).unwrap();
        if trusts {
            recovery.trust_checkpoint();
        }
        recovery.run(|_, _| ()).unwrap();
        let image = disk.machine().image.after_power_cut(0);
        assert_eq!(rig.restart_on(image).read(&blocks[1]).is_err(), trusts);
    }
}

// Bug 2008.
#[test]
fn an_import_roots_past_a_final_block_whose_bytes_are_lost_in_either_direction() {
    for (is_object_lost, is_filled_in) in
        [(false, false), (true, false), (false, true), (true, true)]
    {
        let (blocks, mut original) = (history(), Rig::holding(&[]));
        let mut restored = original.restart();
        original.root(&blocks[..20]);
        original.settle();
        let (_, set) =
            original.reader.with_archive().locate(blocks[5].info.block).unwrap().remove(1);
        if is_object_lost {
            lose_object_of(&original, &blocks[5]);
            original =
                original.restart_on(recover_with(&original, &original.archive, |_| true).unwrap());
        } else {
            let number = number_of(&original, &blocks[5]);
            let name = original.objects().into_iter().find(|it| it.contains(&number)).unwrap();
            let harmed = flipped(&original.archive.shelf().objects[&name], set.start as usize);
            original.archive.shelf().objects.insert(name, harmed);
        }
        original.root(&blocks[20..]);
        original.settle();
        let own = match is_filled_in {
            true => [blocks[25].writes(), vec![Write::Start(vec![blocks[25].info.block])]].concat(),
            false => vec![Write::Lead(Slot(77))],
        };
        apply(&mut restored.frail.store, &own);

        let imported = recovered(&restored);
        imported.settle();
        for mut found in [recovered(&imported), imported] {
            let chain = found.reader.walk_chain(Slot(0)).map(Result::unwrap).take(28);
            assert_eq!(
                Vec::from_iter(chain),
                Vec::from_iter(blocks[..28].iter().map(|it| it.info))
            );
            assert!(matches!(found.read(&blocks[5]), Err(Error::Damaged(_))));
            let damaged = Vec::from_iter(blocks[..28].iter().filter(|it| found.read(it).is_err()));
            assert!(damaged.len() <= 3);
            damaged.iter().for_each(|it| apply(&mut found.frail.store, &it.writes()));
            found.restart().assert_reads(&blocks[..28]);
        }
    }
}

/// A folder that has lost the record of its only move, and has been recovered while its archive seemed empty.
fn recovered_during_a_fault_of_the_archive() -> (Vec<Block>, Rig) {
    let (blocks, rig) = (history(), Rig::having_moved(&history()));
    let last = rig.reader.locate(blocks[37].info.block).unwrap().remove(0).0;
    let keeps = |file: &Path| file.starts_with("/data/segments") && file <= last.as_path();
    let image = recover_with(&rig, &FrailArchive::new(1), keeps).unwrap();
    (blocks, rig.restart_on(image))
}

// Bug 3018.
#[test]
#[should_panic(expected = "it counts as lost")]
fn a_recovery_whose_archive_seems_empty_gives_up_none_of_its_blocks() {
    let (blocks, found) = recovered_during_a_fault_of_the_archive();
    assert!(found.read(&blocks[0]).is_ok(), "it counts as lost");
}

// Bug 3018.
#[test]
fn the_next_recovery_finds_the_blocks_of_an_archive_that_had_seemed_empty() {
    let (blocks, found) = recovered_during_a_fault_of_the_archive();
    let image = recover_with(&found, &found.archive, |_| true).unwrap();
    found.restart_on(image).assert_reads(&blocks[..36]);
}
