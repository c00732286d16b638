# Bug 870: a fast clocks floor spreads

**Seen** on real processes at `f09f8360`, by an independent test of the operator's tools. A slot signed under a fast clock becomes both hosts' floor at a takeover (seen once).

It has not been repeated, nor run without its trigger.

**Open,** with no marked test yet.
