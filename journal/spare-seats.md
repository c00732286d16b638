# Spare seats and nearer heads

## The problem

By stripes, the slowest pairs are those with a remote end. A city with 1% of 2,000 members carries about a third of the stripes, and gets the rest from wherever the nearest carrier is. A remote leader hands shreds to heads across an ocean.
[The manual](../docs/stripes.md) has the rules that follow from this page.

## The options, in a model

The model adds up delays, jitter and 15% loss for the first wave of 100 kB, with seats by stake and no queues. One packet takes 131 to 133 ms. Rows have 8 heads unless they say otherwise.

| p99 in ms | 2,000 nodes | 500 | wire bytes |
| --- | --- | --- | --- |
| no spare seats, with 32 heads or 8 | 203 | 207, 204 | 1.61, 1.70 |
| any number of spare seats for a member | 146 | 148 | the same |
| at most 8 seats for a member; with 32 heads | 146; 163 | 149; 202 | the same |
| **no more seats than the busiest carrier has** | 150 | 150 | the same |
| the same, but only of stripes next to the member's own | 183 | 201 | the same |
| no spare seats, and a second feeder in another direction for each far stripe | 156 | 152 | 1.71, 1.82 |

Neighbouring stripes would have kept the gate's bound with no new rule, but cover too little. A second feeder needs no new message, and is the fallback if telling the heads ever proves too dear. It costs 6% of all bytes.

## The design

- **Every member is told,** since any may be a head. A message with an `Alive` would reach only the heads that probe the holder, and take 30 s. A wish to each would double the packets.
- **A holder keeps its feeder,** which sends it whole shreds. So nothing needs confirming, and whatever goes wrong brings back the old detour.
- **Liars** can have no more seats than the busiest carrier, for which the heads' budgets were made. They push no earlier holder out, and add at most a third to a head's sends. The scenarios' liars claim all that they can.
- **Neighbours take turns by a hash of stripe and member.** Dealing the stripes out in order would need them to agree on who the neighbours are.

## In the simulator

These are `sixteen-lanes` with four lanes and two slots for each leader, one run each, before the beat. They were tuned on.

| | 400 nodes: p99, and pairs that needed a push | 2,000 nodes |
| --- | --- | --- |
| before | 216, 289 | not run |
| nearer heads | 213, 392 | not run |
| spare seats | 197, 173 | 159, 900 |
| both | 194, 289 | 158, 636 |

Nearer heads means a charge of 150 ms for few heads in place of 600, and a wait at the heads' links in place of their budgets. **That gained far less than in the model,** since the old choice already took few heads for small blocks.
It showed in single blocks: 1 MB from Hong Kong was half of all slow pairs without it, and a sixth with it.

Among 2,000, most of the slowest hundredth is now Europe to Tokyo or back, at 25 ms over one packet, and cities of about ten members. Among 400, cities of one to three members make the tail, and cannot hold the stripes.
No region can be under 220 ms where a leader is in Tokyo, since one packet to Cape Town takes 252.

**The whole of `sixteen-lanes`, with the beat and wire format 7, had a p99 of 168 ms** on the fresh seed 8101, in one run. Before the beat it was 164 to 177 on other seeds. Every pair was on time, at 1.73 wire bytes.
The worst lane took 197. **Africa took 312, and so misses the aim of 220,** as one packet does with 252.

## What it costs

A new seat takes two packets for each member. In the fourth second after all 2,000 had started, that was 46 packets a second at the mean node. It was 28 once seats that are given up no longer caused those. A settled cluster sends one packet for each holder in 30 s.

## Details at `72adb8e6`

The manual leaves these out, since only a maintainer needs them.

**A remote region** carries only some of the stripes. So a member whose feeder is over 40 ms of round trip away may take a *spare seat* of that stripe, and tells every member.
Heads then serve it as they do the carriers, and it feeds its neighbours. Neighbours take turns, so that each stripe gets about one holder. A holder keeps its own feeder, which covers for the heads that do not serve it.

A member may have no more seats in all, for its link, than the busiest carrier has, and at most 8 spare ones. A head serves the earliest spare seats of each stripe, up to a third as many as its carriers,
and only while that stripe is within one seat's part of its share.
