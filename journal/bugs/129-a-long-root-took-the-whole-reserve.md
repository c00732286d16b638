# 129. A long root took the whole reserve

## How it showed

The root stood still for 500 slots of small blocks, each of which the leader had signed twice. The disk filled, and the client rooted the tip. The root stuck at 126, no rival was pruned, and the disk stayed full
for good, with or without an archive. Found by an independent tester of the proofs, on real processes.

## Cause

The new pages of the chain and the longer state could take all of the reserve. Taking a rival out of a file needs room for a copy, and none was left. The witnesses of a batch of rivals
could do the same, since all were written before the first copy.

## Fix

A save leaves half of the reserve alone whenever failing helps: if it roots several blocks, since a shorter path is tried next, or if a loser waits to be pruned. A prune goes through its batch in parts whose
witnesses fit in that half beside one copy. Pages that a failed root has left in `chain` stay there, since the shorter roots use them.

## Tests

`a_long_root_and_the_witnesses_of_its_rivals_leave_room_to_take_those_out_of_their_files`, and for the prune's part
`the_witnesses_of_a_batch_of_rivals_leave_room_for_the_first_copy`. The tester's trials were run again, with 500 and with 2,600 slots, and passed.

## Cost

On a full disk a long path takes more tries. If the largest block is small, a prune syncs its witnesses more often: once for each slot at 1 kB, and once for 550 slots at 8 MB.
A long path without rivals frees nothing by itself, and a rival of one page gives back only what its witness takes. Such a disk still needs an archive that has blocks to move.

## Failed tries

None.
