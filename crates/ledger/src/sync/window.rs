//! How much of one lane's chain is wanted at once, whether it is caught up or filled in.
//!
//! Refused sets do not count against the fetcher's own window. Without this bound, a busy peer would be asked for so
//! many blocks that it finished none.

use kestrel_broadcast::fetch::{Fetcher, WINDOW};
use kestrel_link::io::env::Env;

pub struct Window {
    bytes_left: u64,
    /// A smaller block counts as this large, since each takes requests of its own.
    least_bytes: u64,
}

impl Window {
    /// The window of one lane, if so many `lanes` are fetched.
    pub fn new(env: &Env, fetcher: &Fetcher, lanes: usize) -> Self {
        let set_bytes = env.cluster.settings().coding.set_bytes();
        let bytes = WINDOW * fetcher.breadth(env.now) * set_bytes;
        Self { bytes_left: (bytes / lanes) as u64, least_bytes: set_bytes as u64 / 2 }
    }

    /// Counts a block of so many `bytes`, and returns whether another may follow it.
    pub fn has_room_after(&mut self, bytes: u64) -> bool {
        self.bytes_left = self.bytes_left.saturating_sub(bytes.max(self.least_bytes));
        self.bytes_left > 0
    }
}
