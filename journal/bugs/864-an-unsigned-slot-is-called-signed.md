# Bug 864: an unsigned slot is called signed

**Found** on real processes by an independent test of the core. With a dead lane or in a halt, a slot between two that had just been signed got `ALREADY_EXISTS`.

**Cause.** The record of signed slots has 30 ranges. Without a root to go by, it made room by filling the narrowest gap, which was the newest.

**Fix.** It fills the gap that is narrowest for its distance from the slot being signed. Filling the oldest would lose the gap that a fast clock has made.

**Test.** `without_a_root_it_spares_the_newest_gap_and_the_one_that_a_fast_clock_has_made`.
