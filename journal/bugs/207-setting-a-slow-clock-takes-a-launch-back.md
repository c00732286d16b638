# 207. Setting a slow clock takes a true launch back

This bug is what was left of [bug 183](183-a-clock-step-takes-a-launch-back.md).

## How it showed

Found by an independent tester of the fixes of bugs 29 and 183, on real processes, at `49b922f`. No root had been named. A sole validator was launched at genesis, and its clock was stepped
180 s forward for good. Three nodes were launched 112 s after genesis, and their clocks were stepped by 10 s. In both cases all said `Unconfirmed` 20 s later, and refused `Publish`, until they were given a root.
Before the third fix of [bug 29](29-nodes-on-empty-disks-gave-up-the-chain.md) they were as unready, but took `Publish`. The documents spoke of steps "by minutes", which a right clock would undo.

## Cause

By the clock as it is now set, these nodes first became ready after the launch had ended. So the launch no longer counts (`readiness/launch.rs`), which is the fix of [bug 167](167-an-unset-clock-passed-for-the-launch.md).

## Why it is not fixed

Take two runs. In one, a new cluster starts on slow clocks that show the launch, and those are then set. In the other, the same machines have run before, an epoch has given nearly all the stake to
others, and those have finalized a block. The founders lose their disks and mount files, and start at the same moment with the same slow clocks, while the others are cut off. They have the same files, clocks, calls and datagrams in both runs.

So they do the same in both. If they are ready in the first, they are ready without a final block in the second, with right clocks and for ever. If they lead in the first, they publish on a tip that is long dead in the second.
Those are the two wrong answers of bug 167. This bug costs only time, until a client makes one call, and a cluster whose consensus has named a root is not affected.

A machine that was suspended is not quite in that position. The node sees a step, since its monotonic clock stood still, but Linux has another clock that counts a suspension. Reading it has not been tried: the trials
cannot suspend a machine, and it would mend neither of the runs above.

## Tests

- `a_cluster_that_was_launched_on_slow_clocks_is_ready_once_those_are_set` is expected to fail.
- `founders_on_slow_clocks_do_as_a_new_cluster_does_and_stop_once_those_are_set` plays both runs for both of the tester's cases. It checks that a node tells its client the same in each, and neither is ready nor leads without the final block.

## Cost

None, since only the documents changed. They now say that any forward step can do this, and that it lasts.

## Failed tries

A launch was allowed to count for two more minutes after its end. The marked test then passed, and the other failed: the founders were ready without the final block. Any slack brings that back for the moments that it covers.

## Outcome

Closed by [ready and current](../ready-and-current.md) (`bdfdbdbe`), which gave "ready" a narrower meaning. `a_cluster_that_was_launched_on_slow_clocks_is_ready_once_those_are_set` now passes.
