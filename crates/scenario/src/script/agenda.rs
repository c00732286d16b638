//! What a runner does to one node, and when.

use kestrel_shred::Slot;

use super::Script;
use crate::time::{Micros, NEVER};

/// One thing for a runner to do to a node. Cues that are due at the same time are done in the order
/// of these variants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cue {
    /// End the fault with this index in [`Script::faults`].
    EndFault(usize),
    /// Begin the fault with this index in [`Script::faults`].
    BeginFault(usize),
    /// Give the node, in order, whichever of [`Script::epochs`] it lacks, up to and including this
    /// one.
    AddEpochs(usize),
    /// Open, in order, whichever slots the node has not opened, up to and including this one.
    OpenSlots(Slot),
    /// Tell the node [the root as of this time](Script::cut_at). If the node cannot be reached, tell it
    /// the latest once it can be.
    SetRoot(Micros),
    /// Publish this slot, or act out its [`Cheat`](super::Cheat).
    Publish(Slot),
}

impl Script {
    /// Every cue for `node`, in order. No call is due while the runner itself has the node crashed
    /// or paused, and the node is told the current epochs and root when it is back.
    pub fn agenda(&self, node: usize) -> Vec<(Micros, Cue)> {
        let mut cues = Vec::new();
        let mut calls: Vec<_> = self.roots.iter().map(|&(at, _)| (at, Cue::SetRoot(at))).collect();
        calls.dedup();
        let led = self.slots.iter().filter(|slot| slot.leader == node);
        calls.extend(led.map(|slot| (self.publish_at(slot), Cue::Publish(slot.slot))));
        let give_epochs = |at| self.epoch_to_give(node, at).map(|last| (at, Cue::AddEpochs(last)));
        calls.extend(self.announcements().filter_map(give_epochs));
        let opening = |slot| Some((self.opens_at(node, slot)?, Cue::OpenSlots(slot.slot)));
        let openings =
            Vec::from_iter(self.slots.iter().step_by(self.lanes().count()).filter_map(opening));
        calls.extend(&openings);
        let mut stops = Vec::new();
        for (index, fault) in self.faults_of(node) {
            let ends = fault.span.until < NEVER;
            if fault.external_margin.is_none() {
                cues.push((fault.span.from, Cue::BeginFault(index)));
                cues.extend(ends.then_some((fault.span.until, Cue::EndFault(index))));
                stops.extend(fault.kind.stops_node().then_some(fault.span));
            }
            // This covers a full disk too, since that could not store the root either.
            if ends && fault.kind.disables_node() {
                let back = fault.span.until + fault.external_margin.unwrap_or(0);
                let has_root = self.roots.first().is_some_and(|&(first, _)| first <= back);
                calls.extend(has_root.then_some((back, Cue::SetRoot(back))));
                calls.extend(give_epochs(back));
                calls.extend(openings.iter().rfind(|(at, _)| *at <= back).map(|it| (back, it.1)));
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
