# A standing relay map, which was not merged

## The problem

A leader among 2,000 took 190 CPU ms for 8 MB, and the aim was 60. In a prototype that led every slot, keeping one map for good saved 22%.

## What was built

Commit `70dc50c6`, which is [`standing-maps.patch`](unmerged). A map stands for up to four slots in a row of its leader, by two bits of its flags. Of two maps for one slot, the one that begins later counts, and peers pass that on as they do a contested one.
So shreds need not name an edition. The leader weighs the reports for each slot, and signs afresh if the rate or the gear has changed, or 1% of the duty is with members that now seem down.

| `kestrel bench --only leader`, three runs each in turn, on a busy machine | CPU ms | parts of maps for each block |
| --- | --- | --- |
| a map for each slot | 218, 229, 209 | 6,371 |
| standing | 211, 191, 193 | 4,122 to 4,872 |

## Why it lost

- **By default a leader has one slot in a row,** so nothing stands. `whales-down`, `crash-at-peak` and `ambush` gave the same figures with and without it, among 250 nodes, for that reason. `steering` was not run to its end.
- **At 15% loss a map is out of date after one slot.** With four slots for each leader among 300, 2 to 5% of the duty was usually with members that had just missed three probes, and about a fifth of the slots kept their map.
  Ignoring that would ignore a real crash of that size too, and a first wave allows for 2%.
- **It gives a hostile leader four maps for a slot** that are no evidence against it, until peers have compared them. Editions would give it 255. Bugs 111 and 191 are open for one.

So the `edition` of a shred's frame is always 0.

## Where a leader's time goes

**The aim is missed: it takes about 210 ms on that machine.** The packet thread has 119, and the send threads 77. A block takes 21,800 shreds in about 1,200 runs, but also 6,400 parts of maps and 5,300 probes, each a send of its own, and the probes' answers.
Coding and hashing are 11% of the packet thread. The rest is flat: looking up senders, and scanning every member for probes and reports, are 15% together.

Two smaller steps were kept, and neither was timed alone. The round trip to the heads is found once for a block, and only if it matters; looking up round trips had been 12% of the packet thread.
The second and third copies of a map leave as one batch, which saves 2,000 sends. Probes are the largest part that is left.
