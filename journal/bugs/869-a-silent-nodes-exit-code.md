# Bug 869: a silent nodes exit code

**Seen** on real processes at `f09f8360`, by an independent test of the clients. `get --wait` and `set-root` exit with 1, and not 2, at a node that does not answer.

**Cause,** by reading: the command's own deadline exits as a refusal.

**Open,** with no marked test yet.
