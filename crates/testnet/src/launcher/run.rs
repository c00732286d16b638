//! The state that all the tasks of a launcher share.

use std::path::PathBuf;
use std::sync::Arc;

use kestrel_scenario::record::{Entry, RecordEvent};
use kestrel_scenario::script::Script;
use tokio::sync::watch;

use super::clock::Clock;
use super::record_writer::RecordSender;
use crate::scratch::Layout;

/// The state that all the tasks of a launcher share.
pub(super) struct Run {
    pub script: Arc<Script>,
    pub program: PathBuf,
    pub layout: Layout,
    pub clock: Clock,
    pub record_sender: RecordSender,
    /// The threads that read blocks back.
    pub readers: tokio::runtime::Handle,
    /// Set once the run has failed for a node that is still behind, and the last reads have had their time.
    pub is_given_up: watch::Sender<bool>,
}

impl Run {
    pub fn note(&self, node: usize, event: RecordEvent) {
        self.record_sender.note(Entry { at: self.clock.now(), node, event }, None);
    }
}
