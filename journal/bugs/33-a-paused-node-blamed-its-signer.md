# 33. A paused node blamed its signer, and the capacity ignored loss

## How it showed

A node that woke just before a block's deadline, or asked just before it, reported a signer that was too slow. At 15% loss, clients were
told the same capacity as without loss.

## Cause

The signer was excused only if the very tick of the deadline followed a pause of 2 s. The capacity took a fixed 1.4 bytes on the link for
each byte of block.

## Fix

The signer is blamed only if the node has listened for its answer for 1.25 s without a pause. The capacity allows for the measured loss on
each of three hops.

## Tests

`a_signer_that_has_had_no_time_to_answer_is_not_blamed`, and `the_capacity_leaves_room_for_the_shreds_that_make_up_for_loss`.

## Cost

At 15% loss, clients are advised two thirds of the earlier rate. A silent signer is not blamed for a block whose first request came in its
last 1.25 s.

## Failed tries

None.

## Review

An independent review read the fix and its two tests, and found nothing. No existing test was changed.

## The promise that it narrowed

P101 has `Publish` fail as `UNAVAILABLE` if the signer is silent, and a node may blame its signer only for the signer's faults. A node that asked a moment
ago, or was paused, has seen the same of a silent signer as of a sound one. So it cannot name the cause rightly for both. Either way the call ends on time.

An independent review checked that argument. It shows that P101 conflicts with blaming the signer only for its faults, and not that P101 alone cannot hold: a node
that always said `UNAVAILABLE` would keep it, and have this bug. The 1.25 s is a choice.
