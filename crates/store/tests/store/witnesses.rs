//! No witness is lost to later ones.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kestrel_protocol::{KEPT_WITNESSES, StoreReader, Write};
use kestrel_shred::{CodedSet, Shred, Slot};
use kestrel_store::Store;
use kestrel_testkit::FrailDisk;

use crate::blocks::*;

fn open_on(disk: &FrailDisk) -> Store {
    Store::open_on(Arc::new(disk.clone()), Path::new("/data"), CLUSTER).unwrap().0
}

fn witness(slot: u64, version: u8) -> Shred {
    CodedSet::encode(&Block::of(slot, None, vec![version]).sets[0]).unwrap().shred(0).into()
}

fn keep(slots: impl IntoIterator<Item = u64>) -> [Write; 1] {
    [Write::Witnesses(slots.into_iter().map(|slot| witness(slot, 0)).collect())]
}

/// How many witnesses a full disk can still take, for the smallest blocks and for blocks of 8 MB.
const LEAST_SPARE: usize = 8;
const SPARE: usize = 256;

/// A store whose file of the latest witnesses has only its spare pages free, and begins with slot `first`.
fn crowded(first: u64) -> (FrailDisk, Store) {
    let disk = FrailDisk::default();
    let mut store = open_on(&disk);
    apply(&mut store, &keep((first..).take(KEPT_WITNESSES)));
    (disk, store)
}

fn after_power_cut(disk: &FrailDisk, seed: u64) -> Store {
    open_on(&FrailDisk::new(disk.machine().image.after_power_cut(seed)))
}

// Bug 86.
#[test]
fn a_witness_that_makes_room_for_a_later_one_survives_a_power_cut() {
    let (disk, mut store) = crowded(0x1_2345);
    apply(&mut store, &keep([1 << 40]));
    for seed in 0..8 {
        let found = after_power_cut(&disk, seed).reader().witnesses(Slot(0x1_2345));
        assert_eq!(found, [witness(0x1_2345, 0)]);
    }
}

#[test]
fn a_prune_whose_reads_fail_takes_no_block_without_its_witness() {
    let (rooted, loser) = (chain(5..6, None, 100), Block::new(3, None, 2 * SET + 100));
    let last = loser.sets.last().unwrap().header().id();
    for failures in [1, usize::MAX / 2] {
        for sound_reads in 0..12 {
            let disk = FrailDisk::default();
            let mut store = open_on(&disk);
            apply(&mut store, &loser.writes());
            store_rooted(&mut store, &rooted);
            let first = disk.machine().reads + sound_reads;
            disk.machine().failing_reads = first..first + failures;
            store.apply(&[prune([&loser])]);
            disk.machine().failing_reads = 0..0;
            apply(&mut store, &[prune([&loser])]);
            let kept = after_power_cut(&disk, 0).reader().witnesses(Slot(3));
            assert!(kept.iter().any(|it| it.signed_header().id() == last), "{sound_reads}");
        }
    }
}

#[test]
fn a_witness_that_a_start_could_not_read_is_not_overwritten() {
    let disk = FrailDisk::default();
    apply(&mut open_on(&disk), &keep([7]));
    disk.machine().image.spoil(Path::new("/data/witnesses"), 0);
    let mut store = open_on(&disk);
    disk.machine().image.heal();
    apply(&mut store, &keep(100..130));
    let mut reader = after_power_cut(&disk, 0).reader();
    for slot in (100..130).chain([7]) {
        assert_eq!(reader.witnesses(Slot(slot)), [witness(slot, 0)]);
    }
}

#[test]
fn older_witnesses_are_found_in_turn_whatever_the_gaps_between_their_slots() {
    let slots = [0, 255, 0x110, 0x1020, 0x1123, 0x1f00, 0x1_2345, 5 << 32 | 3, 0x123 << 32];
    let (_, mut store) = crowded(1 << 50);
    apply(&mut store, &keep(slots));
    let before = |slot: &Slot| store.reader().last_witnessed(Slot(slot.0.checked_sub(1)?));
    let found = std::iter::successors(Some(Slot(1 << 50)), before).skip(1);
    assert!(found.eq(slots.into_iter().rev().map(Slot)));
}

#[test]
fn endless_versions_of_a_slot_leave_two_older_witnesses() {
    let (disk, mut store) = crowded(10);
    for version in 0..50 {
        apply(&mut store, &[Write::Witnesses(vec![witness(3, version)])]);
    }
    assert_eq!(store.reader().witnesses(Slot(3)), [witness(3, 0), witness(3, 1)]);
    assert_eq!(disk.machine().image.bytes_under(Path::new("/data/older-witnesses")), 2 * 4096);
}

// Bug 86.
#[test]
fn a_witness_that_a_full_disk_has_no_room_for_is_written_once_a_prune_has_made_some() {
    let (disk, mut store) = crowded(10);
    let loser = Block::new(5000, None, SET);
    apply(&mut store, &loser.writes());
    fill_with_spare_pages(&disk, &mut store, LEAST_SPARE);
    apply(&mut store, &keep([6000]));
    assert_eq!(store.reader().witnesses(Slot(10)), [witness(10, 0)]);
    apply(&mut store, &[prune([&loser])]);
    let mut reader = after_power_cut(&disk, 0).reader();
    assert!([10, 11, 5000, 6000].iter().all(|&slot| reader.witnesses(Slot(slot)).len() == 1));
}

fn fill(disk: &FrailDisk) {
    let used = disk.machine().image.bytes_under(Path::new("/"));
    disk.machine().capacity = Some(used);
}

/// Fills the disk, and then the spare pages with the witnesses of the slots from 2,000 on.
fn fill_with_spare_pages(disk: &FrailDisk, store: &mut Store, spare: usize) {
    fill(disk);
    apply(store, &keep((2000..).take(spare)));
}

// Bug 86.
#[test]
fn a_full_disk_and_a_restart_lose_no_witness_that_was_on_the_disk() {
    let (disk, mut store) = crowded(10);
    fill_with_spare_pages(&disk, &mut store, LEAST_SPARE);
    apply(&mut store, &keep([6000]));
    assert_eq!(after_power_cut(&disk, 0).reader().witnesses(Slot(10)), [witness(10, 0)]);
}

// Bug 86.
#[test]
fn a_prune_on_a_full_disk_loses_no_witness_although_the_reserve_takes_all_that_it_frees() {
    let (disk, mut store) = crowded(10);
    store.keep_reserve(4 << 20);
    let [loser, large] = [(5000, 100), (5001, 1 << 20)].map(|it| Block::new(it.0, None, it.1));
    apply(&mut store, &[loser.writes(), large.writes(), keep([6000]).into()].concat());
    fill_with_spare_pages(&disk, &mut store, SPARE);
    // The next finalized block borrows from the reserve.
    let next = Block::new(5002, None, SET);
    let favour = Write::UseReserve(next.sets.iter().map(|set| set.header().id()).collect());
    apply(&mut store, &[vec![favour], next.writes(), vec![prune([&loser])]].concat());
    let mut reader = after_power_cut(&disk, 0).reader();
    assert_eq!([10, 11, 5000].map(|slot| reader.witnesses(Slot(slot)).len()), [1; 3]);
}

// Bug 86.
#[test]
fn the_witness_of_an_unfinished_version_survives_a_full_disk_and_a_restart() {
    let (disk, mut store) = crowded(10);
    fill(&disk);
    apply(&mut store, &keep([6000]));
    let found = after_power_cut(&disk, 0).reader().witnesses(Slot(6000));
    assert_eq!(found, [witness(6000, 0)], "there was no room for it");
}

// Bug 86.
#[test]
fn the_spare_pages_serve_every_time_that_the_disk_fills_and_take_nothing_from_the_reserve() {
    let new = FrailDisk::default();
    for (mut disk, mut store) in [(new.clone(), open_on(&new)), crowded(10)] {
        for first in [2000, 3000] {
            store.keep_reserve(8_000_000);
            // A block makes the reserve grow before the next, and any save frees the spare pages.
            for slot in [first + 500, first + 501] {
                apply(&mut store, &Block::new(slot, None, 100).writes());
            }
            apply(&mut store, &[Write::Lead(Slot(first))]);
            let reserve =
                |disk: &FrailDisk| disk.machine().image.files()[Path::new("/data/reserve")];
            let whole = reserve(&disk);
            fill(&disk);
            apply(&mut store, &keep((first..).take(SPARE + 10)));
            assert_eq!(reserve(&disk), whole);
            let image = disk.machine().image.after_power_cut(first);
            disk = FrailDisk::new(image);
            store = open_on(&disk);
            let is_kept = |slot| store.reader().witnesses(Slot(slot)) == [witness(slot, 0)];
            assert!((first..).take(SPARE).all(is_kept), "from slot {first}");
        }
    }
}

// Bug 86.
#[test]
#[should_panic(expected = "there was no room for it")]
fn a_witness_that_finds_the_spare_pages_used_up_survives_a_full_disk_and_a_restart() {
    let (disk, mut store) = crowded(10);
    fill_with_spare_pages(&disk, &mut store, LEAST_SPARE);
    apply(&mut store, &keep([6000]));
    let found = after_power_cut(&disk, 0).reader().witnesses(Slot(6000));
    assert_eq!(found, [witness(6000, 0)], "there was no room for it");
}

/// The numbers of the sets of `slot` that have a witness.
fn numbers(store: &Store, slot: u64) -> BTreeSet<u16> {
    store.reader().witnesses(Slot(slot)).iter().map(|it| it.signed_header().number).collect()
}

// Bug 187.
#[test]
#[should_panic(expected = "only the highest set has a witness")]
fn a_full_disk_is_freed_of_its_forks_and_keeps_a_witness_of_each_of_their_sets() {
    let restarted = freed_of_forks();
    assert!(
        (5000..5020).all(|slot| numbers(&restarted, slot).len() == 9),
        "only the highest set has a witness"
    );
}

// Bug 187.
#[test]
fn a_full_disk_is_freed_of_its_forks_and_keeps_their_lower_witnesses() {
    let restarted = freed_of_forks();
    (5000..5020).for_each(|slot| assert_eq!(numbers(&restarted, slot), [1, 3, 7, 8].into()));
}

/// What a power cut leaves once a full disk has been pruned of twenty forks of nine sets, from slot 5,000 on.
/// The disk must then have room for sixteen more.
fn freed_of_forks() -> Store {
    let (disk, mut store) = crowded(10);
    store.keep_reserve(9 * SET);
    let losers = chain(5000..5020, None, 8 * SET);
    losers.iter().for_each(|block| apply(&mut store, &block.writes()));
    fill_with_spare_pages(&disk, &mut store, SPARE);
    apply(&mut store, &[prune(&losers)]);
    let restarted = after_power_cut(&disk, 0);
    for block in chain(6000..6016, None, 8 * SET) {
        apply(&mut store, &block.writes());
    }
    restarted
}

#[test]
fn no_power_cut_in_a_prune_takes_both_a_block_and_the_witness_of_its_last_set() {
    assert_a_prune_leaves_witnesses(&[3]);
}

// Bug 187.
#[test]
fn no_power_cut_in_a_prune_takes_both_a_block_and_its_lower_witness() {
    assert_a_prune_leaves_witnesses(&[1, 3]);
}

// Bug 187.
#[test]
#[should_panic(expected = "a set has no witness")]
fn no_power_cut_in_a_prune_takes_both_a_set_and_its_witness() {
    assert_a_prune_leaves_witnesses(&[0, 1, 2, 3]);
}

/// Cuts the power at each step of pruning a block of four sets.
fn assert_a_prune_leaves_witnesses(sets: &[u16]) {
    let loser = Block::new(3, None, 3 * SET);
    let disk = FrailDisk::default();
    let mut store = open_on(&disk);
    apply(&mut store, &loser.writes());
    disk.machine().history = Some(Vec::new());
    apply(&mut store, &[prune([&loser])]);
    let mut images = disk.machine().history.take().unwrap();
    images.push(disk.machine().image.clone());
    for (step, image) in images.iter().enumerate() {
        for seed in 0..4 {
            let store = open_on(&FrailDisk::new(image.after_power_cut(seed)));
            let is_held = !store.reader().blocks(Slot(3)).is_empty();
            assert!(
                is_held || sets.iter().all(|set| numbers(&store, 3).contains(set)),
                "a set has no witness at step {step}"
            );
        }
    }
}

/// A full disk with no witness in its spare pages, which has then been given the lower witnesses of slot 3000.
fn full_with_lower_witnesses() -> (FrailDisk, Store) {
    let (disk, mut store) = crowded(10);
    fill(&disk);
    let sets = Block::new(3000, None, 20 * SET).sets;
    let mut shreds =
        Vec::from_iter(sets.iter().map(|set| CodedSet::encode(set).unwrap().shred(0).into()));
    apply(&mut store, &[Write::Witnesses(shreds.split_off(20)), Write::LowerWitnesses(shreds)]);
    (disk, store)
}

// Bug 187.
#[test]
fn lower_witnesses_leave_the_spare_pages_alone_and_are_written_once_there_is_room() {
    let (disk, mut store) = full_with_lower_witnesses();
    apply(&mut store, &keep((4000..).take(LEAST_SPARE - 1)));
    let restarted = after_power_cut(&disk, 0);
    assert!((4000..).take(LEAST_SPARE - 1).all(|slot| numbers(&restarted, slot).len() == 1));
    assert_eq!(numbers(&store, 3000).len(), 21);
    disk.machine().capacity = None;
    store_rooted(&mut store, &chain(5000..5001, None, 100));
    assert_eq!(numbers(&after_power_cut(&disk, 0), 3000).len(), 21);
}

// Bug 86.
#[test]
#[should_panic(expected = "there was no room for them")]
fn lower_witnesses_survive_a_full_disk_and_a_restart() {
    let (disk, _store) = full_with_lower_witnesses();
    assert_eq!(numbers(&after_power_cut(&disk, 0), 3000).len(), 21, "there was no room for them");
}

// Bug 229.
#[test]
fn lower_witnesses_are_written_once_there_is_room_although_the_chain_has_halted() {
    let (disk, mut store) = full_with_lower_witnesses();
    disk.machine().capacity = None;
    apply(&mut store, &Block::new(5000, None, 100).writes());
    assert_eq!(numbers(&after_power_cut(&disk, 0), 3000).len(), 21, "nothing tried them again");
}

// Bug 226.
#[test]
fn no_power_cut_leaves_witnesses_of_a_rooted_block_or_takes_them_before_it_is_held() {
    let block = Block::new(0x1_2345, None, 3 * SET);
    let disk = FrailDisk::default();
    let mut store = open_on(&disk);
    let shreds = block.sets[..3].iter().map(|set| CodedSet::encode(set).unwrap().shred(0).into());
    apply(&mut store, &[Write::LowerWitnesses(shreds.collect())]);
    disk.machine().history = Some(Vec::new());
    store_rooted(&mut store, std::slice::from_ref(&block));
    let mut images = disk.machine().history.take().unwrap();
    images.push(disk.machine().image.clone());
    for (step, image) in images.iter().enumerate() {
        for seed in 0..4 {
            let disk = Arc::new(FrailDisk::new(image.after_power_cut(seed)));
            let (store, recovered) = Store::open_on(disk, Path::new("/data"), CLUSTER).unwrap();
            let kept = numbers(&store, 0x1_2345).len();
            let is_held = !store.reader().blocks(Slot(0x1_2345)).is_empty();
            assert!(is_held || kept == 3, "before step {step}");
            assert!(recovered.root.is_none() || kept == 0, "before step {step}");
        }
    }
    assert_eq!(disk.machine().image.bytes_under(Path::new("/data/older-witnesses")), 0);
}

/// A store that holds forty forks of this size, in a bucket four directories deep.
fn with_forks(bytes: usize) -> (FrailDisk, Store, Vec<Block>) {
    let disk = FrailDisk::default();
    let mut store = open_on(&disk);
    let forks = chain(0x112_3410..0x112_3438, None, bytes);
    forks.iter().for_each(|block| apply(&mut store, &block.writes()));
    (disk, store, forks)
}

/// How many more syncs a prune of forty forks takes, so many at once, if they leave lower witnesses.
fn syncs_for_lower_witnesses(at_once: usize) -> usize {
    let [with, without] = [3 * SET, 100].map(|bytes| {
        let (disk, mut store, forks) = with_forks(bytes);
        let before = disk.machine().syncs;
        forks.chunks(at_once).for_each(|forks| apply(&mut store, &[prune(forks)]));
        disk.machine().syncs - before
    });
    with - without
}

// Bug 258.
#[test]
fn a_lost_slot_costs_a_sync_of_its_file_and_shares_one_of_its_bucket() {
    for at_once in [1, 40] {
        let syncs = syncs_for_lower_witnesses(at_once);
        assert!(syncs <= 40 + 40 / at_once + 5, "{syncs} syncs, {at_once} at once");
    }
}

// Bug 258.
#[test]
#[should_panic(expected = "each slot has a sync of its own")]
fn the_lower_witnesses_of_one_prune_share_their_syncs() {
    assert!(syncs_for_lower_witnesses(40) < 20, "each slot has a sync of its own");
}

// Bug 258.
#[test]
fn a_prune_frees_inodes_for_blocks_and_its_lower_witnesses_wait_for_more() {
    let (disk, mut store, forks) = with_forks(3 * SET);
    let files = disk.machine().image.files().len();
    disk.machine().most_files = Some(files);
    apply(&mut store, &[prune(&forks)]);
    store_rooted(&mut store, &chain(0x112_3440..0x112_3454, None, 100));
    let all_have = |sets: &[u16]| {
        let restarted = after_power_cut(&disk, 0);
        let has = |slot| sets.iter().all(|set| numbers(&restarted, slot).contains(set));
        (0x112_3410..0x112_3438).all(has)
    };
    assert!(all_have(&[3]));
    disk.machine().most_files = Some(10 * files);
    store.retry_witnesses();
    assert!(all_have(&[1, 3]));
}

// Bug 258.
#[test]
fn a_confirmed_witness_survives_a_power_cut_wherever_an_earlier_write_to_its_bucket_was_killed() {
    let lower = |slot| [Write::LowerWitnesses(vec![witness(slot, 0)])];
    let disk = FrailDisk::default();
    let mut store = open_on(&disk);
    disk.machine().history = Some(Vec::new());
    apply(&mut store, &lower(0x112_3410));
    let images = disk.machine().history.take().unwrap();
    for (step, image) in images.into_iter().enumerate() {
        let disk = FrailDisk::new(image);
        let mut store = open_on(&disk);
        for slot in [0x112_3410, 0x112_3411, 0x112_3510] {
            apply(&mut store, &lower(slot));
            let is_kept = |seed| numbers(&after_power_cut(&disk, seed), slot).len() == 1;
            assert!((0..8).all(is_kept), "killed before step {step}");
        }
    }
}

// Bug 187.
#[test]
fn a_prune_whose_reads_fail_takes_no_block_without_its_lower_witness() {
    let loser = Block::new(3, None, 3 * SET);
    for (sound_reads, failures) in (0..12).flat_map(|it| (1..8).map(move |failures| (it, failures)))
    {
        let disk = FrailDisk::default();
        let mut store = open_on(&disk);
        apply(&mut store, &loser.writes());
        let first = disk.machine().reads + sound_reads;
        disk.machine().failing_reads = first..first + failures;
        store.apply(&[prune([&loser])]);
        disk.machine().failing_reads = 0..0;
        apply(&mut store, &[prune([&loser])]);
        assert!(numbers(&store, 3).contains(&1), "a lower witness is lost");
    }
}

// Bug 187.
#[test]
fn a_prune_waits_for_a_drive_that_goes_down_between_the_witnesses_of_a_block() {
    let loser = Block::new(3, None, 5 * SET);
    for sound_reads in 0..12 {
        let disk = FrailDisk::default();
        let mut store = open_on(&disk);
        apply(&mut store, &loser.writes());
        let first = disk.machine().reads + sound_reads;
        disk.machine().failing_reads = first..usize::MAX;
        store.apply(&[prune([&loser])]);
        disk.machine().failing_reads = 0..0;
        apply(&mut store, &[prune([&loser])]);
        assert_eq!(numbers(&store, 3), [1, 3, 5].into(), "after {sound_reads} reads");
    }
}

/// The witnesses that a prune leaves of a block of so many `sets`, while reads fail at random and until it succeeds.
fn left_on_a_flaky_drive(sets: usize, is_last_bad: bool) -> Vec<BTreeSet<u16>> {
    left_on_a_slow_flaky_drive(sets, is_last_bad, Duration::ZERO)
}

fn left_on_a_slow_flaky_drive(
    sets: usize,
    is_last_bad: bool,
    failed_read_takes: Duration,
) -> Vec<BTreeSet<u16>> {
    let (loser, disk) = (Block::new(3, None, (sets - 1) * SET + 3000), FrailDisk::default());
    apply(&mut open_on(&disk), &loser.writes());
    let mut image = disk.machine().image.clone();
    if is_last_bad {
        let path = image.files().into_keys().find(|path| path.ends_with("3")).unwrap();
        image.spoil(&path, (sets - 1) * SET + 100);
    }
    let percents = if is_last_bad { [10, 20, 30] } else { [50, 70, 85] };
    let left = (0..90).map(|seed| {
        let disk = FrailDisk::new(image.clone());
        let mut store = open_on(&disk);
        disk.machine().random.seed(seed as u64);
        disk.machine().flaky_percent = percents[seed % 3];
        disk.machine().failed_read_takes = failed_read_takes;
        disk.machine().now = Some(Instant::now());
        let is_pruned = |_| store.apply(&[prune([&loser])]).iter().all(Result::is_ok);
        assert!((0..10_000).any(is_pruned), "the prune never ends");
        disk.machine().flaky_percent = 0;
        numbers(&after_power_cut(&disk, 0), 3)
    });
    left.collect()
}

// Bug 301.
#[test]
fn a_prune_on_a_flaky_drive_takes_no_block_without_its_witness() {
    for left in left_on_a_flaky_drive(1, false) {
        assert_eq!(left, [0].into());
    }
}

// Bug 318.
#[test]
fn a_prune_on_a_slow_and_flaky_drive_takes_no_block_without_its_witness() {
    for left in left_on_a_slow_flaky_drive(1, false, Duration::from_millis(40)) {
        assert_eq!(left, [0].into());
    }
}

// Bug 318.
#[test]
#[should_panic(expected = "a lower witness is lost")]
fn a_prune_on_a_slow_and_flaky_drive_keeps_the_lower_witness() {
    for left in left_on_a_slow_flaky_drive(4, false, Duration::from_millis(40)) {
        assert!(left.contains(&1) || left.contains(&2), "a lower witness is lost");
    }
}

// Bugs 187 and 301.
#[test]
fn a_prune_on_a_flaky_drive_keeps_the_highest_witness_and_the_lower_one() {
    for left in left_on_a_flaky_drive(4, false) {
        assert!(left.contains(&3) && (left.contains(&1) || left.contains(&2)), "{left:?}");
    }
}

// Bug 301.
#[test]
fn a_prune_on_a_flaky_drive_keeps_the_set_before_a_last_one_with_a_bad_sector() {
    for left in left_on_a_flaky_drive(2, true) {
        assert_eq!(left, [0].into());
    }
}

/// The witnesses that a prune leaves of a block whose only set has a bad sector.
fn left_by_a_block_without_a_sound_set() -> BTreeSet<u16> {
    let (loser, disk) = (Block::new(3, None, 3000), FrailDisk::default());
    let mut store = open_on(&disk);
    apply(&mut store, &loser.writes());
    let path = disk.machine().image.files().into_keys().find(|it| it.ends_with("3")).unwrap();
    disk.machine().image.spoil(&path, 100);
    apply(&mut store, &[prune([&loser])]);
    assert!(store.reader().blocks(Slot(3)).is_empty());
    numbers(&store, 3)
}

// Bug 301.
#[test]
fn a_bad_sector_in_the_only_set_does_not_stop_a_prune() {
    left_by_a_block_without_a_sound_set();
}

/// A store in virtual time that holds one block of three sets, all of them with a bad sector.
fn with_a_wholly_damaged_block() -> (Block, FrailDisk, Store) {
    let (loser, disk) = (Block::new(3, None, 2 * SET + 3000), FrailDisk::default());
    let mut store = open_on(&disk);
    apply(&mut store, &loser.writes());
    let path = disk.machine().image.files().into_keys().find(|it| it.ends_with("3")).unwrap();
    (0..3).for_each(|set| disk.machine().image.spoil(&path, set * SET + 100));
    disk.machine().now = Some(Instant::now());
    (loser, disk, store)
}

// Bug 313.
#[test]
fn a_prune_does_not_try_for_long_if_bad_sectors_are_slow_to_fail() {
    let (loser, disk, mut store) = with_a_wholly_damaged_block();
    let began = disk.machine().now.unwrap();
    disk.machine().failed_read_takes = Duration::from_secs(1);
    apply(&mut store, &[prune([&loser])]);
    let took = disk.machine().now.unwrap() - began;
    assert!(took <= Duration::from_secs(40), "{took:?}");
}

// Bug 313.
#[test]
fn a_damaged_block_is_pruned_on_a_flaky_drive() {
    let (loser, disk, mut store) = with_a_wholly_damaged_block();
    disk.machine().random.seed(1);
    disk.machine().flaky_percent = 70;
    let is_pruned = |_| store.apply(&[prune([&loser])]).iter().all(Result::is_ok);
    assert!((0..20).any(is_pruned), "the prune never ends");
}

// Bug 187.
#[test]
#[should_panic(expected = "no set could be read")]
fn a_witness_survives_a_bad_sector_in_the_only_set() {
    assert_eq!(left_by_a_block_without_a_sound_set(), [0].into(), "no set could be read");
}

/// The witnesses that a prune leaves of a block of six sets, of which these have a bad sector.
fn left_by_a_block_with_bad_sectors(sets: &[usize]) -> BTreeSet<u16> {
    let (loser, disk) = (Block::new(3, None, 5 * SET), FrailDisk::default());
    let mut store = open_on(&disk);
    apply(&mut store, &loser.writes());
    let files = disk.machine().image.files();
    let path = files.keys().find(|path| path.ends_with("3")).unwrap();
    sets.iter().for_each(|set| disk.machine().image.spoil(path, set * SET + SET / 2));
    apply(&mut store, &[prune([&loser])]);
    assert!(store.reader().blocks(Slot(3)).is_empty());
    numbers(&store, 3)
}

// Bug 187.
#[test]
fn the_next_set_stands_in_for_a_lower_one_with_a_bad_sector() {
    assert_eq!(left_by_a_block_with_bad_sectors(&[1]), [2, 3, 5].into());
}

#[test]
fn bad_sectors_in_a_lower_set_and_the_next_do_not_stop_a_prune() {
    assert!(left_by_a_block_with_bad_sectors(&[1, 2]).is_superset(&[3, 5].into()));
}

// Bug 187.
#[test]
#[should_panic(expected = "neither set could be read")]
fn a_lower_witness_survives_bad_sectors_in_its_set_and_the_next() {
    let left = left_by_a_block_with_bad_sectors(&[1, 2]);
    assert!(left.contains(&1) || left.contains(&2), "neither set could be read");
}

// Bug 259.
#[test]
fn a_stop_on_a_full_disk_gives_a_spare_page_to_the_highest_witness_of_each_idle_version() {
    let (disk, mut store) = full_with_lower_witnesses();
    for slot in 4000..4020 {
        for set in &Block::new(slot, None, 2 * SET).sets[..2] {
            let shred = CodedSet::encode(set).unwrap().shred(0).into();
            apply(&mut store, &[Write::LowerWitnesses(vec![shred])]);
        }
    }
    let before = disk.machine().syncs;
    disk.machine().history = Some(Vec::new());
    store.close();
    assert!(disk.machine().syncs - before <= 3, "a stop waits only a second");
    let restarted = after_power_cut(&disk, 0);
    for slot in (4000..4020).rev().take(LEAST_SPARE - 1) {
        assert_eq!(numbers(&restarted, slot), [1].into(), "slot {slot}");
    }

    // There were more than the spare pages, and no witness has given way to them.
    let mut images = disk.machine().history.take().unwrap();
    images.push(disk.machine().image.clone());
    for (image, seed) in images.iter().zip(0..) {
        let store = open_on(&FrailDisk::new(image.after_power_cut(seed)));
        assert_eq!([10, 3000].map(|slot| numbers(&store, slot)), [[0].into(), [20].into()]);
    }
}
