# 220. `kestrel status --wait` passed a node whose disk was failing

## How it showed

An independent tester suspected it from reading, and a test showed it.
The command exited with 0 during `disk_fault`, so a rolling upgrade would go on past a node that completes no block (P117).

## Cause

It looked only at readiness and the signer.

## Fix

It also waits for the disk, as gRPC health does.

## Tests

`waiting_for_a_node_fails_while_its_disk_does` fails without the fix.

## Cost

None.

## Failed tries

None.

## Review

An independent tester attacked the fix on real processes at `f97f98a`, found no new fault in it, and found the changed tests as strict.
