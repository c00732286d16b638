# 66: A leader's next first wave starved its last slot's later waves

This bug is still open at 400 Mbit/s, which `kestrel plan` now refuses: 1 of 127 fresh seeds of `tight-links` had a late block (seed 2023, by 82 ms).
It has not been shown that such a link cannot carry the promise, so the refusal is no fix.

## How it showed

With 8 MB blocks, 15% loss and a tenth of the nodes crashing in mid-block, `tight-links` (400 Mbit/s) was late on 4 seeds of 18, and `tight-links-in-a-row` (500 Mbit/s) on 1 of 40.
`kestrel plan` accepted both.

## Cause

1. First waves had the leader's whole link before any later wave, although only a block that has been sent has its second running.
2. A wave brings all its recipients the sets that any of them lacks. The dead lack them all, and so took most of a low spare rate.
3. The choice of second copies left out the delay to their own batch, so on such a link every first wave ran some 100 ms into the next slot.
4. Under consensus, relays charged that overrun to the small budget that all the leader's later waves share.

A review of the first fix traced the seeds that were still late, 2 of 30, to three more causes.

5. A first wave that had waited 200 ms for later waves ran into the next slot's, and spoiled it.
6. Partial acknowledgements ended just before the first wave did, so the later waves carried many sets that everyone had.
7. The last resort for a member that had died took the whole spare rate from the same leader's next slot (seed 2034).

A later trace showed one more.

8. A leader did not look at the acknowledgements while a round waited for the link. One member's round could wait there for 800 ms, and a wide failure went unnoticed meanwhile, so the waves never came to go first.

## Fix

The later waves of a sent block go first while a member that is up has said that it is short. If the spare rate cannot carry a round of every set in a slot, members that are
down wait for those that are up. Second copies count their own batch. A first wave that runs on into its leader's next slot draws on that slot's budget (S6).

The first of those rules now holds only after a wide failure, and holds up a first wave by at most 40 ms ([bug 140](140-partial-acknowledgements-held-up-a-leader.md)). An unfinished block is acknowledged a
seventh time, a third of a slot after the sixth. Where the spare rate is scarce, a slot that only members who are down still lack waits for the leader's other slots.
The urgency of a slot is kept up to date while its round waits. That mends cause 8, but did not make late seeds measurably rarer, and seed 8020 is still late.

`kestrel plan` now wants room for one round of a later wave beside the first wave. It accepted links that the first wave alone nearly fills, on which a leader with slots in a row
can send that round only by falling behind. At 400 Mbit/s the first wave takes 322, and that round 132 more. The planner's 322 leaves out the shreds that make up for missing second copies, which are 15% more at this loss. In seed 1011 one leader had all seven slots, and fell 800 ms behind. That does not prove that no protocol could be on time there.

## Tests

`late_blocks::blocks_are_on_time_on_links_that_the_planner_accepts` (seeds 3, 10, 17 and 18 were late at `073ddc1`) and `…slots_in_a_row_…` (seed 28 was late, and seed 7 under the second try below).
`plan::it_exits_with_1_for_slow_links_…` has the planner's rule. `late_blocks::…_just_too_slow_for_the_planner` shows what is left, and is expected to fail. It used seed 1011, which is now on time.

Each of these has one cause, and was seen to fail with that part of the fix switched off: in `slots_in_a_row`, `…_do_not_wait_for_the_next_first_wave`, `a_dead_members_last_resort_…`,
`second_copies_…`, and `a_wide_failure_is_noticed_…`; `link_budgets::a_first_wave_that_runs_on_…`; and `later_waves::…_is_acknowledged_once_more_…`. Cause 2 has no test of its own.

An independent review refused a fallback of that test to 350 Mbit/s, which would have gone on failing after a fix. It now tries the old seeds after 2023 and 8020. A lone member that is late is [bug 175](175-a-lone-short-member-is-late.md).

## Cost

A member that has sent the seventh acknowledgement acknowledges the whole block three times instead of four. On a slow link,
a member that its leader does not hear waits behind the others, and behind the leader's next slot. The planner refuses more links.

## Failed tries

- Putting later waves first only for more than a minority left 3 seeds of 30 late in `tight-links`, against 1 for any member. With the later parts of the fix, it is now the rule.
- Mending causes 1 and 2 alone made `tight-links-in-a-row` worse: 3 seeds of 21, because the delayed first waves were then dropped by the relays.
- Putting a block's later waves before its own first wave too made 4 seeds of 30 late.
- Going on with partial acknowledgements beyond the sixth cut the worst block's p99 from 1,309 to 866 ms. A1 promises at most ten, and one more turned out to gain as much as four.
- Three more rules were tried on 40 seeds at 370 Mbit/s, where late blocks are common enough to count. 9 seeds were late before, and 11 with cause 8 mended. Letting a first wave that runs on draw on its leader's
  next slot under the clock too made that 10. Also holding back the seventh acknowledgement until the last set had come made it 8, and so did leaving out the tail's extra shreds while a later wave is behind.
  Those differences are within chance, so none of the three was kept.
