//! Waiting for a queue without using the processor.

use std::time::Instant;

use crossbeam_channel::{Receiver, RecvTimeoutError, Select};

/// Sleeps until `queue` has a message or has closed, or until the `deadline`.
///
/// A plain `recv` first yields the processor several times. On a busy machine each of those puts the thread behind all
/// that can run, and a message that comes meanwhile does not wake it. A selection goes to sleep at once.
pub(super) fn receive<T>(
    queue: &Receiver<T>,
    deadline: Option<Instant>,
) -> Result<T, RecvTimeoutError> {
    let mut select = Select::new();
    select.recv(queue);
    let selected = match deadline {
        Some(deadline) => select.select_deadline(deadline).or(Err(RecvTimeoutError::Timeout))?,
        None => select.select(),
    };
    Ok(selected.recv(queue)?)
}
