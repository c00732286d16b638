# Bug 490: `real-lanes` has late blocks on real processes (open)

- **Found by** `kestrel cluster`. [Earlier work](../real-lanes.md) left a late block in about one run of three.
- **Cause:** Not traced. The run fills 26 of 32 cores.
- **Test:** `sixteen_lanes_that_fill_the_processors_are_on_time` (marked) is a stand-in: the scenario's stream, without its restart, on simulated nodes with a third of a core. It was on time with 0.6 of a core, and with one core and the restart. That the real runs are late for the same reason is not shown.
- **Tried:** Nothing new, for want of time and of an idle machine.
