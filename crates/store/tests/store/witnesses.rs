//! Witnesses that have left memory for the index's runs.

use kestrel_protocol::{StoreReader, Unreadable, Write};
use kestrel_shred::{Slot, Witness};

use crate::blocks::{Block, SET, apply, chain, store_rooted, witness};
use crate::folders::Frail;

fn root_in_turn(frail: &mut Frail, blocks: &[Block]) {
    blocks.chunks(1).for_each(|it| store_rooted(&mut frail.store, it));
}

/// A store whose root has passed slot 1, and the shred that it has of a lost version of that slot.
fn with_an_old_witness(blocks: &[Block]) -> (Frail, Witness) {
    let (mut frail, write) = (Frail::new(), witness(&Block::new(1, None, 9000).sets[0]));
    apply(&mut frail.store, std::slice::from_ref(&write));
    root_in_turn(&mut frail, blocks);
    (frail, write.witness().unwrap().clone())
}

#[test]
fn a_header_hides_no_shred_that_a_checkpoint_has_taken() {
    let blocks = chain((0..120).step_by(2), None, SET);
    let (mut frail, shred) = with_an_old_witness(&blocks[..20]);
    apply(&mut frail.store, &[Write::Witness(Witness::Header(*shred.header()))]);
    assert!(frail.store.reader().witnesses(Slot(1)) == [shred.clone()], "in memory");
    root_in_turn(&mut frail, &blocks[20..]);
    assert!(Frail::open(frail.image()).store.reader().witnesses(Slot(1)) == [shred], "merged");
}

#[test]
fn witnesses_that_cannot_be_read_do_not_pass_for_none() {
    let (frail, shred) = with_an_old_witness(&chain((0..40).step_by(2), None, SET));
    frail.disk.machine().failing_reads = 0..usize::MAX;
    assert!(frail.store.reader().try_witnesses(Slot(1)) == Err(Unreadable));
    frail.disk.machine().failing_reads = 0..0;
    assert!(frail.store.reader().try_witnesses(Slot(1)) == Ok(vec![shred]));
}
