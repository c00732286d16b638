# Bug 2032: a node behind its host's stale flows was told to forward its port

- **Found by** restarting a validator in a container with another private address. It got none of about 380 blocks in 150 s, and its warning said to forward an address that was forwarded.
- **Cause:** The host keeps each flow's translation for as long as packets come, and peers never pause. The node sees only that it hears nobody and lacks the listed address, and took that for a missing rule.
- **Fix:** It cannot tell the two apart, so the advice gives both, each with its condition. The guide asks for the host's network or a fixed address.
- **Why all UDP flows:** A flow that the container began is keyed by the peer's port, so a filter on the node's own port can miss it.
- **Tests:** `a_node_behind_a_forwarded_port_is_told_of_its_hosts_stale_flows`, and `field/stale_flows_get_wrong_advice.py`, which runs the command that the log gives.
- **What remains:** The node is cut off until the operator acts, since only the host can delete its flows.
