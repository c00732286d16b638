//! Tracks the writes that wait for the store: whether the store keeps up, and whether its writes
//! succeed.

use std::time::Duration;

use kestrel_shred::Set;

use crate::io::action::Event;
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::io::storage::{Write, WriteFailed};
use crate::time::{Time, ms};

/// The most block bytes that may wait for the disk. Further sets are dropped, and fetched again
/// later.
const MAX_QUEUED_BYTES: usize = 64 << 20;

/// After a failed write, repair fetches nothing for this long. Only a write that succeeds later
/// than this ends the disk fault.
const FAILURE_BACKOFF: Duration = ms(500);

#[derive(Default)]
pub(crate) struct WriteQueue {
    queued_bytes: usize,
    /// When the latest write failed; `None` unless there is a disk fault.
    failed_at: Option<Time>,
}

impl WriteQueue {
    pub(crate) fn has_fault(&self) -> bool {
        self.failed_at.is_some()
    }

    /// Whether repair should fetch more. It stops at a quarter of the queue's limit, to leave room
    /// for the blocks that the trees bring.
    pub(crate) fn has_room(&self, now: Time) -> bool {
        self.queued_bytes < MAX_QUEUED_BYTES / 4
            && self.failed_at.is_none_or(|at| now > at + FAILURE_BACKOFF)
    }

    /// Hands a set to the store, unless the store is too far behind. Returns whether it did.
    pub(crate) fn offer(&mut self, out: &mut Outputs, set: Set) -> bool {
        let taken = self.queued_bytes < MAX_QUEUED_BYTES;
        if taken {
            self.queued_bytes += set.data().len();
            out.write(Write::Set(set));
        }
        taken
    }

    pub(crate) fn handle_write_result(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        write: &Write,
        result: Result<(), WriteFailed>,
    ) {
        if let Write::Set(set) = write {
            debug_assert!(self.queued_bytes >= set.data().len(), "the set was never queued");
            self.queued_bytes = self.queued_bytes.saturating_sub(set.data().len());
        }
        let took_space = !matches!(write, Write::Prune(_) | Write::Discard(_) | Write::Void(_));
        if result.is_err() {
            if self.failed_at.replace(env.now).is_none() {
                out.emit(Event::DiskFault);
            }
        } else if self
            .failed_at
            .take_if(|at| took_space && env.now > *at + FAILURE_BACKOFF)
            .is_some()
        {
            out.emit(Event::DiskRecovered);
        }
    }
}
