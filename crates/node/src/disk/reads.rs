//! The queue of the reads that clients are waiting for.

use crossbeam_channel::{Receiver, Sender};
use kestrel_store::Reader;

use crate::error::Error;
use crate::reply::Reply;

/// Work for the read thread.
pub(super) enum Job {
    Read(Box<dyn FnOnce(&Reader) + Send>),
    Stop,
}

/// Runs clients' reads on the read thread. Clones share the queue.
#[derive(Clone)]
pub(crate) struct Reads(Sender<Job>);

impl Reads {
    /// The clients' end of a new queue, and the read thread's.
    pub(super) fn new() -> (Self, Receiver<Job>) {
        let (sender, queue) = crossbeam_channel::unbounded();
        (Self(sender), queue)
    }

    /// Queues a read. It is skipped if the reply has been dropped before its turn comes.
    pub(crate) fn start<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Reader) -> Result<T, Error> + Send + 'static,
    ) -> Reply<T> {
        let (replier, reply) = Reply::new();
        let _ = self.0.send(Job::Read(Box::new(move |reader| {
            if !replier.is_closed() {
                let _ = replier.send(read(reader));
            }
        })));
        reply
    }

    /// Ends the read thread. Clients hold clones of the queue, so it would not close by itself.
    pub(super) fn stop(&self) {
        let _ = self.0.send(Job::Stop);
    }
}
