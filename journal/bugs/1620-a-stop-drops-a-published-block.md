# Bug 1620: a stop drops a published block

- **Found by** an independent test of the library, on real processes at `7af1a356`.
- **How it shows:** A program that embeds a transport publishes 1 MB, and calls `shutdown` once `publish` has returned. For 3 of 30 blocks, none of fifteen peers
  could then get the block. With a wait of 200 ms before the shutdown, none of 40 was lost. `publish` promises that every shred has been sent.
- **Cause:** A block counts as sent, and its caller is answered, once its last shreds are in the outbox. Dropping `SendThreads` then throws away what waits for them.
- **Fix:** At a stop the send threads send what waits, for up to 2 s. A process that ends without a stop was [bug 1624](1624-an-exit-drops-a-published-block.md).
- **Test:** `what_waits_for_a_send_thread_at_a_stop_is_sent`, and `library/stop_drops_a_published_block.py`, which then lost none of 60 blocks.
- **Cost:** A stop waits for those datagrams. A change of port, which waited without a limit, gives up on them after 2 s too.
