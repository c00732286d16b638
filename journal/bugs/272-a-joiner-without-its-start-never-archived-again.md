# 272. A joiner that had lost its start never archived again

## How it showed

An independent tester of the second fix of [bug 262](262-a-joiner-took-its-start-for-genesis.md) found it on real processes, at `0a78825`, in 3 of 3 runs. That fix made it.
The node had lost both states, page 0 of `chain`, and a block or its record of the archive. Its disk filled for good. The documents also named the wrong error for what is left of bug 262.

## Cause

The archiver searched from slot 0, and the new check failed every such search. The lost start had been saved, so a restart changed nothing.

## Fix

If the state says that the chain begins at genesis with page 0, opening reads that page, and goes by its first block. Until that restart the node is as bug 262 says.

## Tests

`a_joiner_that_has_lost_its_start_finds_it_at_the_next_opening_and_archives_again` fails without the fix.

## Cost

One more page is read at a start. So a node that cannot open `chain` now refuses to start, and names the file.

## Failed tries

None.

## Review

An independent tester reran the case on real processes, before and after the fix, and found no fault. No sound node's start changed in 23 restarts.
