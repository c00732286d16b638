//! A connection, and what its streams share: the credit of its window, and the evidence that it is moving.
//!
//! Short traffic lives on [`CONNECTION_WINDOW`], and each long body brings credit of its own.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use quinn::{Connection, VarInt};
use tokio::time::{Instant, timeout};

use crate::limits::{CONNECTION_WINDOW, LONG_PATIENCE, SHORT_PATIENCE};
use crate::targets::Target;
use crate::wire::Broken;

/// The credit of short traffic goes back in parts of at least this size, as quinn's own does.
const RETURNED_BYTES: usize = CONNECTION_WINDOW / 8;

/// Only the messenger's thread uses it.
pub struct Link {
    pub connection: Connection,
    /// It has this if this node has dialled it.
    pub target: Option<Target>,
    /// All the bytes that have been read from its streams, wrapping.
    read: AtomicUsize,
    /// Those of short traffic whose credit has yet to go back.
    owed: AtomicUsize,
}

impl Link {
    pub fn new(connection: Connection, target: Option<Target>) -> Arc<Self> {
        Arc::new(Self { connection, target, read: 0.into(), owed: 0.into() })
    }

    /// Lets the peer send `len` bytes more, once.
    ///
    /// Widening quinn's window gives credit at once. Narrowing it takes none back, but books a debt, which the next reads
    /// of any stream pay in place of giving credit.
    pub fn give_credit(&self, len: usize) {
        let window = |bytes: usize| VarInt::from_u32(bytes as u32);
        self.connection.set_receive_window(window(CONNECTION_WINDOW + len));
        self.connection.set_receive_window(window(CONNECTION_WINDOW));
    }

    /// Notes bytes that have been read. Short traffic may have paid a long body's debt, so it gets its credit here. If there
    /// was no debt, the peer is one part ahead, which the next reads make up for.
    pub fn note_read(&self, len: usize, is_long: bool) {
        self.read.fetch_add(len, Relaxed);
        if !is_long && self.owed.fetch_add(len, Relaxed) + len >= RETURNED_BYTES {
            self.give_credit(self.owed.swap(0, Relaxed));
        }
    }

    /// Waits for a short step of one stream, which may be queued behind the connection's others. It fails once nothing has come
    /// on any of them for [`SHORT_PATIENCE`], or after [`LONG_PATIENCE`].
    pub async fn patiently<T>(&self, step: impl Future<Output = T>) -> Result<T, Broken> {
        self.within(LONG_PATIENCE, step).await
    }

    /// The same, with a `limit` of its own.
    pub async fn within<T>(
        &self,
        limit: Duration,
        step: impl Future<Output = T>,
    ) -> Result<T, Broken> {
        wait_while_moving(&self.read, limit, step).await
    }
}

async fn wait_while_moving<T>(
    progress: &AtomicUsize,
    limit: Duration,
    step: impl Future<Output = T>,
) -> Result<T, Broken> {
    let (mut step, end) = (pin!(step), Instant::now() + limit);
    loop {
        let (before, left) = (progress.load(Relaxed), end - Instant::now());
        match timeout(left.min(SHORT_PATIENCE), &mut step).await {
            Ok(done) => return Ok(done),
            Err(_) if left > SHORT_PATIENCE && progress.load(Relaxed) != before => {}
            Err(_) => return Err(Broken),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use super::*;

    /// The seconds for which a step is awaited on a connection that moves for the first `moving` of them.
    async fn seconds_waited(moving: u64) -> u64 {
        let (progress, began) = (AtomicUsize::new(0), Instant::now());
        let step = async {
            for _ in 0..moving {
                progress.fetch_add(1, Relaxed);
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            pending::<()>().await;
        };
        assert!(wait_while_moving(&progress, LONG_PATIENCE, step).await.is_err());
        began.elapsed().as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn a_stream_is_awaited_while_its_connection_moves_but_not_for_ever() {
        assert_eq!(seconds_waited(0).await, 60);
        assert_eq!(seconds_waited(100).await, 180);
        assert_eq!(seconds_waited(1000).await, 600);
    }
}
