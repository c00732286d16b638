//! Keeping the C library's allocator from holding on to memory that a node has freed.
//!
//! By default glibc gives each thread an arena of its own, and each arena stays as large as it has
//! ever been. A node's blocks pass through several threads, so its memory would be the sum of their
//! peaks. glibc also stops returning large buffers to the system once it has seen one freed.

/// Call this before any thread is started.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[allow(unsafe_code, reason = "no safe wrapper sets these")]
pub fn tune_for_a_node() {
    // A whole block is mapped for itself, and unmapped when it is freed. Sets and runs of sets are
    // smaller and far more frequent, so they stay on the heap, with room for a block's worth of them.
    let settings = [
        (libc::M_ARENA_MAX, 1),
        (libc::M_MMAP_THRESHOLD, 2 << 20),
        (libc::M_TRIM_THRESHOLD, 16 << 20),
    ];
    for (setting, value) in settings {
        // SAFETY: no other thread is allocating, and a setting that is refused changes nothing.
        unsafe { libc::mallopt(setting, value) };
    }
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
pub fn tune_for_a_node() {}
