# Small gains on the packet thread, and what is left

**The aims of 600 and 1,000 MB/s, of 35, 220 and 30 CPU ms, and of a p99 of 3 ms are all still missed.** The profiles are flat. What remains needs
[shards](jobs.md) or less control traffic, and neither was begun.

## On a quiet machine

These are `0402c6d0` and `189703a9`, which also has that day's other work, as release builds on 32 cores of an EPYC without GFNI, with socket buffers of 32 MB and folders in memory.
Each ran six times, alternating in pairs. Two or three trials ran at once on separate cores. **A rate was tried for only 6 s from a cold start, and not for a minute.**
A trial is *clean* if it missed no block and no relayed shred. The benchmark also wants 99% of the blocks within 100 ms.

| | before | after |
| --- | --- | --- |
| 250 MB/s, 8 cores: clean; and within 100 ms | 4; 2 | 6; 6 |
| its p99 of relaying, ms | 46 to 115 | 27 to 30 |
| its packet thread, CPU ms for a block | 20.9 to 21.7 | 18.6 to 20.4 |
| 250 MB/s, 4 cores: clean; and within 100 ms | 0; 0 | 5; at most 1 |
| 320 MB/s, 8 cores: the same | 0; 0 | 4; 3 |
| 250 MB/s in 16 lanes, 4 cores: clean | 0 | 0 |
| of all those 24, failed in the first second | 13 | 0 |
| median stake at 20 MB/s, CPU ms | 64 to 75 | 66 to 76 |
| most stake | 382 to 454 | 378 to 429 |
| leader | 188 to 233 | 196 to 224 |

So the three costs at 20 MB/s have not measurably changed. Each of four changes was also switched off by itself, at 250 MB/s on 8 cores. All those trials were clean.

| without | relaying's p50, ms | its p99 | workers, CPU ms |
| --- | --- | --- | --- |
| nothing | 3.4 to 3.8 | 27 to 30 | 21.8 to 24.8 |
| workers for a node that is behind | 3.4 to 4.2 | 28 to 77 | 20.8 to 23.1 |
| the second line in the reader's queue | 4.6 to 7.8 | 32 to 36 | 22.0 to 24.1 |
| fewer wake-ups for jobs | 3.2 to 3.7 | 26 to 27 | 25.3 to 26.6 |
| slabs made ready by workers (`7c6e1188`), which was then removed | 3.3 to 3.9 | 26 to 32 | 20.4 to 22.7 |

## Each change

These are from a Zen 5 machine at a load of 100 to 400, with socket buffers of 4 MB. One binary's CPU time varies by a fifth there, so trust the counts and shares most.
A share is of a profile from before the change, and so is the most that the change can gain.

| change | what was seen | outcome |
| --- | --- | --- |
| Workers for a node that is behind | See [bug 491](bugs/491-a-cold-node-missed-blocks.md). | kept |
| A worker is woken for a long queue, and wakes the packet thread when that is empty | Handing out jobs fell from 4.6% of the packet thread to 2.6%. | kept |
| Send threads wake each other | Waking them fell from 3.5% of that thread to 1.8%. | kept |
| Shreds to relay have their own line in the reader's queue | Relaying's p50 / p99 went from 2.3 / 13 to 2.2 / 11 ms at 160 MB/s, and from 3.9 / 36 to 2.6 / 19 at 200. At 250, where all four runs lost packets, from 7.3 / 35 and 5.9 / 54 to 5.1 / 65 and 3.9 / 32. | kept |
| A status no longer looks up every live place | Statuses were 12.6% of the thread with 16 lanes. Not timed by itself. | kept |
| Two lists get their room at once | Growing them was 2.8%. Not timed by itself. | kept |
| A leader's review observes only its panel, and selects a quantile without sorting | Those were 11% of its packet thread. In one pair that thread went from 144 to 140 ms, while the unchanged send threads rose by 8%. | kept |
| Frames of 512 kB on the Unix socket | The API's thread went from 17.2 to 13.7 ms for a published block, in the same pair. | kept |
| A fast stream's runs do not shrink, if they take under 5 ms (`cded286b`) | At 200 MB/s, runs out grew from 4.6 to 5.2. I had expected twice that. The leader's link is then nearly full, so its sets already leave in groups, and loss splits every run. | removed: an eighth fewer sends is not worth 5 ms |
| Touching a batch's rows before the copies (`13e4ace5`) | The thread took 22.1, 23.1 and 20.8 ms for a block, against 20.7, 22.5 and 18.3 without. | removed |
| An arena of glibc for each thread, by a preloaded library | At 160 MB/s a block took 90, 90 and 90 ms, against 98, 96 and 98. Memory rose from about 231 MB to 254, 288 and 253. | not built, for the memory |

## `Publish`

Its 70 MB/s was the leader's pace, and no cost. Links that are not declared count as 1 Gbit/s unless full blocks need more, even at a node with no peers.
With `throughput calls --slot-ms 10`, two runs of 30 blocks gave 473 and 347 MB/s through the library, 425 and 219 over a Unix socket, and 355 and 227 over TCP.
That is another way of measuring, and not a gain. Each call waits for coding, signing and the disk in turn.

## What is left

At 160 MB/s the median node took 78 to 98 ms for 8 MB, against a floor of 28 to 40 for less than half as much relaying. In the run of 78:

| threads | ms | where it goes | what would remove it |
| --- | --- | --- | --- |
| send | 27 | 83% kernel, for 4,100 sends of 4.7 packets | relays that keep their leaves across trees |
| packet | 18 | copying bare shreds to cold rows 23%, whole shreds 16%, jobs and their results 16%, runs and the outbox 15%, timers 8%. The allocator is a tenth of all. | shards |
| workers | 12 | coding and hashing a quarter, signatures a fifth, the kernel a third | an allocator without a shared lock; one signature for a run |
| receive | 9 | 66% kernel, and most of the rest is the copy to the queue | shards that read for themselves |
| write | 9 | 84% kernel, for a folder in memory | |
| API | 3 | the benchmark reads every block back | |

The shares are from separate profiles, at 160 and 250 MB/s.

At 250 MB/s that node relays about 5.5 Gbit/s, in bursts, and paces itself for a link of 10. So a part of its p99 is probably its link, and not its processor. That was not tested.

Three quarters of a leader's sends are maps and probes, and coding, hashing and signing are under a tenth of its packet thread. The node of most stake spends two thirds of its time in the kernel's sends, at 3.1 packets each.

No test was renamed, rewritten or removed.
