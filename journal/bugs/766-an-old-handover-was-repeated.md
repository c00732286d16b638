# Bug 766: an old handover was repeated

- **Found by** an independent test of keys and spares.
- **Seen:** A wiped spare got term 1 again from a host that had long stood by, and a slot was signed twice.
- **Cause:** The answer was repeated for ever to the same spare key.
- **Fix:** It is repeated only to the same unbroken record of terms, which knows whether the term has ended.
- **Test:** `an_old_handover_is_not_repeated_to_a_spare_that_has_lost_its_disk`
