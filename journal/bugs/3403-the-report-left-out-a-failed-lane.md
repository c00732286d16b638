# 3403. The report left out a lane that had failed

**Found** by an independent test of the system's limits, on real processes. All 30 blocks of one lane failed. Its leader's only fault was a link of 19 Mbit/s in place of 20.
The report had no refused block, and ended with "PASSED: all five promises held".

**Cause.** Every figure was taken over the *measured* blocks, and any fault on a leader took its block out of those. Nothing counted what had been left out.

**Fix.** Every block of an honest leader that is neither down nor cut off has an outcome, and `delivery` is over those blocks. A run fails if more of them are refused, cut, slow to leave or unjudged than its scenario allows.
[The design's page](../what-passed-means.md) has the choices.

**Tests.** `check/src/tests/outcomes.rs` plants each false pass. The script is `cases/limits/3403_…`.

**Cost.** A scenario that leaves the bounds on purpose needs an `[allow]` table.
