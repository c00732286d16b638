# 140: Partial acknowledgements put a leader ever further behind

Found by a review of the fix of bug 66, which caused it.

## How it showed

A leader had slots in a row, on a link like 500 Mbit/s for blocks of 8 MB. One member of 20 acknowledged only the start of each block, and within four slots the leader was 330 ms behind. With six such members
it fell so far behind that it refused a block with `Backlog`.

## Cause

A sent block's later waves went before the next first wave whenever any member said that it was short, however long that first wave had waited.

## Fix

They go first only if more than a minority has been overdue, and only while the waiting sets would take the link at most 40 ms.

## Tests

`slots_in_a_row::one_member_that_acknowledges_only_part_of_each_block_holds_up_no_first_wave` and `…many_that_acknowledge_only_part_…`. Each fails without its half of the fix.

## Cost

On a link that the first wave nearly fills, the later waves for a few members get only what the next first wave leaves, and can then be late. That is part of bug 66, on links that `kestrel plan` refuses. More than a minority can still keep a leader with slots in a row some hundreds of milliseconds behind.

## Failed tries

With a limit of 120 ms the leader fell 665 ms behind, and 3 of 100 seeds of `tight-links` were late, because a delayed first wave ran into the next slot's. With 40 ms one was. With no priority at all, 3 of 14 hard seeds were late.
