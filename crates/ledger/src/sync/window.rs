//! How much of one lane's chain is wanted at once, whether it is caught up or filled in.
//!
//! Refused sets do not count against the fetcher's own window. Without this bound, a busy peer would be asked for so
//! many blocks that it finished none.

use kestrel_broadcast::fetch::{Fetcher, WINDOW};
use kestrel_link::io::env::Env;

/// About what a block's records take on the disk.
const RECORD_BYTES: u64 = 16 << 10;

pub struct Window {
    bytes_left: u64,
    /// The same for the disk, which cannot free a block that has come before its parent.
    room_left: u64,
    /// A smaller block counts as this large, since each takes requests of its own.
    least_bytes: u64,
}

impl Window {
    /// The window of one lane, if so many `lanes` are fetched, and the store has this `room` for them.
    pub fn new(env: &Env, fetcher: &Fetcher, lanes: usize, room: Option<u64>) -> Self {
        let set_bytes = env.cluster.settings().coding.set_bytes();
        let bytes = WINDOW * fetcher.breadth(env.now) * set_bytes;
        let room_left = room.map_or(u64::MAX, |it| it / lanes as u64);
        Self { bytes_left: (bytes / lanes) as u64, room_left, least_bytes: set_bytes as u64 / 2 }
    }

    /// Counts a block of so many `bytes`, and returns whether another may follow it.
    pub fn has_room_after(&mut self, bytes: u64) -> bool {
        self.bytes_left = self.bytes_left.saturating_sub(bytes.max(self.least_bytes));
        self.room_left = self.room_left.saturating_sub(bytes + RECORD_BYTES);
        self.bytes_left > 0 && self.room_left > 0
    }
}
