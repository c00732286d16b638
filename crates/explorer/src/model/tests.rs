//! The edges of what the model excuses. A seed cannot guard those, since any new draw changes its run.

use std::rc::Rc;

use kestrel_node::Error;
use kestrel_protocol::{BlockInfo, Event, Time};
use kestrel_shred::{BlockRef, Lane, Slot};

use crate::model::ledger::Ledger;
use crate::model::node::NodeModel;
use crate::model::reads::{Binding, Read};
use crate::model::subscriber::Subscriber;
use crate::plan::Plan;

/// A finalized chain in slots 0, 2, 4 and 6, and a node that has rooted its first two blocks.
fn scene() -> (Ledger, NodeModel, [BlockRef; 4]) {
    let mut ledger = Ledger::new(Rc::new(Plan::draw(0, &mut fastrand::Rng::with_seed(0))), Lane(0));
    let chain = [0, 2, 4, 6].map(|slot| {
        let block = ledger.make(0, Slot(slot), ledger.tip(), "a block".into()).block;
        ledger.chain.insert(block.slot, block);
        block
    });
    let mut model = NodeModel::default();
    (model.stored.first, model.stored.root) = (Some(chain[0]), Some(chain[1]));
    (ledger, model, chain)
}

/// Whether the model accepts an answer about `slot` that was asked for and given at `at`.
fn accepts(ledger: &Ledger, model: &mut NodeModel, slot: Slot, at: u64, answer: Read) -> bool {
    let before = model.binding(ledger, slot, None);
    model.check_read(ledger, Time(at), (slot, None), (Time(at), &before), &answer).is_ok()
}

#[test]
fn a_block_may_be_denied_only_once_every_lacking_root_has_been_given_up() {
    let (ledger, mut model, chain) = scene();
    model.running.roots_named.extend(&chain[2..]);
    let before = model.binding(&ledger, Slot(1), None);
    let may_deny = |model: &mut NodeModel, before: &Binding| {
        let denial = Err(Error::NotFound(Slot(1)));
        model.check_read(&ledger, Time(0), (Slot(1), None), (Time(0), before), &denial).is_ok()
    };
    for root in [chain[3], chain[2]] {
        assert!(!may_deny(&mut model, &before));
        model.stored.starts_asked = vec![root, chain[1]];
        assert!(model.observe(&ledger, Time(0), &Event::RootRefused(root)).is_ok());
    }
    assert!(may_deny(&mut model, &before));
}

#[test]
fn damage_excuses_only_its_own_block_and_only_until_that_is_mended() {
    let (ledger, mut model, [first, second, ..]) = scene();
    let damaged = |block| Err(Error::Damaged(block));
    model.note_damage(Some(first.slot));
    assert!(!accepts(&ledger, &mut model, second.slot, 1, damaged(second)));
    assert!(!accepts(&ledger, &mut model, second.slot, 1, damaged(first)));
    assert!(accepts(&ledger, &mut model, first.slot, 1, damaged(first)));

    let info = BlockInfo { block: first, parent: None, len: 7, signer: ledger.plan.public_keys[0] };
    assert!(accepts(&ledger, &mut model, first.slot, 2, Ok((info, true, b"a block".into()))));
    assert!(!accepts(&ledger, &mut model, first.slot, 3, damaged(first)));
    model.note_damage(Some(first.slot));
    assert!(accepts(&ledger, &mut model, first.slot, 4, damaged(first)));
}

#[test]
fn neither_damage_nor_an_archive_that_is_down_excuses_refusing_an_epoch_or_ending_a_subscription() {
    let (ledger, mut model, [first, ..]) = scene();
    model.stored.epochs.extend(0..ledger.plan.epochs.len());
    model.note_damage(Some(first.slot));
    model.stored.moved.insert(first);
    model.excuse_archive(Time(1));
    for error in [Error::Damaged(first), Error::ArchiveDown("emptied".into())] {
        assert!(model.check_subscription_end(&error).is_err());
        assert!(model.check_epoch(Time(0), 0, &Err(error)).is_err());
    }
}

#[test]
fn a_block_may_be_pruned_only_for_a_root_that_the_node_has_had() {
    let (mut ledger, mut model, chain) = scene();
    let fork = ledger.make(0, Slot(3), Some(chain[1]), "a fork".into()).block;
    assert!(model.observe(&ledger, Time(0), &Event::Pruned(fork)).is_err());
    model.stored.forks.insert(chain[2]);
    assert!(model.observe(&ledger, Time(0), &Event::Rooted(chain[2])).is_ok());
    model.stored.root = Some(chain[1]);
    assert!(model.observe(&ledger, Time(0), &Event::Pruned(fork)).is_ok());
}

#[test]
fn a_fork_needs_a_prune_unless_it_was_before_a_late_start_and_is_told_as_forgotten() {
    let agrees = |fork_slot, told_before: Option<u64>, is_pruned: bool| {
        let (mut ledger, mut model, chain) = scene();
        let fork = ledger.make(0, Slot(fork_slot), Some(chain[0]), "a fork".into()).block;
        let mut subscriber = Subscriber::default();
        let signer = ledger.plan.public_keys[0];
        for block in [fork, chain[2], chain[3]] {
            let info = BlockInfo { block, parent: ledger.parent(block), len: 7, signer };
            let event = Event::Complete { info, repaired: false, later_wave: false };
            assert!(subscriber.learn(&ledger, &event).is_ok());
        }
        for event in [Event::Rooted(chain[2]), Event::Missing(Slot(5)), Event::Rooted(chain[3])] {
            assert!(subscriber.learn(&ledger, &event).is_ok());
        }
        (model.stored.first, model.stored.root) = (Some(chain[2]), Some(chain[3]));
        model.stored.forgets_asked.push(Slot(4));
        if let Some(slot) = told_before {
            assert!(subscriber.learn(&ledger, &Event::ForgottenBefore(Slot(slot))).is_ok());
        }
        model.stored.pruned.extend(is_pruned.then_some(fork));
        subscriber.check_agrees(&model, &ledger).is_ok()
    };
    assert!(agrees(1, Some(4), false) && !agrees(1, None, false));
    assert!(!agrees(1, Some(1), false) && !agrees(1, Some(4), true) && !agrees(3, Some(4), false));
}
