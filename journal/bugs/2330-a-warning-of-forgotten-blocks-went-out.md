# 2330. The warning that peers have forgotten a block went out while that was still so

## How it showed

`a_node_that_needs_a_block_says_so_once_all_its_peers_have_forgotten_it` began to fail after changes that only moved the times of requests.

## Cause

A stall ends once none of its requests has been sent for 5 s. A node that lacked thirty such blocks left the watched one unasked for 5.2 s. Its stall began again, and the warning needed one of 10 s.
Why that request paused was not traced. My first guess was that it waited for the pace, but keeping a stall alive for that changed nothing.

## Fix

The warning now goes by the peers' answers: it lasts until a set of that slot comes, or until no peer has said for 10 s that it has forgotten it.
