# Against gossipsub and Commonware, on real processes

## The problem

At `8f3efd57` Kestrel lost to its peers on small blocks, in small clusters and on a LAN. [One hop and fast links](small-blocks.md) were built for that, and had been measured only in the simulator.

## Method

[peers/end-to-end](../peers/end-to-end/README.md) describes the contestants, the networks and each figure. Kestrel was `b90823a8`, on an otherwise idle AMD EPYC VM with 32 cores.
[The last section](#again-at-3eb423ad) repeats it all on a later commit.

    peers/end-to-end/run.sh --at-once 8 --runs 1 --scenarios NAME

Each scenario without loss ran three times. **Each with loss ran only once,** for lack of time. No run is left out. No node died, and no block had a wrong hash.

**The eight contestants ran side by side,** 50 ms apart in the slot, so up to 128 nodes shared the cores. With 1 MB among 16, a node's threads waited for a core for 9 to 26 ms a block in Kestrel,
12 to 21 in `cw-coded`, and 18 to 37 in gossipsub. So the margin of that row without loss is uncertain. One contestant at a time is the default, and was not measured.

## Results

Waits are in ms, as medians over the runs.

| row | p50: transport | p50: full-node | p50: best peer | p99: transport | p99: full-node | p99: best peer |
| --- | --- | --- | --- | --- | --- | --- |
| wan-16, 1000 kB | 70.1 | 74.5 | 103 (cw-coded) | 78.3 | 80.9 | 110 (cw-coded) |
| wan-16, 100 kB | 38.7 | 40.2 | 34.1 (gossip-8) | 40.1 | 41.6 | 39.8 (gossip-flood) |
| wan-16, 2 kB | 26.5 | 27.6 | 26.2 (cw-broadcast) | 27.7 | 28.8 | 27.5 (gossip-flood) |
| wan-4, 1000 kB | 56.7 | 57.2 | 55.6 (cw-coded) | 59.0 | 60.0 | 58.1 (cw-broadcast) |
| wan-4, 100 kB | 28.4 | 29.2 | 28.2 (cw-broadcast) | 29.3 | 30.1 | 28.8 (cw-coded) |
| wan-4, 2 kB | 26.3 | 26.9 | 25.9 (cw-broadcast) | 27.0 | 28.2 | 26.2 (cw-broadcast) |
| lan-4, 1000 kB | 10.6 | 11.2 | 6.7 (cw-broadcast) | 17.1 | 15.4 | 9.8 (cw-broadcast) |
| lan-4, 100 kB | 1.8 | 2.6 | 1.4 (cw-broadcast) | 2.4 | 3.8 | 2.2 (cw-coded) |
| lan-4, 2 kB | 1.0 | 1.8 | 0.7 (cw-broadcast) | 1.4 | 2.5 | 1.2 (cw-coded) |
| loss-1, 100 kB | 39.1 | 40.7 | 76.2 (cw-coded) | 40.8 | 42.8 | 106 (cw-coded) |
| loss-1, 1000 kB | 72.9 | 77.7 | 193 (cw-broadcast) | 81.3 | 87.0 | 277 (cw-coded) |
| loss-5, 100 kB | 40.3 | 41.0 | 134 (gossip-flood) | 43.3 | 43.1 | 208 (cw-coded) |
| loss-5, 1000 kB | 73.5 | 77.2 | 224 (cw-broadcast) | 81.4 | 85.6 | 480 (cw-coded) |
| loss-15, 100 kB | 41.6 | 42.4 | 204 (gossip-flood) | 44.2 | 45.4 | 425 (cw-coded) |
| loss-15, 1000 kB | 72.7 | 76.1 | 758 (cw-coded) | 85.2 | 82.3 | 1995 (cw-coded) |

| | full node at `8f3efd57` | transport | full node | best peer | aim | met by the transport |
| --- | --- | --- | --- | --- | --- | --- |
| 16 nodes, 2 kB: p99 | 57 | 27.7 | 28.8 | 27.5 | 28 | yes |
| its wire bytes | 25 | 7.9 | 8.0 | 1.2 | 4 | **no** |
| its CPU ms | 8 | 3.6 | 5.6 | 0.7 | 1.5 | **no** |
| 4 nodes, 100 kB: p99 | 59 | 29.3 | 30.1 | 28.8 | 30 | yes |
| 16 nodes, 100 kB: p99 | 64 | 40.1 | 41.6 | 39.8 | 42 | yes |
| 4 nodes, 1 MB: p99 | 72 | 59.0 | 60.0 | 58.1 | 57 | **no** |
| LAN, 2 kB: p50 | 5.3 | 0.99 | 1.8 | 0.66 | 1.0 | barely |
| LAN, 1 MB: p50 | 16 | 10.6 | 11.2 | 6.7 | 6 | **no** |
| 1 to 15% loss: p99 over the best peer's | | 0.04 to 0.38 | 0.04 to 0.40 | 1 | 0.5 | yes |

The first column came from an earlier form of the harness on five shared cores, so some of each gain may be the machine's. No change was measured by itself here.
The next leader's wait, other node counts and RaptorCast were not measured.

## Where Kestrel still loses

The causes are inferred from these figures and the design. None was tested by changing it.

- **1 MB on a LAN is 4 ms behind,** and its worst p99 was 18.6 ms. It took 1.85 wire bytes, against 1.15 for the same block at 25 ms, so it seems to be relayed.
  The formula for one hop weighs only the link's time against the delay, and on a LAN most of a hop's cost is processing.
- **A 2 kB block costs each node 16 kB.** The simulator gave half of that. Three shreds are about 4 kB, so most is traffic that does not shrink with the block. We did not break it down.
- **A slot costs over 3 ms of CPU however small its block is,** among 4 nodes as among 16, and the ledger adds 2 ms. Timers and control packets are the likely cause.
  `cw-broadcast` takes less CPU and fewer bytes in every row, since it does not sign, code or relay.
- **Without loss, the p99 trails the best peer by 0.2 to 0.9 ms in the other rows,** but for 1 MB among 16, which Kestrel wins. It codes, signs and verifies on the way.
- **The p50 of 100 kB among 16 is 38.7 ms against `gossip-8`'s 34.1.** That leader serves only about half of the nodes, which are done sooner, and its p99 is 64 ms.

## Every run

Wire bytes and CPU are medians, and the wait for a core is the worst run's. L means that in some run the switch was 5 ms late with over 1% of the packets. N means that some blocks had not come by the end.

| row | contestant | p50 of each run | p99 of each run | wire bytes | CPU ms | core wait ms | notes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| wan-16, 1000 kB | transport | 71.4, 69.0, 70.1 | 80.7, 78.3, 78.1 | 1.49 | 14.8 | 12 |  |
| wan-16, 1000 kB | full-node | 74.5, 74.5, 73.0 | 80.9, 85.2, 78.4 | 1.55 | 18.5 | 16 |  |
| wan-16, 1000 kB | gossip-5 | 137, 127, 127 | 210, 192, 187 | 4.45 | 30.2 | 28 |  |
| wan-16, 1000 kB | gossip-8 | 124, 125, 121 | 196, 179, 189 | 6.23 | 43.2 | 37 | L |
| wan-16, 1000 kB | gossip-flood | 145, 141, 141 | 216, 189, 195 | 4.90 | 34.2 | 32 | L |
| wan-16, 1000 kB | cw-broadcast | 155, 157, 364 | 395, 396, 384 | 1.04 | 5.2 | 3 |  |
| wan-16, 1000 kB | cw-coded | 104, 101, 103 | 113, 107, 110 | 2.95 | 15.7 | 14 | L |
| wan-16, 1000 kB | bare-tcp | 148, 149, 148 | 157, 154, 158 | 1.04 | 1.8 | 2 |  |
| wan-16, 100 kB | transport | 38.9, 38.7, 38.5 | 40.4, 40.1, 39.9 | 1.30 | 5.9 | 4 |  |
| wan-16, 100 kB | full-node | 40.2, 40.7, 39.8 | 41.6, 44.5, 41.4 | 1.30 | 8.1 | 6 |  |
| wan-16, 100 kB | gossip-5 | 58.9, 58.1, 57.9 | 88.2, 88.0, 86.7 | 4.61 | 4.5 | 4 |  |
| wan-16, 100 kB | gossip-8 | 33.5, 34.1, 34.1 | 63.6, 63.9, 63.6 | 6.71 | 6.9 | 6 |  |
| wan-16, 100 kB | gossip-flood | 37.6, 37.6, 37.6 | 40.0, 39.7, 39.8 | 6.40 | 5.7 | 5 |  |
| wan-16, 100 kB | cw-broadcast | 37.6, 37.5, 37.4 | 42.1, 41.1, 40.1 | 1.04 | 0.9 | 0 |  |
| wan-16, 100 kB | cw-coded | 55.6, 55.7, 55.4 | 57.7, 58.0, 58.4 | 2.99 | 3.1 | 3 |  |
| wan-16, 100 kB | bare-tcp | 37.2, 37.0, 37.2 | 39.3, 37.4, 39.4 | 1.04 | 0.3 | 0 |  |
| wan-16, 2 kB | transport | 26.7, 26.5, 26.4 | 28.0, 27.2, 27.7 | 7.94 | 3.6 | 2 |  |
| wan-16, 2 kB | full-node | 27.9, 27.5, 27.6 | 28.9, 28.8, 28.7 | 8.03 | 5.6 | 4 |  |
| wan-16, 2 kB | gossip-5 | 52.0, 51.8, 51.8 | 78.2, 78.2, 77.7 | 5.74 | 1.6 | 2 |  |
| wan-16, 2 kB | gossip-8 | 26.8, 26.4, 26.5 | 53.5, 53.1, 53.4 | 8.90 | 2.4 | 2 |  |
| wan-16, 2 kB | gossip-flood | 26.5, 26.3, 26.4 | 27.7, 27.1, 27.5 | 7.45 | 1.7 | 2 |  |
| wan-16, 2 kB | cw-broadcast | 26.2, 26.1, 26.2 | 31.2, 29.4, 29.1 | 1.23 | 0.7 | 0 |  |
| wan-16, 2 kB | cw-coded | 52.4, 52.2, 52.1 | 54.0, 53.3, 54.2 | 5.55 | 1.2 | 1 |  |
| wan-16, 2 kB | bare-tcp | 25.7, 25.6, 25.7 | 26.2, 26.1, 26.0 | 1.08 | 0.1 | 0 |  |
| wan-4, 1000 kB | transport | 57.4, 56.2, 56.7 | 60.1, 58.2, 59.0 | 1.15 | 9.4 | 4 |  |
| wan-4, 1000 kB | full-node | 57.6, 57.2, 57.2 | 60.0, 58.9, 60.4 | 1.15 | 11.9 | 6 |  |
| wan-4, 1000 kB | gossip-5 | 58.2, 57.0, 57.7 | 63.2, 60.9, 61.2 | 3.12 | 14.5 | 8 |  |
| wan-4, 1000 kB | gossip-8 | 57.1, 56.3, 56.3 | 101, 60.0, 63.0 | 3.12 | 13.8 | 8 |  |
| wan-4, 1000 kB | gossip-flood | 57.4, 57.6, 57.1 | 62.1, 61.7, 61.4 | 3.12 | 14.2 | 8 |  |
| wan-4, 1000 kB | cw-broadcast | 56.7, 55.6, 55.8 | 58.6, 58.1, 57.6 | 1.04 | 2.9 | 1 |  |
| wan-4, 1000 kB | cw-coded | 56.8, 55.1, 55.6 | 62.8, 58.7, 62.8 | 2.59 | 7.1 | 3 |  |
| wan-4, 1000 kB | bare-tcp | 51.9, 51.8, 51.9 | 53.0, 53.3, 52.7 | 1.04 | 0.7 | 0 |  |
| wan-4, 100 kB | transport | 28.7, 28.4, 28.3 | 29.8, 29.3, 29.1 | 1.22 | 4.2 | 2 |  |
| wan-4, 100 kB | full-node | 29.5, 29.1, 29.2 | 30.5, 30.1, 29.9 | 1.23 | 6.1 | 3 |  |
| wan-4, 100 kB | gossip-5 | 28.8, 28.6, 28.7 | 29.6, 29.1, 29.8 | 3.13 | 2.1 | 1 |  |
| wan-4, 100 kB | gossip-8 | 28.8, 28.6, 28.6 | 29.6, 29.5, 29.3 | 3.13 | 2.2 | 1 |  |
| wan-4, 100 kB | gossip-flood | 28.7, 28.6, 28.7 | 29.9, 29.3, 29.3 | 3.13 | 2.1 | 1 |  |
| wan-4, 100 kB | cw-broadcast | 28.2, 28.2, 28.1 | 29.9, 29.1, 29.1 | 1.04 | 0.8 | 0 |  |
| wan-4, 100 kB | cw-coded | 28.3, 28.2, 28.2 | 28.8, 28.8, 28.8 | 2.60 | 1.3 | 1 |  |
| wan-4, 100 kB | bare-tcp | 27.4, 27.4, 27.3 | 27.9, 27.7, 27.7 | 1.04 | 0.1 | 0 |  |
| wan-4, 2 kB | transport | 26.3, 26.3, 26.1 | 26.8, 28.4, 27.0 | 6.71 | 3.3 | 2 |  |
| wan-4, 2 kB | full-node | 27.3, 26.8, 26.9 | 28.2, 27.3, 28.4 | 6.79 | 5.1 | 3 |  |
| wan-4, 2 kB | gossip-5 | 26.1, 26.1, 26.1 | 26.7, 28.2, 26.5 | 3.55 | 1.0 | 1 |  |
| wan-4, 2 kB | gossip-8 | 26.2, 26.0, 26.0 | 26.5, 26.3, 26.3 | 3.55 | 0.9 | 1 |  |
| wan-4, 2 kB | gossip-flood | 26.2, 26.0, 26.1 | 26.6, 26.5, 26.4 | 3.55 | 1.0 | 1 |  |
| wan-4, 2 kB | cw-broadcast | 26.0, 25.9, 25.8 | 26.2, 26.1, 26.3 | 1.19 | 0.4 | 0 |  |
| wan-4, 2 kB | cw-coded | 26.0, 26.0, 25.9 | 26.4, 26.4, 26.1 | 3.13 | 0.6 | 0 |  |
| wan-4, 2 kB | bare-tcp | 25.7, 25.5, 25.6 | 25.9, 25.8, 26.2 | 1.08 | 0.1 | 0 |  |
| lan-4, 1000 kB | transport | 12.0, 9.3, 10.6 | 17.1, 13.0, 18.6 | 1.85 | 10.8 | 4 |  |
| lan-4, 1000 kB | full-node | 12.1, 10.5, 11.2 | 15.4, 14.1, 15.9 | 1.95 | 12.8 | 7 |  |
| lan-4, 1000 kB | gossip-5 | 10.4, 8.4, 8.7 | 19.1, 14.9, 16.2 | 2.52 | 9.9 | 6 |  |
| lan-4, 1000 kB | gossip-8 | 8.4, 7.6, 7.5 | 16.2, 11.7, 13.3 | 2.47 | 9.0 | 6 |  |
| lan-4, 1000 kB | gossip-flood | 9.4, 9.0, 9.5 | 15.3, 12.5, 12.5 | 2.41 | 9.7 | 6 |  |
| lan-4, 1000 kB | cw-broadcast | 7.2, 6.5, 6.7 | 56.5, 9.1, 9.8 | 1.04 | 2.9 | 1 |  |
| lan-4, 1000 kB | cw-coded | 11.4, 9.3, 10.5 | 15.7, 12.2, 13.1 | 2.59 | 6.8 | 4 |  |
| lan-4, 1000 kB | bare-tcp | 3.1, 3.2, 3.1 | 4.9, 5.0, 5.1 | 1.04 | 0.7 | 0 |  |
| lan-4, 100 kB | transport | 2.0, 1.8, 1.8 | 2.6, 2.4, 2.4 | 1.22 | 4.5 | 2 |  |
| lan-4, 100 kB | full-node | 2.9, 2.6, 2.6 | 3.8, 3.9, 3.4 | 1.22 | 6.5 | 3 |  |
| lan-4, 100 kB | gossip-5 | 1.6, 1.5, 1.6 | 3.0, 2.0, 2.3 | 3.05 | 1.7 | 1 |  |
| lan-4, 100 kB | gossip-8 | 1.8, 1.6, 1.6 | 2.5, 2.2, 2.2 | 3.07 | 1.8 | 1 |  |
| lan-4, 100 kB | gossip-flood | 1.7, 1.7, 1.6 | 2.4, 2.1, 2.4 | 3.05 | 1.7 | 1 |  |
| lan-4, 100 kB | cw-broadcast | 1.6, 1.4, 1.4 | 2.5, 2.2, 2.4 | 1.04 | 0.7 | 0 |  |
| lan-4, 100 kB | cw-coded | 1.8, 1.7, 1.6 | 2.6, 2.2, 2.1 | 2.60 | 1.1 | 1 |  |
| lan-4, 100 kB | bare-tcp | 0.8, 0.8, 0.8 | 1.1, 1.1, 1.2 | 1.04 | 0.1 | 0 |  |
| lan-4, 2 kB | transport | 1.0, 1.0, 1.0 | 1.4, 1.7, 1.3 | 6.25 | 3.9 | 1 |  |
| lan-4, 2 kB | full-node | 1.9, 1.8, 1.8 | 2.9, 2.5, 2.5 | 6.36 | 5.7 | 2 |  |
| lan-4, 2 kB | gossip-5 | 1.0, 0.8, 0.9 | 1.4, 1.2, 1.3 | 3.49 | 1.0 | 1 |  |
| lan-4, 2 kB | gossip-8 | 0.9, 0.8, 0.8 | 1.4, 1.1, 1.3 | 3.46 | 0.8 | 1 |  |
| lan-4, 2 kB | gossip-flood | 1.0, 0.8, 0.8 | 1.3, 1.2, 1.1 | 3.46 | 1.0 | 1 |  |
| lan-4, 2 kB | cw-broadcast | 0.7, 0.7, 0.7 | 1.6, 1.8, 1.0 | 1.18 | 0.4 | 0 |  |
| lan-4, 2 kB | cw-coded | 0.8, 0.7, 0.8 | 2.3, 1.0, 1.2 | 3.14 | 0.6 | 0 |  |
| lan-4, 2 kB | bare-tcp | 0.4, 0.4, 0.4 | 0.6, 0.6, 1.1 | 1.08 | 0.1 | 0 |  |
| loss-1, 100 kB | transport | 39.1 | 40.8 | 1.37 | 8.4 | 5 |  |
| loss-1, 100 kB | full-node | 40.7 | 42.8 | 1.37 | 10.8 | 8 |  |
| loss-1, 100 kB | gossip-5 | 131 | 226 | 4.23 | 9.7 | 7 |  |
| loss-1, 100 kB | gossip-8 | 125 | 198 | 6.10 | 14.1 | 11 |  |
| loss-1, 100 kB | gossip-flood | 89.1 | 159 | 5.19 | 10.9 | 7 |  |
| loss-1, 100 kB | cw-broadcast | 86.9 | 324 | 1.07 | 2.1 | 2 |  |
| loss-1, 100 kB | cw-coded | 76.2 | 106 | 3.06 | 6.2 | 7 | L |
| loss-1, 100 kB | bare-tcp | 86.8 | 153 | 1.07 | 0.8 | 1 |  |
| loss-1, 1000 kB | transport | 72.9 | 81.3 | 1.52 | 20.4 | 19 |  |
| loss-1, 1000 kB | full-node | 77.7 | 87.0 | 1.58 | 23.9 | 26 | L |
| loss-1, 1000 kB | gossip-5 | 324 | 508 | 3.97 | 30.7 | 25 |  |
| loss-1, 1000 kB | gossip-8 | 413 | 1001 | 5.86 | 42.9 | 36 | L |
| loss-1, 1000 kB | gossip-flood | 214 | 386 | 4.43 | 33.4 | 27 |  |
| loss-1, 1000 kB | cw-broadcast | 193 | 539 | 1.05 | 4.0 | 2 |  |
| loss-1, 1000 kB | cw-coded | 246 | 277 | 3.00 | 21.0 | 21 | L |
| loss-1, 1000 kB | bare-tcp | 187 | 423 | 1.05 | 1.2 | 1 |  |
| loss-5, 100 kB | transport | 40.3 | 43.3 | 1.49 | 8.1 | 5 |  |
| loss-5, 100 kB | full-node | 41.0 | 43.1 | 1.50 | 9.8 | 6 |  |
| loss-5, 100 kB | gossip-5 | 231 | 373 | 4.07 | 6.2 | 4 |  |
| loss-5, 100 kB | gossip-8 | 183 | 291 | 5.56 | 8.6 | 5 |  |
| loss-5, 100 kB | gossip-flood | 134 | 253 | 5.47 | 8.8 | 7 |  |
| loss-5, 100 kB | cw-broadcast | 146 | 918 | 1.12 | 1.8 | 2 |  |
| loss-5, 100 kB | cw-coded | 172 | 208 | 3.20 | 5.9 | 6 |  |
| loss-5, 100 kB | bare-tcp | 135 | 457 | 1.12 | 0.4 | 0 |  |
| loss-5, 1000 kB | transport | 73.5 | 81.4 | 1.67 | 21.2 | 20 | L |
| loss-5, 1000 kB | full-node | 77.2 | 85.6 | 1.74 | 24.5 | 26 | L |
| loss-5, 1000 kB | gossip-5 | 492 | 786 | 3.98 | 29.1 | 24 |  |
| loss-5, 1000 kB | gossip-8 | 554 | 881 | 5.66 | 38.3 | 31 | L |
| loss-5, 1000 kB | gossip-flood | 335 | 581 | 4.50 | 29.2 | 21 | L |
| loss-5, 1000 kB | cw-broadcast | 224 | 1590 | 1.10 | 4.3 | 2 |  |
| loss-5, 1000 kB | cw-coded | 428 | 480 | 3.17 | 19.4 | 19 | L |
| loss-5, 1000 kB | bare-tcp | 214 | 803 | 1.10 | 1.5 | 2 |  |
| loss-15, 100 kB | transport | 41.6 | 44.2 | 1.79 | 7.6 | 4 |  |
| loss-15, 100 kB | full-node | 42.4 | 45.4 | 1.79 | 9.4 | 5 |  |
| loss-15, 100 kB | gossip-5 | 420 | 767 | 4.15 | 6.0 | 4 |  |
| loss-15, 100 kB | gossip-8 | 320 | 565 | 6.25 | 9.1 | 6 |  |
| loss-15, 100 kB | gossip-flood | 204 | 456 | 4.91 | 6.8 | 4 |  |
| loss-15, 100 kB | cw-broadcast | 1060 | 4423 | 1.27 | 2.6 | 3 |  |
| loss-15, 100 kB | cw-coded | 290 | 425 | 3.70 | 5.9 | 5 |  |
| loss-15, 100 kB | bare-tcp | 204 | 3993 | 1.26 | 0.4 | 0 | N |
| loss-15, 1000 kB | transport | 72.7 | 85.2 | 2.17 | 19.4 | 11 |  |
| loss-15, 1000 kB | full-node | 76.1 | 82.3 | 2.23 | 22.3 | 14 |  |
| loss-15, 1000 kB | gossip-5 | 1974 | 4414 | 4.36 | 30.7 | 24 |  |
| loss-15, 1000 kB | gossip-8 | 1585 | 2853 | 6.08 | 38.9 | 30 | L |
| loss-15, 1000 kB | gossip-flood | 980 | 2628 | 4.37 | 30.7 | 25 |  |
| loss-15, 1000 kB | cw-broadcast | 2644 | never | 1.34 | 6.3 | 3 | N |
| loss-15, 1000 kB | cw-coded | 758 | 1995 | 3.44 | 19.1 | 17 | L |
| loss-15, 1000 kB | bare-tcp | 639 | never | 1.25 | 2.5 | 3 | N |

## Again at `3eb423ad`

These ran by the same method on another machine of that kind. No node died, and no block had a wrong hash.
The host kept the cores waiting for 25 to 49 s in all in each round with 16 nodes, and for 28, 2 and 1 s in those with 4.

The transport's CPU time for 2 kB among 4 rose from 3.3 to 5.4 ms, and its p50 for 1 MB on a LAN from 10.6 to 13.3. Those of `cw-broadcast` rose too, by a quarter and an eighth.
So the machine may not explain it all. The two commits were not run alternately.

| row | p50: transport | p50: full-node | p50: best peer | p99: transport | p99: full-node | p99: best peer |
| --- | --- | --- | --- | --- | --- | --- |
| wan-16, 1000 kB | 70.2 | 74.0 | 102 (cw-coded) | 79.1 | 81.4 | 109 (cw-coded) |
| wan-16, 100 kB | 38.7 | 40.1 | 34.2 (gossip-8) | 40.3 | 42.3 | 39.1 (cw-broadcast) |
| wan-16, 2 kB | 26.5 | 27.7 | 26.2 (cw-broadcast) | 27.2 | 29.0 | 27.3 (gossip-flood) |
| wan-4, 1000 kB | 56.8 | 57.6 | 56.5 (cw-broadcast) | 58.9 | 59.8 | 59.3 (cw-broadcast) |
| wan-4, 100 kB | 28.6 | 29.6 | 28.3 (cw-broadcast) | 29.9 | 31.5 | 29.1 (cw-coded) |
| wan-4, 2 kB | 26.5 | 27.3 | 26.0 (cw-broadcast) | 27.8 | 28.2 | 26.5 (cw-broadcast) |
| lan-4, 1000 kB | 13.3 | 14.4 | 7.5 (cw-broadcast) | 16.6 | 17.8 | 10.6 (cw-broadcast) |
| lan-4, 100 kB | 1.9 | 2.9 | 1.6 (cw-broadcast) | 2.7 | 3.5 | 2.5 (cw-coded) |
| lan-4, 2 kB | 1.0 | 1.9 | 0.8 (cw-broadcast) | 1.7 | 2.6 | 1.2 (cw-broadcast) |
| loss-1, 100 kB | 39.4 | 40.5 | 78.1 (cw-coded) | 41.2 | 42.3 | 112 (cw-coded) |
| loss-1, 1000 kB | 74.5 | 79.5 | 194 (cw-broadcast) | 85.0 | 99.8 | 330 (cw-coded) |
| loss-5, 100 kB | 40.4 | 41.8 | 132 (gossip-flood) | 42.3 | 43.8 | 210 (cw-coded) |
| loss-5, 1000 kB | 75.4 | 80.0 | 223 (cw-broadcast) | 85.0 | 90.6 | 607 (gossip-flood) |
| loss-15, 100 kB | 41.9 | 42.5 | 208 (gossip-flood) | 46.5 | 47.3 | 390 (cw-coded) |
| loss-15, 1000 kB | 73.5 | 76.8 | 794 (cw-coded) | 80.9 | 83.8 | 1419 (cw-coded) |

| row | contestant | p50 of each run | p99 of each run | wire bytes | CPU ms | core wait ms | notes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| wan-16, 1000 kB | transport | 74.2, 70.2, 69.8 | 84.5, 79.1, 74.5 | 1.49 | 16.1 | 15 | L |
| wan-16, 1000 kB | full-node | 78.2, 72.9, 74.0 | 89.1, 79.5, 81.4 | 1.55 | 18.4 | 20 | L |
| wan-16, 1000 kB | gossip-5 | 133, 123, 130 | 204, 185, 188 | 4.29 | 28.6 | 26 |  |
| wan-16, 1000 kB | gossip-8 | 126, 124, 123 | 193, 189, 180 | 6.34 | 43.4 | 38 | L |
| wan-16, 1000 kB | gossip-flood | 146, 141, 138 | 214, 224, 207 | 5.08 | 36.2 | 31 | L |
| wan-16, 1000 kB | cw-broadcast | 157, 153, 370 | 386, 390, 389 | 1.04 | 4.5 | 3 |  |
| wan-16, 1000 kB | cw-coded | 101, 102, 103 | 109, 109, 110 | 2.95 | 15.8 | 13 | L |
| wan-16, 1000 kB | bare-tcp | 148, 149, 148 | 157, 158, 155 | 1.04 | 1.9 | 2 |  |
| wan-16, 100 kB | transport | 38.8, 38.7, 38.7 | 40.3, 40.3, 40.1 | 1.30 | 6.6 | 5 |  |
| wan-16, 100 kB | full-node | 40.1, 40.0, 41.3 | 42.3, 41.2, 47.8 | 1.30 | 8.6 | 6 |  |
| wan-16, 100 kB | gossip-5 | 58.5, 58.5, 58.5 | 87.8, 87.7, 86.4 | 4.42 | 4.7 | 4 |  |
| wan-16, 100 kB | gossip-8 | 34.2, 34.2, 34.1 | 63.8, 65.6, 63.5 | 6.89 | 7.2 | 6 |  |
| wan-16, 100 kB | gossip-flood | 37.6, 37.7, 37.5 | 39.6, 39.7, 39.8 | 6.65 | 6.0 | 5 |  |
| wan-16, 100 kB | cw-broadcast | 37.3, 37.8, 37.4 | 39.1, 41.0, 38.5 | 1.04 | 1.0 | 0 |  |
| wan-16, 100 kB | cw-coded | 55.6, 56.0, 55.7 | 58.5, 59.3, 58.7 | 2.99 | 3.2 | 3 |  |
| wan-16, 100 kB | bare-tcp | 37.1, 37.1, 37.1 | 41.3, 38.4, 37.5 | 1.04 | 0.4 | 0 |  |
| wan-16, 2 kB | transport | 26.5, 26.6, 26.5 | 27.3, 27.2, 27.2 | 7.94 | 4.3 | 2 |  |
| wan-16, 2 kB | full-node | 27.8, 27.7, 27.6 | 29.0, 28.8, 29.0 | 8.03 | 6.2 | 4 |  |
| wan-16, 2 kB | gossip-5 | 52.0, 51.9, 51.8 | 78.2, 78.0, 77.6 | 5.58 | 1.7 | 1 |  |
| wan-16, 2 kB | gossip-8 | 26.8, 26.6, 26.7 | 53.6, 53.4, 53.3 | 8.97 | 2.6 | 2 |  |
| wan-16, 2 kB | gossip-flood | 26.3, 26.5, 26.4 | 27.1, 27.4, 27.3 | 7.76 | 1.9 | 2 |  |
| wan-16, 2 kB | cw-broadcast | 26.2, 26.2, 26.1 | 29.4, 29.5, 28.6 | 1.23 | 0.8 | 0 |  |
| wan-16, 2 kB | cw-coded | 52.3, 52.1, 52.1 | 53.2, 53.1, 53.3 | 5.55 | 1.2 | 1 |  |
| wan-16, 2 kB | bare-tcp | 25.7, 25.7, 25.7 | 27.2, 26.0, 26.1 | 1.08 | 0.1 | 0 |  |
| wan-4, 1000 kB | transport | 58.6, 56.8, 56.3 | 67.0, 58.9, 58.5 | 1.15 | 11.3 | 7 |  |
| wan-4, 1000 kB | full-node | 59.5, 57.6, 57.5 | 68.3, 59.5, 59.8 | 1.15 | 14.1 | 9 |  |
| wan-4, 1000 kB | gossip-5 | 62.0, 58.3, 58.3 | 70.1, 63.0, 63.0 | 3.12 | 16.5 | 14 |  |
| wan-4, 1000 kB | gossip-8 | 58.6, 56.2, 56.7 | 106, 61.4, 61.7 | 3.12 | 15.1 | 12 |  |
| wan-4, 1000 kB | gossip-flood | 61.6, 58.3, 58.0 | 108, 63.1, 65.1 | 3.12 | 16.6 | 15 |  |
| wan-4, 1000 kB | cw-broadcast | 57.6, 56.5, 56.4 | 63.9, 58.5, 59.3 | 1.04 | 3.3 | 1 |  |
| wan-4, 1000 kB | cw-coded | 58.2, 55.9, 56.5 | 69.2, 60.4, 59.6 | 2.59 | 7.7 | 5 |  |
| wan-4, 1000 kB | bare-tcp | 53.1, 51.9, 51.8 | 56.3, 52.7, 52.5 | 1.04 | 0.8 | 1 |  |
| wan-4, 100 kB | transport | 28.9, 28.6, 28.6 | 29.8, 30.0, 29.9 | 1.22 | 6.2 | 3 |  |
| wan-4, 100 kB | full-node | 30.2, 29.5, 29.6 | 31.7, 30.3, 31.5 | 1.23 | 8.7 | 4 |  |
| wan-4, 100 kB | gossip-5 | 29.1, 28.5, 28.8 | 30.8, 29.4, 29.7 | 3.13 | 2.6 | 2 |  |
| wan-4, 100 kB | gossip-8 | 29.2, 28.7, 28.8 | 31.5, 29.5, 29.5 | 3.13 | 2.7 | 2 |  |
| wan-4, 100 kB | gossip-flood | 28.9, 28.7, 28.7 | 30.1, 29.5, 29.4 | 3.13 | 2.5 | 2 |  |
| wan-4, 100 kB | cw-broadcast | 28.4, 28.3, 28.2 | 31.3, 29.9, 29.5 | 1.04 | 0.9 | 0 |  |
| wan-4, 100 kB | cw-coded | 28.5, 28.2, 28.3 | 30.2, 29.1, 29.1 | 2.60 | 1.5 | 1 |  |
| wan-4, 100 kB | bare-tcp | 27.5, 27.4, 27.5 | 28.0, 27.7, 28.0 | 1.04 | 0.1 | 0 |  |
| wan-4, 2 kB | transport | 26.9, 26.4, 26.5 | 27.8, 26.9, 28.3 | 6.71 | 5.4 | 2 |  |
| wan-4, 2 kB | full-node | 27.5, 27.3, 27.3 | 29.7, 28.2, 28.0 | 6.81 | 7.4 | 4 |  |
| wan-4, 2 kB | gossip-5 | 26.3, 26.2, 26.1 | 26.9, 26.5, 26.7 | 3.55 | 1.2 | 1 |  |
| wan-4, 2 kB | gossip-8 | 26.4, 26.2, 26.3 | 27.2, 26.9, 27.0 | 3.55 | 1.1 | 1 |  |
| wan-4, 2 kB | gossip-flood | 26.3, 26.2, 26.2 | 27.1, 26.8, 26.8 | 3.55 | 1.3 | 1 |  |
| wan-4, 2 kB | cw-broadcast | 26.1, 26.0, 26.0 | 26.8, 26.5, 26.4 | 1.18 | 0.5 | 0 |  |
| wan-4, 2 kB | cw-coded | 26.2, 26.0, 26.1 | 27.1, 26.7, 26.4 | 3.13 | 0.8 | 7 |  |
| wan-4, 2 kB | bare-tcp | 25.6, 25.6, 25.6 | 26.9, 26.2, 26.0 | 1.08 | 0.1 | 0 |  |
| lan-4, 1000 kB | transport | 13.6, 13.3, 12.3 | 20.0, 16.6, 16.1 | 1.85 | 14.0 | 6 |  |
| lan-4, 1000 kB | full-node | 14.4, 14.5, 13.9 | 17.8, 18.8, 17.5 | 1.95 | 17.0 | 8 |  |
| lan-4, 1000 kB | gossip-5 | 11.5, 11.3, 10.0 | 19.4, 16.4, 16.0 | 2.49 | 11.8 | 7 |  |
| lan-4, 1000 kB | gossip-8 | 10.1, 9.3, 8.0 | 16.8, 18.6, 14.7 | 2.56 | 11.2 | 7 |  |
| lan-4, 1000 kB | gossip-flood | 12.2, 10.9, 10.3 | 16.8, 18.8, 15.8 | 2.41 | 11.5 | 7 |  |
| lan-4, 1000 kB | cw-broadcast | 7.5, 7.8, 6.6 | 10.5, 10.7, 10.6 | 1.04 | 3.1 | 2 |  |
| lan-4, 1000 kB | cw-coded | 10.6, 11.4, 10.2 | 14.4, 15.8, 14.2 | 2.59 | 7.6 | 4 |  |
| lan-4, 1000 kB | bare-tcp | 3.7, 3.5, 3.0 | 5.3, 4.6, 4.4 | 1.04 | 0.8 | 0 |  |
| lan-4, 100 kB | transport | 1.75, 1.87, 1.85 | 2.41, 3.1, 2.66 | 1.22 | 5.7 | 2 |  |
| lan-4, 100 kB | full-node | 2.81, 2.92, 3.0 | 3.4, 3.5, 3.9 | 1.22 | 7.7 | 3 |  |
| lan-4, 100 kB | gossip-5 | 1.69, 1.60, 1.72 | 2.74, 2.90, 2.48 | 3.00 | 1.8 | 1 |  |
| lan-4, 100 kB | gossip-8 | 1.75, 1.67, 1.64 | 2.36, 3.2, 2.86 | 3.02 | 1.9 | 1 |  |
| lan-4, 100 kB | gossip-flood | 1.70, 1.72, 1.80 | 3.1, 2.58, 2.85 | 3.02 | 1.8 | 1 |  |
| lan-4, 100 kB | cw-broadcast | 1.56, 1.57, 1.62 | 3.3, 3.0, 2.99 | 1.04 | 0.8 | 0 |  |
| lan-4, 100 kB | cw-coded | 1.82, 1.87, 1.76 | 3.1, 2.51, 2.53 | 2.60 | 1.2 | 1 |  |
| lan-4, 100 kB | bare-tcp | 0.87, 0.87, 0.83 | 1.08, 1.17, 1.18 | 1.04 | 0.1 | 0 |  |
| lan-4, 2 kB | transport | 0.99, 1.04, 1.08 | 1.52, 1.79, 1.74 | 6.25 | 4.8 | 2 |  |
| lan-4, 2 kB | full-node | 1.87, 1.87, 1.98 | 2.34, 2.62, 3.6 | 6.35 | 6.6 | 2 |  |
| lan-4, 2 kB | gossip-5 | 0.94, 1.00, 0.97 | 2.49, 3.9, 1.33 | 3.40 | 1.0 | 1 |  |
| lan-4, 2 kB | gossip-8 | 0.96, 1.02, 1.01 | 1.32, 1.57, 1.46 | 3.45 | 0.9 | 1 |  |
| lan-4, 2 kB | gossip-flood | 0.94, 0.89, 1.01 | 1.36, 1.33, 1.72 | 3.45 | 1.0 | 1 |  |
| lan-4, 2 kB | cw-broadcast | 0.75, 0.75, 0.74 | 1.21, 1.17, 2.91 | 1.18 | 0.4 | 0 |  |
| lan-4, 2 kB | cw-coded | 0.74, 0.80, 0.84 | 1.06, 1.82, 1.36 | 3.14 | 0.7 | 0 |  |
| lan-4, 2 kB | bare-tcp | 0.34, 0.43, 0.40 | 0.63, 0.65, 0.73 | 1.08 | 0.1 | 0 |  |
| loss-1, 100 kB | transport | 39.4 | 41.2 | 1.37 | 9.3 | 6 |  |
| loss-1, 100 kB | full-node | 40.5 | 42.3 | 1.37 | 10.6 | 7 |  |
| loss-1, 100 kB | gossip-5 | 147 | 253 | 4.10 | 9.6 | 8 |  |
| loss-1, 100 kB | gossip-8 | 125 | 203 | 6.09 | 13.8 | 11 |  |
| loss-1, 100 kB | gossip-flood | 87.6 | 154 | 5.36 | 12.5 | 10 |  |
| loss-1, 100 kB | cw-broadcast | 87.3 | 314 | 1.07 | 2.1 | 3 |  |
| loss-1, 100 kB | cw-coded | 78.1 | 112 | 3.06 | 7.5 | 11 |  |
| loss-1, 100 kB | bare-tcp | 86.0 | 388 | 1.07 | 0.7 | 1 |  |
| loss-1, 1000 kB | transport | 74.5 | 85.0 | 1.52 | 22.3 | 22 | L |
| loss-1, 1000 kB | full-node | 79.5 | 99.8 | 1.58 | 26.9 | 27 | L |
| loss-1, 1000 kB | gossip-5 | 349 | 582 | 3.81 | 31.9 | 28 |  |
| loss-1, 1000 kB | gossip-8 | 455 | 759 | 5.90 | 46.5 | 42 | L |
| loss-1, 1000 kB | gossip-flood | 236 | 434 | 4.43 | 36.9 | 34 | L |
| loss-1, 1000 kB | cw-broadcast | 194 | 542 | 1.05 | 4.6 | 4 |  |
| loss-1, 1000 kB | cw-coded | 262 | 330 | 3.00 | 20.8 | 20 | L |
| loss-1, 1000 kB | bare-tcp | 191 | 267 | 1.05 | 1.3 | 1 |  |
| loss-5, 100 kB | transport | 40.4 | 42.3 | 1.49 | 9.4 | 6 |  |
| loss-5, 100 kB | full-node | 41.8 | 43.8 | 1.49 | 11.3 | 7 |  |
| loss-5, 100 kB | gossip-5 | 227 | 378 | 3.98 | 6.8 | 5 |  |
| loss-5, 100 kB | gossip-8 | 186 | 273 | 5.99 | 10.1 | 7 |  |
| loss-5, 100 kB | gossip-flood | 132 | 244 | 5.18 | 8.4 | 6 |  |
| loss-5, 100 kB | cw-broadcast | 140 | 853 | 1.12 | 1.9 | 2 |  |
| loss-5, 100 kB | cw-coded | 171 | 210 | 3.20 | 7.8 | 10 |  |
| loss-5, 100 kB | bare-tcp | 134 | 508 | 1.12 | 0.5 | 1 |  |
| loss-5, 1000 kB | transport | 75.4 | 85.0 | 1.67 | 24.0 | 23 | L |
| loss-5, 1000 kB | full-node | 80.0 | 90.6 | 1.74 | 26.9 | 27 | L |
| loss-5, 1000 kB | gossip-5 | 528 | 844 | 4.03 | 31.3 | 27 | L |
| loss-5, 1000 kB | gossip-8 | 828 | 1516 | 6.37 | 41.8 | 32 | L |
| loss-5, 1000 kB | gossip-flood | 352 | 607 | 4.31 | 33.8 | 28 | L |
| loss-5, 1000 kB | cw-broadcast | 223 | 1323 | 1.10 | 4.8 | 3 |  |
| loss-5, 1000 kB | cw-coded | 484 | 654 | 3.19 | 19.7 | 16 | L |
| loss-5, 1000 kB | bare-tcp | 210 | 1020 | 1.10 | 1.5 | 2 |  |
| loss-15, 100 kB | transport | 41.9 | 46.5 | 1.76 | 8.9 | 5 |  |
| loss-15, 100 kB | full-node | 42.5 | 47.3 | 1.81 | 10.5 | 6 |  |
| loss-15, 100 kB | gossip-5 | 386 | 703 | 4.21 | 6.4 | 4 |  |
| loss-15, 100 kB | gossip-8 | 331 | 555 | 6.61 | 10.4 | 8 |  |
| loss-15, 100 kB | gossip-flood | 208 | 513 | 4.98 | 7.3 | 5 |  |
| loss-15, 100 kB | cw-broadcast | 1114 | 3432 | 1.27 | 3.1 | 4 |  |
| loss-15, 100 kB | cw-coded | 289 | 390 | 3.68 | 6.8 | 7 |  |
| loss-15, 100 kB | bare-tcp | 200 | 2414 | 1.27 | 0.5 | 0 |  |
| loss-15, 1000 kB | transport | 73.5 | 80.9 | 2.19 | 20.9 | 12 | L |
| loss-15, 1000 kB | full-node | 76.8 | 83.8 | 2.25 | 24.3 | 15 | L |
| loss-15, 1000 kB | gossip-5 | 1934 | 3719 | 4.76 | 36.6 | 31 |  |
| loss-15, 1000 kB | gossip-8 | 1746 | 3894 | 5.86 | 42.8 | 37 | L |
| loss-15, 1000 kB | gossip-flood | 1227 | 2983 | 4.67 | 36.7 | 32 | L |
| loss-15, 1000 kB | cw-broadcast | 2555 | never | 1.36 | 8.3 | 4 | N |
| loss-15, 1000 kB | cw-coded | 794 | 1419 | 3.42 | 17.3 | 13 | L |
| loss-15, 1000 kB | bare-tcp | 462 | 4412 | 1.25 | 2.6 | 3 | N |

## Again at `72adb8e6`

These are the runs behind [the benchmarks](../docs/benchmarks.md#against-gossipsub-and-commonware) and their plot, with wire format 7 and the control law. No node died, and no block had a wrong hash.
The host kept the cores waiting for 64 to 223 s in all in each round, which is several times what it did before. Only the run at 15% loss was quiet, and it has Kestrel's best p99 for 1 MB.

| p50; each p99 | transport | full-node | gossip-5 | gossip-8 | gossip-flood | cw-broadcast | cw-coded | bare-tcp |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| wan-16, 1000 kB | 78.5; 94.3, 91.2, 80.9 | 80.9; 102, 101, 88.0 | 136; 196, 197, 195 | 139; 208, 209, 194 | 147; 223, 228, 208 | 153; 384, 405, 389 | 108; 119, 123, 116 | 156; 180, 185, 165 |
| wan-16, 100 kB | 39.9; 42.7, 43.2, 50.5 | 40.6; 43.3, 46.7, 42.1 | 59.0; 88.1, 89.8, 88.0 | 36.3; 64.0, 65.7, 71.9 | 37.7; 41.9, 52.1, 40.1 | 37.4; 42.0, 41.5, 41.0 | 55.7; 58.3, 59.6, 57.6 | 37.5; 40.5, 41.1, 38.2 |
| wan-16, 2 kB | 26.9; 28.6, 27.8, 27.5 | 27.6; 28.6, 30.3, 28.6 | 52.1; 78.4, 78.4, 78.1 | 26.8; 53.9, 53.8, 53.3 | 26.6; 27.7, 27.6, 27.2 | 26.2; 29.6, 30.3, 28.8 | 52.5; 54.0, 54.2, 54.1 | 25.8; 26.4, 26.4, 26.2 |
| wan-4, 1000 kB | 55.9; 58.8, 57.6, 57.7 | 57.0; 58.5, 58.4, 58.3 | 58.8; 64.2, 65.5, 62.9 | 56.0; 62.5, 64.3, 61.9 | 58.3; 106, 64.7, 63.7 | 56.9; 59.5, 60.6, 59.9 | 56.0; 61.2, 61.3, 61.1 | 52.0; 53.7, 54.8, 52.6 |
| wan-4, 100 kB | 29.0; 29.9, 29.9, 29.7 | 29.5; 30.5, 30.4, 31.8 | 28.7; 29.4, 29.9, 29.4 | 28.8; 29.7, 29.7, 29.5 | 28.7; 29.9, 29.6, 29.4 | 28.2; 29.2, 29.8, 29.4 | 28.2; 28.9, 30.0, 29.0 | 27.5; 27.8, 28.0, 30.4 |
| wan-4, 2 kB | 26.4; 27.2, 27.2, 26.7 | 27.0; 27.8, 30.9, 27.5 | 26.2; 27.4, 26.6, 26.6 | 26.2; 26.7, 26.6, 26.5 | 26.1; 26.7, 26.5, 26.8 | 26.0; 29.6, 26.4, 26.7 | 26.0; 26.5, 26.4, 26.4 | 25.6; 25.9, 25.9, 25.8 |
| lan-4, 1000 kB | 9.9; 12.8, 12.8, 12.7 | 10.6; 14.5, 13.4, 16.2 | 10.8; 14.6, 18.0, 19.2 | 9.1; 17.6, 15.7, 14.6 | 10.3; 15.4, 16.0, 22.7 | 7.7; 11.0, 12.6, 11.3 | 11.3; 14.7, 16.5, 17.0 | 3.2; 5.6, 4.3, 5.0 |
| lan-4, 100 kB | 2.3; 3.4, 3.2, 3.3 | 2.8; 4.3, 3.6, 4.7 | 1.9; 4.3, 3.0, 2.5 | 1.9; 2.7, 2.4, 3.1 | 1.8; 2.8, 2.9, 4.2 | 1.7; 2.6, 2.9, 2.8 | 1.9; 2.6, 2.4, 2.4 | 0.8; 1.1, 1.2, 1.1 |
| lan-4, 2 kB | 1.2; 1.7, 2.0, 1.8 | 2.0; 2.9, 3.7, 3.1 | 0.9; 1.5, 1.7, 1.5 | 1.1; 1.5, 1.5, 1.5 | 1.0; 1.5, 1.6, 2.0 | 0.8; 2.5, 1.3, 1.8 | 0.9; 1.4, 1.1, 1.7 | 0.4; 0.7, 0.7, 0.8 |
| loss-1, 100 kB | 39.6; 41.7 | 40.4; 41.8 | 158; 267 | 126; 215 | 87.3; 142 | 88.5; 311 | 80.6; 116 | 89.3; 147 |
| loss-1, 1000 kB | 93.2; 160 | 108; 170 | 1190; 2937 | 1530; 3457 | 642; 2174 | 250; 740 | 472; 656 | 227; 531 |
| loss-5, 100 kB | 41.6; 44.5 | 42.1; 45.3 | 229; 374 | 187; 274 | 136; 250 | 200; 971 | 187; 235 | 136; 976 |
| loss-5, 1000 kB | 88.2; 119 | 93.6; 120 | 1000; 1646 | 1360; 2495 | 798; 1488 | 221; 1545 | 530; 654 | 231; 933 |
| loss-15, 100 kB | 42.0; 45.3 | 42.8; 45.6 | 377; 713 | 326; 520 | 206; 487 | 1090; 4161 | 291; 408 | 205; 8655 |
| loss-15, 1000 kB | 74.2; 82.6 | 77.7; 87.6 | 2080; never | 1660; 4050 | 1150; 2845 | 2360; never | 743; 1061 | 578; never |

**The transport's CPU time for 2 kB among 16 was 7.4, 7.3 and 6.7 ms, against 4.3 before and an aim of 1.5.** The two commits did not alternate, and `cw-broadcast` stayed at 0.8, so the host may not explain it all.
But four full nodes under `kestrel cluster`, side by side with `cc66ecaa`, took 5.7 ms for each block under both. Their packet threads took 3.9 ms, and got a core 22 times for each block where they had got it 36 times.
So a nearly idle node's cost is wake-ups with cold caches, at up to 180 µs each on these machines. About 10 datagrams of control come for each block, and the peers have none.

**A LAN whose links are not declared costs 2.4 times as much,** in the same set-up. With [so cheap a hop](price-of-a-hop.md), even 2 kB is relayed there, and a leader that relays probes everyone: 137 control packets a second, against 33.
