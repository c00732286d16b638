# What leaves a leader's link

One random overload in ten had under 99% of its signed bytes on time ([2704](bugs/2704-the-search-finds-late-blocks-under-the-law.md)), and the tests passed by their streams.
All figures are from the simulator. The change **reduces** that, and does not end it.

## What the traces showed

With one lane, only a leader's link is full. So the median has no grant, and each new leader begins blind.

| seen | the change |
| --- | --- |
| On links of 40 Mbit/s, first grants were 71, 88, 124 and 256. The most that was sent in 500 ms was multiplied by the share that arrived at another time. Elsewhere the same product gave 33 for 100. | Two receipts of one peer show what has left between them (`law/uplink.rs`). That reads 38 to 41. A grant goes by it. |
| A first grant took 900 ms, by when the queue held a second. | The queue is worked out from the bytes that no receipt has confirmed. One that outlasts a slot by 100 ms makes the node full. |
| A new leader sent second copies, laps and even direct blocks into that queue. | Those go by the measured rate, or by the grant of one of the last three leaders. Laps wait for the wave to leave. |
| Blocks were signed behind a second of their leader's own. | They wait. |
| A leader whose probes all queued knew no loss. It advised half as much again, and sent 256 shreds a set. | In a full network the numbers stand in for the probes. |
| After a cut, relays held laps and late waves to the dipped grant, and laps had 0.35 of it. | Both get what the cut frees. The rule for blocks that take several slots is gone. |
| A mend was seen 2.3 s late, since the one probe of a block came late or in a dip. | It begins at once, allows for the dip, and is repeated. Blocks that a mend has released are no backlog. |

## What each gained

These are runs under 99%. **Each step was measured on top of the earlier ones, and not alone,** on scenarios that were chosen for being hard. A difference of two means little.

| runs | step | before, after |
| --- | --- | --- |
| 24, of three scenarios | a grant by the drain rate | 12, 6 |
| | the foreseen queue, and no copies beyond the measured rate | 6, 3 |
| 52, of thirteen | a grant by what arrived, and no direct blocks under a median grant | 16, 9 |
| | faster laps | 9, 6 |
| | recovery gets what a cut frees | 6, 4 |
| | any queue measures the rate | 4, 2 |
| 36, of three with long queues | the last leaders' grants, and waiting for the own queue | 4, 2 |
| | waiting for an overdue echo | 3 (worst 82%), 2 (worst 95%) |
| 24 small mends | the probe | 6 slow and 1 failed, then none |
| 6 of eight lanes | the median times 1.08 | 6.37, then 6.52 MB/s of 8 |

| random overloads | under 99% | the lowest |
| --- | --- | --- |
| before, on 110 seeds from 1000 | 11 | 86.3% |
| midway, on the same, whose failures had been traced | 1 | 98.4% |
| `cd50a8ed`, on 94 **fresh** seeds from 500000, with the changes for slow machines too | 6 | 90.9% |

So fresh seeds gain far less than the traced ones. Five of those six have lanes, and the factor of 1.08 may have a part in that. Eight lanes had 6.56 MB/s before all this, so the factor only gives back what true grants cost.

## What failed

| option | result |
| --- | --- |
| A node's own block waits until all its traffic fits its grant | 16 of 52 against 9. Relaying starved blocks that had been signed. |
| No block in a pressed lane while the node is full | 10 against 9. |
| 0.9 of the median | 9 against 9. |
| No growth after a mend | 6 against 9, but mended links need it. |
| Fewer signs of a mend, and a correction of at most 1.1 | 5 against 2. |
| Always exactly what arrived, with no quarter more | Eight lanes carried 6.25 MB/s against 6.37. |
| The factor of 1.08 for one lane too | Blocks of the advised size came 89.6% whole. |
| A foreseen queue at any delay | Jitter of 80 ms brought a grant. The delay must be longer than that. |
| Waiting for the echo on another leader's word alone | A liar held up a block for 463 ms while most members were down. |

## What is left

- A burst that leaves the socket within 1 ms has one entry in the log, and then shows too high a rate.
- Behind policers, grants that have grown without traffic pass for a mend, and the blocks that waited all begin at once.
- The law has more rules than before. The cost of the log and of four more medians a period was not timed.
- **The capacity on uneven machines was not worked on.** On 200 simulated validators, leaders are told 28 MB/s at 500 kB, where 99.8% is on time. At 800 kB a heeding client was told 2.3 MB/s, and 90% was on time, on one seed.
  Among 500 real validators, blocks of 6 MB collapse into laps and the safe gear while leaders are told 38 MB/s. Healthy nodes are then late without a growing queue, so the median has no grant.
