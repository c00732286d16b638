# 66: A leader's next first wave starved its last slot's later waves

This bug is still open at 400 Mbit/s, which `kestrel plan` now refuses: 1 of 20 fresh seeds of `tight-links` had a late block.

## How it showed

With 8 MB blocks, 15% loss and a tenth of the nodes crashing in mid-block, `tight-links` (400 Mbit/s) was late on 4 seeds of 18, and `tight-links-in-a-row` (500 Mbit/s) on 1 of 40.
`kestrel plan` accepted both.

## Cause

1. First waves had the leader's whole link before any later wave, although only a block that has been sent has its second running.
2. A wave brings all its recipients the sets that any of them lacks. The dead lack them all, and so took most of a low spare rate.
3. The choice of second copies left out the delay to their own batch, so on such a link every first wave ran some 100 ms into the next slot.
4. Under consensus, relays charged that overrun to the small budget that all the leader's later waves share.

## Fix

The later waves of a sent block go first while a member that is up has said that it is short. If the spare rate cannot carry a round of every set in a slot, members that are
down wait for those that are up. Second copies count their own batch. A first wave that runs on into its leader's next slot draws on that slot's budget (S6).

`kestrel plan` now wants room for one round of a later wave beside the first wave. It accepted links that the first wave alone nearly fills, on which a leader with slots in a row
can send that round only by falling behind. At 400 Mbit/s the first wave takes 322, and that round 132 more. In seed 1011 one leader had all seven slots, and fell 800 ms behind. That does not prove that no protocol could be on time there.

## Tests

`late_blocks::blocks_are_on_time_on_links_that_the_planner_accepts` (seeds 3, 10, 17 and 18 were late at `073ddc1`) and `…slots_in_a_row_…` (seed 28 was late, and seed 7 under the second try below).
`plan::it_exits_with_1_for_slow_links_…` has the planner's rule. `late_blocks::…_just_too_slow_for_the_planner` shows what is left (seed 1011), and is expected to fail.

## Cost

A member that acknowledges part of a block, and never the rest, can have the spare rate taken from the leader's next first wave for as long as its later waves last. On a slow link,
a member that its leader does not hear waits behind the others. The planner refuses more links.

## Failed tries

- Putting later waves first only for more than a minority left 3 seeds of 30 late in `tight-links`, against 1 for any member.
- Mending causes 1 and 2 alone made `tight-links-in-a-row` worse: 3 seeds of 21, because the delayed first waves were then dropped by the relays.
- Putting a block's later waves before its own first wave too made 4 seeds of 30 late.
- Going on with partial acknowledgements beyond the sixth cut the worst block's p99 from 1,309 to 866 ms. It was left out, since A1 promises at most ten.
