# Bug 866: absent fetches starve repair

**Seen** on real processes at `f09f8360`, by an independent test of the clients. Hundreds of fetches of absent blocks stop a node's repair of live ones.

**Cause,** by reading: live slots come after all named blocks in a round, as in bug 808.

**Open,** with no marked test yet.
