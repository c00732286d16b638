# 773. A transport that missed the pushes never got the proof

## How it showed

A transport was cut off for 250 ms. Its three peers had proved the running slot, and it reported nothing. An independent test of the clients' interfaces found it, on real processes.

## Cause

A proof was pushed once. A transport kept none, and neither polled for proofs nor offered them.

## Fix

A transport keeps its recent proofs, polls with `AskStatus`, and answers polls with what the peer lacks. It also shows each recent slot again every 3 s. The wire format is unchanged. [The design](../evidence-by-signer.md) has the options.

## Tests

`a_node_that_was_cut_off_or_down_gets_the_proof_of_that_moment`. The case that showed the bug passes on real processes.

## Cost

Two polls a second, and about six more headers sent for each block. While it has a recent proof, a transport also sends two a second unasked.
