//! Whole nodes in virtual time, one of which has trouble with its disk or its archive.

mod forgetting;

use std::io;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use kestrel_node::rig::{SteppedNode, Worker};
use kestrel_node::{Config, Error, History, Node};
use kestrel_protocol::{
    BlockInfo, Cluster, ScheduleKind, Time, Uncached, Validator, ValidatorFile, WallOffset, Write,
};
use kestrel_shred::{BlockRef, ClusterId, SecretKey, Shredder, Slot};
use kestrel_store::{Access, Disk, DiskFile, Space, Store};
use kestrel_testkit::{ArchiveFault, FrailArchive, FrailDisk};
use parking_lot::Mutex;

const NODES: usize = 3;
/// The node that has the trouble. Only this one has a limit and an archive.
const TROUBLED: usize = 2;
const GENESIS_MS: u64 = 1_800_000_000_000;
const BEGINNING: Time = Time::from_unix_ms(GENESIS_MS);
const TURN: Duration = Duration::from_millis(1);
const WORKERS: [Worker; 6] = [
    Worker::Write,
    Worker::Serve,
    Worker::ServeArchived,
    Worker::Download,
    Worker::Read,
    Worker::ReadArchived,
];

const BLOCK_BYTES: usize = 50_000;
/// The operations guide asks for at least twenty times the largest block.
const LIMIT_BYTES: u64 = 40 * BLOCK_BYTES as u64;

#[test]
fn a_node_that_misses_one_block_while_its_archive_is_down_keeps_up_with_the_new_ones() {
    for schedule in [ScheduleKind::Clock, ScheduleKind::Consensus] {
        let mut net = Net::new(schedule);
        net.grow(50, true);
        net.archive.shelf().fault = Some(ArchiveFault::Down);
        net.grow(10, true);
        assert_eq!(net.root_of(TROUBLED), net.tip, "it keeps up while it misses nothing");

        net.miss_one_block();
        net.grow(150, true);
        net.wait(10);
        assert_eq!(net.root_of(TROUBLED), net.tip, "{schedule:?}: {}", net.describe());
    }
}

#[test]
fn a_node_that_misses_more_than_its_limit_while_its_archive_is_down_keeps_up_too() {
    let mut net = Net::new(ScheduleKind::Clock);
    net.grow(50, true);
    net.archive.shelf().fault = Some(ArchiveFault::Down);
    net.is_cut_off = true;
    net.grow(60, false);
    net.is_cut_off = false;
    net.grow(100, true);
    assert_eq!(net.root_of(TROUBLED), net.tip, "{}", net.describe());
}

// Bug 2840.
#[test]
fn catching_up_on_a_full_disk_leaves_no_witnesses_of_rooted_blocks_in_the_index() {
    let mut net = Net::new(ScheduleKind::Clock);
    net.disk().machine().capacity = Some(100 * BLOCK_BYTES);
    net.restart();
    let mut chain = Vec::new();
    let mut grow = |net: &mut Net, rounds| {
        for _ in 0..rounds {
            for _ in 0..30 {
                net.block_bytes = net.slot.0 as usize * 1_037_389 % BLOCK_BYTES;
                net.grow(1, false);
                chain.extend(net.tip);
            }
            net.name_root(net.tip.unwrap());
        }
    };
    grow(&mut net, 4);
    net.archive.shelf().fault = Some(ArchiveFault::Down);
    grow(&mut net, 40);
    net.archive.shelf().fault = None;
    grow(&mut net, 10);
    net.wait(60);
    assert_eq!(net.root_of(TROUBLED), net.tip, "{}", net.describe());
    let mut reader = net.processes[TROUBLED].node.reader();
    let mut has_witness =
        |it: &&BlockRef| !kestrel_protocol::StoreReader::witnesses(&mut reader, it.slot).is_empty();
    let witnessed = Vec::from_iter(chain.iter().filter(|it| has_witness(it)).map(|it| it.slot.0));
    let index = net.disk().machine().image.bytes_under(Path::new("/data/index"));
    assert!(index < 400 * chain.len(), "{index} bytes, with the witnesses of {witnessed:?}");
}

/// The troubled node has the guide's least limit. It fills that, loses its archive, and is away for some slots.
fn back_without_its_archive(schedule: ScheduleKind, away: u64) -> Net {
    let mut net = Net::new(schedule);
    net.limit_bytes = Some(LIMIT_BYTES / 2);
    net.restart();
    net.grow(22, true);
    net.archive.shelf().fault = Some(ArchiveFault::Down);
    net.is_cut_off = true;
    net.grow(away, false);
    net.is_cut_off = false;
    net.restart();
    net
}

/// Finality may go on, or wait for this very node's votes. Its client may also name no root at all.
#[test]
fn a_node_that_returns_while_its_archive_is_down_takes_each_new_block_as_it_comes() {
    for schedule in [ScheduleKind::Clock, ScheduleKind::Consensus] {
        // If slots follow consensus, only a root covers the missed ones, which are not open after a restart.
        let unrooted = [(25, 0), (100, 0)].into_iter().filter(|_| schedule.is_clock());
        for (away, roots) in [(25, 25), (100, 100), (100, 1)].into_iter().chain(unrooted) {
            let mut net = back_without_its_archive(schedule, away);
            for named in 0..away {
                if named < roots {
                    net.name_root(net.tip.unwrap());
                }
                net.grow(1, false);
                let mut held = net.processes[TROUBLED].node.protocol().forks();
                assert!(
                    held.any(|(info, _)| Some(info.block) == net.tip)
                        || net.root_of(TROUBLED) == net.tip,
                    "{schedule:?}, {away}, {roots}: it lacks the new block: {}",
                    net.describe()
                );
            }
            assert_eq!(net.processes[TROUBLED].node.protocol().tip(), net.tip);
        }
    }
}

#[test]
fn a_node_that_took_new_blocks_over_its_limit_catches_up_and_is_within_it_once_its_archive_is_back()
{
    let mut net = back_without_its_archive(ScheduleKind::Clock, 300);
    net.grow(60, true);
    let bytes = |net: &Net| net.local_bytes();
    net.archive.shelf().fault = None;
    net.grow(15, true);
    let most = bytes(&net);
    for _ in 0..150 {
        net.grow(1, true);
        assert!(bytes(&net) <= most + 2 * BLOCK_BYTES, "{}", net.describe());
    }
    assert_eq!(net.root_of(TROUBLED), net.tip, "{}", net.describe());
    assert!(bytes(&net) as u64 <= LIMIT_BYTES / 2, "{}", net.describe());
}

#[test]
fn new_blocks_over_the_limit_do_not_slow_the_catching_up_once_the_archive_is_back() {
    let mut net = back_without_its_archive(ScheduleKind::Clock, 300);
    net.grow(60, true);
    net.archive.shelf().fault = None;
    let slots = (1..300).find(|_| {
        net.grow(1, true);
        net.root_of(TROUBLED) >= net.tip.map(|tip| BlockRef { slot: Slot(tip.slot.0 - 2), ..tip })
    });
    assert!(slots.is_some_and(|it| it <= 4), "it took {slots:?} slots");
}

// Bug 734.
#[test]
fn blocks_that_never_connect_stay_within_the_limit_while_the_archive_is_down() {
    let mut net = Net::new(ScheduleKind::Clock);
    net.archive.shelf().fault = Some(ArchiveFault::Down);
    net.tip = Some(BlockRef::made_up(net.slot.next(), 1));
    net.wait(1);
    net.grow(150, false);
    assert!(net.local_bytes() as u64 <= LIMIT_BYTES, "over its limit: {}", net.describe());
}

// Bug 1563.
#[test]
fn orphans_whose_made_up_parent_has_the_slot_of_a_connected_block_stay_within_the_limit() {
    for (kind, offset) in [("an empty", 1), ("a connected", 0)] {
        let (mut net, limit) = (Net::with_blocks_of(ScheduleKind::Clock, 250_000), 8_000_000);
        net.limit_bytes = Some(limit);
        net.restart();
        net.archive.shelf().fault = Some(ArchiveFault::Down);
        net.grow(1, false);
        let parent = BlockRef::made_up(Slot(net.slot.0 + offset), 1);
        net.wait(1);
        for _ in 0..80 {
            net.tip = Some(parent);
            net.grow(1, false);
            let bytes = net.local_bytes() as u64;
            assert!(
                bytes <= limit,
                "over its limit with the parent in {kind} slot: {}",
                net.describe()
            );
        }
    }
}

/// The archive is down, and blocks that never connect have had all their room. The next block begins another chain.
fn full_of_orphans() -> Net {
    let mut net = Net::new(ScheduleKind::Clock);
    net.archive.shelf().fault = Some(ArchiveFault::Down);
    net.tip = Some(BlockRef::made_up(net.slot.next(), 1));
    net.wait(1);
    net.grow(40, false);
    assert!(!net.holds_tip(), "{}", net.describe());
    net.tip = None;
    net
}

// Bug 734.
#[test]
fn a_node_that_is_full_of_orphans_takes_blocks_that_connect_as_they_come() {
    let mut net = full_of_orphans();
    for _ in 0..60 {
        net.grow(1, false);
        assert!(net.holds_tip(), "{}", net.describe());
    }
}

// Bug 734.
#[test]
fn a_node_that_is_full_of_orphans_takes_another_only_for_its_client_even_after_a_restart() {
    let mut net = full_of_orphans();
    net.restart();
    net.tip = Some(BlockRef::made_up(net.slot, 2));
    net.grow(1, false);
    net.wait(20);
    assert!(!net.holds_tip());
    let troubled = net.handles().remove(TROUBLED);
    net.call(troubled.await_block(net.tip.unwrap().id)).unwrap();
}

// Bug 734. The longer gap has more sets than two walks visit.
#[test]
fn a_node_that_is_full_of_orphans_closes_a_gap_of_any_length_without_a_root() {
    for gap in [1, 1200] {
        let mut net = full_of_orphans();
        (net.is_cut_off, net.block_bytes) = (true, 100);
        net.grow(gap, false);
        net.wait(5);
        net.is_cut_off = false;
        net.grow(150, false);
        assert_eq!(net.processes[TROUBLED].node.protocol().tip(), net.tip, "{}", net.describe());
    }
}

#[test]
fn blocks_that_never_connect_leave_the_disk_once_the_archive_is_back() {
    let mut net = Net::new(ScheduleKind::Clock);
    net.archive.shelf().fault = Some(ArchiveFault::Down);
    net.grow(50, true);
    let bytes = |net: &Net| net.local_bytes();
    net.tip = Some(BlockRef::made_up(net.slot.next(), 1));
    net.wait(1);
    net.grow(150, false);
    net.archive.shelf().fault = None;
    net.wait(10);
    assert!(bytes(&net) as u64 <= LIMIT_BYTES, "{}", net.describe());
}

/// Finality may be waiting for this very node's votes, so no further root is named.
#[test]
fn a_node_that_lacks_more_than_its_limit_connects_the_tip_with_no_archive_and_no_further_root() {
    let mut net = Net::new(ScheduleKind::Clock);
    net.archive.shelf().fault = Some(ArchiveFault::Down);
    net.is_cut_off = true;
    net.grow(120, false);
    net.is_cut_off = false;
    net.name_root(net.tip.unwrap());
    net.wait(20);
    let bytes = net.local_bytes() as u64;
    assert!(bytes <= LIMIT_BYTES, "it waits out a short outage: {}", net.describe());
    net.grow(200, false);
    assert_eq!(net.processes[TROUBLED].node.protocol().tip(), net.tip, "{}", net.describe());
}

#[test]
fn a_node_that_is_far_behind_a_halt_stays_within_its_limit_however_long_a_slow_archive_takes() {
    let mut net = Net::new(ScheduleKind::Clock);
    net.is_cut_off = true;
    net.grow(200, false);
    (net.is_cut_off, net.archive_step) = (false, Duration::from_secs(3));
    net.name_root(net.tip.unwrap());
    for _ in 0..60 {
        net.wait(1);
        let bytes = net.local_bytes() as u64;
        assert!(bytes <= LIMIT_BYTES, "{}", net.describe());
    }
}

// Bug 321.
#[test]
fn a_node_on_an_old_backup_fills_the_gaps_between_its_recent_blocks_within_its_limit() {
    for schedule in [ScheduleKind::Clock, ScheduleKind::Consensus] {
        let (mut net, limit) = (Net::new(schedule), 340_000);
        (net.limit_bytes, net.block_bytes) = (Some(limit), 12_000);
        net.restart();
        net.grow(10, true);
        let backup = net.disk().machine().image.after_power_cut(0);
        net.grow(80, true);
        net.processes.pop();
        net.disk().machine().image = backup;
        net.processes.push(net.start(TROUBLED));
        net.peak_bytes = Some(0);
        for slot in 0..52 {
            net.is_cut_off = slot % 2 == 0;
            net.grow(1, false);
        }
        net.grow(30, true);
        assert_eq!(net.root_of(TROUBLED), net.tip, "{schedule:?}: {}", net.describe());
        assert!(
            net.peak_bytes <= Some(limit),
            "{schedule:?}: over its limit: {:?}",
            net.peak_bytes
        );
    }
}

// Bugs 562 and 726.
#[test]
fn catching_up_and_filling_in_neither_stall_nor_fail_a_write_however_the_archiver_is_timed() {
    catch_up_with_a_random_archiver(|limit| limit > TINY_LIMIT_BYTES);
}

// Bug 1567.
#[test]
#[should_panic(expected = "far over its limit")]
fn catching_up_and_filling_in_stay_near_a_tiny_limit_however_the_archiver_is_timed() {
    catch_up_with_a_random_archiver(|limit| limit <= TINY_LIMIT_BYTES);
}

const TINY_LIMIT_BYTES: u64 = 100_000;

fn catch_up_with_a_random_archiver(is_peak_judged: fn(u64) -> bool) {
    for seed in 0..std::env::var("SEEDS").map_or(6, |it| it.parse().unwrap()) {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut net = Net::new([ScheduleKind::Clock, ScheduleKind::Consensus][random.usize(..2)]);
        net.limit_bytes = random.choice([0, TINY_LIMIT_BYTES, 580_000, LIMIT_BYTES / 2]);
        net.block_bytes = random.usize(100..BLOCK_BYTES);
        net.restart();
        net.is_cut_off = true;
        net.grow(60, false);
        net.is_cut_off = false;
        let joiner = net.handles().remove(TROUBLED);
        if random.bool() {
            net.call(joiner.start_from(net.tip.unwrap())).unwrap();
            net.run_until(net.now + TURN * random.u32(..20));
            net.call(joiner.fill_from(Slot(0))).unwrap();
        }
        net.name_root(net.tip.unwrap());
        net.peak_bytes = Some(0);
        let is_done = (0..400).any(|step| {
            net.archive_step = TURN * random.u32(..800);
            net.archive.shelf().fault = (step < 10 && random.bool()).then_some(ArchiveFault::Down);
            net.run_until(net.now + TURN * random.u32(..1000));
            let status = net.call(joiner.status()).unwrap();
            status.root == net.tip && status.start.is_none()
        });
        assert!(is_done, "seed {seed}: {}", net.describe());
        assert_eq!(net.call(joiner.stats()).unwrap().disk.failed_writes, 0, "seed {seed}");
        let (limit, peak) = (net.limit_bytes.unwrap(), net.peak_bytes.unwrap());
        if is_peak_judged(limit) {
            assert!(peak < LIMIT_BYTES, "seed {seed}: {peak} is far over its limit of {limit}");
        }
    }
}

/// The troubled node's disk is full of blocks. It misses `gap` more, and is told to start at the next.
fn joiner_on_a_full_disk(schedule: ScheduleKind, gap: u64, fills: bool) -> Net {
    let mut net = Net::new(schedule);
    net.grow(60, false);
    let bytes = net.disk().machine().image.bytes_under(Path::new("/data"));
    net.disk().machine().capacity = Some(bytes);
    net.is_cut_off = true;
    net.grow(gap + 1, false);
    net.is_cut_off = false;
    let joiner = net.handles().remove(TROUBLED);
    if fills {
        net.call(joiner.fill_from(Slot(0))).unwrap();
    }
    net.call(joiner.start_from(net.tip.unwrap())).unwrap();
    net
}

fn assert_disk_is_freed(net: &Net) {
    let bytes = net.local_bytes() as u64;
    assert!(bytes <= LIMIT_BYTES, "its disk stays full: {}", net.describe());
}

#[test]
fn a_joiner_frees_a_disk_that_the_blocks_before_its_start_have_filled() {
    let mut net = joiner_on_a_full_disk(ScheduleKind::Clock, 1, true);
    net.grow(30, true);
    net.wait(40);
    assert_disk_is_freed(&net);
}

#[test]
fn a_joiner_frees_such_a_disk_unasked_across_a_gap_and_after_an_outage_of_its_archive() {
    for schedule in [ScheduleKind::Clock, ScheduleKind::Consensus] {
        let mut net = joiner_on_a_full_disk(schedule, 10, false);
        net.archive.shelf().fault = Some(ArchiveFault::Down);
        net.grow(10, true);
        net.restart();
        net.archive.shelf().fault = None;
        net.grow(80, true);
        assert_disk_is_freed(&net);
        assert_eq!(net.root_of(TROUBLED), net.tip, "{schedule:?}: {}", net.describe());
    }
}

#[test]
fn a_node_that_is_given_an_archive_keeps_up_while_its_old_blocks_move() {
    let mut net = Net::new(ScheduleKind::Clock);
    net.limit_bytes = None;
    net.restart();
    net.grow(600, true);

    // The steps of the operations guide. The archive takes blocks four times as fast as they are made.
    net.limit_bytes = Some(LIMIT_BYTES);
    net.archive_step = Duration::from_millis(400);
    net.restart();
    net.miss_one_block();
    net.grow(50, true);
    assert_eq!(net.root_of(TROUBLED), net.tip, "{}", net.describe());
}

/// Empties the archive of all that has moved to it but the latest ten blocks, and returns the slots of the others.
fn lose_old_objects(net: &mut Net) -> Vec<Slot> {
    net.grow(120, true);
    let old = Vec::from_iter(net.archive.shelf().objects.keys().cloned());
    let reader = net.processes[TROUBLED].node.reader();
    let moved = reader.chain(..reader.archived_before(), usize::MAX).unwrap();
    let slots = Vec::from_iter(moved.iter().map(|info| info.block.slot));
    assert!(slots.len() > 70);
    net.grow(10, true);
    net.archive.shelf().objects.retain(|name, _| name == "identity" || !old.contains(name));
    slots
}

fn read_slot(net: &mut Net, slot: Slot) -> Result<Vec<u8>, Error> {
    let handle = net.processes[TROUBLED].handle.clone();
    net.call(async { handle.block(slot, None).await?.read_to_end().await })
}

// Bug 236.
#[test]
fn blocks_that_the_archive_has_lost_are_fetched_again_within_the_limit() {
    let mut net = Net::new(ScheduleKind::Clock);
    let lost = lose_old_objects(&mut net);
    net.archive_step = Duration::from_millis(400);
    for &slot in &lost {
        assert!(matches!(read_slot(&mut net, slot), Err(Error::Damaged(_))));
    }
    for _ in 0..600 {
        net.grow(1, true);
        let bytes = net.local_bytes();
        assert!(bytes as u64 <= LIMIT_BYTES, "the blocks take {bytes} bytes");
    }
    lost.iter().for_each(|&slot| assert!(read_slot(&mut net, slot).is_ok(), "slot {slot}"));
}

fn lose_at_peers(net: &mut Net, gone: &[Slot]) {
    for (process, disk) in net.processes.drain(..).zip(&net.disks[..TROUBLED]) {
        let reader = process.node.reader();
        for &slot in gone {
            let block = reader.rooted(slot).unwrap().unwrap().block;
            let (file, place) = reader.locate(block).unwrap().remove(0);
            disk.machine().image.edit(&file, |bytes| bytes[place.start as usize] ^= 1);
        }
    }
    net.processes = (0..NODES).map(|node| net.start(node)).collect();
    net.wait(5);
}

// Bug 1321.
#[test]
fn a_block_whose_object_is_put_back_is_no_longer_sought_from_peers() {
    let mut net = Net::new(ScheduleKind::Clock);
    net.grow(60, true);
    net.is_cut_off = true;
    let oldest = net.processes[TROUBLED].node.reader().chain(.., 1).unwrap()[0].block;
    let is_sought = |net: &Net| net.processes[TROUBLED].node.protocol().is_mending(oldest);
    let lost = net.archive.shelf().objects.pop_first();
    assert!(matches!(read_slot(&mut net, oldest.slot), Err(Error::Damaged(_))));
    net.wait(20);
    assert!(is_sought(&net));
    net.archive.shelf().objects.extend(lost);
    net.wait(6);
    assert!(!is_sought(&net));
}

// Bug 285.
#[test]
fn lost_blocks_that_nobody_has_do_not_hold_up_those_that_a_peer_has() {
    let mut net = Net::new(ScheduleKind::Clock);
    let lost = lose_old_objects(&mut net);
    let (held, gone): (Vec<Slot>, Vec<Slot>) = lost.iter().partition(|slot| slot.0 % 8 == 0);
    lose_at_peers(&mut net, &gone);
    gone.iter().for_each(|&slot| assert!(read_slot(&mut net, slot).is_err()));
    net.wait(3);
    // Reading ahead for a peer may have found some of these lost already.
    held.iter().for_each(|&slot| _ = read_slot(&mut net, slot));
    net.wait(3);
    held.iter().for_each(|&slot| assert!(read_slot(&mut net, slot).is_ok(), "slot {slot} waits"));
    gone.iter().for_each(|&slot| assert!(read_slot(&mut net, slot).is_err()));
}

// Bug 315.
#[test]
fn steady_reads_of_lost_blocks_that_nobody_has_do_not_hold_up_those_that_a_peer_has() {
    let mut net = Net::new(ScheduleKind::Clock);
    net.grow(200, true);
    let lost = lose_old_objects(&mut net);
    let (mut held, gone): (Vec<Slot>, Vec<Slot>) = lost.iter().partition(|slot| slot.0 % 16 == 0);
    lose_at_peers(&mut net, &gone);
    // For 12 s, one client reads 20 new blocks in a second. Another tries its own twice a second.
    for (reads, &slot) in gone[..240].iter().enumerate() {
        if reads % 10 == 9 {
            held.retain(|&slot| read_slot(&mut net, slot).is_err());
        }
        assert!(read_slot(&mut net, slot).is_err());
        net.run_until(net.now + Duration::from_millis(50));
    }
    held.retain(|&slot| read_slot(&mut net, slot).is_err());
    assert!(held.is_empty(), "{} blocks that a peer has still wait", held.len());
}

#[test]
fn a_damaged_local_block_is_mended_while_those_that_the_archive_has_lost_wait_for_room() {
    let mut net = Net::new(ScheduleKind::Clock);
    let lost = lose_old_objects(&mut net);
    let local = net.tip.unwrap();
    net.archive.shelf().fault = Some(ArchiveFault::Full);
    net.grow(10, true);
    lost.iter().for_each(|&slot| assert!(read_slot(&mut net, slot).is_err()));
    let (file, place) = net.processes[TROUBLED].node.reader().locate(local).unwrap().remove(0);
    net.disk().machine().image.edit(&file, |bytes| bytes[place.start as usize] ^= 1);
    net.wait(10);
    let _ = read_slot(&mut net, local.slot);
    net.wait(2);
    assert!(read_slot(&mut net, local.slot).is_ok());
    assert!(read_slot(&mut net, lost[0]).is_err());
}

/// Finality may be waiting for this very node's votes, which need a connected tip.
#[test]
fn a_node_that_was_away_while_the_root_stood_still_connects_the_tip_without_a_new_root() {
    let mut net = Net::new(ScheduleKind::Clock);
    net.grow(50, true);
    net.is_cut_off = true;
    net.grow(60, false);
    net.is_cut_off = false;
    net.grow(150, false);
    net.wait(10);
    assert_eq!(net.processes[TROUBLED].node.protocol().tip(), net.tip, "{}", net.describe());
}

#[test]
fn a_disk_that_filled_while_the_root_stood_still_is_emptied_once_a_held_block_is_rooted() {
    let mut net = Net::new(ScheduleKind::Consensus);
    net.disk().machine().capacity = Some(2 * LIMIT_BYTES as usize);
    net.block_bytes = 100;
    net.grow(50, true);
    while !net.processes[TROUBLED].node.protocol().has_disk_fault() {
        net.grow(1, false);
    }
    // The block is on the troubled node's disk already, with all its ancestors.
    let held = net.processes[TROUBLED].node.protocol().tip().unwrap();
    net.name_root(held);
    net.grow(150, false);
    assert_eq!(net.root_of(TROUBLED), Some(held), "{}", net.describe());
}

/// The blocks that keep coming fail to be written, and must not hold back the one that frees the disk.
#[test]
fn a_disk_that_is_full_of_forks_takes_the_next_finalized_block_with_or_without_an_archive() {
    for limit_bytes in [Some(LIMIT_BYTES), None] {
        let mut net = Net::new(ScheduleKind::Clock);
        net.limit_bytes = limit_bytes;
        net.restart();
        net.disk().machine().capacity = Some(3 * LIMIT_BYTES as usize);
        net.grow(5, true);
        let root = net.tip;
        while !net.processes[TROUBLED].node.protocol().has_disk_fault() {
            net.grow(1, false);
        }
        net.tip = root;
        net.grow(40, true);
        assert_eq!(net.root_of(TROUBLED), net.tip, "{limit_bytes:?}: {}", net.describe());
    }
}

#[test]
fn a_node_that_is_far_behind_stays_within_its_limit_while_its_archive_works() {
    // The slower archive takes at most four blocks in each slot, so the node often has to wait for it.
    for (step_ms, slots) in [(0, 100), (400, 300)] {
        let mut net = Net::new(ScheduleKind::Clock);
        net.archive_step = Duration::from_millis(step_ms);
        net.is_cut_off = true;
        net.grow(300, false);
        net.is_cut_off = false;
        net.name_root(net.tip.unwrap());
        for _ in 0..slots {
            net.grow(1, true);
            let bytes = net.local_bytes() as u64;
            assert!(bytes <= LIMIT_BYTES + 2 * BLOCK_BYTES as u64, "{}", net.describe());
        }
        assert_eq!(net.root_of(TROUBLED), net.tip, "{}", net.describe());
    }
}

#[test]
fn a_node_that_led_while_it_was_cut_off_catches_up_without_a_larger_disk() {
    let mut net = Net::new(ScheduleKind::Consensus);
    net.disk().machine().capacity = Some(2 * LIMIT_BYTES as usize);
    net.grow(50, true);
    net.is_cut_off = true;
    for _ in 0..100 {
        net.grow(1, false);
        net.lead_on_own_tip();
    }
    net.is_cut_off = false;
    net.grow(100, true);
    net.restart();
    net.grow(100, true);
    net.wait(10);
    assert_eq!(net.root_of(TROUBLED), net.tip, "{}", net.describe());
}

#[test]
fn a_bad_sector_in_a_slot_with_two_versions_is_mended_and_the_disk_fault_ends() {
    let mut net = Net::new(ScheduleKind::Consensus);
    net.grow(5, true);
    let rooted = net.tip;
    net.grow(1, false);
    let winner = net.tip.unwrap();
    net.plant_rival(winner.slot, rooted);
    let (path, place) = net.processes[TROUBLED].node.reader().locate(winner).unwrap().remove(0);
    net.sectors.spoil(&path, place.start);

    net.grow(150, true);
    let handle = net.processes[TROUBLED].handle.clone();
    let read = async { handle.block_by_id(winner.id).await?.read_to_end().await };
    let (read, fault) = (net.call(read).map(|it| it.len()), net.call(handle.status()).unwrap());
    assert_eq!((read, fault.disk_fault), (Ok(BLOCK_BYTES), false), "{}", net.describe());
}

#[test]
fn a_bad_sector_near_the_end_of_a_set_is_mended_and_causes_no_lasting_disk_fault() {
    let mut net = Net::new(ScheduleKind::Consensus);
    net.grow(5, true);
    let victim = net.tip.unwrap();
    net.grow(5, true);
    let (path, place) = net.processes[TROUBLED].node.reader().locate(victim).unwrap().remove(0);
    net.sectors.spoil(&path, place.end - 1);
    net.restart();

    net.grow(150, true);
    let handle = net.processes[TROUBLED].handle.clone();
    let read = async { handle.block_by_id(victim.id).await?.read_to_end().await };
    let read = net.call(read).map(|it| it.len());
    assert!(read == Ok(BLOCK_BYTES) && net.root_calls.0 < 10, "{read:?}; {}", net.describe());
}

#[test]
fn a_store_opens_with_a_bad_sector_in_a_set_or_in_one_of_two_copies() {
    let mut net = Net::new(ScheduleKind::Consensus);
    net.grow(5, true);
    net.grow(1, false);
    let (fork, place) =
        net.processes[TROUBLED].node.reader().locate(net.tip.unwrap()).unwrap().remove(0);
    net.processes.pop();
    let image = net.disk().machine().image.clone();
    let copies = ["identity", "head", "checkpoint"].map(|it| (Path::new("/data").join(it), 0));
    let refusals = copies.into_iter().chain([(fork, place.end - 1)]).filter_map(|bad| {
        let disk = BadSector {
            disk: FrailDisk::new(image.clone()),
            bad: Arc::new(Some(bad).into()),
            shared_bytes: 0,
        };
        let opened = Store::open_on(Arc::new(disk), Path::new("/data"), net.cluster.id());
        opened.err().map(|error| error.to_string())
    });
    assert_eq!(Vec::from_iter(refusals), Vec::<String>::new());
}

/// Keeps the leader signing after a test has planted a rival of its block.
struct PlantsRivals;

impl kestrel_node::Hook for PlantsRivals {
    fn shares_key(&self) -> bool {
        true
    }
}

/// A disk on which one sector of one file cannot be read, until that file is replaced or removed.
#[derive(Clone, Debug, Default)]
struct BadSector {
    disk: FrailDisk,
    bad: Arc<Mutex<Option<(PathBuf, u64)>>>,
    /// What other programs' files take, beyond the capacity of `disk`.
    shared_bytes: u64,
}

impl BadSector {
    fn spoil(&self, path: &Path, offset: u64) {
        *self.bad.lock() = Some((path.into(), offset));
    }

    fn forget(&self, path: &Path) {
        self.bad.lock().take_if(|(bad, _)| bad == path);
    }
}

impl Disk for BadSector {
    fn open(&self, path: &Path, access: Access) -> io::Result<Box<dyn DiskFile>> {
        let bad = self.bad.lock().clone().filter(|(bad, _)| bad == path).map(|(_, offset)| offset);
        Ok(Box::new(SpoiltFile { file: self.disk.open(path, access)?, bad }))
    }

    fn space(&self, dir: &Path) -> Option<Space> {
        let space = self.disk.space(dir)?;
        Some(Space { total_bytes: space.total_bytes + self.shared_bytes, ..space })
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        self.disk.list(dir)
    }

    fn create_dir(&self, dir: &Path) -> io::Result<()> {
        self.disk.create_dir(dir)
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        self.disk.sync_dir(dir)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.disk.rename(from, to).inspect(|()| self.forget(to))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.disk.remove(path).inspect(|()| self.forget(path))
    }

    fn lock(&self, dir: &Path) -> io::Result<Box<dyn Send + Sync>> {
        self.disk.lock(dir)
    }

    fn fill_random(&self, bytes: &mut [u8]) -> io::Result<()> {
        self.disk.fill_random(bytes)
    }

    fn now(&self) -> Instant {
        self.disk.now()
    }
}

struct SpoiltFile {
    file: Box<dyn DiskFile>,
    bad: Option<u64>,
}

impl DiskFile for SpoiltFile {
    fn allocate(&self, range: std::ops::Range<u64>) -> io::Result<()> {
        self.file.allocate(range)
    }

    fn punch(&self, range: std::ops::Range<u64>) -> io::Result<()> {
        self.file.punch(range)
    }

    fn allocated(&self) -> io::Result<u64> {
        self.file.allocated()
    }

    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let range = offset..offset + buffer.len() as u64;
        if self.bad.is_some_and(|bad| range.contains(&bad)) {
            return Err(io::Error::other("the drive cannot read this sector"));
        }
        self.file.read_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_at(bytes, offset)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.file.truncate(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }
}

struct Process {
    handle: Node,
    node: SteppedNode,
    inbox: Vec<Vec<u8>>,
    archive_at: Time,
    /// The archiver cannot be woken before this, since it is moving blocks.
    busy_until: Time,
    scrub_at: Time,
}

struct Net {
    cluster: Cluster,
    disks: [FrailDisk; NODES],
    /// The troubled node's disk.
    sectors: BadSector,
    archive: FrailArchive,
    processes: Vec<Process>,
    /// Whether every packet to and from the troubled node is lost.
    is_cut_off: bool,
    block_bytes: usize,
    /// The troubled node's limit, as of its next start. Without one it has no archive.
    limit_bytes: Option<u64>,
    /// Whether a node may forget blocks, as of its next start.
    may_forget: bool,
    /// How long each step of its archiver takes.
    archive_step: Duration,
    now: Time,
    /// Stands for the beginning, in the clocks of the disks.
    origin: Instant,
    slot: Slot,
    /// The latest block of the chain that node 0 leads.
    tip: Option<BlockRef>,
    /// How many of the troubled node's calls to set its root have failed for its disk, and of how many.
    root_calls: (usize, usize),
    /// The most that its segments have taken since this was set.
    peak_bytes: Option<u64>,
}

fn key(node: usize) -> SecretKey {
    SecretKey::from_seed([node as u8 + 1; 32])
}

impl Net {
    fn new(schedule: ScheduleKind) -> Self {
        Self::with_blocks_of(schedule, BLOCK_BYTES)
    }

    fn with_blocks_of(schedule: ScheduleKind, block_bytes: usize) -> Self {
        let validators = (0..NODES).map(|node| {
            Validator::new(key(node).public(), 1, ([10, 0, 0, node as u8 + 1], 8000).into())
        });
        let mut file = ValidatorFile::new(ClusterId([9; 32]), GENESIS_MS, validators.collect());
        (file.schedule, file.max_block_bytes) = (schedule, block_bytes);
        if schedule.is_clock() {
            file.leaders = vec![key(0).public()];
        }
        let disks: [FrailDisk; NODES] = Default::default();
        let mut net = Self {
            cluster: Cluster::new(file).unwrap(),
            sectors: BadSector {
                disk: disks[TROUBLED].clone(),
                bad: Arc::default(),
                shared_bytes: 0,
            },
            disks,
            archive: FrailArchive::new(1),
            processes: Vec::new(),
            is_cut_off: false,
            block_bytes,
            limit_bytes: Some(LIMIT_BYTES),
            may_forget: false,
            archive_step: Duration::ZERO,
            now: BEGINNING,
            origin: Instant::now(),
            slot: Slot(0),
            tip: None,
            root_calls: (0, 0),
            peak_bytes: None,
        };
        net.processes = (0..NODES).map(|node| net.start(node)).collect();
        for handle in net.handles() {
            net.call(handle.allow_signing_from(Slot(0))).unwrap();
            net.call(handle.set_last_root(None)).unwrap();
            net.call(handle.ready()).unwrap();
        }
        net
    }

    fn start(&self, node: usize) -> Process {
        let mut config = Config::new(self.cluster.clone(), key(node), "/data");
        config.disk = Some(Arc::new(self.disks[node].clone()));
        config.hook = Some(Box::new(PlantsRivals));
        if node == TROUBLED {
            config.disk = Some(Arc::new(self.sectors.clone()));
            let archive = Arc::new(self.archive.clone());
            config.history =
                self.limit_bytes.map(|local_limit_bytes| History { archive, local_limit_bytes });
        }
        config.allow_forgetting = self.may_forget;
        // This is refused unless the disk is new.
        _ = Node::format(&config);
        let (compute, now) = (Arc::new(Uncached), self.now);
        let (handle, node) = SteppedNode::start(config, 0, compute, now, WallOffset(0)).unwrap();
        Process { handle, node, inbox: Vec::new(), archive_at: now, busy_until: now, scrub_at: now }
    }

    fn restart(&mut self) {
        self.processes.pop();
        self.processes.push(self.start(TROUBLED));
    }

    fn disk(&self) -> &FrailDisk {
        &self.disks[TROUBLED]
    }

    /// What the troubled node's segments take, without the blank reserve at their end.
    fn local_bytes(&self) -> usize {
        self.disk().machine().image.written_bytes_under(Path::new("/data/segments"))
    }

    fn handles(&self) -> Vec<Node> {
        self.processes.iter().map(|it| it.handle.clone()).collect()
    }

    fn root_of(&self, node: usize) -> Option<BlockRef> {
        self.processes[node].node.protocol().root()
    }

    fn holds_tip(&self) -> bool {
        let mut held = self.processes[TROUBLED].node.protocol().forks();
        held.any(|(info, _)| Some(info.block) == self.tip)
    }

    fn describe(&self) -> String {
        let protocol = self.processes[TROUBLED].node.protocol();
        format!(
            "in slot {}, its root is in slot {:?}, it holds {} blocks above that, its disk has {} \
             bytes, its disk fault is {}, and {} of {} calls to set its root failed for its disk",
            self.slot,
            protocol.root().map(|root| root.slot.0),
            protocol.forks().count(),
            self.disk().machine().image.bytes_under(Path::new("/data")),
            protocol.has_disk_fault(),
            self.root_calls.0,
            self.root_calls.1,
        )
    }

    /// Node 0 publishes a block in each of some slots, which consensus finalizes at once if `is_final`.
    fn grow(&mut self, slots: u64, is_final: bool) {
        for _ in 0..slots {
            self.begin_slot(0);
            let [leader, peer, _] = &self.handles()[..] else { unreachable!() };
            let bytes = vec![self.slot.0 as u8; self.block_bytes];
            let block = self.call(leader.publish(self.slot, self.tip, bytes)).unwrap();
            self.call(peer.await_block(block.id)).unwrap();
            self.tip = Some(block);
            self.run_until(self.now + Duration::from_millis(50));
            if is_final {
                self.name_root(block);
            }
        }
    }

    fn name_root(&mut self, block: BlockRef) {
        for (node, handle) in self.handles().into_iter().enumerate() {
            match self.call(handle.set_root(block)) {
                Err(Error::DiskFault(_)) if node == TROUBLED => self.root_calls.0 += 1,
                outcome => _ = outcome.unwrap(),
            }
        }
        self.root_calls.1 += 1;
    }

    /// The troubled node hears nothing while one block is sent, and is then told that it is final.
    fn miss_one_block(&mut self) {
        self.is_cut_off = true;
        self.grow(1, false);
        self.wait(2);
        self.is_cut_off = false;
        self.name_root(self.tip.unwrap());
    }

    /// The troubled node leads a slot, and builds on the latest block that it has connected.
    fn lead_on_own_tip(&mut self) {
        self.begin_slot(TROUBLED);
        let handle = self.processes[TROUBLED].handle.clone();
        let tip = self.call(handle.status()).unwrap().tip;
        let _ = self.call(handle.publish(self.slot, tip, vec![1; self.block_bytes]));
    }

    /// Restarts the troubled node with a second version of a slot that node 0 has led.
    fn plant_rival(&mut self, slot: Slot, parent: Option<BlockRef>) {
        self.processes.pop();
        let (id, rule) = (self.cluster.id(), self.cluster.settings().coding);
        let set = Shredder::new(id, key(0), rule, slot, parent).next_set(&[9; 30_000]).set();
        let header = *set.header();
        let (block, signer) = (header.block().unwrap(), header.signer);
        let info = BlockInfo { block, parent, len: header.len, signer };
        let disk = Arc::new(self.disk().clone());
        let mut store = kestrel_testkit::open_store(disk, Path::new("/data"), id);
        let results = store.apply(&[Write::Set(set), Write::Block(info, vec![header.id()], None)]);
        assert!(results.iter().all(Result::is_ok));
        drop(store);
        self.processes.push(self.start(TROUBLED));
    }

    fn begin_slot(&mut self, leader: usize) {
        self.slot = self.cluster.clock().next_after(self.now);
        self.run_until(self.cluster.clock().start(self.slot));
        self.disks.iter().for_each(|disk| disk.machine().image.free_removed_files());
        if !self.cluster.schedule().kind().is_clock() {
            for handle in self.handles() {
                self.call(handle.open_slot(self.slot, key(leader).public())).unwrap();
            }
        }
    }

    fn wait(&mut self, seconds: u64) {
        self.run_until(self.now + Duration::from_secs(seconds));
    }

    fn run_until(&mut self, end: Time) {
        while self.now < end {
            let due = self.processes.iter().map(Process::due).fold(end, Time::min);
            self.now = self.now.max(due - TURN);
            self.step();
        }
    }

    /// Runs the nodes until the call returns.
    fn call<T>(&mut self, call: impl Future<Output = T>) -> T {
        let (mut call, deadline) = (pin!(call), self.now + Duration::from_secs(60));
        loop {
            if let Some(answer) = call.as_mut().now_or_never() {
                return answer;
            }
            assert!(self.now < deadline, "a call never returns");
            self.step();
        }
    }

    /// Lets every thread of every node do what is due, in one turn's time.
    fn step(&mut self) {
        self.peak_bytes = self.peak_bytes.map(|peak| peak.max(self.local_bytes() as u64));
        self.now = self.now + TURN;
        for node in 0..NODES {
            self.disks[node].machine().now = Some(self.origin + (self.now - BEGINNING));
            for (to, datagram) in self.processes[node].step(self.now, self.archive_step) {
                if !(self.is_cut_off && [node, to].contains(&TROUBLED)) {
                    self.processes[to].inbox.push(datagram);
                }
            }
        }
    }
}

impl Process {
    /// When the node next has work.
    fn due(&self) -> Time {
        let has_work = WORKERS.iter().any(|&worker| self.node.has_work(worker));
        let is_idle = self.inbox.is_empty() && !self.node.has_mail() && !has_work;
        let rest_ends = self.archive_at.min(self.scrub_at);
        if is_idle { self.node.protocol().next_deadline().min(rest_ends) } else { BEGINNING }
    }

    /// Returns the datagrams that the node sends, and to whom.
    fn step(&mut self, now: Time, archive_step: Duration) -> Vec<(usize, Vec<u8>)> {
        if now < self.due() {
            return Vec::new();
        }
        let (node, inbox) = (&mut self.node, std::mem::take(&mut self.inbox));
        let turn = node.turn(now, WallOffset(0), &Vec::from_iter(inbox.iter().map(Vec::as_slice)));
        for worker in WORKERS {
            while node.has_work(worker) {
                node.work(worker);
            }
        }
        if (turn.wakes_archiver && now >= self.busy_until) || now >= self.archive_at {
            self.busy_until = now + archive_step;
            self.archive_at = node.archive().map_or(Time::NEVER, |rest| self.busy_until + rest);
        }
        if now >= self.scrub_at {
            self.scrub_at = now + node.scrub();
        }
        Vec::from_iter(turn.datagrams.iter().map(|(to, it)| (to.get(), it.to_bytes())))
    }
}
