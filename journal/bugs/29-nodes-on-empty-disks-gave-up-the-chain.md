# 29. Nodes on empty disks gave up the only copy of the chain

This bug is open in part: see the end of the fix.

## How it showed

Three of four validators lost their disks, and said ready while they were still fetching from the fourth. The only staked
validator was ready at once on an empty disk, although its members held the chain.

## Cause

A minority's tip was given up after 60 s, or after 3 s without a completed block, and was forgotten if its peer missed one survey.
Members without stake were never asked.

## Fix

`readiness/claims.rs` keeps each such tip until it is connected or withdrawn. Once the blocks that have come of it were led by over a
third of the stake, an honest leader has built on it, and it is awaited for ever. Otherwise the wait is 60 s, and each block earns
more. Only a tip of which nothing comes is given up sooner: after 3 s, or 30 s at a node without a chain. Before a node becomes ready without
vouchers, it asks every member.

Some limit must remain. A holder that never sends a chain which only a minority has signed looks just like a liar, and a liar with
under a third must not stop the cluster. For the same reason a holder that never answers at all is not waited for.
`a_chain_that_only_a_minority_has_signed_is_not_given_up_while_its_holder_is_silent` is expected to fail.

## Tests

`nodes_on_empty_disks_are_not_ready_after_a_minute_of_steadily_fetching_a_minoritys_chain`,
`…_because_the_one_peer_with_the_chain_is_busy_for_three_seconds`, `…_falls_silent`,
`a_chain_that_over_a_third_of_the_stake_has_signed_is_never_given_up` and
`the_only_staked_validator_is_not_ready_on_an_empty_disk_while_its_members_have_the_chain`. The limits have
`a_leader_that_serves_half_a_chain_of_its_own_does_not_hold_a_restarted_cluster_back_for_ever` and
`a_cluster_that_starts_late_becomes_ready_although_a_minority_makes_up_a_tip`.

## Cost

When no node is ready, a liar can hold back a cluster without blocks for 30 s, where it was 3 s. One that serves old blocks of its
own gains a few seconds for each, beyond 60 s. Such a restart costs each node a request to every member, and 1 s if one outside its sample is down. If the only holder of a proven chain
never returns, the others are not ready until they are restarted. See also [bug 88](88-a-lost-fork-kept-restarted-nodes-unready.md).

## Failed tries

At first a node without a chain waited 60 s for a tip of which nothing came. `sim --explore` seed 93016360, where withholders name their
own blocks, then ended before a node was ready.

## Review

An independent review found that above 32 validators a small holder of the only copy was often not in the sample, so nodes on empty disks were ready
without the chain. They now ask everyone first: `nodes_on_empty_disks_wait_for_one_small_validator_that_has_the_chain_in_a_large_cluster`.
It found bug 88, and gave the limit that remains a marked test and an entry in the known issues.
