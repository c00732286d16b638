//! A recovery keeps the best evidence that any source has.

use kestrel_protocol::{StoreReader, Write};
use kestrel_shred::{CodedSet, EquivocationProof, Half, Shred, Slot};

use super::recovery::recovered;
use super::{Rig, history};
use crate::blocks::{Block, SET, apply, chain, leader, note, proof, witness};

/// A proof whose two shreds are of one version.
fn weak_proof(slot: u64) -> EquivocationProof {
    let [one, other] = [1, 2].map(|len| Block::new(slot, None, SET + len).sets);
    let shred = |at: usize| Shred::from(CodedSet::encode(&one[at]).unwrap().shred(0));
    let planted = Half::new(*other[1].header(), shred(0)).unwrap();
    EquivocationProof::from_halves(planted, shred(1).into()).unwrap()
}

// Bug 1233.
#[test]
fn a_weak_proof_gives_way_to_a_strong_one_wherever_each_is_and_whichever_came_first() {
    for proofs in [[weak_proof(5), proof(5)], [proof(5), weak_proof(5)]] {
        let writes = proofs.map(Write::Proof);
        for (in_backup, in_archive) in (0..=2).map(|at| writes.split_at(at)) {
            let mut original = Rig::holding(&[]);
            let mut restored = original.restart();
            apply(&mut original.frail.store, in_archive);
            original.root(&history());
            original.settle();
            apply(&mut restored.frail.store, &[in_backup, &[Write::Lead(Slot(77))]].concat());
            let kept = recovered(&restored).reader.proof_against(Slot(5), leader().public());
            assert!(kept == Some(proof(5)), "with {} in the backup", in_backup.len());
        }
    }
}

// Bug 1235.
#[test]
fn a_backup_that_was_started_learns_who_led_the_skipped_slots() {
    let mut original = Rig::holding(&[]);
    let mut restored = original.restart();
    apply(&mut original.frail.store, &[note(3), note(99)]);
    original.root(&history());
    original.settle();
    apply(&mut restored.frail.store, &[Write::Lead(Slot(77))]);
    let mut found = recovered(&restored).reader;
    assert_eq!([3, 99].map(|it| found.noted_leader(Slot(it))), [None, Some(leader().public())]);
}

// Bug 2840.
#[test]
fn the_witnesses_of_rooted_blocks_are_not_kept_even_if_they_come_after_the_move() {
    let blocks = history();
    let mut rig = Rig::having_moved(&blocks).restart();
    let later = chain(40..80, blocks.last(), 3 * SET + 5);
    rig.root(&later);
    rig.settle();
    // Few manifests stay in the cache, and those of small blocks push out the others.
    rig.root(&chain(80..700, later.last(), 1));
    let sets = later[..10].iter().flat_map(|it| &it.sets).chain(blocks[0].sets.last());
    for set in sets {
        apply(&mut rig.frail.store, &[witness(set)]);
        assert!(rig.reader.witnesses(set.header().slot).is_empty());
    }
}
