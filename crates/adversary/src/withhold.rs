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
}

impl Withholder {
    pub fn new(script: &Arc<Script>, fault: &ScriptedFault) -> Option<Self> {
        let FaultKind::Withhold { every, .. } = fault.kind else { return None };
        Some(Self { script: script.clone(), fault: fault.clone(), every })
    }

    /// Whether it drops `body`.
    pub fn withholds(&self, now: Micros, body: &Body) -> bool {
        let height = |slot| self.script.scenario.height_of(slot);
        let is_chosen = |slot| {
            let first = self.script.slot_at(self.fault.span.from);
            height(slot).abs_diff(height(first)).is_multiple_of(self.every)
        };
        self.fault.span.contains(now) && carried_slot(body).is_some_and(is_chosen)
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
