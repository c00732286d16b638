# 107. A proof waited at a node without stake

## How it showed

In one of 1,500 runs of the explorer, a member without stake proved an equivocation while the only other running node was down. That node had the
slot's rooted block, and had not reported the proof 48 s after it came back.

## Cause

Nobody polls a node without stake, so it sends its proofs in turn, two a second, each to one random peer. It cannot tell which of them the peer
lacks. Proofs are kept for ever, so a round takes ever longer, and a turn is lost if the peer is down or cannot take the proof.

## Fix

The node's own `AskStatus` lists the slots of its proofs. A peer that lacks one of them now asks back, with an `AskStatus` of its own, and so gets up to four
with each poll. It never asks back a node that it polls itself, and no node more than once in 400 ms, so two nodes cannot keep each other asking. The turns remain, for a
proof against another key in a slot that both list.

## Tests

`a_proof_that_only_a_member_without_stake_has_does_not_wait_for_all_its_other_proofs` and `a_proof_that_only_a_follower_has_does_not_wait_for_all_its_other_proofs`.

## Cost

A follower answers one kind of request from its upstream. A node that lacks a listed proof sends one more request for each poll, and counts the `Tip` that comes back as a dropped packet.
A node with more proofs than one request lists still goes through them a page at a time, as validators do.

## Failed tries

At first it worked only for members, since a follower took no request from its upstream. Then it did nothing for most followers: see [bug 121](121-a-follower-was-never-asked-back.md).
