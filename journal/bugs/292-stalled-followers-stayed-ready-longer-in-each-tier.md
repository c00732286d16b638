# 292. Stalled followers stayed ready longer in each tier

## How it showed

An independent tester found it on real processes, at `591456a`. There were four tiers of two followers, and each named both of the tier above. In each tier, one follower's disk hung or failed at the same moment,
or it got no datagram of over 600 bytes. They said ready until the block that they lacked had been final for 4, 7, 10 and 13 s, although each had a sound upstream that was ahead.

## Cause

The stalled upstream was still ready when the survey began, so it vouched. It was as near to the validators as the sound one, and so outweighed it for the whole survey. Each tier thus needed one more survey.

## Fix

A follower in that position already stops offering a depth 1 s into its survey. But those below it went by the depth that it had when it answered. They now go by its latest offer, so they
stop offering a depth too, and all tiers end their first survey as `Behind`.

## Tests

These fail without the fix. They also end the fault in a halted chain, beside a lying upstream, and the followers must then become ready and stay so.

- `a_few_tiers_of_followers_that_stall_together_stop_being_ready_within_five_seconds`, with four tiers for the disks, and two for lost datagrams
- `fourteen_tiers_of_followers_whose_disks_fail_together_stop_being_ready_within_five_seconds`

All three cases were run again on real processes, three times each. Every tier stopped being ready within 4.4 s.

## Cost

A voucher whose depth lapses as a survey ends does not outweigh a liar of its own depth in that survey.

## Failed tries

A rule that a follower is `Behind` if it cannot store and any upstream is ahead was not taken. It does nothing for lost datagrams. And after one failed write of a block that never comes again,
a lying upstream could keep a follower that has caught up unready for a whole halt.

Asking standbys for offers every 100 ms during such a survey mended no further case, and was taken out again. It brought [bug 309](309-a-ring-of-followers-feeds-itself.md) to light.

## What is left

Two cases still take over 5 s, and each has a test that is expected to fail. In both, blocks reach the deep tiers late, so no upstream may be ahead when a survey begins.

- Followers that get no shreds delay the sound ones that they feed. From the third tier on, in some runs, they were ready for 5.8 s from the start of the block's slot:
  `fourteen_tiers_of_followers_that_get_no_shreds_stop_being_ready_within_five_seconds`.
- The tiers are many and far apart: `fourteen_distant_tiers_of_followers_that_stall_together_stop_being_ready_within_five_seconds`.

## Review

An independent tester attacked the fixes of bugs 289 and 292 on real processes, at `ac9edcc`: about 20 steps of 6 to 10 s with up to 35% loss, and 12 rounds of disk faults. In those, no follower was ready more than 4.5 s behind.
With wrong clocks the tester found [bug 316](316-a-fast-upstream-kept-followers-unready.md), which the fix of 289 caused, and [bug 317](317-a-slightly-slow-clock-hides-a-stall.md), which is what is left of 289.
