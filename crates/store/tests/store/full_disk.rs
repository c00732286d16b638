//! A full disk still roots, prunes and frees itself.

use std::sync::Arc;

use kestrel_protocol::{Instructions, StoreReader, Write};
use kestrel_shred::Slot;
use kestrel_store::Recovery;
use kestrel_testkit::FrailDisk;

use crate::blocks::{Block, SET, SYNC, apply, chain, note, prune, root, store_rooted, witness};
use crate::folders::{DATA, Frail, try_open};

fn used(frail: &Frail) -> usize {
    frail.image().bytes_under(DATA.as_ref())
}

fn fill(frail: &Frail) {
    frail.disk.machine().capacity = Some(used(frail));
}

#[test]
fn a_full_disk_roots_and_prunes_every_fork_one_by_one_although_others_take_all_that_it_frees() {
    let (mut frail, blocks) = (Frail::new(), chain(0..100, None, 100));
    let rivals = Vec::from_iter((0..100).map(|slot| Block::new(slot, None, 200)));
    blocks.iter().chain(&rivals).for_each(|block| apply(&mut frail.store, &block.writes()));
    let mut frail = Frail::open(frail.image().after_power_cut(0));
    frail.disk.machine().is_full = true;
    let leads =
        (0..1000).take_while(|&slot| frail.store.apply(&[Write::Lead(Slot(slot))])[0].is_ok());
    assert!((8..1000).contains(&leads.count()));
    for (block, rival) in blocks.iter().zip(&rivals) {
        apply(&mut frail.store, &[root([block])]);
        apply(&mut frail.store, &[prune([rival])]);
    }
    let recovered = Frail::open(frail.image().after_power_cut(0)).recovered;
    assert_eq!((recovered.root(), recovered.dropped.len()), (Some(blocks[99].info.block), 100));
}

#[test]
fn a_full_disk_refuses_sets_and_trials_until_a_prune_has_freed_it() {
    let (mut frail, [fork, next]) =
        (Frail::new(), [20, 10].map(|sets| Block::new(sets, None, sets as usize * SET)));
    apply(&mut frail.store, &fork.writes());
    fill(&frail);
    let refused = frail.store.apply(&[next.set_writes().remove(0), Write::Trial(SET)]);
    assert!(refused.iter().all(Result::is_err));
    apply(&mut frail.store, &[prune([&fork])]);
    apply(&mut frail.store, &[vec![Write::Trial(SET)], next.writes()].concat());
}

#[test]
fn the_space_of_a_pruned_fork_and_of_loose_sets_comes_back_wherever_the_power_is_cut() {
    let [fork, unfinished] = [1, 2].map(|slot| Block::new(slot, None, 40 * SET));
    let mut frail = Frail::new();
    frail.store.set_segment_bytes(1_000_000);
    apply(&mut frail.store, &[unfinished.set_writes(), fork.writes()].concat());
    frail.disk.machine().history = Some(Vec::new());
    apply(&mut frail.store, &[prune([&fork])]);
    let history = frail.disk.machine().history.take().unwrap();
    for image in history {
        let mut frail = Frail::open(image.after_power_cut(0));
        apply(&mut frail.store, &[prune([&fork])]);
        assert!(used(&frail) < 12 * SET, "{} bytes are left", used(&frail));
    }
}

// Bug 302.
#[test]
fn only_the_next_finalized_block_takes_the_reserve_even_after_a_restart() {
    let (mut frail, blocks) = (Frail::new(), chain(0..3, None, 20 * SET));
    frail.store.keep_reserve(20 * SET);
    apply(&mut frail.store, &[blocks[0].writes(), vec![root([&blocks[0]])]].concat());
    let mut frail = Frail::open(frail.image().after_power_cut(0));
    frail.store.keep_reserve(20 * SET);
    frail.disk.machine().is_full = true;
    assert!(frail.store.apply(&blocks[2].writes()).pop().unwrap().is_err());
    for slot in 10..200 {
        [Write::Lead(Slot(slot)), note(slot), Write::Sync]
            .chunks(1)
            .for_each(|it| _ = frail.store.apply(it));
    }
    let sets = Vec::from_iter(blocks[1].sets.iter().cloned().map(Write::FinalSet));
    apply(&mut frail.store, &[sets, vec![blocks[1].claim(), root([&blocks[1]])]].concat());
}

// Bug 86.
#[test]
fn a_full_disk_keeps_each_witness_that_it_has_confirmed_and_refuses_the_others() {
    let mut frail = Frail::new();
    frail.disk.machine().capacity = Some(500_000);
    let kept = Vec::from_iter((0..100).map(|slot| {
        let writes = [witness(&Block::new(slot, None, 5000).sets[0]), SYNC];
        frail.store.apply(&writes).iter().all(Result::is_ok)
    }));
    assert!(kept[0] && !kept[99]);
    let mut reader = Frail::open(frail.image().after_power_cut(0)).store.reader();
    assert!(
        (0..).zip(kept).all(|(slot, is_kept)| !is_kept || reader.witnesses(Slot(slot)).len() == 1)
    );
}

// Bug 438.
#[test]
fn signed_slots_do_not_use_up_the_reserve_while_the_disk_has_room() {
    let mut frail = Frail::new();
    let lead = |frail: &mut Frail, slot| frail.store.apply(&[Write::Lead(Slot(slot))])[0].is_ok();
    assert!((0..100).all(|slot| lead(&mut frail, slot)));
    frail.disk.machine().is_full = true;
    assert!((100..108).all(|slot| lead(&mut frail, slot)));
}

// Bug 800.
#[test]
fn notes_that_the_disk_has_refused_do_not_keep_the_next_finalized_block_out() {
    let (mut frail, blocks) = (Frail::new(), chain(0..2, None, 4 * SET));
    frail.store.keep_reserve(4 * SET);
    apply(&mut frail.store, &[blocks[0].writes(), vec![root([&blocks[0]])]].concat());
    fill(&frail);
    assert!(frail.store.apply(&Vec::from_iter((10..8000).map(note))).pop().unwrap().is_err());
    apply(&mut frail.store, &[blocks[1].final_writes(), vec![root([&blocks[1]])]].concat());
}

// Bug 798.
#[test]
fn a_restarted_store_finds_its_reserve_on_a_disk_that_allocates_nothing_even_twice() {
    let (mut frail, block) = (Frail::new(), Block::new(0, None, SET));
    apply(&mut frail.store, &block.writes());
    let disk = FrailDisk::new(frail.image());
    disk.machine().is_full = true;
    disk.machine().allocates_nothing = true;
    apply(&mut try_open(&disk).unwrap().0, &[root([&block])]);
}

// Bug 799.
#[test]
fn a_segment_that_can_grow_no_more_is_sealed_once_there_are_inodes_again() {
    let (mut frail, blocks) = (Frail::new(), chain(0..100, None, SET));
    let files = frail.image().files().len();
    frail.disk.machine().most_files = Some(files);
    frail.disk.machine().largest_file = Some(1 << 20);
    let writes = |block: &Block| [block.final_writes(), vec![root([block])]].concat();
    let refused = blocks.iter().find(|it| frail.store.apply(&writes(it)).pop().unwrap().is_err());
    frail.disk.machine().most_files = None;
    frail.store.apply(&[Write::Trial(SET)]);
    apply(&mut frail.store, &[vec![Write::Trial(SET)], writes(refused.unwrap())].concat());
}

// Bug 3562.
#[test]
fn a_recovery_that_has_no_room_leaves_a_folder_that_opens() {
    let mut frail = Frail::new();
    chain(0..200, None, 100).chunks(1).for_each(|block| store_rooted(&mut frail.store, block));
    fill(&frail);
    let drain = prune([&Block::new(500, None, 1)]);
    while frail.store.apply(std::slice::from_ref(&drain))[0].is_ok() {}
    let disk = frail.disk.clone();
    drop(frail);
    let refusal = Recovery::open(Arc::new(disk.clone()), DATA.as_ref()).unwrap().run(|_, _| ());
    assert!(refusal.is_err_and(|it| it.is_full_disk()));
    try_open(&disk).unwrap();
}

// Bug 1646.
#[test]
fn a_store_without_an_archive_sets_aside_what_a_file_system_needs_only_if_its_disk_is_low() {
    let reserve = |capacity| {
        let mut frail = Frail::new();
        frail.disk.machine().capacity = Some(capacity);
        apply(&mut frail.store, &[Write::Lead(Slot(1))]);
        used(&frail)
    };
    assert!(reserve(512 << 20) > 2 << 20);
    assert!(reserve(8 << 30) < 1 << 20);
}

// Bug 3641.
#[test]
fn the_larger_reserve_leaves_most_of_the_free_room_to_the_blocks() {
    let (mut frail, blocks) = (Frail::new(), chain(0..200, None, SET));
    blocks[..199].chunks(1).for_each(|block| store_rooted(&mut frail.store, block));
    for free in (8..=40).map(|it| it * used(&frail) / 200) {
        let capacity = used(&frail) + free;
        let used_with = |capacity| {
            let disk = FrailDisk::new(frail.image());
            disk.machine().capacity = capacity;
            let (mut store, _) = try_open(&disk).unwrap();
            store.expect_forgetting();
            apply(&mut store, &[Write::Lead(Slot(500))]);
            disk.machine().image.bytes_under(std::path::Path::new("/"))
        };
        let growth = used_with(Some(capacity)).saturating_sub(used_with(None));
        assert!(growth <= free / 2, "the reserve has taken {growth} of {free} free bytes");
    }
}

// Bug 1646.
#[test]
fn a_disk_that_is_too_full_to_give_that_still_roots_and_takes_a_floor() {
    for may_forget in [false, true] {
        let (mut frail, blocks) = (Frail::new(), chain(0..200, None, SET));
        may_forget.then(|| frail.store.expect_forgetting());
        blocks[..199].chunks(1).for_each(|block| store_rooted(&mut frail.store, block));
        apply(&mut frail.store, &blocks[199].writes());
        let disk = FrailDisk::new(frail.image());
        disk.machine().capacity = Some(used(&frail));
        let (mut store, _) = try_open(&disk).unwrap();
        may_forget.then(|| store.expect_forgetting());
        let floor = Instructions { signing_floor: Some(Slot(9)), ..<_>::default() };
        apply(&mut store, &[Write::Instructions(floor), root(&blocks[199..])]);
    }
}

// Bug 3300.
#[test]
fn a_burst_of_final_blocks_that_has_spent_the_reserve_comes_back_with_the_first_call_to_forget() {
    for (capacity, len) in
        (10..16).chain([30, 80]).flat_map(|it| [100, 3000, 9000].map(|len| (it * 100_000, len)))
    {
        let (mut frail, blocks) = (Frail::new(), chain(0..100, None, len));
        frail.disk.machine().capacity = Some(capacity);
        frail.store.expect_forgetting();
        frail.store.keep_reserve(len);
        let mut takes = |writes: Vec<Write>| frail.store.apply(&writes).pop().unwrap().is_ok();
        // No segment that has one of these can go.
        assert!(!chain(1000..3000, None, len).iter().all(|it| takes(it.writes())));
        let burst =
            blocks.iter().take_while(|it| takes(it.final_writes()) && takes(vec![root([*it])]));
        let rooted = burst.count();
        assert!((1..80).contains(&rooted), "{rooted}");
        for block in &blocks[rooted..] {
            let is_rooted = (0..5).any(|_| {
                takes(vec![Write::Forget(block.info.block.slot)]);
                takes(block.final_writes()) && takes(vec![root([block])])
            });
            assert!(is_rooted, "{capacity}, {len}: after {rooted}, stuck at {}", block.info.block);
        }
    }
}

// Bug 3301.
#[test]
#[should_panic(expected = "no space has come back")]
fn forgotten_small_blocks_give_back_their_space_although_the_root_shares_their_segment() {
    let (mut frail, blocks) = (Frail::new(), chain(0..200, None, 2000));
    frail.store.set_segment_bytes(64 << 20);
    blocks.chunks(1).for_each(|block| store_rooted(&mut frail.store, block));
    let before = used(&frail);
    apply(&mut frail.store, &[Write::Forget(Slot(199))]);
    assert!(used(&frail) < before * 3 / 4, "no space has come back");
}

// Bug 3300.
#[test]
fn a_nearly_full_disk_that_forgets_is_crowded_even_before_it_has_a_fork() {
    let (mut frail, blocks) = (Frail::new(), chain(0..200, None, SET));
    frail.disk.machine().capacity = Some(4 << 20);
    frail.store.expect_forgetting();
    let mut rooted = blocks.chunks(1).take_while(|block| {
        store_rooted(&mut frail.store, block);
        used(&frail) < 3_900_000
    });
    let last = rooted.by_ref().last().unwrap()[0].info.block;
    assert_eq!(frail.store.take_crowding(), Some(true));
    apply(&mut frail.store, &[Write::Forget(last.slot)]);
    assert_eq!(frail.store.take_crowding(), Some(false));
}

// Bug 3300.
#[test]
#[should_panic(expected = "the disk stays full")]
fn a_few_small_forks_that_share_the_segments_of_forgotten_blocks_leave_room_during_a_halt() {
    let (mut frail, blocks) = (Frail::new(), chain(0..200, None, 2000));
    frail.disk.machine().capacity = Some(1_200_000);
    frail.store.expect_forgetting();
    let mut forks = chain(1000..1200, None, 100).into_iter();
    let mut last = Slot(0);
    for three in blocks.chunks(3) {
        let own = three.iter().flat_map(Block::writes).chain([root(three)]);
        let writes = Vec::from_iter(own.chain(forks.next().unwrap().writes()));
        if !writes.chunks(1).all(|it| frail.store.apply(it)[0].is_ok()) {
            break;
        }
        last = three[2].info.block.slot;
    }
    apply(&mut frail.store, &[Write::Forget(last)]);
    assert!(frail.store.apply(&[Write::Trial(SET)])[0].is_ok(), "the disk stays full");
}
