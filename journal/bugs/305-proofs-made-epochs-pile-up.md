# 305. A leader could make epochs pile up

## How it showed

An independent tester of the fix of [bug 290](290-late-epochs-were-ignored-and-a-false-proof-stayed.md) found it on real processes. A client gave its epochs in batches, newest first, and a leader signed twice every 45 s. The node kept 1,901 epochs after 190 s, against 77 before that fix, 2 times of 2 (P92).

## Cause

Each proof renewed a wait that stopped all forgetting.

## Fix

The wait keeps only the epoch that has the proof, and the later ones.

## Tests

`proofs_do_not_make_epochs_pile_up_that_come_in_batches_and_newest_first` fails without the fix.

## Cost

None.

## Failed tries

None.

## Review

An independent tester reran the finder's script at `1ef9e49`, and attacked the fix. At most 376 epochs were kept. It found [bug 312](312-a-second-proof-ended-the-wait-for-late-epochs.md).
