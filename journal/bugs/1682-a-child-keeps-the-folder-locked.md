# Bug 1682: a child process kept the folder locked

- **Found by** the search in `failovers.rs`, with both its tests in one process and its folders in memory.
- **Seen:** `Node::start` failed with `Locked` right after `shutdown` had returned, in 5 runs of 5 over 24 seeds.
- **Cause:** The lock ended only when its descriptor was closed. A child that another thread is starting has a copy of that until it runs its program.
- **Fix:** The store unlocks before it closes.
- **Test:** `a_lock_ends_although_a_copy_of_its_descriptor_is_open`, and those runs.
- **Cost:** None.
