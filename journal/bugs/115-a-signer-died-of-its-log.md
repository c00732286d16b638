# 115. A signer died of its log

## How it showed

An independent tester of the clients found it on real processes, at `b8901cb`.
The standard error of `kestrel sign` was a file on a full disk, or a pipe whose reader had gone. At the node's next restart the signer exited with 101, and the validator led no more.
With a pipe that nobody read, it hung. `kestrel publish` likewise exited with 101, and printed no id, for a block that existed.

## Cause

`eprintln!` panics if its write fails, and waits if it blocks.

## Fix

The signer logs through the node's `LogQueue`. The other commands that call a node ignore a failed write to standard error.

## Tests

`a_signer_signs_although_its_log_is_full_or_blocked` and `the_command_prints_the_block_that_it_has_published_although_its_log_is_full` fail without the fix.

## Cost

The signer has a second thread. It drops lines once 4,096 wait, and `kill -9` can lose its last ones.

## Failed tries

None.

## Review

An independent tester reran the case on real processes at `7680d06`, attacked the fix, and found no fault.
