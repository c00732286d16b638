# The capacity is noisy (open)

The simulator's tests of overload found this. At four times the load, one of 188 figures on four seeds is now over 30% out, and the median is 4 to 5% too high.

**Likely cause.** A limit grows by up to 26% while it counts as measured, and one lap's rate can be far out.

**Tried.** Nothing, for want of time. Try leaving that growth out of the figure for clients, which needs the age of each member's report.

**Test.** `every_figure_for_the_capacity_of_an_overloaded_network_is_near_the_truth`, which is marked.
