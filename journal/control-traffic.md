# Control at a fixed rate

How few packets can a node spend on anything but shreds, without a block coming later?

All figures are simulated. "Before" is `6ac6c61c`, which has wire 7 and the beat. Each lever changes its own kinds of packet, so one pair of runs shows each alone.

## The problem

Among 2,000 validators with 320 blocks of 2 kB a second (`tiny-blocks.toml`), a third of a node's packets were control, or pushes to dead members. The aims were 200 control packets a second, and 9 packets for a block.

| from the mean live node, seed 91 | before | after | by which lever |
| --- | --- | --- | --- |
| blind pushes for each block | 2.5 | 0.57 | the margin shrinks with the set |
| `Shown` a second | 161 | 40 | fingerprints |
| wishes and grants | 201 | 91 | a slower rota |
| probes and answers | 111 | 98 | receipts, riding, and rarer probes of the dead |
| statuses | 37 | 37 | |
| **all control packets a second** | 525 | **280** | |
| **packets for each block** | 12.4, calculated | **9.6** | |
| p99 in ms; pairs that needed a later wave | 155; 1,023 | 155; 1,021 | |

**Both aims are missed.** That run is the first 2 s of a cluster's life, with a tenth of it newly dead. So nodes are still finding their feeders, and finding out who is down. Among 300 nodes over 4 s, where
the first look is over sooner, control fell from 472 to 222: 49 statuses, 69 probes and answers, 47 wishes and grants, 40 `Shown`, and 18 for repair and polls. Of the 9.6 packets, 8.0 are the first wave.

## Blind pushes

Stand-ins sent `2k + √(256 k)` shreds of a set of `k`, which is 26 for a set of two. The root was meant for runs of losses. But a small set's first wave is already three times its size, so the margin now
goes with `k`, and a full set gets what it got. The whole circle's margin goes with `√k`, which keeps its two standard deviations.

A member from which any datagram still comes is no longer pushed blindly. Routes that grew by 150 ms had made live members' answers too late to count.
**My first version left such a member out of the silent ones altogether,** and a node that had just come back then missed a block. Being a blind ward is also what makes its circle keep sets for it. Now only the sending stops.

## Fingerprints

Seven headers fill a datagram, and 80 fingerprints do not. The first design had any mismatch fetch the header, which would then draw a shred as before. That adds two packets that must both arrive.
At 15% loss, with a tenth down, a version that one node alone has would fail to leave it 13% of the time, against 4% (calculated). So the answer skips the header:

| the peer has | it sends | packets to a proof or a showing on, before and now |
| --- | --- | --- |
| another last set in memory | its shred | 2, 2 |
| nothing | a request for a shred | 3, 3 |
| only earlier sets of another version, or one that is only on its disk | the same | 2, **3** |
| no use for a shred, as when it does not know the leader | a request for the header | 2, **4** |

The slots of which a node keeps a witness are still shown in turn by their headers, which covers the last two rows. Blocks of slots that are no longer live go by their headers too, since peers would ask for every one.
A transport still shows each recent slot again every 3 s by its headers. That is its largest control cost, and was not measured.

## Wishes

The rota went from 50 to 17 a second, and a wish stands for 40 s in place of 15. A small set is often rebuilt before its stripes have all come, which made healthy feeders seem silent. One that is still heard is now left alone.

**A wrong guess.** In `sixteen-lanes` among 300, on two seeds, the levers together took the p99 from 232 and 219 ms to 295 and 219. The pairs that needed a later wave went from 2,000 and 876 to 2,453 and 1,129.
I blamed the rota, which also finds dead heads, and `71df9c57` kept the old rate while blocks were large. On a later tree, which has spare seats, that gave 250 and 215 ms against 236 and 216 without it,
and 2,543 and 946 pairs against 2,324 and 994. It cost 100 packets a second, so it went again. The first seed's rise may be chance, and is not explained.

The rota stays fast until the loss rests on 200 probes, since a leader adds a margin for the estimate's error.

The price of the longer wish is that a feeder serves a restarted leaf's old wish for up to 40 s.

## Receipts

A receipt rides on messages, and never has a datagram to itself. It shows that datagrams pass both ways, so a partner whose receipts come is probed only once in 8 s. It also shows a path that loses most datagrams.

Two things that the specification gave to receipts stay with probes.

- **Round trips.** `held` is the peer's own word. A member that overstated it would seem next door to everyone, and become their feeder, head and partner. The answer to a challenge cannot come early.
- **The loss that sizes first waves.** Anyone can skip numbers and make itself heard, and numbers also count what full queues drop. The node chooses whom it probes, and each exchange counts once.

Few partners send anything back in a large cluster, so receipts save little there.

## A coming leader's probes

They are as they were. `0dca8467` makes them rarer: a member is left for up to 1,100 ms, and the share that goes by stake is cut to a third. The runs of `whales-down`, `crash-at-peak`, `ambush` and `steering`
that were to judge it ran out of time, so nothing is known of it.

## A nearly idle node

Among 16 nodes with 2 kB every 400 ms, control fell from 63 packets a second (with the levers above, but for receipts) to 49. A partner's probe rides on its status, and a block of one set is echoed once where little is lost.
Sweeps, verdicts, polls and the look for own slots wait for the pulse. The protocol's timers then wake a node 6.5 times for each block, and it gets 22 datagrams.

**The aim of 18 wake-ups is missed.** The datagrams are 8 statuses, 6 probes and answers, 4 `Shown`, 2 of polls and 3 shreds. Half as many statuses would save 4, but a node that falls silent would be noticed 400 ms later.
`Shown` cannot ride, since it must go to random peers.

## Statuses that name versions

This was not built, and [bug 465](bugs/465-a-decoy-keeps-partners-from-pushing.md) stays open. Naming the version is the small part. A partner drops a set 250 ms after its wards have said that they need nothing,
which is before the child comes. A ward cannot tell the earlier sets of the right version from a third one's until it has the later headers. And partners mostly hold the decoy too.
