# 110: Hostile neighbours starve an honest slot's later waves

## How it showed

Among 30 nodes that were 100 ms apart, at 15% loss and without repair, one missed the first wave of slot 7. Hostile leaders had every head send it later waves of their own slots.
With slot 8 hostile it had the block after about 810 ms. With 8 and 9 it was late, or never had it, on four random streams of four, and so it was with 6, 8 and 9.

Those three did not need the node to miss the first wave by chance, since they could flood it out ([bug 111](111-first-waves-flood-for-a-round-trip.md)).

## Cause

This is what is left of [bug 71](71-relays-filled-a-link.md). The leaders whose slots are current divide a recipient's budget equally, and a head cannot tell which is honest.
The honest leader still sends at the whole spare rate, and counts what the heads leave out as sent. So it reaches its limit for that member while the member lacks shreds.

## Fix

Open. Left to try: have the leader send again, until its waves end, to a member whose acknowledgements show that little arrives. Hostile members must not gain by that.

## Tests

`hostile_budgets::the_later_waves_of_hostile_neighbours_leave_enough_for_those_of_an_honest_slot` is expected to fail.

## Cost

None.

## Failed tries

A slot counted as current only from its start to 850 ms after its end, so that fewer compete. The node that missed the first wave was still late on all four streams.

## Review

It was found by an independent review of the fixes of bugs 70 to 72, in virtual time.
