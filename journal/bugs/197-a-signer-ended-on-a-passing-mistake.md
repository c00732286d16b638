# 197. A signer ended for good on a passing mistake in its node's files

## How it showed

An independent tester of the operator's tools found it on real processes, at `d1fd3b9`.
While the node was stopped, its config had a typo for a second, or its token was being replaced. `kestrel sign` exited, and the validator published nothing.

## Cause

The signer reads those files for every try to connect, and took any error in them as final.

## Fix

Once it has connected, it says such an error and tries again. The tester's two trials now pass.

## Tests

`a_signer_outlasts_a_mistake_in_the_config_of_its_stopped_node` fails without the fix.

## Cost

None.

## Failed tries

None.

## Review

An independent tester attacked the fix on real processes at `49b922f`, and found no fault in it.
