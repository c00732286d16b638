# 106: a node that restarted without blocks answered a recorded request again (open for an empty disk)

## How it showed

On the clock, a node restarted with no block and its clock set back by 10 s. It then answered requests that its earlier process had answered.

## Cause

Such a node takes wall times as nonces (T4). With an empty disk and the same wall time, it cannot tell itself from its predecessor. So if it answers any peer's first
message at once, it can be made to answer one twice. The answer goes to the true asker, within that asker's budget.

## Fix

Only the process that has created its data folder takes wall times. The folder's identity is durable before the node answers anything, so it is the note that a process has run, and nothing more is written.
That settles every restart on a kept, old or damaged disk.

A process that has created its folder after genesis also tells the time to those whose nonces are from its first second. A predecessor may have answered such nonces, if their askers' clocks were ahead.

## What is left

An empty disk together with a clock that was set back. That process has exactly the inputs of a first one, so either both answer a first message at once, or neither does. If neither does, a fault test
cannot hold (below). Before genesis the first second is not excepted either, since every pair of nodes at a launch would pay for it.

## Tests

- `on_the_clock_a_restart_without_blocks_makes_nothing_new_either`, which has only lost its mark
- `a_quick_restart_on_an_empty_disk_makes_nothing_new_although_the_askers_clock_is_ahead`
- `only_the_first_process_on_a_disk_answers_a_probe_by_the_wall_clock`, on the real store

`a_restart_on_an_empty_disk_with_the_clock_set_back_makes_nothing_new` is expected to fail.

## Cost

One more round trip for each peer's first probe or request to a node that has restarted without blocks, or that has started on a new disk less than a second ago.

## Failed tries

With no wall times taken, that test holds, but three fault tests fail, whose limits were left as they are:

- `liars_with_under_a_third_of_the_stake_cannot_hold_back_a_node_or_a_whole_cluster` wants a restarted node ready in 500 ms, over round trips of 300 ms. That cannot be
  with a second round trip. It failed on all of four random streams.
- `eight_tiers_of_followers_that_prefer_three_withholders_have_each_block_within_three_seconds` took 3,035 ms. It fails on one of four streams, with or without the change.
- `hostile_followers_do_not_make_the_validators_wait_longer` gave 84 ms against 73, where a tenth more is allowed. The cause was not traced.

Before the fix of bug 65, one seed of `a_leader_whose_clock_is_slow_causes_no_repair` also needed repair.

Some fifteen more tests make their own nonces from wall times. They would have to learn the process clock, and so would the benchmark's and the fuzzers' peers.

The present fix at first broke `a_proof_that_only_a_follower_has_does_not_wait_for_all_its_other_proofs`, on every random stream. Its restarted follower now tells the time, and an upstream took no `Clock`
from a follower. That is bug 121.

## Review

An independent tester attacked the fix on real processes, and reviewed the changed tests. All are as strict as before.
