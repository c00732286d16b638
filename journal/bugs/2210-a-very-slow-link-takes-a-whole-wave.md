# Bug 2210: on a very slow link, a transport calls a block sent that no peer gets (open)

- **Found by** [a run of all scripts](../scripts-after-the-bookings.md), with the script of [bug 750](750-one-hop-trusts-undeclared-links.md). It showed in every run, on `cc66ecaa` too.
- **Seen:** The leader declares 1 Gbit/s and has 2 Mbit/s, behind a queue of 20 MB. `publish` of 3 MB succeeded at once, and the leader was killed. The kernel then held 8.3 MB for 18 sockets.
  The peer that was asked did not get the block, even once that queue had drained. Why it did not was not traced.
- **Cause:** A full socket is replaced unless the earlier ones [are seen to drain](../dead-neighbours.md) within 5 ms. At 2 Mbit/s a datagram takes 6 ms, so the link passes for a dead neighbour, and the kernel takes the whole wave.
  That is all that a transport waits for. At 8 Mbit/s the call failed with `NotSent` in three runs of three, as it did without send threads.
- **Fix:** None was tried. A transport could wait until the kernel's queues have drained, but those for a dead neighbour never do.
- **Test:** `just bugs -k 2210` is expected to fail. It is the script that was written for bug 750, unchanged. That bug now runs it without send threads, which fails on `cc66ecaa`.
