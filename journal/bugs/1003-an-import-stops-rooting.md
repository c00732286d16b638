# Bug 1003: an import stopped rooting

- **Found by:** an independent test of the fixes of recovery.
- **How it showed:** When `recover` took later blocks from the archive, it took no root after one whose record was lost.
- **Cause:** The import rooted only the blocks that had a record of their own. Nor did it know the folder's own roots behind a gap that it filled.
- **Fix:** The ancestors of every known root count as final.
- **Test:** `each_copy_makes_up_for_the_objects_that_the_other_has_lost`, which failed without the fix, and `tools/import_stops_rooting_at_a_lost_root.py`.
- **Cost:** A look-up for each imported root.
