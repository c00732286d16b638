# 182. A member on a much slower link than the others is late (open)

## How it showed

An independent tester of the fix of bug 165 found it on real processes, at `dc5bd0c`.
In the cluster of bug 181, the slow member needed repair for the others' blocks, and had them 2.2 to 2.9 s after their last shreds. `kestrel plan` accepts its link. `b8901cb` does the same.

## Cause

It has not been traced. A block that is handed over whole leaves at the pace of the common link, which probably overruns the slow one. 1 MB takes that link over 1 s.

## Fix

None yet. Left to try: pace by the slowest declared link, or have the planner refuse this one.

## Tests

`a_member_on_a_much_slower_link_than_the_others_is_on_time` is expected to fail. Bug 181 fails it too.

## Cost

None.

## Failed tries

None was built.
