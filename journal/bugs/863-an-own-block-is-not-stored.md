# Bug 863: an own block is not stored

**Seen** on real processes at `f09f8360`, by an independent test of the clients. With 16 lanes, a leader that opens over 1,024 later slots while it streams drops its own block, and blames its disk.

**Cause,** by reading: `Openings::open` evicts the lowest slot although it is live.

**Open,** with no marked test yet.
