//! Segments move until the rest fit, and no local copy goes before the archive's is known to be right.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, Once};
use std::time::{Duration, Instant};

use bytes::Bytes;
use kestrel_protocol::Write;
use kestrel_store::{Archive, DiskSpace, Error};
use kestrel_testkit::{ArchiveFault, FrailArchive, FrailDisk};

use super::{Hooked, LIMIT, Rig, history};
use crate::blocks::{Block, SET, apply, chain, prune, store_rooted};
use crate::folders::{Decay, Frail, open};

#[test]
fn the_oldest_blocks_move_until_the_rest_fit_and_all_can_be_read_after_a_restart() {
    let blocks = history();
    let rig = Rig::having_moved(&blocks);
    assert!((LIMIT * 3 / 4..LIMIT).contains(&rig.local_bytes()), "{}", rig.local_bytes());
    let moved = rig.reader.archived_before().0 as usize;
    assert_eq!(rig.archiver.counts().moved_blocks, moved as u64);
    assert!(!blocks[..moved].iter().any(|block| rig.is_local(block)));
    assert!(blocks[moved + 1..].iter().all(|block| rig.is_local(block)));
    assert!(matches!(rig.reader.read_block(blocks[0].info.block), Err(Error::Archived(_))));

    let gets = rig.archive.shelf().gets;
    let rig = rig.restart();
    assert_eq!(rig.frail.recovered.recently_rooted.len(), blocks.len());
    assert!(rig.frail.scrub().is_empty() && rig.reader.take_damaged().is_empty());
    assert_eq!(rig.archive.shelf().gets, gets, "a start or the scrub has called the archive");
    rig.assert_reads(&blocks);
}

#[test]
fn every_limit_holds_after_each_block_however_small_the_blocks_are() {
    for (limit, len) in [(100_000, 100), (300_000, 20_000), (LIMIT, 5 * SET)] {
        let mut rig = Rig::on(Frail::new(), &FrailArchive::new(1), limit);
        rig.archiver.set_headroom(4 * len as u64);
        let blocks = chain(0..60, None, len);
        for block in blocks.chunks(1) {
            rig.root(block);
            rig.settle();
            assert!(rig.local_bytes() <= limit, "{} of {limit}", rig.local_bytes());
        }
        rig.assert_reads(&blocks);
    }
}

// Bug 743.
#[test]
fn the_root_and_a_few_forks_stay_local_as_far_as_a_small_limit_allows() {
    for (limit, first_local) in [(600_000, Some(37)), (450_000, Some(38)), (50_000, None)] {
        let (blocks, mut rig) = (history(), Rig::on(Frail::new(), &FrailArchive::new(1), limit));
        rig.archiver.set_headroom(LIMIT);
        rig.root(&blocks[..38]);
        blocks[38..].iter().for_each(|block| apply(&mut rig.frail.store, &block.writes()));
        rig.settle();
        assert!(rig.local_bytes() <= limit);
        assert_eq!(blocks.iter().position(|block| rig.is_local(block)), first_local);
        assert_eq!(rig.is_local(&blocks[39]), first_local.is_some());
    }
}

#[test]
fn no_local_copy_goes_until_the_archive_has_given_back_the_right_bytes() {
    use ArchiveFault::*;
    let blocks = history();
    let rig = Rig::holding(&blocks);
    for fault in [Down, Full, Forgets, Garbles] {
        rig.archive.shelf().fault = Some(fault);
        assert!(matches!(rig.archiver.step(), Err(Error::Archive(_))), "{fault:?}");
        assert!(blocks.iter().all(|block| rig.is_local(block)));
    }
    rig.archive.shelf().fault = None;
    rig.settle();
    assert!(!rig.is_local(&blocks[0]));
    rig.assert_reads(&blocks);
}

#[test]
fn a_power_cut_at_any_step_of_a_move_loses_nothing_and_the_move_is_finished_later() {
    let blocks = &history()[..20];
    let rig = Rig::holding(blocks);
    rig.frail.disk.machine().history = Some(Vec::new());
    rig.settle();
    let images = rig.frail.disk.machine().history.take().unwrap();
    assert!(images.len() > 10);
    for image in images.iter().flat_map(|image| (0..3).map(|seed| image.after_power_cut(seed))) {
        let rig = rig.restart_on(image);
        rig.assert_reads(blocks);
        rig.settle();
        assert!(rig.local_bytes() <= LIMIT);
        rig.assert_reads(blocks);
    }
}

#[test]
fn a_write_or_a_read_that_fails_at_any_step_of_a_move_loses_nothing() {
    let blocks = &history()[..12];
    let image = Rig::holding(blocks).frail.image();
    for (step, is_read) in (0..60).flat_map(|step| [(step, false), (step, true)]) {
        let rig = Rig::on(Frail::open(image.clone()), &FrailArchive::new(1), LIMIT);
        let mut machine = rig.frail.disk.machine();
        match is_read {
            true => machine.failing_reads = machine.reads + step..machine.reads + step + 4,
            false => machine.failing = machine.steps + step..machine.steps + step + 2,
        }
        drop(machine);
        (0..8).for_each(|_| _ = rig.archiver.step());
        rig.restart().assert_reads(blocks);
    }
}

#[test]
fn a_disk_that_fills_long_before_its_limit_or_during_an_outage_can_still_be_emptied() {
    for limit in [LIMIT, 1 << 40] {
        let (blocks, mut rig) = (history(), Rig::on(Frail::new(), &FrailArchive::new(1), limit));
        rig.frail.disk.machine().capacity = Some(2 * LIMIT as usize);
        rig.archiver.set_disk_space(2 * LIMIT, DiskSpace::Ample);
        rig.archive.shelf().fault = Some(ArchiveFault::Down);
        let fits = |block: &&Block| {
            let writes = [block.writes(), vec![crate::blocks::root([*block])]].concat();
            rig.frail.store.apply(&writes).iter().all(Result::is_ok)
        };
        let stored = blocks.iter().take_while(fits).count();
        assert!(stored < 20);
        rig.archive.shelf().fault = None;
        rig.archiver.set_disk_space(2 * LIMIT, DiskSpace::Low);
        rig.settle();
        rig.root(&blocks[stored..stored + 8]);
        rig.restart().assert_reads(&blocks[..stored + 8]);
    }
}

// Bug 383.
#[test]
fn a_disk_that_is_full_after_a_power_cut_can_still_be_emptied() {
    let rig = Rig::holding(&history()).restart();
    rig.frail.disk.machine().is_full = true;
    rig.settle();
    assert!(rig.local_bytes() <= LIMIT);
}

// Bug 439.
#[test]
fn a_disk_that_has_filled_before_the_keeper_could_write_a_checkpoint_can_still_be_emptied() {
    let mut rig = Rig::holding(&[]);
    let keeper = rig.frail.store.keeper();
    rig.root(&history());
    // Others take the space of the holes that the keeper makes.
    rig.frail.disk.machine().is_full = true;
    keeper.step().unwrap_err();
    rig.frail.disk.machine().is_full = false;
    let used = rig.frail.image().bytes_under("/data".as_ref());
    rig.frail.disk.machine().capacity = Some(used);
    rig.settle();
    assert!(rig.local_bytes() <= LIMIT);
    rig.restart().assert_reads(&history());
}

// Bug 437.
#[test]
fn a_disk_that_is_full_after_a_recovery_can_still_be_emptied() {
    let image = crate::recovery::recovered_image(Rig::holding(&history()).frail.image()).0;
    let (used, disk) = (image.bytes_under("/data".as_ref()), FrailDisk::new(image));
    disk.machine().capacity = Some(used);
    let (store, recovered) = crate::folders::try_open(&disk).unwrap();
    let rig = Rig::on(Frail { disk, store, recovered }, &FrailArchive::new(1), LIMIT);
    rig.settle();
    assert!(rig.local_bytes() <= LIMIT);
}

// Bug 383.
#[test]
fn segments_go_on_moving_although_the_disk_has_no_room_to_merge_the_index() {
    let mut rig = Rig::on(Frail::new(), &FrailArchive::new(1), 100_000);
    for slot in 0..600 {
        let index = rig.frail.image().bytes_under("/data/index".as_ref());
        rig.frail.disk.machine().capacity = Some(index + 600_000);
        apply(&mut rig.frail.store, &[crate::blocks::prove(slot)]);
        rig.settle();
    }
}

// Bug 383.
#[test]
fn a_damaged_segment_that_decays_further_does_not_spoil_what_the_archive_has_of_it() {
    let blocks = chain(0..100, None, 9000);
    let rig = Rig::holding(&blocks);
    let [(file, first), (same, second)] =
        [0, 1].map(|it| rig.reader.locate(blocks[it].info.block).unwrap().remove(0));
    assert_eq!(file, same);
    Decay::Flipped.strike(&mut rig.frail.disk.machine().image, &file, first.start as usize);
    rig.settle();
    Decay::Unreadable.strike(&mut rig.frail.disk.machine().image, &file, second.start as usize);
    rig.wait(2);
    rig.settle();
    rig.assert_reads(&blocks[1..]);
}

#[test]
fn a_block_that_is_damaged_locally_is_reported_until_it_is_mended_and_holds_up_no_other() {
    for decay in Decay::ALL {
        let blocks = history();
        let rig = Rig::holding(&blocks);
        let (file, range) = rig.reader.locate(blocks[2].info.block).unwrap().remove(0);
        decay.strike(&mut rig.frail.disk.machine().image, &file, range.start as usize);
        let mut rig = rig;
        for _ in 0..2 {
            rig = rig.restart_on(rig.frail.image());
            rig.settle();
            assert!(rig.local_bytes() <= LIMIT);
            assert_eq!(rig.reader.take_damaged(), [blocks[2].info.block], "{decay:?}");
        }
        apply(&mut rig.frail.store, &blocks[2].writes());
        rig.wait(2);
        rig.settle();
        assert!(!rig.frail.image().files().contains_key(&file));
        rig.restart().assert_reads(&blocks);
    }
}

#[test]
fn pages_that_could_not_be_read_for_a_while_are_never_given_up() {
    let blocks = history();
    let rig = Rig::holding(&blocks);
    for block in &blocks[..10] {
        let (file, range) = rig.reader.locate(block.info.block).unwrap().remove(0);
        rig.frail.disk.machine().image.spoil(&file, range.start as usize);
    }
    rig.settle();
    rig.frail.disk.machine().image.heal();
    rig.wait(2);
    rig.settle();
    assert!(!rig.is_local(&blocks[0]));
    rig.assert_reads(&blocks);
}

#[test]
fn damage_in_every_segment_does_not_keep_the_folder_over_its_limit() {
    let blocks = history();
    let rig = Rig::holding(&blocks);
    for block in &blocks {
        let (file, range) = rig.reader.locate(block.info.block).unwrap().remove(0);
        Decay::Flipped.strike(&mut rig.frail.disk.machine().image, &file, range.start as usize);
    }
    rig.settle();
    assert!(rig.local_bytes() <= LIMIT && rig.reader.take_damaged().len() >= 30);
}

#[test]
fn copies_of_a_folder_share_their_past_objects_and_overwrite_none_of_each_others() {
    let past = history();
    let backup = Rig::holding(&past).frail.image();
    let archive = FrailArchive::new(1);
    let copies = [1, 2].map(|len| {
        let mut rig = Rig::on(Frail::open(backup.clone()), &archive, LIMIT);
        let own = chain(40..60, past.last(), 3 * SET + len);
        rig.root(&own);
        rig.settle();
        (rig, own)
    });
    let uploads = copies.each_ref().map(|(rig, _)| rig.archiver.counts().uploads);
    assert!(uploads[1] < uploads[0] / 2, "{uploads:?}");
    for (rig, own) in copies {
        rig.restart().assert_reads(&[past.clone(), own].concat());
    }
}

#[test]
fn an_archiver_that_outlives_its_store_leaves_the_folder_alone() {
    let Rig { frail: Frail { disk, store, .. }, archiver, .. } = Rig::holding(&history());
    drop(store);
    let steps = disk.machine().steps;
    assert!(!archiver.step().unwrap());
    assert_eq!(disk.machine().steps, steps);
}

#[test]
fn the_measured_size_falls_when_a_fork_in_a_sealed_segment_is_pruned() {
    let (mut rig, fork) = (Rig::holding(&[]), Block::new(1, None, 20 * SET));
    apply(&mut rig.frail.store, &fork.writes());
    let before = rig.local_bytes();
    apply(&mut rig.frail.store, &[prune([&fork])]);
    assert!(before - rig.local_bytes() >= 17 * SET as u64);
}

/// Prints the rate that `journal/archive-of-segments.md` gives.
#[test]
#[ignore = "it measures real time, and writes 700 MB"]
fn blocks_move_at_100_megabytes_a_second_to_an_archive_that_takes_100_ms_a_call() {
    let folder = tempfile::tempdir().unwrap();
    let (mut store, mut parent) = (open(folder.path()).0, None);
    let wait = |_: &str, _| std::thread::sleep(Duration::from_millis(100));
    let archiver = store.archive_to(Arc::new(Hooked(FrailArchive::new(1), wait)), 256 << 20);
    for slot in 0..2400 {
        let block = [Block::new(slot, parent.as_ref(), 250_000)];
        store_rooted(&mut store, &block);
        parent = block.into_iter().next();
    }
    let began = Instant::now();
    while archiver.step().unwrap() {}
    let rate = archiver.counts().moved_blocks as f64 * 0.25 / began.elapsed().as_secs_f64();
    println!("{rate:.0} MB/s");
    assert!(rate >= 100.0);
}

/// An archive that takes objects as streams, and calls a function with the size of each part.
struct Streaming<F>(FrailArchive, F);

impl<F: Fn(usize) + Send + Sync> Archive for Streaming<F> {
    fn put(&self, name: &str, object: Bytes) -> io::Result<()> {
        self.put_from(name, 0, &mut &object[..])
    }

    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Option<Bytes>> {
        self.0.get(name, range).inspect(|got| got.iter().for_each(|it| self.1(it.len())))
    }

    fn put_from(&self, name: &str, _: u64, object: &mut dyn io::BufRead) -> io::Result<()> {
        let mut bytes = Vec::new();
        while let part @ [_, ..] = object.fill_buf()? {
            let len = part.len();
            bytes.extend(part);
            object.consume(len);
            self.1(len);
        }
        self.0.put(name, bytes.into())
    }

    fn get_into(&self, name: &str, len: u64, sink: &mut dyn io::Write) -> io::Result<()> {
        self.0.get_into(name, len, sink)
    }
}

impl<F> std::fmt::Debug for Streaming<F> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Streaming")
    }
}

// Bug 349.
#[test]
fn a_segment_moves_in_small_parts_and_under_its_true_name_although_it_changes_meanwhile() {
    let (mut frail, blocks) = (Frail::new(), history());
    frail.store.set_segment_bytes(2 << 20);
    store_rooted(&mut frail.store, &blocks);
    let (file, range) = frail.store.reader().locate(blocks[10].info.block).unwrap().remove(0);
    let (disk, shelf, once) = (frail.disk.clone(), FrailArchive::new(1), Once::new());
    let archive = Streaming(shelf.clone(), move |len| {
        assert!(len <= 256 << 10, "{len} bytes are in memory at once");
        if len > 100_000 {
            let image = &mut disk.machine().image;
            once.call_once(|| Decay::Flipped.strike(image, &file, range.start as usize));
        }
    });
    let archiver = frail.store.archive_to(Arc::new(archive), LIMIT);
    while archiver.step().unwrap() {}
    assert_eq!(frail.store.reader().take_damaged(), [blocks[10].info.block]);
    let objects = shelf.shelf().objects.clone();
    let segments = Vec::from_iter(objects.iter().filter(|(_, bytes)| bytes.len() > 1000));
    assert!(!segments.is_empty());
    for (name, bytes) in segments {
        assert!(name.ends_with(&blake3::hash(bytes).to_hex()[..32]), "{name}");
    }
}

// Bug 806.
#[test]
fn the_archiver_changes_nothing_once_the_store_has_been_closed() {
    static IS_REMOVING: Once = Once::new();
    let Rig { frail: Frail { disk, store, .. }, archiver, .. } = Rig::holding(&history());
    disk.machine().before_call = Some(|access| {
        if access.is_none() {
            IS_REMOVING.call_once(|| ());
            std::thread::sleep(Duration::from_millis(20));
        }
    });
    let step = std::thread::spawn(move || archiver.step());
    IS_REMOVING.wait();
    store.close();
    let files = disk.machine().image.files();
    assert!(step.join().unwrap().unwrap());
    assert_eq!(disk.machine().image.files(), files);
}

// Bug 803.
#[test]
fn large_segments_from_before_the_limit_move_one_at_a_time_and_free_the_disk_as_they_go() {
    let mut frail = Frail::new();
    frail.store.set_segment_bytes(21 << 20);
    chain(0..45, None, 1 << 20).chunks(15).for_each(|it| store_rooted(&mut frail.store, it));
    frail.disk.machine().now = Some(Instant::now());
    let disk = frail.disk.clone();
    let slow = Hooked(FrailArchive::new(1), move |_: &str, is_put| {
        let mut machine = disk.machine();
        machine.now = machine.now.map(|now| now + Duration::from_secs(20) * u32::from(is_put));
    });
    let archiver = frail.store.archive_to(Arc::new(slow), LIMIT);
    assert!(archiver.step().unwrap());
    assert_eq!(archiver.counts().uploads, 1);
    assert!((21 << 20..30 << 20).contains(&archiver.local_bytes().unwrap()));
}

// Bug 1660.
#[test]
fn a_segment_that_may_not_be_opened_holds_up_no_later_one() {
    let rig = Rig::holding(&history());
    rig.frail.disk.machine().forbidden = Some("/data/segments/0000000001".into());
    (0..100).for_each(|_| _ = rig.archiver.step());
    rig.frail.disk.machine().forbidden = None;
    assert!(rig.local_bytes() <= LIMIT, "over the limit, with {} objects", rig.objects().len());
}

// Bug 1660.
#[test]
fn such_a_segment_stays_in_the_folder_and_moves_once_it_may_be_opened() {
    let (blocks, path) = (history(), std::path::Path::new("/data/segments/0000000001"));
    for (restarts, recovers) in [(false, false), (true, false), (true, true)] {
        let mut rig = Rig::holding(&blocks[..30]);
        rig.frail.disk.machine().forbidden = Some(path.into());
        rig.settle();
        rig.root(&blocks[30..]);
        rig.wait(10);
        rig.settle();
        assert!(rig.local_bytes() <= LIMIT && rig.frail.image().files().contains_key(path));
        assert_has_moved_all_before_its_slot(&rig, &blocks);
        let stalled_at = rig.reader.archived_before();

        rig.frail.disk.machine().forbidden = None;
        if recovers {
            let disk = kestrel_testkit::FrailDisk::new(rig.frail.image().after_power_cut(0));
            let mut recovery =
                kestrel_store::Recovery::open(Arc::new(disk.clone()), "/data".as_ref()).unwrap();
            recovery.set_archive(Arc::new(rig.archive.clone())).unwrap();
            assert!(recovery.run(|_, _| ()).unwrap().incomplete.is_empty());
            let image = disk.machine().image.clone();
            rig = rig.restart_on(image);
        } else if restarts {
            rig = rig.restart();
        }
        rig.assert_reads(&blocks);
        rig.wait(10);
        rig.settle();
        assert!(!rig.frail.image().files().contains_key(path));
        assert!(rig.reader.archived_before() > stalled_at);
        rig.restart().assert_reads(&blocks);
    }
}

#[track_caller]
fn assert_has_moved_all_before_its_slot(rig: &Rig, blocks: &[Block]) {
    // A restart empties the cache, from which a block that has moved would still be read.
    let (before, restarted) = (rig.reader.archived_before(), rig.restart_on(rig.frail.image()));
    assert_eq!(restarted.reader.archived_before(), before);
    let local = blocks.iter().filter(|it| it.info.block.slot < before && restarted.is_local(it));
    assert_eq!(Vec::from_iter(local.map(|it| it.info.block.slot)), []);
}

// Bug 1641.
#[test]
fn the_slot_of_the_archive_passes_no_block_of_a_lagging_lane_even_if_that_is_rooted_during_a_move()
{
    for is_during_move in [false, true] {
        let (busy, late) = (crate::lanes::lane(0, 40, 3 * SET), crate::lanes::lane(1, 1, 100));
        let mut rig = Rig::on(crate::lanes::three_lanes(), &FrailArchive::new(1), LIMIT);
        rig.root(&busy[..20]);
        if is_during_move {
            let (archive, slot) = (rig.archive.clone(), Arc::new(Mutex::new(None)));
            let (store, late) = (slot.clone(), late.clone());
            let root_late = move |name: &str, is_written: bool| {
                if is_written && name.ends_with(".receipt") {
                    store_rooted(store.lock().unwrap().as_mut().unwrap(), &late);
                }
            };
            let mut frail = Frail::open(rig.frail.image());
            let archiver = frail.store.archive_to(Arc::new(Hooked(archive, root_late)), LIMIT);
            *slot.lock().unwrap() = Some(frail.store);
            assert!(archiver.step().unwrap());
            rig = rig.restart_on(frail.disk.machine().image.clone());
        } else {
            rig.settle();
            assert!(rig.reader.archived_before() > late[0].info.block.slot);
            rig.root(&late);
        }
        assert!(
            rig.restart_on(rig.frail.image()).is_local(&late[0])
                && !rig.restart_on(rig.frail.image()).is_local(&busy[1])
        );
        assert_has_moved_all_before_its_slot(&rig, &late);
        rig.root(&busy[20..]);
        rig.settle();
        assert!(rig.reader.archived_before() > busy[20].info.block.slot);
        assert_has_moved_all_before_its_slot(&rig, &[busy, late].concat());
    }
}

// Bug 1641.
#[test]
fn the_slot_of_the_archive_passes_no_block_that_is_filled_in_or_mended() {
    let (blocks, mut rig) = (history(), Rig::holding(&[]));
    let start = Write::Start(vec![blocks[1].info.block]);
    apply(&mut rig.frail.store, &[blocks[1].writes(), vec![start]].concat());
    rig.root(&blocks[2..]);
    rig.settle();
    for block in [&blocks[5], &blocks[0]] {
        assert!(rig.reader.archived_before() > block.info.block.slot);
        apply(&mut rig.frail.store, &block.writes());
        assert!(rig.restart_on(rig.frail.image()).is_local(block));
        assert_has_moved_all_before_its_slot(&rig, &blocks);
    }
}
