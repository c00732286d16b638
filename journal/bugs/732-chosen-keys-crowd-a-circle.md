# 732. An attacker that chooses its keys can crowd a node's circle (open)

The guide to partners listed it as a limit. A circle follows from the keys alone, and seven of the eight partners are chosen by distance, whatever their stake.

No fix was tried, for want of time. Both ends must agree on a circle, so beside earlier releases it can only be widened. Left to try: add members that the epoch's digest draws, and choose more partners by stake.

`cheap_keys_that_were_chosen_for_a_victims_circle_cannot_keep_a_block_from_it` is expected to fail.
