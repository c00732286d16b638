# 73: An acknowledgement could take back a set

## How it showed

With slots of 100 ms, attackers with a tenth of the keys acknowledged every set, and then took that back one after another. They held the leader's spare rate, and its next
blocks took up to 1,044 ms, against 750 if they only withheld.

## Cause

A leader kept whichever acknowledgement covered more sets, and counted sets that the block does not have.

## Fix

A leader ignores an acknowledgement that leaves out any set of the one that it has.

## Tests

`hostile_budgets::attackers_that_ask_for_a_block_in_turn_do_not_make_the_leaders_next_blocks_late`

## Cost

A node that restarts in the middle of a block is not heard until it has all that it acknowledged before. That was nearly so already.

## Failed tries

An earlier try, which sent a slot behind the newer ones once it had had its share, did not help (1,047 ms).

## Review

An independent review found that the comparison went bit by bit, so one acknowledgement of 10,000 sets cost a leader 29 µs, however often it was replayed. It now goes by bytes, and
took 2 µs, as long as counting the sets did. No test measures that time. `later_waves::an_acknowledgement_covers_another_exactly_if_it_leaves_out_none_of_its_sets` checks the results.
