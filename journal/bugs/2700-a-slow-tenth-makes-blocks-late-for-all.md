# 2700. A slow tenth of the machines makes blocks late for all

**Open.** Found in the runs of 2,000 validators on 499 machines ([full-size.md](../full-size.md)), and reproduced in the simulator by an independent study of the long tail.

**Cause.** A node that queues is treated as one that loses. It keeps its duty, is pushed more, and draws laps on everyone. The law follows the median node, and so sees nothing.

**Tests.** `scenarios/uneven-machines.toml` shows it among 200 nodes. `sim/tests/sim/uneven_machines.rs` runs half of that on three seeds: one test is marked, and its twin holds the share of pairs within 1 s to 60%.
When the machines were merged, the seeds had 89, 55 and 66%. With no slow machine the same load is on time.
