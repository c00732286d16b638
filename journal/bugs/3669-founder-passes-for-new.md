# Bug 3669: a keeper that had most of the stake in the first epoch passed for new

- **Found by** an independent test of the keepers' recovery, on real processes.
- **Seen:** It came back with an empty disk, got the present epoch a second later, and a slot was signed twice.
- **Cause:** As in bug 3660, by the only epoch that it held.
- **Fix:** That of bug 3660.
- **Tests:** `a_keeper_with_most_of_the_stake_does_not_pass_for_new_on_its_own_word`, and `just bugs -k 3669`.
