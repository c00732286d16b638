# 170. The guide's move to a new wire format left the new cluster unready

## How it showed

Found by an independent tester of the fix of [bug 130](130-founders-were-ready-without-the-chain.md), on real processes. The guide has the new cluster keep its genesis, and asked for `set-root --none` only while an operator is absent.
Four new nodes, all present, an hour after genesis, stayed `Unconfirmed`.

The guide to upgrades likewise promised that a restarted node comes back by itself, which a sole validator does not. And the operations guide said to tell two thirds of the validators,
which leaves the rest unready if those told hold at most a third of the stake.

## Cause

Since that fix, every cluster that starts after the launch needs a call. The guide's test missed it, because its genesis was seconds old.

## Fix

The move always makes the call, and its commands show it. An upgrade names the root if too little stake stays up. The remedy, in the guide and in the node's own message, is to tell every node.
The operations guide's first start makes the call too, since a reader takes more than two minutes to get there from `kestrel init`.

## Tests

`the_guide_to_changing_the_wire_format_works` now sets the new cluster's genesis an hour back. It fails with the old commands.

## Cost

None.

## Failed tries

None.

## Review

An independent tester reran the case on real processes at `dc5bd0c`, attacked the fix, and found no new fault in it.
