# 233. An opening of a recent slot failed where the .proto did not allow it

## How it showed

The independent check of the promises saw it twice on real processes, at `f97f98a`, and the explorer in two seeds.
Just after a start on a torn backup, a right `OpenSlot` of a slot that was already final got `DATA_LOSS`. Later openings were taken.

## Cause

The fix of bug 217 checks a final slot against the store if the node does not remember it. A start remembers the chain only back to a damaged page, so that can be a recent slot.

## Fix

The node is unchanged: it cannot check the leader then, and taking any was the wrong answer of bug 217. The .proto had named only slots before the latest 4,096 roots, and now names every slot that the root has passed.
So this is a cost of that fix, and it narrows P83.

## Tests

None. The explorer allows the error only where the index is damaged.

## Cost

A client must call again after a restore, as for `AddEpoch`.

## Failed tries

None.

## Review

An independent review found that the explorer allows no more than the .proto now does.
