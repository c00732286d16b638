# Finding paths that lose long packets

Behind a hop with an MTU of 1,420 that drops long packets, a node got no block, and `kestrel doctor` called its MTU and its peers ok (bug 334).
The doctor asked the kernel for each route's MTU, which covers only the first hop, and probed the peers with 35 bytes.

Six nodes ran in network namespaces, one of them behind the hop, with 30 blocks of 500 kB:

| the hop | blocks on time, before and after | the doctor at `8f3efd57` | the doctor now |
| --- | --- | --- | --- |
| fragments, and sends ICMP | 30 | ok | fails, since the probes teach the kernel the route's MTU |
| its ICMP is lost | 30 | ok | fails: own link |
| its fragments are dropped | 0 | ok | fails: own link |
| drops long packets in silence | 0 | ok | fails: own link |

In the last three the running node's status and log say the same, and the leader names that one peer. The second row gets its blocks only because
GSO batches leave without the flag that forbids fragments. Lone datagrams are lost, and a large cluster sends mostly those.

## How to tell a narrow path from a bad one

| option | verdict |
| --- | --- |
| Infer it from missing shreds. | It says nothing before the first block, or to a doctor, and withheld shreds look the same. Not built. |
| A short probe that asks for a long answer. | It would name the direction, but amplifies 40 times unless the address is confirmed. A doctor that confirmed it would be given relay duty. Not built. |
| A long and a short echo, in turn. | A full queue that counts bytes passes the short one and drops the long one, so overload would look narrow. Not built. |
| **By the toss of a coin, one long echo or a train of three short ones.** | The train is longer in bytes and in packets, so no queue or loss prefers it. A path is narrow after 32 whole trains without a long echo. |

The unit tests run 2,000 checks for each of 15% loss each way, a queue that has room for a long packet a tenth of the time, a load in step with the probes,
and a peer that dies. None ends as narrow. Under that loss at least 1,990 of 2,000 narrow paths are still found.

The first version tossed the coin from the first step, and sound paths cost a node 5.1 kB a second. Starting with a long probe brought that under the aim of 5.
Probes of a silent peer at first drew challenges, like any packet, and so used up its allowance (T4). `a_strangers_requests_for_archived_blocks_…` then waited for ever for a shred. They now cost only their length.

A report covers one round only. A table of all peers would hold results that are 40 minutes old at 2,000 validators, and so call a link that has just narrowed sound.
Only a driver with a real network starts the checks, since the simulator's links have no MTU.

## What is left

The node still gets no block in the last two rows. Linux has no socket option that lowers the size of IPv4 fragments, and fragments would not pass the third row's hop anyway.
Cutting datagrams in the node needs a new kind of packet and a buffer for halves that are not yet authenticated, which is no small rule.
Never forbidding fragments would mend the second row, but hosts would then stop learning the MTU in the first.

The result does not say which direction is narrow. A hostile peer can make its own path seem narrow, by echoing only short probes. That changes nothing but the report.

This page describes format 6. Paths now fit themselves: see [the sizes of paths](path-sizes.md).
