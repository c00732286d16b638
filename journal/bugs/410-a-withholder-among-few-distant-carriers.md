# 410. A withholder among few distant carriers makes blocks late

## How it showed

With stripes forced on, one random scenario of 40 failed. It has 15 members, a `fanout` of 6, 150 ms on every hop and one withholder. Five of 24 blocks took up to 1,064 ms at some nodes.
With relay maps the same seed passes.

Once the search drew lanes, its seed 63 failed in the same way: 18 members, a `fanout` of 2 and a tenth withholding.

## Cause

With no loss the first wave had 1.07 to 1.16 shreds for each data shred, and left the rest to recovery. But recovery is counted in hops. A push ends after six: three of the
first wave, the partner's wait of a round trip, and its own. A top-up ends after seven. At 165 ms a hop, with jitter, neither fits a second. The first guess, that a second round of pushes was needed, was wrong: the first is late.

## Fix

A leader whose eight nearest members are too far for those hops sends every shred (`has_time_for_recovery`). That is two shreds for each data shred, in such clusters and for very remote leaders.

## Failed tries

Cutting the partner's wait to what the promise leaves took the p99 from 1,047 to 957 ms, but the slowest pair took 1,133, and wire bytes rose from 2.08 to 2.63.
Where the withholder was a head, everyone was short, no partner could help, and the top-up ended at 1,150 ms.

## Tests

`late_blocks::one_withholder_among_few_distant_carriers_makes_no_block_late` and `a_withholder_among_few_distant_carriers_makes_no_lane_late`, on 41 seeds each. Seed 63 is back among the 300 random scenarios.
