//! Waiting for threads to end.

use std::thread::JoinHandle;

/// Joins its threads when it is dropped. Declare it after the queues that keep them running, so
/// that those are closed first.
#[derive(Default)]
pub(crate) struct Joiner(pub(crate) Vec<JoinHandle<()>>);

impl Drop for Joiner {
    fn drop(&mut self) {
        self.0.drain(..).for_each(|thread| drop(thread.join()));
    }
}
