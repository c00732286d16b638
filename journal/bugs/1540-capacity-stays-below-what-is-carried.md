# 1540. The capacity stays below what the node carries (open)

**Found by** an independent test of overload, on real processes. It shows before the fix of [bug 652](652-starved-leaders-take-too-much.md) too.

**Seen.** A node is short of processor time until its capacity has fallen. Ten seconds after that has ended, it reports about 3 MB/s as an upper bound, while it sends and receives 5 MB/s within 0.2 s and its peers report 80.
The figure takes about a minute to return. Larger blocks were refused only in the first few seconds, but a client that keeps within the figure sends too little. O2 calls it an upper bound, and the guide says that a limit rises sooner if traffic shows that it can.

**Cause,** from reading the code. A block that arrives as one burst is over before a lap of eight probes is. `Gauge::next_seat` then sees a pause and drops the lap, so nothing is measured, and the limit only doubles every 9 s.

**Fix.** None yet.

**Test.** `tests/bugs/record/capacity_stays_below_what_is_carried.py` shows it in about half of its runs.
