# 106: a node that restarted without blocks answered a recorded request again (open)

## How it showed

On the clock, a node restarted with no block and its clock set back by 10 s. It then answered requests that its earlier process had answered.

## Cause

Such a node takes wall times as nonces (T4). With an empty disk and the same wall time, it cannot tell itself from its predecessor. So if it answers any peer's first
message at once, it can be made to answer one twice. The answer goes to the true asker, within that asker's budget.

## Fix

None yet. The only one is to take no wall times, which costs each pair of processes a round trip.

## Tests

`on_the_clock_a_restart_without_blocks_makes_nothing_new_either` is expected to fail.

## Cost

See below.

## Failed tries

With no wall times taken, that test holds, but three fault tests fail, whose limits were left as they are:

- `liars_with_under_a_third_of_the_stake_cannot_hold_back_a_node_or_a_whole_cluster` wants a restarted node ready in 500 ms, over round trips of 300 ms. That cannot be
  with a second round trip. It failed on all of four random streams.
- `eight_tiers_of_followers_that_prefer_three_withholders_have_each_block_within_three_seconds` took 3,035 ms. It fails on one of four streams, with or without the change.
- `hostile_followers_do_not_make_the_validators_wait_longer` gave 84 ms against 73, where a tenth more is allowed. The cause was not traced.

Before the fix of bug 65, one seed of `a_leader_whose_clock_is_slow_causes_no_repair` also needed repair.

Some fifteen more tests make their own nonces from wall times. They would have to learn the process clock, and so would the benchmark's and the fuzzers' peers.
