# Bug 1054: `--verify` took a freed epoch for lost records

- **Found by:** a tester of the API.
- **How it showed:** Beside a node that forgot an epoch at every height, one paused check in nine failed.
- **Cause:** The check reads the folder again, to learn whether the epoch is still kept. If that one read failed, it trusted its old state.
- **Fix:** It tries again, as every reader beside a running node does.
- **Test:** `an_epoch_that_is_forgotten_during_the_check_is_no_flaw_although_one_look_at_the_folder_fails`, which failed without the fix, and `clients/verify_says_lost_records.py`, which is a race.
- **Cost:** None.
