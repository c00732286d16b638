# 1301. A handover left a `Publish` open

**Seen** on real processes, by an independent test of the core. A validator's data disk hung after it had sent a block, and the operator handed over. The `Publish` never ended.

**Cause.** The ledger forgets a sent block if the node's key does not lead its slot. A host that has handed over runs under a standby key, which leads none.

**Fix.** That rule holds only while the node has a member's key.

**Test.** `a_publisher_gets_an_end_although_its_host_hands_over_while_the_disk_hangs`, and `just bugs -k 1301`.

**Cost.** None.

**A lead.** By the code, `Leader::follow_clock` and `Leader::forget_before` lose the deadline too, since they discard the sent blocks that `drop_slots` returns. That has not been tried.
