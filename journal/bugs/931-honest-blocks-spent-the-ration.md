# 931. Honest blocks spent their leader's ration of evidence

## How it showed

An independent tester found it, on real processes. A node's engine stalled for 880 slots, and a second version in the 300th was lost.

## Cause

Sets of unopened slots may leave only 256 witnesses for each signer. The others waited among whole packets, and were pushed out before their opening.

## Fix

One shred of each set also waits among those that came before their epoch, and is evidence at the opening.
That covers 4,096 sets, or 66 full blocks. A longer stall, a restart, or a slot that is never opened still loses the sets beyond the ration, since a stalled node cannot tell them from made-up ones.

## Tests

`large_blocks_that_outrun_their_openings_keep_out_no_version_of_a_later_slot`.

## Cost

A look-up for each whole shred that outruns its opening.
