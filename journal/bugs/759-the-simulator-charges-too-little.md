# Bug 759: the simulator charges too little processor time (open)

- **Found by** [comparing it with real machines](../many-machines.md).
- **Cause:** [The model](../simulated-costs.md) charges nothing for each block, so a small one costs it a third of what it costs a real packet thread. It also has reader and send threads where the real node has shards.
- **Test:** `a_simulated_node_falls_behind_on_less_than_half_the_time_that_a_real_one_takes` (marked). Sixteen lanes of 4 kB took a real node on a busy machine 0.38 of a core. Simulated ones keep up on 0.15. A real node now takes about 0.16, of which its packet thread has 0.11.
- **Tried:** [A new fit](../simulated-costs.md#the-third-fit-which-is-not-merged), under which the nodes fall behind on 0.05. It changes seeded tests, and is not merged.
