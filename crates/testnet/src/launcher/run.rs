//! The state that all the tasks of a launcher share.

use std::path::PathBuf;
use std::sync::Arc;

use kestrel_scenario::record::{Entry, What};
use kestrel_scenario::script::Plan;

use super::clock::Clock;
use super::record_writer::Scribe;
use crate::scratch::Layout;

/// What all the tasks of a launcher share.
pub(super) struct Run {
    pub plan: Arc<Plan>,
    pub program: PathBuf,
    pub layout: Layout,
    pub clock: Clock,
    pub scribe: Scribe,
    /// The threads that read blocks back.
    pub readers: tokio::runtime::Handle,
}

impl Run {
    pub fn note(&self, node: usize, what: What) {
        self.scribe.note(Entry { at: self.clock.now(), node, what }, None);
    }
}
