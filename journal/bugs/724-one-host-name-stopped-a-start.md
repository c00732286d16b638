# 724. One host name stopped a start

## How it showed

The audit of the documents found it among the limits: another operator's expired name stopped every start and reload.

## Cause

Reading the validator file failed at the first failed lookup. A name with two addresses, or with another entry's, failed it too.

## Fix

Such an entry gets a placeholder address, to which nothing is sent. The running node looks the name up every 3 s, and lists the answer. Without those lookups, a node that started while DNS was down would have stayed alone.

## Tests

`a_node_starts_although_a_peers_name_does_not_resolve`, `names_that_did_not_resolve_at_the_start_are_used_once_they_do` and `a_name_without_an_address_of_its_own_harms_only_its_entry` fail or hang without the fix.

## Cost

A mistyped name draws a warning and fails `kestrel doctor`, but no longer stops the start.
