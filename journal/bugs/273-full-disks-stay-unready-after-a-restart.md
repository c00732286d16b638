# 273. Nodes with full disks stay unready after a restart

## How it showed

An independent tester of the fix of [bug 268](268-a-failing-disk-ended-the-wait-for-a-chain.md) found it on real processes, at `0a78825`. That fix made it.
Forks had filled three of four disks, and the fourth node alone held the last. After all had restarted the three stayed `Behind`, where they had been ready in 6 s. A new root freed them in 2 s.

## Cause

A node that cannot store a peer's chain cannot tell a fork from final blocks that its disk has lost. Its client names the same root in both cases.

## Fix

None. The fix of bug 268 stays, since that was a wrong answer, and this is a wait that an operator can end by making room.

## Tests

`nodes_whose_disks_are_full_become_ready_after_a_restart_although_a_peer_has_one_more_fork` is expected to fail. It differs from the test of bug 268 only in what consensus knows.

## Cost

None.

## Failed tries

None. Judging the chain by its headers, without storing it, would tell a long chain from a short fork. It would not tell one final block from one that is not.

## Outcome

Closed by [ready and current](../ready-and-current.md) (`bdfdbdbe`), which gave "ready" a narrower meaning. `nodes_whose_disks_are_full_become_ready_after_a_restart_although_a_peer_has_one_more_fork` now passes.
