# 880. A version that comes before its epoch leaves no witness

Found while fixing bug 771, of which it is the remainder. It is open.

A node keeps no witness of a slot that no known epoch governs. On the clock it drops the shreds, so a version that only such nodes were sent is never compared.

Keeping them for any signer with stake was built, and undone. A node whose epoch was late then kept unconfirmed proofs against a former leader. That failed
`a_node_whose_epoch_is_late_is_never_deceived_by_a_former_leader`, and the fuzzer's rule that a node stores and sends only its leaders' headers (I2).
Left to try: let such shreds wait in memory for their epoch, as they do if slots follow consensus.

`a_version_that_comes_before_its_epoch_is_compared_with_a_later_one` is expected to fail.
