# Bug 822: another member's entry kept a spare from starting

- **Found by** an independent test of keys and spares.
- **Seen:** An epoch listed the spare's public key.
- **Cause:** The spare stood by under that key, and so refused to be listed.
- **Fix:** It stands by under a random key, and uses its own only to follow.
- **Test:** `an_entry_that_lists_a_spare_key_has_no_effect_on_the_spare`
