//! Carries log lines to standard error on a thread of its own.
//!
//! A write to standard error can block for ever, as when nobody reads the pipe. The threads that
//! log must not wait for that, so lines that do not fit in the queue are dropped and counted.

use std::io::{self, Write};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use tracing_appender::non_blocking::{ErrorCounter, NonBlocking, NonBlockingBuilder};

/// The most lines that wait for standard error: about a megabyte.
const MAX_QUEUED_LINES: usize = 4096;

/// How long a process that is exiting waits for its last lines to be written.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

/// The sending end of the queue.
#[derive(Clone)]
pub struct LogQueue {
    /// Each `write` must be one whole line.
    pub lines: NonBlocking,
    /// Hears of each empty write when it has passed through the queue.
    marks: Arc<Mutex<Receiver<()>>>,
}

impl LogQueue {
    /// Starts the thread that writes to `output`.
    pub fn start(output: impl Write + Send + 'static) -> Self {
        let ((marks, passed), dropped) = (mpsc::channel(), Arc::new(OnceLock::new()));
        let (lines, guard) = NonBlockingBuilder::default()
            .buffered_lines_limit(MAX_QUEUED_LINES)
            .thread_name("kestrel-log")
            .finish(Output { output, marks, dropped: dropped.clone(), reported: 0 });
        // Dropping the guard of a full queue prints to standard output, which may be the same blocked pipe.
        std::mem::forget(guard);
        dropped.get_or_init(|| lines.error_counter());
        Self { lines, marks: Arc::new(passed.into()) }
    }

    /// Waits until every queued line is written. Returns `false` if the output is blocked.
    pub fn drain(&self) -> bool {
        let Ok(marks) = self.marks.lock() else { return false };
        marks.try_iter().for_each(drop);
        self.lines.clone().write(&[]).is_ok() && marks.recv_timeout(FLUSH_TIMEOUT).is_ok()
    }
}

/// The other end of the queue.
struct Output<W> {
    output: W,
    marks: Sender<()>,
    dropped: Arc<OnceLock<ErrorCounter>>,
    /// How many dropped lines the log has told of.
    reported: usize,
}

impl<W: Write> Write for Output<W> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.output.write(line)
    }

    fn write_all(&mut self, line: &[u8]) -> io::Result<()> {
        if line.is_empty() {
            _ = self.marks.send(());
        }
        self.output.write_all(line)
    }

    /// This is called whenever the queue has run empty, so there is room for the warning.
    fn flush(&mut self) -> io::Result<()> {
        let lines = self.dropped.wait().dropped_lines() - self.reported;
        if lines > 0 {
            self.reported += lines;
            tracing::warn!(lines, "standard error was blocked, so log lines were lost");
        }
        self.output.flush()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lines_that_a_blocked_output_has_no_room_for_are_dropped_and_counted() {
        let (_unread, output) = io::pipe().unwrap();
        let mut queue = LogQueue::start(output);
        let count = 3 * MAX_QUEUED_LINES;
        (0..count).for_each(|_| queue.lines.write_all(&[b'x'; 1024]).unwrap());
        assert!(queue.lines.error_counter().dropped_lines() > MAX_QUEUED_LINES);
        assert!(!queue.drain());
    }

    #[test]
    fn a_drained_queue_has_written_every_line_and_goes_on() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut queue = LogQueue::start(file.reopen().unwrap());
        for count in 1..=3 {
            queue.lines.write_all(b"line\n").unwrap();
            assert!((0..60).any(|_| queue.drain()));
            assert_eq!(std::fs::read(file.path()).unwrap(), b"line\n".repeat(count));
        }
    }
}
