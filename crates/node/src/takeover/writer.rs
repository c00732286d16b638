//! Writes a host's record of terms on a thread of its own, since the disk may block.

use std::thread;
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender};

use super::TakeoverError;
use super::record::{Memory, Record};
use crate::reply::Replier;

/// How long a node that stops waits for the writes that are under way.
const STOP_PATIENCE: Duration = Duration::from_secs(5);

type Job = (Memory, Replier<()>);

pub(super) struct Writer {
    records: [Record; 2],
    /// The thread's queue, and a channel that closes when it ends. It starts with the first write.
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
    let run = move || {
        for (memory, reply) in jobs {
            let written = record.write(memory);
            if memory.term.is_some() {
                // A failure is logged.
                let _ = mirror.write(memory);
            }
            let _ = reply.send(written.map_err(Into::into));
        }
        drop(alive);
    };
    match thread::Builder::new().name("kestrel-terms".into()).spawn(run) {
        Ok(_) => Ok((queue, ended)),
        Err(error) => Err(TakeoverError::Record(format!("its directory: {error}"))),
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        if let Some((queue, ended)) = self.thread.take() {
            drop(queue);
            let _ = ended.recv_timeout(STOP_PATIENCE);
        }
    }
}
