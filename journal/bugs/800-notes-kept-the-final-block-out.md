# Bug 800: notes kept the final block out of the reserve

- **Found by:** an independent test of the store.
- **How it showed:** With 8,000 opened slots on a full disk, a final block of 250 kB was refused, with 1.25 MB of the reserve unused.
- **Cause:** The notes that waited in memory were charged to it, and a root could spend the reserve on them.
- **Fix:** They get room only at their own rank, and stay out of commits and checkpoints until then.
- **Test:** `notes_that_the_disk_has_refused_do_not_keep_the_next_finalized_block_out`, and `store/notes_block_the_reserve.py`.
- **Cost:** None.
