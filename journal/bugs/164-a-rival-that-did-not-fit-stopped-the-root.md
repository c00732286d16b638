# 164. A rival whose copy did not fit stopped the root

## How it showed

Forks had filled a disk. Three finalized blocks took the reserve down to 348 kB, so the next block's rival could not be taken out of its file. The root then stuck at slot 32, where `chain` needs one page,
and never reached the forks whose pruning would have freed the disk. Found by an independent tester of the fix of bug 129, on real processes.

## Cause

That fix keeps half of the reserve for the prune while a loser waits. It did so even when what was left was too little for the prune, so that neither the prune nor the root could use it.

## Fix

After a prune has failed, a root of one block may take what is left, until a prune succeeds. A restart forgets the failure, and the prune's next try shows it again.

## Tests

`a_rival_whose_copy_does_not_fit_does_not_stop_the_root_that_would_free_the_disk`, with and without a restart. The disk in memory refuses a write whole, and a real one takes the part that fits. So the test
itself gives the free space back to the reserve, without which it passed before the fix too. The tester's trial was run again, and passed.

## Cost

None measured. If the forks lie after a further block that the node lacks, the spent reserve cannot take that block, and room must be made by an archive or by hand, as before bug 129.

## Failed tries

None.

## Review

An independent tester reran the case on real processes at `dc5bd0c`, attacked the fix, and found no new fault in it.
