# 100. An emptied archive was accepted

## How it showed

The explorer's model let a node move blocks to an archive that had lost the chain, if any of its files had ever been damaged. Without that excuse
seed 419 failed. A node came back from a backup that lacked its oldest blocks, fetched the first again, and moved it. Its archive was then emptied,
and it went on moving blocks there and deleting its own copies, where it should have refused the archive.

## Cause

A node knows an emptied archive by the two blocks that moved last. A block that had been owed was never recorded as one of them. If only such
blocks had moved, the record named none, and any archive with the right identity passed.

## Fix

An owed block or a leftover is recorded too, while fewer than two blocks are. The record's format is the same.

## Tests

`an_emptied_archive_is_refused_even_if_only_a_block_that_was_owed_has_moved_to_it`.

## Cost

At most two more saves of the record in the life of a folder, or after `kestrel archive adopt`.

## Failed tries

None.

## Review

An independent review read the fix for filled-in blocks, for an adopted archive, and for a crash between the record's two copies, and found nothing.
