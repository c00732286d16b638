# 709. A crash loses the witnesses of its last second

## How it showed

An independent review of the promises listed it. It is open.

## Cause

A witness waits for the next block's sync, or for a sweep.

## Fix

None is possible. A node that is killed between a datagram's arrival and the end of a sync has the same disk as one that was sent nothing.
A sync for each set would only shorten that time, at 150 syncs a second ([the options](../witnesses.md)). No block is complete before its witnesses are durable.

## Tests

`an_unfinished_version_survives_a_crash_just_after_its_latest_shred` is expected to fail.
