# 145. One start with a mistyped validator file deleted true proofs

## How it showed

Four real nodes held four proofs for skipped slots of the first epoch. All were restarted for 3 s with a validator file in which one stake differed, and each deleted its proofs.
With the right file again, one or two were gone from every node for good. Found by an independent tester of the operator's tools, on real processes.

## Cause

A start took a changed file for a corrected one, and voided what it ruled out. A voided block was only set aside, but a voided proof was deleted. The fix of
[bug 112](112-a-torn-backup-voids-final-blocks.md) had left that as it was.

## Fix

Such a proof is set aside too. `dropped` gets a mark, the client is told `proof_voided` as before, and the file stays. Every start hides a marked proof like one that is in doubt, so it is
adopted and told again as soon as the validator file allows it, with no help from a peer. Writing it again erases the mark. A start now deletes a proof only if its slot's rooted block refutes it.

A hidden proof had been compared only as one of the latest 1,024 witnessed slots, which later ones push out. It now has its turn however many there are.

## Tests

`a_true_proof_outlives_a_mistyped_validator_file_and_is_told_again` in `missing_epochs.rs`, which fails without the fix, and
`a_proof_that_is_set_aside_is_kept_and_is_marked_until_it_is_written_again` in the store's contract. In the case above, every node now has its four proofs again.

## Cost

`dropped` has a new kind of entry, as part of disk format 5. A false proof of a skipped slot keeps its 8 kB for ever, and only `kestrel inspect` lists it.

If the node forgets the first epoch before the file is put right, it can no longer tell who led those slots. The proof then stays hidden until a note of its leader or the peers back it, as in bug 80.

## Failed tries

None was built. Hiding the proof without a word needs no mark, but after a true correction the client would never hear that a proof which it was given is false.

## Review

An independent tester reran the case on real processes at `479d88d`, attacked the fix, and found no new fault.
