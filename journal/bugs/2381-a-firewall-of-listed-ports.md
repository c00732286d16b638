# Bug 2381: behind a firewall of listed ports, a node with several shards lost its blocks

- **Found by** giving one validator four shards, and a firewall that admits only its peers' listed port.
- **Cause:** Peers send such a node each class from a port of its own (W2), and did so with answers to requests too. So three quarters of its blocks never came, while it stayed ready and gave no warning.
  A node takes several shards by itself under load, so a cluster could pass its upgrade and fail at its first peak.
- **Fix:** Answers leave from the listed port. The node lacked 20 of 26 blocks, and now lacks none.
- **Open:** Those blocks come by repair, and nothing names the cause. If a leader's own firewall lets only the listed port out, 70% of its blocks need repair at each peer that has several shards.
  A filter on the leader's own machine did no harm, but drew a misleading warning about GSO. A sender could fall back to its listed port when a peer's receipts show that the other ports' datagrams are lost.
- **Tests:** `field/firewall_of_listed_ports_loses_blocks.py` for the fixed part, and `field/firewall_of_listed_ports_needs_repair.py` for the open one. The outbound case has none.
