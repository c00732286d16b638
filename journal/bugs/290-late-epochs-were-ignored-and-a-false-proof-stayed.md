# 290. Over 64 late epochs were ignored, and a false proof stayed

## How it showed

It was at first fixed only in part.

An independent tester of the core found it on real processes, at `591456a`, 3 times of 3. A client named roots but gave no epochs for 25 s, and a former leader signed a skipped slot twice. The client then gave 101 epochs, newest first. Every call succeeded, but the proof was never voided, and said that its signer had led the slot (P5, P89). With 51 epochs it was voided.

## Cause

Once 65 epochs before the root had come, the node forgot the one that had let the proof in. The older ones then changed nothing (D9).

## Fix

If an epoch comes out of order, and cuts short one without `last_slot` in which the node holds a proof, that one is not forgotten for 60 s. At first none was, which caused [bug 305](305-proofs-made-epochs-pile-up.md).

On real processes the proof was now voided. Peers that had taken it meanwhile kept it, marked `leader_unknown`, and so gave it back with that mark. That is bug 85.

## What is left

The proof stays if the client pauses for over a minute, or the node restarts, after 65 of those epochs and before the one that rules it out. The node cannot tell that from a ledger with one long epoch.
Marking all such proofs `leader_unknown` when their epoch is forgotten was considered, and not built: true proofs of skipped slots would lose their meaning in every ledger that gives no `last_slot`.

## Tests

`more_late_epochs_than_are_kept_still_void_a_proof_that_the_oldest_rules_out` fails without the fix. `late_epochs_void_a_proof_although_their_client_pauses_for_over_a_minute` is expected to fail, and shows what is left.

## Cost

Such a node holds all the epochs that it is given until a minute after the last.

## Failed tries

None.

## Outcome

Closed by [confirming leaders apart from proofs](../confirmed-leaders.md) (`8af410bb`). The marked test was replaced by `no_former_leader_is_confirmed_however_long_the_client_pauses_between_late_epochs`, which passes.
