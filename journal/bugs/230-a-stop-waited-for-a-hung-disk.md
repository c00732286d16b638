# 230. A stop waited for a hung disk

## How it showed

With a hung disk and an unfinished version, SIGTERM had not ended a node after 40 s. It used to take 0.03 s.
Found by an independent tester of the fix of bug 189, on real processes.

## Cause

The fix of [bug 189](189-a-restart-forgot-an-unfinished-version.md) wrote witnesses at a stop, and a stop waits for its writes.

## Fix

That part is undone, with `Protocol::prepare_to_stop`. A stop still waits for a write that is under way, as it always has.

## Tests

No new one: only the case on real processes was run again. Of the two tests of the write at a stop, the one that called `prepare_to_stop` went with it, and the node's own is now expected to fail. A stop now forgets what a kill does, which
`an_unfinished_version_survives_a_crash_just_after_its_latest_shred` shows.

## Cost

What is left of bug 189 applies to a clean stop too.

## Failed tries

None.

## Review

An independent tester ran the first case again at `27ecf93`, and it passed.
