# Packets, turns and threads

Packets are most of a node's CPU time. Two machines were used, both with 32 virtual cores. The *busy* one (Zen 5) ran
other work at a load of 50 to 130, so variants ran side by side on it, and only their differences mean anything. The
*quiet* one (Zen 3) is that of [the benchmarks](earlier-figures.md).

## One thread owns the protocol, and works in turns

A turn takes the clients' calls, reads up to 256 datagrams with `recvmmsg`, hashes them together, runs the timers, and
sends with `sendmmsg`. There are no locks on that path. Disk writes, peers' queries and clients' reads have a thread
each. A busy node naps until its next turn; an idle one sleeps in `poll` until a packet, a call or a deadline.

The median node of `kestrel bench`, on the busy machine, three runs each:

| turn, ms | CPU ms a block | packet in to out, p50 ms |
| --- | --- | --- |
| 0.1 | 111 to 119 | 0.2 to 0.3 |
| **1** | 83 to 93 | 0.9 |
| 1.5 | 88 to 93 | 1.2 to 1.3 |
| 2 | 87 to 89 | 1.5 |

Beyond 1 ms nothing more is gained at this rate, so that was the default. With the fewer packets of wire version 2,
[1.5 ms saves about a tenth](hot-path.md#after-the-two-waves), and is the default now.

**I wrongly took that to hold everywhere.** With 1,000 processes each has about one packet a millisecond, so nearly
every packet cost a wake-up. `thousand.toml` filled all the cores, repair set in, and most blocks never completed. The
top of the profile was `finish_task_switch`. So the turn is a setting, and the launcher stretches it by how many nodes
share a core. The protocol's own timers cut a long turn short, or a leader could not keep its pace. Single runs on the
quiet machine:

| scenario | turn, ms | data | CPU ms a MB | p99, ms |
| --- | --- | --- | --- | --- |
| `thousand`, 50 slots | 1 | disk | 250 | never |
| `thousand`, 20 slots | 8 | disk | 97 | never (p50 1,178) |
| `thousand`, 20 slots | 16 | memory | 71 | 693 |
| `full-size`, 20 slots | 1 | memory | 24.2 | 175 |
| `full-size`, 20 slots | 3 | memory | 18.0 | 162 |

Later, on the Zen 5 machine and its disk, `full-size` took 15.1 and 15.4 CPU ms a MB at 3 ms, with a p99 of 155 and 157.
At 6 ms it took 11.8 and 13.0, with 160 and 172, since twice as many packets share a GSO batch. The launcher now gives that
scenario 6 ms. That is a trade of wait for CPU on a crowded machine, and no gain for a node that has a machine to itself.

In the table's third row only the first block was slow: 903 ms, against 218 to 326. The Reed-Solomon tables were built on first
use, by all 1,000 at once. They are now built at the start. The first block then took 241 ms in the run that held, and
the median node's worst relay time fell from 17 or 18 ms to between 5 and 7.

## Send threads start when they are needed

The node of most stake sends 198,000 packets a block, which on loopback is nearly three cores. When a turn produces more
packets than the packet thread can send, they are divided into batches, called shares below, for send threads that start
as the queue grows. Its relay p99 was 5 to 7 ms, against a target of 3. Single runs on the Zen 5 machine, now idle, with
a floor of 1,370 to 1,410 in the later ones:

| | p50, ms | p99, ms | CPU ms a block |
| --- | --- | --- | --- |
| at first | 2.3 | 7.2 | 1,530 |
| 16 threads for 8, or turns of 0.25 ms, or both | 1.8 to 2.4 | 6.9 to 7.6 | 1,470 to 1,510 |
| the packet thread keeps no share, and looks up no addresses | 1.8 | 4.9 | 1,400 |
| and no rebuilt shreds are relayed, as an experiment | 1.6 | 4.2 | 1,450 |
| rebuilt shreds again; it sends at most 48 alone, not 256; shares of 32, not 64 | 1.6 | 4.6 | 1,640 |
| and no rebuilt shreds are relayed | 1.3 | 2.6 | 1,590 |
| rebuilt shreds again; shares of 16, and turns of 0.1 ms | 0.6 | 3.7 | 1,830 |
| **shares of 32, rebuilt shreds in a second lane, and turns of 0.5 ms** | 0.9 | 3.2 to 3.5 | 1,730 |

More threads did nothing, because the packet thread was the one that was full. After that there were two causes, and
removing either alone showed little, so I nearly gave up on the second lane, a separate send queue for rebuilt shreds.
First, rebuilding a set makes 1,600 packets due at once. Second, a packet thread that sends 256 packets itself reads
nothing for 2 ms. The last row costs an eighth more CPU, on the few nodes that need send threads. The packet thread's
own limit was later raised to 100 packets, since the median node was waking send threads for its rebuilt shreds.

## A flood goes to other threads

At 317,000 junk packets a second, the audit saw 1 and 18 of 61 blocks need repair, and the socket drop up to 11%. With
cheaper shreds the packet thread was only 53% busy, and a block was still late: a 4 MiB buffer is 10 ms of such a flood,
and one block's work can take longer. A cheaper MAC to check first would have changed the wire format, and the buffer
would still have overflowed. So during a flood two threads empty the socket and pass on what is authentic. The socket
then dropped nothing, and the slowest block took 13 ms. The threads end 5 s after the flood, and cost nothing otherwise.

[What a leaf spends on each shred](hot-path.md) has the work on the median node.

## GSO and GRO

Each turn's datagrams are sorted by peer and length, and each run goes to the kernel as one GSO batch, after any
injected loss. Both offloads are found at run time, and a batch that a route refuses [goes singly](real-paths.md). Among 2,000 validators,
few packets of a turn share a peer, so `sets_per_tree` lets consecutive sets share their trees. That helps only if they
also travel together, so the leader waits for the whole group and sends it index by index.

| `sets_per_tree` | 1 | 4 | |
| --- | --- | --- | --- |
| median node, CPU ms a block | 101 to 114 | 91 to 100 | busy, three runs side by side |
| median node | 105 | 88 | quiet, one run each |
| node of most stake | 1,066 | 744 | the same; its floor without GSO is about 900 |
| its relay p99, ms | 5.6 | 7.1 | the same |
| `full-size`, CPU ms a MB | 19.7 | 17.2 | quiet, one run each, data in memory, raised malloc thresholds |

The peers that the benchmark emulates do not use GRO, so the sender still pays to split each batch. What sharing trees
costs in waiting, simulated on `promise.toml` with 500 nodes, 10 slots and one seed, as ms after the last byte:

| `sets_per_tree` | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| p50 | 78 | 81 | 91 | 99 |
| p99 | 181 | 184 | 194 | 203 |
| p99 with `loss_burst = 32` | 1,777 | 188 | 200 | 204 |

I expected bursts to hurt more with shared trees. The opposite happened: at 1, one block of the ten needed repair
everywhere, and at 2 or more none did. Interleaving spreads a burst on the leader's link over several sets, which would
explain it, but this is one seed. The default stays 1, since the wait is what matters most; 2 costs 3 ms, and is worth
considering where loss is bursty.
