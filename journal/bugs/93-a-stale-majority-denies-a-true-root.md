# 93. A stale majority denies a true root

## How it showed

An epoch removed five of seven validators, and only one node was given it. A node that could not reach that one was told a true root and then an earlier one, and refused the true one.

## Cause

The inquiry of bug 26 counts the stake of the root's epoch. An epoch without `last_slot` seems to be that epoch when it is not, and its members honestly lack the block.

## Fix

What peers lack proves nothing, so the inquiry is gone, and with it the rule that validators who have left stay silent. A root is given up only on proof, or on the client's word:

- It does not descend from the root, or the root has passed its slot.
- An earlier block is rooted that this node signed after the root was named. A later final block would carry that block's hash, and so could not have existed then.
- The client names an earlier block as the last that is final (`SetRootRequest.last`).

## Tests

`a_true_root_is_not_given_up_on_the_word_of_validators_that_do_not_know_that_they_have_left`, `…_because_it_descends_from_a_block_that_the_node_had_signed_before`,
`a_last_root_that_the_node_has_passed_takes_nothing_back`, and `an_operator_takes_a_mistyped_root_back` on a process. The explorer's model no longer excuses the refusal of a final root after an earlier one was named.

The tests `a_mistyped_root_is_given_up_…` and the follower's now cure the root in one of the three ways. Three of them had cured it with the very calls that this bug's test makes.

## Cost

A mistyped root needs a call of its own, which is [bug 105](105-a-mistyped-root-stays.md). No more requests are sent for an inquiry.

## Failed tries

None was built. Demanding that every member deny the root, and that a new block has been broadcast, still refuses a true root if the whole set has been replaced and one of its members leads on.
At a follower, one hostile upstream would do.

## Review

An independent review read the three ways for one that refuses a true root, also across a step of the clock, and found none. The explorer's model only lost an excuse. The five changed tests of mistyped roots
no longer show promise P46 as it was worded, which the marked test of bug 105 does. The trial of bug 43 still holds.

`an_operator_takes_a_mistyped_root_back` had failed once, beside a second copy of the tests, and its output was lost. It passed 640 more runs, some on one core and some with random pauses. It failed in 6 of 6
when two copies began at the same ports, which were checked but not reserved. They now are, and the test checks its commands' exit codes.
