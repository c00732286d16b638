# Bug 891: a spare with a read-only key could not take over

- **Found by** a review of the first fix.
- **Seen:** Handovers and `--force` were refused.
- **Cause:** The record of terms had to lie beside the key.
- **Fix:** `terms_dir` can name another place.
- **Test:** `a_spare_whose_key_is_where_it_cannot_write_keeps_its_terms_elsewhere`
