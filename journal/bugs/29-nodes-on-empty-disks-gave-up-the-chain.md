# 29. Nodes on empty disks gave up the only copy of the chain

This bug long stayed open for nodes that lose every trace of having run, in a ledger's first two minutes: see "What remains".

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

That left the *launch*, the two minutes on either side of genesis, in which any node without a root counted as informed, and the word of every member was enough. Nodes on old disks
went by that, and so did nodes whose wrong clocks showed it. Those could still publish after the clocks were set ([bug 167](167-an-unset-clock-passed-for-the-launch.md)). The third fix has three parts:

- Only a node's very first start takes part in the launch. An old disk shows that it has run before, even without a block, and so does its mount file, which outlives a disk that is wiped or replaced.
- The rule that every member's answer is enough is gone. Nodes in their first start count as informed anyway, so it served only those that had run before.
- A step of the clock that takes a launch back takes the right to lead with it (`readiness/launch.rs`).

## What remains

A node that has lost its mount file too has nothing left that a new one lacks. Take two runs of four equal validators, in which three start so, with clocks that read 5 s after genesis, hear nothing
from the fourth, and get no call. In one the fourth has not been started yet. In the other all four ran before, and it holds blocks. The three have the same files, clocks and datagrams in both, so they
are ready in both or in neither. Waiting for every member does not help: let the three be the whole validator file, and the fourth have joined in an epoch. Nor does a setting or a token that is used up at the first start,
since a machine that is set up again from the same files has it again.

So no fix is possible while a cluster can be launched without a call. The one fix left is to demand `set-root --none` at every launch, and it has not been made. Every program that starts a new
cluster and waits for `ready`, as the README's does, would then hang. At stake are at most two minutes of a new ledger, unless the clocks of those machines are also wrong and read within two minutes of genesis.
`nodes_that_lose_their_disks_during_the_launch_wait_for_a_holder_that_never_answers` is expected to fail.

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

The third has `founders_that_have_become_a_minority_during_the_launch_are_not_ready_on_old_disks`, which was marked, `nodes_on_backups_from_before_the_first_root_wait_for_a_holder_that_never_answers`,
`a_node_that_has_lost_its_disk_and_kept_its_mount_file_does_not_launch_again`, `founders_on_old_disks_are_never_ready_with_clocks_that_show_the_launch` and
`a_founder_whose_clock_showed_the_launch_does_not_lead_once_that_is_set`. Each fails without it. The trial on real processes that still showed the bug, in which four of five
lose their disks in the first two minutes while the holder is cut off, now holds.

Older tests restarted most of a new cluster and demanded readiness with no call, which is this bug's wrong answer: their nodes could not tell their disks from backups. They keep their faults, limits and checks, and gain the
call that the guide asks of a client after a restart:

- In `readiness.rs`, `those_with_nearly_all_the_stake_…`, `with_the_largest_tenth_down_…` and `liars_…_cannot_hold_back_a_node_or_a_whole_cluster`. In `false_readiness.rs`, `a_leader_that_serves_half_a_chain_…`.
- In `followers.rs`, both `the_only_staked_validator_leads_…`, `validators_that_all_began_to_follow_…`, and `random_networks_of_followers_…` after a restart on a kept disk. In `block_limits.rs`, `a_leader_is_held_to_the_limit_…`.
- In `clocks.rs`, `a_node_that_knows_its_peers_process_clocks_…` and `a_slot_that_was_signed_and_given_up_…`. The two tests that sign under a fast clock make the call before the step, so that the leader still may.
- On real sockets, `the_root_survives_a_restart_…`, `the_configurations_start_is_ignored_…`, `with_no_token_only_the_unix_socket_…` and `a_running_node_is_given_its_start_…`.
- The clients of the simulator, the launcher and the explorer say that nothing is final to a node that restarts before the first root, if too few can vouch for it. When the audit settles, it now also names the root during the launch, to a node that has restarted.

`nodes_that_all_answer_each_other_during_the_launch_need_no_word_from_their_clients` demanded the opposite of the marked test. It is now `nodes_that_all_restart_soon_after_the_launch_are_ready_only_once_given_the_root`.
The fixture of `transport_keys.rs` restarted its nodes only to give them their keys, and now does so on new disks.

## Cost

After a restart of the whole cluster with a member down or lying, the clients of two thirds must name the root. A node that has it asks the uninformed in its sample again and again meanwhile. A launch over two minutes after genesis with a
member missing needs `kestrel set-root --none`. `Tip` has a third state, and the API a new field and a new reason.

When no node is ready, a liar can hold back a cluster without blocks for 30 s, where it was 3 s. One that serves old blocks of its
own gains a few seconds for each, beyond 60 s. Such a restart costs each node a request to every member, and 1 s if one outside its sample is down. If the only holder of a proven chain
never returns, the others are not ready until they are given the root. See also [bug 88](88-a-lost-fork-kept-restarted-nodes-unready.md).

Since the third fix, nodes that restart together need the call before genesis and in the first two minutes too. So do nodes whose first start failed after it had made the folder, as on a port that was taken, and
a new ledger whose nodes keep the mount files of an old one. Until a root has been named, a step of the clock can keep a node of a true launch from leading, until the step is undone or the node is ready again ([bug 207](207-setting-a-slow-clock-takes-a-launch-back.md)).
No format changed.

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

An independent review of the tests that the third fix changed found these weaker than before, and the others intact or stricter:

- `the_configurations_start_is_ignored_…` named its start as the last root. That takes back later ones, and so would have hidden a mistyped start that was kept. It now calls `set_root`.
- `random_networks_of_followers_…` and the clients of the simulator, the launcher and the explorer said that nothing is final even to a lone restarted node, for which its peers must vouch. The test now says it only when the faults have ended, to restarted validators
  that have not been ready and hold a third of the stake, if no more than a third is ready. The explorer says it only while no more than a third is ready. The simulator and the launcher follow a script, and say it only
  if half of the stake has a fault before the first root. The rest then hears no majority, and need not stay ready.

It also noted that the launcher made that call in the background, where the first root could overtake it and be taken back. That was never seen. The launcher now waits for the answer before it names a root.

Two more tests on real sockets restarted one of two validators and made no call: `a_deleted_epoch_is_noticed_at_start_and_taken_again`, which hung once under load, and `a_chain_of_followers_…_fails_over`.
With every restart delayed by 4 s, these two hung and the other 177 passed. The validator that stays up hears no majority, so neither is ready until the root is named (D4). Both tests now make that call, and pass with the delay.

With `NET_SEED=2`, `a_chain_that_over_a_third_of_the_stake_has_signed_is_never_given_up` failed. That was [bug 235](235-a-gap-hid-a-proven-chain.md).

An independent review found that those two added calls are allowed by D4, and change no assertion.

## Outcome

Closed by [ready and current](../ready-and-current.md) (`bdfdbdbe`), which gave "ready" a narrower meaning. `nodes_that_lose_their_disks_during_the_launch_wait_for_a_holder_that_never_answers` now passes.
