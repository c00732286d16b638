//! Reading from the archive: no wrong byte, and few calls.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use crc_fast::CrcAlgorithm;
use kestrel_protocol::{StoreReader, ValidatorIndex};
use kestrel_store::{Archive, Error, Plan, Presence, Rechecker, Recovery};
use kestrel_testkit::{ArchiveFault, FrailArchive, FrailDisk, flipped};

use super::{Rig, history};
use crate::blocks::{Block, SET, apply, chain};
use crate::folders::{DATA, Frail};

#[test]
fn a_damaged_or_forged_object_is_never_returned_and_its_block_is_mended_alone() {
    let blocks = history();
    for damage in ["flipped", "forged", "cut", "absent", "unreadable"] {
        let mut rig = Rig::having_moved(&blocks);
        let range = rig.reader.with_archive().locate(blocks[0].info.block).unwrap().remove(0).1;
        let (name, at) = (rig.objects().remove(0), range.start as usize);
        let mut shelf = rig.archive.shelf();
        let object = shelf.objects.get_mut(&name).unwrap();
        match damage {
            "flipped" => *object = flipped(object, at),
            "forged" => {
                // Adding the checksum's polynomial leaves the checksum as it is.
                let sum =
                    |it: &[u8]| crc_fast::checksum(CrcAlgorithm::Crc32Iscsi, &it[at..][..SET]);
                let mut bytes = object.to_vec();
                bytes[at..]
                    .iter_mut()
                    .zip([0xf1, 0x76, 0xec, 0x05, 0x01])
                    .for_each(|(a, b)| *a ^= b);
                assert_eq!(sum(&bytes), sum(object));
                *object = bytes.into();
            }
            "cut" => object.truncate(at + 1),
            "absent" => _ = shelf.objects.remove(&name),
            _ => _ = shelf.bad_sectors.insert(name, range.start),
        }
        drop(shelf);
        let header = blocks[0].sets[0].header();
        assert_eq!(rig.reader.with_archived().set(header.slot, header.id()), None, "{damage}");
        assert!(matches!(rig.read(&blocks[0]), Err(Error::Damaged(_))), "{damage}");
        assert_eq!(rig.reader.take_damaged(), [blocks[0].info.block]);
        apply(&mut rig.frail.store, &blocks[0].writes());
        rig.settle();
        rig.restart().assert_reads(&blocks);
    }
}

#[test]
fn a_damaged_table_costs_no_block() {
    let blocks = history();
    let rig = Rig::having_moved(&blocks);
    for name in rig.objects() {
        rig.archive.shelf().objects.entry(name).and_modify(|it| *it = flipped(it, it.len() - 9));
    }
    rig.restart_on(rig.frail.image()).assert_reads(&blocks);
}

#[test]
fn an_archive_that_is_down_or_whose_drive_reads_nothing_is_not_taken_for_damage() {
    let blocks = history();
    let rig = Rig::having_moved(&blocks);
    rig.archive.shelf().fault = Some(ArchiveFault::Down);
    assert!(matches!(rig.read(&blocks[0]), Err(Error::Archive(_))));
    rig.archive.shelf().fault = None;
    let bad_sectors = [(rig.objects().remove(0), 20_000), ("identity".into(), 0)];
    rig.archive.shelf().bad_sectors.extend(bad_sectors);
    assert!(matches!(rig.read(&blocks[0]), Err(Error::Archive(_))));
    assert!(rig.reader.take_damaged().is_empty());
}

// Bug 1320.
#[test]
fn an_archive_that_answers_everything_with_one_short_page_is_not_taken_for_damage() {
    let blocks = history();
    let rig = Rig::having_moved(&blocks);
    rig.archive.shelf().objects.values_mut().for_each(|it| *it = "<p>Back soon</p>".into());
    assert!(matches!(rig.read(&blocks[0]), Err(Error::WrongArchive(_))));
    assert!(rig.reader.take_damaged().is_empty());
}

// Bug 1321.
#[test]
fn a_lost_block_is_read_again_seldom_and_quietly_until_its_object_is_back() {
    let blocks = history();
    let (rig, block) = (Rig::having_moved(&blocks), blocks[0].info.block);
    let (mut rechecker, name) =
        (Rechecker::new(rig.reader.with_archive()), rig.objects().remove(0));
    let lost = rig.archive.shelf().objects.remove_entry(&name);
    assert!(rig.read(&blocks[0]).is_err() && rig.reader.take_damaged() == [block]);
    assert!(rechecker.step().is_none() && rig.reader.take_damaged().is_empty());
    rig.archive.shelf().objects.extend(lost);
    assert_eq!(rechecker.step(), None);
    rig.wait(5);
    assert_eq!([rechecker.step(), rechecker.step()], [Some(block), None]);
}

const PEER: ValidatorIndex = ValidatorIndex(0);

/// A store that has just started, and nearly all of whose blocks are archived in segments of 1 MiB.
fn archived(blocks: &[Block]) -> Rig {
    let mut rig = Rig::on(Frail::new(), &FrailArchive::new(1), 16 << 20);
    rig.root(blocks);
    let rig = rig.restart_on(rig.frail.image());
    rig.settle();
    let mut shelf = rig.archive.shelf();
    (shelf.gets, shelf.bytes_read) = (0, 0);
    drop(shelf);
    rig.restart_on(rig.frail.image())
}

/// Makes the downloads, and returns whether the query had to wait for them.
fn follow(rig: &Rig, plan: Plan) -> bool {
    plan.downloads.into_iter().for_each(|download| rig.reader.download(download));
    plan.presence != Presence::Here
}

#[test]
fn a_peer_that_traces_the_chain_and_then_fetches_it_seldom_waits_and_costs_one_download_of_each_byte()
 {
    let blocks = chain(0..100, None, 3 * SET + 5);
    let (rig, mut waits) = (archived(&blocks), 0);
    for block in blocks.iter().rev().map(|block| block.info.block) {
        waits += usize::from(follow(&rig, rig.reader.plan_for_headers(block.slot, PEER, 1.0)));
        assert!(rig.reader.with_downloaded().header(block.slot, block.id.into()).is_some());
    }
    let gets = rig.archive.shelf().gets;
    assert!(gets <= rig.objects().len() && rig.archive.shelf().bytes_read < 100_000);
    for set in blocks.iter().flat_map(|block| block.sets.iter().rev()) {
        let (slot, id) = (set.header().slot, set.header().id());
        waits += usize::from(follow(&rig, rig.reader.plan_for_set(slot, Some(id), PEER, 1.0)));
        assert_eq!(rig.reader.with_downloaded().set(slot, id).as_ref(), Some(set));
    }
    let shelf = rig.archive.shelf();
    assert!(shelf.bytes_read <= shelf.objects.values().map(|object| object.len()).sum());
    assert!(waits <= 2, "{waits} queries have waited");
}

#[test]
fn what_peers_can_have_downloaded_is_bounded_for_each_query_and_in_time() {
    let blocks = chain(0..200, None, 3 * SET + 5);
    let rig = archived(&blocks);
    let planned = |share| {
        let plans = blocks
            .iter()
            .map(|it| it.info.block)
            .map(|block| rig.reader.plan_for_set(block.slot, Some(block.id.into()), PEER, share));
        let counts = Vec::from_iter(plans.map(|plan| (plan.downloads.len(), follow(&rig, plan)).0));
        assert!(counts.iter().all(|&count| count <= 10));
        std::mem::take(&mut rig.archive.shelf().bytes_read)
    };
    assert!(planned(1.0 / 16.0) + planned(1.0 / 16.0) <= 4 << 20);
    assert!(planned(1.0) > 8 << 20, "a guest has left no places for the members");
    rig.wait(5);
    assert!(planned(1.0 / 16.0) > 1 << 20);
}

// Bug 802.
#[test]
fn a_download_that_takes_long_is_planned_once_and_is_there_when_the_peer_asks_again() {
    let blocks = chain(0..100, None, 3 * SET + 5);
    let (rig, header) = (archived(&blocks), blocks[0].sets[0].header());
    let plan = || rig.reader.plan_for_set(header.slot, Some(header.id()), PEER, 1.0);
    // The table comes first, and then the chunk.
    for _ in 0..2 {
        let queued = Vec::from_iter((0..100).flat_map(|_| plan().downloads));
        rig.wait(20);
        assert!(plan().downloads.is_empty());
        queued.into_iter().for_each(|download| rig.reader.download(download));
        rig.wait(2);
    }
    assert_eq!(plan().presence, Presence::Here);
}

// Bug 1034.
#[test]
fn a_chunk_stays_while_a_set_that_lies_across_it_waits_for_the_next() {
    let blocks = chain(0..60, None, 3 * SET + 5);
    let mut rig = Rig::on(Frail::new(), &FrailArchive::new(1), 64 << 20);
    rig.root(&blocks);
    let places = |block: &Block| rig.reader.locate(block.info.block).unwrap();
    let mut sets = blocks.iter().flat_map(|block| block.sets.iter().zip(places(block)));
    let header = sets.find(|(_, (_, at))| at.start >> 20 < (at.end - 1) >> 20).unwrap().0.header();
    rig.archiver.set_disk_space(1 << 30, kestrel_store::DiskSpace::Short);
    rig.settle();
    let plan = || rig.reader.plan_for_set(header.slot, Some(header.id()), PEER, 1.0);
    let mut downloads = plan().downloads;
    rig.reader.download(downloads.remove(0));
    for _ in 0..5 {
        rig.wait(2);
        assert!(plan().downloads.is_empty());
    }
    rig.reader.download(downloads.remove(0));
    assert_eq!(plan().presence, Presence::Here);
}

/// An archive whose first listing is empty, as when a proxy's page answers it.
#[derive(Debug)]
struct EmptyOnce(FrailArchive, AtomicBool);

impl Archive for EmptyOnce {
    fn put(&self, name: &str, object: Bytes) -> io::Result<()> {
        self.0.put(name, object)
    }

    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Option<Bytes>> {
        self.0.get(name, range)
    }

    fn list(&self, prefix: &str) -> io::Result<Vec<String>> {
        if self.1.swap(true, Relaxed) { self.0.list(prefix) } else { Ok(Vec::new()) }
    }
}

// Bug 1501.
#[test]
fn one_empty_listing_costs_a_recovery_no_segment() {
    let blocks = history();
    let rig = Rig::having_moved(&blocks);
    let mut image = rig.frail.image();
    for file in image.files().into_keys().filter(|it| !it.ends_with("identity")) {
        image.lose(&file);
    }
    let disk = FrailDisk::new(image);
    let mut recovery = Recovery::open(Arc::new(disk.clone()), DATA.as_ref()).unwrap();
    recovery.set_archive(Arc::new(EmptyOnce(rig.archive.clone(), false.into()))).unwrap();
    recovery.run(|_, _| ()).unwrap();
    let image = disk.machine().image.after_power_cut(0);
    rig.restart_on(image).assert_reads(&blocks[..20]);
}
