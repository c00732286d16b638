# 2401. The explorer wanted an outcome that a root before the start cannot have

## How it showed

Seed 8659936250 failed at `9739ceb6` with "gives up a finalized root". A late joiner was given a cut as a start, which was behind in one lane and so only a root.
One of its tips was final, and waited. The client then gave a later start in that lane. Once that was rooted, the waiting tip got `RootRefused`.

## Cause

The model was wrong. Every waiting root is owed `Rooted` or `RootRefused`. The chain begins after this one at the client's own wish, so `Rooted` would be false, and silence would hang whoever waits.
The same root is an error if it is named after the start, which the model accepts. For the other order it knew only of a start that replaces a start.

The documents did not name this case, so a client could have taken the event to mean that the block is not final. D7 and the event's text now do.

## Fix

The model lets a final root be refused if it is before the chain's first block, and before a start that the client gave and that the root has reached.
A root that is refused before that start is rooted, or that is on the chain, still fails.

## Tests

At `9739ceb6` the seed passes with only this change and that of 2402 to the model, and every other line of its story is the same. Its story differs on later commits.
`a_waiting_root_is_refused_only_once_the_chain_has_begun_after_it` fixes what the node does.

## Second reading

A model that wrote none of this accepted it. The event's earlier text already covered the case, since the refused block does not descend from the node's root, and the client had replaced it.
The excuse needs all three of the client's later start, a root that has reached that start, and a first block after the refused one.
