# 269. A set that took no space ended a disk fault (part of bug 256, which is open)

## How it showed

An independent tester of the try at [bug 256](256-a-full-disk-was-said-to-have-recovered.md) found it on real processes, at `2a76513`.
A full disk still told `disk_recovered` now and then.

## Cause

A set that is stored already, or that has not been synced yet, counted as a write that had taken space.

## Fix

None. That try was undone, and this is one more way into bug 256.

## Tests

That of bug 256.

## Cost

None.

## Failed tries

None.
