# 835. A transport whose last lane had stopped forgot no epoch

## How it showed

An independent tester found it, on real processes. With an epoch at every height and no leader for the last lane, all 4,001 epochs were kept.

## Cause

A transport kept the epoch of the oldest live slot of its last lane. A slot that nothing passes is live for ever.

## Fix

With lanes, only passed slots count as live here. [A lane that may go on](861-a-lagging-lane-loses-its-epochs.md) has a bound of its own.

## Tests

`a_lane_that_has_no_leaders_keeps_no_epoch`.

## Cost

None.
