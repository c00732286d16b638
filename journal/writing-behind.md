# A second thread writes the store's frames

## The problem

A node that was given 800 MB/s or more left sets unstored, and its write thread took 9.8 ms for a block of 8 MB in tmpfs. A trace of the system calls showed one thread that did two things in turn.
Of a frame of 1.5 MiB, it copied and summed the sets for 0.3 to 0.4 ms, and then waited 0.6 to 0.8 ms for the disk.

The roofline here is the virtual disk's, which moves with its host's load. One thread that writes one warm huge page made 4,100 to 4,400 MB/s in a good minute, and four made 5,300 to 5,800.
The bare log of `limits`, which uses small pages, made 1,100 to 2,800. tmpfs made 1,700 to 1,850 with one thread and **less with more,** since a file has one lock and each page must be allocated.

## The options

| | outcome |
| --- | --- |
| Checksums in the shards, while the bytes are hot | Not built. The checksum is 5% of the write thread, which has just copied the set, and the pure crates would have to know the disk's format. |
| `pwritev` from the sets, with no copy | [Measured earlier](commits.md#large-blocks), and no faster than the copy. |
| Several writing threads | Not built. They gain a quarter on this disk in the bare program, lose in tmpfs, and would end the order of writes. |
| A second thread, with one frame under way | No gain could be seen: 613 to 861 MB/s against 757 to 1,585, on a loaded machine. The disk stands idle while the two threads wake each other. |
| **The same with two frames under way** | Below. |

These are MB/s for blocks of 8 MB in `limits`, alternately, on four cores of a busy Zen 5 machine.

| one thread | two | the bare log in those runs |
| --- | --- | --- |
| 1,015, 948, 1,120, 942 | **1,187, 1,277, 1,187, 1,129** | 1,166 to 1,785 |

On a quiet machine the store then made 1,620 to 1,830 MB/s, beside a bare log's 1,930 to 2,080. One thread had made 1,100 to 1,280 there on another day.

In the table that is a fifth more, for 0.02 ns a byte. Two earlier pairs, at a load of 120, went the other way: 1,249 and 1,456 against 1,137 and 1,299.

Frames are under way only within a batch, and all have been written before a sync. So the format, and what a crash can leave, are as before. Only a failure shows later, by up to two frames.
A store without the thread writes each frame at the moment when it is waited for. So the seeded crash tests run the same logic, in a fixed order.

The ledger stopped all repair while 16 MiB waited for the disk, which is 15 ms of such a stream. That bound now grows with the shards, as the queue's does. Its gain was not measured.

## Where the rest goes

A batch of 16 MB takes about 10 ms: 5.5 in frames, 2 in the commit's two writes and two syncs, and 1.5 in which `fallocate` waits for a frame that is under way.
Each seal adds 6 to 8 ms, of which 3 are spent between two commits with no system call. One allocation for each batch would save about a tenth, and was not built.

## A wrong guess

In tmpfs the write thread was 75% busy at 300 MB/s, which looked like the store's limit. Two fifths of that was the virtual machine's first touch of fresh pages. On the disk it was 30% at 480 MB/s.
