//! Forgotten blocks give their space back, and take nothing else with them. `faults` has the crashes.

use std::sync::Arc;

use kestrel_protocol::{Instructions, Recovered, StoreReader, Write};
use kestrel_shred::{Lane, Lanes, Slot};
use kestrel_store::{Error, Reader, Recovery};
use kestrel_testkit::{FrailArchive, FrailDisk};

use crate::blocks::{
    Block, SET, SYNC, apply, chain, epoch, leader, note, prove, root, store_rooted, witness,
};
use crate::faults::steps_of;
use crate::folders::{DATA, Frail, try_open};
use crate::recovery::{caches, recover, segments, without_caches};
use crate::script::Script;

fn forget(slot: u64) -> Write {
    Write::Forget(Slot(slot))
}

fn used(frail: &Frail, dir: &str) -> usize {
    frail.image().bytes_under(format!("{DATA}/{dir}").as_ref())
}

fn with_chain(blocks: &[Block]) -> Frail {
    let mut frail = Frail::new();
    blocks.chunks(1).for_each(|block| store_rooted(&mut frail.store, block));
    frail
}

#[track_caller]
fn assert_has_just(frail: &Frail, blocks: &[Block]) {
    let reader = frail.store.reader();
    let report = reader.verify(&|_| None);
    assert!(report.flaws.is_empty() && report.blocks == blocks.len() as u64, "{report:?}");
    blocks.iter().for_each(|it| assert!(reader.read_block(it.info.block).unwrap() == it.bytes));
    assert!(frail.scrub().is_empty() && reader.take_damaged().is_empty());
}

#[test]
fn the_log_and_the_index_stay_level_although_a_lane_has_stopped_and_every_slot_has_a_loser() {
    let mut frail = Frail::with_lanes(Lanes::new(2).unwrap());
    let (stopped, blocks) =
        (Block::new(1, None, 100), chain((1..1500).map(|it| 2 * it), None, 100));
    store_rooted(&mut frail.store, std::slice::from_ref(&stopped));
    let mut sizes = Vec::new();
    for block in &blocks {
        let slot = block.info.block.slot.0;
        apply(&mut frail.store, &[witness(&Block::new(slot, None, 50).sets[0]), note(slot)]);
        store_rooted(&mut frail.store, std::slice::from_ref(block));
        apply(&mut frail.store, &[forget(slot.saturating_sub(98))]);
        sizes.push([used(&frail, "segments"), used(&frail, "index")]);
    }
    for part in 0..2 {
        let most = |sizes: &[[usize; 2]]| sizes.iter().map(|it| it[part]).max().unwrap();
        let (early, late) = (most(&sizes[..300]), most(&sizes[1000..]));
        assert!(late <= early + early / 4, "part {part} has grown from {early} to {late}");
    }
    assert_has_just(&frail, &[&[stopped], &blocks[1449..]].concat());
}

#[test]
fn the_root_is_never_forgotten_and_nothing_is_without_one() {
    let (mut frail, blocks) = (Frail::new(), chain(1..4, None, SET));
    apply(&mut frail.store, &[blocks[0].writes(), vec![forget(u64::MAX)]].concat());
    assert_has_just(&frail, &blocks[..1]);
    store_rooted(&mut frail.store, &blocks[..2]);
    apply(&mut frail.store, &[blocks[2].writes(), vec![forget(u64::MAX), forget(1)]].concat());
    assert_has_just(&Frail::open(frail.image().after_power_cut(0)), &blocks[1..]);
}

#[test]
fn blocks_give_their_space_back_although_their_segment_stays() {
    // With the second size, a checkpoint comes before the holes are made.
    for segment_bytes in [64 << 20, 100_000] {
        let (mut frail, blocks) = (Frail::new(), chain(0..20, None, 10 * SET));
        frail.store.set_segment_bytes(64 << 20);
        blocks.chunks(1).for_each(|block| store_rooted(&mut frail.store, block));
        let before = used(&frail, "segments");
        frail.store.set_segment_bytes(segment_bytes);
        apply(&mut frail.store, &[forget(15)]);
        assert!(used(&frail, "segments") < before - 149 * SET);
        assert_has_just(&frail, &blocks[15..]);
    }
}

#[test]
fn a_read_that_is_under_way_ends_with_an_error() {
    let blocks = chain(0..8, None, 3 * SET);
    for segment_bytes in [100_000, 64 << 20] {
        let mut frail = Frail::new();
        frail.store.set_segment_bytes(segment_bytes);
        blocks.chunks(1).for_each(|block| store_rooted(&mut frail.store, block));
        let mut sets = frail.store.reader().block_sets(blocks[1].info.block).unwrap();
        sets.next().unwrap().unwrap();
        apply(&mut frail.store, &[forget(6)]);
        let error = sets.next_run().unwrap_err();
        assert!(matches!(error, Error::Forgotten { start, .. } if start == blocks[6].info.block));
        assert_eq!(frail.store.reader().take_damaged(), []);
    }
}

#[test]
fn a_kept_block_keeps_every_segment_that_has_a_set_of_it() {
    let blocks = chain(0..31, None, 2 * SET + 9);
    for (is_claimed, is_restarted) in [(false, false), (true, false), (true, true)] {
        let (mut frail, last) = (Frail::new(), &blocks[30]);
        for (index, block) in blocks[..30].chunks(1).enumerate() {
            let slow = last.set_writes().into_iter().nth(index / 10).filter(|_| index % 10 == 3);
            apply(&mut frail.store, slow.as_slice());
            store_rooted(&mut frail.store, block);
        }
        if is_claimed {
            apply(&mut frail.store, &[last.claim()]);
        }
        if is_restarted {
            apply(&mut frail.store, &[root([last])]);
            frail = Frail::open(frail.image());
        }
        apply(&mut frail.store, &[forget(29), SYNC]);
        apply(&mut frail.store, (!is_claimed).then(|| last.claim()).as_slice());
        assert!(segments(&frail.image()).len() < 8);
        assert_has_just(&Frail::open(frail.image()), &blocks[29..]);
    }
}

#[test]
fn forgotten_blocks_cannot_be_stored_again() {
    let blocks = chain(0..6, None, SET);
    let mut frail = with_chain(&blocks);
    apply(&mut frail.store, &[forget(4)]);
    let again = [witness(&blocks[3].sets[0]), Write::Extend(blocks[3].info.block)];
    apply(&mut frail.store, &[blocks[3].writes(), again.into()].concat());
    assert_eq!(frail.store.reader().last_witnessed(Slot(9)), None);
    assert_has_just(&frail, &blocks[4..]);
}

#[test]
fn a_full_disk_forgets_and_then_takes_blocks_again() {
    for (len, count, expects) in [(100, 400, true), (3 * SET, 30, true), (3 * SET, 30, false)] {
        let blocks = chain(0..2 * count, None, len);
        let mut frail = Frail::new();
        if expects {
            frail.store.expect_forgetting();
        }
        apply(&mut frail.store, &[Write::Epoch(epoch(0)), prove(1)]);
        let (old, new) = blocks.split_at(count as usize);
        old.chunks(1).for_each(|block| store_rooted(&mut frail.store, block));
        frail.disk.machine().capacity = Some(used(&frail, ""));
        // These take all that a root may.
        let drain = Write::Drop(vec![kestrel_protocol::Dropped::Pruned(new[0].info.block)]);
        while frail.store.apply(std::slice::from_ref(&drain))[0].is_ok() {}
        // A call that frees nothing must leave room for one that does.
        (1..if expects { 9 } else { 1 }).for_each(|slot| apply(&mut frail.store, &[forget(slot)]));
        for (slot, block) in (count..).zip(new.chunks(1)) {
            apply(&mut frail.store, &[forget(slot - count / 3)]);
            store_rooted(&mut frail.store, block);
        }
        let frail = Frail::open(frail.image().after_power_cut(0));
        assert_has_just(&frail, &blocks[(2 * count - 1 - count / 3) as usize..]);
        assert_eq!((frail.recovered.proofs.len(), frail.recovered.epochs.len()), (1, 1));
    }
}

#[test]
fn the_segments_that_are_left_give_back_the_proofs_epochs_and_signed_slots_of_the_others() {
    let blocks = chain(0..90, None, SET);
    let mut frail = Frail::new();
    let instructions = Instructions { signing_floor: Some(Slot(2)), ..<_>::default() };
    let future = witness(&Block::new(500, None, 9).sets[0]);
    let first = [prove(1), Write::Epoch(epoch(0)), Write::Lead(Slot(3)), future, note(500)];
    apply(&mut frail.store, &[&first[..], &[Write::Instructions(instructions.clone())]].concat());
    for blocks in blocks.chunks(30) {
        blocks.chunks(1).for_each(|block| store_rooted(&mut frail.store, block));
        apply(&mut frail.store, &[Write::Forget(blocks[27].info.block.slot)]);
    }
    assert!(segments(&frail.image()).len() <= 4);
    for frail in [Frail::open(frail.image()), recover(without_caches(frail.image())).0] {
        let (mut reader, found) = (frail.store.reader(), &frail.recovered);
        assert!(found.led.contains(Slot(3)) && found.instructions == instructions);
        assert_eq!(found.epochs, [epoch(0)]);
        assert!(reader.proof_against(Slot(1), leader().public()).is_some());
        assert_eq!([1, 500].map(|it| reader.noted_leader(Slot(it))), [Some(leader().public()); 2]);
        assert_eq!(reader.witnesses(Slot(500)).len(), 1);
        assert_has_just(&frail, &blocks[87..]);
    }
}

/// A recovery does not remember which of the forgotten blocks were pruned first.
fn with_old_drops(mut frail: Frail, whole: &Recovered) -> Frail {
    let lanes = frail.store.reader().lanes();
    let is_kept = |it: &&kestrel_protocol::Dropped| {
        let slot = it.block().unwrap().slot;
        whole.kept_from.get(usize::from(lanes.lane_of(slot).0)).is_none_or(|&first| slot >= first)
    };
    assert!(
        frail.recovered.dropped.iter().filter(is_kept).eq(whole.dropped.iter().filter(is_kept))
    );
    frail.recovered.dropped = whole.dropped.clone();
    frail
}

#[test]
fn a_recovery_gives_back_all_that_is_kept_whichever_caches_are_lost() {
    let mut with_gaps = 0;
    for script in (0..24).map(|seed| Script::forgetting(seed, 60, 1 + seed / 2 % 3)) {
        let (frail, model) = script.run();
        let (files, caches) = (segments(&frail.image()), caches(&frail.image()));
        let last: usize =
            files.last().unwrap().file_name().unwrap().to_str().unwrap().parse().unwrap();
        with_gaps += usize::from(files.len() <= last);
        for lost in caches.chunks(1).chain([&caches[..], &[]]) {
            let mut image = frail.image();
            lost.iter().for_each(|file| image.lose(file));
            let (recovered, report) = recover(image);
            assert_eq!(report.incomplete, [] as [std::path::PathBuf; 0], "without {lost:?}");
            let recovered = with_old_drops(recovered, &model.recovered());
            script.check(&recovered, &model);
            assert!(recovered.store.reader().verify(&|_| None).flaws.is_empty());
        }
    }
    assert!(with_gaps >= 20, "only {with_gaps} scripts have removed a segment");
}

#[test]
fn a_recovery_that_is_cut_short_at_any_step_can_be_run_again() {
    for script in [Script::forgetting(1, 40, 1), Script::forgetting(2, 40, 3)] {
        let (frail, model) = script.run();
        let disk = FrailDisk::new(without_caches(frail.image()));
        let run =
            || _ = Recovery::open(Arc::new(disk.clone()), DATA.as_ref()).unwrap().run(|_, _| ());
        for (seed, image) in (0..).zip(steps_of(&disk, run)) {
            let (recovered, report) = recover(image.after_power_cut(seed));
            assert!(report.incomplete.is_empty());
            script.check(&with_old_drops(recovered, &model.recovered()), &model);
        }
    }
}

#[test]
fn a_segment_that_is_lost_is_not_taken_for_forgotten() {
    let blocks = chain(0..40, None, SET);
    let mut frail = with_chain(&blocks[..30]);
    apply(&mut frail.store, &[forget(20)]);
    blocks[30..].chunks(1).for_each(|block| store_rooted(&mut frail.store, block));
    for (segment, loses_caches) in
        segments(&frail.image())[..3].iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut image = frail.image();
        image.lose(segment);
        assert!(matches!(try_open(&FrailDisk::new(image.clone())), Err(Error::NeedsRecovery(_))));
        let (mut frail, report) = recover(if loses_caches { without_caches(image) } else { image });
        assert_eq!(report.incomplete, std::slice::from_ref(segment));
        let reader = frail.store.reader();
        let lacking = blocks[20..].iter().filter(|it| reader.read_block(it.info.block).is_err());
        lacking.for_each(|block| apply(&mut frail.store, &block.writes()));
        // Without the index, the chain begins after the gap, and is filled in from there.
        while let Some(parent) = reader.start(Lane(0)).unwrap().parent.filter(|it| it.slot.0 >= 20)
        {
            assert!(loses_caches && frail.recovered.instructions.fill_from == Some(Slot(20)));
            apply(&mut frail.store, &[Write::Extend(parent)]);
        }
        assert_eq!(reader.root(), Some(blocks[39].info.block));
        assert_has_just(&frail, &blocks[20..]);
    }
}

#[test]
fn a_check_of_a_running_node_finds_no_flaw_in_what_that_forgets_meanwhile() {
    let blocks = chain(0..200, None, 5000);
    let mut frail = with_chain(&blocks[..150]);
    let reader = Reader::open_on(Arc::new(frail.disk.clone()), DATA.as_ref()).unwrap();
    apply(&mut frail.store, &[forget(140)]);
    blocks[150..].chunks(1).for_each(|block| store_rooted(&mut frail.store, block));
    let report = reader.verify(&|_| None);
    assert!(report.flaws.is_empty() && report.blocks >= 9, "{report:?}");
}

#[test]
fn a_folder_either_forgets_or_has_an_archive() {
    let (blocks, archive) = (chain(0..20, None, SET), Arc::new(FrailArchive::new(1)));
    let mut archiving = with_chain(&blocks);
    let archiver = archiving.store.archive_to(archive.clone(), 200_000);
    while archiver.step().unwrap() {}
    let mut without_archive = Frail::open(archiving.image());
    for frail in [&mut archiving, &mut without_archive] {
        assert!(matches!(frail.store.apply(&[forget(9)])[0], Err(Error::ForgettingWithArchive)));
    }

    let mut forgetting = with_chain(&blocks);
    apply(&mut forgetting.store, &[forget(9)]);
    let archiver = forgetting.store.archive_to(archive.clone(), 200_000);
    assert!(matches!(archiver.step(), Err(Error::ForgettingWithArchive)));
    let mut recovery =
        Recovery::open(Arc::new(FrailDisk::new(forgetting.image())), DATA.as_ref()).unwrap();
    assert!(matches!(recovery.set_archive(archive), Err(Error::ForgettingWithArchive)));
}

#[test]
fn segments_that_are_full_of_proofs_are_not_written_again_and_again() {
    let (mut frail, blocks) = (Frail::new(), chain(200..230, None, SET));
    apply(&mut frail.store, &Vec::from_iter((0..200).map(prove)));
    blocks.chunks(1).for_each(|block| store_rooted(&mut frail.store, block));
    let (keeper, last) = (frail.store.keeper(), segments(&frail.image()).pop());
    apply(&mut frail.store, &[forget(228)]);
    (0..50).for_each(|_| keeper.step().unwrap());
    let newer = segments(&frail.image()).into_iter().filter(|it| Some(it) > last.as_ref());
    assert!(!keeper.is_busy() && newer.count() <= 2);
    assert_eq!(recover(without_caches(frail.image())).0.recovered.proofs.len(), 200);
}

// Bug 3308.
#[test]
fn the_notes_of_a_lane_without_blocks_are_forgotten_unless_their_slots_have_evidence() {
    let mut frail = Frail::with_lanes(Lanes::new(4).unwrap());
    let (blocks, fork) = (chain((1..1500).map(|it| 4 * it), None, 100), Block::new(11, None, 50));
    let evidence = vec![prove(9), witness(&Block::new(10, None, 50).sets[0])];
    apply(&mut frail.store, &[evidence, fork.writes()].concat());
    let mut sizes = Vec::new();
    for block in &blocks {
        let slot = block.info.block.slot.0;
        apply(&mut frail.store, &[1, 2, 3].map(|lane| note(slot + lane)));
        store_rooted(&mut frail.store, std::slice::from_ref(block));
        apply(&mut frail.store, &[forget(slot.saturating_sub(200))]);
        sizes.push(used(&frail, ""));
    }
    let (early, late) = (sizes[..300].iter().max().unwrap(), sizes[1000..].iter().max().unwrap());
    assert!(*late <= early + early / 4, "the folder has grown from {early} to {late}");
    for frail in [Frail::open(frail.image()), recover(without_caches(frail.image())).0] {
        let leaders = [9, 10, 11, 5797].map(|it| frail.store.reader().noted_leader(Slot(it)));
        assert_eq!(leaders, [Some(leader().public()); 4]);
    }
}
