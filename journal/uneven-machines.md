# Three times the load on uneven machines

## The questions

1. **What does a node send on real machines, by kind and size, and why does the first wave fall short there?** One machine has no tunnel whose cost is per datagram, and its first waves do not fall short.
   125 machines with four validators each are the fewest that have both that limit and relays.
2. **What do the changes gain on the same kind of machines?** That takes 125 again.
3. **What is the largest block that 2,000 validators then carry, against `c58a1831`?** That takes 500, once.

## The answers

**Among 2,000 real validators, 2 MB every 400 ms held, and 3 MB held in one run of two. On the same machines `c58a1831` was late at 1 MB.** The aim of 3 MB at a p99 of 500 ms is missed: the better run had 576.
Among 500, 2 MB held three times of three and 4 MB twice of three, where `c58a1831` held neither once. **Lanes of small blocks got worse.** No run gave a wrong block or lost data.

[The lag](lag.md), [slow leaders](slow-leaders.md), [fewer datagrams](fewer-datagrams.md) and [the leader's link](uplink-and-fresh-leaders.md) have the changes, and what each gains in the simulator. On real machines they ran only together.

## The set-up

The machines were virtual, with four cores and four validators of one shard each, at [the five sites](many-machines.md#the-set-up). The network lost 15% of the packets, and 4 to 15% of the machines' time was stolen.
Processes started 18 to 25 s before the first slot, and the load lasted 12 s. Times are in ms after the leader's last byte. A block is *late* if over 1% of the nodes did not have it on time. This is the scenario of 2,000:

    slots = 30
    settle_s = 6
    validators = { count = 2000, shards = 1 }
    blocks = { size = "3MB" }
    [network]
    external = true
    latency = "file:five-sites.csv"
    sites = ["fra", "lon", "nyc", "tyo", "sin"]
    hosts = 500
    loss = 0.15
    mtu = 9000
    link_mbit = 700
    [[fault]]
    kind = "crash"
    pick = "hosts:..."      # 49 machines
    from_slot = 15
    external = true
    margin_ms = 3000

The power of those 49 was cut 3 to 6 s into the load. Among 500, the launchers kept 4.8% of the nodes down, and killed as many more halfway.
On the 500 machines, each also sent every other one a byte every 10 s, since an idle tunnel takes seconds to open.

## 1. The datagrams, before any change

**The study's scenario has no `network.mtu`, so the launcher held its datagrams to 1,500 bytes, whatever the network carried.** With that scenario I got the study's figures. With `mtu = 9000` the unchanged code carried 4 MB once, on other machines.
So the study's runs were probably not in jumbo datagrams, and only the alternating runs below show a gain. The counts come from `unmerged/census.patch`, and are what a node sent in a second, among 500.

| datagrams; shreds in each | `ebc4fa0f`, 2 MB, MTU 1,500 | `f92a78cf`, the same | `ebc4fa0f`, 4 MB, MTU 9,000 | `f92a78cf`, the same | `f92a78cf`, 6 MB |
| --- | --- | --- | --- | --- | --- |
| first wave, bare | 5,943 | 6,152 | 2,680; 4.4 | 2,268; 5.6 | 2,934; 5.4 |
| first wave, whole | 992 | 1,039 | 580; 4.2 | 561; 4.7 | 697; 4.6 |
| pushes | 1,497 | 563 | 859; 2.5 | 42; 5.7 | 182; 5.3 |
| laps | 603 | 24 | 13 | 66 | **4,988; 1.5** |
| probes and their answers | 223 | 124 | 192 | 79 | 256 |
| statuses | 129 | 67 | 78 | 81 | 213 |
| all | 9,448 | 8,024 | 4,464 | 3,159 | 9,597 |
| wire bytes for each of a block | 2.46 | 2.06 | 2.17 | 1.81 | 2.48 |

The columns of the two builds are from different machines, and the second run of 4 MB had a power cut in place of the two crashes.

- **Nine tenths of the pushes were blind,** mostly to the dead. They were about 0.45 of the wire bytes, also at 1 MB, where all was on time.
- **The first wave is late, and not short.** With no later waves and no repair, the typical block was complete at 96 to 99% of the nodes, and the wire was 1.77. Losses were independent, also within one send of 7 or 40 datagrams.
  A push races a first wave that is a little late for 7 to 20% of a calm block's pairs. The rest of the later waves were whole blocks, whose leader's machine was busy, and the blocks after those.
- **Large stake brings the most duty and the most slots.** One node sent 6.9 bytes for each of a block, and all four of its own blocks were slow.
- **Stripes are no way out** for one lane: 25 of 27 blocks were late, at a wire of 3.8.

Those first runs also had 1 MB on time, and 22 of 25 blocks of 3 MB late, at an MTU of 1,500. The records of three more runs were lost, since I gave their machines back before I saw that the copying had failed.

## 2. Among 500

Each pair ran one after the other on the same 125 machines, with one seed. *New* is `33e4e1c6` above the line, and `f92a78cf` with the census below it. No block was refused unless the row says so.

| block, MTU | late blocks: `c58a1831` | new | within 1 s, % | new | p50; p99 | new |
| --- | --- | --- | --- | --- | --- | --- |
| 2 MB, 9,000 | 17 of 27 | **0** | 99.0 | 100 | 133; 890 | 118; 333 |
| | 1 of 26 | **0** | 98.4 | 100 | 134; 1,021 | 117; 310 |
| | 2 of 29 | **0** | 98.4 | 100 | 146; 1,028 | 124; 430 |
| 4 MB | 29 of 30 | **0** | 88.1 | 99.9 | 176; never | 136; 490 |
| | 25 of 30 | 1 | 75.7 | 96.6 | 307; 8,946 | 148; 2,773 |
| | 23 of 28 | **0** | 94.6 | 100 | 153; 6,375 | 123; 316 |
| 5 MB | 23 of 26 | 14 | 95.4 | 99.0 | 199; 5,963 | 163; 1,057 |
| 2 MB, 1,500 | 12 of 27 | **0** | 95.3 | 100 | 146; 1,142 | 106; 266 |
| *earlier* | | | | | | |
| 2 MB, 1,500 | 11 of 27 | **0** | 99.0 | 100 | 134; 1,031 | 115; 303 |
| 3 MB, 1,500 | | 4 of 28 | | 99.7 | | 150; 759 |
| 4 MB, 9,000, a power cut | | **0** of 25 | | 100 | | 142; 399 |
| 6 MB | 24 of 30, and 5 refused | 29 | 17.5 | 25.9 | 3,623; never | 1,422; 10,787 |
| 8 MB | 18 of 30, and 11 refused | 29 | 6.7 | 16.2 | never | 12,999; never |

My time limit cut some slow machines' records short at 6 and 8 MB, in the first old run of 4 MB, and in the new one of 5 MB. The later runs were four groups of the 500 machines, side by side.

## 3. Among 2,000

*New* is `33e4e1c6`, which lacks the last fixes of [3820](bugs/3820-longer-routes-made-relays-shed.md) and of the law. The runs are in their order, but for the lanes, which came before the last three. Every block was judged, and none of one lane was refused.

| block | build | late blocks | within 1 s, % | p50 | p99 | wire | datagrams for a block | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 MB | new | 0 of 27 | 99.95 | 124 | 338 | 2.27 | 1,048 | **all five held** |
| | `c58a1831` | 2 of 27 | 95.2 | 153 | 2,393 | 2.57 | 1,403 | late |
| 2 MB | `c58a1831` | 22 of 29 | 71.2 | 396 | 5,377 | 2.78 | 2,461 | late; one node ended behind |
| | new | 0 of 29 | 99.87 | 126 | 590 | 2.03 | 1,421 | **all five held** |
| 3 MB | new | 0 of 29 | 99.81 | 166 | 576 | 2.02 | 1,675 | **all five held** |
| | `c58a1831` | 25 of 29 | 57.8 | 689 | never | 2.68 | 3,166 | collapsed |
| 4 MB | new | 5 of 29 | 97.5 | 171 | 1,273 | 2.02 | 2,090 | late; one machine ended behind |
| 3 MB | new | 1 of 30 | 96.5 | 148 | 2,450 | 1.98 | 1,610 | one block was late everywhere |
| 5 MB | new | 28 of 28 | 9.0 | never | never | 1.83 | 4,024 | collapsed |

**Lanes missed their aim, and did worse than in the release** ([bug 3862](bugs/3862-lanes-at-the-processors-limit-do-worse.md)). These are 16 lanes of 50 ms with 2 MB/s in all, at an MTU of 1,500, for 8 s. The power was cut after 1.5 s. Both records have gaps.

| build | late blocks of 2,265 | refused | within 1 s, % | p50 | p99 | wire | the median machine, busy |
| --- | --- | --- | --- | --- | --- | --- | --- |
| new | 2,116 | 14 | 82.7 | 461 | never | 5.77 | 87% |
| `c58a1831` | 828 | 0 | 95.5 | 239 | 1,697 | 6.11 | 80% |

## Where the time goes

| ms, among 2,000 | new, 1 MB | new, 3 MB, the first run | new, 4 MB | `c58a1831`, 3 MB |
| --- | --- | --- | --- | --- |
| the limit, for half; 90%; the last of the median block's nodes | 42; 113; 113 | 42; 113; 113 | 78; 113; 113 | 42; 113; 113 |
| in memory | 96; 158; 521 | 140; 189; 962 | 142; 196; never | 494; 901; 13,735 |
| on disk | 115; 178; 670 | 156; 222; 1,111 | 154; 222; never | 510; 945; 13,947 |
| at the client | 116; 179; 693 | 156; 223; 1,152 | 156; 227; never | 511; 952; 14,180 |
| the leader has sent, p50; p99 | 25; 57 | 44; 70 | 36; 269 | 79; 1,313 |
| **The quickest 90%:** flight; gathering; storing | 50; 48; 15 | 55; 83; 15 | 58; 105; 18 | 57; 1,382; 17 |
| **The slowest 1%:** the same | 70; 262; 160 | 64; 543; 215 | 79; 1,611; 100 | 60; 10,897; 25 |
| of those, at a tenth of the machines; in a tenth of the blocks | 100%; 20% | 100%; 27% | 73%; 77% | 36%; 97% |
| machines busy: median; p90; those of the slowest 1% | 33; 63; 74% | 50; 75; 85% | 62; 80; 80% | 60; 81; 68% |
| cores: programs; kernel and interrupts; stolen; idle | 10; 17; 11; 61% | 17; 27; 10; 45% | 20; 33; 10; 35% | 17; 35; 11; 36% |

The limit in time is one packet straight from the leader. At 3 MB, 90% of the nodes are within twice that, and the p99 is five times it.
The limit in load is about 5.5 MB, which is what the slowest machines receive in full jumbo datagrams, with no duty and no work of their own. The 2 to 3 MB that hold are 36 to 55% of that.

## What stands in the way

1. **The p99 is the slowest machines' own.** At 3 MB all of the slowest 1% were at a tenth of the machines, which were 85% busy. They took 543 ms to gather a block and 215 to store it, against 83 and 15. Only fewer datagrams for each block, or more processor, helps them.
2. **A slow leader still makes a block late now and then.** The second run of 3 MB failed by one block, whose leader's machine was 78% busy. The one failed run of 4 MB among 500 also had one such block. It was not traced whether their leaders stood out in time.
3. **Beyond the limit, laps make the collapse.** They hold 1.5 shreds a datagram, and at 6 MB among 500 they were more datagrams than the first wave. Leaders then shift to the safe gear, with 256 shreds a set in one zone.
4. **Leaders are not told the truth.** They were told 38 MB/s in the median at every load, which is three times one that collapses. Healthy nodes are late without a growing queue, so the median has no grant.
   At 6 and 8 MB among 500, `c58a1831` refused 5 and 11 blocks and told 15 and 12 MB/s, where `f92a78cf` refused none. That is worse, and was not traced.
5. **Lanes of small blocks are short of processors, and not of tunnels alone.** The programs took 34% of the cores and the kernel 40, and 11% were idle. The packet threads ran for 29% of the machine's time, and waited for a core for 42%. No change here lowers the cost of a block.

## Not done

`too_slow`, `is_starved` and `fears_bursts` are still there, and bugs 2880, 3051 and 3071 were not worked on. The check for harm ran on scenarios of 210 nodes and on builds along the way, and not on the grid's harmless cases.
