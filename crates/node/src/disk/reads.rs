//! The queue of the reads that clients are waiting for.

use std::sync::Arc;

use crossbeam_channel::{Receiver, Sender};
use kestrel_shred::{BlockRef, Set};
use kestrel_store::Reader;

use crate::client::lasting::LastingBlocks;
use crate::error::Error;
use crate::reply::Reply;

/// Work for the read thread.
pub(crate) enum Job {
    Read(Box<dyn FnOnce(&Reader) + Send>),
    Stop,
}

/// Runs clients' reads on the read thread, or on the threads that may wait for the archive. Clones
/// share the queues.
#[derive(Clone)]
pub(crate) struct Reads {
    local: Sender<Job>,
    archived: Sender<Job>,
    pub(crate) lasting: LastingBlocks,
}

impl Reads {
    /// The clients' end of two new queues, the read thread's end, and the archive threads'. Blocks that are in memory are
    /// taken from `store` by the clients themselves, for as long as the caller keeps it.
    pub(crate) fn new(store: &Arc<Reader>) -> (Self, Receiver<Job>, Receiver<Job>) {
        let (local, local_queue) = crossbeam_channel::unbounded();
        let (archived, archived_queue) = crossbeam_channel::unbounded();
        (Self { local, archived, lasting: LastingBlocks::new(store) }, local_queue, archived_queue)
    }

    /// Queues a read. It is skipped if the reply has been dropped before its turn comes.
    pub(crate) fn start<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Reader) -> Result<T, Error> + Send + 'static,
    ) -> Reply<T> {
        Self::enqueue(&self.local, read)
    }

    /// Queues the read of at most `most` sets of a block that has moved to the archive, from set number `first`.
    pub(crate) fn start_archived(
        &self,
        block: BlockRef,
        first: usize,
        most: usize,
    ) -> Reply<Vec<Set>> {
        self.start_slow(move |reader| Ok(reader.read_archived_sets(block, first, most)?))
    }

    /// Queues a read that may wait for the archive.
    pub(crate) fn start_slow<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Reader) -> Result<T, Error> + Send + 'static,
    ) -> Reply<T> {
        Self::enqueue(&self.archived, read)
    }

    fn enqueue<T: Send + 'static>(
        queue: &Sender<Job>,
        read: impl FnOnce(&Reader) -> Result<T, Error> + Send + 'static,
    ) -> Reply<T> {
        let (replier, reply) = Reply::new();
        let _ = queue.send(Job::Read(Box::new(move |reader| {
            if !replier.is_closed() {
                let _ = replier.send(read(reader));
            }
        })));
        reply
    }

    /// Ends the threads. Clients hold clones of the queues, so those would not close by themselves.
    pub(super) fn stop(&self, archive_threads: usize) {
        let _ = self.local.send(Job::Stop);
        (0..archive_threads).for_each(|_| drop(self.archived.send(Job::Stop)));
    }
}
