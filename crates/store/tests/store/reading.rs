//! The store's rules, on a real disk.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use kestrel_protocol::{Recovered, StoreReader, Write};
use kestrel_shred::{ClusterId, Lane, Slot};
use kestrel_store::{Error, OsDisk, Reader, Recovery, Scrubber, Store};
use kestrel_testkit::FrailDisk;
use tempfile::tempdir;

use crate::blocks::{Block, CLUSTER, SET, apply, chain, leader, prune, root, store_rooted};
use crate::folders::{open, space};

#[test]
fn a_set_is_readable_at_once_and_a_block_only_when_it_is_claimed() {
    let folder = tempdir().unwrap();
    let (mut store, recovered) = open(&folder.path().join("not/yet/there"));
    assert_eq!(recovered, Recovered::default());
    let (mut reader, block) = (store.reader(), Block::new(5, None, 6 * SET));
    for set in &block.sets {
        apply(&mut store, &[Write::Set(set.clone())]);
        assert_eq!(reader.set(Slot(5), set.header().id()).as_ref(), Some(set));
        assert_eq!(reader.header(Slot(5), set.header().id()).as_ref(), Some(set.header()));
    }
    assert_eq!(reader.blocks(Slot(5)), []);
    assert!(matches!(reader.read_block(block.info.block), Err(Error::NotHeld(_))));

    apply(&mut store, &[block.claim(), Write::Discard(Slot(5))]);
    assert_eq!(reader.blocks(Slot(5)), [block.info.block.id]);
    let sets: Result<Vec<_>, _> = reader.block_sets(block.info.block).unwrap().collect();
    assert_eq!(sets.unwrap(), block.sets);
}

#[test]
fn memory_gives_a_block_only_while_it_is_a_fork_and_all_its_sets_are_recent() {
    let (disk, start) = (FrailDisk::default(), Instant::now());
    disk.machine().now = Some(start);
    let mut store = kestrel_testkit::open_store(Arc::new(disk.clone()), "/node".as_ref(), CLUSTER);
    store.set_cache_bytes(4 * SET);
    let [won, lost, old] = [5, 6, 7].map(|slot| Block::new(slot, None, SET + 1));
    let reader = store.reader();
    let recent = |block: &Block| reader.recent_fork(block.info.block);
    apply(&mut store, &[won.writes(), lost.writes(), old.set_writes()].concat());
    assert_eq!([&won, &old].map(recent), [Some((won.info, won.sets.clone())), None]);
    apply(&mut store, &[old.claim(), root([&won]), prune([&lost])]);
    assert_eq!([&won, &lost, &old].map(|it| recent(it).is_some()), [false, false, true]);
    disk.machine().now = Some(start + Duration::from_secs(1));
    assert_eq!(recent(&old), None);
}

#[test]
fn a_block_with_a_set_missing_is_refused_and_discarded_sets_leave_the_disk() {
    let folder = tempdir().unwrap();
    let (mut store, _) = open(folder.path());
    let block = Block::new(5, None, 6 * SET);
    apply(&mut store, &block.set_writes()[1..]);
    assert!(matches!(store.apply(&[block.claim()])[..], [Err(Error::NotHeld(_))]));
    let before = space(folder.path());
    apply(&mut store, &[Write::Discard(Slot(5))]);
    assert_eq!(store.reader().read_set(Slot(5), block.sets[6].header().id()), None);
    apply(&mut store, &[Write::Lead(Slot(6))]);
    assert!(space(folder.path()) + 4 * SET <= before);
}

#[test]
fn the_root_and_its_ancestors_are_never_pruned_and_never_left() {
    let folder = tempdir().unwrap();
    let (mut store, _) = open(folder.path());
    let blocks = chain(0..40, None, 10);
    let [fork, old_fork] = [50, 20].map(|slot| Block::new(slot, Some(&blocks[3]), 10));
    store_rooted(&mut store, &blocks);
    apply(&mut store, &[fork.writes(), old_fork.writes()].concat());
    for rooted in [&blocks[0], &blocks[39]] {
        assert!(matches!(store.apply(&[prune([&fork, rooted])])[..], [Err(Error::Rooted(_))]));
        assert_eq!(store.reader().read_block(rooted.info.block).unwrap(), rooted.bytes);
    }
    for off_chain in [&fork, &old_fork] {
        assert!(matches!(store.apply(&[root([off_chain])])[..], [Err(Error::OffChain(_))]));
    }
    apply(&mut store, &[root(&blocks[..2])]);
    assert_eq!(store.reader().root(), Some(blocks[39].info.block));
    assert_eq!(store.reader().forks(), [old_fork.info, fork.info]);
}

#[test]
fn a_pruned_version_gives_back_its_space_and_the_other_stays() {
    let folder = tempdir().unwrap();
    let (mut store, _) = open(folder.path());
    let [winner, loser] = [1, 2].map(|byte| Block::of(5, None, vec![byte; 3 * SET]));
    apply(&mut store, &[loser.writes(), winner.writes(), vec![root([&winner])]].concat());
    let mut stream = store.reader().block_sets(loser.info.block).unwrap();
    let before = space(folder.path());
    apply(&mut store, &[prune([&loser])]);
    assert!(space(folder.path()) + 3 * SET <= before + 4096);
    assert_eq!(store.reader().read_block(winner.info.block).unwrap(), winner.bytes);
    assert!(matches!(stream.next(), Some(Err(Error::NotHeld(_)))));
    assert_eq!(store.reader().take_damaged(), []);
}

#[test]
fn any_range_of_the_rooted_chain_can_be_listed() {
    let folder = tempdir().unwrap();
    let (mut store, _) = open(folder.path());
    let blocks = chain((1..300).step_by(3), None, 1);
    store.set_segment_bytes(50_000);
    blocks.chunks(7).for_each(|blocks| store_rooted(&mut store, blocks));
    for (start, len, limit) in (0..305).flat_map(|start| [(start, 1, 9), (start, 150, 40)]) {
        let slots = Slot(start)..Slot(start + len);
        let within = blocks.iter().filter(|block| slots.contains(&block.info.block.slot));
        let expected = Vec::from_iter(within.map(|block| block.info).take(limit));
        assert_eq!(store.reader().chain(slots, limit).unwrap(), expected);
    }
}

#[test]
fn a_folder_takes_one_store_at_a_time_and_only_its_own_cluster() {
    let folder = tempdir().unwrap();
    let (store, _) = open(folder.path());
    assert!(matches!(Store::open(folder.path(), CLUSTER), Err(Error::Locked(_))));
    assert_eq!(Reader::open(folder.path()).unwrap().cluster(), CLUSTER);
    drop(store);
    let other = Store::open(folder.path(), ClusterId([8; 32]));
    assert!(matches!(other, Err(Error::OtherCluster { found: CLUSTER, .. })));
    open(folder.path());
}

/// Builds a chain in which every slot also has a version that is pruned.
fn write_forked_chain(store: &mut Store, blocks: &[Block]) {
    for block in blocks {
        let loser = Block::of(block.info.block.slot.0, None, vec![1; 5000]);
        let writes = [loser.writes(), block.writes(), vec![root([block]), prune([&loser])]];
        apply(store, &writes.concat());
    }
}

/// Runs `look` again and again while the chain is written.
fn while_writing(folder: &Path, blocks: &[Block], mut look: impl FnMut(&Reader) + Send) {
    let (mut store, _) = open(folder);
    store.set_segment_bytes(100_000);
    let keeper = store.keeper();
    let (reader, done) = (store.reader(), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(Ordering::Relaxed) {
                look(&reader);
            }
        });
        scope.spawn(|| {
            while !done.load(Ordering::Relaxed) {
                keeper.step().unwrap();
            }
        });
        let written = scope.spawn(|| write_forked_chain(&mut store, blocks)).join();
        done.store(true, Ordering::Relaxed);
        written.unwrap();
    });
}

#[test]
fn readers_see_no_damage_while_files_are_written_and_replaced() {
    let (folder, blocks) = (tempdir().unwrap(), chain(0..100, None, SET + 1));
    let mut scrubber = None;
    while_writing(folder.path(), &blocks, |reader| {
        if let Some(root) = reader.root() {
            assert!(reader.read_block(root).unwrap() == blocks[root.slot.0 as usize].bytes);
        }
        let scrubber = scrubber.get_or_insert_with(|| Scrubber::new(reader.clone()));
        scrubber.step();
        assert!(scrubber.take_flaws().is_empty());
        assert!(reader.root() <= Reader::open(folder.path()).unwrap().root());
        assert_eq!(reader.take_damaged(), []);
    });
}

/// Copies whatever is still there when its turn comes.
fn copy(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        match entry.path().is_dir() {
            true => copy(&entry.path(), &to.join(entry.file_name())),
            false => drop(fs::copy(entry.path(), to.join(entry.file_name()))),
        }
    }
}

#[test]
fn a_copy_of_a_running_store_opens_or_can_be_recovered_and_can_catch_up() {
    let (folder, blocks) = (tempdir().unwrap(), chain(0..70, None, 100));
    let mut copies = Vec::new();
    while_writing(folder.path(), &blocks, |reader| {
        if reader.root().is_some_and(|root| root.slot.0 >= 10 * copies.len() as u64) {
            copies.push(tempdir().unwrap());
            copy(folder.path(), copies.last().unwrap().path());
        }
    });
    for copy in copies {
        if let Err(error) = Store::open(copy.path(), CLUSTER) {
            assert!(matches!(error, Error::NeedsRecovery(_)), "{error}");
            Recovery::open(Arc::new(OsDisk), copy.path()).unwrap().run(|_, _| ()).unwrap();
        }
        let (mut store, _) = open(copy.path());
        store_rooted(&mut store, &blocks);
        for block in &blocks {
            assert_eq!(store.reader().read_block(block.info.block).unwrap(), block.bytes);
        }
    }
}

fn start(block: &Block) -> Vec<Write> {
    [block.writes(), vec![Write::Start(vec![block.info.block])]].concat()
}

/// Checks that the rooted chain is exactly `blocks`, however it is searched.
#[track_caller]
fn assert_chain(store: &Store, blocks: &[Block]) {
    let reader = store.reader();
    let infos = Vec::from_iter(blocks.iter().map(|block| block.info));
    assert_eq!(reader.chain(.., usize::MAX).unwrap(), infos);
    assert_eq!(reader.start(Lane(0)), infos[0].parent.map(|_| infos[0]));
    for Block { info, bytes, .. } in blocks {
        assert_eq!(reader.rooted(info.block.slot).unwrap(), Some(*info));
        assert_eq!(reader.rooted(info.block.slot.next()).unwrap(), None);
        assert!(reader.read_block(info.block).unwrap() == *bytes);
    }
}

#[test]
fn a_chain_starts_at_any_block_and_is_filled_in_back_to_genesis() {
    let folder = tempfile::tempdir().unwrap();
    let (mut store, _) = open(folder.path());
    let blocks = chain((0..240).step_by(2), None, 10);
    apply(&mut store, &blocks[70].writes());
    assert!(matches!(store.apply(&[root([&blocks[70]])])[..], [Err(Error::OffChain(_))]));
    apply(&mut store, &start(&blocks[70]));
    assert!(matches!(store.apply(&start(&blocks[72])).pop(), Some(Err(Error::OffChain(_)))));
    store_rooted(&mut store, &blocks[71..]);

    for first in (0..70).rev() {
        store.set_segment_bytes(50_000);
        apply(&mut store, &blocks[first].writes());
        drop(store);
        let recovered;
        (store, recovered) = open(folder.path());
        assert_eq!(
            (recovered.starts.first().copied(), recovered.blocks),
            (store.reader().start(Lane(0)), Vec::new())
        );
        assert_chain(&store, &blocks[first..]);
    }
    assert!(matches!(store.apply(&[prune([&blocks[3]])])[..], [Err(Error::Rooted(_))]));
    let report = store.reader().verify(&|_| Some(leader().public()));
    assert_eq!((report.blocks, report.flaws.len()), (120, 0));
}

// Bug 346.
#[test]
fn a_reader_without_the_lock_keeps_its_chain_although_the_index_is_merged_under_it() {
    let (folder, blocks) = (tempdir().unwrap(), chain(0..20, None, 10));
    let (mut store, _) = open(folder.path());
    store.set_segment_bytes(0);
    store_rooted(&mut store, &blocks[..10]);
    let reader = Reader::open(folder.path()).unwrap();
    store_rooted(&mut store, &blocks[10..]);
    assert!(reader.chain(.., 99).unwrap().into_iter().eq(blocks[..10].iter().map(|it| it.info)));
}
