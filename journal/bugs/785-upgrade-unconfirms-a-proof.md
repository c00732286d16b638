# Bug 785: an upgrade unconfirmed a proof

- **Found by:** an independent test of upgrades.
- **How it showed:** A proof of a past epoch became `leader_unknown`.
- **Cause:** Only its epoch confirmed it, and one without an end is cut to its first slot.
- **Fix:** The leader of each proof that the old release counted is noted. On the clock the latest epoch is excepted, since it may have run on too far; giving it again confirms its proofs.
- **Test:** `the_leader_of_a_confirmed_proof_is_noted_and_that_of_a_doubted_one_is_not`
- **Cost:** None. `GetLeaders` still needs a past epoch to be given again.
