# 3500. A late start hid a completed version

- **Found by** an independent test of evidence, on real processes.
- **Seen:** A node completed one version while it waited for its start, and was then given a later start. Its peer had rooted another. No proof came.
- **Cause:** Only forks and pruned versions take turns at being shown. A block before the start is neither.
- **Fix:** A start has the slots of the earlier blocks compared and shown, as a prune does.
- **Tests:** `a_version_that_a_node_has_completed_before_its_start_meets_the_rooted_one`, and the script.
- **Cost:** One comparison for each such block, and a turn until it is filled in or forgotten.
