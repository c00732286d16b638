# 2024. A node's work grew with its live slots, and with lanes that have no leader

## How it showed

A block cost 1.8 ms in slots of 10 ms, against 1.1 in slots of 40. With 256 lanes, of which four had leaders, it cost 3.2.

## Cause

A leader compared each of its slots with all the others at every tick, and counted all its overdue bytes once for each slot at every new block.
Each round of repair made a map of every place of the last four seconds, in every lane, and walked that three times.

## Fix

The leader makes one pass. Repair starts above each lane's root, and leaves out the lanes that no epoch gives a leader. [The beat's page](../beat.md) says why that is not a queue of deadlines, and which scans are left.

## Tests

`repair_looks_at_no_lane_without_a_leader_and_at_nothing_below_a_root` counts the places that are looked at. The leader's part changes no behaviour, and has no test of its own.

Among four processes in slots of 10 ms, a block took 1.83 and 1.85 ms at `cc66ecaa`, and 1.12 and 1.23 afterwards, with other savings too. The case of 256 lanes was not timed again.
