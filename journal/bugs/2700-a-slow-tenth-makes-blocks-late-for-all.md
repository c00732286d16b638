# 2700. A slow tenth of the machines makes blocks late for all

**Much reduced, and still open.** Found in the runs of 2,000 validators on 499 machines ([full-size.md](../full-size.md)), and reproduced in the simulator by an independent study of the long tail.

**Cause.** A node that queues was treated as one that loses. It kept its duty, was pushed more, and drew laps on everyone. The law follows the median node, and so sees nothing.

**Fix.** A node tells its lag, and one that stands out is spared ([lag.md](../lag.md)). Among 200 nodes, 87.4% of the pairs within 1 s became 99.93%.

**Left.** A machine that can barely receive the stream is still late itself, and may refuse a block that it leads. Leaders are still told a capacity of many times the load.

**Tests.** `broadcast/tests/broadcast/lag.rs` and `link/src/lag/tests.rs` have the rules. `sim/tests/sim/uneven_machines.rs` runs half of `scenarios/uneven-machines.toml` on three seeds.
Those had 89, 55 and 66% within 1 s, and now have 99.4, 91.7 and 99.5%. So the test that asks for 99% stays marked, and its twin asks for 88% in place of 60%.
