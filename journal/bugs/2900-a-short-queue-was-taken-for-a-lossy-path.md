# 2900. A short queue was taken for a lossy path

**Seen** on ten real processes with four lanes, by the run `law` of `tests/audit/storm`. The way to each node shrank to 40 Mbit/s, behind a queue of 3 ms. From 3 to 18 s leaders were told 4.9 to 8.5 MB/s, and 1 to 57% of the signed pairs were on time.

**Cause,** from a trace. Cuts are taken back if the loss stays although under 60% as much is offered. The rate to compare with was the highest of the latest five periods, from *before* the link shrank, and divided by a share from after.
That made 147 Mbit/s, where 75 were offered. Late waves and their repair kept the offer at 65, which so passed for far less. The node then held 51% to be the paths' own loss, and made no cut for 15 s.
The rates of the way in and the way out were also compared with each other.

**Fix.** Each way has its own rate to compare with. That is taken from the same time as its share, and only once the loss has lasted for five periods.

| from 3 s on, behind 3 ms | told, MB/s | signed pairs on time |
| --- | --- | --- |
| before, with the fix of bug 717 | 4.9 | 57% |
| after, on four cores of their own | 3.2 and 3.3 | 97.0 and 98.9% |
| after, on a crowded machine | 2.7 and 3.0 | 96.3 and 99.8% |

These are development builds. Cuts for a real loss of 42% are taken back as soon as before, on three seeds of the simulator.

**Not explained.** In the first of the two runs on cores of their own, and in both crowded ones, the capacity stayed low for 10 s after the links had mended. The machine's load was over 100 each time. The one run that was traced mended within 2 s.

**What is left.** Under a fifth of what is signed in the first 3 s is on time. The first cut goes by the highest rate of the latest periods too, and the next follows a second later.
