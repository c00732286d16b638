//! What writes and starts cost, in syncs, space and reads.

use std::time::{Duration, Instant};

use kestrel_protocol::{StoreReader, Write};
use kestrel_shred::Slot;

use crate::blocks::{
    Block, SET, SYNC, apply, chain, note, prove, prune, root, store_rooted, witness,
};
use crate::folders::{DATA, Frail};

// Bug 258.
#[test]
fn a_batch_costs_one_sync_or_two_if_it_completes_blocks_and_makes_no_file() {
    let (mut frail, blocks) = (Frail::new(), chain(0..20, None, 3 * SET));
    let lost = chain(30..80, None, 100);
    frail.store.set_segment_bytes(u64::MAX);
    let files = frail.image().files().len();
    for (syncs, batch) in [
        (0, blocks[0].set_writes()),
        (2, vec![blocks[0].claim()]),
        (1, vec![Write::Lead(Slot(1))]),
        (0, lost.iter().map(|block| witness(&block.sets[0])).collect()),
        (1, vec![SYNC]),
        (
            2,
            blocks[1..]
                .iter()
                .chain(&lost)
                .flat_map(Block::writes)
                .chain([root(&blocks[..1])])
                .collect(),
        ),
        (1, vec![root(&blocks[1..9]), root(&blocks[9..]), prune(&lost), prove(90), note(90)]),
    ] {
        let before = frail.disk.machine().syncs;
        apply(&mut frail.store, &batch);
        assert_eq!(frail.disk.machine().syncs - before, syncs);
    }
    assert_eq!(frail.image().files().len(), files);
}

#[test]
fn small_blocks_take_under_a_kilobyte_and_a_start_reads_no_more_with_twice_the_history() {
    let (mut frail, blocks) = (Frail::new(), chain(0..12_000, None, 100));
    frail.store.set_segment_bytes(1 << 20);
    let [half, whole] = [&blocks[..6000], &blocks[6000..]].map(|blocks| {
        blocks.chunks(200).for_each(|blocks| store_rooted(&mut frail.store, blocks));
        frail.store.set_segment_bytes(0);
        apply(&mut frail.store, &[Write::Lead(Slot(0))]);
        frail.store.set_segment_bytes(1 << 20);
        Frail::open(frail.image()).disk.machine().bytes_read
    });
    assert!(whole < half * 5 / 4, "a start read {half} bytes, and then {whole}");
    let bytes = frail.image().bytes_under(DATA.as_ref()) / blocks.len();
    assert!(bytes < 1000, "a block takes {bytes} bytes");
    let runs = frail.image().files().into_keys().filter(|file| file.starts_with("/data/index"));
    assert!(runs.count() < 8);
    let reader = Frail::open(frail.image()).store.reader();
    assert!(reader.walk_chain(Slot(0)).map(Result::unwrap).eq(blocks.iter().map(|it| it.info)));
}

#[test]
fn the_index_keeps_no_witness_of_a_block_that_is_rooted_many_segments_later() {
    let (mut frail, blocks) = (Frail::new(), chain(0..20, None, 3 * SET));
    for block in &blocks {
        apply(
            &mut frail.store,
            &Vec::from_iter(block.sets.iter().map(witness).chain(block.writes())),
        );
    }
    let mut frail = Frail::open(frail.image());
    assert_eq!(frail.recovered.witnessed.len(), 20);
    apply(&mut frail.store, &[root(&blocks)]);
    assert_eq!(Frail::open(frail.image()).store.reader().last_witnessed(Slot(99)), None);
}

#[test]
fn a_shared_commit_of_small_blocks_takes_two_writes_and_two_syncs_and_seldom_more() {
    let (mut frail, blocks) = (Frail::new(), chain(0..2400, None, 2000));
    frail.store.set_segment_bytes(64 << 20);
    let mut steps = blocks.chunks(4).map(|blocks| {
        let writes =
            blocks.iter().flat_map(|it| it.set_writes().into_iter().chain([it.witnessed_claim()]));
        let before = frail.disk.machine().steps;
        apply(&mut frail.store, &Vec::from_iter(writes));
        frail.store.write_ahead();
        frail.disk.machine().steps - before
    });
    let steps = steps.by_ref().skip(500).sum::<usize>();
    // The fifth step is the upkeep's, which writes the head.
    assert!((501..530).contains(&steps), "100 commits took {steps} steps");
}

#[test]
fn the_scrub_reads_small_blocks_and_their_frames_many_at_a_time() {
    let (mut frail, blocks) = (Frail::new(), chain(0..1000, None, 2000));
    frail.store.set_segment_bytes(64 << 20);
    blocks.chunks(4).for_each(|blocks| store_rooted(&mut frail.store, blocks));
    let before = frail.disk.machine().reads;
    assert!(frail.scrub().is_empty());
    let reads = frail.disk.machine().reads - before;
    assert!(reads < blocks.len() / 2, "{reads} reads");
}

#[test]
fn a_large_checkpoint_puts_the_next_one_off_and_a_small_one_does_not() {
    for (unrooted, is_put_off) in [(10, false), (1500, true)] {
        let (mut frail, start) = (Frail::new(), Instant::now());
        let (keeper, disk) = (frail.store.keeper(), frail.disk.clone());
        let is_due_after_step = |ms| {
            disk.machine().now = Some(start + Duration::from_millis(ms));
            keeper.step().unwrap();
            keeper.has_new_seal()
        };
        let blocks = chain(0..unrooted, None, 1100);
        apply(&mut frail.store, &Vec::from_iter(blocks.iter().map(|it| witness(&it.sets[0]))));
        frail.store.set_segment_bytes(0);
        for (slot, is_left) in [(1, false), (2, is_put_off)] {
            apply(&mut frail.store, &[Write::Lead(Slot(slot))]);
            assert_eq!(is_due_after_step(0), is_left);
        }
        assert!(!is_due_after_step(100));
    }
}
