# Bug 3018: a recovery calls moved segments incomplete while the archive seems empty (a limit)

- **Found by** the explorer, at seed 8652134767.
- **How it shows:** A folder has lost the record of its only move, and is recovered while a fault hides every object of its archive but the identity. The moved segments are reported as incomplete, and their blocks are not read.
- **Cause:** A recovery refuses an emptied archive by the receipt of the last move, which it knows only from that record.
- **Fix:** None. A folder that had never moved anything and has lost the same files leaves the same bytes, beside an archive that truly is empty. Refusing both would leave that one with no way to recover but adopting its own archive.
  Nothing is lost: the next recovery finds the objects.
- **Tests:** `a_recovery_whose_archive_seems_empty_gives_up_none_of_its_blocks` is expected to fail, and `the_next_recovery_finds_the_blocks_of_an_archive_that_had_seemed_empty` passes.
