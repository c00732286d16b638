# 3862. At the processors' limit, lanes do worse than in the release (open)

**Who found it.** [The run of 2,000 real validators](../uneven-machines.md#3-among-2000), with 16 lanes of 2 MB/s at an MTU of 1,500.

**How it shows.** Under `33e4e1c6`, 82.7% of the pairs came within 1 s, and 14 blocks were refused. Under `c58a1831` on the same machines a minute later, 95.5% did, and none was. Both were late, and each ran once.
The median machine was 87% busy against 80, and the median wait 461 ms against 239.

**The cause is not traced.** These are the leads:

- `33e4e1c6` took jitter for a queue on a leader's way out, which `e9ba5741` has since fixed.
- Where all nodes lag, each asks ten witnesses a second, and its beat is stretched. The packet threads waited for a core half as long again as they ran.
- The records of the earlier runs were being copied from the machines while the new build's processes started.

**The test.** There is none yet. Try `many-small` with more processes than the machine carries, against the release.
