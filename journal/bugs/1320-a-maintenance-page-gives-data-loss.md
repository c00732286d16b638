# Bug 1320: a maintenance page gave `DATA_LOSS`

- **Found by:** an independent test of the clients.
- **How it showed:** While S3's endpoint answered every request with a short page and the status 200, 19 of 19 sound blocks gave `DATA_LOSS`. If the page came during the last reads of `kestrel recover`, that called sound segments lost.
- **Cause:** The page's size passed for the object's, so the object seemed cut short. The store checked the archive's identity only for an object that was absent.
- **Fix:** A short object is treated like an absent one, in reads and in a recovery: the archive must prove to be the node's own, and the object is read again.
- **Test:** `an_archive_that_answers_everything_with_one_short_page_is_not_taken_for_damage`, and `clients/maintenance_page_gives_data_loss.py`. No test covers the recovery.
- **Cost:** A read of an object that really is short takes three more calls.
