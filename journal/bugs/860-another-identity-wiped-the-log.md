# Bug 860: a wrong identity had the log overwritten

- **Found by** an independent test of the tools.
- **Cause:** No page opened, so all passed for lost.
- **Fix:** A recovery refuses if the identity opens nothing.
- **Test:** `a_recovery_refuses_another_folders_identity_and_changes_nothing`
