# 29. Nodes on empty disks gave up the only copy of the chain

This bug is open in a ledger's first two minutes: see "What remains".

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

That left a holder that never answers, or never sends a chain which only a minority has signed. No timer can mend it: such a holder looks just like
a liar, and a node on an old disk looks to itself just like one that has missed nothing. But consensus knows. So a node is now *informed* only once its client
has named the root, or has said that there is none, or it has been ready, and `Tip` says so. Without vouchers, a node becomes ready only if two thirds are informed, or if
every member has answered and it lacks nothing that any has named. Until then it waits without limit, and says `Unconfirmed`. An uninformed node also needs vouchers with a third of
all stake, and not only of that which answers.

## What remains

For two minutes after genesis, a node without a root counts as informed. Take two runs of four equal validators, in which three start on empty disks 5 s after genesis, hear nothing
from the fourth, and get no call. In one the fourth has not been started yet. In the other all four ran until then, and it holds blocks. The three get the same bytes in both, so they
are ready in both or in neither, and a cluster must be able to start with a member missing. Only a call at every such launch could tell the runs apart. That was not demanded,
since every client of the present API would then hang at its launch. At most two minutes of a new ledger are at stake.
`nodes_that_lose_their_disks_during_the_launch_wait_for_a_holder_that_never_answers` is expected to fail.

[Bug 130](130-founders-were-ready-without-the-chain.md) has since confined "every member has answered" to those two minutes, and left a second marked test for them.

A client is believed. If two thirds name an old root because consensus has lost its own records too, only the timed wait for claims is left.

## Tests

`nodes_on_empty_disks_are_not_ready_after_a_minute_of_steadily_fetching_a_minoritys_chain`,
`…_because_the_one_peer_with_the_chain_is_busy_for_three_seconds`, `…_falls_silent`,
`a_chain_that_over_a_third_of_the_stake_has_signed_is_never_given_up` and
`the_only_staked_validator_is_not_ready_on_an_empty_disk_while_its_members_have_the_chain`. The limits have
`a_leader_that_serves_half_a_chain_of_its_own_does_not_hold_a_restarted_cluster_back_for_ever` and
`a_cluster_that_starts_late_becomes_ready_although_a_minority_makes_up_a_tip`.

The second fix has `a_chain_that_only_a_minority_has_signed_is_not_given_up_while_its_holder_is_silent`, whose wait outlasts the launch, `…_wait_for_a_holder_that_never_answers` on empty disks and on backups,
`…_wait_for_a_holder_that_names_its_tip_and_sends_nothing`, `a_node_that_has_been_ready_does_not_go_by_peers_that_have_lost_their_disks` and `a_liar_does_not_vouch_for_nodes_that_have_lost_their_disks`.
Three more show that nodes do become ready: when given the root, when told that there is none, and when all answer.

## Cost

After a restart of the whole cluster with a member down or lying, the clients of two thirds must name the root. A node that has it asks the uninformed in its sample again and again meanwhile. A launch over two minutes after genesis with a
member missing needs `kestrel set-root --none`. `Tip` has a third state, and the API a new field and a new reason.

When no node is ready, a liar can hold back a cluster without blocks for 30 s, where it was 3 s. One that serves old blocks of its
own gains a few seconds for each, beyond 60 s. Such a restart costs each node a request to every member, and 1 s if one outside its sample is down. If the only holder of a proven chain
never returns, the others are not ready until they are given the root. See also [bug 88](88-a-lost-fork-kept-restarted-nodes-unready.md).

## Failed tries

At first a node without a chain waited 60 s for a tip of which nothing came. `sim --explore` seed 93016360, where withholders name their
own blocks, then ended before a node was ready.

At first a peer that was uninformed was asked again only in the next survey, and one that lacked a root was uninformed although it had been ready. In seed 94008597 a restarted leader then missed its slot.

## Review

An independent review found that above 32 validators a small holder of the only copy was often not in the sample, so nodes on empty disks were ready
without the chain. They now ask everyone first: `nodes_on_empty_disks_wait_for_one_small_validator_that_has_the_chain_in_a_large_cluster`.
It found bug 88, and gave the limit that remains a marked test and an entry in the known issues.

A review of the second fix found that a wiped node which lacked only its root told its peers that it was informed. With one liar, a node that had been cut off then said ready without a final block.
Only having been ready counts now: `a_node_that_lacks_the_root_after_losing_its_disk_is_no_evidence_for_one_that_was_cut_off`. The review read the launcher, which names the root at each connection, the devnet and the Simplex example, and
found that none depends on the new wait. It checked the `unproved_versions` fixture, which launches after the two minutes with a member missing, and the fuzzer's `Tip`, which still says ready for the same inputs.
