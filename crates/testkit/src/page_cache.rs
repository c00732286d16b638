//! Seeing whether a real file would survive a power cut, without one.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::Path;

/// Writes a file as `cp` does, and says whether it is still only in the page cache after `then`.
///
/// Linux charges a thread for a write only if the page was clean. Where it charges nothing, as on a
/// `tmpfs`, the answer is no.
pub fn stays_unsynced(path: &Path, then: impl FnOnce()) -> bool {
    let charged = || {
        let counts = fs::read_to_string("/proc/thread-self/io").unwrap_or_default();
        counts.lines().find(|line| line.starts_with("write_bytes")).map(String::from)
    };
    let file = OpenOptions::new().write(true).create_new(true).open(path).unwrap();
    let is_write_charged = || {
        let before = charged();
        file.write_all_at(b"copied", 0).unwrap();
        charged() != before
    };
    let can_tell = is_write_charged();
    then();
    can_tell && !is_write_charged()
}
