# Bands of two, and a leader's rows

## The problem

A relay's cost is mostly its sends, and a run held only the up to 16 sets that share a tree. In a prototype, letting two neighbouring indices share one took 19% off the node of most stake. Here it took 19 to 24%.

| `kestrel bench --only top`, 8 MB among 2,000, in turn on a busy machine | CPU ms for a block | packets in a send |
| --- | --- | --- |
| before | 300, 337, 400 | 3.4 to 3.6 |
| with bands | 238, 272, 305 | 4.7 to 4.8 |

Their effect on waits was not measured again. The prototype lost up to 2 ms at the median.

## Where bands apply

| option | verdict |
| --- | --- |
| in sets of 32 data shreds or more, as first specified | Not built. A bare shred does not say how large its set is, and two versions of a set would be routed differently. |
| from index 16 on, in every first wave | Two fault tests failed. In the safe gear a head then owed a member something in only half of the slots, so its score decayed, and 12 of 13 withholders kept their duty. And heads under a copy of the default map had some of their burst left when the other test began to count. |
| **from index 16 on, if the map says so** | Chosen. The lean gear sets the flag. A small set ends below 16, and a full one has 55% as many trees. |

Stripes have no bands.

## Rows

The leader used to walk a tree and queue a packet for each shred. It now finds the head once for the shreds that share it, and sends them as one run. A `Row` owns what it needs, so another thread can send it.
Its gain was not measured alone. Finding heads was 1% of the packet thread before.
