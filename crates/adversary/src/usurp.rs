//! A former leader that signs a slot which a new epoch has given to another validator.
//!
//! Only nodes that lack the new epoch can be deceived, and the usurper does not know which they
//! are, so it sends every shred of every version straight to every node.

use std::sync::Arc;

use kestrel_protocol::{Body, RelayMapId, Route};
use kestrel_scenario::script::{Script, ScriptedSlot};
use kestrel_scenario::time::Micros;

use crate::outbox::Outbox;

pub(crate) struct Usurper {
    script: Arc<Script>,
    scripted: ScriptedSlot,
}

impl Usurper {
    pub fn new(script: &Arc<Script>, scripted: &ScriptedSlot) -> Self {
        Self { script: script.clone(), scripted: scripted.clone() }
    }

    /// Sends the block once its slot has started. Returns `true` while the block is still to be
    /// sent.
    pub fn tick(&self, now: Micros, out: &mut Outbox) -> bool {
        if now < self.next_deadline() {
            return true;
        }
        for version in 0..self.scripted.versions.len() {
            let bytes = self.script.contents(&self.scripted, version);
            for set in self.script.shredder(&self.scripted).sets(&bytes) {
                for shred in set.shreds() {
                    let body = Body::Shred(Route::Tree(RelayMapId::DEFAULT), shred.into());
                    let others =
                        (0..self.script.world.validators()).filter(|&n| n != self.scripted.leader);
                    others.for_each(|node| out.seal(node, body.clone()));
                }
            }
        }
        false
    }

    pub fn next_deadline(&self) -> Micros {
        self.script.publish_at(&self.scripted)
    }
}
