# 861. A lane that lagged lost its epochs

## How it showed

An independent tester found it, on real processes. After a lag of 64 epochs, the lane's openings succeeded and did nothing, and its equivocations went unreported.

## Cause

Epochs were forgotten by the latest root of any lane.

## Fix

They are also kept from where each lane has got to, unless no later epoch has a leader for it. A dead lane looks like a slow one, so that has a bound: 4,096 epochs, or 131,072 members in all.
An opening beyond it fails, and names the slot to go on from.

Letting the client give a forgotten epoch again would need no bound. It was not built: clients give each epoch once, and the store forgets by a single slot that only rises.

## Tests

`a_lane_that_lags_keeps_its_epochs_until_it_has_caught_up` and `a_dead_lane_keeps_only_so_many_epochs_and_cannot_be_opened_before_them`.

## Cost

By arithmetic, up to about 25 MB of epochs while a lane stands still, and their tables of drawn leaders if those are used.
