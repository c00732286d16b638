# 1303. An empty tip hides a gap (open)

**Seen** on real processes, by an independent test of the core. A subscriber has seen a root in lane 0, and none in lane 1. Its node is wiped, and starts from a later cut.
The subscriber resumes with `from_cut`, and lane 1's first two roots are left out with no error. If it had seen a root in that lane, it gets `OUT_OF_RANGE`.
It shows only if no other lane has a gap.

**Cause.** `Transport::subscribe_from_cut` (`crates/node/src/transport.rs`) sets `has_seen_root` for each lane by itself. So an empty tip accepts any start,
although the other tips show that the subscriber has followed the chain.

**Fix.** None yet.

**Test.** `just bugs -k 1303` is expected to fail.
