# 733. Any key with stake could fill disks with proofs against itself

## How it showed

The threat model gave 2.6 GB a day as a cost. An independent review of the promises listed it as a breach of the one that no peer can use up a disk.

## Cause

Only a rate bounded the proofs of slots whose leader a node cannot tell, or that are gaps in the numbering. A key can sign any number of those.

## Fix

Once a node has 1,024 proofs against a key, it adopts more only in slots that the key is known to have led: on the clock, opened, noted or rooted. The count comes from the disk, so a restart does not renew it.
Nodes may then hold different proofs against that key, and offer them to each other in vain. So one of the four proofs in an answer is the latest against a random key, and a flood hides nobody else. [The design](../evidence-by-signer.md) has the options.

## Tests

`a_key_cannot_have_endless_proofs_kept_or_hide_another_proof_behind_them`. It failed at first because that draw was made only if the peer lacked over 130 proofs.

## Cost

About 3 MB of proofs for each hostile key. A node that did not open a skipped slot misses its proof if it has already reported that key 1,024 times. No bound can avoid that, since such a slot looks like a gap.
