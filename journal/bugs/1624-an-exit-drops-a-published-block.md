# Bug 1624: an exit drops a published block

- **Found by** an independent test of the library, on real processes. The embedded transport had the fix of [bug 1620](1620-a-stop-drops-a-published-block.md).
- **How it shows:** A program that embeds one of four transports publishes 100 kB, and returns from `main` without `shutdown`. A peer could then not fetch 8 of 8 blocks
  in one run, and 5 of 8 in another. With a wait of 200 ms before the exit, none of 16 was lost. `publish` promises that every shred has been sent.
- **Cause:** The caller is answered in the turn that queues the last shreds, before the outbox is flushed and the send threads have sent them.
- **Fix:** The outbox sets a mark after the turn's datagrams. A transport answers, and tells of `Sent`, once the socket has all that came before the mark.
  After 2 s it does so anyway, since a link that is full for so long loses packets. A full node is unchanged: it answers once its disk has the block.
- **Test:** `a_peer_has_a_published_block_although_its_leader_stops_at_once` (since bug 3000), and `library/exit_drops_a_published_block.py`, which then lost none of 8 blocks.
- **Cost:** One more turn for each own block, and an answer up to 1 ms after the last shred has left.
- **Limit:** Shreds that the outbox drops count as lost on the link. An independent test saw a transport on an undeclared link of 100 Mbit/s drop most of 8 MB and answer, so that a kill lost the block.
  With the link declared, 4 blocks of 4 survived. That belongs to bug 750.
