# Bug 894: a copy that was left behind still fenced

- **Found by** an independent test of the first fix.
- **Seen:** After the key had moved, a spare's signer on the old copy granted a takeover, and both hosts signed.
- **Cause:** A record that had once served the validator counted as its record for ever.
- **Fix:** A key moves while its signers are stopped. So the first signer to start on a record clears its `served`, and the validator's next connection sets that again.
  An earlier fix only refused once the spare had seen a block that the record lacked. That check stays, for a signer that was left running during a move.
- **Test:** `a_record_whose_signers_have_all_stopped_fences_only_once_the_validator_is_back_on_it`, seen to fail without the fix.
- **Cost:** If all signers of a key restart while the validator is dead, the takeover needs `--force`.
