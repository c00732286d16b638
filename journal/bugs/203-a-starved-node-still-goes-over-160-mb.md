# 203. A node that is short of processor time still goes over 160 MB

This bug is open. It is what is left of [bug 48](48-memory-went-over-160-mb.md), and has only been made rarer.

## How it showed

Found by an independent check of the promises, on real processes, at `d1fd3b9`. Its trial `memory` has four nodes, blocks of 8 MB, 15% loss, an archive, and a node that catches up.
On saturated cores, or all on two, the highest peaks of four runs were 166, 171, 154 and 166 MiB. On idle cores the highest was 115. Nothing was lost.

## Cause

This is by reading, and no node was profiled. A starved node let its own blocks, its queued writes and its unfinished sets share 72 MB, and could hold 94, since not all of them can be dropped. Beside that come the program (27 MB), its cache (12 MB),
the runs that it has read from the archive for a peer, the archiver's block, the send queue, and up to 16 MiB that the allocator keeps. Those bounds add up to more than 160 MB.

## What was changed

The three now share 48 MB, or six largest blocks. In virtual time the protocol's heap peaks at 64, 68 and 81 MB, where it was 77, 78 and 94.

The trial was run again on two cores of a very busy machine. The highest peaks were 141, **165**, 133, 140, 157 and 148 MiB, against 149, 148 and **166** without the change. The node that reached 165
rose from 142 while a peer caught up from a stalled disk. In most runs, with the change or without, some node did not catch up within the trial's 40 s.

Those runs were made before the fix of [bug 200](200-catching-up-from-a-slow-s3-never-ended.md), which lets a node keep 16 MiB more from its archive.

## Tests

- `a_starved_node_stays_within_its_memory_whichever_slots_it_leads` now allows 85 MB, where it allowed 100. It fails with the old share.
- `a_starved_node_has_room_to_serve_a_peer_from_its_archive` is expected to fail. It adds the other bounds to the heap that it measures, and so does not show that they are all reached at once.

## Cost

A node whose timers run 25 ms late drops unfinished sets, and ends its oldest later waves, 24 MB sooner. Repair makes up for those. No format changed.

## Failed tries

With a share of 40 MB the heap's highest peak was still 81 MB. A leader's blocks that have not had their first wave cannot be dropped. Refusing those, or shrinking the archive's cache while a node is starved, has not been tried.

## Seen again

The check of the promises at `8100249` saw 175 MB in one of two runs, at a node that served a peer. Its nodes waited for a core 5.7 times as long as they ran.

Without later waves the heap's peak is 70 MB. The test then passed, but only because it still counted 32 MiB of downloads, where a node keeps 48. It now counts those, and the sum is 176 MB.

The budget of [bug 561](561-a-transport-took-more-memory-than-its-guide-allowed.md) covers only transports. There was no time to give a full node one that includes its downloads.
