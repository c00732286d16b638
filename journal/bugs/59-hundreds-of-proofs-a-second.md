# 59. A listed leader had hundreds of proofs a second synced

## How it showed

With gaps in the numbering, a leader whose turn never came had every node write 792 proofs in 2 s.

## Cause

The 32 slots around each opened one are live, and proofs were rationed by their age alone.

## Fix

The proof of a slot that has been neither opened nor rooted is rationed like an old one.

## Tests

`a_listed_leader_whose_turn_never_comes_cannot_have_hundreds_of_proofs_synced_a_second`, in `costly_datagrams.rs`.

## Cost

During such a flood, the proof of a slot that a node has yet to open may wait for the opening and a poll. The leader can still have ten proofs a second kept.

## Failed tries

None.

## Review

An independent review read the fix and found nothing. Proofs that peers vouch for are rationed by the same rule.
