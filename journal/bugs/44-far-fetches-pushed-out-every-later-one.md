# 44. Fetches of far ids pushed out every later one

## How it showed

After 1,024 `Fetch` calls for ids in far slots, a `Fetch` of a real block succeeded and fetched nothing, until a restart.

## Cause

A node keeps 1,024 such requests, and dropped the one with the lowest slot. Those of far slots never expire.

## Fix

A new request is always kept. It replaces the oldest whose slot the node has not reached, or else the oldest.

## Tests

In `stalled_repair.rs`: `fetches_of_ids_in_far_slots_do_not_push_out_every_later_fetch` and
`a_fetch_outlasts_later_ones_of_far_slots_and_pushes_out_older_ones_of_reached_slots`.

## Cost

One time is kept for each request.

## Failed tries

None.

## Review

An independent review read the order in which wants are dropped, for far, live and reached slots and for wants that pass on to a parent. It found nothing.
