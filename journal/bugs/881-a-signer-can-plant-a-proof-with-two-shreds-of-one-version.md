# 881. A signer can plant a proof whose two shreds are of one version

## How it showed

Found by reading, after the fix of bug 768. It is open. The proof is true, since its headers conflict, and every node reports it.

## Cause

A half is a header and any shred that does not conflict with it. A node keeps the first proof that it gets.

## Fix

None. A receiver cannot tell such a proof from a good one: set 0 is of both versions if they share it, and only the headers between would show that.
Refusing every proof whose shreds are not of the sets that conflict would refuse honest nodes' proofs too, and let the signer go unreported.
Left to try: replace a proof by one whose shreds conflict themselves. Peers would have to list which kind they hold, which changes the wire format.

## Tests

`a_proof_that_its_signer_has_given_two_shreds_of_one_version_is_replaced_by_a_better_one` is expected to fail.
