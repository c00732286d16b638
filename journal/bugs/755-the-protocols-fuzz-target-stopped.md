# 755. The `protocol` fuzz target stopped within minutes

## How it showed

It stopped at [bug 320](320-a-shred-was-sent-twice-under-map-2.md), and one more input failed with "voided a leader's block". [The trials](../trials.md#fuzzing) record both.

## Cause

For the second, the judge forbade voiding any block that its slot's leader had signed. I8 demands that for a block which a late epoch shows to be too long.

## Fix

Bug 320 is fixed. The judge now allows a leader's block to be voided only if its sets add up to more than the cluster's limit.

## Tests

With the fix of bug 320, 81,012 random mutations of the kept inputs, without coverage feedback, gave seven failures, all with that message. All seven pass now, and one is kept as `long-block-voided-by-a-late-epoch`.
The three earlier changes to the judge stand.

## A third stop

With coverage feedback, the target next stopped after 4,000 inputs with "I2: a forgery". A member with stake had signed two versions of a slot beyond the node's epochs, and the node sent a shred of one as evidence.
E2 allows such a proof, since no leader is known, but the judge went by who would have led. It now accepts evidence of such a slot, if the signature is true, the signer is not the node, and that signer did sign a conflicting header.
The input is kept as `evidence-of-a-slot-without-an-epoch`.

The target then ran for 11 minutes without a failure, which was 14,821 inputs on a busy machine. The judge's change costs a node nothing.

At `7af1a356` it ran for 10 minutes again, which was only 1,019 inputs on a saturated machine. [A later run](756-default-paths-get-little-hostile-testing.md) did not stop in 15.
