# 231. Other nodes' mistaken roots keep a node unready

## How it showed

The explorer showed it in about one seed of a thousand, and an independent review of the change that excused it there showed it on real processes, at `f97f98a`.
Five validators restarted in a halt. Three were given the right root, and two one that does not exist. The three stayed `Unconfirmed`, and did not lead. At `cfd07c8` they were ready.

## Cause

Since the fixes of bugs 29 and 130, nodes that restart together are ready only once two thirds are informed. One that lacks its named root is not.

## Fix

None. To the three, a peer that lacks its root is one that may have lost a later final block with its disk, and the peer cannot tell either ([bug 105](105-a-mistyped-root-stays.md)). Going by it was a wrong answer, which is worse.
It ends when the other clients name the right root as the last.

## Tests

`nodes_that_are_given_the_right_root_are_ready_although_others_are_given_a_wrong_one` is expected to fail.

## Cost

None.

## Failed tries

The second fix of bug 29 at first counted such a peer. `a_node_that_lacks_the_root_after_losing_its_disk_is_no_evidence_for_one_that_was_cut_off` shows the wrong answer that followed.

The searches at `dce9fa4` met it four times: seeds 890003538, 890016155 and 890019625 of the explorer, in which restarted nodes were given roots that nobody has, and seed 900005701 of `sim --explore`, in which six of fourteen nodes restarted before any root, the others were cut off by loss, and nobody said that no block was final. The last is read from its record, which does not give the reason for not being ready. No checker was given an excuse for them.

## Outcome

Closed by [ready and current](../ready-and-current.md) (`bdfdbdbe`), which gave "ready" a narrower meaning. `nodes_that_are_given_the_right_root_are_ready_although_others_are_given_a_wrong_one` now passes.
