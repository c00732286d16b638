# Bug 1347: a spare that is restored from before the upgrade signs (open)

- **Found by:** an independent test of the operator's tools.
- **How it showed:** A spare took over under `f09f8360`, and was backed up before the upgrade. Later it handed over, and was restored from that backup. It started as the validator, and the peer got a proof.
- **Cause:** Since the fix of bug 940, a term that never had a record counts on the data folder's word. A backup of such a folder looks like the upgrade itself.
- **Fix:** None yet.
- **Test:** `keys/spare_from_an_old_backup_signs.py` is expected to fail.
