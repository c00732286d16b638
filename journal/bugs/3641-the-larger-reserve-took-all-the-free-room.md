# 3641 and 3644. The larger reserve took all the free room

**Found** by an independent test of the fix of 3300, which had brought both. With 18 to 20 MB free on a shared disk, a node had a disk fault for good. With less, ext4 kept what the failed allocation had got, and `kestrel recover` was refused.

**Cause.** The reserve is sized by the whole disk, and was taken as soon as the disk could give just that.

**Fix.** It is taken only if it adds at most a quarter of what is free. Space that the segment had before a restart adds nothing.

**Tests.** `the_larger_reserve_leaves_most_of_the_free_room_to_the_blocks`, and `cases/tools/3641_…` and `3644_…`.

**Left.** The other guards of forgetting still go by the size of the whole file system, which is bug 3643.
