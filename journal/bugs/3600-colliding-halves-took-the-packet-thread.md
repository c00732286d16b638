# 3600. Colliding halves took the packet thread

**Found** by an independent test of the fix of 3151. With 50 Mbit/s, one member without stake cost a node 72% of its honest votes. `c58a1831` has it too.

**Cause.** Halves wait under tags that their sender chooses, in a table with a known hash. Tags that collide made each cost 6 µs, where 0.15 is usual.

**Fix.** They wait in a `BTreeMap`.

**Test.** Only the script `cases/core/3600_…`, since the fault is a cost. It now loses no vote.

**Left.** Halves are not charged to their sender, so 400 Mbit/s of empty ones take two thirds of a core.
