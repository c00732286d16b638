# Bug 652: starved leaders of lanes take blocks that do not arrive (partly fixed)

- **Found by** the trials, on a saturated machine.
- **Causes:**
  1. The gauge took 120 ms without a probe for a pause in the traffic, and a rate below 1/64 of the declared link for a stall. It also counted what a starved node sent as carried.
  2. Recovery took the processor. In a trace a node sent 213 Mbit/s while it read under 3.
  3. On real processes a turn took all the blocks in its mailbox. Turns grew to between 128 and 512 ms, and a node read 5% of what reached its socket.
- **Fix:** A node is *starved* once it has run for 480 ms without catching up with its socket (`Gauge::is_starved`). A gap between readings counts as 120 ms at most, and one of a second begins the count afresh, so a stall is no starvation.
  A starved node's limit is what it reads, however little. Its pushes, laps and later waves wait. And the mailbox holds 2 MiB of blocks, or one larger piece.
- **Cost:** Starved leaders refuse more blocks, and a limit can now be under 1/64 of the link. A starved node does not help its wards. A block that is given in pieces takes a turn for each 2 MiB.
- **Tests:** `what_starved_leaders_of_lanes_take_arrives`, which was marked; three in `gauge.rs`; and two in `mailbox.rs`.

## In the simulator

These are the percentages of copies on time, as means of eight seeds. The first two columns are the test's scenario from 5 to 15 s, with that share of a core.

| | 0.02 | 0.01 | bug 590's | bug 741's |
| --- | --- | --- | --- | --- |
| no change | 19 | 0 | 81 | 9 |
| no pause during a backlog | 41 | 0 | | |
| that, and no least rate | 73 | 0 | | |
| that, but a lower rate counts as the least one | 72 | 0 | | |
| no pause, no least rate, and a backlog counts as an overflow | 84 | 0 | | |
| only: recovery waits, from 120 ms of backlog | 98 | 0 | 74 | 8 |
| both of the last two | 99 | 27 | 69 | 47 |
| both, from 240 ms | 99 | 43 | 67 | 52 |
| both, from 480 ms (chosen) | 100 | 35 | 79 | 43 |

The longest wait was chosen because it leaves bug 590's scenario as it was. With the rule for stalls the first figure is 99.
Keeping the least rate off for as long as the limit is fresh raised the second from 33 to 47 on four seeds, but left refusals 3 s after the starvation had ended. It was not kept.

An earlier attempt, on one seed, changed only the gauge:

| tried | blocks taken | copies on time from 5 s on |
| --- | --- | --- |
| no change | 170 | 6% |
| no pause while the socket has had a backlog since the last probe | 171 | 7% |
| no least rate after 480 ms behind the socket | 170 | 6% |
| both | 131 | 90% |
| both, and such a backlog counts as an overflow | 126 | 84% |
| the same, with half as much processor time | 122 | 0% |

## On real processes

Four transports led four lanes of 2 MB for 25 to 30 s, on cores that they shared with five or more busy processes each. So the figures are rough. They include the first seconds.

| % of accepted copies that arrived at all | slots of 200 ms, one core | 50 ms, two cores |
| --- | --- | --- |
| no change | 0, 0, 0 | 0, 1 (20 s) |
| the starved state | 44, 44, 49, 62, 33, 48 | 0, 4 |
| that, and a turn reads more after a longer absence | 28, 36, 42 | 2, 5 (20 s) |
| that state, and the bound on the mailbox (chosen) | 25, 31 | 27, 40 |
| the same, and a block's beginning waits behind the pieces too | 18, 36 | 28, 28 |

Reading more looked like the obvious cure, but made more blocks late and took 20 MB more. The bound on the mailbox may cost something at the lower load: two runs cannot tell.

These checks of the cost were run alternately, three times each, on a quiet machine with 32 cores:

| | before | after |
| --- | --- | --- |
| median ms to the last shred, in `kestrel bench --only leader --whole --block-size 32MB --slots 12` | 246, 234, 242 | 237, 249, 228 |
| % of pairs within 1 s among four nodes at their limit, with four lanes of 8 MB every 200 ms | not read (blocks were refused), 100, 99.4 | 99.4, 99.8, 100 |

Under six stops of 0.3 to 1.5 s, lanes of 100 kB had no block refused for capacity, in two runs each before and after.

## Still open

The blocks of the first seconds are spoiled, since a limit takes two laps of 1 MB each. With 0.01 of a core, a third of the copies are on time even later (`what_leaders_take_arrives_where_the_nodes_carry_an_eighth_of_the_stream`, marked).
The trial `large_lanes` was not run again.
