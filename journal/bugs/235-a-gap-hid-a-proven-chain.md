# 235. A gap near its tip hid a chain that over a third had signed

## How it showed

The developers found it by running the protocol's tests on other random streams. With `NET_SEED=2`, `a_chain_that_over_a_third_of_the_stake_has_signed_is_never_given_up` failed.
Three of four validators lost their disks during the launch, and had fetched blocks 88 to 98 of the fourth's chain, but not all of its tip, 99. The fourth was then cut off, and 21 s later they said ready without the chain.

## Cause

A claim ([bug 29](29-nodes-on-empty-disks-gave-up-the-chain.md)) counts blocks backwards from its tip, and stops at the first that is not held. Repair goes on behind that, by headers. So the claim looked like one of which nothing had come.

## Fix

While a claim stands, a member that has never been ready and has no vouchers also counts the leaders of all the blocks that it holds and cannot connect. Slots that had ended when its client last named a root are left out,
and so are leaders that vouch, as for any claim ([bug 88](88-a-lost-fork-kept-restarted-nodes-unready.md)).

## Tests

`a_chain_that_over_a_third_of_the_stake_has_signed_is_not_given_up_for_a_gap_near_its_tip` fails without the fix. The first test is unchanged, and now passes on that stream, which CI runs.

## Cost

Several unconnected forks can add up to a third. A liar's claim then keeps such a node unready until its client names the root again. No format changed.

## Failed tries

None. Following the headers across the gap was weighed, but they may have left memory by then.

## Review

An independent tester attacked the fixes of bugs 234 and 235 on real processes, at `80af9fd9`. Bug 235 showed before its fix, and not after it.
No node was left unready in 18 rounds of mixed faults, and the older tests were as strict as before. The tester found bugs 255 to 257.
