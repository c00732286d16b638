# 776. A start skipped a lane's history

**Seen** on real processes at `f09f8360`, by an independent test of the clients. `StartFrom` at a node with a root skipped the history of a lane that had none yet.

**Cause.** Whether a start was allowed was decided for each lane alone.

**Fix.** Once any lane has a root, a lane that awaits no start has begun at genesis (`Ledger::may_start`).

**Tests.** The tests of cuts in `protocol/lanes.rs`, and `just bugs -k 776`.

**Cost.** None is known.
