# Bug 862: a follower skips epochs

**Seen** on real processes at `f09f8360`, by an independent test of the clients. A trusted follower never gets an epoch that passed while it was down, and so misses its equivocations.

**Cause,** by reading: `tell_decided` names only the epochs from the upstream's root on.

**Open,** with no marked test yet.
