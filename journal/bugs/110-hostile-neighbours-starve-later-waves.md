# 110: Hostile neighbours starve an honest slot's later waves

## How it showed

Among 30 nodes that were 100 ms apart, at 15% loss and without repair, one missed the first wave of slot 7. Hostile leaders had every head send it later waves of their own slots.
With slot 8 hostile it had the block after about 810 ms. With 8 and 9 it was late, or never had it, on four random streams of four, and so it was with 6, 8 and 9.

Those three did not need the node to miss the first wave by chance, since they could flood it out ([bug 111](111-first-waves-flood-for-a-round-trip.md)).

## Cause

This is what is left of [bug 71](71-relays-filled-a-link.md). The leaders whose slots are current divide a recipient's budget equally, and a head cannot tell which is honest.
The honest leader still sends at the whole spare rate, and counts what the heads leave out as sent. So it reaches its limit for that member while the member lacks shreds.

## Fix

Open.

## What is left to try

*Small rounds* were built, and mend a part. Once all members have had their rounds, those that are up and short get 48 more shreds of each set, with pauses of 50 ms, until the waves end. Those go behind the leader's
other slots, and only if anyone has acknowledged anything. And no set gets a second full round before all have had their first: a trace showed 522 shreds sent of the first set and 218 of the last.

With three hostile neighbours and round trips of 20 ms, the node then had the block within 840 ms on six random streams, where it had never had it. They are not in the code yet, since `kestrel plan` must count them first.
Counting them only at best makes its two figures for withholding lie further apart than `against_sim` allows. A member that never acknowledges would draw about half as many later shreds again.

With round trips of 200 ms they are not enough. The later waves begin only 630 ms into the slot, and have 620 ms. A quarter of the budget for that long is less than the block, counting loss and repeated indices.
That would also need the last of the weights below, or rounds that begin sooner for a member that has acknowledged nothing.

## Tests

`hostile_budgets::the_later_waves_of_hostile_neighbours_leave_enough_for_those_of_an_honest_slot` is expected to fail.

## Cost

None.

## Failed tries

A slot counted as current only from its start to 850 ms after its end, so that fewer compete. The node that missed the first wave was still late on all four streams.

| with small rounds, or in their place | result |
| --- | --- |
| Full rounds until the waves end | The distant node was late on five streams of six. |
| Small rounds only for members that have acknowledged something | A lie then drew more than silence, against L3. |
| A slot counts once until 200 ms after its start, and 16 times from 550 ms until 850 ms after its end | All 64 runs were on time. But one hostile neighbour then starved a leader that began 400 ms late, which it could not before: to a head, that leader looks like a hostile one of the slot before. |
| The same, but 16 times from 650 ms for as long as the slot is current | No such harm was seen, but the distant node waited 950 to 1,000 ms in six runs of eight. It was not tried in large clusters. |

## Review

It was found by an independent review of the fixes of bugs 70 to 72, in virtual time.
