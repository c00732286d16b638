# 105. A mistyped root stays until it is taken back (open)

## How it showed

A client named a root that nobody has, and then rooted an earlier block. Promise P46 has the wrong root refused 3 s later. The node stays not ready.

## Cause

The fix of [bug 93](93-a-stale-majority-denies-a-true-root.md), which stays, since that bug was a wrong answer.

## Fix

None is possible without breaking P44 and P48. In run A the root is mistyped, and no peer has it. In run B it is final, and its holders are validators of an epoch that neither the node
nor its peers have been given, and the client names the earlier block because it replays old events, which P45 allows. The node gets the same calls in both runs, and the same answers from every peer that
it knows, for as long as one likes. P46 demands a refusal in A, and P44 forbids it in B. Waiting is the lesser harm.

The runs differ as soon as the root passes the slot, or a block is rooted that the node has signed since, or the client says which block is the last. The node then refuses the root at once.

## Tests

`a_mistyped_root_is_given_up_once_an_earlier_one_has_been_rooted` is unchanged, and is expected to fail. `…_as_the_last` shows the cure.

## Cost

None.

## Failed tries

A timer was bug 26. Asking two thirds of the stake was bugs 93 and 101.

## Review

An independent review checked the argument. It holds whenever the root's epoch has no `last_slot`, even if the chain goes on past the root's slot: that chain may be a losing fork, or one that replaced validators lead on.
Under an epoch with `last_slot`, the runs could be told apart if every member denied the root and had been running since before its slot. No message says that, and none was added.
