# Bug 1567: catching up passes a tiny limit (open)

- **Found by** a review of [bug 726](726-a-waiting-write-gets-no-room.md), where it was admitted but had no line among the known issues. The review ran nothing.
- **How it shows:** A node that catches up or fills in while its archive fails now and then can pass a limit of 100 kB or less by as much as the whole chain.
- **Cause:** Once the limit is broken, catching up waits only 2 s for a failing archive (`WAIT_IF_BROKEN`, from `08e9fa0e`). A tiny limit is always broken.
- **Fix:** Waiting the usual 30 s was tried. The marked test then passes, but four others fail: a node that returns during an outage, for one, no longer takes each new block as it comes. That is worse, so it was undone.
- **Test:** `catching_up_and_filling_in_stay_near_a_tiny_limit_however_the_archiver_is_timed` is expected to fail: seed 5 reaches 2.97 MB under a limit of 0.
  That seed passed when the sweep was written, so a later fix, probably that of bug 743, made it worse. The sweep's other checks are not marked, and have the same seeds.
