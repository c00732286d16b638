//! A relay that looks alive, but passes on no part of a block.

use kestrel_protocol::{Body, Message};
use kestrel_scenario::scenario::FaultKind;
use kestrel_scenario::script::{Script, ScriptedFault};
use kestrel_scenario::time::{Micros, Span};
use kestrel_shred::Slot;

pub(crate) struct Withholder {
    span: Span,
    /// It withholds the blocks of this slot, and of every `every`th slot before and after it.
    first_slot: Slot,
    every: u64,
}

impl Withholder {
    pub fn new(script: &Script, fault: &ScriptedFault) -> Option<Self> {
        let FaultKind::Withhold { every, .. } = fault.kind else { return None };
        let first_slot = script.slot_at(fault.span.from);
        Some(Self { span: fault.span, first_slot, every })
    }

    /// Whether it drops `body`.
    pub fn withholds(&self, now: Micros, body: &Body) -> bool {
        let is_chosen = |slot: Slot| slot.0.abs_diff(self.first_slot.0).is_multiple_of(self.every);
        self.span.contains(now) && carried_slot(body).is_some_and(is_chosen)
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
