# 814. A refused cut kept a node from being ready

**Seen** on real processes at `f09f8360`, by an independent test of the clients' record. After a cut with a tip in the future, no later cut made the node ready.

**Cause.** A lane remembered the premature tip until its own next root, which a stopped lane never has.

**Fix.** A new root in any lane ends that memory in all of them.

**Tests.** The tests of cuts in `protocol/lanes.rs`, and `just bugs -k 814`.

**Cost.** None is known.
