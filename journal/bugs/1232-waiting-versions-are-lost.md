# 1232. Waiting versions are lost (open)

**Seen** on real processes, by an independent tester. A burst of over 260 second versions of long-final blocks waits in memory for its comparisons. A kill loses those that wait, and a stop all but 256.

**Cause.** They leave memory at twenty a second. A stop does not ask the store who led their slots, so the ration for unknown slots applies.

**Fix.** None has been tried, for want of time.

**Test.** `just bugs -k 1232` is expected to fail.
