# 201. A signer that had never reached its node threw out its replacement

## How it showed

An independent tester of the clients found it on real processes, at `d1fd3b9`.
A signer was restarted while it was cut off, and a second one took over. When the link returned, the second exited.

## Cause

The fix of bug 81 counted a signer as new until it had connected once.

## Fix

It counts as new only for its first 200 ms. In the tester's trial the first signer now exits.

## Tests

`a_signer_that_has_never_reached_its_node_does_not_throw_out_its_replacement` fails without the fix. It shares its second half with the test of bug 81, which is otherwise unchanged.

## Cost

A replacement that is slow to connect is refused if its clock is behind by more than the first signer's age.

## Failed tries

None.

## Review

An independent tester attacked the fix on real processes at `49b922f`, and found bug 205. The changed test is as strict.
