# 3505. No path joined two nodes without stake

- **Found by** an independent test of evidence, on real processes.
- **Seen:** Among restarted transports, one full node without stake had a proof, and another never got it.
- **Cause:** Polls and unasked proofs went only to members with stake, and those refused a proof whose leader they no longer knew.
- **Fix:** A node without stake draws the peer for its unasked proof as for a showing: half of the time evenly among all members.
- **Tests:** `a_proof_passes_between_two_nodes_without_stake_while_the_others_keep_none`, and the script.
- **Cost:** Such a proof reaches a member with stake up to half as often.
