# 286. Two nodes of one machine never exchanged their ports

## How it showed

An independent tester of the operator's tools found it on real processes, at `591456a`, 2 times of 2. An epoch exchanged the ports of two validators. Both stayed on their old ones, and no node of three was ready a minute later.

## Cause

A node kept its old socket until it had the new one, so each waited for the other.

## Fix

A node that cannot open its new port, and whose old address the epoch gives to another member, moves to any port meanwhile. The old one closes after the usual 4 s.

## Tests

`two_validators_of_one_machine_exchange_their_ports` fails without the fix.

## Cost

Such nodes miss what is sent to them in about the first 2.5 s of the epoch, and repair it.

## Failed tries

None.

## Review

An independent tester reran the finder's script on real processes at `cccee4d`, and attacked the fix. All nodes were ready, 2 times of 2. It found [bug 298](298-ports-at-different-addresses-were-not-exchanged.md), whose fix dropped the condition on the old address.
