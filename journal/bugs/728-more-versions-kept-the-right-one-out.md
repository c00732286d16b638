# 728. Four more versions of a slot kept the right one out

**Seen** in an independent review of the promises. A node could not connect the slot's descendants until its client named or awaited one.

**Cause.** A node fetches only four versions of a slot without the client's word, and the leader chooses which come first.

**Fix.** In a slot that has a proof, two versions always have room. One is the parent of a block that is alone in its own slot. The other is the slot's *favourite*: other leaders have built on it
in over 1.5 times as many slots as on any rival. A lone leader's versions have no such support, however many slots in a row it leads. Honest leaders have twice the slots of hostile ones, so they outgrow accomplices too,
unless those have built in over 170 slots above the root: support is counted up to 256.

Giving room to all ancestors of an undisputed block was not built. With `k` slots above the root, a leader could have about `k²/4` blocks stored.

**Tests.** `four_more_versions_do_not_keep_out_the_parent_of_an_honest_block`, and `nor_do_those_of_two_blocks_in_a_row_keep_out_its_grandparent`, which was expected to fail.
The two tests `a_parent_that_other_versions_keep_out_…` relied on this bug for their set-up. Their child is now by the same leader, and they assert the same.

**Cost.** Leaders that collude can have about a dozen more versions of a slot stored, each of which takes half as many slots again as the one before.
