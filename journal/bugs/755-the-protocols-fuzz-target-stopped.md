# 755. The `protocol` fuzz target stops within minutes (open)

## How it showed

It stopped at [bug 320](320-a-shred-was-sent-twice-under-map-2.md), and one more input failed with "voided a leader's block". [The trials](../trials.md#fuzzing) record both.

## Cause

For the second, the judge forbade voiding any block that its slot's leader had signed. I8 demands that for a block which a late epoch shows to be too long.

## Fix

Bug 320 is open, and still stops the target. The judge now allows a leader's block to be voided only if its sets add up to more than the cluster's limit.

## Tests

With the patch for bug 320, 81,012 random mutations of the kept inputs, without coverage feedback, gave seven failures, all with that message. All seven pass now, and one is kept as `long-block-voided-by-a-late-epoch`.
`just fuzz` itself was not run again. The three earlier changes to the judge stand.
