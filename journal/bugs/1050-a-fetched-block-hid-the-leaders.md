# 1050. A transport that had fetched another key's block did not recover the leader's

## How it showed

An independent tester found it, on real processes. A client fetched a block before it opened the slot under another leader. After 0.2 s of lost packets, none of that leader's ten blocks was delivered.

## Cause

A full node forgets the sets that an opening or an epoch rules out, and a transport did not. Its statuses and its repair then took the slot for complete.
It also gave that block to a peer that asked for the slot's tail.

## Fix

Both kinds of node forget the slots that `Ingest::usurped_slots` names. The fetched block stays in a transport's memory, but is served only by its id.

## Tests

`nodes_that_have_fetched_another_keys_block_recover_the_leaders_after_an_outage` failed before the fix. The script is `clients/fetched_usurper_hides_the_leaders_block.py`.

## Cost

Whatever the transport had fetched of the leader's unfinished block of that slot is fetched again.
