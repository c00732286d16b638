# Fewer datagrams

On real machines the kernel and the tunnels cost far more than the nodes, and their cost is for each datagram. Among 400 simulated validators with 2 MB blocks and an MTU of 9,000, a first wave took 875 datagrams for each node and block.

1. A leader asked whether to hold its waiting sets while the batch before was still leaving. The set that had come meanwhile was then signed, and later sent, alone.
2. A jumbo datagram holds six whole shreds or eight bare ones. A relay sent on each piece as it came.
3. Extra shreds followed a last batch that took as long to leave as they could save.
