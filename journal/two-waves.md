# Two waves

*[The control loop](control-loop.md) supersedes this page, many of whose rules are no longer in the code.*

## The problem

The first version sent every node 2.75 bytes for each byte of a block, whatever the network was like. All 256 shreds of
every set were sent, each with 377 bytes of header, signature and Merkle path, down trees that ignored the map. On a map with
no centre its median wait was 225 ms, where one packet takes 88. On links of 1 Gbit/s it collapsed at 16 MB. It had also
grown three special cases (a set of far validators, a shortcut, and an alarm with a resend), each to mend one scenario.

That version is commit `0feb51d`, and [dead-relays](dead-relays.md), [first-hop](first-hop.md), [tail](tail.md) and
[trade-offs](trade-offs.md) describe it.

## The design

The **first wave** is optimistic. It sends as many shreds as the measured loss calls for, through heads near the leader and
relays in each leaf's own zone, and most of its last hop is bare. The **later waves** are pessimistic. They go to whoever has
not acknowledged the block, through heads drawn from the whole world. The promise rests on the later waves alone, so the
first wave may use measurements that could be stale or false. The three special cases are gone.

## What each part gains

Each row switches one part off. The scenario has 2,000 validators with measured stakes and latencies, 8 MB blocks, 15% loss
and a tenth of the nodes down (`promise`, seed 13, 20 slots, while the design was being tuned). One packet takes 23 ms at the
median and 139 ms at p99. To repeat a row, add its setting, as in `--set protocol.zones=false`.

| setting | p50, ms | p99, ms | wire bytes for each block byte | pairs that needed a later wave |
| --- | --- | --- | --- | --- |
| the defaults | 52 | 179 | 1.72 | 0.14% |
| a fixed rate, `shreds_per_set=256` | 50 | 176 | 2.26 | 0 |
| map-blind trees, `zones=false` | 133 | 253 | 2.13 | 3.7% |
| whole shreds only, `bare_shreds=false` | 52 | 179 | 2.16 | |
| no extra shreds for the tail, `tail_ms=0` | 54 | 190 | 1.67 | |
| no second copy on the first hops, `second_copy=false` | 55 | 187 | 2.18 | |
| relays do not send what they rebuilt, `relay_rebuilt=false` | 66 | 290 | 1.72 | 5.5% |

The measured rate and the bare shreds each save about a fifth of the bytes and cost almost no time. Zones save the most time.
They save bytes too, because without them a lean wave waits for its slowest paths, and later waves start. The tail's extra
shreds buy 11 ms at p99 for 3% of the bytes. The second copy was the surprise: sending the first two hops twice *lowers* what
a node is sent, because those hops are a small part of the traffic, and a loss there must be made up at every leaf.

## Choices, and what lost

**A bare shred names its whole set id.** A short reference would save 3% of the bytes. But a leader could then make two
references collide, and every table would need a rule for that case. With the whole id there is no such case.

**Garbled payloads are located with the spare shreds.** A leaf cannot check a bare shred by itself. The alternatives were
short checks signed by the leader, which cost bytes in every packet, or waiting for whole shreds, which costs a later wave for
every garbled set. Locating errors costs nothing until a set has failed. It needs more than `k` shreds, so a leaf whose relay
garbles may still need a later wave until it has refused that relay.

**Zones have a radius of 14 ms.** At 8 ms there are more zones, with too few relays in each: p50 48 ms, but p99 206 ms, 1.80
wire bytes, and five times as many later waves.

**Heads are the nearest validators whose links have room.** The first rule took everyone within 10 ms of the farthest head
that was needed. A leader in Singapore then used heads across an ocean, and Frankfurt waited 168 ms. The leader now fills up to
80% of its neighbours' links before it reaches further, and Frankfurt waits 124 ms. Choosing heads by how central they claim to
be was rejected without a trial, because a claim can be false. A leader's own round trips cannot be made shorter than they are
without answering a challenge early.

**A tree has √N relays,** not the 200 of the first version. Fewer relays make it affordable to send the hop from the head twice.
We began with 1.4 √N.

**The first wave is paced by the common link.** A block that is handed over all at once (`burst`) is limited by pacing:

| pace | p50, ms | p99, ms |
| --- | --- | --- |
| by the tightest link that has any duty | 236 | 402 |
| **by the link at the 20th percentile of the duty** | **205** | **337** |
| the same, with duty capped at 32% of a link instead of 40% | 210 | 377 |
| the same, at 28% | 209 | 329 |

Lower caps gave no steady gain, and move duty away from stake, so they stayed at 40%.

**An address that used to answer is silent after 7 s, not 3 s.** A leader sends no waves to an address that does not answer, so that a validator
cannot aim the stream at a stranger. With 3 s, a live node that sent little else lost all its answers in one run of losses, and
missed blocks (`rough-links`, seed 109). So a leader now begins to probe 8 s before its slot. An address that has answered at
most once is still silent after 3 s.

**A leader with no history sends all that the links carry.** At first it trusted its probes alone. In `no-centre` a tenth of the
nodes die just as the first slot starts, and on a new seed that sent the first two blocks to later waves, and the run's p99 to 396 ms.
This mends only a failure at the start. The same crash later on still costs those two blocks a later wave.

## What it costs

A lean first wave has little slack for a sudden failure. When a tenth of the nodes crash at once, the blocks in flight need
later waves, where the first version's fixed parity absorbed the crash. With 10,000 validators, whose probes are spread more
thinly, that raises the p99 of a short run from 202 ms to about 390 ms. The blocks are still on time. An operator who prefers
the old trade can set `shreds_per_set = 256`.

A node that has died is sent every later wave until it is found silent, so for those seconds it is sent about twice what a
live node is.

[The benchmarks](earlier-figures.md#simulated) have later figures.

## The figures of that design, simulated

    kestrel sim --scenario scenarios/NAME.toml --seed N

The default settings, with measured mainnet stakes and round trips in place of the scenarios' built-in models, on seeds that
nothing was tuned on. The simulator is deterministic, so each seed is one run. The code was that of `b1d6064`, or of a commit
made within a few minutes of it. Every run exited 0, and **every block was on time at every node, with no repair**, whether
or not it was within the promise's bounds. *Direct* is the time of one packet straight from the leader. Wire bytes are all
that a live node is sent, for each byte of the blocks.

| scenario | seeds | p50, ms | p99, ms | p99 ÷ direct | wire bytes | version 1 | target |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `promise --slots 30` | 601 to 610 | direct + 21 to 30 | 149 to 174 | 1.10 to 1.35, mean 1.21 | 1.78 to 1.84 | wire 2.75; 1.40 × | wire 1.9; 1.3 ×; direct + 30 |
| `ordinary` | 601, 602 | 44, 52 | 158, 161 | 1.15, 1.16 | 1.32, 1.33 | wire 2.80 | wire 1.45; 1.3 × |
| `no-centre` | 601 to 603 | 1.18 to 1.23 × direct | 195 to 204 | 1.09 | 1.90 to 1.98 | 225 and 325 ms | 1.6 ×; 1.35 × |
| `burst` | 601, 602, 701 | 209 to 219 | 344, 341, **371** | | 1.88 to 1.92 | 327 and 424 ms | 220 and 350 ms |
| `gigabit` | 601, 602 | 51, 83 | 167, 249 | | 1.41, 1.54 | collapsed | p99 400 ms |
| `ambush` | 601 | 51 | 508 | | 1.70 | | on time |
| `rough-links` | 601 to 610 | 61 to 111 | 452 to 825 | | 2.23 to 2.92 | one block late | on time |
| `whales-down` | 601 | 54 | 307 | | 2.10 | p99 287 ms | on time |
| `withholding` | 601 | 68 | **404** | | 2.31 | p99 213 ms | on time |
| `ten-thousand` | 601 | 50 | **432** | | 2.24 | p99 202 ms | on time |
| `promise`, with garblers for its crashes | 601 | 61 | 168 | 1.23 | 1.83 | | on time |

In `promise`, 0.04 to 0.33% of the pairs needed a later wave. A node that has died is sent 3.5 to 3.9 bytes for each block byte
until leaders find it silent. With `acknowledge = false` and `repair = false`, `promise`, `ambush` and `whales-down` are still on
time, at about 4.9 wire bytes.

`burst` misses its target on one seed of three. The other two figures in bold are worse than version 1's. Those are short runs with a sudden failure, which a lean first wave leaves to
the later waves. [The journal](two-waves.md) has what each part of the design gains, and what it costs.

At `e1cec12`, seeds 1101 to 1110 gave `promise` the same means, and seed 1101 of each other scenario met its target. But
**`rough-links` missed**: timed from the last byte, its worst block was on time at 5.8% of the nodes on seed 1105, and at 97.1% on
seed 1106. The slowest pair took 1,113 ms. Timed from the last shred, as the promise is, those blocks were on time.

### Hostile relays

These scenarios have 15% loss, and attackers that [lie as harmfully as we could make them](attackers.md). *Late* means on
time at under 99% of the nodes. The runs are of commits from `79e5b4b` on, or of the last few changes before it.

| scenario | seeds | measured | target |
| --- | --- | --- | --- |
| `a-third-withholds` | 24, 303, 401, 402, 601 | none late; p99 from slot 18 is 188 to 231 ms | none late from slot 18; 350 ms |
| 20% of the stake, with `every = 7` | 401, 601 | none late; the worst block is on time at 99.7% | none late |
| `slow-whales` | nine, at `53fb341` | none late, the worst block 99.4%; p99 from slot 13 is 179 to 387 ms on seven, and **493 and 496 ms** on seeds 908 and 910 | none late; 400 ms from slot 13 |
| `sybils` | 25, 203, 206, 501, 502, 601 | **one block late, on seed 206** (96.8%); the slowest pairs of every seed take 0.8 to 1.1 s | none late |
| `bad-neighbours` | 401, 601 | none late; p99 until connected 1,015 and 979 ms | none late; 1,500 ms |

## Details at `72adb8e6`

The manual leaves these out, since only a maintainer needs them.

Probes show a node each member's round trip, and the loss. Every node probes 32 fixed validators, whose round trips give its position.
A leader probes every member from 1.5 s before its slot, and counts one as *down* once its answer is 100 ms late.

The answers also carry reports, each with the member's position and two more things:

- Its *delivery* is the share of the first wave that reached it, in the second worst of the latest four slots.
- Its *suspects* are the heads and relays that brought under 40% of what an average one did, over at least three slots. Suspicion lasts 30 to 50 s.

Beyond what the loss calls for, neither gear sends more than the median member carries in a slot. In the lean gear, the number of heads balances the distance to the farthest one
against the wait at the busiest link and the risk of depending on few.

No direct copy goes to the next leader while the leader or the median member has a grant.
