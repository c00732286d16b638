# 3052. A stressed leader gave up its zones

**Fixed among over 64 members.** Found in the runs of 2,000 validators on 499 machines ([full-size.md](../full-size.md)). A quarter of the blocks went out in one zone at 1 MB, and all at 2 MB. Other runs had up to 63 zones for five sites.

**Causes.**

1. Zones were given up if the leader's own datagrams had lately queued, or if the block exceeded its own grant. Neither says anything of the members' links, and the leader's own link carries the same with or without zones.
2. Members that started together flooded the 32 landmarks, and took the queues for distances. Later, a position forgot its least round trip after 30 s, which a busy machine outlasts.

**Fix.** Only the links of most members decide (`Links::have_room_for_zones`). Landmarks are probed at a pace that falls with the number of members, and a position keeps its least round trips for 150 to 300 s.

**Tests,** in `broadcast/tests/broadcast/many_members.rs`. Each failed without the fix.

- `a_leader_whose_own_link_queues_keeps_its_zones`
- `members_that_start_together_do_not_flood_the_landmarks`
- `members_whose_machines_are_busy_for_over_a_minute_stay_in_their_cities_zones`

**Measured.** Among 200 simulated nodes on uneven machines, at 650 kB, 39% of the blocks had one zone, and now 5%. Among 2,000 the maps had 62 or 63 zones, and now 4 to 11. [slow-leaders.md](../slow-leaders.md) has the rest.

**Cost.** A node whose paths have really become longer keeps its old position for up to five minutes. A new process among 2,000 takes 2 s to measure every landmark once.

**Left.** Up to 64 members keep the old rule, since a leader's flows there are a fair sample of all. The safe gear still has one zone, and an overload of the whole cluster still brings it on.
With 500 real validators that happened at 6 MB, and not at 4.
