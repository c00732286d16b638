# 3860. Every held batch but a block's first left in two parts

**Who found it.** A count of the datagrams by kind and size, for [the work on fuller datagrams](../fewer-datagrams.md).

**How it showed.** Jumbo datagrams of first waves were about half full. Batches had 8, 2, 6, 2, 6, 3 and 5 sets, where each could have had eight.

**The cause.** The leader asked whether to hold its sets while the batch before was still leaving. The set that had come meanwhile was then signed, and went alone.

**The fix.** The leader asks only once the earlier batch has left. No cost was seen.

**The test.** `runs::held_sets_leave_in_batches_that_fill_jumbo_datagrams` fails without the fix.
