# One hop trusted undeclared links, and a transport called dropped shreds sent

A review of the control loop found this.

**Cause.** A leader that declares no link was taken to have 1 Gbit/s when it chose between one hop and relays, and so sent too many copies.
A transport waited until its outbox had dealt with a block, or for 2 s, and then said `Sent` even if the outbox had dropped the shreds. A kill then lost the block.

**Fix.** For that choice, a link that was neither declared nor measured counts as 16 Mbit/s, which is the least that the gauge would measure.
The outbox notes the slots of whose first waves it drops a shred. Such a block, and one that has not left after 2 s, fails with `NotSent`. Dropped laps and answers fail nothing.

| for an unknown link | verdict |
| --- | --- |
| 1 Gbit/s, as before | A wrong guess costs the link a copy for every member. |
| never one hop | The tiniest blocks would pay a hop, although no link could notice their copies. |
| **16 Mbit/s** | Chosen. |

**Cost.** Nothing changes where links are declared. Where they are not, small blocks on a fast link pay a hop. These are median waits in ms before and after, in the simulator, with 25 ms a hop and no link declared.

| nodes | true link, Mbit/s | 2 kB | 20 kB | 200 kB | 1 MB |
| --- | --- | --- | --- | --- | --- |
| 4 | 1,000 | 32, 32 | 32, 32 | 37, **60** | 58, **67** |
| 16 | 1,000 | 32, **58** | 34, **58** | 58, 60 | 70, 70 |
| 4 | 50 | 33, 33 | 42, 42 | 175, **104** | 857, **440** |
| 16 | 50 | 37, **59** | 83, **63** | 238, **110** | 323, 323 |

The default scenario is unchanged, with a p99 of 104 ms. `demo` declares no links, and its p99 on five seeds went from 124, 127, 104, 147 and 145 to 145, 162, 104, 186 and 208.

**Tests.** `a_link_that_nobody_has_declared_or_measured_is_trusted_with_copies_of_only_a_tiny_block`, and `field/transport_calls_dropped_shreds_sent.py` and `field/transport_drops_shreds_from_its_queue.py`.
A link that is declared too high behind a policer is [bug 742](742-a-policer-is-never-measured.md).
