# Dead neighbours filled the send buffer

With Linux's default buffers, three dead hosts of 30 on one subnet made everyone late (bug 332). `ss -uam` on a leader confirmed the cause. While the three
ARP entries were incomplete, the socket's charge rose from 52,610 to 426,811 bytes, against a limit of 425,984. The kernel queues 212,992 bytes for each
unresolved neighbour, so two can fill the buffer. A traffic-control queue for one slow peer does the same.

| option | verdict |
| --- | --- |
| Larger buffers. | They need a privilege, and 200 dead hosts would need 43 MB. |
| A socket for each peer. | It takes 2,000 descriptors, and ends batching across peers. Not built. |
| A second socket for peers that have not been heard lately. | A host that has just died has been heard lately, and so has a slow one. Not built. |
| Replace a socket that stays full for some time. | Every peer would wait that long for each bufferful. Not built. |
| Replace every full socket at once. | It is the simplest, but loses backpressure from a slow uplink, and the warning about one. It is commit `b97e1b46`. |
| **Replace it at once, unless the link is seen to be full.** | The link is full if nothing has left the fresh socket, its datagrams are not nearly all for one peer, and the older sockets are draining. |

The table gives the pairs of block and healthy node that were on time. Each cell is one run of real processes in network namespaces, on a busy machine.
The first row has 30 nodes, and the others 6, with the default buffer at the leader.

| case | before | replace always | replace unless the link is full |
| --- | --- | --- | --- |
| 3 dead neighbours, 200 kB blocks | 247 of 648 | 648 | 648 |
| one peer's queue at 0.5 Mbit/s, 500 kB | 12 of 60, and 40 in another run | 60 | 60 |
| one peer's queue at 10 Mbit/s, 4 MB | 40 of 60 | not run | 60 |
| uplink of 100 Mbit/s, declared as 1,000; 1.5 MB | 60 of 60, with a warning | 56, with none | 60, with a warning |
| packets that this uplink's queue dropped | 0 | 33,488 | 5,203 |

With 6 dead hosts of 60, the winner had all 1,296 pairs on time.
A first version of the winner watched only the latest socket that it had given up. That may stand behind older ones and so seem stuck, and the uplink's queue dropped 11,250.

## Sharing the port

Twins use `SO_REUSEPORT`, with a classic BPF program of one instruction that gives every arriving datagram to the first socket. That socket is bound without
the option, which is what refuses a second node. The program can be attached only once a second socket exists, so a twin is opened and closed while the port is bound.

## What is left

- Backpressure is looser than it was. On an uplink of 8 Mbit/s, most datagrams are now dropped by the kernel's queue and not by the node. The warning still comes, but may give its rate as 0.
- A bufferful that is only for several dead hosts makes the others wait 5 ms. One that is only for several peers with slow queues of their own looks like a full link while those drain.
