# 215. A replay left out a refusal of an earlier root

## How it showed

An independent tester suspected it from reading, and a test showed it.
A wrong root is refused just after a later one is rooted. A subscriber that was cut off between the two events resumed from that root, and never heard an outcome (P44).

## Cause

The replay chose the remembered refusals by their slots alone.

## Fix

It also gives those that came after the subscriber's root, as it does for `missing`.

## Tests

`a_refusal_that_follows_the_subscribers_root_is_replayed_although_its_slot_is_earlier` fails without the fix.

## Cost

None. As before, a refusal is replayed only while it is among the latest 2,048 events. Naming the root again gives its outcome at any time.

## Failed tries

None.

## Review

An independent tester read the fix and its tests, and found no fault, but did not run it.
