# 210. A false proof counted if the list of epochs was as old as its copy, or lost

## How it showed

A late epoch voided a false proof. A live copy had `proofs` and `epoch-list` from before that, and the rest from after 64 more epochs. A start on it listed and replayed the proof with `leader_unknown` false,
and a peer adopted it. Giving every epoch again changed nothing. Found by an independent tester of the fix of [bug 153](153-a-proof-in-doubt-counted-once-its-epoch-was-forgotten.md), on real processes.

## Cause

`dropped` still had the voiding. But its entry stayed when a proof was written again, so a start took any proof that it found for one that had been adopted since.

## Fix

Writing a proof erases the entry. A start passes over the file of a proof that still has one, replays the voiding, and bars the proof in `epoch-list`, which outlasts the entry. The file is not deleted, since
`dropped` may be the older part. The entries are of a new kind, because an earlier build's may be stale, and would hide a true proof at an upgrade.

## What is left

`dropped` keeps 4,096 entries, and has none for a proof that was only in doubt. Without a sure entry no part of such a copy speaks against the proof, and a true proof in its place would look the same.
A further record would help only if it were not among the old parts too.

## Tests

In `torn_copies.rs`, `a_voided_proof_does_not_count_although_the_list_of_epochs_is_as_old_as_its_copy_or_lost` fails without the fix, and
`a_proof_that_an_earlier_build_has_voided_and_written_again_still_counts` guards the upgrade. `a_voided_proof_does_not_count_although_the_log_has_forgotten_it_too` is expected to fail.
In the case above, with an old list and with none, neither the node nor its peer has a proof now.

## Cost

Part of disk format 6. A proof that is adopted again after a voiding takes one more sync. If a copy's `dropped` is from between those two, the node says `proof_voided` and must adopt the proof once more, like one on a whole backup
of that time. A crash in the middle of a voiding may leave the proof's file, which never counts.

## Failed tries

The first version held such a proof in doubt, and also replayed its voiding. The store's trials of power cuts refused that, since nothing that is held may be listed as dropped.
Not built: hiding every proof whose epoch is forgotten whenever `epoch-list` looks old, which would lose the true proofs of skipped slots.

## Review

An independent tester attacked the fix on real processes at `f97f98a`, found no new fault in it, and found the changed tests as strict.
