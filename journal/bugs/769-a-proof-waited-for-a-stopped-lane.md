# 769. A proof waited for ever for its slot to be opened

## How it showed

Slots followed consensus. A node was away while a lane's leader signed twice, and the lane was never finalized again. The node was sent the proof sixty times, and listed none. An independent test of the wire found it, on real processes.

## Cause

Evidence waited with the other packets until its slot was opened, or was below its lane's root.

## Fix

Evidence is handled when it arrives, whatever its slot is doing. That lets a key have proofs kept in any slot, so it comes with [a bound](733-a-key-could-fill-disks-with-proofs.md). [The design](../evidence-by-signer.md) has the options.

## Tests

`a_node_that_was_away_takes_the_proof_of_a_stopped_lane`. The case that showed the bug passes on real processes.

## Cost

If leaders are not listed, a proof that outruns its slot's opening is told twice: as unconfirmed, and then as an equivocation.
