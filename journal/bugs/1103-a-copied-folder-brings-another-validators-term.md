# Bug 1103: a copied folder brings another validator's term (partly open)

- **Found by** an independent test of the operator's tools, with bug 1073.
- **Seen:** A validator that started on a copy of the folder of another, which had failed over, stood by.
- **Cause:** The log's term named no validator. So the node could not tell this from its own handover, with a lost record of terms.
- **Fix:** The log names the validator, in the key `term_of`, which older builds ignore. Another validator leaves that term in the log and does not go by it, so a start with the wrong key erases nothing.
- **Test:** `a_validator_does_not_go_by_the_term_in_a_folder_that_was_another_validators`, seen to fail without the fix, and `just bugs -k 1103`.
- **Cost:** None.
- **What is left:** A term that `f09f8360` stored names nobody, and to guess could undo a true handover. A `spare_key_file` and `take-over --force` end it.
  `a_validator_does_not_go_by_another_validators_term_that_an_earlier_release_has_stored` is expected to fail.
