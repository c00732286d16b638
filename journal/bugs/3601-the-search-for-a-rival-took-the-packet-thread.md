# 3601. The search for a rival took the packet thread

**Found** by an independent test of the fix of 931, which had brought it. A validator with little stake repeated one shred, and two thirds of the honest votes were lost.

**Cause.** Each copy was compared with up to 512 waiting headers, and each comparison of neighbours hashed one of them: 180 µs in all.

**Fix.** The search uses the ids that signed headers already hold.

**Test.** Only the script `cases/core/3601_…`, since the fault is a cost. It now loses no vote, and a copy takes 17 µs of the whole process.
