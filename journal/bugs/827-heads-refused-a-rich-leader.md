# Heads refused a rich leader

An independent test of networks found this. With lanes, the blocks of a leader with 99.7% of the stake needed repair.

**Cause.** A head's budget was its share of all duty, although the leader takes none of its own block's.

**Fix.** The heads divide the leader's share.

**Test.** `heads_relay_all_of_a_leader_that_has_nearly_all_the_stake`.

**Cost.** If one member has nearly all the duty, its blocks and those of the others can together take twice the budget.
