# Figures of earlier commits

[The benchmarks](../docs/benchmarks.md) have the current figures. These are kept because they show what each redesign gained and lost, and because many of the
scenarios have not been swept since. In each section, "now" means the commit that the section names.
Waits are from the leader being handed a block's last byte until a node reports it complete.

## When lanes were new

    kestrel sim --scenario scenarios/NAME.toml --seed SEED --report report.json      # 8130701 to 8130703
    kestrel cluster --scenario scenarios/thousand.toml --seed SEED --report report.json --data /dev/shm/kestrel

These are release builds of `6fcec4f8` with the default settings, on 32 cores of an AMD EPYC virtual machine that ran nothing else. *Before* is `1e09b006`,
which has no lanes or stripes. The two commits ran alternately on the same three fresh seeds, and a cell lists its runs in the order of the seeds.
The simulations used measured mainnet stakes and round trips in place of the built-in models, except for `overstated-links`.

**[The simulator](../docs/scenarios.md) then charged about half the CPU time that a real node spent.** That matters from about 50 MB/s of blocks on, so real
nodes may be slower on `sixteen-lanes`.

Waits are in ms. A block is *late* if it is on time at under 99% of the nodes, timed from its last shred or from its last byte. *Direct* is the p99 of one packet sent
straight from the leader. The worst lane, region and block are given by their p99. *Wire* is all that a live node is sent, for each byte of the blocks, and *control*
is the control packets a second from the mean node. Targets that were missed are in bold.

### Sixteen leaders at once, simulated

| | `sixteen-lanes` | target | `quiet-lanes` | target |
| --- | --- | --- | --- | --- |
| load | 2,000 validators, 80 MB/s | | 800 validators, small blocks | |
| network | 10 Gbit/s, 15% loss, a tenth down | | 1 Gbit/s, 0.5% loss, 2% down | |
| all five promises held | 3 of 3 | | 3 of 3 | |
| late blocks | 0 of 568, 577, 576 | 0 | 0 of 1,536, 1,568, 1,536 | 0 |
| p50 | 58, 56, 52 | | 53, 53, 56 | |
| p99 | 180, 177, 182 | 200 | 173, 177, 173 | 1.3 × direct |
| direct | 137, 136, 137 | | 137, 139, 136 | |
| worst lane | 215, 202, 217 | | 212, 214, 205 | |
| worst region | 247, 230, 250 | | 242, 239, 239 | |
| worst block | 256, 244, 253 | | 254, 249, 243 | |
| wire | 1.72, 1.74, 1.71 | 1.75 | 1.66, 1.67, 1.68 | 1.8 |
| control | **1,360, 1,397, 1,380** | under 1,000 | 910, 907, 914 | |
| seconds to simulate | 101, 104, 100 | 300 | 46, 49, 45 | |

The worst region was South America, except for Africa in the second run of `sixteen-lanes`.

### A thousand real processes

`thousand` has one leader at a time, blocks of 250 kB, 15% loss and a tenth of the nodes down. Its data was in memory, so no sync cost anything.

| | `6fcec4f8` | before | target |
| --- | --- | --- | --- |
| all five promises held | yes, yes, yes | **no**, yes, yes | |
| late blocks, of 45, 45, 47 | 0, 0, 0 | **35**, 0, 0 | 0 |
| p50 | 285, 327, 221 | 1,357, 144, 157 | |
| p99 | **575, 529**, 361 | **never**, 269, 291 | 400 |
| direct | 134, 134, 133 | 134, 134, 133 | |
| worst region | 686, 769, 404 | not reported | |
| worst block | 794, 840, 446 | never, 398, 381 | |
| wire | 2.07, 2.02, 1.92 | 3.78, 1.94, 1.98 | |
| control | 437, 430, 445 | 258, 192, 193 | |
| CPU ms a MB, for each node | 76, 78, 69 | 113, 57, 58 | |
| most memory, MB | **46, 47, 45** | **50, 44, 44** | 40 |

**`6fcec4f8` is slower on both seeds that both commits passed,** with 19 and 37% more CPU time and over twice the control packets. The cause has not been found.

The first run of `1e09b006` broke timeliness and was stopped after 75 s, which left durability unproven. The host may have contributed: over each seed's scenarios, it kept the cores
waiting for 23, 1 and 2 s in all under that commit, and for 9, 10 and 2 s under `6fcec4f8`.

Later, just after `6704a03a`, `thousand` exited 0 on seeds 8140701 to 8140703, with a p99 of **496**, 322 and 308 ms and 64 to 67 CPU ms a MB. In alternating runs `8f3efd57` was stopped after 75 s once, and
twice exited 1 with a p99 of 254 and 248 ms and 51 to 52 CPU ms a MB. **With blocks of 1 MB it fails:** in one run, 3% of the pairs were complete within 1 s.

**`real-lanes` fails** on the same kind of machine, with its data in memory. That build had 97% of the pairs complete within 1 s. In one run `ef617044` had 91%, and failed on durability too. The cause has not been found.

### One leader through failures, simulated

Every run has a row. *Stopped* means that the simulation outlasted the wall time allowed for it, so it has no verdict.

| scenario | commit | seed | promises | late blocks | p99 | direct | worst region | worst block | wire | control |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `crash-at-peak` | `6fcec4f8` | 8130701 | held | 0 of 11 | 199 | 139 | 254 | 230 | 1.60 | 685 |
| | | 8130702 | held | 0 of 14 | 184 | 135 | 254 | 248 | 1.61 | 710 |
| | | 8130703 | held | 0 of 12 | 197 | 140 | 242 | 223 | 1.68 | 676 |
| | before | 8130701 | held | 0 of 11 | 201 | 139 | | 328 | 1.74 | 464 |
| | | 8130702 | held | 0 of 14 | 183 | 135 | | 234 | 1.95 | 582 |
| | | 8130703 | held | 0 of 12 | 272 | 140 | | 342 | 1.88 | 485 |
| `ambush` | `6fcec4f8` | 8130701 | held | 0 of 20 | 188 | 139 | 283 | 292 | 1.34 | 482 |
| | | 8130702 | stopped at 35 s | | | | | | | |
| | | 8130703 | held | 0 of 25 | 183 | 140 | 241 | 254 | 1.33 | 541 |
| | before | 8130702 | held | 0 of 26 | 322 | 135 | | 550 | 1.50 | 348 |
| | | 8130703 | held | 0 of 25 | 247 | 140 | | 350 | 1.36 | 309 |
| `overstated-links` | `6fcec4f8` | 8130701 | stopped at 11 s | | | | | | | |
| | | 8130703 | held | 0 of 40 | 563 | 133 | 666 | 668 | 1.58 | 669 |
| | before | 8130701 | stopped at 15 s | | | | | | | |
| | | 8130702 | **timeliness broken** | **1 of 40** | 946 | 232 | | 1,055 | 1.95 | 352 |
| | | 8130703 | **timeliness broken** | **3 of 40** | 1,317 | 133 | | 1,387 | 2.03 | 353 |

- In `crash-at-peak` the worst block has a mean p99 of **234**, against a target of 220, and had 301 before. The crash comes half way through slot 8.
  The slower of slots 8 and 9 took 146, 248 and 223, and before it took 328, 208 and 342.
- In `ambush` the worst block is always the one that the failure strikes, in slot 15 or 16. The target is 350.

### Not measured at this commit

`hostile-lanes` was stopped after 60 s of wall time on all three seeds, so it has no verdict. `packet-limit`, `promise` and `all-propose` were not run.
The sections below are from other commits.

## Simulated

    kestrel sweep scenarios/NAME.toml --seeds 10 --seed 5001      # --seed 6001 where there are more runs

These are the default settings, with measured mainnet stakes and round trips in place of the scenarios' built-in models. Each
figure is a mean over the runs, and waits are in ms. *Worst* is the p99 of a run's worst block. *Wire* is all that a live node is sent, for each
byte of the blocks. A run is *late* if any block is on time at under 99% of the nodes, timed from its last shred or from its last byte, whether or not it
was within the promise's bounds. Every run in the tables exited 0. Targets that were missed are in bold.

**The whole table was last run at `2dba35b`,** on seeds from 1001 and 2001 that had been used before. It takes over 50 core-hours, so the later commits that a row names
were measured only in part, on fresh seeds.

### Calm networks and crashes

These are at `2dba35b`. *Before* is the earlier control loop, at `6a7e7f1`, on the same seeds (three of them for `ten-thousand`). The target was no late run, and at most a tenth worse.

| scenario | late runs of 10 | p50 | p99 | before | wire | before |
| --- | --- | --- | --- | --- | --- | --- |
| `promise` | 0 | 53 | 164 | 164 | 1.69 | 1.82 |
| `ordinary` | 0 | 46 | 159 | 155 | 1.29 | 1.37 |
| `no-centre` | 0 | 109 | 219 | 201 | 1.75 | 1.94 |
| `burst` | 0 | 212 | 338 | 347 | 1.89 | 1.93 |
| `gigabit` | 0, and 1 before | 64 | 216 | 364 | 1.30 | 1.46 |
| `bad-neighbours` | 0 | 56 | 167 | 280 | 1.77 | 2.11 |
| `whales-down` | 0 | 57 | 284 | 328 | 1.87 | 2.07 |
| `withholding` | 0 | 101 | 231 | 334 | 2.29 | 2.46 |
| `ten-thousand` | 0 | 41 | 153 | 291 | 1.94 | 2.19 |
| `siege` | 0 | 61 | 203 | 234 | 1.89 | 1.98 |
| `first-light` | 0 | 67 | **209** | 183 | 2.02 | 2.31 |

At `431ceb2`, one or two fresh seeds of each were not late either. `first-light` then had a p99 of 165 over 15 seeds, and `siege` 160 over 14.

### Sudden failures, bad links and attackers

| scenario | commit | late runs | p99 | worst | wire | target |
| --- | --- | --- | --- | --- | --- | --- |
| `slow-whales --from-slot 13` | `2dba35b` | 0 of 10 | 555 | **550** | 2.74 | worst 400 |
| `a-third-withholds --from-slot 18` | `2dba35b` | 0 of 10 | 438 | 278 | 2.34 | worst 350 |
| `small-third --from-slot 18` | `431ceb2` | 0 of 60 | 578 | 333 | 2.47 | worst 350 |
| `sybils` | `2dba35b` | 0 of 10 | 386 | 580 | 2.43 | none late |
| `steering` | `2dba35b` | 0 of 10 | 207 | 309 | 1.79 | none late |
| `slots-in-a-row` | `431ceb2` | 0 of 29 | 376 | 436 | 1.96 | none late |
| `broken-paths` | `431ceb2` | 0 of 60 | 179 | 502 | 1.31 | none late |
| `half-capacity` | `431ceb2` | 0 of 50 | 226 | 640 | 1.56 | none late |
| `overloaded --nodes 20` | `431ceb2` | 0 of 55 | 297 | 334 | 1.74 | none late |
| `rough-links` | `431ceb2` | 1 of 212 | 566 | 681 | 2.77 | at most 1 in 100 |

- `rough-links` ran on 200 fresh seeds and on 12 of those that were once late. On seed 6097 one block is late at one node, and the cause has not been found.
- At `431ceb2`, seed 5002 of `ambush` had a late block and exited 1. [That was mended](control-loop.md#a-budget-that-was-spent-too-soon): at `a08209c` it and nine other seeds were on time.
- `zones-after-a-storm` recovers: from a minute after the storm a block's p99 is 152, where it was 187 before it. In 3 runs of 10, a block was late during the storm's 50% loss.
- With `acknowledge = false` and `repair = false`, two runs each of `promise`, `ambush` and `whales-down` were on time, at 4.9 to 9.1 wire bytes. So were two
  of `promise` with garblers, and two of a fifth of the stake withholding with `every = 7`.

### Whole blocks, small networks and slow links

These are ten seeds each at `a08209c`, and no run was late.

| scenario | p50 | p99 | wire | target |
| --- | --- | --- | --- | --- |
| `small-ledger` | 102 | **202** | 1.41 | p99 200; wire 1.5 |
| the same with `--block-size 8MB` | 214 | 323 | 1.33 | 220 and 340; wire 1.4 |
| `five-sites` | 57 | 129 | 1.19 | 70 and 140; under 0.5% of pairs in a later wave, and 0.0% were |
| `home-links` | 322 | 372 | 1.53 | p99 400; wire 1.6 |
| `promise --slots 30` | 52 | 163, or 1.19 × direct | **1.72** | 1.2 ×; wire 1.7 |
| the same with `--set slot_ms=200 --block-size 4MB` | 51 | 170, or 1.25 × direct | 1.76 | 1.3 × |
| `ordinary` | 46 | 153 | 1.25 | wire 1.3 |

![The wait and the bytes, over cluster size and block size](../docs/plots/sizes.png)

[`plots/sizes.py`](../docs/plots/sizes.py) draws this from the built-in `ordinary` network, with three seeds for each point. The floor is the block's time on the
leader's link, if it is handed over whole, and one direct packet.

SEACAST (cskiraly/eth-networking-studies, October 2026) publishes 690 ms to 99% of 2,000 nodes, at 1.86 bytes a byte, for the network on which `home-links` is
modelled. Kestrel takes 372 ms at 1.53. The settings differ: SEACAST's nodes know 16 peers each and have 100 Mbit/s down, while Kestrel's know every member and
have 50 Mbit/s each way. The two figures also come from different simulators.

### Followers

    kestrel sim --scenario scenarios/NAME.toml --seed SEED      # 732001 to 732005

These have 7 validators and 300 followers around the world, on 1 Gbit/s links with 5% loss and 8 MB every 400 ms. They ran at `a16ee61`, on the built-in
world and on fresh seeds. The waits are the followers', as ranges over the five runs, and the shares are those of each run's worst block.
[The journal](followers.md#measured) has every run, five more seeds, and a case that is not solved.

| scenario | p50 | p99 | longest | within 1 s | within 3 s | the validators' p99 | target |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `followers` | 153 to 271 | 355 to 466 | 1,008 | 99.7 to 100% | 100% | 176 to 246 | 99% within 1 s |
| `followers-killed` | 203 to 307 | 1,088 to 1,381 | 2,311 | 40 to 75% | 100% | 200 to 354 | 99% within 3 s |
| `followers-hostile` | 256 to 813 | 438 to 1,574 | 1,820 | 31 to 100% | 100% | 178 to 245 | no validator is later |

At `89492fe`, on three more seeds each, all the followers had every block within 1 s in `followers`, and within 2.7 s in `followers-killed`.

## The control loop on real processes

Three alternating runs of `4108a70` and of `18e2abf`, on 32 cores of an AMD EPYC that ran nothing else.

    kestrel bench --json --no-rate --slots 16 [--loss 0.01]
    kestrel cluster --scenario scenarios/thousand.toml --block-size 500kB --data /dev/shm/kestrel

| | `4108a70` | `18e2abf` | target |
| --- | --- | --- | --- |
| CPU ms a block, median stake, 15% loss | 87, 82, 74 | **82, 88, 99** | no rise |
| the same at 1% loss | 79, 83, 76 | 90, 70, 71 | no rise |
| the same for the most stake, 15% loss | 914, 898, 873 | 912, 836, 944 | no rise |
| `thousand` at 500 kB: wire bytes | 4.7, 4.2, 4.1 | **3.2, 3.8,** 2.4 | 2.6 |
| its p50 | never, 3,185, 3,382 | 1,048, 1,916, 265 | |

At 15% loss the median node's CPU time is 7% higher in the median, and the ranges overlap. Its floor, which is measured in the same run, moved with it.

**`thousand` at 500 kB is at the edge of what 32 cores carry.** All six runs above broke the promise of timeliness. On another such machine, the new control loop
[kept all five promises in two runs of three](control-loop.md#machines-that-are-short-of-cpu), with a p99 of 319 and 345 ms and 1.8 wire bytes. At 250 kB it kept them in all three, with a p99 of 240 to 255 ms.

## Syncing, and a ledger on simplex

    cargo run --release -p kestrel-api --example sync
    cd examples/simplex && cargo run --release -- --seconds 8

Five alternating runs on a machine of the same kind.

| blocks of 100 kB a second | `4108a70` | `a08209c` | target |
| --- | --- | --- | --- |
| replayed one at a time, through the library | | 59, 61, 54, 61, 57 | 50 |
| the same through gRPC | | 73, 80, 64, 79, 77 | 50 |
| finalized by simplex | 102, 72, 80, 83, 81 | 76, 96, 76, 86, 75 | no slower |

The sections below, as far as [one node among 2,000](#one-node-among-2000), were measured with version 1 of the protocol.

## The baseline

Commit `8c08194` is the first that ran from end to end. On 32 cores of an AMD EPYC with one virtual disk, which builds and
simulations were using too (a load of about 50), with the cluster given priority over them:

    kestrel cluster --scenario scenarios/first-light.toml

| on time, worst block | wrong blocks | p50 | p99 | p99 of the limit | wire bytes per byte | CPU ms per MB | most memory |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100% | 0 | 101 ms | 268 ms | 139 ms | 2.75 | 12.8 | 97 MB |

That is one run, with measured stakes and latencies; `scenarios/first-light.toml` is the same on the built-in ones. Just
before that commit, two runs at a load of 85 to 100 and without priority failed: starved nodes overflowed their sockets,
and the scenario forbids repair.

## Fifty machines

Fifty virtual machines with 4 cores of an AMD EPYC each and an MTU of 1,500, at three sites with round trips of 30, 130
and 150 ms. The network applied the loss and the partitions, and power was cut from outside. Packets crossed tunnels that
used the machines' own cores and carry 70,000 to 130,000 packets a second, so links are declared as 700 Mbit/s. Speeds
vary between such machines and between runs. Each row is one run, and no run is left out. The code was that of commit
`43d61b1`, or one made within a few minutes of it. On each machine, and then on one:

    kestrel cluster --scenario scenarios/NAME.toml --hosts … --host-index I --start-at TIME
    kestrel report RECORDS

| scenario | nodes | block | promises | worst block on time | p50 | p99 | p99, simulated | CPU ms per MB | most memory | overflows |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `fifty-machines` | 50 | 8 MB | held | 100% | 77 ms | 146 ms | 161 ms | 11.3 | 69 MB | 0 |
| `thousand-on-fifty` | 1,000 | 250 kB | held | 100% | 74 ms | 165 ms | 137 ms | 41.6 | 28 MB | 0 |
| the same | 1,000 | 500 kB | **timeliness broken** | 0% | 85 ms | 1,574 ms | | 35.4 | 35 MB | 1,393 |
| the same | 1,000 | 750 kB | **timeliness broken** | 0% | 138 ms | 2,408 ms | | 33.4 | 48 MB | 68,180 |
| `ordeal` | 50 | 2 MB | held | 100% | 49 ms | 138 ms | 137 ms | 8.8 | 99 MB | 0 |

The limit, one packet from the leader, has a p99 of 75 ms. Estimated clock offsets were between −16 and 24 ms. The
simulated figures are from `kestrel sim` on the same files.

- **`fifty-machines`** has 15% loss, and a tenth of the machines lose power in mid-run. The simulator's median was the same.
- **`thousand-on-fifty`** adds a partition of one site that heals. 250 kB is the largest block that was seen to hold. The
  simulator's median, 37 ms, is half the real one: it gives each node a machine of its own, and here twenty share one.
  At 500 kB two blocks within the bounds were late on every node, by needing repair. At 750 kB the machines' CPUs were 76%
  busy, each was sent about 100,000 packets a second, and tunnels stopped answering. The likely cause at 500 kB is the
  same, since a full tunnel drops a leader's whole burst, but that was not shown. The other four promises held in both.
- **`ordeal`** has 5% loss, and in turn: a site cut off, a one-way partition, frozen machines, a power cut on a fifth and
  then on all, a disk held to 2 MiB/s, a full disk, a clock 2 s ahead, and a machine replaced by an empty one. No block was
  wrong, no rooted block was lost, and every node caught up. The new machine fetched 766 MB in about 28 s, while it kept
  up with new blocks. Its CPU figure leaves out what was used before the power cuts.

A first run on six machines, with 8 MB blocks, 15% loss and one power cut, kept all five promises with a p99 of 450 ms. It
showed a leader's memory reaching 176 MB, [which was mended](cluster-launcher.md).

## Many nodes on one machine

    kestrel cluster --scenario scenarios/NAME.toml [--data /dev/shm]

On 32 cores of an AMD EPYC (Zen 5) that ran nothing else, at `fd8b14a`, with measured stakes and latencies. CPU includes the link
injector and reading every block back. Each row has all its runs. No socket or queue overflowed in any of them, and no block
was wrong or lost. Every failure is of timeliness.

| scenario | data | exit 0 | worst block on time | p99, ms | CPU ms a MB | most memory, MB |
| --- | --- | --- | --- | --- | --- | --- |
| `siege` | disk | 3 of 3 | 100% | 238 to 352 | 17.6 to 18.6 | 84 to 95 |
| `full-size` | disk | **1 of 3** | 0%, 25%, 100% | **863 to 2,004** | **14.1 to 14.7** | 74 to 77 |
| `full-size` | memory | 3 of 3 | 100% | 159 to 165 | **13.4, 12.3**, 11.8 | 73 to 79 |
| `thousand` | disk | **2 of 3** | 100%, 99%, 50% | **610 to 1,262** | 59 to 63 | 33 to 34 |
| `forks-and-restarts` | disk | **1 of 3** | 100%, 0%, 95% | 654 to 2,485 | 14.7 to 15.4 | 138 to 141 |
| `forks-and-restarts` | memory | 1 of 1 | 100% | 132 | 13.3 | 133 |

The targets are 160 MB for `forks-and-restarts` and `siege`; 250 ms, 12 ms a MB and 128 MB for `full-size`; and 400 ms and
40 MB for `thousand`. With the data in memory no sync costs anything.

**This disk slows down after about 15 GB.** A bare program that only writes got 1,450 MB/s for 10 s, and then 320 to 450.
`full-size` needs 900 MB/s and writes 17 GB, and it was its last two or three blocks that were late; the slowest of the others had a
p99 of 221 to 287 ms. `forks-and-restarts` writes more, and `thousand` about 11 GB in 20,000 requests a second. The host has other
tenants, and what it gives varies. Two hours before, on code that was already [writing from a huge page](store.md), the same
disk carried `full-size` with a p99 of 193 ms, and `thousand` with 266 and 438.

A second machine (Zen 3), on its disk, in three alternating runs of each commit:

| scenario | commit | exit 0 | p99, ms | CPU ms a MB | most memory, MB | overflows |
| --- | --- | --- | --- | --- | --- | --- |
| `full-size` | `92a278a` | 1 of 3 | 5,523, never, 696 | 17.0 to 18.2 | 102 to 136 | 0 to 4,467 |
| | `7b0976b` | **2 of 3** | 180, 181, 4,395 | 12.4 to 14.0 | 78 to 121 | 0 to 626 |
| `forks-and-restarts` | `92a278a` | 0 of 3 | 1,003 to 15,063 | 14.8 to 18.3 | 149 to 155 | 43 to 709 |
| | `7b0976b` | **0 of 3** | 1,595 to 3,706 | 12.8 to 13.6 | 145 to 153 | 0 to 4,666 |
| `thousand` | `92a278a` | 2 of 3 | 651, 2,299, 672 | 59 to 62 | 33 to 37 | 0 |
| | `7b0976b` | 2 of 3 | 4,510, 456, 624 | 58 to 66 | 37 to 44 | 0 |
| `thousand`, later | `7b0976b` | 2 of 3 | 1,573, 874, 445 | 58 to 61 | 37 to 39 | 0 |
| | `fd8b14a` | **2 of 3** | never, 379, 637 | 56 to 96 | 37 to 55 | 0 |
| `siege` | `7b0976b` | 3 of 3 | 196 to 295 | 15.9 to 17.4 | 265 to 302 | about 275,000 |
| | `fd8b14a` | 3 of 3 | 190 to 280 | 16.5 to 16.9 | 96 to 97 | 0 |

`thousand` needs most of the 32 cores. Its three failures at the newer commits came in runs where the host kept the cores waiting
for one to three minutes in all, against under half a minute otherwise. The one that never finished also failed on durability, as
a run does whose leaders are too slow to publish; its record was not kept. About half of the fall in CPU for `full-size` is the launcher's
[longer turn](packet-io.md), which adds about 10 ms to its wait.

| single runs on the first machine | |
| --- | --- |
| `thousand` with larger blocks, in memory | 300 kB and **400 kB hold** (p99 380 and 455 ms); 500 kB does not |
| the same on the disk, before the fix for a second run | 300, 350, 400 and 500 kB all fail, so 250 kB is the largest |
| starting `thousand` | all are up within 7 s |
| 1,000 plain nodes with nothing published | ready in 4.9 s; then 1.2 ms of CPU a second each, and 17 MB |
| `full-size` for 30 minutes, with 100 kB blocks, shortly before `05142b7` | exit 0; the largest node had 30.4 MB after a minute, and 31.6 from the 13th on |

Against the baseline, three alternating runs on another idle machine, with the data in memory. All exited 0.

| | p99, ms: baseline | `3282ec9` | CPU ms a MB: baseline | `3282ec9` | memory, MB: baseline | `3282ec9` |
| --- | --- | --- | --- | --- | --- | --- |
| `first-light` | 266 to 270 | 199 to 202 | 20.9 to 24.8 | 17.0 to 17.8 | 101 to 103 | 80 to 95 |
| `full-size` | 164 to 176 | 157 to 159 | 24.6 to 27.1 | 17.2 to 18.9 | 121 to 124 | 83 to 84 |

The median of `first-light` got worse, from 97 to 106 ms to 116 to 118. The simulator gives `full-size` a p99 of 157 ms.

At `31da0e1`, 30 nodes with 8 MB blocks, 30% loss and a tenth down passed three runs of three on a disk, with a p99 of 178 to 199 ms.

## Restarts and catching up

    cargo run --release -p kestrel-api --example throughput -- catch-up

Four real nodes share one process on a quiet 32-core AMD EPYC, over loopback, and every byte is checked. The old figures are from three runs.
The new ones are from one, but for the first row and `calls`.

| arguments | `05b2b4cd` | now | aim |
| --- | --- | --- | --- |
| `catch-up` | 74 MB/s | 243 to 284 | 500, **missed** |
| `catch-up --live-bytes 8000000` | | 246, and the live blocks' p99 is 163 ms | 500, **missed** |
| `catch-up --blocks 4000 --block-bytes 250000 --lanes 16 --consensus` | | 168 | 500, **missed** |
| `fill` | 62 to 63 | 242 | as catching up |
| `catch-up --blocks 20000 --block-bytes 200` | 1,980 to 2,205 blocks/s | 4,301 | 5,000, **missed** |
| the same with `--lanes 16 --consensus` | | 4,568 | 5,000, **missed** |
| `fill --blocks 20000 --block-bytes 200` | 130 to 134 | 6,670 | as catching up |
| `calls`: `GetBlock` through gRPC | | 950 to 1,630 MB/s | 1,000, met in five trials of six |
| `calls`: `StreamBytes` through gRPC | | 850 to 1,420 | 1,000, met in four of six |
| `calls`: `Publish`, each block after the last has been sent | | 68 to 71 | 1,000, **missed** |

When catching up was last profiled, the asking node's packet thread was the limit, and not the disk. With distant peers it is slower, since the chain is first traced at 64 blocks for each round trip.

On a busy machine, a node's API answered 38 ms after a start on an empty disk, and 106 ms after one on a kept disk.

## One node among 2,000

    sysctl -p deploy/sysctl.conf
    kestrel bench --only median --slots 12 [--no-gro]      # or top, or leader
    kestrel bench --rate 200 --cores 4 --dir /dev/shm      # one rate, for a minute
    kestrel bench --rate 200 --cores 4 --lanes 16 --block-size 250kB
    kestrel bench                                          # every CPU row, the floors, and a search for the highest rate

These are three alternating runs of `ef617044` and `8f3efd57`, on a virtual machine with 32 cores of an AMD EPYC (Zen 3, with AVX2 and no GFNI) that ran nothing else.
The blocks have 8 MB and are streamed over their slots. Missed aims are in bold.

**The host took cores away during the third run of `ef617044`,** for 300 s in all, against 26 and 8 s in its other runs and under 1 s in those of `8f3efd57`.
Every rate failed in that run, down to 64 MB/s on one core, 160 on more, and 100 in lanes. Three of its CPU figures were not recorded.

| CPU ms for a block, at 20 MB/s | `8f3efd57` | now, without GRO | now, with GRO | aim |
| --- | --- | --- | --- | --- |
| median stake | 87, 94, 95 | 68, 66 | **62, 62** | 35 |
| most stake | 858, 875, 895 | 472, 506, 528 | **374, 355** | 220 |
| leader | not comparable | 230, 224, 252 | **194, 226, 224** | 30 |

| | `8f3efd57` | now | aim |
| --- | --- | --- | --- |
| MB/s for a minute, on 1 core | 64 failed; 50; 50 | **80; 80**, and 100 failed | 200 |
| on 4 cores | 100; 125; 160 failed | **200; 200**, and 250 failed | 600 |
| on 8 cores | 100; 125 failed; 100 | **200; 250** | 1,000 |
| in 16 lanes of 250 kB, on 4 cores, to the disk | it has no lanes | **200; 200**, and 250 failed | 250 |
| packet in to packet out at 250 MB/s on 8 cores, p99 ms | it loses 95% of the blocks | **52** in the one trial that held; 155 to 1,683 in four that failed | 3 |
| the same at 20 MB/s, median stake | 2.6, 2.8, 2.5 | 3.5, 3.9 | |
| the same at 20 MB/s, most stake | 4.9, 4.5, 4.7 | 8.2, 7.0, 6.6 | |
| catching up, MB/s | 88, 88, 88 | **268, 262, 239**, beside live blocks | 500 |
| catching up, blocks of 200 bytes a second | 1,703; 1,944; stopped after 25 s | 8,218; 7,654; 5,042 | 5,000 |
| `fill`, MB/s | not run | 319, 334, 238 | as catching up |

- **250 MB/s is not reliable.** The trials that failed did so in their first second, while the node was cold.
- **Relaying at 20 MB/s has become slower,** by 1 to 3 ms at the p99.
- The median node takes 60 MB of memory at 20 MB/s, 130 at 80 MB/s and 275 at 200 MB/s. It relays 3,200 packets for each block at 20 MB/s, and 19,800 at 250, where duty is nearly even.
- For each block the leader sends 21,700 shreds with their second copies, 6,500 parts of relay maps and 5,700 other packets, mostly probes.
- `8f3efd57` ran its own benchmark, changed only to try one rate on given cores. That has no GRO at the peers, and reads the blocks back after the trial.
  Its `leader_ms`, 14 to 19, is only coding and signing. Its node was sent more, and relayed 3,571 packets for each block against 3,157, or 145,733 against 138,680 with the most stake.
  It caught up under a port of [the same program](#restarts-and-catching-up), without live blocks.
- The trials on 1, 4 and 8 cores ran at the same time on separate cores, as did those of lanes and of 250 MB/s. All data was in memory but for the CPU rows and the lanes.

[The journal](benchmark.md) says where the time goes, against the floor.

## Against Agave

    peers/run.sh

Agave 4.2.2's published crates and Kestrel, by turns, on the same work: blocks of 8 MB, one every 400 ms, among 2,000
validators with mainnet-like stake, under 15% loss. Nothing is simulated but the other validators.
[peers/README.md](../peers/README.md) says exactly what each figure includes.

The machine is a virtual one with 32 cores of an AMD EPYC (Zen 5), Linux and ext4, and ran nothing else. Kestrel is at
`7719002`. These are two alternating runs with `--blocks 10`; a third was stopped for lack of time. Each ratio is taken within a run.

| CPU ms a block, user and system | Agave | Kestrel | Agave ÷ Kestrel |
| --- | --- | --- | --- |
| shredding | 92 to 110 | 12.2 to 14.9 | 6.2 to 9.0 |
| verifying every shred by itself, which a leaf no longer does | 41 to 45 | 12.2 to 12.9 | 3.2 to 3.7 |
| rebuilding | 54 to 65 | 13.2 to 14.0 | 3.9 to 4.9 |
| trees | 1,883 to 2,154 | 0.53 to 0.54 | 3,600 to 4,000 |
| storing (only Kestrel syncs) | 84 to 100 | 3.1 to 3.7 | 27 |
| process at median stake, Agave's default pools | 6,090 to 6,096 | 113 to 115 | 53 to 54 |
| **process at median stake, Agave's lean pools** | 2,789 to 2,857 | 113 to 115 | **24.7 to 24.8** |
| process at most stake, Agave's lean pools | 4,226 to 4,235 | 1,641 to 1,690 | 2.5 to 2.6 |

**At median stake the aim of a twentieth is met.** Both sides completed every block. Kestrel received 13,323
packets a block and relayed 3,707; Agave 14,134 and 4,346. Most of Agave's time is its trees, which it shuffles
anew for every shred. Subtract them, and the ratio is 6 to 8. Its default pools spin when there are idle cores.

**At most stake it is missed.** There both sides owe about 200,000 packets a block, and sending them is most of Kestrel's
cost. Agave's validator would send through XDP, which is not measured here.

Three earlier runs of 25 blocks, at `4ab08a2` and at a load of 78 to 150, gave 20.7 to 22.2 at median stake. At most stake
Kestrel then fell behind, and failed 6, 24 and 23 of its blocks, while Agave failed none with lean pools.

## The whole page at `72adb8e6`

A *wait* is the time in ms from a leader being handed a block's last byte until a node has the whole block. *Direct* is the p99 of one packet sent
straight from the leader. *Wire* is all that a live node is sent, for each byte of the blocks. A block is *late* if under 99% of the
live nodes had it within 1 s of its last shred, without repair.

Unless a section names another commit, *now* is `3eb423ad`. It is compared with the last release, `8f3efd57`, and with the first version, `8c08194`.
These are release builds with default settings, on virtual machines with 32 cores of an AMD EPYC (Zen 3, with AVX2 and no GFNI) that ran nothing else. Versions ran alternately,
a cell lists every run in order, and every block was checked. Missed aims are in bold. 

### Before the last fixes: simulated

    kestrel sim --scenario scenarios/NAME.toml --seed SEED      # 8180911 to 8180913

**These figures are only [simulated](../docs/scenarios.md).** No real network has carried these loads among 2,000 validators. Both scenarios have that many, with 15% loss and a tenth of the
nodes down. All five promises held, and no block was late. The protocol was that of `d8191316`, with today's processor costs, and with measured mainnet stakes and round trips.

| | `promise` | aim | `sixteen-lanes` | aim |
| --- | --- | --- | --- | --- |
| load | 8 MB every 400 ms | | 16 leaders every 50 ms, 80 MB/s | |
| p50 | 61, 54, 58 | | 56, 56 | |
| p99 | 177, 178, 153 | | 164, 177 | 200 |
| direct | 137, 139, 125 | | 132, 136 | |
| the worst lane's p99 | | | 181, 212 | |
| the worst region's p99 | 232, 221, 179 | | 243, 241 | |
| wire | **1.58, 1.58, 1.57** | 1.55 | 1.71, 1.70 | 1.75 |
| control packets a second, from the mean node | 552, 546, 522 | | 728, 694 | 1,000 |
| seconds to simulate | 50, 51, 46 | | 87, 86 | 300 |

These ran once each, and no block was late in them either. For `hostile-lanes` the simulator still charged about half as much processor time.

| scenario | load | commit | p99 | aim | worst lane | worst region | wire |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `hostile-lanes` | 300 validators; four lanes of eight cheat or jam | `b8c68b76` | 218 | 300 | 288 | 366 | 1.78 |
| `quiet-lanes` | 800 validators, small blocks | `3eb423ad` | 166 | 176, or 1.3 × direct | 193 | 236 | 1.65 |
| `all-propose` | 150 leaders, 200 MB/s | `3eb423ad` | 179 | 200 | 255 | 207 | 1.70 |
| `promise`, changed | one leader with 16 MB every 200 ms, on 10 Gbit/s | `3eb423ad` | 159 | | | 223 | 1.81 |

In `hostile-lanes` every proof reached every node. `all-propose` is near the limit of a real node, so its figure may be too good.

#### Before the last fixes: control traffic

    kestrel sim --scenario scenarios/tiny-blocks.toml

That is 320 blocks of 2 kB a second among 2,000 validators, at 15% loss, in the first 2 s after a tenth of them have died. The mean live node sends **9.6 packets for each block,** against an aim of 9.
It sends **280 control packets a second,** against an aim of 200: 98 probes and answers, 91 wishes and grants, 40 `Shown` and 37 statuses. [The journal](control-traffic.md) says what each is for.

#### Before the last fixes: followers

`followers` has 7 validators and 300 followers, with 5% loss and 8 MB every 400 ms. In five runs of `a16ee61` the followers' p99 was 355 to 466.
In `followers-killed` it was 1,088 to 1,381.

### Before the last fixes: many machines

    kestrel cluster --scenario FILE --hosts a,b,c --host-index I --start-at TIME      # on every machine
    kestrel report RECORDS

These are real nodes on virtual machines with AMD EPYC cores and their own disks, at five sites with round trips of 14 to 226 ms. Direct is 113.
The network lost 15% of the packets, and a tenth of the machines lost power in mid-run. Packets crossed tunnels that share the machines' cores, and such machines differ in speed by up to
a factor of two. [The journal](many-machines.md) has the scenarios and every run. No run read a wrong block or lost one.

| validators | machines | load | commit | promises | within 1 s | p50 | p99 | p99, simulated |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 250 | 250 of 8 cores | 8 MB every 400 ms, for 20 s | `b31517e2` | held | 100% | 90, 97 | **194, 189** | 157 |
| 250 | 250 of 4 cores | the same | `b8c68b76` | held | 99.99%, 100% | 170, 132 | **707, 330** | 157 |
| 2,000 | 250 of 8 cores | 16 lanes of 2 kB every 50 ms, for 5 s | `b31517e2` | held | 100% | 117 | 227 | 126 |
| 2,000 | the same | the same with 6 kB | `b31517e2` | **not timeliness** | 94% | 291 | 2,748 | |
| 2,000 | the same | the same with 12 kB | `b31517e2` | **not timeliness or durability** | 46% | 1,151 | never | |

For full blocks the aim was a p99 within a fifth of the simulator's, which is 188. With lanes of 2 kB, the mean node sent 702 control packets a second, and the simulator says 641.
Each of those validators had one core, which was three quarters busy. With larger blocks the tunnels overflowed. At 12 kB leaders refused 12 blocks that consensus relied on, so no node could finish the chain.

**On 500 machines of 4 cores, every load that was offered collapsed.** Each ran once, at about `ad204970`, with a tenth of the nodes killed in mid-run. A machine's tunnel carried about 25,000 datagrams a second.
[The journal](where-the-time-goes.md) shows where the time went. The last two rows are from 30 such machines.

| validators | load | MTU | within 1 s | p50 | p99 | aim |
| --- | --- | --- | --- | --- | --- | --- |
| 2,000 | 8 MB every 400 ms | 9,000 | **0%** | never | never | 250 |
| 2,000 | 4 MB | 9,000 | **7%**; `cc66ecaa` had 4% | never | never | |
| 2,000 | 16 lanes, 3 MB/s | 1,500 | **55%** | 903 | never | 250 |
| 500 | 16 lanes, 40 and 80 MB/s | 9,000 | **65 and 47%** | 449; 1,207 | never | 200 |
| 120 | 4 MB | 9,000 | 100% | 94 | 216 | |
| 120 | 16 lanes, 3 MB/s | 1,500 | 99.9% | 134 | 628 | |

**On 125 machines of two cores, recovery does not beat the first wave alone.** They can barely carry 8 MB blocks. With a tenth of the nodes crashed, `3eb423ad` had **79, 87 and 93%** of the deliveries
within 1 s, and 91, 87 and 90% with `later_waves` and `repair` off. On such machines `8f3efd57` had 48 and 36%. With 4 MB all five promises held, at a p99 of 197.

### Before the last fixes: many nodes on one machine

    kestrel cluster --scenario scenarios/NAME.toml --seed SEED --data /dev/shm      # 9193001 to 9193003

Each node is [a real process](../docs/cluster.md), with 15% loss and about a tenth of the nodes down. The data was in memory, so no sync cost anything, and `net.core.rmem_max` was 4 MB.
`full-size` ran with `--slots 25`. No run read a wrong block or lost a rooted one. Direct varies with the seed and the version, so compare each p99 with its own.

| scenario | commit | late blocks | p50 | p99 | direct | wire | CPU ms a MB | most memory, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `thousand`: 1,000 nodes, 250 kB | now | none | 156, 144, 152 | **401**, 210, 269 | 133, 129, 134 | 1.8 | 59, 57, 57 | 37 |
| | `8f3efd57` | none | 147, 125, 131 | 310, 216, 267 | 133, 129, 134 | 1.9 | 56, 54, 52 | 46 |
| | `8c08194` | 31, 4, 15 | 1,858, 584, 944 | never, 1,342, 1,807 | 130, 127, 127 | 3.0 to 3.5 | 147, 73, 72 | 36 |
| `full-size`: 50 nodes, 8 MB | now | none | 122, 41, 50 | **277**, 163, 182 | 232, 110, 129 | 1.5 | **13, 13, 14** | 94 |
| | `8f3efd57` | none | 132, 50, 58 | 255, 153, 197 | 232, 110, 129 | 1.6 to 1.7 | 13, 12, 12 | 103 |
| | `8c08194` | none | 130, 37, 45 | 248, 156, 196 | 232, 120, 125 | 2.8 | 25, 25, 25 | 124 |
| `demo`: 12 nodes | now | none | 89, 45, 39 | 153, 86, 127 | 134, 75, 119 | 2.0 to 2.6 | 58, 61, 62 | 42 |
| | `8c08194` | none | 137, 75, 55 | 202, 149, 206 | 118, 75, 125 | 3.1 to 3.4 | 55, 55, 49 | 40 |
| `real-lanes`: 20 nodes, 80 MB/s in 16 lanes | now | **1**, 0, 0 | 76, 73, 80 | 224, 175, 198 | 133, 114, 122 | 1.7 to 1.8 | 18, 18, 18 | 265 |

- **`real-lanes` broke the promise of timeliness in its first run:** one node needed repair for one of 2,459 blocks. In that run 0.15% of the waits were over 1 s, and the longest was 1,655.
  The other eleven runs of today's code kept all five promises.
- The aims are a p99 of 400 for `thousand`, and 250 at 12 CPU ms for `full-size`. Both take more CPU time than at `8f3efd57`: 7% in the median, and 23% at worst.
- **`thousand` should hold with 1 MB, and does not.** In [single runs of a slightly earlier build](short-of-processors.md#a-thousand-processes), 500 kB held and 750 kB collapsed for lack of cores.
- Both older commits failed `thousand` every time. At `8f3efd57` twenty nodes exited unexpectedly in each run.

### Before the last fixes: one node among 2,000

    sysctl -p deploy/sysctl.conf
    kestrel bench --rate 600 --cores 8 --seconds 62 --warm-up 2
    kestrel bench --only median --cores 2
    kestrel bench --only top --cores 4

One real `kestrel node` runs, and the benchmark plays the other validators, a tenth of whom are down, at 15% loss on each hop and an MTU of 1,500. Every block has fresh random bytes, is stored
on the disk, and is read back by gRPC. Every relayed packet and status is checked against what the node owed. From 160 MB/s on, the median node gets 1.8 copies of the stream and relays 2.8.

- **A rate holds** if no block or relayed shred is missed for a minute, and 99% of the blocks are complete within 100 ms of their last needed packet and read within 500 ms more.
  Played peers repair nothing, so one overflow of a socket fails a trial. Sockets had buffers of 32 MB.
- **Played peers** send the node as many statuses, fingerprints and probes as it sends them. They send no receipts, wishes or laps. A long trial turns the node's scrub off.
- **Packets that are sent together arrive joined,** as with GRO. On loopback the sender also pays for delivery.
- **`cc66ecaa`** ran its own benchmark, which has no statuses from peers and no warm-up. Up to four trials ran at once, on separate cores.

Here *now* is `c4fdb42f`. It has [a bug](bugs/2580-rebuilt-before-the-map.md) by which 2 to 4 shreds go unrelayed in the benchmark's slot 1,428, and a minute has that many slots from 190 MB/s on.
The third column has the fix, which is not merged, and did not alternate with the others.

| | `cc66ecaa` | now | with the fix | aim |
| --- | --- | --- | --- | --- |
| MB/s for a minute, on 1 core | 80, 80, 80 | **100, 100, 100** | | 200 |
| on 4 cores | 200, 200, 200 | **440, 400 and 320 each met that bug,** after 26 to 36 s | **400, 400, 400** | 600 |
| on 8 cores | 250 with a late benchmark, 200, 200 | **600, 500 and 500 each met it,** after 19 to 23 s; 700 failed after 8 | **600 failed after 8 s; 600, 600** | 1,100 |
| CPU ms for 8 MB, on 4 cores | 102, 97, 102 | 67, 63, 66 | 62, 60, 58 | |
| p99 of relaying on 8 cores, ms | 26 at 250 MB/s | **40, 42, 40** at 600, over 9 s | **300, 28, 29** | 5 |
| memory on 8 cores, MB | 356 at 250 MB/s | 1,600 at 600 | the same | |
| at 20 MB/s, CPU ms for 8 MB: median stake | 75, 74, 74 | **72, 68, 71** | | 35 |
| its p99 of relaying, ms | 3.8, 4.1, 3.3 | 100, 96, 100 | | |
| most stake | 443, 407, 453 | **424, 358, 390** | | 180 |
| its p99 of relaying, ms | 8.6, 9.0, 8.8 | 11.9, 8.3, 10.0 | | |
| leader, from earlier runs, before `961d0693` | 218, 193, 186 | **218, 168, 183** | | 60 |

In trials of 6 s on a quiet host, 4 cores carried 500 MB/s, and 400 in 16 lanes of 1 MB. Eight carried 800 with a p99 of 108 ms, and failed at 1,000. Without GRO, they missed 130 packets at 500.

The median node's p99 of 100 ms is probably one slot of 25, whose relay map it had to ask for. [The journal](packet-cost.md) has the roofline, and a profile for each miss.

#### Before the last fixes: a small block

    kestrel bench --only median --lanes 16 --slot-ms 50 --block-size 2kB --slots 240 --warm-up 7 --cores 1

This prints the CPU time and the sleeps of each thread, and the store's syncs, for each block after the first 7 s.

Both versions ran alternately on a quiet Zen 3 with socket buffers of 32 MB, at an MTU of 1,500, and each was timed for 4 s. The node had one core, or two for 250 kB.
Only the newer benchmark plays the peers' statuses and probes, so the newer node has more to do.

| for each block | `cc66ecaa` | `c36e2551` | aim |
| --- | --- | --- | --- |
| CPU ms, 2 kB | 0.95, 0.88, 0.91 | **0.49, 0.48, 0.47** | 0.3 |
| 20 kB | 0.97, 0.99, 0.96 | **0.56, 0.57, 0.56** | 0.5 |
| 250 kB | 3.14, 3.01, 3.01 | **2.89, 2.71, 2.91** | 1.7 |
| sleeps, 2 kB | 15, 15, 16 | 3.9, 3.8, 4.0 | |
| from the last needed packet to `Complete`, 2 kB, p50 ms | 2.8, 2.9, 2.6 | 8.3, 9.3, 8.5 | |

    kestrel cluster --scenario scenarios/many-small.toml --data /dev/shm
    kestrel cluster --scenario scenarios/one-city.toml --data /dev/shm --slots 250

These are whole clusters on the same 32 cores. In `many-small`, 120 processes get 320 blocks a second, a tenth of them crash, and direct is 134.

| wait in ms | `cc66ecaa` | `c36e2551` | aim |
| --- | --- | --- | --- |
| `many-small`, promises | it collapses each time | all five held each time | |
| its p50 | | 91, 80, 70 | |
| its p99 | | **225, 209,** 193 | 194 |
| `one-city`, p50 | 6.0, 5.8, 6.1 | **4.3, 4.1, 4.4** | 3 |
| its p99 | 13.2, 12.7, 13.1 | **10.7, 10.6, 11.0** | 6 |
| its CPU ms a MB | 72, 70, 72 | 79, 76, 80 | |

About 1.5 ms of the gain in `one-city` is the launcher's, which now hands each block over on time. [The journal](crowded-cores.md#where-the-rest-goes) says where the rest goes.

#### Before the last fixes: catching up, and the API

    TMPDIR=FOLDER cargo run --release -p kestrel-api --example throughput -- ARGUMENTS

Real nodes share one process over loopback, with datagrams for an MTU of 1,500 and links that count as 10 Gbit/s. These are three alternating runs on a virtual machine with 32 EPYC cores without AVX-512, and one ext4 disk for all nodes.

| arguments | `cc66ecaa` | now | aim |
| --- | --- | --- | --- |
| `catch-up --blocks 300 --live-bytes 8000000`, MB/s | 186, 224, 179 | **234, 266, 311** | 600 |
| its live blocks' p99, ms | 168, 181, 175 | 183, 192, 201 | |
| `catch-up --blocks 10000 --block-bytes 200`, blocks a second | 7,735, 5,700, 7,181 | 7,304, 6,992, 6,024 | 5,000 |
| `feed --peers 1 --slot-ms 25 --blocks 200`, which is 320 MB/s: blocks that needed repair | 34, 28, 23 | 4, 3, 3 | 250 MB/s |
| the follower's p50, ms | 52, 40, 45 | 29, 29, 32 | |
| its p99, ms | 6,353, 5,708, 5,603 | **1,134, 1,016, 1,244** | |
| `calls --blocks 30 --slot-ms 10`: `Publish` on a Unix socket, MB/s | 320, 317, 330 | **549, 492, 451** | 1,000 |
| `GetBlock` on a Unix socket | 1,124, 1,643, 1,546 | 1,549, 1,414, 1,260 | 1,000 |
| by TCP | 1,203, 1,786, 1,112 | 1,954, 1,246, **967** | 1,000 |
| `StreamBytes` on a Unix socket | 863, 1,182, 1,266 | 1,655, 1,169, 1,082 | 1,000 |
| by TCP | 1,062, 1,323, 1,044 | 1,557, **971**, 1,041 | 1,000 |

On 12 cores with AVX-512, single runs caught up at 400 to 440 MB/s, and at 540 to 570 in their second half. A node asks for at most 617 MB/s of such a link.
No thread is full at those rates: [the pace holds them](answers-in-shards.md#where-the-rest-goes), since it keeps the answers' queue under 10 ms. `kestrel node` is slower if its cluster's blocks come to under 125 MB/s, since it then has one arena of glibc.

Distant peers were timed only in virtual time. At a round trip of 100 ms a node catches up on about 3,000 small blocks or 250 MB a second, and at 15% loss on 1,200 or 49 MB.

`Publish` is timed at a node without peers, where [the store limits it](leading-in-shards.md#where-publish-goes). With peers it also waits for the leader's pace, which is about 70 MB/s with slots of 400 ms and undeclared links.

The feed has one validator, which leads every slot. One of many lanes and validators has not been timed, since 16 validators overload a machine before their follower does.

#### Before the last fixes: the calls of a chain

    cargo run --release -p kestrel-api --example message_calls
    cargo run --release -p kestrel-api --example throughput -- forget-all --blocks 100000 --block-bytes 100

These are medians in ms, over loopback and a Unix socket, with one call at a time. Each cell has the range of three runs, or of two for `ForgetBefore`.
They are from an optimised build with debug assertions, on four cores of a busy machine, and so are upper bounds. A vote is timed until its reader has it, and none was lost.

| call | input | library | gRPC |
| --- | --- | --- | --- |
| `SendMessage` | 250 bytes | 0.2 to 0.4 | 0.5 to 0.6 |
| | 16 MiB | 35 to 51 | 45 to 79 |
| `SendToLeaders`, with one leader | 250 bytes | 0.3 to 0.4 | 0.5 to 0.8 |
| | 16 MiB | 39 to 47 | 48 to 74 |
| `Ask`, with an answer as long | 250 bytes | 0.3 to 0.4 | 0.7 to 1.1 |
| | 16 MiB | 89 to 118 | 120 to 207 |
| `SendVote` to a validator | 200 bytes | 0.3 to 0.9 | 0.9 to 2.4 |
| | 16,384 bytes | 0.8 to 1.6 | 1.6 to 2.2 |
| `SendVote` to all, read at a follower | 200 bytes | 0.4 to 0.5 | 0.6 to 1.2 |
| | 16,384 bytes | 0.9 to 1.0 | 1.4 to 1.9 |
| `AddEpoch` with another slot time | 4 validators | 0.9 to 1.4 | 1.1 to 1.6 |
| | 2,000 | 22 to 23 | 26 to 28 |
| `ForgetBefore`, one call | 1,000 blocks | 2.0 to 3.0 | 3.3 to 3.5 |
| | 100,000 | 1.9 to 2.0 | 3.6 to 3.7 |

The slowest epoch of 2,000, in the runs that brought their keys, took 160 to 230 ms.

[The example chain](../examples/chain) made 100,010 blocks final in an hour, with 627,247 transactions, on slots of 30 ms and a release build of `f895d805`. At each tenth of that run a validator's folder
had 12 to 22 MB, with no trend. A transaction was final after 92 ms in the median, and 973 at p99.

### Before the last fixes: the store

    cargo run --release -p kestrel-store --example limits -- FOLDER 0 100000
    cargo run --release -p kestrel-store --example load -- FOLDER 1 8000000 8

These are three alternating runs on a virtual machine with 32 EPYC cores and ext4. The first two rows add up the threads `write`, `upkeep` and `read` of [a node in 16 lanes](#before-the-last-fixes-a-small-block). The others are from `limits`.
In the four rows for the disk, `cc66ecaa` ran on another day. The two for tmpfs are with one writing thread.

| | `cc66ecaa` | now | aim | a bare log |
| --- | --- | --- | --- | --- |
| CPU µs for a block of 2 kB | 403, 451, 507 | **181, 235, 197** | 60 | |
| of 250 kB | 508, 513, 481 | 292, 317, 311 | | |
| blocks of 250 kB to the disk, MB/s | 1,267, 1,196, 936 | 1,532, 1,697, 1,780 | 1,100 | 1,770 to 2,850 |
| CPU ns a byte | 0.44, 0.41, 0.55 | **0.56**, 0.43, 0.40 | 0.5 | 0.05 |
| blocks of 8 MB to the disk, MB/s | 1,030, 1,025, 804 | 1,749, 1,620, 1,829 | 1,100 | 1,930 to 2,080 |
| CPU ns a byte | 0.78, 0.66, 0.72 | 0.45, 0.48, 0.39 | 0.5 | 0.04 to 0.05 |
| blocks of 8 MB to tmpfs, MB/s | 1,102, 950, 1,011 | 1,193, 1,130, 1,146 | 1,100 | 2,070 to 2,270 |
| CPU ns a byte | 1.28, 1.46, 1.35 | **0.92, 0.99, 0.96** | 0.5 | 0.44 to 0.48 |

[A small block's cost](commits.md) is mostly trips to the disk. Working on a beat, with shared commits, takes its wait for `Complete` from 2.5 to 8.7 ms at the median.

The virtual disk syncs in about half a millisecond. [The journal](log.md) has slower syncs, and the old store's rates.

| | `8f3efd57` | now | aim |
| --- | --- | --- | --- |
| blocks of 100 bytes a second | | 68,721, 60,987, 57,278 | |
| bytes on the disk for each, at that rate | | **1,852** | 1,000 |
| a start on 100,000 blocks, ms | | 236, 225, 234 | 1,000 |
| from an 8 MB block's last set until it is safe, p50 ms | 1.3, 1.2, 1.3 | 1.0, 1.0, 1.0 | |
| CPU ms for each of a new store's first eight such blocks | 4.7, 4.6, 5.0 | 7.5, 8.6, 8.0 | |

### Before the last fixes: against gossipsub and Commonware

    peers/end-to-end/run.sh --at-once 8

[The harness](../peers/end-to-end/README.md) runs real processes on emulated links of 1 Gbit/s and 25 ms one way, or on a LAN of 10 Gbit/s. The peers use TCP, and neither sign nor store,
so the aims are for Kestrel's [transport](../docs/transport.md). The *best peer* is the best of five set-ups in each row. All contestants shared the cores, on a host that was sometimes busy, so small margins are uncertain.
A figure is the median of three runs, but each case with loss ran once. [The journal](peers.md#again-at-3eb423ad) has every run.

| | transport | full node | best peer | aim |
| --- | --- | --- | --- | --- |
| 16 nodes, 2 kB: p99 | 27.2 | 29.0 | 27.3 | 28 |
| its wire bytes | **7.9** | 8.0 | 1.2 | 4 |
| its CPU ms | **4.3** | 6.2 | 0.8 | 1.5 |
| 4 nodes, 100 kB: p99 | 29.9 | 31.5 | 29.1 | 30 |
| 16 nodes, 100 kB: p99 | 40.3 | 42.3 | 39.1 | 42 |
| 4 nodes, 1 MB: p99 | **58.9** | 59.8 | 59.3 | 57 |
| 16 nodes, 1 MB: p99 | 79.1 | 81.4 | 109 | |
| LAN, 2 kB: p50 | **1.04** | 1.87 | 0.75 | 1.0 |
| LAN, 1 MB: p50 | **13.3** | 14.4 | 7.5 | 6 |
| 16 nodes, 100 kB, at 1, 5 and 15% loss: p99 | 41, 42, 47 | 42, 44, 47 | 112, 210, 390 | half the peer's |
| the same with 1 MB | 85, 85, 81 | 100, 91, 84 | 330, 607, 1,419 | half the peer's |

Kestrel wins under loss, and with 1 MB among 16. It still loses in three ways, whose causes are inferred and not tested:

- **On a LAN, 1 MB takes nearly twice as long.** The table's build relayed it. It now goes directly, at 1.17 wire bytes, in [two thirds of that time](price-of-a-hop.md): 6.7 to 9.5 ms against 10.3 to 10.6 on a busy machine.
- **Small blocks cost far more bytes and CPU time,** since timers and control packets do not shrink with the block.
- **Without loss, blocks of up to 100 kB trail by as much as 1.3 ms at the p99,** since Kestrel codes, signs and verifies them.

The next leader should wait at most 10 ms longer than one packet takes. It waited **14** in [a smaller simulation of an earlier commit](small-blocks.md).

### Before the last fixes: against Agave

    peers/run.sh

This was last run at `7719002`, with an earlier protocol and coder. Agave 4.2.2's published crates and Kestrel did the same work in two alternating
runs: 8 MB every 400 ms among 2,000 validators, at 15% loss. [The harness](../peers/README.md) says what each figure includes.

| CPU ms for a block | Agave | Kestrel |
| --- | --- | --- |
| shredding | 92 to 110 | 12.2 to 14.9 |
| rebuilding | 54 to 65 | 13.2 to 14.0 |
| trees | 1,883 to 2,154 | 0.5 |
| storing (only Kestrel syncs) | 84 to 100 | 3.1 to 3.7 |
| the process, at median stake | 2,789 to 2,857 | 113 to 115 |
| the process, at most stake | 4,226 to 4,235 | **1,641 to 1,690** |

The aim was a twentieth. Agave has lean thread pools here, which halve its time. Most of the rest is its trees, which it shuffles anew for every shred.
With the most stake, both sides mostly send, and Agave's validator would do that through XDP, which was not measured.
