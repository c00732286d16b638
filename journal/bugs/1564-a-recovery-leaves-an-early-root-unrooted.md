# Bug 1564: a recovery leaves an early root unrooted (open)

- **Found by** a review of [the search through backups](../recovering-a-folder.md), where it was admitted but had no line among the known issues. The review ran nothing.
- **How it shows:** If a block of the chain is in neither the backup nor the archive, `kestrel recover` can leave an earlier final block held, but not rooted.
- **Cause:** A chain has no gaps, and the recovery keeps the part with the later root.
- **Fix:** None. Rooting the earlier part would give up the later root.
  A lane has one chain, which its two ends describe, and reads, replays and `inspect --verify` rely on its having no gap. Rooting both parts would need another format, and a meaning for a replay across the gap.
  The early block stays held and readable, and filling in roots it once a peer has sent the missing one.
- **Test:** `an_early_root_stays_rooted_although_a_later_block_of_the_chain_is_in_no_source` runs seed 1261 of that search, and is expected to fail.
