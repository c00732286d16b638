# 319. A follower refused its sibling the only feed

## How it showed

An independent tester found it on real processes, at `f0d1b61`. The fix of [bug 316](316-a-fast-upstream-kept-followers-unready.md) caused it.
That fix stays, since the old bug was worse: it took one fault, and this takes two. Both cost only availability.

A follower named a validator and two siblings, which each named another validator. One sibling named that follower too, and fed a line of tiers.
The clock of the first follower's validator was 5 s fast. Then the link between that sibling and its own validator was cut.

The first follower stayed ready through the other sibling, but refused this one a feed. It and every tier below it had no feed for as long as both faults lasted, and went on by repair.
After the cut, the tiers from the second below it on were `Isolated` in 5 of 5 runs, with tips at most 1.6 s behind. That lasted 1 s in the second tier and 7 s in the sixth. Then they stayed ready.
If the cut came first, the feeds were lost too, but all stayed ready, in 2 of 2 runs. With blocks of 2.5 MB and 10% loss, the third tier was 2.3 s behind while ready, against under 2 s before.

The build before the fix was always ready and fed, in 7 of 7 runs. So was this one with right clocks.

## Cause

A follower that counts its depth from the upstreams that vouch for it feeds none of them (`handle_follow`). But it counts only from the least settled depth. Here the other sibling has that, and no feed to this one could unsettle it.

The spell of `Isolated` was not traced. Probably each tier without a feed waits for `LONGEST_FAILOVER` and `DEPTH_SETTLES_AFTER` in turn, before it offers a depth by repair.

## Tests

`a_follower_that_loses_its_validator_is_fed_by_a_sibling_whose_validator_has_a_fast_clock` is expected to fail. It shows the lost feeds, and does not check the spell of `Isolated`.
`a_follower_that_loses_its_validator_is_fed_by_its_sibling` is its control, with right clocks.

## What is left to try

No fix was tried, as the bug was found after the last change of the code.

Refuse a voucher only if no other voucher, which this node does not feed, has a settled depth. That must not let two vouchers each be fed on the strength of the other, which would bring bug 316 back.
The tests of bugs 289, 292 and 316 must still pass, and their cases be run again on real processes.

## Outcome

Closed by [ready and current](../ready-and-current.md) (`bdfdbdbe`), which gave "ready" a narrower meaning. `a_follower_that_loses_its_validator_is_fed_by_a_sibling_whose_validator_has_a_fast_clock` now passes.
