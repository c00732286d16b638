# Bug 1013: a restarted spare let a stale signer fence

- **Found by** an independent test of the fix of bug 894.
- **Seen:** After the spare's restart, a signer on an old copy of the key granted a takeover, and a slot was signed twice.
- **Cause:** A bid told only of the blocks that its own process had received.
- **Fix:** It also counts the stored blocks above the root, and the rooted ones that the ledger keeps in memory (4,096 with one lane).
- **Left:** A restart still forgets a block that has been pruned, or rooted before those.
- **Test:** `a_copy_of_the_key_that_has_missed_one_of_the_validators_blocks_does_not_claim_to_fence_it`
