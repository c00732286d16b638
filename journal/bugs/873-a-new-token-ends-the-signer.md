# Bug 873: a new token ends the signer

**Seen** on real processes at `f09f8360`, by an independent test of the operator's tools. A signer exits for good if its copy of a new token comes late (seen once).

It has not been repeated, nor run without its trigger.

**Open,** with no marked test yet.
