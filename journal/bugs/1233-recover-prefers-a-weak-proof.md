# 1233. Recover prefers a weak proof (open)

**Seen** on real processes, by an independent tester. `recover` of a backup can keep a proof whose two shreds are of one version, although the archive has a better one.

**Cause.** A recovery keeps the longer of two values, which is the weak proof, and never replaces a held one.

**Fix.** None has been tried, for want of time.

**Test.** `just bugs -k 1233` is expected to fail.
