# 3402. A slow disk never set `overloaded`

**Found** by an independent test of the system's limits. A node whose disk took a quarter of the stream fell 70 slots behind, and never said so.

**Cause.** The flag went only by the network's signs. The disk was named as the bottleneck only once 32 MiB waited.

**Fix.** A node is overloaded by its disk for 3 s after a write has waited 2 s, or a set was dropped. A pause of the process does not count. The warning about a slow link still goes by the network alone.

**Tests.** `a_node_whose_writes_have_waited_two_seconds_is_overloaded_by_its_disk_until_that_catches_up`. In the script, 49 statuses of 49 had the flag and named the disk.
The test of a hung disk asserted that its node is *not* overloaded, which was this bug. It now asserts that the node misses no datagrams and has no grant.
