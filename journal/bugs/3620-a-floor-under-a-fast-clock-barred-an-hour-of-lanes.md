# Bug 3620: a floor under a fast clock barred an hour of lanes

- **Found by** an independent test of the fixes for [guessed slots](../guessed-slots.md), which had brought it.
- **Seen:** A floor or an epoch came while the clock was briefly an hour fast. With lanes, the validator then refused each slot in which another lane's block came first.
- **Cause:** After a large step back, a guessed floor bars the slots that come round again if the cluster has reached them. Another lane's block of the running slot counted as that.
- **Fix:** Another lane's block counts only if it was held when the clock stepped, or is ahead of the clock. The slot's own lane counts as before.
- **Tests:** `another_lanes_block_bars_no_slot_after_a_floor_under_a_fast_clock`, and the script in both ways.
- **Not changed then:** The bar on slots from before the start of the process still counted every lane. That was bug 3744.
