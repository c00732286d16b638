# Bug 865: leaders stop short

**Seen** on real processes at `f09f8360`, by an independent test of the clients. `GetLeaders` stops at an empty lane, as if no epoch were known.

**Cause,** by reading: `get_leaders` ends at the first place without a signer.

**Open,** with no marked test yet.
