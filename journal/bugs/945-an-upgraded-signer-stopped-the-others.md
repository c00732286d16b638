# Bug 945: an upgraded signer stopped the others

- **Found by** an independent test of the fix of bug 703.
- **Seen:** Once the spare's signer was upgraded from `f09f8360`, the validator's signed nothing, and could not start again.
- **Cause:** A starting signer replaced the shared record with a stamped one, which that release cannot read.
- **Fix:** That of [bug 895](895-an-earlier-releases-backup-passed-for-the-latest.md). The new signer leaves the record alone, and says to stop all signers and migrate.
  A stamp in a second file would have let both releases run, but the older writes in place, so a restored line could not be told from its work.
- **Test:** `records_from_before_stamps_are_refused_and_left_as_they_are_until_they_are_migrated`, seen to fail without the fix.
- **Cost:** Signers of the two releases still cannot run side by side.
