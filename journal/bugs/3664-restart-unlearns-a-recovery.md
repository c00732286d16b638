# Bug 3664: a restart made keepers forget that they had recovered

- **Found by** an independent test of the keepers' recovery, on real processes.
- **Seen:** A coming epoch listed validators that were not up. Two keepers were moved in turn and later restarted, and nobody signed again.
- **Cause:** Doubt ends only when every epoch is learnt, and what had been learnt was only in memory.
- **Fix:** The file has a `learnt` line for each leader and epoch.
- **Cost:** The file is rewritten after each lesson. The status still warns until the coming epoch is learnt.
- **Tests:** `what_a_keeper_has_learnt_outlasts_a_restart_although_a_coming_epoch_keeps_it_in_doubt`, and `just bugs -k 3664`.
