# Packets, turns and threads

Packets are most of a node's CPU time. Two machines were used, both with 32 virtual cores. The *busy* one (Zen 5) ran
other work at a load of 50 to 130, so variants ran side by side on it, and only their differences mean anything. The
*quiet* one (Zen 3) is that of `docs/benchmarks.md`.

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

Beyond 1 ms nothing more is gained at this rate, so that is the default.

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

In that third row only the first block was slow: 903 ms, against 218 to 326. The Reed-Solomon tables were built on first
use, by all 1,000 at once. They are now built at the start. The first block then took 241 ms in the run that held, and
the median node's worst relay time fell from 17 or 18 ms to between 5 and 7.

## Send threads start when they are needed

The node of most stake sends 198,000 packets a block, which on loopback is nearly three cores. A turn of more than 256
parcels is cut into shares of one system call, for threads that start as the queue grows. Most nodes never start one.
On the busy machine, with larger shares, 4 threads gave a relay p99 of 12 to 14 ms and 8 gave 9, in two runs each, so the
limit is 8. The p99 is still 6 ms on the quiet machine. My guess is the 1,600 or so packets that fall due at once when a
set is rebuilt; sending fresh shreds ahead of those has not been tried.

## Why the median node costs twice its floor

The floor's coding and hashing run in tight loops with warm caches. A node does them between system calls and naps,
with some megabytes of shreds in flight. Its profile is flat, and the hot instructions that I looked at were cache
misses. On the busy machine: the kernel 49%, Reed-Solomon 7%, copying and clearing 6%, BLAKE3 6%, allocating 6%,
signatures 4%, finding the sender and checking its MAC 5%, and nothing else over 1%.

- A shred was two allocations, and is now one. I did not measure that change alone.
- mimalloc without huge pages took 83 to 93 ms against 94 to 99, but 30 to 36 MB against 24 to 26. Memory is the tighter
  target, so it is not used; see also `api-cost.md`.
- Two packets in five are spare, and are hashed before that is known. Dropping them unhashed might save a tenth, but they
  would be counted without being authenticated. Not tried.

## GSO and GRO

Each turn's datagrams are sorted by peer and length, and each run goes as one parcel, after any injected loss. Both
offloads are found at run time, and GSO is given up if a path refuses it. Among 2,000 validators, few packets of a turn
share a peer, so `sets_per_tree` lets consecutive sets share their trees. That helps only if they also travel together,
so the leader waits for the whole group and sends it index by index.

| `sets_per_tree` | 1 | 4 | |
| --- | --- | --- | --- |
| median node, CPU ms a block | 101 to 114 | 91 to 100 | busy, three runs side by side |
| median node | 105 | 88 | quiet, one run each |
| node of most stake | 1,066 | 744 | the same; its floor without GSO is about 900 |
| its relay p99, ms | 5.6 | 7.1 | the same |
| `full-size`, CPU ms a MB | 19.7 | 17.2 | quiet, one run each, data in memory, raised malloc thresholds |

The played peers do not use GRO, so the sender still pays to cut each parcel up. What it costs, simulated on
`promise.toml` with 500 nodes, 10 slots and one seed, as ms after the last byte:

| `sets_per_tree` | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| p50 | 78 | 81 | 91 | 99 |
| p99 | 181 | 184 | 194 | 203 |
| p99 with `loss_burst = 32` | 1,777 | 188 | 200 | 204 |

I expected bursts to hurt more with shared trees. The opposite happened: at 1, one block of the ten needed repair
everywhere, and at 2 or more none did. Interleaving spreads a burst on the leader's link over several sets, which would
explain it, but this is one seed. The default stays 1, since the wait is what matters most; 2 costs 3 ms, and is worth
considering where loss is bursty.
