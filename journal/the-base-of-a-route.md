# The base of a route

## The problem

The controller of [messages](messages.md) keeps 2.5 ms of queue above a route's own round trip, its *base*. The base was the least delay ever seen, and was replaced only after the window had sunk to its least.
So a route that grew by a few ms passed for a queue ([bug 3102](bugs/3102-a-longer-route-made-messages-crawl.md)). A model of eight connections on one bottleneck showed two more faults:

- Each newcomer took the others' queue for its base, and starved them until they did the same. On a short path the queue climbed to 55 ms.
- Windows were only ever multiplied, so nothing made them equal. On real processes, one of eight downloaders got a 25th of another's share.

## Why one connection cannot tell

A longer route and another connection's steady queue look alike. If a connection lowers its window, the other fills the gap within a round trip, and the delay stays. If it raises its window, the other yields, and the delay stays too.
So each rule of the form "the delay has not answered my window" raises the queue for ever once two connections meet. Those were dropped on paper.

## What was built

- The base is measured afresh every 2 s. Connections that keep a queue take 5 ms out of it for 250 ms first, **all at the same wall-clock time**, so that the queue is really gone.
- If the clocks disagree, the base creeps up. A dip is deeper by three times the creep, which stops it.
- A connection that has paused for 0.5 s takes the base as it finds it.
- Each connection adds one packet to the queue, which makes windows converge.
- The rule for a window that is stuck at its least is gone.

These are from `congestion/tests.rs`: 100 Mbit/s in virtual time. A cell has the share of the path that was used, and the longest queue in ms.

| case | before | after | with dips of 3.75 ms |
| --- | --- | --- | --- |
| one connection, 5 ms | 100%, 2.5 | 94%, 3.1 | 97%, 3.0 |
| one connection, 50 ms | 100%, 2.5 | 99%, 2.7 | 100%, 2.7 |
| the 15 s after 80 ms have grown by 3 ms | 71% | 96% | 96% |
| by 5 ms | 28% | 92% | 98% |
| by 10 ms | 48% | 94% | 95% |
| eight connections, 1 ms | 100%, 57 | 100%, 12 | 100%, 22 |
| eight, 5 ms | 100%, 54 | 100%, 6.6 | 100%, 19 |
| eight, 50 ms | 100%, 14 | 100%, 5.4 | 100%, 5.2 |
| eight, 5 ms, clocks spread over the period, after 2 minutes | 100%, 74 | 100%, 19 | 100%, 21 |
| the least and the greatest of eight shares, 50 ms | 5%, 38% | 11%, 16% | 12%, 14% |
| the same at 300 ms, after 35 s | 1%, 64% | 3%, 60% | 2%, 60% |

The deeper dip was kept, since votes and shreds wait in that queue. A dip that ended within a fixed 150 ms left 8 ms of queue on a path of 85 ms, so its end now takes as many round trips as its depth needs.

## On real processes

The machine was crowded, and the new build was one for development. Nodes declared 1 Gbit/s. These are MB/s, of 0.4.0 and of the new controller in turn.

| case | before | after |
| --- | --- | --- |
| the declared link alone, with no core idle | 97, 96, 97 | 96, 99, 93; once 107 on freer cores |
| an undeclared bottleneck of 100 Mbit/s, 5 ms | 11.5, 10.6, 10.6 | 10.5, 10.0, 10.0 |
| 15% loss, 50 ms, with the change for [bug 3103](bugs/3103-reordering-passed-for-loss.md) | 24.0, 22.0, 11.9, 21.6 | 21.0, 20.3, 19.4, 19.1 |
| 15% loss, 300 ms | 3.3 | 3.2 |
| eight downloaders behind 100 Mbit/s, 50 ms: the least and the most | 0.2, 5.0 | 1.2, 2.7 |
| eight uploaders, 20 ms: the least and the most | 0.6, 2.5 | 0.6, 3.2; 0.7, 3.1 |

## What is left

- Shares converge in about as many round trips as a window has packets, which is minutes on a long path. Separate processes on a crowded machine also measure bases that differ by a millisecond, and so get uneven shares.
- The window grows by half in each round trip while there is no queue. So a start, or a return after a route has grown by 10 ms or more, queues up to 30 ms for a moment, as before.
