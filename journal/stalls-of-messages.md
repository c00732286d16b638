# One stall of messages stops nothing else

Independent tests found seven ways in which one slow topic, peer or long message held up others: bugs 3100, 3251 to 3254, 3257 and 3260.
In each, traffic that can stall shared something with traffic that must not, and waiters had no order. Nodes of `c58a1831` had to stay reachable.

| what was shared | now |
| --- | --- |
| a connection's credit | A long body brings its own, as before. Short traffic now returns its own too. |
| the pace of reading | Readers stand in line, 32 KiB a turn, with one long body among them. |
| a connection's streams | The first calls of each topic and size have a pool of their own. |
| the Rust client's turns | The same two pools, over as many connections as they need. |

## What was not chosen

None of these was built. Each fell to a reading of quinn's source or of the released code.

- **A second connection for long messages.** A short question can draw a long answer on its own stream. And a released node keeps two connections of a peer, of which one is for a restart.
- **Keeping the window wide while a long body comes.** Quinn announces credit only beyond an eighth of the window, which would then be 2 MiB, so short traffic would stall all the same.
- **More streams.** That only moves the number of stalled topics that stop all others, does nothing toward released nodes, and costs memory for each connection.

## A wrong guess

A fair line of readers seemed enough for 3257. The short message still took 3.06 s, because one read can return megabytes, and so overdraw the link for seconds. With reads of 32 KiB it took 0.04 s.

## What it costs

Two processes on loopback declared 1 Gbit/s, and a Python client called them over gRPC. The machine's 32 cores had a load of 100, so all figures are slow and noisy.
The four pairs ran alternately, three times each. Each run then made 80 calls of up to 4 MiB one after the other, and about two in five were cancelled at their deadlines.

| sender, receiver | 200 bytes, median ms | four of 5 MB at a time, MB/s | order with cancelled calls |
| --- | --- | --- | --- |
| old, old | 3.9, 3.6, 3.4 | 96, 98, 98 | broken |
| new, new | 3.9, 3.7, 3.4 | 94, 99, 90 | kept |
| old, new | 3.1, 3.7, 3.7 | 98, 94, 94 | broken |
| new, old | 3.6, 3.7, 3.3 | 94, 95, 100 | kept |

A second round, with the keep-alive of [3106](bugs/3106-a-cut-of-7-s-failed-a-message.md), gave 92, 92 and 94 MB/s between old nodes, and 86, 92 and 91 between new ones.
Over both rounds the new ones are 3% slower, which is within the spread of the runs. It has not been measured on a quiet machine.
