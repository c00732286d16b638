//! What a runner does to one node, and when.

use kestrel_shred::{BlockRef, Slot};

use super::Script;
use crate::time::{Micros, NEVER};

/// One thing to do to a node. Cues that fall due together are done in the order listed here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cue {
    /// Lift this one of [`Script::faults`].
    EndFault(usize),
    /// Apply this one of [`Script::faults`].
    BeginFault(usize),
    /// Give the node, in order, whichever of [`Script::epochs`] it lacks, up to and including this one.
    AddEpochs(usize),
    /// Tell the node the root. If it cannot be reached, tell it [`Script::root_at`] once it can.
    SetRoot(BlockRef),
    /// Publish this slot, or act out its [`Cheat`](super::Cheat).
    Publish(Slot),
}

impl Script {
    /// Every cue for `node`, in order. No call falls due while the runner itself has it crashed or
    /// paused, and it is told the current epochs and root when it is back.
    pub fn agenda(&self, node: usize) -> Vec<(Micros, Cue)> {
        let mut cues = Vec::new();
        let mut calls: Vec<_> =
            self.roots.iter().map(|&(at, root)| (at, Cue::SetRoot(root))).collect();
        let led = self.slots.iter().filter(|slot| slot.leader == node);
        calls.extend(led.map(|slot| (self.publish_at(slot), Cue::Publish(slot.slot))));
        let give_epochs = |at| self.epoch_to_give(node, at).map(|last| (at, Cue::AddEpochs(last)));
        calls.extend(self.announcements().filter_map(give_epochs));
        let mut stops = Vec::new();
        for (index, fault) in self.faults_of(node) {
            let ends = fault.span.until < NEVER;
            if fault.external_margin.is_none() {
                cues.push((fault.span.from, Cue::BeginFault(index)));
                cues.extend(ends.then_some((fault.span.until, Cue::EndFault(index))));
                stops.extend(fault.kind.stops_node().then_some(fault.span));
            }
            // A full disk could not take the root either.
            if ends && fault.kind.disables_node() {
                let back = fault.span.until + fault.external_margin.unwrap_or(0);
                calls.extend(self.root_at(back).map(|root| (back, Cue::SetRoot(root))));
                calls.extend(give_epochs(back));
            }
        }
        cues.extend(
            calls.into_iter().filter(|&(at, _)| !stops.iter().any(|stop| stop.contains(at))),
        );
        cues.sort_unstable();
        cues.dedup();
        cues
    }
}
