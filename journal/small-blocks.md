# Small blocks, fast links and the next leader

## The problem

Beside RaptorCast, gossipsub and Commonware on real processes, Kestrel lost on small blocks, in small clusters and on a LAN. 2 kB among 16 nodes took 57 ms
against 28, and 25 wire bytes for each byte. 8 MB took 95 ms on 25 Gbit/s. The next leader got the block no sooner than anyone else.

All figures here are **simulated**, from one seed, with whole blocks, equal stake, 1 Gbit/s and 25 ms a hop unless stated. "Before" is `9cf64151`. A simulated wait has about 6 ms
of syncs and rounding in it, which the peers' figures lack: 2 kB on a LAN takes 7 ms. No figure was taken on real processes.

## 1. One hop

[The control loop](../docs/first-wave.md#one-hop-or-several) has the formula. This step by itself:

| | p99 before | after | wire bytes before | after |
| --- | --- | --- | --- | --- |
| 16 nodes, 2 kB | 58 | 32 | 20.2 | 6.5 |
| 4 nodes, 100 kB | 59 | 34 | 1.39 | 0.88 |
| 16 nodes, 100 kB | 59 | 46 | 1.64 | 1.12 |
| the same with stripes | 59 | 46 | 1.41 | 1.11 |
| the same at 15% loss | 60 | 51 | 2.07 | 1.49 |
| 4 nodes, 1 MB | 71 | 61 | 1.15 | 0.83 |
| 16 nodes, 1 MB, streamed | 55 | 40 | 1.16 | 1.04 |

The simulator divides wire bytes by all nodes, the leader included, so they can be under 1.

The sizes and counts below were not tuned on. Each cell is the p99 before / after, and the bar marks where relays take over. The step there is 1 ms at most.

| nodes | | | | | |
| --- | --- | --- | --- | --- | --- |
| 7 | 400 kB: 63 / 55 | 500: 64 / 61 | 560: 65 / 64 | 600: 65 / 66 | ▎700: 67 / 67 |
| 11 | 250 kB: 61 / 55 | 300: 61 / 60 | 330: 62 / 63 | ▎360: 62 / 62 | 400: 63 / 63 |
| 37 | 60 kB: 58 / 53 | 75: 59 / 58 | 85: 59 / 60 | ▎95: 59 / 59 | 120: 59 / 59 |
| 90 | 15 kB: 59 / 45 | 25: 59 / 54 | 30: 59 / 58 | ▎35: 59 / 59 | 50: 59 / 59 |

- **The choice is made for each batch, and not for the block.** An open block may turn out to be large, and fifteen copies of 8 MB would take a second.
- **A direct shred names a map id that has no trees.** A real map without heads would also have done, but would have to be signed and announced, and stripes have no maps.
- **A recipient must know that a set came directly.** Under an announced map it would otherwise count every relay as having failed.
- **Wrong guess: that the measured loss is good enough.** Among 4 nodes at 5% loss, 3 pairs of 90 needed pushes, and the p99 was 159 ms. A small cluster has few samples.
  With two standard errors added, none did, and the p99 was 67, against 76 before.
- **The cost:** a link that is undeclared or overstated is believed, so a block that goes directly on it is later than a relayed one would be.

## 2. Fast links

On 25 Gbit/s and 1 ms, p99 in ms, with the pairs that needed pushes in brackets:

| | before | at the slowest member's link | and at most 2 MB ahead of 2 Gbit/s |
| --- | --- | --- | --- |
| 4 nodes, 8 MB | 106 | 90 (10 of 15) | 51 |
| 20 nodes, 8 MB | 104 | 52 (2) | 54 |
| the same with stripes | 107 | 49 | 56 |
| 20 nodes, 32 MB | 148 | 232 (76 of 76) | 149 |

Believing the links alone was wrong: sockets overflowed, since processors are slower than such links. What remains of the 51 ms is mostly that assumed reading rate. With two members on 2 Gbit/s behind policers,
8 MB took 68 ms, against 104, and nobody needed a push. The price of overrunning nobody is that one member on 1 Gbit/s holds everyone to the old pace. Raising the common link itself was not tried, since the stripes' layout
and the capacity that clients are told depend on it.

## 3. The next leader

In `promise` cut down to 300 nodes and 2.1 MB, the next leader's median wait fell from 108 to 74 ms. That is 14 ms beyond one packet, and the aim was 10. The jitter is up to 5 ms of it. The rest is the sync,
and the copy's wait behind the first wave on the leader's link. Sending the copy ahead of the wave should save a few ms at everyone else's cost, and was not built. Among 16 nodes with 1 MB, the next
leader's wait fell from 71 to 56 ms, nobody else's rose, and wire bytes went from 1.33 to 1.37.

At first the copies went on when links carried less than they declared. That made a block late in each of two tests of congestion, and with `direct = false` none was. They now stop while a limit is measured. Once shreds went in runs, both tests passed with or without that, so its own gain is not shown.

## 4. The bytes of a small block

Nothing that is signed or coded has changed, so every block keeps its id and its proofs. A set still *has* twenty spare shreds, and they are only not *sent*.

| 2 kB among 16 nodes | wire bytes | control packets a second |
| --- | --- | --- |
| before | 19.3 | 381 |
| one hop, 3 shreds and no map (30 slots) | 6.5 | 353 |
| and probes in proportion to the block | 3.8 | 199 |

A relayed block of one set now gets spare shreds for the loss alone: 50 kB among 90 nodes went from 2.46 to 1.83. Doing the same for the short set that ends a longer block lost. It saves under 1% of the bytes, and the p99
of the cut-down `promise` was 181 ms against 173, in one run that had steps 2 and 3 too.

Not built: leaving zero padding off the wire, which gains nothing at 2 kB and about 2 kB a node for an empty block; showing an id in place of a header; and fewer rounds of an announced map.

## Promise 3 on small blocks

`scenarios/small-blocks.toml` has nine sizes from 0 B to 60 kB, at 15% loss across the world. We ran it with `--slots 1000` on seeds 1 to 115. Every fifth run had 20 nodes, and the others 10 and only the cut, so a tenth
was down from slot 100 on. Odd seeds used stripes, and every third had `direct = false`. Of 107,725 blocks and 1,063,427 pairs, **none was late or needed repair**. 1,023 pairs needed a push or a lap, and the
longest wait after the last byte was 342 ms. Larger clusters had only a few dozen small blocks, among up to 200 nodes.

## Two bugs that the new stories showed

- The explorer's seed 0 gave two stories. We first blamed the archiver's threads, which it does not run. A rig's scrub timed its step by the real clock, so a busy machine changed the run.
- In seed 160 of `random_networks_of_followers_recover_from_random_faults`, a follower left a feeder that it avoided for its own grandchild, and three fed each other in a ring. A working feed is now
  never left for an upstream that deep. A follower whose feed is withheld, or two that move at once, can still close a ring, which ends when its depths reach 16.

## Tests that would have stopped testing relays

These now set `direct = false`, and are otherwise unchanged:

- every test of `crates/protocol/tests/protocol` but `one_hop.rs`, through `net::file`;
- the fuzzer's cluster, whose corpus no longer reached a relay map;
- sizing's `against_sim`, since the planner models relays only. With the next leader served first, half of the blocks were on time at 60% loss, where it expects none;
- the audit's clusters that have a rogue, and the two of `test_faults.py` that set a `fanout`;
- the simulator's `nodes_recover_from_clock_steps_either_way_while_running_or_across_a_boot`. It asserts that its fault forces repair. With direct blocks every promise held, but pushes served the node whose clock was 20 s ahead.

The other scenarios, the explorer and the tests of real nodes keep the default, and so take whichever way their sizes call for. The scenarios' `split` equivocator now gives each member one whole version of a direct block.
