# Bug 711: a late first start is ready at genesis

**Found** by a review of the journal, and shown on real processes by an independent test of the core.

**Cause.** `kestrel init` leaves a file that says that no block is final, and the first node with a root removes it. A node went by any such file beside its validator file,
although no other node could remove a copy, or a file on another machine.

**Fix.** The file is found from the node's key, whose own note does not survive copying. It counts only if every member has a loopback address.

**Cost.** A cluster that was made by `kestrel init` and then spread over machines needs `set-root --none` at the node that stayed, as it always did at the others.

**Tests.** `a_copy_of_the_word_that_no_block_is_final_does_not_count`, `the_word_that_no_block_is_final_holds_only_on_one_machine`.
