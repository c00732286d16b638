# Bug 3746: `Publish` among ten transports failed while the peers still repaired the block

- **Found by** an independent test of recent fixes, on real processes.
- **Seen:** At 20 Mbit/s, `Publish` of 4 MB failed after 11.4 s, and all nine peers had the block within 14 s. This is the rest of 3721, and came with the fix of 3000.
- **Cause:** The wait was 3 s and twice the block's time at the lane's capacity. The nodes' counters show that the relays were done after 4 s, and had left some shreds unrelayed. For the next 9 s the peers repaired the rest,
  much of it from the leader, which serves repair at a quarter of its link. No multiple of the block's time bounds that.
- **Fix:** The wait measures silence. It begins again whenever a peer asks the leader for one of the block's sets for the first time, or holds more of it than before (`broadcast/src/holders.rs`).
  A peer that gets nothing repeats its requests, and so does not prolong it.
- **Tests:** `a_block_is_not_given_up_while_peers_still_repair_it`, `a_peer_that_asks_and_gains_nothing_does_not_keep_a_search_open`, and `just bugs -k 3746`.
- **Cost:** No packet. If the peers stop in the middle of repair, the call fails that much later. If no honest peer gets the block, a hostile one can prolong the call once for each of the block's shreds, but it could also end it with a lie.
