# 30. New transport keys emptied a survey

## How it showed

A node that was catching up said `Ready` for 4.7 s when an epoch replaced its peers' transport keys.

## Cause

Each such peer was taken out of the running survey, and a survey with nobody in it counted as complete.

## Fix

The peer stays in the sample, and only its answer is forgotten. Its claim stands too.

## Tests

`a_node_on_an_empty_disk_does_not_become_ready_because_its_peers_replace_their_transport_keys`.

## Cost

None.

## Failed tries

None.

## Review

An independent review read the fix, and found no way round it.
