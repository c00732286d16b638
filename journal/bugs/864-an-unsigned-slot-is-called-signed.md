# Bug 864: an unsigned slot is called signed

**Seen** on real processes at `f09f8360`, by an independent test of the core. With a dead lane, a slot that was never signed can get `ALREADY_EXISTS`.

**Cause,** by reading: `LedSlots::insert` fills the narrowest gap, which is the newest.

**Open,** with no marked test yet.
