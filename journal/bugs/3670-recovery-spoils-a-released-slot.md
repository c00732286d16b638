# Bug 3670: a recovery made a slot that had been given back nobody's

- **Found by** an independent test of the keepers' recovery, on real processes.
- **Seen:** A keeper was moved while the leader restarted cleanly, and then refused the leader's next slot for good.
- **Cause:** Its copy had the released reference and its peers the new one, which it took for a conflict.
- **Fix:** The entries of keepers that weigh over a third replace its own. That is safe, since they would do for an empty file, which is the case that the model checks.
  Where the leader's record stands in, the keeper refuses the slot to all, but now remembers the two references. The release of one leaves the slot to the other, and the leader gives back both. The model has that.
- **Not chosen:** Letting the leader's record replace the keeper's entry. A leader from a snapshot could then undo what an intact copy remembers.
- **Left:** Three different references for one slot, or a conflict that another keeper has passed on, still cost the slot at that keeper.
- **Tests:** `a_keeper_that_missed_a_release_and_then_recovers_can_still_free_the_slot`, `a_slot_on_which_an_old_copy_and_the_leader_differ_is_free_once_both_have_been_given_back`, and `just bugs -k 3670`.
