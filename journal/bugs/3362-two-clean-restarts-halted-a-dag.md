# Bug 3362: two clean restarts halted a DAG whose validators book

- **Found by** an independent test of keys and epochs, on real processes.
- **Seen:** Two of four validators were restarted between rounds. Each was refused its next rounds for good, so no round had three blocks again.
- **Cause:** A process books four turns ahead, and its references ended with it.
- **Fix:** After its last turn, a process notes each slot and reference under which it has asked for no signature. Its next process has each keeper free those, before it asks again (B12).
- **Not chosen:** A release that is sent at the stop reaches no keeper that has stopped first, so a restart of the whole cluster would still halt it.
- **The model** has releases come late and again. It signs twice if a release names only the slot or only the reference, covers a signed slot, or leaves the process able to sign.
- **Cost:** A stop writes one small file. The first booking after it takes one more round.
- **Left:** A crash or a takeover still costs the booked slots, since nothing shows that they were not signed. So does a stop of 0.3.0, or one while over a third of the keepers run that. The guide says what that means for a DAG.
- **Tests:** `the_next_process_signs_what_a_clean_stop_has_left_unused_and_nothing_that_was_signed`, `a_release_that_comes_again_frees_no_slot_that_has_been_booked_since`,
  `a_slot_that_was_booked_and_not_signed_outlasts_a_clean_stop_of_every_node`, and `just bugs -k 3362`.
