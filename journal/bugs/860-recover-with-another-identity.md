# Bug 860: recover with another identity

**Seen** on real processes at `f09f8360`, by an independent test of the operator's tools. With another folder's `identity`, `recover` overwrites a sound log and exits with 0.

**Cause,** by reading: `store/src/write/recover.rs` takes files sealed with another secret for empty ones.

**Open,** with no marked test yet.
