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

## Still open

Before that, the trial ran three times with this fix on an overloaded machine, at the lowest priority, and the nodes fell far behind. One run was cut short. In
the other two, the nodes peaked at 167 to 191 MB, and at 125 to 171 MB. Both had nodes at 170 MB before any disk had stalled, so there is another cause, which
has not been traced. Left to try:

- Profile the heap of a starved node, to tell live bytes from those that the allocator keeps.
- A leader copies each block into one buffer that grows by doubling. It could keep the client's pieces instead.
