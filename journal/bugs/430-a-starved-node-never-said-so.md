# A starved node never said so

A fit of the simulator's costs found this. A node with under a quarter of the processor time that it needed did not say that it was overloaded.

**Cause.** It went only by its verdicts on live slots, and a node that is seconds behind its socket reaches too few of those.

**Fix.** A node is also overloaded once every reading of its socket for 2 s has left a backlog.

**Test.** `a_node_with_a_small_part_of_the_processor_that_it_needs_says_so` failed before. It was not tried on real processes.

**Cost.** None.
