# 812. Followers without a feed heard of one lane only

## How it showed

The tester of clients gave a validator of four lanes four followers and one feed. Some of the others never got the first block after a quiet spell.

## Cause

An answer to a poll has one lane's tip, by a turn that all askers shared. Four askers with one period each met the same lanes for ever.

## Fix

Each asker has a turn of its own. A random lane would need no state, but gives no bound.

## Tests

`as_many_unfed_followers_as_there_are_lanes_all_learn_of_a_block_after_a_quiet_spell` fails without the fix. The script is `clients/unfed_follower_with_lanes.py`.

## Cost

One entry for each peer. Such a follower still needs up to one poll for each lane to hear of a block.
