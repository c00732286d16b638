# Bug 2381: behind a firewall of listed ports, a node with several shards lost its blocks

- **Found by** giving one validator four shards, and a firewall that admits only its peers' listed port.
- **Cause:** Peers send such a node each class from a port of its own (W2), and did so with answers to requests too. So three quarters of its blocks never came, while it stayed ready and gave no warning.
  A node takes several shards by itself under load, so a cluster could pass its upgrade and fail at its first peak.
- **First fix:** Answers left from the listed port. The blocks then came, but by repair. And if a leader's own firewall let only the listed port out, 70% of its blocks needed repair at each peer that had several shards.
- **Fix:** Everything leaves from the listed port. The ports were there to keep GRO from joining classes, and [without them](../shard-threads.md#no-source-ports) under 0.2% of the datagrams need one more copy.
  The audit's cuts, which match source ports, hold again too.
- **Tests:** `field/firewall_of_listed_ports_loses_blocks.py` and `field/firewall_of_listed_ports_needs_repair.py`, where 27 of 27 blocks now come without repair. The outbound case has none, since no other port is opened.
