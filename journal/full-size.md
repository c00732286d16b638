# What 2,000 real validators carry

## The questions

[Every load collapsed](where-the-time-goes.md) on 500 machines, and the records did not show why datagrams stayed small or why zones fell apart.

1. **Why did they?** One machine has no tunnel whose packets are the limit. 125 machines with four validators each are the fewest that have both that limit and relays.
2. **What is the highest load that 2,000 validators carry, with a tenth of the machines losing power? What happens at twice that, and under `cc66ecaa`?** That takes 500 machines.

The set-up is [the earlier one](where-the-time-goes.md#the-set-up), but the processes start 10 to 24 s before the first slot. Builds have no link-time optimisation. Each run was made once, and none is left out.
Times are in ms after the leader's last byte. One packet sent directly has a p99 of 113.

## 500 validators on 125 machines

From 15 to 21% of these machines' time was stolen. In every run about ten machines were over 80% busy, and took 100 ms to store what the median one stored in 15. Which ten changed from minute to minute.
**A p99 among 450 nodes is that of the worst machine,** so it says little about the build. *Plain* is `72adb8e6`. *Filled* is that with the first form of the change below.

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
