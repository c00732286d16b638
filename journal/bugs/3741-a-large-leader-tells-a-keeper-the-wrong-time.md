# Bug 3741: a large leader tells a keeper the wrong time (open)

- **Found by** an independent test of recent fixes, on real processes.
- **Seen:** With stakes of 55, 15, 15 and 15, a wiped leader and one keeper had their clocks set back, and a slot was signed twice. This is the rest of 3668.
- **Cause:** `has_quorum` counts the leader, whose clock is the wrong one. A booking's quorum leaves it out.
- **Fix to try:** Book for a leader only once two thirds of its keepers have told the time.
- **Test:** `just bugs -k 3741`, which is marked.
