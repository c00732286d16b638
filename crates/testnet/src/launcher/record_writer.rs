//! The thread that writes the record and shows progress. It is separate so that a slow disk or
//! terminal cannot delay the tasks that timestamp events.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use kestrel_scenario::record::{Counters, Entry, Record, RecordError, RecordEvent, Recorder};

use super::clock::{Clock, Offsets};
use super::progress::Progress;

/// How often the record is synced. A power cut loses no more than this, plus the time of one sync.
const SYNC_EVERY: Duration = Duration::from_millis(100);

/// Entries gather for this long, since waking the thread for each would cost more than writing it.
const GATHERING: Duration = Duration::from_millis(10);

enum Item {
    Entry(Entry, Option<Vec<u8>>),
    Addressed(Vec<u64>),
    End,
}

/// Sends entries to the writer's thread. The queue needs no bound of its own, because the whole
/// record is kept in memory anyway.
pub(super) struct RecordSender(Sender<Item>);

/// The state of the thread that writes the record.
pub(super) struct RecordWriter {
    pub recorder: Recorder,
    pub progress: Progress,
    pub clock: Clock,
    /// The clock estimates of a run across hosts. In such a run the record is also synced, so that
    /// it survives a power cut.
    pub offsets: Option<Arc<Offsets>>,
}

/// The writer's thread. It returns the record after [`RecordSender::end`], and `None` if the sender
/// was dropped instead.
pub(super) type Finished = JoinHandle<Option<Result<Record, RecordError>>>;

impl RecordSender {
    pub fn start(writer: RecordWriter) -> (Self, Finished) {
        let (sender, items) = mpsc::channel();
        (Self(sender), std::thread::spawn(move || writer.work(&items)))
    }

    /// Records an entry. An equivocation comes with the bytes of its proof.
    pub fn note(&self, entry: Entry, proof: Option<Vec<u8>>) {
        self.send(Item::Entry(entry, proof));
    }

    /// Adds to the bytes that were sent to each node. The totals are recorded at the end of the
    /// run.
    pub fn add_addressed(&self, bytes: Vec<u64>) {
        self.send(Item::Addressed(bytes));
    }

    /// Ends the record, and marks it as complete.
    pub fn end(&self) {
        self.send(Item::End);
    }

    fn send(&self, item: Item) {
        // Sending fails only after the end of the record, and later entries are not part of the
        // run.
        let _ = self.0.send(item);
    }
}

impl RecordWriter {
    fn work(mut self, items: &Receiver<Item>) -> Option<Result<Record, RecordError>> {
        let mut addressed = Vec::new();
        let mut synced = Instant::now();
        loop {
            let gathered = |_| {
                std::thread::sleep(GATHERING);
                items.recv_timeout(SYNC_EVERY - GATHERING)
            };
            match items.try_recv().or_else(gathered) {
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
