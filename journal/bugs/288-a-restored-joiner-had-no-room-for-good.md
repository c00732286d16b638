# 288. A joiner that was restored from a live copy had no room for good

## How it showed

An independent tester of the operator's tools found it on real processes, at `591456a`. A joiner with an archive was copied while it filled in, the states before `blocks`, and was restored from that copy.
It never filled in again, although it was under its limit and its archive was up. It also caught up only at the overdue pace: 190 of 300 blocks in 40 s. No restart cured it (P50, P64).

## Cause

The copy had about 375 files from before its chain's start. They became leftovers once a block had moved. With 256 leftovers the disk counts as having no room until they have moved.
But these could move only after they had been filled in, which waited for room.

## Fix

Files before the chain's start do not count among those 256. Their bytes still count towards the limit.

## Tests

`the_files_that_a_live_backup_has_from_before_its_start_leave_room_to_fill_in` fails without the fix. It also shows that the files count again once they are on the chain.
The tester's trial was run again. Before, the start stood still. After, the node filled in to genesis in 7 s, and caught up 300 blocks in 1 s.

## Cost

Every measurement still looks at each such file. They stay until the node is told to fill in, and are fetched again then, as before.
In the trial they took most of the limit of 6 MB, and the blocks took up to 7.3 MB at the end of the fill, for some seconds. A plain fill reached 5.6 MB. That was not traced.

## Failed tries

None.

## Review

An independent tester attacked the fix on real processes at `1ef9e49`. All 5 restored joiners filled in. The short overshoot of the limit was seen again, and was not traced.
