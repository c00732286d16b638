# 32. Nodes that were cut off together stayed ready

## How it showed

Four validators of ten said ready for about 9 s after a cut, and a ring of followers for over 7 s.

## Cause

A validator surveyed only after four of eight polls had gone unanswered, and its own side still answered many. Followers in a ring
counted their depths up to 16 from each other's, and each such offer passed for a way to the validators.

## Fix

A ready node surveys every 1.4 s once the slot after its tip has been over for 1 s, so it knows 4.4 s after the start of the first
slot that it missed. One unanswered poll is cause for a survey too. A depth counts as a way to the validators only when it has not
grown for 1.5 s.

A follower that was cut off together with a validator began its own 3 s only once that validator had noticed, and on processes was ready for up
to 6.5 s. The validator now offers no depth once its survey has heard no majority for 1 s. A follower whose next block has been overdue for 3 s is
`Isolated` as soon as its upstreams answer without a settled depth.

## Tests

`validators_that_are_cut_off_together_stop_being_ready_within_five_seconds`,
`followers_that_are_cut_off_together_…`, `a_follower_that_is_cut_off_with_its_validator_…`,
`a_line_of_followers_that_is_cut_off_with_its_validator_…` and `a_validator_that_is_cut_off_in_a_gap_of_the_chain_…`.

## Cost

While the chain is halted, every node asks about 128 peers at most every 1.4 s. During a halt, a follower is isolated for a moment when its
only upstream changes feeders. On a lossy network a node more often
surveys at its limit of about 16 requests a second.

## Failed tries

With only the follower's rule, and readiness looked at twice a second, the second follower of a line was still ready after 4.8 s.

## Review

An independent review finished the follower's case, and found another. A node surveyed only once in each gap of the chain, and then rested for up to
7.7 s, so one of 130 validators that was cut off in a gap was still ready after 4.8 s. It now goes on surveying.
