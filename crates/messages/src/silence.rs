//! Notices that a dialled peer has fallen silent, long before it is taken for dead.
//!
//! A call to the leaders ends only when it has for all of them, and its caller has only so many open. If each waited for a
//! dead leader, the live ones would get no more. So only a few wait for a silent one, and the others fail for it at once.

use std::time::Duration;

use quinn::Connection;
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, sleep};

use crate::limits::{CALLS_TO_A_SILENT_LEADER, KEEP_ALIVE};

/// A peer is silent once it has missed two keep-alives, or a handshake has lasted as long.
const SILENT_AFTER: Duration = KEEP_ALIVE.saturating_mul(2);

/// How often a connection is looked at, and how often while it is silent.
const LOOK_PERIODS: [Duration; 2] = [Duration::from_millis(500), Duration::from_millis(20)];

pub struct Silence {
    is_silent: watch::Sender<bool>,
    places: Semaphore,
}

impl Silence {
    pub fn new(is_silent: bool) -> Self {
        Self {
            is_silent: watch::Sender::new(is_silent),
            places: Semaphore::new(CALLS_TO_A_SILENT_LEADER),
        }
    }

    pub async fn watch_handshake<T>(&self, handshake: impl Future<Output = T>) -> T {
        let mut handshake = std::pin::pin!(handshake);
        if let Ok(done) = tokio::time::timeout(SILENT_AFTER, &mut handshake).await {
            return done;
        }
        self.is_silent.send_replace(true);
        handshake.await
    }

    /// Runs for as long as it is polled.
    pub async fn watch(&self, connection: &Connection) {
        let (mut received, mut heard_at) = (0, Instant::now());
        loop {
            let latest = connection.stats().udp_rx.datagrams;
            if std::mem::replace(&mut received, latest) != latest {
                heard_at = Instant::now();
            }
            let is_silent = heard_at.elapsed() >= SILENT_AFTER;
            self.is_silent.send_if_modified(|it| std::mem::replace(it, is_silent) != is_silent);
            sleep(LOOK_PERIODS[usize::from(is_silent)]).await;
        }
    }

    /// Ends once the peer is silent, and as many calls as may are waiting for it.
    pub async fn until_crowded_out(&self) {
        let mut is_silent = self.is_silent.subscribe();
        loop {
            let _ = is_silent.wait_for(|&it| it).await;
            let Ok(_place) = self.places.try_acquire() else { return };
            let _ = is_silent.wait_for(|&it| !it).await;
        }
    }
}
