# The cluster launcher

Unless it says otherwise, each figure is one run on a 32-core machine that was also busy with builds and simulations.

## Leaving nothing behind

A launcher that gets SIGKILL runs no code, so others must clean up. Nodes could watch a pipe, but a frozen node reads
nothing. So each asks the kernel to kill it when its parent goes. For the data there is a janitor, a process in a group of
its own that waits for a pipe to close. Sweeping old folders at the next start was the other option: it leaves up to
25 GB lying until then. Across hosts there is no janitor, since a killed launcher's data is what its successor needs.

A run on one machine takes a loopback address made from its process id, and APIs are Unix sockets. Picking free ports
would race with other runs, and a crashed node's port could be taken before it returns.

## No control channel

Each node's process has the run's plan, and applies its own link faults, cheating and full disk when the clock says so.
So a launcher needs no channel to its nodes, and hosts need none to each other. The price is that genesis must be fixed
before any node starts. The launcher guesses the time that starting takes, and starts again with twice as much if it was
wrong.

Clock offsets could be had from the records alone, from how soon blocks arrive in each direction. That mixes in the very
waits that are being measured, so launchers exchange NTP-like probes instead. Each launcher takes the median of its
clock's offsets from all hosts, which needs no reference host to be alive.

## The shared disk was the first limit

Half of the limit turned out to be [the store's own doing](store.md#half-of-the-limit-was-our-own-buffer).

`forks-and-restarts.toml` failed on timeliness at first. The disk's counters showed two causes.

| second | read | written | discarded |
| --- | --- | --- | --- |
| steady | 520 to 980 MB/s | 730 to 1,040 MB/s | under 100 MB/s |
| when twenty forks lose | 530 to 690 MB/s | 380 MB/s | 2,770 to 3,320 MB/s |

1. **Pruning.** Forty nodes removed twenty files each at once. The file system discards as it removes, so for two seconds
   the arriving blocks got half the bandwidth that they need, and the median wait rose from 70 ms to 1.3 s. Now a node
   drops one loser, and then leaves the disk alone for eight times as long as that took. Discards then peaked at
   425 MB/s. Moving files to a trash folder would also do, but `Pruned` would no longer mean that the space is free.
2. **Reading back.** The store writes past the page cache, so reading each new block doubled the disk's load. Any real
   client reads every block, so the cure belongs in the node: it keeps the sets of the last second, up to 12 MB.

A wrong guess: running the launcher's reading at a low priority, to keep it out of the nodes' way. With the cores busy,
reads came too late for the cache, went to the disk, and made the next blocks later still. It now runs at the normal
priority, and leaves the reading of a late block to the end of the run. For the same reason a lost disk is set aside,
not removed: removing one put a restart off by 3 s.

## A leader's memory

Over six machines, the node that led most slots peaked at 175 MB and the others at 55 to 86. It kept each block's coded
sets for 2.9 s, though none is sent again after 650 ms. After the fix, no node of fifty passed 69 MB.

## Replayed events are not new events

The first run with an empty disk reported "on time, and yet missing". An event that a subscription replays without a
timestamp says only what the disk holds now, and the launcher had recorded it as something that had just happened. It
now records such an event only if it tells of a block that the node holds, and that is not yet recorded.

## A second run paid for the first one's files

`thousand` passed alone, and failed about half of the time when run again at once. The write threads then took a quarter of all
the CPU, spinning in ext4's `recently_deleted`: with no journal it passes over each inode freed in the last five minutes, and
it had put all 1,000 folders in the same few groups. A `sync` between runs did nothing. The run's folder now has ext4's flag
for a top directory, which spreads them. The write threads' share fell to under a third of that, and three runs in a row gave
a p99 of 432 to 704 ms where three before had given 639 to 1,569.

## The flooder starved itself

`siege` peaked at 167 to 302 MB, always in a flooder's own process, and only on a slow or busy host. Making the flood filled its
packet thread, whose long turns still read only 256 datagrams each, so the node fell behind, and kept half-received sets
for eleven slots in memory. A turn now reads 256 for each millisecond of its period, and forgeries are hashed sixteen at
a time. The flood is the same, and the peak is 84 to 97 MB.
