# 147. Followers of followers said `Isolated` for a moment in a halt

## How it showed

The independent check of the promises found it on real processes, at `b8901cb`.
During 90 s without blocks at 15% loss, followers at depths 2 and 3 were not ready for 0.1 to 0.4 s, five to ten times in a run. `cfd07c8` did not do that.

## Cause

The fix of [bug 32](32-nodes-that-were-cut-off-together-stayed-ready.md) made a follower in a halt `Isolated` on one offer without a depth. Its upstream makes such an offer after four lost exchanges with its own.

## Fix

The depth must have been missing for 1 s. That adds nothing for each tier, since a missing depth is passed down at once.

## Tests

`followers_of_followers_stay_ready_during_a_halt_although_packets_are_lost` fails without the fix. It and the tests of bug 32, which are unchanged, pass on six random streams.

## Cost

A follower that is cut off in a halt says so up to 1 s later.

## Failed tries

None.

## Review

An independent tester found that a failover in a halt still did it. That is [bug 161](161-a-failover-in-a-halt-isolated-followers.md).
