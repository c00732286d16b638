# Bug 3363: a stopped lane kept a past epoch wrong

- **Found by** an independent test of signing, time and membership.
- **Seen:** A node had been given one epoch wrongly. A minute after that had ended, it still said `OTHER_EPOCH` for a sixth of the time.
- **Cause:** An answer had one lane's tip and the digest of that tip's epoch, and a stopped lane's tip stays in the old one.
- **Fix:** The digest is of the epoch of the latest tip in any lane. The format is unchanged, but a peer of the last release still sends the old one.
- **Tests:** `a_lane_that_has_stopped_keeps_no_past_epoch_wrong`, which fails without the fix.
