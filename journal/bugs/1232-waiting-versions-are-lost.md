# 1232. Waiting versions were lost

**Seen** on real processes, by an independent tester. A burst of over 260 second versions of long-final blocks waited in memory for its comparisons. A kill lost those that waited, and a stop all but 256.

**Cause.** They left memory at their sender's twenty comparisons a second. Each then cost its signer's ration twice, since the node's own shred was charged too.
A stop does not ask the store who led their slots, so the ration for unknown slots applied.

**Fix.** A comparison that leaves new evidence is refunded, and the sender's next shred is compared at once. Only the peer's shred is charged to the signer.
A stop takes any key that may have led a long-final slot for its leader.

**What is left.** [Bug 1393](1393-versions-wait-for-a-slow-archive.md).

**Tests.** `a_crash_just_after_a_burst_of_second_versions_loses_none`, which had 275 proofs of 400 without the fix, and `just bugs -k 1232`. No test shows the change to a stop by itself.

**Cost.** A key that signs twice can cause 1,024 comparisons at once. A proof that is put off must read its block again, from the archive if that has moved, at about two a second.
