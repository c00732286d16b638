# Bug 861: a lagging lane loses its epochs

**Seen** on real processes at `f09f8360`, by an independent test of the clients. A lane that lags by over 64 epochs loses them. Its slots cannot be opened, and its equivocations go unreported.

**Cause,** by reading: `forget_old_epochs` goes by the latest root of any lane.

**Open,** with no marked test yet.
