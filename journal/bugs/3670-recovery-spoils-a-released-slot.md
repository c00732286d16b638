# Bug 3670: a recovery made a slot that had been given back nobody's

- **Found by** an independent test of the keepers' recovery, on real processes.
- **Seen:** A keeper was moved while the leader restarted cleanly, and then refused the leader's next slot for good.
- **Cause:** Its copy had the released reference and its peers the new one, which it took for a conflict.
- **Fix:** The entries of keepers that weigh over a third replace its own. That is safe, since they would do for an empty file, which is the case that the model checks. Where the leader's record stands in, a conflict still costs the slot.
- **Tests:** `a_keeper_that_missed_a_release_and_then_recovers_can_still_free_the_slot`, and `just bugs -k 3670`.
