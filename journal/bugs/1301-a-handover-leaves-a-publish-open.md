# 1301. A handover leaves a `Publish` open (open)

**Seen** on real processes, by an independent test of the core. A validator's data disk hangs after it has sent a block, and the operator hands over to a spare.
The `Publish` was still open 32 s later, and no `publish_failed` had come. Without the handover, it fails after the promised 13 s.

**Cause.** `Ledger::fail_unless_stored` (`crates/ledger/src/ledger/timers.rs`) forgets a block in silence if the node's key does not lead its slot.
A host that has handed over runs under a standby key, so that holds for all its blocks.
By the code, `Leader::follow_clock` and `Leader::forget_before` lose the deadline too, since they discard the sent blocks that `drop_slots` returns. That was not tried.

**Fix.** None yet.

**Test.** `just bugs -k 1301` is expected to fail.
