# Bug 3742: a large leader outvotes the keeper that remembers

- **Found by** an independent test of recent fixes, on real processes.
- **Seen:** With stakes of 55, 15, 15 and 15, the leader and one keeper lost their disks, and one sound keeper was cut off. The wiped keeper passed for new, and a slot was signed twice.
- **Cause:** The keeper that remembers the old file has under a fifth of the others' stake, and the wiped leader agrees that there was none.
- **Fix:** Witnesses are weighed against the others' stake without the largest other that books. And a keeper that knows another file does not count among the two thirds of bug 3740, even if it is too small for a witness.
- **Cost:** Beside a large leader, a smaller liar can put a keeper in doubt once in each process. [The journal](../keepers-that-forget.md#the-leader-is-no-witness) has the choice.
- **Tests:** `a_large_leader_that_has_forgotten_too_does_not_outvote_the_keeper_that_remembers`, `one_small_keeper_that_knows_an_earlier_file_is_believed_beside_a_large_leader`, and `just bugs -k 3742`.
