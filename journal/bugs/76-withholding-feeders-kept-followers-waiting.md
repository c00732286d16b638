# 76. Feeders that withhold keep followers waiting

## How it showed

With a tenth of the feeders withholding, one of 50 simulated followers waited 3.1 s for a block on seed 1. After the changes to
readiness, which draw other random numbers, three of the seeds 0 to 15 were just over 3 s.

## Cause

A withholder was left only once a whole block had been repaired. And it was forgiven after 30 s, when its lower depth won again.

## Fix

A follower now leaves its feeder as soon as another upstream supplies the first shred of an overdue block. The longest waits on
those 16 seeds went from 1.6 to 3.1 s to 1.9 to 2.8 s.

Time no longer forgives. A follower counts the blocks that each upstream has withheld, and never leaves a feed that works for one that has withheld any. When it must move,
the fewest withheld blocks go before the least depth. The count is cleared when that upstream has fed a block, 30 s or more after the last that it withheld.

That left the waits of the first meeting with each withholder: 5.4 s in the simulator's test, once the new greeting had laid its followers out otherwise, and 4.7 s at the eighth
tier of followers behind three withholders. Three more changes cut those to under 3 s:

- A block that an upstream's tip has named, and that the feed has not begun 200 ms after its slot, is repaired at once, and its first shred from another shows withholding.
- A new feed that brings nothing for a slot and 100 ms, while others supply live shreds, is left. A node that was behind used to come to the slots that its new feeder owed only seconds later.
- After two setbacks a follower asks up to four upstreams at once. The turns of those that withhold had added about 400 ms at each tier.

The first wait still grew by over 100 ms for each tier, since each tried the other withholders in turn, and meanwhile got each block by asking the tier above again and again. So:

- The upstream that supplied what was withheld goes before those of less depth, for as long as it offers a feed. The tiers then feed each other what they repair.
- Refusals do not make a follower take a slot for skipped while its feed is behind. It used to stop asking just before the tier above had the block.

The longest wait at 14 tiers went from 2.9 to 4.1 s to 1.0 to 1.8 s, on 6 random streams. At 15 tiers, the most below this top that feeds reach, it is 1.3 to 1.8 s on 12.
With real processes the eighth tier waited 1.6 s.

## Tests

`followers_have_every_block_within_three_seconds_of_feeders_that_withhold_on_another_seed` passes, and so does
`a_follower_does_not_leave_a_feed_that_works_for_an_upstream_that_goes_on_withholding`. For the first waits there are
`followers_have_every_block_within_three_seconds_when_feeders_die_or_withhold` and
`eight_tiers_of_followers_that_prefer_three_withholders_have_each_block_within_three_seconds`.

`a_follower_leaves_an_upstream_that_withholds_and_avoids_it_for_30_s` asserted the return after 30 s. It is now
`a_follower_leaves_an_upstream_that_withholds_and_goes_back_only_when_its_feed_fails`.

`a_follower_repairs_as_soon_as_its_feed_has_moved_whenever_its_polls_come` looked for a request only in the 20 ms after the move, and one now comes before it. It looks at
the whole time up to then, and also needs the block 300 ms later.

`fourteen_tiers_of_followers_that_prefer_three_withholders_have_each_block_within_three_seconds` has lost its mark. It fails without the last two changes, and so do
`a_follower_moves_to_the_upstream_that_supplied_what_was_withheld_and_stays_while_that_feeds` and
`a_follower_takes_refusals_for_a_skipped_slot_only_once_its_feed_has_passed_that_slot`.

## Cost

A follower stays with a deeper upstream although a nearer one, which once missed a block, has recovered. An honest feeder that lags another upstream
by a whole block is left sooner. A request that keeps failing goes to four upstreams instead of one or two. After withholding, a follower stays with its supplier even if that is deeper than an upstream
that it has not tried. One whose feed is behind asks for a skipped slot for as long as that is live. The first wait still grows with the depth, by about 100 ms for each tier.

## Failed tries

Capping a follower's backoff at 20 ms for live slots changed little. Nor did it help to stay with a deeper feeder for 5 s after leaving a withholder, to ask eight upstreams, or to ask only the last supplier. With 300 ms for a new feed in place of 100, the simulator's test gave 2.6 s on one random stream and 3.1 s on another.
Favouring the supplier for only 5 s brought a second wait afterwards, of up to 3.2 s at 15 tiers.

## Review

An independent review checked the tests. That of seed 1 only lost its mark. The new one then failed because the follower went back to an upstream that
still withheld, which was the half that was open. It does not measure the wait.

A second review made the last two changes. It ran the simulator's scenario on seeds 0 to 15: the longest waits were 0.6 to 2.7 s both before and after them, so there the slack is still small.
It checked the two changed tests. The return after 30 s was the bug, and P96 asks only that a failed feed is left, which the new test asserts within a second. For the other, see bug 104.
