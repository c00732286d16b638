//! A running node, and when each of its threads next gets to work.

use std::time::Duration;

use fastrand::Rng;
use kestrel_node::Node;
use kestrel_node::rig::{SteppedNode, Worker};
use kestrel_protocol::Time;

use crate::plan::ms;

/// One of a node's threads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Thread {
    Packets,
    Worker(Worker),
    Scrub,
    Archiver,
}

const THREADS: [Thread; 10] = [
    Thread::Packets,
    Thread::Worker(Worker::Write),
    Thread::Worker(Worker::Serve),
    Thread::Worker(Worker::ServeArchived),
    Thread::Worker(Worker::Download),
    Thread::Worker(Worker::Read),
    Thread::Worker(Worker::ReadArchived),
    Thread::Worker(Worker::Sign),
    Thread::Scrub,
    Thread::Archiver,
];

/// The longest that a signer takes for one signature.
const SIGNER_MS: u64 = 10;

/// The longest that one job takes, on the disk and in the archive.
#[derive(Clone, Copy)]
pub struct Latency {
    pub disk_ms: u64,
    pub archive_ms: u64,
}

impl Latency {
    pub const HEALTHY: Self = Self { disk_ms: 3, archive_ms: 10 };
}

pub struct Process {
    pub handle: Node,
    pub node: SteppedNode,
    /// When each of [`THREADS`] next runs.
    due: [Time; THREADS.len()],
    last_turn: Time,
    /// When the protocol wants its next turn.
    deadline: Time,
    /// For how many turns in a row the protocol has wanted another at once.
    pub restless_turns: u32,
}

impl Process {
    pub fn new(handle: Node, node: SteppedNode, now: Time) -> Self {
        let due = THREADS.map(|it| if let Thread::Worker(_) = it { Time::NEVER } else { now });
        Self { handle, node, due, last_turn: now, deadline: now, restless_turns: 0 }
    }

    /// Sets a time for each thread that has work, and returns the earliest.
    pub fn schedule(&mut self, rng: &mut Rng, now: Time, arrival: Time, latency: Latency) -> Time {
        for (due, thread) in self.due.iter_mut().zip(THREADS) {
            match thread {
                Thread::Packets => {
                    let wanted =
                        if self.node.has_mail() { now } else { self.deadline.min(arrival) };
                    *due = wanted.max(self.last_turn + ms(1));
                }
                Thread::Worker(worker) if *due == Time::NEVER && self.node.has_work(worker) => {
                    let longest = match worker {
                        Worker::ServeArchived | Worker::Download | Worker::ReadArchived => {
                            latency.archive_ms
                        }
                        Worker::Write | Worker::Serve | Worker::Read => latency.disk_ms,
                        Worker::Sign => SIGNER_MS,
                    };
                    *due = now + ms(rng.u64(..=longest));
                }
                _ => {}
            }
        }
        self.due.into_iter().fold(Time::NEVER, Time::min)
    }

    /// Takes one of the threads whose time has come.
    pub fn take_due(&mut self, rng: &mut Rng, now: Time) -> Option<Thread> {
        let first = rng.usize(..THREADS.len());
        let index = (first..THREADS.len()).chain(0..first).find(|&it| self.due[it] <= now)?;
        self.due[index] = Time::NEVER;
        Some(THREADS[index])
    }

    pub fn rest(&mut self, thread: Thread, now: Time, rest: Duration) {
        self.due[THREADS.iter().position(|&it| it == thread).expect("it is listed")] = now + rest;
    }

    pub fn note_turn(&mut self, now: Time) {
        (self.last_turn, self.deadline) = (now, self.node.protocol().next_deadline());
        self.restless_turns = if self.deadline <= now { self.restless_turns + 1 } else { 0 };
    }
}
