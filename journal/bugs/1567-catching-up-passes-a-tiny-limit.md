# Bug 1567: catching up passes a tiny limit (open)

- **Found by** a review of [bug 726](726-a-waiting-write-gets-no-room.md), where it was admitted but had no line among the known issues. The review ran nothing.
- **How it shows:** A node that catches up or fills in while its archive fails now and then can pass a limit of 100 kB or less by as much as the whole chain.
- **Cause:** It was not traced. Once the limit is broken, catching up waits only 2 s for a failing archive.
- **Fix:** None was tried.
- **Test:** `catching_up_and_filling_in_neither_stall_nor_fail_a_write_however_the_archiver_is_timed` fails with `SEEDS=64`. It runs six by default, and is not marked.
