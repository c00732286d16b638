//! Power cuts, kills and failures, at every write and sync of a run.

use std::path::Path;
use std::sync::Arc;

use kestrel_protocol::{Dropped, Instructions, Recovered, Write};
use kestrel_shred::Slot;
use kestrel_store::{Disk, Error, Store};
use kestrel_testkit::{FrailDisk, Image};

use crate::blocks::{Block, CLUSTER, SET, apply, chain, prune, root, store_rooted};
use crate::ledger::{Ledger, Script};

fn try_open(disk: &FrailDisk) -> Result<(Store, Recovered), Error> {
    Store::open_on(Arc::new(disk.clone()), Path::new("/data"), CLUSTER)
}

fn open(image: Image) -> (FrailDisk, Store, Recovered) {
    let disk = FrailDisk::new(image);
    let (store, recovered) = try_open(&disk).unwrap();
    (disk, store, recovered)
}

/// The disk before each step of `work` and after the last.
fn record(disk: &FrailDisk, work: impl FnOnce()) -> Vec<Image> {
    disk.machine().history = Some(Vec::new());
    work();
    let mut machine = disk.machine();
    [machine.history.take().unwrap(), vec![machine.image.clone()]].concat()
}

/// The disk at every step of the script, with what had been asked and acknowledged by then.
fn every_instant(script: &Script) -> Vec<(Image, Ledger)> {
    let (disk, mut ledger) = (FrailDisk::default(), Ledger::default());
    let mut store = None;
    let opening = record(&disk, || store = Some(try_open(&disk).unwrap().0));
    let mut instants = Vec::from_iter(opening.into_iter().map(|image| (image, ledger.clone())));
    for batch in &script.batches {
        ledger.ask(batch);
        let before = ledger.clone();
        let images = record(&disk, || assert!(ledger.apply(store.as_mut().unwrap(), batch)));
        instants.extend(images.into_iter().map(|image| (image, before.clone())));
        instants.push((disk.machine().image.clone(), ledger.clone()));
    }
    assert!(instants.len() > 200);
    instants
}

fn check_power_cut(script: &Script, image: &Image, ledger: &Ledger, seed: u64) {
    let (_, store, recovered) = open(image.after_power_cut(seed));
    ledger.check(script, &store, &recovered);
}

/// Runs the whole script again, and checks that what went before has left no debris.
fn finish(script: &Script, disk: &FrailDisk, store: &mut Store, mut ledger: Ledger) {
    for batch in &script.batches {
        assert!(ledger.apply(store, batch));
    }
    let image = disk.machine().image.clone();
    check_power_cut(script, &image, &ledger, 0);
    let mut files = image.files();
    files.retain(|path, _| path.starts_with("/data/blocks"));
    assert_eq!(files.len(), 37);
    let second_manifests = 37 * 4096;
    assert!(files.values().sum::<usize>() < 9 * SET + 8 * 4096 + second_manifests, "{files:?}");
}

#[test]
fn a_power_cut_at_any_step_loses_nothing_acknowledged() {
    let script = Script::new();
    for (step, (image, ledger)) in (0..).zip(every_instant(&script)) {
        check_power_cut(&script, &image, &ledger, 0);
        (1..=9).for_each(|seed| check_power_cut(&script, &image, &ledger, 9 * step + seed));
        let (disk, mut store, _) = open(image.after_power_cut(step));
        finish(&script, &disk, &mut store, ledger);
    }
}

#[test]
fn however_a_root_is_torn_the_root_before_it_stands() {
    let (disk, mut store, _) = open(Image::default());
    let blocks = chain(0..2, None, 10);
    store_rooted(&mut store, &blocks[..1]);
    apply(&mut store, &blocks[1].writes());
    for image in record(&disk, || apply(&mut store, &[root(&blocks)])) {
        for seed in 0..1000 {
            assert!(open(image.after_power_cut(seed)).2.root >= Some(blocks[0].info.block));
        }
    }
}

#[test]
fn however_a_save_is_torn_the_slots_led_and_the_floor_stand() {
    let (disk, mut store, _) = open(Image::default());
    let floor = Instructions { signing_floor: Some(Slot(2)), ..Instructions::default() };
    apply(&mut store, &[Write::Instructions(floor.clone()), Write::Lead(Slot(3))]);
    for image in record(&disk, || apply(&mut store, &[Write::Lead(Slot(5))])) {
        for seed in 0..1000 {
            let recovered = open(image.after_power_cut(seed)).2;
            assert!(recovered.led.contains(Slot(3)) && recovered.instructions == floor);
        }
    }
}

#[test]
fn no_power_cut_brings_back_an_old_signing_record_once_a_state_file_is_lost() {
    for lost in ["/data/state-a", "/data/state-b"] {
        let (disk, mut store, _) = open(Image::default());
        [3, 5].iter().for_each(|&slot| apply(&mut store, &[Write::Lead(Slot(slot))]));
        disk.remove(lost.as_ref()).and_then(|()| disk.sync_dir("/data".as_ref())).unwrap();
        let (disk, mut store, _) = open(disk.machine().image.clone());
        for image in record(&disk, || store_rooted(&mut store, &chain(0..1, None, 10))) {
            for seed in 0..100 {
                assert_eq!(open(image.after_power_cut(seed)).2.led.ranges(), []);
            }
        }
    }
}

#[test]
fn a_block_whose_drop_failed_and_which_was_then_rooted_is_not_listed_as_dropped() {
    let block = Block::new(0, None, 10);
    for (step, seed) in (0..3).flat_map(|step| (0..4).map(move |seed| (step, seed))) {
        let (disk, mut store, _) = open(Image::default());
        apply(&mut store, &block.writes());
        disk.machine().steps = 0;
        disk.machine().failing = step..step + 1;
        assert!(store.apply(&[prune([&block])])[0].is_err());
        store_rooted(&mut store, std::slice::from_ref(&block));
        assert_eq!(open(disk.machine().image.after_power_cut(seed)).2.dropped, []);
    }
}

#[test]
fn a_prune_that_failed_after_it_took_effect_is_listed_from_any_later_root() {
    let (blocks, loser) = (chain(0..4, None, 100), Block::new(1, None, 50));
    let mut were_removed = 0;
    for step in 0..20 {
        let (disk, mut store, _) = open(Image::default());
        apply(&mut store, &loser.writes());
        store_rooted(&mut store, &blocks[..2]);
        let failing = disk.machine().steps + step;
        disk.machine().failing = failing..failing + 1;
        let has_failed = store.apply(&[prune([&loser])])[0].is_err();
        disk.machine().failing = 0..0;
        store_rooted(&mut store, &blocks[2..]);

        let (_, store, recovered) = open(disk.machine().image.after_power_cut(0));
        if has_failed && recovered.blocks.is_empty() {
            assert_eq!(store.reader().dropped_since(Slot(3)), [Dropped::Pruned(loser.info.block)]);
            were_removed += 1;
        }
    }
    assert!(were_removed > 0);
}

#[test]
fn a_slot_file_does_not_grow_with_each_retry_on_a_failing_disk() {
    let block = Block::new(0, None, 3 * SET);
    let bytes_after = |retries| {
        let (disk, mut store, _) = open(Image::default());
        apply(&mut store, &block.writes()[..1]);
        disk.machine().failing = 0..usize::MAX;
        for _ in 0..retries {
            assert!(store.apply(&block.writes()).iter().any(Result::is_err));
        }
        disk.machine().failing = 0..0;
        apply(&mut store, &block.writes());
        let image = disk.machine().image.clone();
        assert_eq!(open(image.after_power_cut(0)).2.blocks.len(), 1);
        let files = image.files().into_iter().filter(|(path, _)| path.starts_with("/data/blocks"));
        files.map(|(_, bytes)| bytes).sum::<usize>()
    };
    assert_eq!(bytes_after(20), bytes_after(0));
}

#[test]
fn a_slot_file_does_not_grow_with_each_retry_whose_sync_fails() {
    let block = Block::new(0, None, 3 * SET);
    let slot_bytes = |disk: &FrailDisk| disk.machine().image.bytes_under("/data/blocks".as_ref());
    let (disk, mut store, _) = open(Image::default());
    apply(&mut store, &block.writes());
    let needed = slot_bytes(&disk);
    // Each retry fails from the same step on. For some of those, the writes succeed and the sync fails.
    for good_steps in 0..12 {
        let (disk, mut store, _) = open(Image::default());
        for _ in 0..20 {
            let first_failure = disk.machine().steps + good_steps;
            disk.machine().failing = first_failure..usize::MAX;
            if store.apply(&block.writes()).iter().all(Result::is_ok) {
                break;
            }
            assert!(slot_bytes(&disk) <= needed, "{} after {good_steps} steps", slot_bytes(&disk));
        }
        disk.machine().failing = 0..0;
        apply(&mut store, &block.writes());
        assert_eq!(open(disk.machine().image.after_power_cut(0)).2.blocks, [block.info]);
    }
}

#[test]
fn a_full_disk_can_still_prune_and_record_what_it_pruned() {
    let (disk, mut store, _) = open(Image::default());
    let blocks = chain(0..200, None, 10);
    apply(&mut store, &Vec::from_iter(blocks.iter().flat_map(Block::writes)));
    disk.machine().is_full = true;
    drop(store);
    let (mut store, _) = try_open(&disk).unwrap();
    assert!(store.apply(&Block::new(200, None, 10).writes()).iter().any(Result::is_err));
    apply(&mut store, &[prune(&blocks), Write::Lead(Slot(300))]);
    let recovered = open(disk.machine().image.after_power_cut(0)).2;
    assert_eq!((recovered.blocks.len(), recovered.dropped.len()), (0, 200));
}

#[test]
fn a_second_power_cut_during_recovery_loses_nothing_either() {
    let script = Script::new();
    for (step, (image, ledger)) in (0..).zip(every_instant(&script)) {
        let disk = FrailDisk::new(image.after_power_cut(step));
        for (seed, image) in (step..).zip(record(&disk, || drop(try_open(&disk).unwrap()))) {
            check_power_cut(&script, &image, &ledger, seed);
        }
    }
}

#[test]
fn what_is_recovered_after_a_kill_survives_a_power_cut() {
    let script = Script::new();
    for (image, ledger) in every_instant(&script) {
        let (disk, store, recovered) = open(image);
        ledger.check(&script, &store, &recovered);
        let (_, store, again) = open(disk.machine().image.after_power_cut(0));
        ledger.check(&script, &store, &again);
        assert_eq!(recovered, again);
    }
}

#[test]
fn failures_from_any_step_lose_nothing_acknowledged_and_the_store_recovers() {
    let script = Script::new();
    let steps = every_instant(&script).len();
    for (first, count) in (0..steps).flat_map(|first| [1, 2, 25].map(|count| (first, count))) {
        let (disk, mut store, _) = open(Image::default());
        let mut ledger = Ledger::default();
        disk.machine().steps = 0;
        disk.machine().failing = first..first + count;
        for batch in &script.batches {
            if !ledger.apply(&mut store, batch) {
                check_power_cut(&script, &disk.machine().image, &ledger, first as u64);
            }
        }
        check_power_cut(&script, &disk.machine().image, &ledger, 0);
        disk.machine().failing = 0..0;
        finish(&script, &disk, &mut store, ledger);
    }
}

#[test]
fn a_store_opens_on_a_disk_that_takes_no_writes() {
    let script = Script::new();
    let instants = every_instant(&script).into_iter().skip(20);
    for (step, (image, ledger)) in (0..).zip(instants) {
        let disk = FrailDisk::new(image.after_power_cut(step));
        disk.machine().failing = 0..usize::MAX;
        disk.machine().spares_idle_syncs = true;
        let (store, recovered) = try_open(&disk).unwrap();
        ledger.check(&script, &store, &recovered);
    }
}

#[test]
fn a_store_whose_syncs_fail_after_a_kill_recovers_nothing_that_a_power_cut_would_take() {
    for (image, _) in every_instant(&Script::new()) {
        let disk = FrailDisk::new(image);
        disk.machine().failing = 0..usize::MAX;
        disk.machine().spares_idle_syncs = true;
        if let Ok((_, recovered)) = try_open(&disk) {
            assert_eq!(recovered, open(disk.machine().image.after_power_cut(0)).2);
        }
    }
}

#[test]
fn once_the_disk_is_full_no_set_is_acknowledged_until_it_has_room() {
    let (disk, mut store, _) = open(Image::default());
    let [first, second] = [0, 1].map(|slot| Block::new(slot, None, 10));
    disk.machine().failing = 0..usize::MAX;
    let error = store.apply(&first.writes()).pop().unwrap().unwrap_err();
    assert!(error.to_string().contains("/data/blocks/0: no storage space"), "{error}");
    assert!(store.apply(&second.writes()).iter().all(Result::is_err));
    assert_eq!(store.reader().forks(), []);
    disk.machine().failing = 0..0;
    apply(&mut store, &[first.writes(), second.writes()].concat());
}

#[test]
fn the_end_of_a_long_block_a_root_and_a_lead_each_cost_one_sync() {
    let (disk, mut store, _) = open(Image::default());
    let blocks = chain(0..3, None, 6 * SET);
    store_rooted(&mut store, &blocks[..1]);
    store_rooted(&mut store, &blocks[1..2]);
    apply(&mut store, &blocks[2].set_writes());
    for writes in [vec![blocks[2].claim()], vec![root([&blocks[2]]), Write::Lead(Slot(4))]] {
        disk.machine().syncs = 0;
        apply(&mut store, &writes);
        assert_eq!(disk.machine().syncs, 1);
    }
}

#[test]
fn opening_reads_only_the_latest_part_of_the_history() {
    let bytes_read = [4200, 6248].map(|len| {
        let (disk, mut store, _) = open(Image::default());
        let blocks = chain(0..len, None, 10);
        store_rooted(&mut store, &blocks);
        let (disk, _, recovered) = open(disk.machine().image.clone());
        assert_eq!(recovered.root.unwrap().slot, Slot(len - 1));
        let latest = blocks[blocks.len() - 4096..].iter().map(|block| &block.info);
        assert!(recovered.recently_rooted.iter().eq(latest));
        disk.machine().bytes_read
    });
    assert_eq!(bytes_read[0], bytes_read[1]);
}

/// The other tests put their own disk in the place of the real one. Linux refuses to sync these two,
/// so an error shows that it was asked.
#[cfg(target_os = "linux")]
#[test]
fn the_real_disk_has_the_kernel_sync_and_passes_on_its_failure() {
    use kestrel_store::{Access, OsDisk};

    let null = OsDisk.open("/dev/null".as_ref(), Access::Read).unwrap();
    for synced in [null.sync(), OsDisk.sync_dir("/proc".as_ref())] {
        assert_eq!(synced.unwrap_err().kind(), std::io::ErrorKind::InvalidInput);
    }
}

#[test]
fn a_folder_whose_maker_was_killed_before_syncing_its_name_survives_a_later_power_cut() {
    let disk = FrailDisk::default();
    disk.create_dir(Path::new("/data")).unwrap();
    let (mut store, _) = try_open(&disk).unwrap();
    let blocks = chain(0..1, None, SET);
    store_rooted(&mut store, &blocks);
    let image = disk.machine().image.after_power_cut(0);
    assert_eq!(open(image).2.root, Some(blocks[0].info.block));
}

#[test]
fn a_folder_of_format_4_is_renumbered_although_its_disk_is_full_and_the_power_fails() {
    assert_is_renumbered(4);
}

// Bug 211.
#[test]
fn a_folder_of_format_5_is_renumbered_although_its_disk_is_full_and_the_power_fails() {
    assert_is_renumbered(5);
}

/// A program that knows only that format would misread what this one writes.
fn assert_is_renumbered(format: u32) {
    let path = Path::new("/data/identity");
    let (disk, mut store, _) = open(Image::default());
    let blocks = crate::blocks::chain(0..2, None, 10);
    crate::blocks::store_rooted(&mut store, &blocks);
    drop(store);
    let json = |page: &[u8]| page.split(|&byte| byte == 0).next().unwrap().to_vec();
    let new = String::from_utf8(json(disk.machine().image.read(path))).unwrap();
    let old = crate::damage::identity_page_of_format(new.as_bytes(), format);
    assert_ne!(json(&old), new.as_bytes());
    let lost = vec![0; old.len()];
    for copies in [[&old, &old], [&old, &lost], [&lost, &old]] {
        let mut image = disk.machine().image.clone();
        image.edit(path, |bytes| *bytes = copies.map(Vec::as_slice).concat());
        let disk = FrailDisk::new(image);
        let used = disk.machine().image.bytes_under(Path::new("/"));
        disk.machine().capacity = Some(used);
        let instants = record(&disk, || drop(try_open(&disk).unwrap()));
        let last = instants.last().unwrap().after_power_cut(0);
        assert!(last.read(path).chunks(old.len()).all(|page| json(page) == new.as_bytes()));
        for (image, seed) in instants.iter().flat_map(|it| (0..8).map(move |seed| (it, seed))) {
            assert_eq!(open(image.after_power_cut(seed)).2.root, Some(blocks[1].info.block));
        }
    }
}
