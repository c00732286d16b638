# 175. A member that alone misses much of a block is late on tight links (open)

## How it showed

In virtual time, one member of twenty lacked half of a block, beside a dead one and the leader's next two slots, on links of 400 Mbit/s. The developer of [bug 140](140-partial-acknowledgements-held-up-a-leader.md)'s fix
saw it, and an independent tester showed that this fix had caused it: at `b8901cb` the block took 579 ms. Of 18 variants, 7 were late before and 12 after. At 460 Mbit/s it was 4 and 6, and at 500 it was 1 and 1. `kestrel plan` accepts those two.

## Cause

Later waves now go before the leader's next first wave only after a wide failure.

## Fix

None yet. Bug 140's fix stays, since without it one hostile member could put a leader ever further behind, until it refused blocks.

## Tests

`slots_in_a_row::a_lone_member_that_is_short_is_on_time_on_links_that_the_next_first_wave_nearly_fills` is expected to fail.

## Cost

None.

## Failed tries

Dropping the condition of a wide failure, and keeping only the limit of 40 ms, mends this test. But one member's partial acknowledgements then put the leader 303 ms behind, which fails the test of bug 140.
