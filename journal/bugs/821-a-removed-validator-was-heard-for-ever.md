# 821. With fast slots, a removed validator was heard for ever

## How it showed

An independent tester found it, on real processes. With 16 lanes at 40 slots a second, a transport delivered its votes after 130 s.

## Cause

Its 60 s counted from the oldest remembered opening of lane 0, which was always younger than that. They never began if lane 0 had stopped.

## Fix

The times of forgotten openings are kept to within a second, for just over 60 s. The 60 s count from when any lane reached the new epoch, or from when a lagging lane last opened a slot before it.

## Tests

`a_leaver_is_heard_for_a_minute_however_fast_the_slots_are_and_whichever_lane_moves` and `a_leaver_is_heard_while_a_lane_that_lags_is_in_its_epoch`.

## Cost

The grace may end up to 1 s early.
