//! Small frames are folded into later ones, and nothing but their space changes.

use kestrel_protocol::Write;
use kestrel_shred::Slot;

use crate::blocks::{Block, apply, chain, note, root, witness};
use crate::folders::{DATA, Decay, Frail, PAGE};
use crate::recovery::recover;

/// The commits that a leader makes for a block of a slow chain.
fn commits(block: &Block) -> [Vec<Write>; 4] {
    let slot = block.info.block.slot;
    let whole = [vec![witness(&block.sets[0])], block.writes()].concat();
    [vec![note(slot.0)], vec![Write::Lead(slot)], whole, vec![root([block])]]
}

fn slow_chain(blocks: &[Block]) -> Frail {
    let mut frail = Frail::new();
    frail.store.set_segment_bytes(64 << 20);
    blocks.iter().flat_map(commits).for_each(|commit| apply(&mut frail.store, &commit));
    frail
}

fn unreadable(frail: &Frail, blocks: &[Block]) -> usize {
    assert!(frail.recovered.root() >= blocks.last().map(|it| it.info.block));
    assert!(blocks.iter().all(|it| frail.recovered.led.contains(it.info.block.slot)));
    let read = |it: &Block| frail.store.reader().read_block(it.info.block);
    blocks.iter().filter(|it| !read(it).is_ok_and(|bytes| bytes == it.bytes)).count()
}

// Bug 370.
#[test]
fn a_tiny_block_of_a_slow_chain_takes_under_ten_kilobytes_and_an_empty_view_under_one() {
    let written = |frail: &Frail| frail.image().written_bytes_under(DATA.as_ref());
    let mut frail = slow_chain(&chain(0..400, None, 100));
    let (of_blocks, before) = (frail.image().bytes_under(DATA.as_ref()), written(&frail));
    // These fit in the space that has been allocated ahead.
    (400..800).for_each(|slot| apply(&mut frail.store, &[note(slot)]));
    let [block, view] = [of_blocks, written(&frail) - before].map(|bytes| bytes / 400);
    println!("a block takes {block} bytes, and a view {view}");
    assert!(block < 10_000 && view < 1000);
}

#[test]
fn a_kill_or_a_power_cut_at_any_step_of_a_fold_loses_nothing_and_leaves_no_flaw() {
    let (mut frail, blocks) = (slow_chain(&[]), chain(0..10, None, 100));
    for (done, block) in blocks.iter().enumerate() {
        frail.disk.machine().history = Some(Vec::new());
        commits(block).iter().for_each(|commit| apply(&mut frail.store, commit));
        let history = frail.disk.machine().history.take().unwrap();
        for (seed, image) in (0..).zip(history) {
            for found in [image.after_power_cut(seed), image].map(Frail::open) {
                assert_eq!(unreadable(&found, &blocks[..done]), 0);
                let flaws = found.store.reader().verify(&|_| None).flaws;
                assert!(flaws.is_empty(), "{flaws:?}");
            }
        }
    }
    assert!(frail.image().written_bytes_under("/data/segments".as_ref()) < 40 * PAGE);
}

#[test]
fn one_bad_sector_among_folded_frames_costs_at_most_the_block_whose_bytes_it_has() {
    let blocks = chain(0..10, None, 100);
    let whole = slow_chain(&blocks);
    let (file, last) = whole.store.reader().locate(blocks[9].info.block).unwrap().remove(0);
    for decay in Decay::ALL {
        let costs = (0..last.start as usize).step_by(PAGE).map(|sector| {
            let mut image = whole.image();
            decay.strike(&mut image, &file, sector);
            unreadable(&Frail::open(image), &blocks)
        });
        assert_eq!(costs.sum::<usize>(), 9, "{decay:?}");
    }
}

#[test]
fn a_frame_that_a_failed_commit_has_given_up_is_not_folded() {
    let mut frail = slow_chain(&[]);
    let mut confirmed = Vec::new();
    for slot in 0..32 {
        let first = frail.disk.machine().steps + slot as usize % 7;
        frail.disk.machine().failing = first..first + 1;
        let is_saved = frail.store.apply(&[Write::Lead(Slot(2 * slot))])[0].is_ok();
        confirmed.extend(is_saved.then_some(Slot(2 * slot)..=Slot(2 * slot)));
    }
    assert!((17..32).contains(&confirmed.len()));
    assert_eq!(Frail::open(frail.image()).recovered.led.ranges(), confirmed);
}

// Bug 440.
#[test]
fn unreadable_sectors_in_several_blocks_do_not_hide_the_folded_frames_around_them() {
    let blocks = chain(0..10, None, 100);
    let whole = slow_chain(&blocks);
    let mut image = whole.image();
    for block in &blocks[1..4] {
        let (file, range) = whole.store.reader().locate(block.info.block).unwrap().remove(0);
        Decay::Unreadable.strike(&mut image, &file, range.start as usize);
    }
    assert_eq!(unreadable(&Frail::open(image), &blocks), 3);
}

// Bug 953.
#[test]
fn a_copy_that_takes_a_segments_length_first_and_its_bytes_later_lacks_nothing_from_before() {
    let (mut frail, blocks) = (slow_chain(&[]), chain(0..30, None, 12_000));
    let begun = Vec::from_iter(blocks.iter().map(|block| {
        commits(block).iter().for_each(|commit| apply(&mut frail.store, commit));
        frail.image()
    }));
    let (later, segment) = (frail.image(), "/data/segments/0000000000".as_ref());
    for (last, mut copy) in begun.into_iter().enumerate() {
        copy.edit(segment, |bytes| *bytes = later.read(segment)[..bytes.len()].into());
        assert_eq!(unreadable(&recover(copy).0, &blocks[..=last]), 0);
    }
}
