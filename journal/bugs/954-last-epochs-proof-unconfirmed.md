# Bug 954: the upgrade unconfirmed a proof of the newest epoch

- **Found by:** an independent test of the operator's tools.
- **How it showed:** A confirmed proof became unconfirmed if its epoch ended during the pause.
- **Cause:** The fix of [785](785-upgrade-unconfirms-a-proof.md) noted no leader in the newest epoch, which may have run on beyond its true end.
- **Fix:** The leader is noted if the root has passed the slot. Consensus then had that slot's epoch, and the old release accepted the later blocks under the one that it held. Beyond the root, the epoch must still be given again.
- **Test:** `a_proof_that_the_root_has_passed_stays_confirmed_without_a_later_epoch`
- **Cost:** A client that named roots in an epoch which it never gave, and whose leaders happened to agree, has the old release's wrong verdict kept.
