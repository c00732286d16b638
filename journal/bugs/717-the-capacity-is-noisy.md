# The capacity is noisy (open)

The simulator's tests of overload found this. At four times the load, one of 188 figures on four seeds is now over 30% out, and the median is 4 to 5% too high.

**Cause.** A limit grows by up to 26% while it counts as measured, and one lap's rate can be far out. On links of 49 Mbit/s, measurements of under a second ago were 26, 70 and 193 Mbit/s.

**Tried,** on the 1,410 figures of the test's 30 seeds. Damping was built into the gauge: a lap counted as within 30% of a fresh limit, and was averaged with an old one too.
Leaving out up to 3 s of growth was computed from the recorded figures, by the age of the node's own measurement, since nothing in a run depends on the figure.

| | over 30% out | of those, marked as measured | range |
| --- | --- | --- | --- |
| as it is | 18 | 3 | -44% to +56% |
| without the growth | 5 | 5 | -47% to +42% |
| damped | 24 | 9 | -33% to +60% |
| both | 1 | 1 | -34% to +30% |

None passes the test, and none was kept. Both together come near. But damping slows every leader's answer to a link that has really shrunk, and leaving out the growth lowers an upper bound (bug 1540).
At 1.25 times the load, no figure of four seeds was over 30% out.

**Test.** `every_figure_for_the_capacity_of_an_overloaded_network_is_near_the_truth`, which is marked.
