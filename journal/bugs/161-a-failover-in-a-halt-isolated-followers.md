# 161. In a halt, a follower said `Isolated` when its upstream moved to a deeper feeder

## How it showed

Found by an independent tester of the fix of [bug 147](147-followers-flapped-in-a-halt.md), on real processes, at `7c28a44`. No block had come for 9 s. A follower's feeder was killed, and it moved to another follower,
so that its depth went from 1 to 2. A second later the follower below it was `Isolated` for 0.6 s, with a live feed. That happened in 6 of 6 kills, and in 0 of 3 at `cfd07c8`.

## Cause

A depth that has grown is unsettled for 1.5 s. Since the fixes of bugs 32 and 147, a follower in a halt is `Isolated` after 1 s without a settled depth. So every growth did it.

## Fix

That 1 s does not apply while an upstream offers a depth that has grown just once, within 1 s of a settled one. Followers that are cut off together count on, and the second step ends the exception.
The rule of 3 s without a settled depth is unchanged.

## Tests

`followers_stay_ready_during_a_halt_while_one_above_them_moves_to_a_deeper_feeder` fails without the fix. The tests of bugs 32 and 147 are unchanged.
The case was rerun on real processes: no follower stopped being ready in 3 kills.

## Cost

None was measured. In virtual time, 15 rings and meshes of 2 to 10 followers were cut off with their validator. The last follower was ready for 4.40 to 4.45 s, with the fix and without.

A second fault within the 1.5 s, such as a second failover to a deeper feeder, can still make a follower in a halt `Isolated` until the depth has settled. It looks the same as a ring that counts.

## Failed tries

None was built. A wait long enough for a failover and the 1.5 s would have come out of bug 32's 5 s, of which about 0.5 s are spare.

## Review

An independent tester reran the case on real processes at `dc5bd0c`, attacked the fix, and found no new fault in it.
