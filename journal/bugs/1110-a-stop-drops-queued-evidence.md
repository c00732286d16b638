# 1110. A clean stop dropped the evidence that waited for the disk

**Seen** by an independent tester, from reading.

**Cause.** Old proofs, the shreds of untaken sets and failed writes go to the store a few at a time. A stop finished only the writes that the store had been given.

**Fix.** The last turn before a stop gives the store all of them.

**Tests.** `a_stop_saves_the_witnesses_and_proofs_that_wait_for_a_slow_disk`, which fails without the fix.

**Cost.** None. A stop still waits at most 1 s for the disk.
