# Bug 1567: catching up passes a tiny limit (open)

- **Found by** a review of [bug 726](726-a-waiting-write-gets-no-room.md), where it was admitted but had no line among the known issues. The review ran nothing.
- **How it shows:** A node that catches up or fills in while its archive fails now and then can pass a limit of 100 kB or less by as much as the whole chain.
- **Cause:** It was not traced. Once the limit is broken, catching up waits only 2 s for a failing archive.
- **Fix:** None was tried.
- **Test:** `catching_up_and_filling_in_stay_near_a_tiny_limit_however_the_archiver_is_timed` is expected to fail: seed 5 reaches 2.97 MB under a limit of 0.
  That seed passed when the sweep was written, so a later fix, probably that of bug 743, made it worse. The sweep's other checks are not marked, and have the same seeds.
