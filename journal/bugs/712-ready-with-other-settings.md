# Bugs 712 and 427: ready with other settings

**Found** by a review of the journal, and shown on real processes by an independent test of the core. A full node with another validator file was ready for seconds, or for 15 s
in a large cluster (712). A transport stayed ready (427).

**Cause.** A node needs answers from over a third of the stake, and polled two peers a second. The comparison was in the ledger, which a transport lacks.

**Fix.** The comparison has moved to the link layer, and a transport makes it too. While most answers differ, each such answer has the node ask eight more members.
So it knows within a few round trips of the first answer.

**The limit.** Until a peer has answered, a node with other settings sees just what a sound node sees whose peers are down. That node is promised to be ready
with no peer's word. Any wait for peers would break that promise, and would still end before a slower peer's answer.

**Cost.** A node that differs polls every member with stake once in 7.5 s.

**Tests.** `a_node_with_other_settings_finds_out_within_a_few_round_trips`, `a_transport_whose_peers_have_other_settings_is_not_ready`.
`just bugs -k 712` asked that the node was never ready. It now checks the limit: with its peers up, the node stops being ready within 3 s, and stays so.
