# 1051. With 2,000 members and an epoch in every slot, a follower was never ready

## How it showed

An independent tester of the fix of bug 810 found it, on real processes. A follower of a trusted upstream was current in 0 of 200 samples.

## Cause

Such epochs are 625 parts a second. The follower made one request for 32 parts in each turn of 100 ms. The upstream charged parts to the budget of probes, which allowed at most 640 a second beside the other requests.

## Fix

A turn asks for 160 parts, in up to 16 requests, and goes on to the next epoch. A part is asked for again only once a later `AskDecided` has been answered, so none is asked for while it is on its way.
The upstream has a budget of its own for parts: 1,600 a second for a follower that is listed or fed, and 800 for any other.

## Tests

`a_follower_keeps_up_with_an_epoch_of_two_thousand_members_in_every_slot`, with and without 15% loss, failed before the fix. The script is `clients/follower_behind_large_epochs.py`.

## Cost

A listed or fed follower can draw twice as many parts as before: about 8 Mbit/s with IPv4 addresses. A follower still begins only one large epoch in a round trip.
An upstream of `f09f8360` keeps its old budget, and may drop a `Follow` while a long fetch has used that up.
