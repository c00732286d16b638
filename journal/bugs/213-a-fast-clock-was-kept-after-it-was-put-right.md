# 213. A fast clock that one early block had confirmed was kept after it was put right

## How it showed

Found by `kestrel sim --explore`: seed 760000223 at `19dbae3`. Its scenario fails at `cfd07c8` too. A node's clock was 3 s fast, and a cheating leader sent one block early enough to confirm that clock.
Seven honest blocks followed, and then the chain halted. When the clock was put right, the node went on calling slots missing before they had begun. That could last until 60 s after the early block.

## Cause

T1 has a node adopt a new clock if the latest broadcast block is on time by it. The node remembered only the latest block that had been on time by the clock of its day, which was the early one.

## Fix

It also remembers the latest broadcast block, on time or not, and tries that first after a step.

## Tests

`a_fast_clock_that_one_early_block_confirmed_is_dropped_once_it_is_right_although_no_block_follows`. Without the fix, the reports stay 2 s early. The seed's scenario passes with it.

## Cost

A block that is late or early just before a wrong step can now confirm that step, as one just after it always could. If the early block is the last before a halt, the node still cannot tell which clock is right.

## Failed tries

None.

## Review

An independent tester attacked the fix on real processes at `f97f98a`, found no new fault in it, and found the changed tests as strict.
