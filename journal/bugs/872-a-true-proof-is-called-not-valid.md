# Bug 872: a true proof is called not valid

**Seen** on real processes at `f09f8360`, by an independent test of the operator's tools. `verify-proof` calls a true proof not valid if its hex is wrapped or has a prefix (seen once).

It has not been repeated, nor run without its trigger.

**Open,** with no marked test yet.
