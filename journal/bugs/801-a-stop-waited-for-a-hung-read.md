# Bug 801: a stop waited for a hung read

- **Found by:** an independent test of the store.
- **How it showed:** A node whose disk hung for reads too was still running 45 s after SIGTERM.
- **Cause:** Only the threads that write were given a limit. Those that scrub and serve were joined without one.
- **Fix:** All four share that limit.
- **Test:** `a_stop_ends_although_a_read_of_the_disk_hangs`, and `store/stop_on_hung_disk.py`.
- **Cost:** A stop may leave a slow read behind, for which the next start in that process waits.
