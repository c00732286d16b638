//! The thread that keeps the record and shows progress, so that no disk or terminal delays the
//! tasks that take the times.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use kestrel_scenario::record::{Counters, Entry, Record, RecordError, RecordEvent, Recorder};

use super::clock::{Clock, Offsets};
use super::progress::Progress;

/// A power cut loses no more of a host's record than this, and the time that one sync takes.
const SYNC_EVERY: Duration = Duration::from_millis(100);

enum Item {
    Entry(Entry, Option<Vec<u8>>),
    Addressed(Vec<u64>),
    End,
}

/// Takes what is to be noted. The queue is as unbounded as the record, which is kept in memory.
pub(super) struct RecordSender(Sender<Item>);

/// The thread's own state.
pub(super) struct RecordWriter {
    pub recorder: Recorder,
    pub progress: Progress,
    pub clock: Clock,
    /// Present in a run across hosts, whose record must also survive a power cut.
    pub offsets: Option<Arc<Offsets>>,
}

/// Gives the record once [`RecordSender::end`] was called, and `None` if the scribe was dropped instead.
pub(super) type Finished = JoinHandle<Option<Result<Record, RecordError>>>;

impl RecordSender {
    pub fn start(writer: RecordWriter) -> (Self, Finished) {
        let (sender, items) = mpsc::channel();
        (Self(sender), std::thread::spawn(move || writer.work(&items)))
    }

    /// Notes an entry, with its proof if it tells of an equivocation.
    pub fn note(&self, entry: Entry, proof: Option<Vec<u8>>) {
        self.send(Item::Entry(entry, proof));
    }

    /// Adds to the bytes addressed to each node. The sums are noted at the end.
    pub fn add_addressed(&self, bytes: Vec<u64>) {
        self.send(Item::Addressed(bytes));
    }

    /// Ends the record as a whole one.
    pub fn end(&self) {
        self.send(Item::End);
    }

    fn send(&self, item: Item) {
        // What comes after the end is not part of the run.
        let _ = self.0.send(item);
    }
}

impl RecordWriter {
    fn work(mut self, items: &Receiver<Item>) -> Option<Result<Record, RecordError>> {
        let mut addressed = Vec::new();
        let mut synced = Instant::now();
        loop {
            match items.recv_timeout(SYNC_EVERY) {
                Ok(Item::Entry(entry, proof)) => self.write(entry, proof),
                Ok(Item::Addressed(bytes)) => {
                    addressed.resize(addressed.len().max(bytes.len()), 0);
                    addressed.iter_mut().zip(bytes).for_each(|(sum, bytes)| *sum += bytes);
                }
                Ok(Item::End) => break,
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return None,
            }
            if synced.elapsed() >= SYNC_EVERY {
                self.progress.show(self.clock.now());
                if let Some(offsets) = &self.offsets {
                    self.recorder.set_clock_offset(offsets.estimate());
                    self.recorder.sync();
                }
                synced = Instant::now();
            }
        }
        let now = self.clock.now();
        for (node, bytes_addressed) in addressed.into_iter().enumerate() {
            let counters = Counters { bytes_addressed, ..Counters::default() };
            self.recorder.note(now, node, RecordEvent::Counters(counters));
        }
        Some(self.recorder.finish(now))
    }

    fn write(&mut self, entry: Entry, proof: Option<Vec<u8>>) {
        self.progress.count(&entry);
        match (entry.event, proof) {
            (RecordEvent::Equivocation { slot, .. }, Some(proof)) => {
                self.recorder.equivocation(entry.at, entry.node, slot, &proof);
            }
            (event, _) => self.recorder.note(entry.at, entry.node, event),
        }
    }
}
