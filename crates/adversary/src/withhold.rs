//! A relay that looks alive, but passes on no part of a block.

use std::sync::Arc;

use kestrel_protocol::{Body, Message};
use kestrel_scenario::scenario::FaultKind;
use kestrel_scenario::script::{Script, ScriptedFault};
use kestrel_scenario::time::Micros;
use kestrel_shred::Slot;

pub(crate) struct Withholder {
    script: Arc<Script>,
    fault: ScriptedFault,
    /// It withholds the block of the fault's first slot, and of every `every`th before and after it.
    every: u64,
    /// Whether it still serves the other nodes that the fault picks.
    is_clique: bool,
}

impl Withholder {
    pub fn new(script: &Arc<Script>, fault: &ScriptedFault) -> Option<Self> {
        let FaultKind::Withhold { every, clique, .. } = fault.kind else { return None };
        Some(Self { script: script.clone(), fault: fault.clone(), every, is_clique: clique })
    }

    /// Whether it keeps `body` from the node `to`.
    pub fn withholds(&self, now: Micros, to: usize, body: &Body) -> bool {
        let height = |slot| self.script.scenario.height_of(slot);
        let is_chosen = |slot| {
            let first = self.script.slot_at(self.fault.span.from);
            height(slot).abs_diff(height(first)).is_multiple_of(self.every)
        };
        let is_friend = self.is_clique && self.fault.picks(to);
        self.fault.span.contains(now) && !is_friend && carried_slot(body).is_some_and(is_chosen)
    }
}

/// The slot of the block of which `body` holds a part, if it holds one.
pub(crate) fn carried_slot(body: &Body) -> Option<Slot> {
    match body {
        Body::Shred(_, shred) => Some(shred.signed_header().slot),
        Body::Bare(_, shred) => Some(shred.place().slot),
        Body::Message(bytes) => match Message::parse(bytes) {
            Ok(Message::Headers(_, headers)) => headers.first().map(|header| header.slot),
            _ => None,
        },
    }
}
