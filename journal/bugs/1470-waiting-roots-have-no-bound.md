# 1470. The roots that wait have no bound (open)

**Seen** in a review of the fix of [bug 216](216-a-wrong-root-behind-256-others-got-no-outcome.md), of which it is the cost.

**Cause.** Each named root is owed `rooted` or `root_refused`, so the node remembers it, at about 100 bytes. Once refused it takes 56, until a later root has been told.
Only the client or a trusted upstream can add one.

**Fix.** None was built. Three were weighed:

- Forgetting the oldest brings back bug 216.
- Refusing calls beyond a bound fails a node that is merely far behind: 16 lanes of 50 ms name 131,072 roots in seven minutes. One stuck lane would also have every cut refused.
- Keeping them on disk needs a new table, which a full disk cannot take, and a full disk is one reason why roots wait.

No design has both a bound and an outcome for every call. `root_refused` names the root's id, whose hash the node cannot work out again. So a node that is cut off, and whose disk is full, must
keep each id in memory, forget it, or refuse the call. Those are the bug and the first two options. The third would help only while the disk works, and was not tried.

**Test.** `the_roots_that_wait_take_bounded_memory` is expected to fail.
