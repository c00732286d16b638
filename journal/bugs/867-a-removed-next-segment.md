# Bug 867: a removed next segment

**Seen** on real processes at `f09f8360`, by an independent test of the core. No segment is sealed once the empty next one is removed under a running node.

**Cause,** by reading: `Keeper::make_segment` never makes the file again.

**Open,** with no marked test yet.
