# 313. A damaged fork stalled a node, or was never pruned

## How it showed

An independent tester of the fix of [bug 301](301-a-prune-on-a-flaky-drive-left-no-witness.md) found it on real processes. With one bad sector that took 1 s to fail, the tip stood still for 66 s, against 6 s before that fix. With one corrupt fork and 70% of reads failing, the prune had not ended after 40 s, against 1.3 s.

## Cause

That fix made sixteen tries, whatever they took. And one failed check of the drive ended the prune, so that the next began afresh.

## Fix

A failed check does not count, and only 17 in a row make the prune wait. Data is damaged after 32 tries, or after two if they have taken half a second. The tester wrote this. With it the two cases took 6 s and 0.3 s, and all 40 equivocations of bug 301 were still reported with 70% and 85% of reads failing.

## Tests

`a_prune_does_not_try_for_long_if_bad_sectors_are_slow_to_fail` and `a_damaged_block_is_pruned_on_a_flaky_drive` fail without the fix. The tests of bug 301 now run in virtual time, so that a busy machine does not cut their tries short.

## Cost

A drive that is both slow and flaky can lose a witness after two tries, as before the fix of bug 301. That was [bug 318](318-a-slow-and-flaky-drive-lost-witnesses.md). Forty damaged forks take 38 s to prune, against 19 s before the fix of bug 301.

## Failed tries

None.
