# 709. A crash loses the witnesses of its last second

## How it showed

An independent review of the promises listed it. It is now a limit.

## Cause

A witness waits for the next block's sync, or for a sweep.

## Fix

None is possible. A node that is killed between a datagram's arrival and the end of a sync has the same disk as one that was sent nothing.
A sync for each set would only shorten that time, at 150 syncs a second ([the options](../witnesses.md)). This page once said that no block is complete before its witnesses are durable. That was false ([bug 2004](2004-a-confirmed-version-was-forgotten.md)), and is now true of the last one, by [the rule for evidence](../the-last-witness.md).

## Tests

`a_crash_loses_the_witnesses_of_its_last_moment_and_none_that_is_a_second_old` has the bound. The marked test was its first half, and has gone.
