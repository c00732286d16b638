# 1325. An empty tip hides a gap (open)

**Seen** on real processes, by an independent test of the clients. A subscriber had seen a root in lane 0, and none in lane 1. Its node was wiped and joined late. It resumed from its cut, and 17 roots of lane 1 were left out with no error.

**Cause.** The fix of [bug 1112](1112-a-later-start-leaves-a-silent-gap.md) lets an empty tip ask for whatever the node has. But a subscriber that resumes is told to give just that for a lane without a root, and has no other way to say it.

**Fix.** None has been tried yet.

**Test.** `just bugs -k 1325` is expected to fail.
