# Few members with stake were told too much

An independent test of the fixes found this. With one or two of seven members staked, blocks of 60% of the capacity failed or were late.

**Cause.** The figure assumed a link for each copy, but only members with stake relay.

**Fix.** It is scaled by the links of those that relay, over the copies that they send.

**Tests.** `the_capacity_counts_the_copies_that_few_members_with_stake_must_send` failed before. The finder's script is `network/few_stakers_are_told_too_much.py`.

**Cost.** None. Blocks that ignore the figure still take turns only beyond the capacity of even duty.
