# Bug 3000: a transport's `publish` succeeded for a block that reached nobody

- **Found by** the controls of [bug 2210](2210-a-very-slow-link-takes-a-whole-wave.md), and shown on purpose by an independent test of the recorded faults.
- **Seen:** Behind a queue of 64 kB, `Publish` of 1 MB succeeded, the leader was killed, and no peer could get the block.
- **Cause:** Success meant that the node's sockets were empty. They are just as empty when a queue has dropped the shreds.
- **Fix:** The leader asks peers for the headers of their block of the slot, and succeeds once one names this block (`broadcast/src/holders.rs`). A node gives those only for a whole block.
  The request is one that `c58a1831` answers, with or without a ledger, and it needs neither echo nor later waves. The leader asks at most 41 times in 3 s, and then fails with `NotSent`.
  The only member of an epoch succeeds at once. `broadcast` returns at the signature as before, and its event `sent` or `publish_failed` follows the new rule.
  The outbox's marks, its list of dropped waves and the look at the kernel's queue, from bugs 1624 and 2210, are deleted.
- **Tests:** `publishing_fails_if_no_peer_gets_the_block_and_broadcasting_does_not_wait_for_that`, `a_peer_has_a_published_block_although_its_leader_stops_at_once`, and `just bugs -k 3000`.
- **Tests that changed:** Those whose leader has no peer that is up, hears it and has opened the slot now return at the signature. So do the cheats in the scripts of bugs 189, 701, 931, 1496, 1498 and 3020,
  and in `fetched_usurper_hides_the_leaders_block.py`, `transport_drops_early_equivocation.py` and `transport_misses_proof_in_a_blip.py`. What they check is the same. Two scripts of bugs 750 and 2210 expect the new wording of `NotSent`.

## What it costs

These are the medians in ms of three runs over gRPC, with four transports on loopback. The builds were for development, and ran side by side on a machine with two runnable threads for each core.

| block | `publish` before | after | with peers of `c58a1831` | `broadcast` before | after |
| --- | --- | --- | --- | --- | --- |
| 1 kB | 4.8, 6.5, 4.5 | 6.5, 9.0, 5.9 | 6.7 | 7.5, 5.4, 4.7 | 7.5, 5.5, 4.8 |
| 1 MB | 23, 19, 18 | 28, 21, 20 | 26 | 16, 14, 14 | 16, 17, 14 |
| 8 MB | 166, 137, 132 | 172, 141, 137 | 179 | 131, 105, 105 | 134, 115, 103 |

- Over a real network, add the block's way to a near peer and a round trip, and up to half as much again for the pause between two requests. That was not measured.
- `publish` now fails while all peers are down, or if none opens the slot within 3 s. A client that lets peers open a slot only after `publish` has returned must use `broadcast`.
- A request is charged to the peer's budget for repair as 4 kB and the headers, and not at all before the block is whole. At first each cost the 33 kB of any request for headers.
  With 100 blocks a second on links of 50 Mbit/s, 3 calls of 1,000 then failed although all peers had the blocks: `many_small_blocks_on_slow_links_are_all_found_at_a_peer`.
  Peers of `c58a1831` still charge that much, and pass a request that comes before the block on to their client's store.
- One peer's word is taken. A hostile one can give it falsely, and the one that has the block can die with the leader.

## What was not used

| success means that | why not |
| --- | --- |
| The echo confirms the block. | A status names no version, and says `Done` also of a block that its sender has given up. It needs later waves, and comes only every 25 ms. |
| A peer gives the slot's tail. | A member answers that only 400 ms after its trees have fallen silent. |
| A peer sends a new kind of receipt. | Nodes of `c58a1831` would not count, so the first node to be upgraded could never publish. |
