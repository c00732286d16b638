# 1071. A second version of an old block left no witness while the archive hung

**Seen** on real processes, by an independent tester. A clean restart then forgot it.

**Cause.** A shred that may be of a held block was kept only once the store had compared the two, which waited for the archive.

**Fix.** The shred is kept after 1 s without an answer, or at a stop.

**Tests.** `a_shred_whose_comparison_hangs_is_kept_as_a_witness`, which fails without the fix, and `just bugs -k 1071`.

**Cost.** That of bug 930, also while the archive is slow.
