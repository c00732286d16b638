# What the API and the allocator cost a node

All figures are from plain `kestrel node` processes on loopback, on a 32-core virtual machine that was busy with other
work (load 40 to 110). CPU times are therefore high and scattered; memory and counts of sleeps are not affected much.

## The allocator: the system's

**The problem.** A thousand nodes must fit in 40 MB each, and a node makes and frees a buffer for every packet and set.
I expected mimalloc to win on CPU. Each run published 20 blocks, and read each back from every node. Ranges are over two
runs of 40 nodes and three of 6, alternating. Memory is the peak resident size, as a mean over nodes.

| allocator | idle MB | 40 nodes, 250 kB: MB | CPU ms a block | 6 nodes, 8 MB: MB | CPU ms a block |
| --- | --- | --- | --- | --- | --- |
| **glibc** | 11 | 18 | 7.1 to 9.8 | 66 to 74 | 87 to 90 |
| glibc, mmap threshold 4 MiB, trim threshold 16 MiB | 11 | 19 | 7.8 to 8.9 | 68 to 71 | 80 to 91 |
| mimalloc | 22 | 39 | 10.1 to 11.0 | 103 to 113 | 82 to 95 |
| mimalloc without huge pages | 13 | 24 to 25 | 10.0 to 10.2 | 75 to 90 | 76 to 98 |
| jemalloc | 13 | 21 | 8.9 to 10.6 | 67 to 78 | 80 to 93 |

No CPU difference stands out from the noise. mimalloc takes a twentieth of the page faults, but only through huge pages,
which double a small node's memory and put the largest of the 40 at 43 MB. glibc is the smallest, and is no dependency.

With it, and one tokio thread for the API, 1,000 processes all report ready 5.7 s after the first is launched. With no
blocks published the largest peaks at 13.2 MB, of which 9.9 MB are file pages that all share.

## Reading a block back: runs of sets

**The problem.** Consensus reads every block, and `GetBlock` took about a tenth of a node's CPU for 8 MB. I suspected
the copy into the protobuf message. `perf` put that at 2%, and switching threads at 26%: for each set, the reading thread
slept on the disk, then on its queue, and the API's thread slept on it.

Node CPU for one read of 8 MB, over 100 reads, in three alternating runs:

| | Unix socket: ms | sleeps | TCP: ms | sleeps |
| --- | --- | --- | --- | --- |
| a set at a time | 5.9 to 11.3 | 182 to 228 | 6.6 to 8.3 | 162 to 201 |
| **neighbouring sets in one read, up to 1 MiB** | 3.7 to 5.9 | 64 to 67 | 4.4 to 5.3 | 29 to 34 |
| and a 1 MiB send buffer on the Unix socket | 3.7 to 4.3 | 52 to 73 | 3.9 to 4.4 | 29 to 31 |

The larger buffer saved no sleeps, and the TCP column, which it cannot affect, moved as much as the other. It was
dropped. A reader holds at most two runs. Each set is still checked against its own checksum.

## A block ends with `finish`, not with its stream

To a tonic handler, a cancelled request stream looks the same as one that ended normally, and a client that crashes out
of its loop closes its stream too. If the end of the stream ended the block, either would have the leader sign half a
block as whole, and a slot cannot be signed again. So `Publish` has an explicit last message.
