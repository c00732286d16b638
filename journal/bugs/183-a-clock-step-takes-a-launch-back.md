# 183. A step of the clocks takes a true launch back (open)

## How it showed

An independent tester of the fix of bug 167 found it on real processes, at `dc5bd0c`.
No client had named a root. All clocks were stepped and put right, and the nodes then said `Unconfirmed` until they were given a call. After a launch over two minutes early, a step back of 1.5 s was enough.

## Cause

The fix of bug 167 forgets for good that a node has been ready, once a step puts that moment outside the launch. That fix stays, since its bug was a wrong answer.

## Fix

None yet. Left to try: keep that moment, and judge it by the present clock, with some slack at the launch's edges.

## Tests

`a_launched_cluster_is_ready_again_once_its_stepped_clocks_are_right` is expected to fail.

## Cost

None.

## Failed tries

None was built.
