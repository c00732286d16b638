# 121. A follower was never asked back for its proofs

## How it showed

A follower had 100 proofs, and its upstream lacked three. The upstream told them after 1, 18 and 35 s, by the turns that [bug 107](107-a-proof-waited-at-a-node-without-stake.md) was to replace.
Found by an independent tester of the fixes of bugs 80, 86 and 107, on real processes.

## Cause

A follower answers its upstream's first request with a `Clock`, unless slots follow the clock and it started without a block. The upstream took no answer from a follower, so it never learned that clock.
The test of bug 107 had the one case that needs none.

And each `AskStatus` left out one slot whose leader is unknown. A node with exactly one such proof never listed it.

## Fix

An upstream takes a `Clock` from a guest that has a lease. A slot is left out of only half the requests, at random.

## Tests

In `unproved_versions.rs`: `a_follower_that_has_to_tell_its_clock_is_asked_back_for_its_proofs`, on both schedules, and `a_follower_is_asked_back_for_its_only_proof_whose_leader_it_cannot_tell`.

## Cost

A node asks half as often for other keys' proofs of a slot whose leader it cannot tell.

## Failed tries

None.

## Review

An independent tester reran the case on real processes at `c98a642`, and attacked the fix. What it found there is bugs 163, 164 and 172.
