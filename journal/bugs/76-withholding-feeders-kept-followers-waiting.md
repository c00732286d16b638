# 76. Feeders that withhold keep followers waiting

This bug is still open. Only its first half is eased.

## How it showed

With a tenth of the feeders withholding, one of 50 simulated followers waited 3.1 s for a block on seed 1. After the changes to
readiness, which draw other random numbers, three of the seeds 0 to 15 were just over 3 s.

## Cause

A withholder was left only once a whole block had been repaired. And it is forgiven after 30 s, when its lower depth wins again.

## Fix

A follower now leaves its feeder as soon as another upstream supplies the first shred of an overdue block. The longest waits on
those 16 seeds went from 1.6 to 3.1 s to 1.9 to 2.8 s. The forgiving is unchanged.

## Tests

`followers_have_every_block_within_three_seconds_of_feeders_that_withhold_on_another_seed` passes.
`a_follower_does_not_leave_a_feed_that_works_for_an_upstream_that_goes_on_withholding` is expected to fail.

## Cost

None was seen.

## Failed tries

None.

## Review

An independent review checked the tests. That of seed 1 only lost its mark. The new one fails because the follower goes back to an upstream that
still withholds, which is the half that is open. It does not measure the wait.
