# 3152. Silent keys hid two completed versions

- **Found by** an independent test of the core, on real processes.
- **Seen:** Four honest nodes among 1,995 silent keys without stake completed two versions in each of 20 slots. After 90 s, 19 slots had no proof.
- **Cause:** Every showing drew its peers evenly among all keys.
- **Fix:** Half of the peers are drawn by stake. Three showings in four also leave out peers that have stopped answering probes. The fourth does not, since nothing may probe a peer that has come back. The script now finds all 20 proofs at once.
- **Tests:** `silent_keys_without_stake_hide_no_two_completed_versions`, which has 2 proofs of 20 with the old draw, and the script.
- **Cost:** A node with little stake is shown half as much, where stakes are uneven.
- **Wrong first try:** The test sent its versions in a lap, so the nodes relayed them to each other, and it passed without the fix.
- **What is left:** Where all stakes are equal the draw is the old one, and leaves out no silent peer ([why](2704-the-search-finds-late-blocks-under-the-law.md)). Two nodes without stake whose old versions no one else holds still meet only by the even half of the draw.
