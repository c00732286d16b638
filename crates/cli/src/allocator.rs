//! Keeping the C library's allocator from holding on to memory that a node has freed.
//!
//! By default glibc gives each thread an arena of its own, and each arena stays as large as it has
//! ever been. A node's blocks pass through several threads, so its memory would be the sum of their
//! peaks. glibc also stops returning large buffers to the system once it has seen one freed.
//!
//! But one arena has one lock, at which eight busy shards carry less than four. So a node that may have those keeps its arenas.

use std::path::Path;

use kestrel_node::ValidatorFile;

use crate::config::{NodeFile, read_toml};

/// Below this many bytes of blocks a second, a node's shards are too few and too idle to wait for each other.
const SLOWEST_FOR_ARENAS: usize = 125_000_000;

/// Whether the node with this config may keep several shards busy. Any fault in its files is left for the start to report.
///
/// glibc fixes its number of arenas with the first thread, and reading a config in full starts some. So this takes a look before.
pub fn needs_arenas(config: &Path) -> bool {
    let look = || {
        // A pipe can be read only once.
        let file = NodeFile::read(Some(config).filter(|it| it.is_file())?).ok()?;
        file.shards.map(|it| it > 1).or_else(|| has_fast_blocks(&file.validator_file))
    };
    look().unwrap_or(false)
}

/// Whether the cluster of this validator file may send enough for that, if the file can be read.
pub fn has_fast_blocks(validator_file: &Path) -> Option<bool> {
    let mut table: toml::Table = read_toml(Some(validator_file).filter(|it| it.is_file())?).ok()?;
    table.insert("validator".into(), toml::Value::Array(Vec::new()));
    let ValidatorFile { max_block_bytes, lanes, slot_ms, .. } = table.try_into().ok()?;
    let rate =
        max_block_bytes.saturating_mul(1000 * lanes.count()).checked_div(slot_ms as usize)?;
    Some(rate > SLOWEST_FOR_ARENAS)
}

/// Call this before any thread is started.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[allow(unsafe_code, reason = "no safe wrapper sets these")]
pub fn tune_for_a_node(with_arenas: bool) {
    // A whole block is mapped for itself, and unmapped when it is freed. Sets and runs of sets are
    // smaller and far more frequent, so they stay on the heap, with room for a block's worth of them.
    // An arena that grows a page at a time stops all other threads' page faults each time.
    let settings = [
        if with_arenas { (libc::M_TOP_PAD, 8 << 20) } else { (libc::M_ARENA_MAX, 1) },
        (libc::M_MMAP_THRESHOLD, 2 << 20),
        (libc::M_TRIM_THRESHOLD, 16 << 20),
    ];
    for (setting, value) in settings {
        // SAFETY: no other thread is allocating, and a setting that is refused changes nothing.
        unsafe { libc::mallopt(setting, value) };
    }
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
pub fn tune_for_a_node(_: bool) {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_node_that_may_have_busy_shards_keeps_its_arenas() {
        let dir = tempfile::tempdir().unwrap();
        let needs = |setting: &str, slots: &str| {
            let config = format!(
                "key_file = 'key'\nvalidator_file = 'all.toml'\ndata_dir = 'data'\n{setting}"
            );
            let cluster = format!(
                "cluster = '{}'\ngenesis_unix_ms = 1\n{slots}",
                kestrel_node::ClusterId([7; 32])
            );
            std::fs::write(dir.path().join("node.toml"), config).unwrap();
            std::fs::write(dir.path().join("all.toml"), cluster).unwrap();
            needs_arenas(&dir.path().join("node.toml"))
        };
        assert!(!needs("", "") && needs("", "slot_ms = 50") && needs("", "lanes = 16"));
        assert!(needs("shards = 2", "") && !needs("shards = 1", "slot_ms = 50"));
        assert!(!needs("", "slot_ms = 0") && !needs_arenas(dir.path()));
    }
}
