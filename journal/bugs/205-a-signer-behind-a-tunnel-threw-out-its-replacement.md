# 205. A signer behind a stalled tunnel threw out its replacement

## How it showed

An independent tester of the fix of bug 201 found it on real processes, at `49b922f`.
A signer was started while its tunnel to the node was stalled. When that resumed, the signer that had taken over exited.

## Cause

The tunnel took the connection at once, so the signer called itself new, and that message waited.

## Fix

It asks for the node's status first. In the tester's trial the first signer now exits.

## Tests

`a_signer_that_was_started_behind_a_stalled_tunnel_does_not_throw_out_its_replacement` fails without the fix.

## Cost

One more round trip to connect.

## Failed tries

None.

## Review

An independent tester ran the first case again at `6250f91`, and it passed.
