# Bug 1432: a term that was only heard of is granted

- **Found by** the author of the fix of bug 1520, from an independent tester's reading of that fix.
- **Seen:** A handover is interrupted, the old host's signer connects again, and a host with another copy of the key is forced. Repeating the first command then succeeds without `--force`.
  By the code, a successor that has missed earlier terms too becomes the validator unasked.
- **Cause:** A record takes a later term from any node's status, and cannot tell that from one which it has granted.
- **Fix:** The record marks a term as `hearsay` until it has granted that, or met its holder as the validator. Such a term bars every other host, but is granted only with a fresh handover or `--force`.
  A host that stands by never enters a term that names it on a mere report, however many terms it has missed. It bids for that very term, so `--force` still works once the old host is gone.
  A flag in the report was rejected, since `Signer::report_terms` cannot carry one, and a term that was granted to a host which then died is as doubtful.
- **Test:** `a_record_that_has_only_heard_of_a_handover_does_not_finish_it_beside_a_forced_host` and `a_spare_that_has_missed_terms_finishes_an_interrupted_handover_only_by_force`, both seen to fail without the fix.
  `a_validator_that_has_lost_its_folder_and_its_record_takes_over_again_in_the_same_term` looks for the opposite fault.
- **Cost:** A validator whose folder and record have both lost its term needs a plain `take-over`, as it did in term 1 already. Its status says so.
  A signer of `7af1a356` takes a record with the mark for garbled, and a term that it has heard of counts as granted until the next takeover.
