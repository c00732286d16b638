# Answers and feeds in the shards

## The problem

Catching up made about 220 MB/s with one shard, and 300 with four. Only the core knew what it had asked for, so each answer went from a shard to the core, back to the shard, and to the core again as a report.
A follower's feed did the same, since an upstream is a guest, and all of it reached the first shard.

## The roofline

| | at 600 MB/s | bound |
| --- | --- | --- |
| the link: 1,452 bytes for each 1,024 | 6.9 Gbit/s | A node asks for at most 7 of 10 Gbit/s, which is **617 MB/s.** |
| the peers, each of which gives a quarter of its link | three of 10 Gbit/s | 661 MB/s |
| the asker's shards: 350 to 430 µs a set on a busy machine | 1.6 to 2 cores | |
| each of three peers: reading and coding a set again; sealing and sending it | a third of a core; a third | |

So a peer is not the limit, and its end was left where it is. It reads and codes on the serve thread, and a wide node's idle shards help to send.

## The options

| | outcome |
| --- | --- |
| A shard refers a set's first answer, parks the others, and takes them for 50 ms once the core has agreed | It was a patch, and is deleted unmeasured. Every set would wait for a trip to the core, which would still check each signature. |
| **The core names each set as it asks for it** | The order is there long before the answer. If it is not, the answer goes to the core as before. The core still checks each set that a shard has let in. |
| **Reports in sums,** by set and sender | Three or so for a set, in place of 128. |
| **Payloads straight to their rows,** for sets that are part of catching up | Below. Live sets are still verified shred by shred, since peers borrow those. |
| Bare answers | Not built. They would lift the link's bound to about 800 MB/s, and need a way to blame a garbler. |

These are MB/s on 8 to 12 cores of a busy Zen 5 machine, where the asker and three peers share a process. They are single runs, and one figure moves by a fifth between minutes.

| each change by itself | before | after |
| --- | --- | --- |
| named sets and sums, with four shards, in tmpfs | 300 | 324 |
| [a window of up to four times the size](stretches.md), second half | 306 | 425 |
| rows, with an arena for each thread, second half | 561, 572, 543 | 493, 554, 516 |
| the same: the shards' seconds for 2.4 GB | 7.9 | 6.6 |
| rows, with four arenas for the four nodes, second half | 434, 350 | 496, 423 |
| a feed of 267 MB/s with one shard: blocks repaired, and p99 in ms | 7; 2,615 | 0; 127 |

The first row is small because tmpfs and the window then held the rate. **Rows gain no rate where each thread has an arena.** They stay for the sixth of the shards' time, and because `kestrel node` has only one arena
in a cluster of slow blocks. With one arena for all four nodes the rate was 250 to 355 either way. A lone process with one arena was not timed, and will lie between those.

## A feed and its follower's width

A follower says how many shards it has in each `Follow`. At first only that counted for a guest. A follower that widened then had all its feed at one shard for up to 100 ms, and lost 9,000 to 34,000 datagrams,
so that 2 to 5 blocks were repaired up to 1.7 s late. Now the greater of the two ends' widths counts, as between members, since an upstream under such a load is wide already.
At 320 MB/s from a cold start, 3 or 4 blocks of 200 still needed repair. They are probably the first, which come before either end has widened. That was not traced.

A stray from an upstream would have drawn a probe, which only members have a line for. That panic was found by reading before it landed, and the test with strays covers it.

## Where the rest goes

On links of 25 Gbit/s the rate levels off at 550 to 740 MB/s with no thread over 60% busy. The pace holds it: an answer earns a further request only if it has queued for under 10 ms, and the 90th percentile sits just there.
The median is 6 ms. A round's requests leave together, each peer serves them in a row, and four beats lie on the way. With 30 ms the rate was a tenth higher. That is the queue which live blocks would wait behind, so it stays.
On 8 cores and with live blocks, 20 ms gave 389 and 362 where 10 gave 340 and 320.

**The aim of 600 is missed, and on the quiet machine by half.** With 32 Zen 3 cores the whole of 2.4 GB came at 234, 266 and 311 MB/s, and its second half at 201, 224 and 442. Twelve Zen 5 cores gave 438, and 572.
No profile was taken there. The guess is the same pace: the peers code more slowly and read a disk that all four nodes share, and an answer that is slow to be served counts as one that has queued.
The control law was new in that run, but in a run on Zen 5 it measured no limit. The next step is for a peer to say how long it held a request, and then to read and code on several threads.
