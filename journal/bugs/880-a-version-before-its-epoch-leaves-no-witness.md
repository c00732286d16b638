# 880. A version that came before its epoch left no witness

## How it showed

Found while fixing bug 771, of which it is the remainder.

## Cause

On the clock, a node dropped the shreds of a slot that no known epoch governs.

## Fix

One shred of each such set waits in memory, and is evidence once the epoch comes. A restart before that still loses it, which is [bug 882](882-a-restart-forgets-a-version-before-its-epoch.md).

## Tests

`a_version_that_comes_before_its_epoch_is_compared_with_a_later_one`.

## Cost

Up to 8 MB of memory.
