# Bug 3840: a keeper ignored the later epoch of a small member on whose answer it had recovered

- **Found by** an independent test of the keepers' changes, on real processes.
- **Seen:** With stakes of 100, 1000, 1000 and 1000, the first signed a slot of the second epoch. One keeper that had booked it was down, and the other lost its file and held only the first epoch for some seconds. It booked the slot again, and two blocks were signed.
- **Cause:** The keeper learnt the first epoch from the leader's record, but asked only witnesses whether there was a later one. The leader had said so, and was too small for a witness.
  That ended the whole doubt if no other share was lacking. Since the fix for bug 3801, it also ended the doubt about that leader alone.
- **Fix:** The doubt about a leader is bounded only if neither that leader, nor the keepers that the verdict needed, have named a later slot. The whole doubt ends once it is bounded for every leader.
  An answer about a share counts only once its sender has answered the roll, which says how far its bookings reach.
- **Not chosen:** Heeding every member that has been heard. Any liar could then spread each keeper's doubt about all leaders to every later epoch. Now a keeper's claim counts only where its silence would have prevented the verdict, and a leader's only for its own slots.
- **Costs:** A leader that names an epoch which never comes has its own slots asked about in each new epoch, as have members that begin to book later. A keeper that restarts before it has bounded a leader's doubt asks about that leader's next epoch too.
- **Left, by reasoning:** A member that books in none of the epochs which the keeper holds has no share to ask about. Only witnesses, and those who told of other leaders, can then tell of its later epoch.
- **Tests:** `a_keeper_heeds_the_later_epoch_of_a_small_member_on_whose_answer_it_has_recovered`, `a_small_member_that_names_an_epoch_which_never_comes_keeps_no_keeper_in_doubt`, and `just bugs -k 3840`.
