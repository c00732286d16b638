# Code rate, fanout and caps

Every row is a setting, and was simulated on three scenarios at their full 2,000 nodes, with measured stakes
and round trips:

    kestrel sim --scenario scenarios/promise.toml --set protocol.coding=144:112

Each cell is one run on the scenario's own seed, at `ebddfe7`, when `far_percent` was 30. It gives **p50 / p99 in ms
after the last byte, wire bytes per block byte, the busiest node's egress per block byte**, and in bold the
worst block's share on time where that is under 99%. One direct packet has a p99 of 139, 136 and 123 ms.

| | promise | ordinary | withholding |
| --- | --- | --- | --- |
| the defaults | 74 / 181, 2.75, 36 | 36 / 176, 2.80, 36 | 52 / 171, 1.86, 36 |
| `coding=144:112` | 75 / 190, 2.44, 32 | 38 / 178, 2.49, 32 | 71 / 924, 1.66, 32, **87%** |
| `coding=160:96` | 78 / 197, 2.20, 29 | 40 / 181, 2.25, 29 | 1345 / 1889, 1.52, 29, **1%** |
| `coding=168:88` | 78 / 202, 2.09, 28 |  |  |
| `coding=176:80` | 83 / 207, 2.00, 26 |  |  |
| `coding=64:64` | 73 / 181, 2.68, 35 | 35 / 176, 2.74, 36 | 57 / 184, 1.82, 35 |
| `coding=32:32` | 73 / 186, 2.62, 34 | 36 / 177, 2.68, 35 | 85 / 1200, 1.78, 34, **40%** |
| `relay_rebuilt=false` | 77 / 190, 2.29, 31 | 37 / 180, 2.79, 36 | 1283 / 1757, 1.47, 30, **7%** |
| `fanout=45` | 78 / 189, 2.74, 36 | 37 / 178, 2.80, 36 | 76 / 255, 1.87, 36 |
| `fanout=100` | 77 / 185, 2.74, 36 | 37 / 177, 2.80, 36 | 61 / 175, 1.88, 36 |
| `fanout=2000`: two hops | 72 / 180, 2.75, 38 | 33 / 172, 2.80, 38 | 50 / 163, 1.87, 36 |
| `duty_cap_percent=0`: nearly equal duty | 108 / 204, 2.75, 4 | 41 / 183, 2.80, 5 | 2722 / 3769, 1.49, 5, **0%** |
| both caps at 100 | 76 / 184, 2.74, 38 | 36 / 176, 2.80, 38 | 53 / 172, 1.85, 35 |
| `far_percent=0` | 92 / 194, 2.74, 34 | 46 / 181, 2.80, 34 | 165 / 249, 1.90, 34 |
| `shortcut=false` | 74 / 193, 2.73, 36 | 36 / 193, 2.79, 36 | 53 / 187, 1.85, 36 |
| `second_copy=false` | 76 / 183, 2.74, 36 |  |  |
| `preset=agave-shape` | 193 / 297, 2.40, 32 | 53 / 202, 2.60, 32 | 234 / 1125, 1.80, 32, **68%** |
| `preset=rotor-shape` | 913 / 1345, 2.04, 32, **3%** | 44 / 195, 2.58, 37 | 153 / 1059, 1.80, 36, **70%** |

The presets are those designs' shapes in this code, not their code: 32:32, no views and no second copies, and
for Rotor two hops with no rebuilt shreds relayed (give `promise.toml` its `fanout=2000` too).

**The least wire bytes.** The promise still holds at 176:80, with **2.00** bytes per byte against Agave's 2.53,
for 26 ms more. That is one seed, and no leaner code was tried. The planner, which wants one miss in a million,
advises 160:96 and 2.2.

**Why the default is still 128:128.** It is the only rate here that survives three tenths of the stake
withholding, and it is the quickest. A ledger that trusts its validators more can save a fifth of its traffic.

**Set size.** Small sets have shorter Merkle paths, and so save up to 5%. But luck evens out less: under
withholding, 64:64 needed repair and 32:32 failed.

**Relaying rebuilt shreds** is a sixth of the traffic at 15% loss, and I expected the promise to fail without it.
It did not, since views and second copies already bring a leaf 70% of its shreds. But without it, blocks are late when
validators withhold.

**Fanout.** Two hops are a little quicker than 200 everywhere, and the busiest node sends no more, since the caps
bind either way. The model that this design started from had two hops 24 ms ahead; keeping detours out of the trees
took most of that. 200 stays: it is the brief's design, and a head sends 290 kB for a shred, not 2.9 MB, which
would hold a 1 Gbit/s link for 23 ms.

**The caps.** Lifting them gains nothing. Tightening them to nearly equal duty cuts the busiest node's egress
eightfold for 23 ms, and fails under withholding, where no node is then a relay often enough to collect the shreds for a
first rebuild.

**Second copies** are worth only 2 ms here. They stay for runs of loss ([`first-hop.md`](first-hop.md)) and for
the blocks that relays die under.

**Views.** With `views=false`, the block in flight in `whales-down.toml` is on time nowhere, and takes 5.8 s.
