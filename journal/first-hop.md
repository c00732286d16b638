# The first hop under runs of loss

**The problem.** A shred lost between the leader and its head is lost to everyone, so the leader sends
each one twice when its link has room. That was measured only under independent loss. With the same 15%
coming in runs of 50 packets, the promise broke: a set's 256 shreds left the leader back to back, and so
did their second copies, and now and then two long runs took most of both.

**Options.**

- *Heads acknowledge, and the leader resends.* The least traffic, but it costs a round trip on the last
  set, and the resent packets would really be repair, which the timeliness promise excludes. Not built.
- *Hold sets back, and mix the first copies of several.* Every block would pay for it at its end. Not built.
- *Mix whatever can be mixed for free.* When the leader has the bytes of several sets, as with a block given
  all at once, it interleaves up to eight sets: the first shred of each, then the second of each, and so on. A set's
  second copies are spread among the packets of the next seven sets. A short set is repeated until it makes 128 packets.
  Built.

`promise.toml` with 100 nodes and fanout 10, simulated, one run each:

| | before | after |
| --- | --- | --- |
| 8 MB, runs of 50: p99, and the worst block's share on time | 1,099 ms, 0% | 188 ms, 100% |
| 300 kB, 97 blocks, runs of 50 | 1,149 ms, 0% | 233 ms, 33% |
| 8 MB, independent loss: p99 | 170 ms | 174 ms |
| the same with every link at 1 Gbit/s | 177 ms | 186 ms |

It costs 4 to 9 ms on the p99 wait after the last byte, and was kept, since the promise comes first.

**What is left.** Runs of 50 can still make a block late, which repair then completes in about 1.1 s. That
was seen at 300 kB, where there are few sets to mix, and at 8 MB when every link is 1 Gbit/s.
With runs of 10, all 97 blocks of 300 kB were on time.
