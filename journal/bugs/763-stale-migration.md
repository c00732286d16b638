# Bug 763: a resumed migration dropped later writes

- **Found by:** an independent test of upgrades.
- **How it showed:** After a kill during the switch, the old release confirmed an epoch and three blocks. The next run left them out.
- **Cause:** The copy was tied to the count of saves, which blocks and epochs do not raise.
- **Fix:** A note has a hash of each old file, and any change begins the copy anew. The stale copy goes only once the old chain has been read whole. A first try hashed the copy before syncing it, so a power cut made it look foreign.
- **Test:** `what_the_old_release_stores_after_an_interruption_comes_over`
- **Cost:** The old files are read twice more, and the copy is verified and hashed. Not timed.
