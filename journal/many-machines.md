# Full blocks among 250 machines, and lanes among 2,000 validators

## The questions

1. **Do 250 validators carry 8 MB every 400 ms, within a fifth of the simulator's p99?** Full blocks have been on time among 50 real validators at most, and the simulator missed
   the collapse of 125. One machine of 32 cores carries about 50 such nodes. Each needs four cores where tunnels share them, so this takes 250 machines and 1,000 cores.
2. **Do 2,000 real validators keep the promises with 16 lanes every 50 ms, at the largest blocks that the machines carry? Is their control traffic what the simulator says?**
   One machine carries 1,000 nodes with one lane and 2.5 blocks a second. This is twice the nodes and 320 blocks a second.
3. **On 125 machines of two cores, does recovery now beat the first wave alone at 8 MB?** [It was level](small-machines.md) before turns and runs came in. The limit there is the tunnels, which one machine lacks.

The network itself delays packets and loses 15% of them. In the first two, a tenth of the machines lose power in mid-run.

## The set-up

The machines were virtual, with AMD EPYC cores and an MTU of 1,500. A fifth stood at each site. Round trips in ms were 14, 84, 226 and 156 from `fra` to `lon`, `nyc`, `tyo` and `sin`; 72, 216 and 166 from `lon` to the
last three; 164 and 226 from `nyc`; and 70 from `tyo` to `sin`. `five-sites.csv` lists those, and 2 within a site. Socket buffers were limited to 4 MB. No run is left out. This is the first question's scenario:

    name = "full-on-250"
    seed = 81
    slots = 50
    settle_s = 5
    [validators]
    count = 250
    [blocks]
    size = "8MB"
    [network]
    external = true
    latency = "file:five-sites.csv"
    sites = ["fra", "lon", "nyc", "tyo", "sin"]
    hosts = 250
    loss = 0.15
    link_mbit = 700
    # At 10 s, a tenth of the machines lose power.
    [[fault]]
    kind = "crash"
    pick = "hosts:3,4,8,12,20,33,81,83,104,106,110,121,127,132,135,145,153,161,174,175,181,184,197,212,234"
    from_slot = 25
    external = true
    margin_ms = 2500

The second has 2,000 validators of one core, 100 slots of 50 ms, `settle_s = 4`, links of 400 Mbit/s, and the cut at slot 50 with a margin of 1,200 ms. Its lanes, feed and roots are those of `sixteen-lanes`, with `max = "160kB"`.
The third is that of [the earlier runs](small-machines.md).

## 1. Full blocks among 250: carried, but just over a fifth slower

| commit | cores | seed | promises | p50 | p99 | longest | zones | wire | control |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `b8c68b76`, **simulated** with the old costs | 4 | 82 | held | 75 | 157 | 179 | 4 | 1.69 | 435 |
| `b8c68b76` | 4 | 81 | held | 170 | 707 | 2,844 | 1 to 37 | 1.76 | 538 |
| `b8c68b76` | 4 | 82 | held | 132 | 330 | 414 | 1 to 10 | 1.63 | 504 |
| the same with stripes | 4 | 81 | held | 336 | 530 | 598 | | 1.73 | 497 |
| `b31517e2` | 8 | 81 | held | 90 | 194 | 259 | 4 | 1.57 | 467 |
| `b31517e2` | 8 | 82 | held | 97 | 189 | 311 | 4 | 1.60 | 464 |

The median machine was 48% busy with four cores, and 26% with eight. A machine that loses power takes its counts with it, so the real wire bytes are a few per cent too low.

On four cores a calm block had a p99 of 160 to 230 ms. The tail came with two things that the simulator never showed, since its nodes never stall:

- **Four or five blocks of a run went out in one zone,** with a p99 of 280 to 825 ms. On seed 82 their leaders were just then told a capacity of 24 to 33 MB/s in place of 42, and a block of over half of a measured capacity gives up its zones.
- **The zones fell apart, and stayed so.** A position was the least of only three round trips, which can all meet one queue. `7db00439` mended that.

Neither came back in the later runs. Those had both newer code and twice the cores, because they shared the second question's machines, so **they do not show which of the two helped.**
With stripes, the leader's last shred left 100 to 360 ms after its last byte, against about 25 with relay maps. The cause was not looked for.

## 2. Lanes among 2,000: held at 2 kB, and not at 6

All are at `b31517e2`. A run has about 2.5 million pairs. Packets are those of the median machine, for each second.

| mean block | seed | late blocks | within 1 s | p50 | p99 | worst lane | control | busy | packets sent | dropped before the tunnel | most memory, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 kB, **simulated** | 91 | 0 of 1,480 | 100% | 54 | 126 | 127 | 641 | | | | |
| 2 kB | 91 | 0 of 1,398 | 100% | 117 | 227 | 375 | 702 | 75% | 30,000 | 0 | 50 |
| 6 kB | 92 | **946** of 1,452 | 94% | 291 | 2,748 | 5,809 | 1,572 | 80% | 57,000 | 950 | 84 |
| 12 kB | 93 | **1,286** of 1,436 | 46% | 1,151 | never | never | 1,983 | 83% | 67,000 | 3,000 | 103 |

At 6 kB the other four promises held. At 12 kB leaders refused 12 blocks of the chain, so no node caught up and durability failed too. Four tips of a root were refused in that run, which was not examined. No block was wrong or lost.

**The control traffic is what the simulator says, to within a tenth,** while the machines keep up:

| packets a second | shown | wish | grant | probe | alive | status | probes of the path's width |
| --- | --- | --- | --- | --- | --- | --- | --- |
| simulated, 2 kB | 282 | 112 | 82 | 70 | 54 | 32 | 0 |
| real, 2 kB | 275 | 123 | 90 | 87 | 66 | 31 | 20 |
| real, 12 kB | 114 | 582 | 411 | 182 | 125 | 290 | 24 |

**Under overload it nearly triples, mostly in wishes and grants.** Leaves probably take late feeders for failed ones, and look for others, which adds packets just where packets are the limit.

**The simulator's waits are half the real ones.** A real node spent 2.2 CPU ms on each block, with storing it and serving it to the launcher. That is 0.7 of its core, and [the model charges little of it](simulated-costs.md#the-second-fit-which-is-in-force).

I sized this on 30 such machines with 240 validators, at `b8c68b76`, with links of 200 Mbit/s and no power cut. There 2 kB held, with a p99 of 213 ms. 16 kB broke timeliness, with 98.8% within 1 s and a p99 of 1,037.
So I guessed that 2,000 would carry 6 kB, which was wrong. Sizes between 2 and 6 kB were not tried.

## 3. Machines at their limit: better again, and still missed

These are at `3eb423ad`. The two settings ran alternately on the same machines.

| block | recovery | within 1 s, on seeds 71, 72 and 73 | p50 | wire | refused blocks | packets that met full queues | busy |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 MB | all | 100%, with a p99 of 197 | 106 | 1.77 | 0 | 0 | 56% |
| 8 MB | all | 79%, 87%, 93% | 472, 402, 367 | 1.89, 1.97, 2.05 | 2, 1, 0 | 29,000; 120,000; 63,000 | 71 to 79% |
| 8 MB | first wave alone | 91%, 87%, 90% | 216, 219, 233 | 1.80, 1.79, 1.79 | 1, 2, 0 | 2,000; 11,000; 6,000 | 60 to 68% |

The mean rose from 70% to 86%, but that of the first wave alone rose from 67% to 89%. Refusals are no longer most of the miss. Recovery takes another tenth of the machines, overflows ten times as many packets,
and nearly doubles the median wait. In return the nodes catch up: on seed 73 all did, and without it 113 did not.

## Runs that went wrong

- A first run of 250 machines at 4 MB never began, since the command reached the machines after its start.
- The sizing run at 6 kB never began either. The run before still held its ports, because reading 1,920 blocks back took up to 15 s.
- Two rehearsals on 15 machines, with 2 MB and a third cut, held with a p99 of 245 and 263 ms. The simulator gave 294 for the first.
