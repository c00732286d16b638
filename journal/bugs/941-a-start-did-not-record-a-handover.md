# Bug 941: a start did not record a handover

- **Found by** an independent test of the first fix.
- **Seen:** After an upgrade or a renamed key file, a wipe undid the handover.
- **Cause:** Only a takeover wrote the record.
- **Fix:** Each start that knows a term writes it.
- **Test:** `a_start_records_a_handover_that_only_the_data_folder_has`
