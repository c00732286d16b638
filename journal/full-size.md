# What 2,000 real validators carry

## The questions

[Every load collapsed](where-the-time-goes.md) on 500 machines, and the records did not show why datagrams stayed small or why zones fell apart.

1. **Why did they?** One machine has no tunnel whose packets are the limit. 125 machines with four validators each are the fewest that have both that limit and relays.
2. **What is the highest load that 2,000 validators carry, with a tenth of the machines losing power? What happens at twice that, and under `cc66ecaa`?** That takes 500 machines.

The set-up is [the earlier one](where-the-time-goes.md#the-set-up), but the processes start 10 to 24 s before the first slot. Each run was made once, and none is left out.
Times are in ms after the leader's last byte. One packet sent directly has a p99 of 113.

## The answers

**2,000 validators keep all five promises with 1 MB every 400 ms, or with 1 MB/s in 16 lanes, while a tenth of the machines lose power. `cc66ecaa` does so with neither.** At twice either load, blocks are late.
That is an eighth of the brief's load, and a third of the aim for lanes, with a p99 of 505 to 886 ms where the aim is 250. No run gave a wrong block or lost data.

## 2,000 validators on 499 machines

*Now* is the release build of what became `28befb7d`. Halfway through each run, 50 machines lost power, with their unsynced writes. The checker allows 3 s either way for the moment of that cut, at those machines only.
One lane ran for 12 s, and 16 for 8 s. From 11 to 18% of the machines' time was stolen. Among 2,000, each node had one shard.

| validators | load | MTU | build | p50 | p99 | within 1 s | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2,000 | 1 MB every 400 ms | 9,000 | now | 171 | 854 | 99.9% | **all five held** |
| | the same, and the 50 restart after the last slot | | now | 154 | 505 | 99.9% | **all five held** |
| | 1 MB | | `cc66ecaa` | 253 | never | 92.5% | late, in up to 63 zones |
| | 2 MB | | now | 716 | 6,831 | 57% | late; nothing was refused, and 21 nodes ended behind |
| 2,000 | 16 lanes, 1 MB/s | 1,500 | now | 138 | 669 | 99.7% | failed: a few dozen reports were just past the deadline of 3 s, and my time limit cut the slowest machines' records |
| | the same, with 11 s more for reading back | | now | 140 | 886 | 99.4% | **all five held** |
| | 1 MB/s | | `cc66ecaa` | 174 | 1,496 | 97.2% | late, and records were cut |
| | 2 MB/s | | now | 548 | 4,214 | 77% | late; 84% of the signed bytes were on time |
| 499 | 16 lanes, 10 MB/s | 9,000 | now | 115 | 389 | 99.99% | held, but 50 of 499 is over a tenth, so the checker judged only 5 blocks' timeliness |
| | 10 MB/s | | `cc66ecaa` | 125 | 468 | 99.7% | 5 nodes ended behind, and records were cut |
| | 20 MB/s | | now | 208 | never | 90% | late; 89% of the signed bytes were on time |

I did not offer 8 MB, 3 MB/s or 80 MB/s again, since [they had collapsed](where-the-time-goes.md#the-table), and lower loads now failed. The earlier verdicts of `data_lost` did not come back, in overload either.

### Where the time goes

| ms | 2,000: 1 MB, with the restart | 2,000: 2 MB | 2,000: lanes, 1 MB/s, the second run | 499: lanes, 10 MB/s |
| --- | --- | --- | --- | --- |
| the limit, for half; 90%; the last of the median block's nodes | 42; 113; 113 | 42; 113; 113 | 42; 113; 113 | 42; 113; 113 |
| in memory | 110; 170; 815 | 687; 754; never | 105; 161; 375 | 89; 144; 248 |
| on disk | 136; 185; 1,040 | 703; 826; never | 128; 194; 1,206 | 100; 157; 474 |
| at the client | 137; 188; 1,096 | 704; 832; never | 133; 202; 1,412 | 102; 159; 509 |
| the leader has sent, p50; p99 | 19; 70 | 62; 693 | 29; 684 | 13; 230 |
| **The quickest 90%:** flight; gathering; storing | 54; 83; 14 | 58; 1,198; 26 | 55; 53; 21 | 53; 35; 12 |
| **The slowest 1%:** the same | 57; 468; 161 | 54; 7,590; 84 | 60; 670; 310 | 79; 268; 109 |
| of those, at a tenth of the machines; in a tenth of the blocks | 100%; 47% | 78%; 75% | 46%; 76% | 54%; 72% |
| machines busy: median; p90 | 38%; 77% | 62%; 82% | 71%; 83% | 45%; 69% |
| cores: programs; kernel and interrupts; stolen | 9; 22; 15% | 14; 32; 18% | 23; 33; 15% | 11; 26; 12% |
| wire bytes for each of a block | 2.5 | 2.8 | 4.6 | 2.6 |

### What stands in the way

1. **The slowest machines set the tail.** Where the median one is 38% busy, a tenth are over 77%, and the slowest 1% of the pairs are all at a tenth of the machines. A leader on such a machine makes its whole block late: in lanes, the slowest 1% spent 614 ms waiting for their leaders.
2. **The law follows the median node, and so acts too late here.** With 2 MB, leaders were told 55 MB/s in the median while 43% of the pairs were late. Slow machines keep their duty as heads and relays, and what they hold back is then pushed and repaired everywhere.
   The law would need to count blocks that are late, and not only queues. That is a redesign, and was not begun.
3. **A stressed leader gives up its zones.** At 1 MB, a quarter of the blocks went out in one zone, and had a p99 of 408 ms or more, where most others had 240 to 380. At 2 MB every block did from slot 13 on.
4. **The kernel and the tunnels take twice the time that the programs do.** Jumbo datagrams had a mean of 2,300 and 3,400 bytes at the two nodes that I looked at with 2 MB, since a node's statuses, probes and pushes are short. Lanes of 3 kB blocks cannot fill any.

## 500 validators on 125 machines

From 15 to 21% of these machines' time was stolen. In every run about ten machines were over 80% busy, and took 100 ms to store what the median one stored in 15. Which ten changed from minute to minute.
**A p99 among 450 nodes is that of the worst machine,** so it says little about the build. These builds had no link-time optimisation. *Plain* is `72adb8e6`. *Filled* is that with the first form of the change below.

| load | build | p50 | p99 | within 1 s | needed a later wave | packets for a block | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 MB every 400 ms | `cc66ecaa` | 329 | 4,725 | 82.8% | 9,408 | | late |
| | plain | 117; 134 | 357; 972 | 99.97; 99.3% | 5,248; 6,391 | 1,629; 1,995 | held; late |
| | filled | 145; 141 | 414; 899 | 99.6; 99.9% | 2,784; 2,725 | 1,214; 1,211 | held; held |
| the same, with a power cut and a restart | plain | 119 | 641 | 99.9% | 5,423 | 2,039 | on time; 3 nodes were behind 8 s after the restart |
| 3 MB | plain | 324 | 3,093 | 84.8% | 11,736 | 3,152 | late |
| | filled | 261 | 3,154 | 87.8% | 9,380 | 2,203 | late |
| 4 MB, after 1 and 2 MB | plain | 812 | 7,113 | 66% of the signed bytes | | | late |
| | filled | 190 | never | 87% of them | | | late |
| 16 lanes, 1 MB/s, MTU 1,500 | `cc66ecaa` | 169 | 1,428 | 98.2% | 346 | | late, and its record has gaps |
| | plain | 134 | 748 | 99.8% | 1,060 | 16 | held |
| the same, from 0.64 up to 2 MB/s | plain | 143 | 1,066 | 98.7% | 6,988 | 19 | late; my time limit cut three records short |

One more run never began, since I had misspelt a setting.

**The zones held,** at five to seven, where `cc66ecaa` made up to 27. **The survey worked:** in 22 s the mean datagram grew to 2,300 to 3,200 bytes. So the earlier runs had probably begun too soon after their processes.

## Filling jumbo datagrams

A datagram holds only shreds that go the same way, and those come from [sets that a leader held back](runs.md). That hold shrinks to nothing as a block's end nears, so among 2,000 simulated nodes the mean run of a 2 MB block had 2.2 shreds, of the 8 that fit.

These are 200 simulated nodes at the five sites, with 4 MB blocks and an MTU of 9,000. The packets are means over the whole run, most of whose blocks were tiny.

| the leader on jumbo paths | link, Gbit/s | mean run | packets for a block | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| holds as on any other | 1 | 2.7 | 884 | 56 | 127 |
| holds for as long as it can catch up at its full pace | 1 | 3.0 | 826 | 56 | 127 |
| the same, and sends held sets at that pace | 1 | 2.9 | 848 | 56 | 127 |
| **waits for 8 sets, for up to 110 ms** | 1 | 5.6 | 604 | 76 | 151 |
| holds as on any other | 10 | | 657 | 50 | 127 |
| **waits for 8 sets** | 10 | | 520 | 56 | 128 |

So there is no free gain, and this is a trade. I took it, since the real machines needed half as many later waves, and networks with jumbo paths mostly have fast links. It costs 24 ms on a calm one of 1 Gbit/s.
The three trials are in `journal/unmerged/fill-trials.patch`. The first form let the old rule hold a ninth set, which made a second datagram for one shred. The merged one does not, and holds nothing under a grant.

**It does not rescue an overload.** At 4,500 packets a second for each node, 12% of the signed bytes were on time over the first 6 s, against 9%. On links of 100 Mbit/s it was 52% against 42.
With 150 nodes and one lane, an overload of one and a half times takes 5.5 s to come under control, where [the grid's](law.md) 24 nodes, which have no relays, take under 3.
