# A folder without its root passed the check

## How it showed

`kestrel inspect --verify` printed `flaws: 0` for a folder that had lost one state file or both, and for a copy of the archive without `identity`, which the node then refused.

## Cause

Loading the state fell back in silence, and the check looked at neither the state files nor the archive's identity.

## Fix

A state file with no sound state, or no sound signing record, is a flaw, and a node that has blocks logs it at its start. A given archive must pass the node's own check.

## Tests

`verifying_a_folder_that_has_lost_its_root_and_its_signing_record_finds_a_flaw` and `verifying_with_a_copy_of_the_archive_that_lacks_its_identity_finds_a_flaw`.

## Cost

A save of which a power cut tore both copies cannot be told from damage, so it is a flaw until the node has saved again.

## Failed tries

None.

## Review

An independent review found that the check still passed a folder whose latest state had lost both copies, if the file had once held a longer state, as it does on a node
that has filled in. The old record counted as a sound one. A save now writes zeros to the end of its file
(`the_rest_of_a_longer_state_does_not_hide_that_both_copies_of_the_latest_are_damaged`), which is two more pages on such a node.
It left the torn save as a flaw: the file has no sound state, and nothing in it shows that the save was never confirmed.

A second review read the zeros against a torn save, and found nothing.
