# Bug 1072: the floor of now misread an earlier release

- **Found by** an independent test of the operator's tools.
- **Seen:** Among peers of `f09f8360` whose clocks had been corrected, `--now` gave a floor 30 minutes ahead.
- **Cause:** That release puts a time in its challenges that ignores steps of the wall clock.
- **Fix:** A challenge's cookie now says that its time is the wall clock's. No other time counts (see bug 1206).
- **Test:** `a_time_that_may_not_be_a_wall_clocks_does_not_count`, and `just bugs -k 1072`, which was seen to fail without the fix. The script gives the slot when `--now` asks for it.
- **Cost:** A cookie has 48 unpredictable bits in place of 64. One in 65,536 of the earlier release's passes for marked.
