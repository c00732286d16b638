# Bug 705: a recovery took a floor of 100 to 0

- **Found by** a review of the documents.
- **Cause:** It cleared the floor on purpose.
- **Fix:** It keeps the highest floor and term of any source.
- **Test:** `recovering_a_sound_folder_drops_only_the_digest_of_the_validator_file`
