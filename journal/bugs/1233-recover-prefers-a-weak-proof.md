# 1233. Recover preferred a weak proof

**Seen** on real processes, by an independent tester. `recover` of a backup kept a proof whose two shreds were of one version, although the archive had a better one.

**Cause.** A recovery kept the longer of two values, which is the weak proof, and never replaced a held one. Within the folder's own log it kept the later, which is the weak one
if that was adopted while a segment was away.

**Fix.** `Table::prefers` says which of two values is the better, and all three places ask it.

**Tests.** `a_weak_proof_gives_way_to_a_strong_one_wherever_each_is_and_whichever_came_first`, which failed without the fix, and `just bugs -k 1233`.

**Cost.** A recovery looks up each proof in the index.
