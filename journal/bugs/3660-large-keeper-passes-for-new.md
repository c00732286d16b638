# Bug 3660: a keeper with most of the stake passed for new after it had lost its file

- **Found by** an independent test of the keepers' recovery, on real processes.
- **Seen:** With 85% of the stake, or 70% while its peer was down, it booked a slot again, and that was signed twice.
- **Cause:** It counted its own stake as a witness for itself, and in the total against which the others were weighed. Word that came later was ignored.
- **Fix:** Witnesses are weighed against the others' stake alone, and most of the others that answer must agree that it is new. The file notes that it is the first, so witnesses of an earlier one are heeded at any time.
- **Cost:** A liar needs a fifth of the others' stake, and no longer of all, to put a keeper in doubt once in each process.
- **Tests:** `a_keeper_with_most_of_the_stake_does_not_pass_for_new_on_its_own_word`, and `just bugs -k 3660`.
