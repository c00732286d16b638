//! Carries log lines to standard error on a thread of its own.
//!
//! A write to standard error can block for ever, as when nobody reads the pipe. The threads that
//! log must not wait for that, so lines that do not fit in the queue are dropped and counted.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

/// The most lines that wait for standard error: about a megabyte.
const MAX_QUEUED_LINES: usize = 4096;

/// How long a process that is exiting waits for its last lines to be written.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

/// The sending end of the queue. Each `write` must be one whole line.
#[derive(Clone)]
pub struct LogQueue {
    lines: SyncSender<Vec<u8>>,
    counts: Arc<Counts>,
}

#[derive(Default)]
struct Counts {
    /// Lines that were queued and have not been written yet.
    unwritten: AtomicU64,
    /// Lines that were dropped since the last warning about it.
    dropped: AtomicU64,
}

impl LogQueue {
    /// Starts the thread that writes to `output`.
    pub fn start(output: impl Write + Send + 'static) -> io::Result<Self> {
        let (lines, queued) = mpsc::sync_channel(MAX_QUEUED_LINES);
        let queue = Self { lines, counts: Arc::default() };
        let counts = queue.counts.clone();
        let writer = thread::Builder::new().name("kestrel-log".into());
        writer.spawn(move || write_lines(&queued, &counts, output))?;
        Ok(queue)
    }

    /// Waits until every queued line is written. Returns `false` if the output is blocked.
    pub fn drain(&self) -> bool {
        let deadline = Instant::now() + FLUSH_TIMEOUT;
        while self.counts.unwritten.load(Relaxed) > 0 {
            if Instant::now() >= deadline {
                return false;
            }
            thread::sleep(Duration::from_millis(1));
        }
        true
    }
}

fn write_lines(queued: &Receiver<Vec<u8>>, counts: &Counts, mut output: impl Write) {
    for line in queued {
        // There is nowhere to report a failure to write the log.
        let _ = output.write_all(&line);
        // The warning is itself a line, so it waits until the queue has room for it.
        if counts.unwritten.load(Relaxed) == 1 {
            match counts.dropped.swap(0, Relaxed) {
                0 => {}
                lines => {
                    tracing::warn!(lines, "standard error was blocked, so log lines were lost")
                }
            }
        }
        counts.unwritten.fetch_sub(1, Relaxed);
    }
}

impl Write for LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.counts.unwritten.fetch_add(1, Relaxed);
        if self.lines.try_send(line.to_vec()).is_err() {
            self.counts.dropped.fetch_add(1, Relaxed);
            self.counts.unwritten.fetch_sub(1, Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lines_that_a_blocked_output_has_no_room_for_are_dropped_and_counted() {
        let (_unread, output) = io::pipe().unwrap();
        let mut queue = LogQueue::start(output).unwrap();
        let count = 3 * MAX_QUEUED_LINES;
        (0..count).for_each(|_| queue.write_all(&[b'x'; 1024]).unwrap());
        assert!(queue.counts.dropped.load(Relaxed) > MAX_QUEUED_LINES as u64);
        assert!(!queue.drain());
    }
}
