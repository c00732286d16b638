# 125. Two wire formats had one number

## How it showed

An independent tester of the operator's tools found it on real processes, at `b8901cb`.
A cluster of `cfd07c8` was upgraded one node at a time, as the guide allows for one wire format. The nodes that had yet to be upgraded were cut off, and counted `malformed` packets where the guide names `unknown_version`.

## Cause

Several fixes changed the messages, the greeting and the trees, and none raised the version.

## Fix

The wire format is 5, so each build drops the other's datagrams, and says why. The changelog says how to upgrade. No release has spoken format 4.

## Tests

`a_datagram_of_wire_format_4_is_refused_for_its_version`. The vectors, the fuzzer's datagrams and the audit's second implementation follow the number.

## Cost

A cluster of `cfd07c8` cannot be upgraded one node at a time. To let it, the new build would have to take the nonces and greetings whose replay and forgery were the bugs.

## Failed tries

None.

## Review

An independent tester attacked the fix on real processes at `c98a642`, and found no fault.
