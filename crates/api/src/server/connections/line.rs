//! The line in which the work for clients without the token waits, so that it takes only a part of the
//! listener's thread, and never holds up another client for longer than one piece of it takes.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until};

/// How far ahead of its pace the line may run, so that an occasional caller does not wait.
const BURST: Duration = Duration::from_millis(20);

/// A line that is served first come, first served. Clones share it.
#[derive(Clone)]
pub(super) struct Line {
    /// When the turns so far will have been paid for.
    free_at: Arc<Mutex<Instant>>,
}

impl Line {
    pub(super) fn new() -> Self {
        Self { free_at: Arc::new(Mutex::new(Instant::now())) }
    }

    /// Waits for a turn, and keeps the line shut for `cost`. A wait that is dropped costs nothing. One
    /// that is no longer polled stops the line.
    pub(super) async fn take_turn(self, cost: Duration) {
        let mut free_at = self.free_at.lock().await;
        if *free_at > Instant::now() + BURST {
            sleep_until(*free_at - BURST).await;
        }
        // The other clients' sockets are looked at between any two turns, even if a turn takes
        // longer than its cost says.
        yield_now().await;
        *free_at = Instant::now().max(*free_at) + cost;
    }
}
