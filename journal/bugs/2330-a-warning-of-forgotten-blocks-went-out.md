# 2330. The warning that peers have forgotten a block went out while that was still so

## How it showed

`a_node_that_needs_a_block_says_so_once_all_its_peers_have_forgotten_it` began to fail after changes that only moved the times of requests.

## Cause

A stall ended once none of its requests had been *sent* for 5 s, which was thought longer than any backoff. But a node that lacks thirty such blocks shares one pace among them, and the watched one went unsent for longer.
The stall began again, and the warning needs one of 10 s.

## Fix

A stall lasts for as long as a round still wants one of its requests.
