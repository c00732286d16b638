//! Writes a host's record of terms and its mirror, each on a thread of its own, since either disk may block.

use std::thread;
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender};

use super::TakeoverError;
use super::record::{Memory, Record};
use crate::reply::Replier;

/// How long a node that stops waits for the writes that are under way.
const STOP_PATIENCE: Duration = Duration::from_secs(5);

/// How long an answer waits for the mirror. That is beside the data folder, whose disk may be the reason for a handover.
const MIRROR_PATIENCE: Duration = Duration::from_millis(500);

type Job = (Memory, Replier<()>);

pub(super) struct Writer {
    records: [Record; 2],
    /// The threads' queue, and a channel that closes when both have ended. They start with the first write.
    thread: Option<(Sender<Job>, Receiver<()>)>,
}

impl Writer {
    pub(super) fn new(record: Record, mirror: Record) -> Self {
        Self { records: [record, mirror], thread: None }
    }

    /// Answers once `memory` is durable, or has failed to become so. Writes are done in order.
    pub(super) fn write(&mut self, memory: Memory, reply: Replier<()>) {
        match self.queue() {
            Ok(queue) => drop(queue.send((memory, reply))),
            Err(error) => drop(reply.send(Err(error.into()))),
        }
    }

    fn queue(&mut self) -> Result<&Sender<Job>, TakeoverError> {
        let thread = self.thread.take().map_or_else(|| start(self.records.clone()), Ok)?;
        Ok(&self.thread.insert(thread).0)
    }
}

fn start([record, mirror]: [Record; 2]) -> Result<(Sender<Job>, Receiver<()>), TakeoverError> {
    let (queue, jobs) = crossbeam_channel::unbounded::<Job>();
    let (alive, ended) = crossbeam_channel::bounded(0);
    let (to_mirror, copies) = crossbeam_channel::unbounded::<(Memory, Sender<()>)>();
    spawn(move || {
        for (memory, _under_way) in copies {
            // A failure is logged.
            let _ = mirror.write(memory);
        }
        drop(alive);
    })?;
    spawn(move || {
        for (memory, reply) in jobs {
            let written = record.write(memory);
            let (under_way, copied) = crossbeam_channel::bounded(0);
            if memory.shows_takeover() && to_mirror.send((memory, under_way)).is_ok() {
                let _ = copied.recv_timeout(MIRROR_PATIENCE);
            }
            let _ = reply.send(written.map_err(Into::into));
        }
    })?;
    Ok((queue, ended))
}

fn spawn(run: impl FnOnce() + Send + 'static) -> Result<(), TakeoverError> {
    let thread = thread::Builder::new().name("kestrel-terms".into()).spawn(run);
    thread.map(drop).map_err(|error| TakeoverError::Record(format!("its directory: {error}")))
}

impl Drop for Writer {
    fn drop(&mut self) {
        if let Some((queue, ended)) = self.thread.take() {
            drop(queue);
            let _ = ended.recv_timeout(STOP_PATIENCE);
        }
    }
}
