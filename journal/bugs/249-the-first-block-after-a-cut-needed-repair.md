# 249. The first block after a cut needed repair

## How it showed

Found by the developers' search at `8100249`: seed 820003531 of `kestrel sim --explore`. Two members are 150 ms apart, slots follow consensus, and the leader has never heard the other.
It sends a block 5 ms after their cut has ended. The other got it only by repair, after 3.18 s (P6).

It is not luck. On the seeds 1 to 150 that scenario failed 39 times, with or without loss, and never at `cfd07c8`. A cut of 2 s is enough.

## Cause

The fix of [bug 63](63-a-replay-was-answered-again.md). During the cut the leader uses up the allowance of the member's address, and then withholds all shreds until a challenge is repeated (T4).
That took one round trip. Now a probe first draws a `Clock` if the leader does not know the member's process clock, so it takes two.
The rounds of the last resort were all withheld, yet counted as sent. The later waves ended after about 620 ms, and the answer came after 670 ms.

## Fix

A member that has used up its allowance and then tells its clock is *returning*. While it lacks the block, the later waves stay open, for no longer than their usual 850 ms.
When it has answered, its rounds start afresh, once for each block. T4 is unchanged: nothing more goes to an address before it has answered.

## Tests

- `a_member_that_must_tell_its_clock_after_a_cut_is_on_time` runs the scenario, and fails without the fix. None of the 150 seeds fails now.
- `a_member_that_must_tell_its_clock_after_a_cut_is_on_time_however_far_away_it_is` shows what is left, and is expected to fail.

## Cost

A member that tells its clock and never answers keeps a leader's later waves open for the whole 850 ms, and not about 600. The leader holds the block for that long, and an ancestor wave waits for it.
A hostile member that falls silent and returns can draw its rounds of a block twice. No format changes.

## What is left

Two round trips must fit into the later waves. With members 200 ms apart, 11 of 60 seeds still fail; 19 did before the fix, and none at `cfd07c8`. Lost probes can do the same at a shorter distance.
The fix goes only by the leader's own path, so a relay that has used up its allowance still needs its two round trips. With 6 or 12 members none of 60 seeds failed, even before the fix.

## Failed tries

None was built. A `Clock` cannot confirm the address, since it repeats no challenge and its nonce can be guessed. Putting the challenge into it changes the wire format.
Answering a probe that is not fresh would bring bug 63 back.

## Review

An independent tester ran the case on real processes at `f828896`, before the fix and after it, and found the tests as strict as before.
The same review found bug 266 and [bug 267](267-awaited-blocks-that-connect-take-a-disk-over-its-limit.md). Neither follows from this fix.

## Outcome

Closed since [partners replaced the later waves](../recovery.md), after which it no longer showed. `a_member_that_must_tell_its_clock_after_a_cut_is_on_time_however_far_away_it_is` now passes, and lost its mark in `b5c9cd81`.
