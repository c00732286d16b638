# 48: memory went over 160 MB

## How it showed

With blocks of 8 MB, the protocol of a leader of every slot held 170 MB while its signer was silent. A node whose sync stalled reached 189 to 199 MB.

## Cause

- A leader bounded each block, but not the eleven that can be open at once.
- 64 MiB could wait for the disk, in a node that holds about 100 MB without them. A set that did not fit was started afresh, and then collected the rest of its
  wave: shreds that were too few to rebuild it.

## Fix

- A leader begins no block while slots that have ended have more than a largest block unsent, and at least 8 MB. The test's leader then holds 94 MB with a silent
  signer, and 104 MB with a slow link.
- 32 MiB may wait for the disk, or two of the largest blocks if that is more. A set that does not fit takes only the shreds that repair asks for.
  The first fix allowed 40 MiB. With real processes on a busy machine, a node whose sync
  stalled for 40 s then peaked at 153 MB, and nodes with loss, an archive and readers at 158 MB. That leaves little to spare.

## Tests

- `a_leader_of_every_slot_stays_within_its_memory_while_its_link_is_slow_or_its_signer_silent`
- `a_node_whose_disk_stalls_queues_32_mib_and_keeps_nothing_of_the_sets_that_it_drops`

## Cost

A leader that is a whole block behind refuses `Publish` with `UNAVAILABLE`, where it used to send the block late or fail it. With full blocks, a disk that stalls
for over 1.7 s makes the node fetch blocks again, where it took 3.4 s.

## Failed tries

Dropping the spare shreds alone left a peak of 169 MB while a sync stalled.

## Review

An independent review cut the queue from 40 to 32 MiB, to leave some slack. On a very busy machine, a node whose sync stalled for 40 s then peaked at 141 MB, and
nodes with loss, an archive and readers at 148 MB. The queue also no longer had room for two blocks of 32 MiB, which it now has again. Test:
`a_disk_that_stalls_for_two_blocks_of_the_greatest_size_loses_neither`.

The test of the queue fails with a larger queue, and if a dropped set collects the rest of its wave. By reading, the review found no leader within promise 3 that
is refused: it takes more than a whole largest block that is unsent after its slot has ended.

## A leader whose disk stalls

An independent audit then saw 185 MB, with the queue of 40 MiB, at a node whose syncs took 8 s. It went on accepting blocks, and held up to three that waited for
their slots' records, beside a full queue.

Once a write has waited 1.5 s, such blocks now count against the queue's 32 MiB, and the node begins none unless a largest block still fits. What it accepted in
the first 1.5 s stays until it is given up. The cost: such a node refuses `Publish` with `UNAVAILABLE`, even if its disk would have come back in time, and drops
its peers' sets sooner. Tests:

- `the_blocks_of_a_leader_whose_disk_stalls_share_the_32_mib_of_its_write_queue` fails without the fix.
- `a_leader_whose_disk_is_merely_busy_may_hand_over_every_block_early` guards against refusing too much.

On a fairly quiet machine, the audit's trial then held, in a debug build: the stalled node peaked at 144 MB, and the others at 110 to 114 MB.

A review of that change found that open blocks did not count, which is [bug 103](103-open-blocks-did-not-count.md). It did not restore promise P20, that a leader publishes whenever it is asked.
A block that is accepted must be held until it is sent, so the bound on memory needs some block to fail while the link, the signer or the disk is stalled. A refused one at least keeps its slot unspent.

## Nodes that are starved of processor time

Before that, the trial ran three times with this fix on an overloaded machine, and the nodes peaked at 167 to 191 MB, and at 125 to 171 MB, before any disk had
stalled. Four nodes on two busy cores showed it again, and two were profiled. Their heaps peaked at 133 and 140 MB, so it was mostly live bytes:

| what | MB | cause | fix |
| --- | --- | --- | --- |
| the node's own coded blocks, and unfinished sets of the others | 55 and 69 | Each has a bound, as has the write queue, but a starved node nears them all at once. | While its timers run over 25 ms late, the three share 72 MB. It drops unfinished sets first, and then ends its oldest later waves. |
| shreds on their way out | 16 and 10 | The send threads' queue was bounded in chunks, which can hold gigabytes. | Beyond 4 MiB the packet thread sends for itself, as far as the socket takes it. |
| a block that is being coded | 9 and 8 | Its buffer grew by doubling, and was freed only with the last set. | There is a piece for each set. |
| a block that is being archived | 16 in one | The archive's copy was a temporary of a condition, and so lived beside the local one. | Only its hash is kept. |

Tests:

- `a_starved_node_stays_within_its_memory_whichever_slots_it_leads` counts the protocol's heap in virtual time, with three orders of leaders. It peaked at 85, 104
  and 109 MB without the shared bound, and at 77, 78 and 94 MB with it. The test allows 100.
- `few_bytes_wait_for_a_send_thread_that_never_runs_and_the_rest_are_sent`.

The trial then ran twice with the old and the new debug build side by side, at the lowest priority and a load average of 200 to 290 on 32 cores. The old nodes peaked
at 146 and 170 MB, and the new at 130 and 126 MB. In all four runs the chain hardly grew, and nodes did not catch up in time.

The cost: a starved node that holds that much fetches some shreds again, and leaves the stragglers of its older blocks to repair. A leader of many slots in a row
that is handed its blocks early holds that much anyway, so one pause of 25 ms can end its oldest later waves.

## Review of that fix

**The send queue had no bound in bytes while the socket was full,** as it is on a link that is slower than declared. In a network namespace with a link of 100 Mbit/s,
an outbox that was given about 1 Gbit/s for 2 s had 213 MB waiting. Now bulk datagrams are dropped from 16 MiB on, and the others from 24 MiB, and 25 MB waited. The
cost: what would have left that late is lost, and left to later waves and repair. Test: `what_a_full_socket_does_not_take_is_bounded_in_bytes_and_bulk_is_dropped_first`.
It fails without the bound, and the earlier test of the outbox fails without its fix.

An independent review also looked for a livelock, in virtual time, and found none. It ran timers 30 to 200 ms late, at 15% to 60% loss, with five orders of leaders
and with a node that repairs six blocks while it holds unsigned ones of its own. Blocks completed within 1 ms of when they did without the shared bound, and at 60% loss the same
ones were missed. With the room forced to nothing, on six random streams, that repair took 3.0 to 4.1 s where it took 2.2 to 2.5 s.
In those runs a node read every packet that reached it, which a really starved one does not. One case stays as a guard:
`a_starved_leader_that_holds_unsigned_blocks_still_catches_up`. The changes to the archiver and to the uncoded buffer were only read.

Starved nodes later went over 160 MB again, and the 72 MB became 48: see [bug 203](203-a-starved-node-still-goes-over-160-mb.md), which is open.
