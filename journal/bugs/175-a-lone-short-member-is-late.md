# 175. A member that alone misses much of a block is late on tight links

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

Three more tries let a minority go first for a limited time, which came back at a tenth of the rate. Each ran on 12 variants, in which one member lacks a quarter to all of a block.
With no precedence, 9 were late at 400 Mbit/s, 6 at 460 and 3 at 500.

| a minority goes first | late at 400, 460 and 500 | how far one hostile member puts the leader behind |
| --- | --- | --- |
| for 600 ms at the spare rate | 6, 5 and 3 | 114 ms, where bug 140's test allows 100 |
| the same, at four fifths of that rate | 9 and 7; 500 was not run | 78 ms |
| for 550 ms at four fifths, however far the first wave is behind | 9, 6 and 3 | 79 ms |

So what keeps to bug 140's limit gained nothing, and none was kept. At 400 Mbit/s the next first waves leave about a twentieth of the link, and the first try put the leader up to 350 ms behind, which
[spoils first waves](66-a-first-wave-starved-the-last-slots-later-waves.md). Left to try: send a lone recipient its round directly, which saves one hop's loss.

## Outcome

Closed since [partners replaced the later waves](../recovery.md), after which it no longer showed. `a_lone_member_that_is_short_is_on_time_on_links_that_the_next_first_wave_nearly_fills` now passes, and lost its mark in `9bade520`.
