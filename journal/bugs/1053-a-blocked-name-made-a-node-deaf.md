# Bug 1053: a blocked name made a node deaf

- **Found by:** an independent test of the clients.
- **How it showed:** A peer's name resolved to 0.0.0.0, and the node's own to 127.0.1.1. The node listened on loopback, got no block, and gave no warning.
- **Cause:** The answer 0.0.0.0 was refused for its own entry, but still counted as another machine when the node looked for its route to its peers. That route starts at 127.0.0.1.
- **Fix:** Such an answer is a failed lookup from the start.
- **Test:** `a_name_that_stands_for_no_single_host_shows_no_route_to_the_peers`, which failed without the fix, and `keys/blocked_name_makes_a_node_deaf.py`.
- **Cost:** None.
