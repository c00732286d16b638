# 93. A stale majority denies a true root

## How it showed

An epoch removed five of seven validators, and only one node was given it. A node that could not reach that one was told a true root and then an earlier one, and refused the true one.

## Cause

The inquiry of bug 26 counts the stake of the root's epoch. An epoch without `last_slot` seems to be that epoch when it is not, and its members honestly lack the block.

## Fix

Open. Members that know that they have left stay silent, and with `last_slot` the node waits for a new block. In the remaining case it sees just what it would see if the chain had
halted and the root were mistyped, and then it must give the root up.

## Tests

`a_true_root_is_not_given_up_on_the_word_of_validators_that_do_not_know_that_they_have_left`, which is expected to fail.

## Cost

None.

## Failed tries

None was built. Waiting for a new block under every open epoch would close it, and would leave a restart as the only cure for a mistyped root during a halt.
