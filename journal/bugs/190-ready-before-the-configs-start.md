# 190. A node said ready between taking its config's epoch and its start

## How it showed

An independent check of the promises noted that, if slots follow consensus, a restarted node can say `ready` for up to 3 ms before it says `not_ready`. The bug was found by following that lead in the code.

A node on an empty disk, whose config has a `[start]` with its epoch, logged "ready: caught up" although it lacked the start. A call of `Node::ready` that came before the node's first turn returned.

## Cause

The config's epoch was added before the start was named. Adding an epoch judges readiness, and under consensus a node that lacks no named root is ready. The event waited in the queue, and answered the call.

## Fix

The start is named first, as it already was after a restart on a kept disk.

A node under consensus that has no such start is still ready until its client names a root that it lacks, which can be a few milliseconds later. That is the promise (D4): only the engine knows how far
the chain has got. Meanwhile the node denies only what its own root rules out (D6), and signs only above its floor (S3).

## Tests

`a_node_is_not_ready_between_taking_its_configs_epoch_and_its_start`.

## Cost

None.

## Failed tries

None.
