//! A former leader that signs a slot which a new epoch has given to another validator.
//!
//! Only nodes that lack the new epoch can be deceived, and the usurper does not know which they
//! are, so it sends every shred of every version straight to every node.

use std::sync::Arc;

use kestrel_protocol::{Body, RelayMapId, Route};
use kestrel_scenario::script::{Plan, PlannedSlot};
use kestrel_scenario::time::Micros;

use crate::outbox::Outbox;

pub(crate) struct Usurper {
    plan: Arc<Plan>,
    planned: PlannedSlot,
}

impl Usurper {
    pub fn new(plan: &Arc<Plan>, planned: &PlannedSlot) -> Self {
        Self { plan: plan.clone(), planned: planned.clone() }
    }

    /// Sends the block once its slot has started, and says whether that is still to come.
    pub fn tick(&self, now: Micros, out: &mut Outbox) -> bool {
        if now < self.next_deadline() {
            return true;
        }
        for version in 0..self.planned.versions.len() {
            let bytes = self.plan.contents(&self.planned, version);
            for set in self.plan.shredder(&self.planned).sets(&bytes) {
                for shred in set.shreds() {
                    let body = Body::Shred(Route::Tree(RelayMapId::default()), shred.into());
                    let others =
                        (0..self.plan.world.nodes.len()).filter(|&n| n != self.planned.leader);
                    others.for_each(|node| out.seal(node, body.clone()));
                }
            }
        }
        false
    }

    pub fn next_deadline(&self) -> Micros {
        self.plan.publish_at(&self.planned)
    }
}
