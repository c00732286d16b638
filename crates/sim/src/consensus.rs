//! What the simulated clients agree on: the [`Played`] script.
//!
//! It changes only between two steps, so what a client reads never depends on which thread ran first.

use std::sync::{Arc, Mutex, RwLock};

use kestrel_scenario::script::{Deed, Played, Script};
use kestrel_scenario::time::Micros;

use crate::UNPOISONED;

pub(crate) struct Consensus {
    played: RwLock<Played>,
    /// The deeds of the running step.
    deeds: Mutex<Vec<Deed>>,
}

impl Consensus {
    pub fn new(planned: Arc<Script>) -> Self {
        Self { played: RwLock::new(Played::new(planned)), deeds: Mutex::default() }
    }

    /// The blocks, the chain and the roots as of this step. Do not keep it, or the next change copies it.
    pub fn script(&self) -> Arc<Script> {
        self.played.read().expect(UNPOISONED).script().clone()
    }

    pub fn tell(&self, deed: Deed) {
        self.deeds.lock().expect(UNPOISONED).push(deed);
    }

    /// Ends a step, before the one at `next`.
    pub fn advance_to(&self, next: Micros) {
        let mut deeds = std::mem::take(&mut *self.deeds.lock().expect(UNPOISONED));
        deeds.sort_by_key(|deed| match deed {
            Deed::Offered(block) => (block.slot, false),
            Deed::Signed(slot) => (*slot, true),
        });
        let mut played = self.played.write().expect(UNPOISONED);
        deeds.into_iter().for_each(|deed| played.note(deed));
        played.advance_to(next);
    }
}
