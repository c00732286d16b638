# 214. A list of proofs left a damaged one out in silence

## How it showed

An independent tester suspected it from reading, and a test showed it.
`ListProofs` ended with OK and without a proof whose file was damaged, although proofs are "kept for ever" (P34).

## Cause

The read gave nothing for such a file, and the list went on.

## Fix

`ListProofs` gives every sound proof and then ends with `DATA_LOSS`, which names the first damaged slot. `kestrel proofs` prints and saves the sound ones, and exits with 1.
`Node::proofs` and `Client::proofs` fail; `Node::sound_proofs` and `Client::read_proofs` give the rest. The explorer checks the sound ones, as before.

## Tests

`a_list_of_proofs_does_not_leave_a_damaged_one_out_in_silence` fails without the fix. It uses the library, and no test covers the end of the gRPC stream.

## Cost

If no peer has the proof, the error lasts until its file is removed and the node restarted.

## Failed tries

None.

## Review

An independent tester attacked the fix on real processes at `f97f98a`, found no new fault in it, and found the changed tests as strict.
