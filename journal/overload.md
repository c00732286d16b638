# Overload

*[The control loop](control-loop.md) supersedes this page, many of whose rules are no longer in the code.*

**The problem.** A link or a socket that takes half of the stream drops half of every set, so no pushed block is ever
whole, and repair adds to the same queue. In `half-capacity` (8 MB blocks; for 20 s, two nodes have 105 Mbit/s and two have
3% of a core) the slowed nodes completed 0 or 1 of 50 blocks.

**The choice.** Such a node declines the waves, and fetches whole blocks by repair, the oldest first, within a window that
it steers by its own queue. Whole shreds are larger than bare ones, so that link has room for about 23 of the 50 blocks.

The evidence of overload is failing waves *and* a long queue, which the node times by pinging near peers. Failing waves
alone would not do: withholders or two truncating leaders could then make everyone decline, and so spoil honest slots.
Declining only every other slot was not built, since it has the same cost after a fault and less gain.

## What was tried

Blocks completed during the fault, of about 48, over the four slowed nodes; simulated, 24 nodes.

| version | completed | what was wrong |
| --- | --- | --- |
| none (40 nodes) | 0 to 1 | |
| decline, window, try the waves again after 10 s | 10 to 17 | A retry cost 3 to 5 s. Serving repair at the declared rate filled the node's own uplink. Repair, having seen 50% loss, asked for far more than it lacked. |
| send at the measured rate, ask for 2% extra, retry after 30 s, change the window once a round trip | 17 to 19 | The gauge read no queue on a full link. Its yardsticks had presumably been measured while peers were starting. |
| calibrate the references, and take a median in place of a minimum | 18 to 20 | At 20 nodes, one that was short of CPU took in half as much again once it had no duty, mistook that for recovery, and completed 13. |
| let the yardstick creep up under a long queue; a floor for the window; a target of 50 ms | 19 to 22 (20 nodes) | See below. |

A node that is short of CPU can have over a second of packets in its socket, so it takes about 3.5 s to notice its stalls and
to hear its pings answered. It then spent another 0.4 s shrinking its window, and in a fault of 6 s it often never declined. The window
is now cut in proportion to the queue. Noticing is still slow, so a short fault of that kind completes few blocks.

## Being on time again

The timeliness promise covers a node from the first slot after its fault, and that slot's first wave has left it out. So the
node must notice its recovery within a few hundred ms, which it does by its rate of intake, and the leader, which asks
members that decline for a report every 40 ms, sends it the later waves. These took 1.1 to 1.4 s until three things changed:

- The node's catching up competed with them. It now holds repair back for 1.2 s.
- The node reported the ancestors that it lacked, which set off ancestor waves. It no longer does while it catches up.
- The leader served two or three nodes one after another, for two or three times as long. It now uses heads for that.

This is a race that the node usually wins, and no guarantee. It has least time with `feed = "burst"` and a distant leader.

`kestrel sim --explore` found one false alarm in 1,800 scenarios: equivocated slots had stalled, and a longer route looked
like a queue. Equivocated slots no longer count, and an intake of under 200 shreds a second is never overload.

A worse false alarm showed only at 600 nodes, in `slow-whales` on a new seed. The peers that a node pings are often large validators,
and when those were slow, dozens of healthy nodes took the delay for their own, declined the waves, and broke the timeliness
promise. A queue at the node itself delays every answer, so one prompt answer now rules a decline out. Only a peer whose
round trip was learnt well before the waves failed counts for that. Without this condition, overloaded nodes failed to decline.

The first blocks after a whole network's overload are still late on some seeds: `overloaded --nodes 20` broke the timeliness
promise on four seeds of eight at `53fb341`. So did one seed in eight of `half-capacity --nodes 20`, and one in 192 of shorter faults.

That condition let false alarms back in, and `slow-whales` failed on one seed of four. A round trip that is under half of the supposed
queue now also rules a decline out, whoever answers. Nine seeds of `slow-whales` then passed, but in five of them a few healthy nodes
still needed repair. The first form, which believed every prompt answer, had no such nodes in six seeds. The gauge deserves a simpler
design, which measures the node's own queue without relying on its peers.

## Results

| run | completed | caught up after | memory | other nodes |
| --- | --- | --- | --- | --- |
| simulated, 40 nodes | 20 to 23 of 49 or 50 | 6.3 s | | all on time |
| simulated, 16 nodes, seed 2 | 20 to 21 of 47 to 50 | 6.1 s | | all on time |
| simulated, 16 nodes, seed 1 | 12 of 38, and 13, 19 and 20 of 44 | 5.6 s | | all on time |
| 12 real processes on a busy machine, `cpu_share = 0.07` | 20 to 24 of 47 to 51 | 9.7 s | 81 to 106 MB | all on time |

Seed 1 misses a third on two nodes. There a slowed node leads many of the slots, and two nodes took the waves again too
early. A real node with `cpu_share = 0.03`, far under half of the stream, completed nothing and reached 157 MB, in one run
before the window had its floor.

At 300 nodes nobody declined in `ambush`, `whales-down` or `a-third-withholds`. In `slow-whales` the slowed nodes did, and
the rest were on time. Those runs were made before the last row of the first table. Nobody declined in nine seeds of
`rough-links` at 50 nodes.

## When the whole network is overloaded

Here declining does harm. When nodes stayed declined, every leader sent slowly, nobody's intake rose, and blocks were late for
4 s after the fault. Resuming whenever the queue was short still left one block late. So a node whose decline is ignored stops
declining, and stops heeding declines, until waves succeed again. A leader also heeds no declines when over a third of the
members make them.

No scheduling gets more through the links than they carry, and a chain needs every block, so the remedy is smaller blocks.
Each node estimates the capacity from what the failing waves deliver, and puts it in its status. With 4 MB blocks (10 MB/s)
on links of 70 Mbit/s, 2.7 MB/s arrived and 3 MB/s did not quite. The advice is half of the delivered payload, and a test
checks that blocks of the advised size arrive.
While the leaders ignored the figure, nodes completed hardly any blocks, but blocks were on time again after the
fault. With 1.4 MB blocks, which overload those links only slightly, some nodes were late just after the fault; that is not
solved. The node does not refuse large blocks, since a wrong estimate would then halt the chain. The estimate is one node's
view, so a node that is overloaded alone also tells its own client a low figure until it has recovered.
