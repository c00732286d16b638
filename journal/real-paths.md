# Real paths

Loopback has no MTU to speak of, one IP version at a time, and no limit on its rate. So
[`test_paths.py`](../tests/audit/test_paths.py) gives each of four nodes a network namespace, and joins them by a router.
With every link at an MTU of 1,460, no host and no router made a fragment, and the kernel refused nothing.

## A narrow route

The kernel refuses a GSO batch whose datagrams do not fit the route, but sends the same datagrams singly, in fragments. A node
used to conclude from that that GSO does not work, and stopped using it for every peer until it restarted. One forged ICMP
"fragmentation needed" message was enough, and without GSO a large relay [needs more CPU](packet-io.md#gso-and-gro).

| option | why, or why not |
| --- | --- |
| Remember each refusing peer for some time. | It needs a table that the send threads share, and a time that nothing measures. |
| Ignore the path's MTU (`IP_PMTUDISC_OMIT`). | Forged messages would do nothing, but a route that is really narrow would depend on routers making fragments. |
| **Remember nothing.** Send a refused batch singly, and offer the next one whole. | The kernel already keeps each route's MTU, and forgets it. The price is one failed system call for each batch to that peer. |

A device that refuses GSO altogether now pays that price for every batch. It was not measured. `offloads = false` avoids it.

## The first IPv6 address

A node listened on IPv6 only if some epoch listed an IPv6 address when it started. Binding again later would need the old socket
closed first, since both have the same port, and would lose the packets in between. So the condition was deleted: the default socket
serves both versions wherever the machine has IPv6.

## A slow link

A socket shows what a link carried, and not what it could carry. So the rate counts only while the link is known to be offered more, as
[the operations guide](../docs/operations.md#a-slow-link) says. With one node's link cut to 4 Mbit/s, under blocks of 500 kB, that
node warned and the three others did not, both with 200 Mbit/s declared and with nothing declared. The rule for the outward direction
has only a unit test.

Two further signs of a slow uplink were considered, and not built. Bytes that stay in the send buffer also include those that wait for a dead
neighbour's ARP answer. And the kernel reports drops in its own queue only with `IP_RECVERR`, which also hands the socket every
ICMP error that a stranger cares to forge.
