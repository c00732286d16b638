# Bug 759: the simulator charges too little processor time (open)

- **Found by** [comparing it with real machines](../many-machines.md).
- **Cause:** [The model](../simulated-costs.md) charges almost nothing for the store, the API, and the timers' work for each block.
- **Test:** `a_simulated_node_falls_behind_on_less_than_half_the_time_that_a_real_one_takes` (marked). Sixteen lanes of 4 kB took a real node on a busy machine 0.38 of a core. Simulated ones keep up on 0.15.
- **Tried:** Nothing. A new fit needs an idle machine, and the full load among 2,000 needs many.
