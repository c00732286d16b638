# Bug 2008: an import stopped rooting at a block whose bytes were lost

- **Found by** a comparison of recoveries before and after the fix of [bug 1505](1505-a-restored-backup-enters-another-line.md). In 3 of 85, each with a damaged archive, the root was lower. Those runs were not kept.
- **Traced** with the search through restored backups, changed so that every loss hit the archive, and half of them flipped a byte. Each recovery ran on three copies: without the fix of 1505, with it, and with both fixes.
  In 200 seeds, 17 of 1,004 recoveries gave a lower root in some lane with the fix of 1505 than without it.
- **Cause:** That fix imports what used to be joined, and the two differed. A joined line roots a block that has a record but no sound bytes, and the node fetches it again.
  An import wrote only the blocks that it could read, so every later root failed. It also ignored the records by which the other line's own recovery had restated its lost blocks.
- **Fix:** If such a block is final, and continues the chain at either end, the import enters it without its bytes. It reads as damaged until a peer has sent it. Which objects join the folder's line has not changed.
  None of the 1,004 then had a lower root than without the fix of 1505, and 4 others gained too. Each seed still passed the search's checks, which are those of bug 1505.
- **Not done:** Joining more readily would bring 1505 back.
- **What is left:** A block of which no record is left still ends the chain, as it does in the folder's own line.
- **Test:** `an_import_roots_past_a_final_block_whose_bytes_are_lost_in_either_direction`.
