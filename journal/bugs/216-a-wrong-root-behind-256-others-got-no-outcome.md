# 216. A wrong root behind 256 others got no outcome

## How it showed

An independent tester suspected it from reading, and a test showed it.
If 256 later roots were named while a wrong one waited, neither `rooted` nor `root_refused` followed for it (P44), and `last` did not take it back.

## Cause

The oldest waiting root was forgotten, since a later one covers its ancestors. A wrong root is no such ancestor.

## Fix

The node remembers the displaced roots, and refuses them on the same grounds as the waiting ones.

## Tests

`every_wrong_root_is_refused_although_hundreds_were_waiting` fails without the fix. `a_true_root_is_not_refused_for_having_waited_behind_hundreds` guards the other side.
`a_wrong_root_is_refused_although_seventeen_thousand_were_named_after_it` is expected to fail, and shows what is left.

## Cost

Up to about 1.5 MB while a node is far behind. A wrong root behind 16,640 others is still forgotten: every list has a bound, and a node that is far behind must take new roots. Naming it again gives its outcome.

## Failed tries

None.

## Review

An independent tester attacked the fix on real processes at `f97f98a`, and found bug 232.
