# Bug 2005: spoilt GSO batches went unnoticed

- **Found by** trying faults that other projects have met: some kernels take a GSO batch without an error, and spoil it. Such a leader got none of 234 deliveries through, while its log was silent and the doctor passed.
- **Cause:** GSO was given up only after `EIO`, and a path was proved with one lone datagram. Short messages leave singly too, so the node seemed sound to everyone.
- **Fix:** A path check begins with two full-size probes as one batch. If they do not both come back, a coin chooses between such a batch and two probes that differ in length, and so leave singly. The path spoils batches once whole pairs lead by 16, where a batch counts for three. While most paths of a round say so, the node sends without GSO, and the log, the status, a metric and the doctor say why.
- **Why it comes back:** The probes are still batched while GSO is off, and each round decides afresh. So loss or lying peers that win one round cost 10 s of extra CPU. Loss stops a pair as often as a batch, which leaves a sound path under one chance in 10,000.
- **Tests:** `a_node_whose_batches_are_lost_knows_it_until_they_pass_again`, `loss_and_peers_that_ignore_batches_make_no_node_seem_to_spoil_them`, and `field/spoilt_gso_batches_lose_every_block.py`, which now gives 288 of 288.
- **Cost:** The checks send twice the bytes, still under 5 kB a second. Blocks that such a node leads in its first 3 s are late.

| considered | why not |
| --- | --- |
| turn GSO off when a leader's blocks fail | Withholders and overload look the same, and nothing would show when to turn it on again. |
| compare a batch with one lone probe | A policer that passes one packet of a burst would look like the fault. |
| let one whole batch clear a path | A kernel that spoils nine batches in ten would nearly always pass. |
| let echoes be batched like any datagrams | A peer's kernel would be blamed on this one. |
| start without GSO until it is proved | Every sound node would pay at each start, when it has most to catch up. |

**A fault of the first fix.** It began each check with a batch, and took that for proof of a wide path too. The audit's tunnel without ICMP then passed for wide, in five runs of five.
Linux probably sends a batch without "don't fragment", so that the router cuts it up where it drops a lone datagram. A lone probe now comes first, as it used to.
That took a node to 6.9 kB a second of probes, against a bound of 5. So sound batches are tried only in every other round, and a new fault is found within about 25 s.
