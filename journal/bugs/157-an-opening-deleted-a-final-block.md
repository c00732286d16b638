# 157. Opening a slot after a restart deleted a final block

## How it showed

An independent tester of the core suspected it from reading, and a test in virtual time showed it. Slots follow consensus. A node lacks an epoch that allows larger blocks, and holds such a block because its client
has named it as the root. An ancestor is still missing, so the block is not rooted. The node restarts, its client opens the block's slot with the right leader, and the block is deleted.

## Cause

A restart forgets the named root, and only the record of *vouched* blocks is left. A start and a new epoch heeded that record, but an opening did not.

## Fix

An opening spares the vouched blocks and their ancestors too.

## Tests

`opening_its_slot_after_a_restart_keeps_a_final_block_that_is_over_a_stale_epochs_limit` fails without the fix.

## Cost

A vouched block stays even if its slot is opened with another leader, as it does while its root is still named.

## Failed tries

None.

## Review

An independent tester read the fix, and found no fault. Neither the bug nor the fix has been shown on real processes.
