# 930. A second version that came while the archive was down was never reported

## How it showed

An independent tester found it, on real processes. An outage of 3 s was enough.

## Cause

A block that could not be read passed for one that does not conflict, so the shred was dropped. A node's own comparisons never read the archive, and then ended the slot's turns.

## Fix

The shred is kept unless the store has its header. A comparison that could not read a block leaves the slot its turns, and each turn then compares it with the archive, one slot at a time.

## Tests

`wire/second_version_while_archive_is_down.py`.

## Cost

A member that replays old blocks while the archive is down or busy has witnesses of them written, within their signers' rations.
