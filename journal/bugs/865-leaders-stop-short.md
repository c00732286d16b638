# Bug 865: leaders stop short

**Found** on real processes by an independent test of the clients. `GetLeaders` stopped at an empty lane, as if no epoch were known.

**Cause.** It ended at the first place without a signer. A slot that consensus had not opened ended it too.

**Fix.** It ends with the known epochs, and such a slot has a key of zeros. An empty entry would make older clients fail.

**Test.** `the_leaders_of_an_empty_lane_are_listed_up_to_the_last_epochs_end`.
