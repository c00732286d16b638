//! Models the time that a simulated node's [`ModelStore`] takes, and what a crash does to writes in
//! progress.
//!
//! As in a real node, one thread applies the writes in order, with one sync for all the writes that
//! are waiting, and another thread answers queries one at a time. The protocol bounds both queues.

use std::collections::VecDeque;
use std::sync::Arc;

use kestrel_protocol::{
    Answer, Dropped, KeeperResult, KeeperTask, KeptLine, Query, Write, WriteFailed,
};
use kestrel_scenario::rng::Rng;
use kestrel_scenario::script::Script;
use kestrel_shred::SignedHeader;
use kestrel_testkit::ModelStore;

use crate::memo::Meter;
use crate::rates::{self, Nanos};

pub(crate) struct SimDisk {
    pub store: ModelStore,
    script: Arc<Script>,
    node: usize,
    /// How many `disk-full` faults are in force.
    pub full: usize,
    /// Each queued write, with its start and end times. A write takes effect only at its end.
    writes: VecDeque<(Nanos, Nanos, Write)>,
    answers: VecDeque<(Nanos, Answer)>,
    /// The keeper's file, and the task on it that is under way, with its end time.
    kept: Vec<KeptLine>,
    keeper_task: Option<(Nanos, KeeperTask)>,
}

fn transfer(bytes: usize) -> Nanos {
    rates::DISK_KIB * bytes.div_ceil(1024) as Nanos
}

impl SimDisk {
    pub fn new(script: Arc<Script>, node: usize) -> Self {
        Self {
            store: ModelStore::with_lanes(script.lanes()),
            script,
            node,
            full: 0,
            writes: VecDeque::new(),
            answers: VecDeque::new(),
            kept: Vec::new(),
            keeper_task: None,
        }
    }

    /// How long a sync takes that begins `at` that time.
    fn sync(&self, at: Nanos) -> Nanos {
        rates::SYNC + self.script.sync_delay(self.node, at.div_euclid(rates::MICRO)) * rates::MICRO
    }

    /// Queues a write behind those that are waiting.
    pub fn write(&mut self, now: Nanos, write: Write) {
        let busy_until = self.writes.back().map_or(now, |&(_, end, _)| end.max(now));
        // A sync that has not begun yet covers this write too.
        let mut waiting = self.writes.iter().rev().take_while(|(start, ..)| *start >= now);
        let cost = match &write {
            Write::Set(set) | Write::BulkSet(set) | Write::FinalSet(set) => {
                transfer(set.data().len())
            }
            Write::Witness(witness) | Write::BulkWitness(witness) => {
                transfer(witness.shred().map_or(SignedHeader::BYTES, |it| it.as_bytes().len()))
            }
            Write::Discard(_) => 0,
            _ if waiting.any(|(.., earlier)| is_durable(earlier)) => 0,
            _ => self.sync(busy_until),
        };
        self.writes.push_back((busy_until, busy_until + cost, write));
    }

    /// Answers a query from what the store holds now. The answer becomes available once the query's
    /// cost in time has passed.
    pub fn query(&mut self, now: Nanos, query: Query, meter: &Meter) {
        let answer = query.answer(&mut self.store, meter);
        let cost = rates::QUERY + transfer(self.store.take_bytes_read()) + meter.take();
        let busy_until = self.answers.back().map_or(now, |&(end, _)| end.max(now));
        self.answers.push_back((busy_until + cost, answer));
    }

    /// The next write that has finished by `now`.
    pub fn poll_written(&mut self, now: Nanos) -> Option<(Write, Result<(), WriteFailed>)> {
        let (.., write) = self.writes.pop_front_if(|(_, end, _)| *end <= now)?;
        let result = self.apply(&write);
        Some((write, result))
    }

    /// The next answer that is ready by `now`.
    pub fn poll_answer(&mut self, now: Nanos) -> Option<Answer> {
        self.answers.pop_front_if(|(end, _)| *end <= now).map(|(_, answer)| answer)
    }

    /// Begins a task on the keeper's file, which takes one sync.
    pub fn keep(&mut self, now: Nanos, task: KeeperTask) {
        self.keeper_task = Some((now + self.sync(now), task));
    }

    /// Its result, if it has ended by `now`.
    pub fn poll_kept(&mut self, now: Nanos) -> Option<KeeperResult> {
        match self.keeper_task.take_if(|(end, _)| *end <= now)?.1 {
            task if self.full > 0 && task != KeeperTask::Read => {
                Some(Err("the disk is full".into()))
            }
            task => Some(task.run_on(&mut self.kept)),
        }
    }

    /// When the next write is done.
    pub fn next_write(&self) -> Option<Nanos> {
        self.writes.front().map(|&(_, end, _)| end)
    }

    /// When the next answer, task or urgent write is.
    pub fn urgent_deadline(&self) -> Option<Nanos> {
        let write = self.writes.iter().find(|(.., it)| it.is_urgent()).map(|&(_, end, _)| end);
        let task = self.keeper_task.as_ref().map(|&(end, _)| end);
        write.into_iter().chain(self.answers.front().map(|&(end, _)| end)).chain(task).min()
    }

    /// Handles the process being killed. A random prefix of its queued writes reaches the disk.
    pub fn crash(&mut self, rng: &mut Rng) {
        let writes = std::mem::take(&mut self.writes);
        for (.., write) in writes.iter().take(rng.usize(..=writes.len())) {
            _ = self.apply(write);
        }
        self.answers.clear();
        self.keeper_task = None;
    }

    fn apply(&mut self, write: &Write) -> Result<(), WriteFailed> {
        if let Write::Drop(entries) = write {
            // The store would refuse, and the mistake would then pass for a disk fault.
            let mut blocks = entries.iter().filter_map(Dropped::block);
            assert_eq!(blocks.find(|&it| self.store.is_rooted(it)), None, "dropped a rooted block");
        }
        if self.full > 0 { Err(WriteFailed::Full) } else { self.store.apply(write.clone()) }
    }
}

/// Flips bits in one set of one block, if any is held.
pub(crate) fn corrupt(store: &mut ModelStore, rng: &mut Rng) {
    if let Some((_, sets)) = rng.choice(Vec::from_iter(store.blocks.values())) {
        store.damage(sets[rng.usize(..sets.len())]);
    }
}

fn is_durable(write: &Write) -> bool {
    write.set().is_none() && write.witness().is_none() && !matches!(write, Write::Discard(_))
}
