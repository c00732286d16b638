//! Faults that last: through many retries, or through the next start.

use std::io::ErrorKind;

use kestrel_protocol::Write;
use kestrel_store::{Access, Disk, Error, OsDisk};
use kestrel_testkit::FrailDisk;

use crate::blocks::{Block, SET, apply, chain, store_rooted};
use crate::faults::{before_each_batch, confirmed, steps_of};
use crate::folders::{DATA, Frail, try_open};

#[test]
fn a_start_whose_own_writes_fail_recovers_nothing_that_a_power_cut_would_take() {
    before_each_batch(|script, image, model, batch| {
        let Frail { disk, mut store, .. } = Frail::open(image.clone());
        for (step, killed) in steps_of(&disk, || apply(&mut store, batch)).into_iter().enumerate() {
            let mut failed = Frail::open(image.clone());
            let first = failed.disk.machine().steps + step;
            failed.disk.machine().failing = first..usize::MAX;
            let confirmed = confirmed(&mut failed, batch);
            for (image, confirmed) in [(killed, &[][..]), (failed.image(), &confirmed)] {
                let steps = Frail::open(image.clone()).disk.machine().steps;
                for failing in (0..steps).flat_map(|it| [it..it + 1, it..usize::MAX]) {
                    let disk = FrailDisk::new(image.clone());
                    disk.machine().failing = failing;
                    let opened = try_open(&disk).map(|(_, recovered)| recovered);
                    disk.machine().failing = 0..0;
                    let recovered = opened.unwrap_or_else(|error| {
                        assert!(matches!(error, Error::Io { .. }), "{error}");
                        try_open(&disk).unwrap().1
                    });
                    let cut = Frail::open(disk.machine().image.after_power_cut(0));
                    assert_eq!(cut.recovered, recovered);
                    script.check_between(&cut, model, batch, confirmed);
                }
            }
        }
    });
}

// Bug 723.
#[test]
fn a_write_or_a_sync_that_fails_during_a_start_does_not_stop_it() {
    let Frail { disk, mut store, .. } = Frail::new();
    drop(store.keeper());
    let killed = steps_of(&disk, || apply(&mut store, &Block::new(0, None, SET).writes())).pop();
    for first in 0..8 {
        let disk = FrailDisk::new(killed.clone().unwrap());
        disk.machine().failing = first..first + 2;
        assert!(try_open(&disk).is_ok(), "it does not open");
    }
}

// The limit that was bug 723.
#[test]
fn after_a_crash_a_disk_that_takes_no_writes_is_refused_and_its_folder_opens_whole_on_a_sound_one()
{
    let (Frail { disk, mut store, .. }, block) = (Frail::new(), Block::new(0, None, SET));
    drop(store.keeper());
    let killed = steps_of(&disk, || apply(&mut store, &block.writes())).pop().unwrap();
    let disk = FrailDisk::new(killed.clone());
    disk.machine().failing = 0..usize::MAX;
    assert!(matches!(try_open(&disk), Err(Error::Io { .. })));
    let copy = Frail::open(disk.machine().image.clone());
    assert_eq!(copy.recovered, Frail::open(killed).recovered);
    assert_eq!(copy.store.reader().read_block(block.info.block).unwrap(), block.bytes);
}

// Bug 723.
#[test]
fn a_start_does_not_fill_the_holes_in_the_tail() {
    let (mut frail, block) = (Frail::new(), Block::new(0, None, 3 * SET));
    let discard = Write::Discard(block.info.block.slot);
    apply(&mut frail.store, &[block.set_writes(), vec![discard, Write::Trial(0)]].concat());
    let (head, segment) = ("/data/head".as_ref(), "/data/segments".as_ref());
    let mut image = frail.image();
    image.edit(head, |bytes| *bytes = frail.image().after_power_cut(0).read(head).into());
    let before = image.written_bytes_under(segment);
    let disk = FrailDisk::new(image);
    let images = steps_of(&disk, || drop(try_open(&disk).unwrap()));
    assert!(images.iter().all(|it| it.written_bytes_under(segment) <= before));
}

// Bug 723.
#[test]
fn a_read_only_mount_opens_after_a_crash_if_it_has_no_cache_and_syncs() {
    let Frail { disk, mut store, .. } = Frail::new();
    drop(store.keeper());
    let killed = steps_of(&disk, || apply(&mut store, &Block::new(0, None, SET).writes())).pop();
    for (is_uncached, failing, opens) in [(true, 0, true), (false, 0, false), (true, 1, false)] {
        let disk = FrailDisk::new(killed.clone().unwrap());
        let mut machine = disk.machine();
        (machine.is_read_only, machine.is_uncached, machine.failing) =
            (true, is_uncached, 0..failing);
        drop(machine);
        let recovered = try_open(&disk).ok().map(|(_, recovered)| recovered);
        let cut = Frail::open(disk.machine().image.after_power_cut(0));
        assert_eq!(recovered, opens.then_some(cut.recovered));
    }
}

// Bug 1348.
#[test]
fn a_segment_that_may_not_be_opened_is_not_taken_for_damaged() {
    let (mut frail, blocks) = (Frail::new(), chain(0..1, None, SET));
    store_rooted(&mut frail.store, &blocks);
    // Only the store that has written the block has its manifest in memory.
    for frail in [Frail::open(frail.image()), frail] {
        frail.disk.machine().forbidden = Some("/data/segments".into());
        let reader = frail.store.reader();
        assert!(matches!(reader.read_block(blocks[0].info.block), Err(Error::Io { .. })));
        assert!(reader.take_damaged().is_empty());
    }
}

// Bug 343.
#[test]
fn a_store_opens_on_a_full_disk_after_a_power_cut_at_any_step() {
    before_each_batch(|script, image, model, batch| {
        let Frail { disk, mut store, .. } = Frail::open(image.clone());
        for image in steps_of(&disk, || apply(&mut store, batch)) {
            for disk in (0..7).map(|seed| FrailDisk::new(image.after_power_cut(seed))) {
                disk.machine().is_full = true;
                let (store, recovered) = try_open(&disk).unwrap();
                script.check_between(&Frail { disk, store, recovered }, model, batch, &[]);
            }
        }
    });
}

// Bug 348.
#[test]
fn a_torn_block_that_a_start_could_not_record_is_never_recovered_as_complete() {
    before_each_batch(|script, image, model, batch| {
        let Frail { disk, mut store, .. } = Frail::open(image.clone());
        let images = steps_of(&disk, || apply(&mut store, batch));
        for image in images.iter().flat_map(|it| (1..7).map(|seed| it.after_power_cut(seed))) {
            let steps = Frail::open(image.clone()).disk.machine().steps;
            for step in 0..steps {
                let disk = FrailDisk::new(image.clone());
                disk.machine().failing = step..step + 1;
                _ = try_open(&disk).and_then(|(mut store, _)| store.keeper().step());
                let killed = disk.machine().image.clone();
                script.check_between(&Frail::open(killed), model, batch, &[]);
            }
        }
    });
}

#[test]
fn the_log_does_not_grow_with_each_retry_on_a_failing_disk() {
    let block = Block::new(0, None, 3 * SET);
    let bytes_after = |retries, good_steps| {
        let mut frail = Frail::new();
        let is_stored = (0..retries).any(|_| {
            let first = frail.disk.machine().steps + good_steps;
            frail.disk.machine().failing = first..usize::MAX;
            !confirmed(&mut frail, &block.writes()).contains(&false)
        });
        frail.disk.machine().failing = 0..0;
        if !is_stored {
            apply(&mut frail.store, &block.writes());
        }
        assert_eq!(Frail::open(frail.image().after_power_cut(0)).recovered.blocks, [block.info]);
        frail.image().bytes_under(DATA.as_ref())
    };
    assert_eq!(bytes_after(20, 0), bytes_after(0, 0));
    // A set that the disk takes twice gives its first pages back, but not their records.
    (1..12).for_each(|steps| assert!(bytes_after(200, steps) < bytes_after(0, 0) + 3 * SET));
}

#[test]
fn a_disk_without_inodes_takes_blocks_and_roots_and_new_segments_once_it_has_some() {
    let (mut frail, blocks) = (Frail::new(), chain(0..40, None, SET));
    let files = frail.image().files().len();
    frail.disk.machine().most_files = Some(files);
    blocks.chunks(1).for_each(|block| store_rooted(&mut frail.store, block));
    let report = Frail::open(frail.image().after_power_cut(0)).store.reader().verify(&|_| None);
    assert!(report.blocks == 40 && report.flaws.is_empty(), "{report:?}");
    frail.disk.machine().most_files = None;
    apply(&mut frail.store, &[Write::Trial(0)]);
    assert!(frail.image().files().len() > files);
}

/// Neither of these can be synced, which only the kernel knows.
#[test]
#[cfg(target_os = "linux")]
fn the_real_disk_has_the_kernel_sync_and_passes_on_its_failure() {
    let null = OsDisk.open("/dev/null".as_ref(), Access::Read).unwrap();
    for synced in [null.sync(), OsDisk.sync_dir("/proc".as_ref())] {
        assert_eq!(synced.unwrap_err().kind(), ErrorKind::InvalidInput);
    }
}
