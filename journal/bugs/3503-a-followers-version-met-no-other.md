# 3503. A follower's version met no other

- **Found by** an independent test of evidence, on real processes.
- **Seen:** A follower completed one version and two validators another. Its upstream had neither, and no proof ever came.
- **Cause:** A follower shows only its upstreams, and members only members. An upstream dropped old headers that conflicted with nothing of its own.
- **Fix:** A follower shows a shred beside each header. An upstream already keeps such a shred within its signer's ration, and shows it in turn. So this works through several tiers, and needs no change at the upstream.
- **Tests:** `a_version_that_only_a_follower_has_meets_one_that_its_upstream_lacks`, with one tier and two, and the script.
- **Cost:** A follower with lost or undecided versions sends about a dozen more shreds a second, and one to each upstream at a prune.
- **Not built:** Keeping the header at the upstream, as the report suggested. A proof needs a shred of each version.
- **What is left:** An upstream keeps nothing of slots before its own start.
