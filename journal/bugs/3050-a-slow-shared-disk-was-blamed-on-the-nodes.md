# 3050. A slow shared disk was blamed on the nodes

**Found** in the last benchmarks of `c58a1831`, and traced by an independent test of the system's limits. `full-size.toml` passed with its data in memory, and failed on two real disks.

**Cause.** Its fifty nodes write about 950 MB/s to one disk. On a disk of 500 MB/s no design can store the blocks in time, but the verdict was "a promise was broken".

**Fix.** If a host's nodes need over 67 MB/s, the launcher first times eight writers that sync every 4 MiB, for at most half a second, and records the rate.
If blocks are then late, and that rate is under the need, timeliness is unproven and the last line gives both rates. The exit code stays 1.
A run that keeps its promises passes whatever the trial said, since a short trial can read low.

**Tests.** `outcomes::late_blocks_on_a_disk_that_is_too_slow_for_the_run_leave_it_unproven`. The script `cases/limits/3050_…` took any exit code but 0 for the bug.
It now accepts the verdict `UNPROVEN` on the throttled disk, and its control must still pass.

**Left.** A disk whose cache takes the trial's burst, and not the whole run, is still blamed on the nodes.
