# 312. A second proof ended the wait for late epochs

## How it showed

An independent tester of the fix of [bug 305](305-proofs-made-epochs-pile-up.md) found it on real processes. While a node was given 101 late epochs, a leader signed a new slot twice and two new epochs came out of order. The false proof of bug 290 then stayed, 3 times of 3 (P5, P89).

## Cause

Only one epoch could wait, and the new one took its place.

## Fix

Each epoch has a wait of its own.

## Tests

`a_proof_in_a_new_epoch_does_not_end_the_wait_for_the_late_ones` fails without the fix.

## Cost

A client that gives all its epochs in batches, newest first, has a node keep a minute's worth if a leader goes on signing twice. A proof in an epoch's first slot starts no wait, since no other epoch can govern that.

## Failed tries

At first every proof started a wait, and the test of bug 305 was loosened from 94 epochs to 170 for it. An independent tester showed that this was not needed. That test has its limit back, and a second case.

An independent tester reran the case on real processes at `2ac8c42`, and attacked the fix. The proof was voided. With a proof every second, the epochs levelled off at about 610.
