# Bug 2840: the index filled a small disk after a long outage

- **Found** once [bug 2640](2640-last-witnesses-crowd-a-tiny-disk.md) was fixed. The node of 5 MB caught up with its 4,500 blocks, but mostly ended with a disk fault that stayed. Nothing was lost.
- **Seen:** Its index had 4.2 to 4.4 MB, against 1.4 without the outage.
- **Cause:** The witnesses that the full disk had refused were offered again once it had room. The store drops one whose block is rooted, but asked the block's manifest, and that had moved to the archive by then.
  So over a thousand witnesses of rooted blocks went into the index for good.
- **Fix:** The header of a block's last set names the block, so it needs no manifest. For the other sets, the store remembers the 8,192 that were rooted last.
- **Tried in vain:** Remembering only the refused witnesses. A node also offers one again that the store has taken, if another write fails before the sync.
- **Tests:** `catching_up_on_a_full_disk_leaves_no_witnesses_of_rooted_blocks_in_the_index`, `the_witnesses_of_rooted_blocks_are_not_kept_even_if_they_come_after_the_move`, and `just bugs -k 2840`.
- **Cost:** Up to 256 kB of memory. An index that has such witnesses already keeps them.
