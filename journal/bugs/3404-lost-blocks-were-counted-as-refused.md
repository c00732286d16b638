# 3404. Signed blocks that were lost were counted as refused

**Found** by an independent test of the system's limits, on real processes. Streamed blocks were signed in part and then failed. The report called them refused, and so said that 95% of the signed bytes were on time.

**Cause.** The checker knew of a signature only from the event `Signed`. The launcher never recorded it, and the simulator did so only for clients that react.

**Fix.** Both record it in every run. The launcher's node has a signer that wraps its key, signs on the packet thread as before, and reports each block's first set.
Reading `StreamBytes` at the leader would have shown the same, but copies every byte of the run.

**Test.** `cluster::a_block_that_was_signed_and_then_failed_is_not_counted_as_refused`, on real processes and in the simulator. The script is `cases/limits/3404_…`.

**Cost.** One idle thread in each node of a run, and one line of the record for each block.
