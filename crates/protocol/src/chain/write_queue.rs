//! How the store is doing: whether it keeps up, and whether its writes work.

use std::time::Duration;

use kestrel_shred::Set;

use crate::io::action::Event;
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::io::storage::{Write, WriteFailed};
use crate::time::{Time, ms};

/// The block bytes that may wait for the disk. More are dropped, and fetched again later.
const MAX_QUEUED_BYTES: usize = 64 << 20;

/// How long after a failure the disk is left alone.
const FAILURE_BACKOFF: Duration = ms(500);

#[derive(Default)]
pub(crate) struct WriteQueue {
    queued_bytes: usize,
    /// While there is a fault, when the latest write failed.
    failed_at: Option<Time>,
}

impl WriteQueue {
    pub(crate) fn has_fault(&self) -> bool {
        self.failed_at.is_some()
    }

    /// Whether it is worth fetching more for the store to keep.
    pub(crate) fn has_room(&self, now: Time) -> bool {
        self.queued_bytes < MAX_QUEUED_BYTES / 4
            && self.failed_at.is_none_or(|at| now > at + FAILURE_BACKOFF)
    }

    /// Hands a set to the store, unless that is too far behind.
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
