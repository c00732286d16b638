# Bug 871: handover from a full disk

**Seen** on real processes at `f09f8360`, by an independent test of the operator's tools. A handover from a full disk leaves both hosts standing by (seen once).

It has not been repeated, nor run without its trigger.

**Open,** with no marked test yet.
