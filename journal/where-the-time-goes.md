# Where the time goes

[Later runs](full-size.md) found loads that hold, and have the newer table.

## The questions

1. **Among 2,000 real validators, what is a block waiting for, and how far is that from the least possible wait?** One machine carries 1,000 nodes with 250 kB, and has no real network between them.
2. **What load do those machines carry with wire format 7, the shards and the control law?** None of the three has run on more than one machine.

Thirty machines come first, to rehearse the scripts and choose the loads.

## The answers

**At full size every load that was offered collapsed, under `cc66ecaa` too. The main job took over 1 s where 113 ms is the least possible.** Among 120 validators, half of the brief's load is within twice that limit.
The first limit is the packets that a machine's tunnel carries among 500 peers. Kestrel meets it early, since its datagrams stay small, and it then sends more.

## The set-up

The machines were virtual, with 4 cores of mixed AMD EPYCs, an MTU of 9,000 and socket buffers of 32 MB. They stood at [the five sites](many-machines.md#the-set-up), and the network lost 15% of the packets.
Three quarters into a run, the launchers killed every node on a tenth of the machines; no power was cut. Four validators share a machine with its launcher and its tunnel. Among 2,000, each was held to one shard.
Blocks of one lane are streamed, for 12 s. Lanes are those of `sixteen-lanes`, scaled, for 8 s. Every run starts cold at its full load, 10 s after its processes. Each ran once, and none is left out.

*New* is the law's branch shortly before `ad204970`, built without link-time optimisation. The figures are from `kestrel report --breakdown`.

## The limit

**Time.** A block can be no sooner than one packet straight from its leader, plus what the leader's link still needs. That is 42 ms for half of the nodes, and 113 to 116 for the slowest 1%.

**Load.** A bare program sent datagrams to random machines, and read them. These are what the median machine received in a second, with the slowest in brackets.

| datagram | due after the loss | among 30 machines | among 500 |
| --- | --- | --- | --- |
| 1,200 bytes | 34,000 | 33,100 (30,900) | 32,300 (10,800) |
| | 68,000 | 48,300 (32,400) | **24,500** (10,900) |
| 8,400 bytes | 17,000 | 16,900 (14,400) | 17,000 (10,600) |
| | 34,000 | 32,000 (16,400) | 24,000 (7,100) |

So among 500 a machine takes about 32,000 small datagrams or 200 MB in jumbo ones, and **less once it is offered more.** The slowest take a third of that. At 1.4 received bytes for each of a block,
four validators could carry at most 7 MB/s in small datagrams and 35 in full jumbo ones, with nothing left for the slow machines or for the nodes' own work.

## The table

Times are in ms after the leader was due the last byte. The phases are the median block's: when half, 90% and the last of its nodes had finished.

| | 2,000: 8 MB every 400 ms | 2,000: 4 MB | 2,000: lanes, 3 MB/s, MTU 1,500 | 500: lanes, 40 MB/s | 500: 80 MB/s | 120: 4 MB |
| --- | --- | --- | --- | --- | --- | --- |
| the limit: half; 90%; last | 78; 113; 113 | 42; 113; 113 | 42; 113; 113 | 43; 113; 113 | 43; 113; 113 | 42; 113; 113 |
| the leader has sent, p50 | never | 1,117 | 210 | 118 | 296 | 9 |
| in memory | never | never | 790; 996; 2,607 | 365; 513; never | 1,077; 1,442; never | 65; 133; 145 |
| on disk | never | never | 868; 1,119; 4,064 | 389; 585; never | 1,103; 1,488; never | 73; 146; 173 |
| at the client | never | never | 883; 1,150; 4,869 | 395; 608; never | 1,111; 1,503; never | 74; 147; 177 |
| all pairs: p50; p99 | never | never | 903; never | 449; never | 1,207; never | **94; 216** |
| pairs within 1 s | 0% | 7% | 55% | 65% | 47% | 100% |
| MB/s signed; of that, on time | 6.7; 0 | 7.0; 0.7 | 2.4; 1.5 | 21.8; 16.6 | 26.9; 17.1 | 10; 10 |
| **Mean wait of the quickest 90% that came:** flight | 66 | 55 | 56 | 55 | 56 | 51 |
| gathering beyond that | 1,430 | 1,889 | 655 | 337 | 395 | 23 |
| storing; telling the client | 18; 2 | 16; 2 | 72; 17 | 30; 8 | 32; 8 | 9; 1 |
| **The machines' cores:** programs | 20% | 20% | 31% | 22% | 22% | 15% |
| kernel and interrupts | 42% | 42% | 43% | 43% | 44% | 30% |
| stolen; waiting for the disk; idle | 6; 1; 32% | 7; 1; 30% | 13; 3; 9% | 6; 3; 26% | 6; 4; 24% | 6; 1; 49% |
| nodes' packet and shard threads: running; queued | 20; 22% | 21; 23% | 26; 41% | 19; 34% | 20; 36% | 15; 10% |
| the tunnel's one thread, of a core | 75% | 74% | 71% | 72% | 72% | 48% |
| datagrams received a second; their mean size | 22,300; 1,520 | 22,600; 1,640 | 27,200; 1,200 | 23,800; 1,750 | 24,100; 1,890 | 16,800; 3,140 |
| wire bytes for each of a block | 1.8 | 1.8 | 4.8 | 2.5 | 2.4 | 1.7 |

`cc66ecaa` with 4 MB among 2,000 had 3.5% of the pairs within 1 s, and its leaders never finished 19 of the 30 blocks.

**Why the last were last.** Of the slowest 1% that came in lanes at full size, 94 to 100% were in a tenth of the blocks, and 81 to 100% needed repair. Only 19 to 31% were at a tenth of the machines.
So whole blocks failed everywhere, and slow machines were not the cause. Among 120 it is the other way round: 70% of the slowest 1% were at three machines, which were 62% busy against 50, and took 66 ms to store against 9.

## What stands in the way

1. **The tunnels were full.** In all five runs a machine received 22,000 to 27,000 datagrams a second, which is what the bare program got when it was offered too much.
2. **Datagrams were not jumbo.** At 1,600 bytes, 4 MB blocks need about 35,000 a second at each machine. At the 3,100 of the small run they would have fitted.
   [The survey](path-sizes.md#a-survey-in-place-of-2000-trials) may not have ended in 10 s, or may have failed on full tunnels; neither was recorded. Pushes and laps also go in short runs.
3. **The zones fell apart.** Leaders made 26 to 63 zones of five sites, from the first block on and under both builds, and later one. Their round trips were presumably mostly queues, their own probes' among them.
4. **A full network is still sent more.** First waves grew to 2.0 shreds for each data shred, and lanes took 4.8 wire bytes where 120 validators took 3.3. The law refused blocks, and yet only 63 to 76% of the signed bytes of lanes were on time, against its aim of 99.
5. **Leaders of 2,000 are slow.** One with 4 MB needed 1.1 s to send it.

The next run should begin at a load that holds, such as 1 MB every 400 ms, climb from there, and record `kestrel_jumbo_paths`. I sized these loads on 30 machines, which carry twice the packets. That was the wrong guess.

No node gave a wrong block. The three runs in lanes said `data_lost`, and their records were not kept. The same verdict on one overloaded machine came from eight blocks that were completed 0.7 to 5.3 s *after* their last read.
The checker now calls that falling behind. That this explains the large runs too is likely, and not shown.

## The rehearsals

These had 30 machines, with 120 validators unless the row says 30, and their loads lasted 6 to 16 s. The first two sets of runs shared machines from which 15 to 25% of the time was stolen, and the third had others with 4 to 9%. **So the builds cannot be compared across the sets.**

| set and build | load | p50 | p99 | outcome |
| --- | --- | --- | --- | --- |
| 1: `73dc30b1` | lanes, 3 MB/s, MTU 1,500 | 198 | 4,884 | late; `cc66ecaa` had 206 and 2,829 |
| | lanes, 10 and 20 MB/s | 600; 753 | never | collapsed |
| | 4 and 8 MB | 651; 7,745 | 6,514; never | collapsed |
| | 30: lanes, 40 and 80 MB/s | 136; 434 | 2,608; never | late; collapsed |
| 2: the same | lanes, 1 MB/s, MTU 1,500 | 153 | 988 | late; `cc66ecaa` had 177 and 1,240 |
| | 2 MB | 106 | 480 | late; `cc66ecaa` held, with 117 and 296 |
| | 30: lanes, 20 MB/s | 111 | 660 | late |
| | 30: 8 MB | 108 | 252 | all five held |
| 3: new | lanes, 0.64 MB/s, MTU 1,500 | 96 | 202 | all on time; one record was cut short by my time limit |
| | lanes, 3 MB/s, MTU 1,500 | 134 | 628 | all five held |
| | 4 MB | 94 | 216 | all five held |
| | 8 MB | 292 | 965 | late |
| | 30: lanes, 40 MB/s | 110 | 274 | all on time; three records were cut short |

The first set showed that trials of jumbo sizes never pay among many peers, that threads wait for a core twice as long as they run ([crowded cores](crowded-cores.md)), and bug 2230 on real processes.
