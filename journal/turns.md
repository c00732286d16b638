# Slowing leaders: one decision for each block

## The problem

Four faults were known, each from a test or a run.

| fault | cause | change |
| --- | --- | --- |
| Turns collided in one run of four (bug 480). | A leader could begin at the very end of its slot, unseen by the next. That one then paused a signed block until it was too late. | A leader yields while the next can still see that. A begun block never pauses. |
| Blocks were refused after links had mended (380). | A waiting leader stopped probing 400 ms after its slot, and judged by old reports for 1.5 s. We had blamed the gauge. | It keeps probing. Of 40 seeds, 5 failed with the other changes alone, and those 5 passed with this one. |
| Nodes said that they were overloaded by blocks that fitted (401). | A block counted as failed 450 ms after its slot, even if it was still being sent. That also made leaders send up to 172 shreds a set, and not 134. | A block fails only when its waves are over, and is judged after its last set. |
| The rest of 401 was true: five blocks of eight were late. | Near the limit, the capacity wavers between 3.6 and 5.3 MB/s. Each rise brought back zones, which overload a few links, and released missed blocks on top of the running one. | One zone from half of a measured capacity on, and no release for a rise of under a half. They were not measured apart. |

A fifth was found on the way. Each lane's block was compared with the whole capacity, so lanes were never slowed, and collapsed together.

The capacity also set aside up to a tenth of a limit for statuses. On links of 40 Mbit/s it was then about a fifth too low, and over 30% too low on 3 seeds of 16. That rule went, since the margins cover statuses.

These went too: the three stages of a wave, the meter of inflow, the short batches for long blocks, and pausing. The gauge, the links, the pace and its boost stay. A fresh limit that is exceeded now rises by as much again, whose gain by itself is not known.
So the design has fewer states, but it is not the replacement that was hoped for. `forecast.rs` only serves `kestrel plan`, and has no part in this.

## Figures

These are simulated, from 5.2 s on, in MB/s that reached the mean node within 1 s of leaving. 10 MB/s were offered. The first four rows have 20 nodes, 4 MB blocks and 15% loss.
The last two have 16 nodes, eight lanes of 125 kB every 100 ms, and 1% loss. The cells give seeds 1 and 2, which differ by more than most designs. The new columns lack the last change above.

| limit | before | new | new, beginning 60 ms early and not 125 | that, waiting only beyond 1.23 times the capacity |
| --- | --- | --- | --- | --- |
| 49 Mbit/s | 2.2 | 2.1, 1.9 | 2.2, 2.2 | 2.2, 2.2 |
| 156 Mbit/s | 8.1 | 6.6, 7.8 | 7.2, 6.6 | 5.4, 6.0 |
| 17,000 packets a second | 7.5 | 7.8, 7.2 | 7.5, 5.4 | 7.8, 6.9 |
| 5% of the processor | 8.8 | 8.1, 8.4 | 7.5, 8.8 | 8.8, 8.4 |
| lanes, 120 Mbit/s | 8.7 | | | 8.8 |
| lanes, 40 Mbit/s | **0.7** | | | **3.4** |

One lane gains nothing, and may lose some. The runs above yielded a fixed 125 ms before the next slot. That is now the measured way to the next leader and 35 ms.

## What failed, and what was not built

- **Letting blocks just over the capacity go without waiting,** to refuse fewer on busy machines. They overlapped, and links lost a fifth more (last column). It was one comparison in `holds_back`, and was not committed.
- **Beginning early after every block.** With 30 nodes on 49 Mbit/s, the overlap lost a block in four. Seeds 1 to 3 delivered 1.9, 1.8 and 1.7 MB/s. With 35 ms it was 2.3, 2.5 and 1.7, and with none 2.3, 2.1 and 2.3.
  So the old design's patience came back, for blocks that take over a second.
- **Waiting for any unfinished block.** One that had been lost kept its lane idle for four times its length, up to eleven slots. It now keeps its turn only while shreds of it come.
- **Giving duty to the neighbouring leaders near the limit.** With 1.95 MB on links that shrink to 70 Mbit/s, six seeds had 33 late blocks and not 21.
- **One zone as soon as an eighth of the members has a low limit.** `restart-at-the-limit` passed 7 seeds of 10 and not 6, but the shrinking links had 39 late blocks and not 35, on ten seeds.
- **Not slowing at all.** [The small machines](small-machines.md) left the question whether their refusals were needless. Ten real processes with 8 MB blocks ran on three cores of a busy machine, in turns.
  With slowing, 41, 57 and 50% of pairs were within 1 s, and 12, 7 and 7 of 30 blocks failed at their leaders. With leaders that ignored all limits, it was 54, 30 and 64%, and 4, 4 and 3.
  The means are equal, so refusing fewer blocks only made others late. The small machines were not run again.
- **A timetable with no sensing,** in which a slot's number decides whether an oversized block may go. It cannot collide, but it refuses a lone large block on an idle network, and the first block after links mend.
- **A window clocked by the echo.** It needs no gauge, but must work with every status lost, and a batch of 2 MB is too coarse for queues of 100 ms.

## What is left

- **Bug 380 is rarer, but not gone.** Three builds passed all 40 seeds. The latest fails seed 23, where block 37 is not sent. The cause is not traced.
  One suspect is that a block which just missed its turn needs the capacity to rise by half.
- **Bug 401 still shows.** Its test has both passed and failed with these changes, and fails on the latest. A stream within a tenth of the capacity is on either side of it from slot to slot.
- **Yielding early refuses a block sooner.** In `restart-at-the-limit`, leaders sent 150 shreds a set and not 135, for a delivery that their relays' queues had lowered. They fell 374 ms behind, and block 14 was refused.
  Nearly full links now ignore that delivery. Then 7 seeds of 10 have no late block outside the restart, and not 6.

## Tests

The tests of bugs 380 and 480 lost their marks, and are otherwise unchanged. New are `a_node_whose_blocks_are_slow_but_in_time_is_not_overloaded` and
`lanes_that_together_overload_the_network_deliver_most_of_what_it_carries`.
