//! Blocks that a former leader signed for a slot that a new epoch gave to another validator.
//!
//! No node may take such a block. One that lacks the new epoch still knows that the old one has ended.

use std::collections::BTreeSet;

use kestrel_scenario::record::RecordEvent;

use crate::findings::Findings;
use crate::history::Run;
use crate::report::Concern::Integrity;

/// Returns the number of wrong blocks. A block counts once for each node at which it is wrong.
pub(crate) fn check(run: &Run, findings: &mut Findings) -> usize {
    let mut wrong = BTreeSet::new();
    for (node, history) in run.histories() {
        for &(_, event) in &history.entries {
            let (block, deed) = match *event {
                RecordEvent::Complete { block, .. } => (block, "completed"),
                RecordEvent::Read { block, hash: Some(_), .. } => (block, "returned"),
                RecordEvent::Status { tip: Some(block), .. } => (block, "gave as its tip"),
                _ => continue,
            };
            if run.script.is_usurped(block) && wrong.insert((node, block)) {
                let why = format!("{deed} a block that the slot's true leader never signed");
                findings.add(Integrity, node, block.slot, why);
            }
        }
    }
    wrong.len()
}
