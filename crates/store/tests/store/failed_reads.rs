//! Reads that fail: once, for a while, or for good in one sector. None of them may delete anything.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use kestrel_protocol::{Dropped, Recovered, Write};
use kestrel_shred::Slot;
use kestrel_store::{Error, Scrubber, Store};
use kestrel_testkit::{FrailDisk, Image};

use crate::blocks::{Block, CLUSTER, SET, apply, epoch, proof, prune, root, store_rooted};
use crate::ledger::{Ledger, Script};

const PAGE: usize = 4096;

fn try_open(disk: &FrailDisk) -> Result<(Store, Recovered), Error> {
    Store::open_on(Arc::new(disk.clone()), Path::new("/data"), CLUSTER)
}

fn open(image: Image) -> (FrailDisk, Store, Recovered) {
    let disk = FrailDisk::new(image);
    let (store, recovered) = try_open(&disk).unwrap();
    (disk, store, recovered)
}

/// The disk after each batch of the script.
fn after_each_batch(script: &Script) -> impl Iterator<Item = (Image, Ledger)> {
    let ((disk, mut store, _), mut ledger) = (open(Image::default()), Ledger::default());
    script.batches.iter().map(move |batch| {
        assert!(ledger.apply(&mut store, batch));
        (disk.machine().image.clone(), ledger.clone())
    })
}

fn slot_file() -> PathBuf {
    "/data/blocks/0".into()
}

fn assert_holds(image: Image, blocks: &[&Block]) {
    let reader = open(image).1.reader();
    for block in blocks {
        assert!(reader.read_block(block.info.block).unwrap() == block.bytes);
    }
}

#[test]
fn a_store_whose_drive_fails_to_read_for_a_while_opens_with_all_that_it_had_or_not_at_all() {
    let script = Script::new();
    for (image, ledger) in after_each_batch(&script) {
        let reads = open(image.clone()).0.machine().reads;
        for (first, count) in (0..reads).flat_map(|at| [1, 2, 5, 9, 9999].map(|count| (at, count)))
        {
            let disk = FrailDisk::new(image.clone());
            disk.machine().failing_reads = first..first + count;
            let opened = try_open(&disk);
            assert!(opened.is_ok() || count > 1, "{opened:?}");
            disk.machine().failing_reads = 0..0;
            opened.iter().for_each(|(store, recovered)| ledger.check(&script, store, recovered));
            let (_, store, recovered) = open(disk.machine().image.after_power_cut(0));
            ledger.check(&script, &store, &recovered);
        }
    }
}

#[test]
fn reads_that_fail_while_the_store_writes_lose_nothing_acknowledged() {
    let script = Script::new();
    let run = |failing: std::ops::Range<usize>| {
        let ((disk, mut store, _), mut ledger) = (open(Image::default()), Ledger::default());
        disk.machine().reads = 0;
        disk.machine().failing_reads = failing;
        script.batches.iter().for_each(|batch| _ = ledger.apply(&mut store, batch));
        let (_, store, recovered) = open(disk.machine().image.after_power_cut(0));
        ledger.check(&script, &store, &recovered);
        disk.machine().reads
    };
    for first in 0..run(0..0) {
        [1, 2, 40, 9999].into_iter().for_each(|count| _ = run(first..first + count));
    }
}

#[test]
fn a_store_opens_whichever_page_is_unreadable_and_deletes_nothing_for_it() {
    let script = Script::new();
    for (image, ledger) in after_each_batch(&script).step_by(3) {
        for (path, size) in image.files() {
            let pages = (0..size).step_by(PAGE).filter(|&at| at == 0 || at + 4 * PAGE >= size);
            for offset in pages {
                let mut image = image.clone();
                image.spoil(&path, offset);
                let (disk, ..) = open(image);
                disk.machine().image.heal();
                let (_, store, recovered) = open(disk.machine().image.after_power_cut(0));
                ledger.check(&script, &store, &recovered);
            }
        }
    }
}

#[test]
fn an_unreadable_copy_is_mended_before_the_other_fails() {
    let (disk, mut store, _) = open(Image::default());
    apply(&mut store, &[Write::Epoch(epoch(100))]);
    for name in ["identity", "epoch-list", "epochs/100", "state-a", "state-b"] {
        let (path, mut image) = (Path::new("/data").join(name), disk.machine().image.clone());
        for offset in (0..image.files()[&path]).step_by(PAGE) {
            image.spoil(&path, offset);
            let (disk, mut store, recovered) = open(image);
            assert_eq!(recovered.epochs, [epoch(100)]);
            [1, 2].into_iter().for_each(|slot| apply(&mut store, &[Write::Lead(Slot(slot))]));
            image = disk.machine().image.after_power_cut(0);
        }
        assert_eq!(image.heal(), 0, "{name}");
    }
}

#[test]
fn a_read_that_fails_once_beside_an_unreadable_page_does_not_keep_a_store_from_opening() {
    let mut image = open(Image::default()).0.machine().image.clone();
    ["/data/dropped", "/data/state-a"].iter().for_each(|path| image.spoil(path.as_ref(), 0));
    let reads = open(image.clone()).0.machine().reads;
    for read in 0..reads {
        let disk = FrailDisk::new(image.clone());
        disk.machine().failing_reads = read..read + 1;
        try_open(&disk).unwrap();
    }
}

#[test]
fn a_proof_that_cannot_be_read_is_damaged_unless_the_whole_drive_is_down() {
    let (disk, mut store, _) = open(Image::default());
    apply(&mut store, &[Write::Proof(proof(2))]);
    let (reader, path) = (store.reader(), format!("/data/proofs/2-{}", proof(2).signer()));
    disk.machine().failing_reads = 0..usize::MAX;
    assert!(
        reader.read_proof(Slot(2), proof(2).signer()).is_err()
            && reader.take_damaged_proofs().is_empty()
    );
    disk.machine().failing_reads = 0..0;
    let size = disk.machine().image.files()[Path::new(&path)];
    [0, size - 1].into_iter().for_each(|at| disk.machine().image.spoil(path.as_ref(), at));
    assert_eq!(reader.read_proof(Slot(2), proof(2).signer()).unwrap(), None);
    assert_eq!(reader.take_damaged_proofs(), [(Slot(2), proof(2).signer())]);
}

#[test]
fn a_list_of_epochs_that_cannot_be_read_is_made_again() {
    let (disk, mut store, _) = open(Image::default());
    apply(&mut store, &[Write::Epoch(epoch(100))]);
    [0, PAGE]
        .into_iter()
        .for_each(|at| disk.machine().image.spoil("/data/epoch-list".as_ref(), at));
    assert_eq!(open(disk.machine().image.clone()).2.epochs, [epoch(100)]);
    apply(&mut store, &[Write::Epoch(epoch(200))]);
    assert_eq!(disk.machine().image.heal(), 0);
}

#[test]
fn a_state_file_that_cannot_be_read_at_all_is_not_taken_for_a_lost_one() {
    let (disk, mut store, _) = open(Image::default());
    store_rooted(&mut store, &[Block::new(0, None, 10)]);
    for path in ["/data/state-a", "/data/state-b"].map(Path::new) {
        let mut image = disk.machine().image.clone();
        [2 * PAGE, 3 * PAGE].into_iter().for_each(|offset| image.spoil(path, offset));
        let error = try_open(&FrailDisk::new(image)).unwrap_err();
        assert!(matches!(error, Error::Io { .. }));
        assert!(error.to_string().contains("if that lasts, remove the file"), "{error}");
    }
}

#[test]
fn a_power_cut_while_a_set_that_could_not_be_read_is_replaced_loses_no_block() {
    let block = Block::new(0, None, SET + 100);
    let (disk, mut store, _) = open(Image::default());
    apply(&mut store, &block.writes());
    disk.machine().image.spoil(&slot_file(), 0);
    disk.machine().history = Some(Vec::new());
    apply(&mut store, &block.writes());
    for mut image in disk.machine().history.take().unwrap() {
        image.heal();
        (0..30).for_each(|seed| assert_holds(image.after_power_cut(seed), &[&block]));
    }
}

/// Each page of a slot with two versions is made unreadable in turn. The loser is then pruned, and
/// `finish` is given the disk, the store, and the winner.
fn prune_beside_each_unreadable_page(finish: impl Fn(&FrailDisk, &mut Store, &Block)) {
    let [short, long] = [5000, 9000].map(|len| Block::new(0, None, len));
    for (winner, loser) in [(&short, &long), (&long, &short)] {
        for page in 0..9 {
            let (disk, mut store, _) = open(Image::default());
            apply(&mut store, &[short.writes(), long.writes(), vec![root([winner])]].concat());
            disk.machine().image.spoil(&slot_file(), page * PAGE);
            // The scrub has the manifest read from the disk again.
            Scrubber::new(store.reader()).step();
            apply(&mut store, &[prune([loser])]);
            assert_eq!(store.reader().blocks_at(Slot(0)).unwrap(), [winner.info]);
            finish(&disk, &mut store, winner);
        }
    }
}

#[test]
fn a_prune_gives_up_no_page_of_the_winner_that_it_cannot_read() {
    prune_beside_each_unreadable_page(|disk, _, winner| {
        disk.machine().image.heal();
        assert_holds(disk.machine().image.after_power_cut(0), &[winner]);
    });
}

#[test]
fn an_unreadable_page_beside_a_pruned_version_is_reported_and_leaves_the_disk_once_mended() {
    prune_beside_each_unreadable_page(|disk, store, winner| {
        if store.reader().take_damaged().contains(&winner.info.block) {
            apply(store, &winner.writes());
        }
        apply(store, &[Write::Lead(Slot(1))]);
        let mut image = disk.machine().image.clone();
        assert_eq!(image.heal(), 0);
        assert_eq!(
            image.files()[&slot_file()],
            winner.bytes.len().next_multiple_of(PAGE) + 2 * PAGE
        );
        assert_holds(image, &[winner]);
    });
}

#[test]
fn a_fork_whose_manifest_cannot_be_read_stays_on_disk_until_the_root_has_passed_it() {
    let (disk, mut store, _) = open(Image::default());
    let (fork, rival) = (Block::new(0, None, 100), Block::of(0, None, vec![1; 3 * SET]));
    apply(&mut store, &fork.writes());
    let mut image = disk.machine().image.clone();
    spoil_last_manifest(&mut image);
    let (disk, mut store, _) = open(image);
    apply(&mut store, &[&rival.set_writes()[..2], &[Write::Discard(Slot(0))]].concat());
    let mut image = disk.machine().image.clone();
    image.heal();
    assert_holds(image, &[&fork]);

    store_rooted(&mut store, &[Block::new(1, None, 100)]);
    assert!(!disk.machine().image.files().contains_key(&slot_file()));
}

/// Makes both copies of slot 0's last manifest unreadable. Each has one page.
fn spoil_last_manifest(image: &mut Image) {
    let size = image.files()[&slot_file()];
    [1, 2].into_iter().for_each(|pages| image.spoil(&slot_file(), size - pages * PAGE));
}

/// Stores blocks in slot 0 and makes the last manifest unreadable, with or without a restart.
fn hide_last_manifest(blocks: &[&Block], restarts: bool) -> (FrailDisk, Store) {
    let (disk, mut store, _) = open(Image::default());
    blocks.iter().for_each(|block| apply(&mut store, &block.writes()));
    spoil_last_manifest(&mut disk.machine().image);
    // The scrub has the manifest read from the disk again.
    Scrubber::new(store.reader()).step();
    if !restarts {
        return (disk, store);
    }
    let (disk, store, _) = open(disk.machine().image.clone());
    (disk, store)
}

fn healed(mut image: Image) -> Image {
    image.heal();
    image
}

#[test]
fn a_version_that_is_stored_over_an_unreadable_manifest_does_not_hide_its_block_for_good() {
    let [hidden, rival, third] = [100, 200, 300].map(|len| Block::new(0, None, len));
    for restarts in [false, true] {
        let (disk, mut store) = hide_last_manifest(&[&hidden], restarts);
        disk.machine().history = Some(Vec::new());
        apply(&mut store, &rival.writes());
        for image in disk.machine().history.take().unwrap() {
            (0..10).for_each(|seed| assert_holds(healed(image.after_power_cut(seed)), &[&hidden]));
        }

        // The manifest that was stored over it goes the same way.
        let mut image = disk.machine().image.after_power_cut(0);
        assert_holds(image.clone(), &[&rival]);
        spoil_last_manifest(&mut image);
        let (disk, mut store, _) = open(image);
        apply(&mut store, &third.writes());
        let image = healed(disk.machine().image.after_power_cut(0));
        assert_holds(image, &[&hidden, &rival, &third]);
    }
}

#[test]
fn a_rooted_block_under_a_pruned_rival_is_read_again_once_its_manifest_can_be() {
    let [winner, rival] = [100, 200].map(|len| Block::new(0, None, len));
    let (disk, mut store) = hide_last_manifest(&[&winner], false);
    apply(&mut store, &[rival.writes(), vec![root([&winner]), prune([&rival])]].concat());
    disk.machine().image.heal();
    apply(&mut store, &[Write::Lead(Slot(1))]);
    assert!(store.reader().read_block(winner.info.block).unwrap() == winner.bytes);
    assert_eq!(disk.machine().image.files()[&slot_file()], 3 * PAGE);
}

#[test]
fn an_unreadable_manifest_leaves_the_disk_once_the_version_stored_over_it_is_rooted() {
    let [hidden, rival] = [100, 200 * PAGE].map(|len| Block::new(0, None, len));
    let (disk, mut store) = hide_last_manifest(&[&hidden], true);
    apply(&mut store, &[rival.writes(), vec![root([&rival])]].concat());
    assert_eq!(disk.machine().image.heal(), 0);
    assert_holds(disk.machine().image.after_power_cut(0), &[&rival]);
}

#[test]
fn a_version_that_was_pruned_beside_an_unreadable_manifest_does_not_come_back_with_a_restart() {
    let [winner, loser] = [20 * PAGE, 21 * PAGE].map(|len| Block::new(0, None, len));
    for order in [[&winner, &loser], [&loser, &winner]] {
        let (disk, mut store) = hide_last_manifest(&order, false);
        apply(&mut store, &[root([&winner]), prune([&loser])]);
        let image = disk.machine().image.after_power_cut(0);
        assert_eq!(open(image.clone()).2.blocks, []);
        assert_eq!(open(healed(image.clone())).2.blocks, []);
        assert_holds(healed(image), &[&winner]);
    }
}

#[test]
fn writes_that_fail_beside_an_unreadable_manifest_lose_nothing_and_undo_no_prune() {
    let [winner, loser, rival] = [20, 21, 22].map(|pages| Block::new(0, None, pages * PAGE));
    let batches = [rival.writes(), vec![root([&winner])], vec![prune([&loser])]];
    let faults = (0..24).flat_map(|at| [1, 2, 9999].map(|count| at..at + count));
    for (fault, is_full) in faults.flat_map(|it| [(it.clone(), false), (it, true)]) {
        let (disk, mut store) = hide_last_manifest(&[&loser, &winner], false);
        let steps = disk.machine().steps;
        disk.machine().failing = steps + fault.start..steps + fault.end;
        let [is_stored, _, is_pruned] = [0, 1, 2].map(|batch| {
            disk.machine().is_full = is_full && batch == fault.start % 3;
            store.apply(&batches[batch]).iter().all(Result::is_ok)
        });
        for seed in 0..3 {
            let image = healed(disk.machine().image.after_power_cut(seed));
            let (_, store, recovered) = open(image);
            let holds = |it: &Block| {
                store.reader().read_block(it.info.block).is_ok_and(|bytes| bytes == it.bytes)
            };
            assert!(holds(&winner), "{fault:?} {is_full}");
            assert!(!is_stored || holds(&rival), "{fault:?} {is_full}");
            assert!(!is_pruned || !recovered.blocks.contains(&loser.info), "{fault:?} {is_full}");
        }
    }
}

/// Damages a block in slot 0, stores it again, applies `writes` while the manifest that lists the new
/// copy cannot be read, and says whether the block is intact once it can be.
fn keeps_mended_copy(mended: &Block, writes: &[Write]) -> bool {
    let (disk, mut store, _) = open(Image::default());
    apply(&mut store, &[mended.writes(), Block::new(1, None, 100).writes()].concat());
    disk.machine().image.edit(&slot_file(), |bytes| bytes[0] ^= 1);
    apply(&mut store, &mended.writes());
    let mut image = disk.machine().image.after_power_cut(0);
    assert_holds(image.clone(), &[mended]);
    spoil_last_manifest(&mut image);
    let (disk, mut store, _) = open(image);
    apply(&mut store, writes);
    let reader = open(healed(disk.machine().image.after_power_cut(0))).1.reader();
    reader.read_block(mended.info.block).is_ok_and(|bytes| bytes == mended.bytes)
}

#[test]
fn a_mended_copy_outlives_a_version_that_is_stored_over_its_unreadable_manifest() {
    let [mended, rival] = [100, 200].map(|len| Block::new(0, None, len));
    assert!(keeps_mended_copy(&mended, &rival.writes()), "the damaged copy is back");
}

#[test]
fn a_mended_copy_outlives_its_root_while_its_manifest_cannot_be_read() {
    let mended = Block::new(0, None, 100);
    assert!(keeps_mended_copy(&mended, &[root([&mended])]), "the damaged copy is back");
}

#[test]
fn a_prune_whose_own_manifest_cannot_be_read_is_not_undone_by_a_restart() {
    let [winner, loser] = [20, 21].map(|pages| Block::new(0, None, pages * PAGE));
    let (disk, mut store) = hide_last_manifest(&[&loser, &winner], false);
    apply(&mut store, &[root([&winner]), prune([&loser])]);
    let mut image = disk.machine().image.after_power_cut(0);
    spoil_last_manifest(&mut image);
    for _ in 0..2 {
        let (disk, mut store, recovered) = open(image);
        assert!(!recovered.blocks.contains(&loser.info), "a pruned block is listed again");
        assert!(recovered.dropped.contains(&Dropped::Pruned(loser.info.block)));
        apply(&mut store, &winner.writes());
        image = disk.machine().image.after_power_cut(0);
    }
}

#[test]
fn a_fork_whose_manifest_cannot_be_read_at_a_start_is_still_held() {
    let [fork, rival] = [100, 200].map(|len| Block::new(0, None, len));
    for blocks in [&[&fork][..], &[&rival, &fork]] {
        let (disk, mut store, _) = open(Image::default());
        blocks.iter().for_each(|block| apply(&mut store, &block.writes()));
        for pages in [[1, 2], [2, 1]] {
            // Each start mends the copy that is lost, before the other one goes.
            let mut image = disk.machine().image.clone();
            for pages in pages {
                image.spoil(&slot_file(), image.files()[&slot_file()] - pages * PAGE);
                let (disk, store, _) = open(image);
                let forks = store.reader().forks();
                assert!(forks.contains(&fork.info), "a completed fork is no longer listed");
                image = disk.machine().image.after_power_cut(0);
            }
            assert_holds(image, blocks);
        }
    }
}

#[test]
fn a_store_holds_all_that_it_acknowledged_whichever_page_of_a_manifest_is_unreadable_or_wrong() {
    // Its manifest has two pages.
    let fork = Block::new(0, None, 25 * SET);
    let (disk, mut store, _) = open(Image::default());
    apply(&mut store, &fork.writes());
    let image = disk.machine().image.clone();
    for at in (1..=4).map(|pages| image.files()[&slot_file()] - pages * PAGE) {
        let (mut unreadable, mut wrong) = (image.clone(), image.clone());
        unreadable.spoil(&slot_file(), at);
        wrong.edit(&slot_file(), |bytes| bytes[at] ^= 1);
        [unreadable, wrong].into_iter().for_each(|image| assert_holds(image, &[&fork]));
    }
}
