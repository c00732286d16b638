# 600. `socket_drops` counted batches, and not datagrams

With GRO the kernel counts a dropped batch as one. So [an overload](560-overloaded-lanes-accept-blocks-that-come-late.md) that lost 28% of its packets showed 1%.

The kernel keeps no record of a dropped batch's size. An exact count would take an eBPF program, which needs privileges, or turning GRO off, which makes an overload worse.
So after each read, the new drops are weighed by that read's mean batch. This costs one `getsockopt` for a read.

That is exact for equal batches. A script that mixed batches of 1 and 44 on loopback, and sent half as much again as it read, gave:

| share of long batches | datagrams lost | the kernel's count | the estimate |
| --- | --- | --- | --- |
| a tenth | 29,870 | 5,317 | 25,950 |
| half | 162,983 | 6,205 | 125,437 |

It is low because a short batch may still fit where a long one does not. Reading one batch at a time, and not 64, made it up to 41% low.

The test is `every_datagram_of_a_dropped_gro_batch_is_counted`. Without the fix it counts 59 of 2,360.
