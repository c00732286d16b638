//! Blocks that a former leader signed for a slot that a new epoch gave to another validator.
//!
//! A node that lacks the new epoch cannot tell such a block from a true one, unless it knows that
//! the old epoch has ended. Once it can tell, it must not take such a block, and must withdraw any
//! that it took.

use std::collections::BTreeSet;

use kestrel_scenario::record::RecordEvent;

use crate::findings::Findings;
use crate::history::{History, Run};
use crate::report::Concern::Integrity;

/// Returns the number of wrong blocks. A block counts once for each node at which it is wrong.
pub(crate) fn check(run: &Run, findings: &mut Findings) -> usize {
    let mut wrong = BTreeSet::new();
    for (node, history) in run.histories() {
        check_withdrawals(run, node, history, findings);
        for (entry, &(_, event)) in history.entries.iter().enumerate() {
            let (block, deed) = match *event {
                RecordEvent::Complete { block, .. } => (block, "completed"),
                RecordEvent::Read { block, hash: Some(_), .. } => (block, "returned"),
                RecordEvent::Status { tip: Some(block), .. } => (block, "gave as its tip"),
                _ => continue,
            };
            if run.script.is_usurped(block)
                && history.can_tell_usurper(run.script, block.slot, entry)
                && wrong.insert((node, block))
            {
                let why = format!("{deed} a block that the slot's true leader never signed");
                findings.add(Integrity, node, block.slot, why);
            }
        }
    }
    wrong.len()
}

/// By the time that a process says an epoch is in force, it must have told its client to forget
/// whatever it had reported from the usurpers of that epoch's slots.
fn check_withdrawals(run: &Run, node: usize, history: &History, findings: &mut Findings) {
    let script = run.script;
    let mut blocks = BTreeSet::new();
    for (_, event) in &history.entries {
        match **event {
            RecordEvent::Up => blocks.clear(),
            RecordEvent::Complete { block, .. } if script.is_usurped(block) => {
                _ = blocks.insert(block)
            }
            RecordEvent::Voided { block } | RecordEvent::Pruned { block } => {
                _ = blocks.remove(&block)
            }
            RecordEvent::EpochAdded { first_slot } => {
                let governs = |slot| script.epoch_number(slot) == script.epoch_number(first_slot);
                for block in blocks.extract_if(.., |block| governs(block.slot)) {
                    findings.add(
                        Integrity,
                        node,
                        block.slot,
                        "never voided a former leader's block",
                    );
                }
            }
            _ => {}
        }
    }
}
