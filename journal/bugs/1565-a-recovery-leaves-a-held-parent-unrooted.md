# Bug 1565: a recovery leaves a held parent unrooted

- **Found by** a review of [the search through backups](../recovering-a-folder.md), where it was admitted but had no line among the known issues. The review ran nothing.
- **How it shows:** `kestrel recover` can leave the parent of a chain's first block held, but not rooted.
- **Cause:** A recovery roots such a parent only if some segment is lost.
- **Fix:** That condition is gone. The ancestors of a final block are final, so every recovery ends by extending each chain with those that it holds.
- **Cost:** None.
- **Test:** `a_recovery_roots_the_held_parent_of_a_chains_first_block` runs seed 2333 of that search, and fails without the fix.
