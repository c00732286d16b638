# 882. A restart forgets a version that came before its epoch

## How it showed

It is the remainder of bug 880, and is open.

## Cause

Nothing says whose signature counts in such a slot, so its shreds wait in memory only.

## Fix

None. Writing them for any signer with stake was built, and undone. A node whose epoch was late then kept unconfirmed proofs against a former leader. That failed
`a_node_whose_epoch_is_late_is_never_deceived_by_a_former_leader`, and the fuzzer's rule that a node stores and sends only its leaders' headers (I2). Nor would it cover a leader that the epoch adds.

## Tests

`a_version_that_comes_before_its_epoch_survives_a_restart` is expected to fail.
