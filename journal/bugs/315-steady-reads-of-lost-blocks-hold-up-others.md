# 315. Steady reads of lost blocks that nobody has hold up those that a peer has

## How it showed

An independent tester found it on real processes at `1ef9e49`. It is what is left of [bug 285](285-lost-blocks-that-nobody-had-held-up-the-others.md).
After `kestrel archive adopt`, one client scanned lost blocks that nobody had, 20 in a second. Another read 20 that the peer had, twice a second.
After 50 s, 13 and 17 of the 20 were still unreadable (P75). Before the fix of bug 285 it was 12 and 10. When the scan ended first, all 20 were back in 17 s. It costs only time.

## Cause

Only a block's first report counts, and every later first report goes ahead of it. New reports come faster than the two or three turns in a second.
The period in which the longest wait counts serves the oldest reports, which are the scan's too.

## Tests

`steady_reads_of_lost_blocks_that_nobody_has_do_not_hold_up_those_that_a_peer_has` shows it, and is expected to fail.

## Failed tries

A repeated report was made to renew a block that has not had a turn. The longest wait still counted from the first report. That was built, and undone.

| | as now | with the renewal |
| --- | --- | --- |
| blocks that still wait in the test above | 18 | 13 |
| of 20 on real processes, after 50 s | 13 and 17 | 19 and 19 |
| the test of bug 285 | passes | fails |

The scan's reports are still the latest nearly all the time. Why the renewal breaks the test of bug 285 was not traced. A peer that asks for a lost block may renew it too.

Ending a turn as soon as every peer has refused the block was not built. A silent or hostile peer would still make each turn last its whole second.

## Outcome

Closed by [taking reports in order, eight at once](../the-store-sets-the-pace.md). `steady_reads_of_lost_blocks_that_nobody_has_do_not_hold_up_those_that_a_peer_has` now passes, and lost its mark in `08e9fa0e`.
