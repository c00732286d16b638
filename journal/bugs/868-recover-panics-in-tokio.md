# Bug 868: recover panics in tokio

**Seen** on real processes at `f09f8360`, by an independent test of the clients. With S3, `Node::recover` and `init_archive` panic inside tokio.

**Cause,** by reading: `archive/src/lib.rs` calls `block_on` inside the caller's runtime.

**Open,** with no marked test yet.
