# 298. Ports at different addresses were not exchanged, and an empty node cannot start

## How it showed

An independent tester of the fix of [bug 286](286-two-nodes-never-exchanged-their-ports.md) found it on real processes. Nodes of one machine that were listed at different IP addresses still never exchanged their ports. And after any exchange, a node with an empty disk exited with "Address already in use". Each was seen 2 times of 2 (P50).

## Cause

A node gave up its old port only if another member was listed at its whole old address, but it holds that port on every address. An empty node knows only the port of the validator file.

## Fix

A node that cannot open its new port always gives up the old one. That removes the condition.

A node that lacks the running epoch starts on any port if its listed one is taken, and moves when it has that epoch. Its listed port is then known to be out of date.

If slots follow consensus, a node cannot tell whether it lacks an epoch, so it does the same unless the validator set is fixed. A mistaken port is then no refusal to start. But the node logs it, shows it in its status, and [signs nothing](1101-a-second-copy-signed-from-another-port.md).

## Tests

`a_validator_that_waits_for_its_new_port_lets_go_of_its_old_one` fails without the fix. `a_validator_starts_on_an_empty_disk_although_another_now_has_its_first_port` fails without it too. `under_consensus_a_validator_starts_although_another_may_have_its_first_port` was seen to fail without the last part.

## Cost

While its new port is taken, a node is no longer reached at the old one by peers that lack the epoch. A second copy of a running validator that lacks the running epoch is no longer stopped by its port.

## Failed tries

None.

## Review

An independent tester reran the finder's script at `1ef9e49`, and attacked the fix. The ports were exchanged, and 75 random exchanges held.
