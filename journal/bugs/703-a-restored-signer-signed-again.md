# Bug 703: a restored signer signed again

- **Found by** a reading of the documented limits, and then shown on real processes.
- **Seen:** It signed a slot that came after its backup.
- **Cause:** An old record looked like the latest.
- **Fix:** A record names its own inode and birth, so a copy is refused. See [the design](../right-to-sign.md).
- **Cost:** A signer makes a third sync for each slot, whose time was not measured. After a restore it needs its operator.
- **Test:** `a_signer_refuses_restored_records_until_it_is_told_the_highest_slot`. The script now counts that refusal as a pass.
