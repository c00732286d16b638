# 3682. A stalling leader forgot its full uplink under a light load

**Found** by an independent test of the fix of 2501, which had brought it.

**Cause.** A grant that came while the node was held up ends once the same load is carried. That load was always what the node received, even if its way out had been full.

**Fix.** It is the load of the direction that was full.

**Tests.** `a_grant_for_a_full_way_out_stays_under_a_light_load_although_the_node_was_held_up`, and `cases/limits/3682_…`.
