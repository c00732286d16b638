# 32. Nodes that were cut off together stayed ready

## How it showed

Four validators of ten said ready for about 9 s after a cut, and a ring of followers for over 7 s.

## Cause

A validator surveyed only after four of eight polls had gone unanswered, and its own side still answered many. Followers in a ring
counted their depths up to 16 from each other's, and each such offer passed for a way to the validators.

## Fix

A ready node surveys once when the slot after its tip has been over for 1 s, with no rest, so it knows 4.4 s after the start of the first
slot that it missed. One unanswered poll is cause for a survey too. A depth counts as a way to the validators only when it has not
grown for 1.5 s.

One case is still open. A follower that is cut off together with a validator begins to count only once that validator has noticed. On
processes such a group was ready for up to 6.5 s.
`a_follower_that_is_cut_off_with_its_validator_stops_being_ready_within_five_seconds` is expected to fail.

## Tests

`validators_that_are_cut_off_together_stop_being_ready_within_five_seconds` and
`followers_that_are_cut_off_together_stop_being_ready_within_five_seconds`.

## Cost

Each gap of over a second in the chain costs every node one survey, of at most about 128 requests. On a lossy network a node more often
surveys at its limit of about 16 requests a second.

## Failed tries

None.
