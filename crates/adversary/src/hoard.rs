//! A leader that gives its block to the next leader alone, so that nobody else can vote on the
//! next block.
//!
//! The honest node publishes the block, so that it can answer the heir's repair requests. Nothing
//! else that it sends of the block gets out. This module pushes every shred to the heir instead.

use std::collections::VecDeque;
use std::sync::Arc;

use kestrel_protocol::{Body, Message, Route};
use kestrel_scenario::script::{Cheat, Script, ScriptedSlot};
use kestrel_scenario::time::{Micros, NEVER};
use kestrel_shred::{CodedSet, Shred};

use crate::outbox::Outbox;

pub(crate) struct Hoarder {
    script: Arc<Script>,
    scripted: ScriptedSlot,
    heir: usize,
    /// The shreds that the heir is still to be sent, each with its time. This is `None` until the
    /// slot starts.
    unsent: Option<VecDeque<(Micros, Shred)>>,
}

impl Hoarder {
    /// The hoarder in a process that starts at `now`. If that is too late for sending the block, it
    /// still keeps the block from being served.
    pub fn new(script: &Arc<Script>, scripted: &ScriptedSlot, now: Micros) -> Option<Self> {
        let Some(Cheat::Hoard { heir }) = scripted.cheat else { return None };
        let unsent = (script.publish_at(scripted) < now).then(VecDeque::new);
        Some(Self { script: script.clone(), scripted: scripted.clone(), heir, unsent })
    }

    /// Whether `body` must be kept from the node `to`, because it would give the block away.
    pub fn hides(&self, to: usize, body: &Body) -> bool {
        let slot = self.scripted.slot;
        match body {
            Body::Shred(Route::Repair, _) if to == self.heir => false,
            Body::Shred(_, shred) => shred.signed_header().slot == slot,
            Body::Bare(_, shred) => shred.place().slot == slot,
            Body::Message(bytes) => match Message::parse(bytes) {
                Ok(Message::RelayMap(part)) => part.slot == slot,
                _ if to == self.heir => false,
                Ok(Message::Headers(_, headers)) => headers.iter().any(|it| it.slot == slot),
                Ok(Message::Tip(_, Some(tip), ..)) => tip.slot == slot,
                _ => false,
            },
        }
    }

    /// Sends the heir what is due.
    pub fn tick(&mut self, now: Micros, out: &mut Outbox) {
        if now < self.next_deadline() {
            return;
        }
        let mut unsent = self.unsent.take().unwrap_or_else(|| self.schedule());
        while let Some((_, shred)) = unsent.pop_front_if(|next| next.0 <= now) {
            if self.heir != self.scripted.leader {
                out.seal(self.heir, Body::Shred(Route::Push, shred));
            }
        }
        out.cheated.extend(unsent.is_empty().then_some(self.scripted.slot));
        self.unsent = Some(unsent);
    }

    pub fn next_deadline(&self) -> Micros {
        match &self.unsent {
            Some(unsent) => unsent.front().map_or(NEVER, |&(at, _)| at),
            None => self.script.publish_at(&self.scripted),
        }
    }

    /// Spreads the shreds evenly over the slot.
    fn schedule(&self) -> VecDeque<(Micros, Shred)> {
        let bytes = self.script.contents(&self.scripted, self.scripted.finalized);
        let sets = Vec::from_iter(self.script.shredder(&self.scripted).sets(&bytes));
        let count: usize = sets.iter().map(|set| set.header().shape.total()).sum();
        let (start, slot_len) = (self.script.publish_at(&self.scripted), self.script.time_of(1.0));
        let times = (0..).map(|sent| start + slot_len * sent / count as Micros);
        times.zip(sets.iter().flat_map(CodedSet::shreds).map(Shred::from)).collect()
    }
}
