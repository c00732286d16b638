# Bug 1564: a recovery leaves an early root unrooted (a limit)

- **Found by** a review of [the search through backups](../recovering-a-folder.md), where it was admitted but had no line among the known issues. The review ran nothing.
- **How it shows:** If a block of the chain is in neither the backup nor the archive, `kestrel recover` can leave an earlier final block held, but not rooted.
- **Cause:** A chain has no gaps, and the recovery keeps the part with the later root.
- **Fix:** None. Rooting the earlier part would give up the later root.
  A lane has one chain, which its two ends describe, and reads, replays and `inspect --verify` rely on its having no gap. Rooting both parts would need another format, and a meaning for a replay across the gap.
  The early block stays held and readable, and filling in roots it once a peer has sent the missing one.
- **Why it is a limit:** The block that would link the two parts is in no source, so no recovery can show that they are one chain.
- **Test:** `final_blocks_before_one_that_is_in_no_source_are_held_and_are_rooted_once_that_has_come`. It replaces a marked run of seed 1261 of that search, whose story changed with the fix of bug 1137.
  `a_final_block_before_one_that_is_in_no_source_is_rooted` is expected to fail.
