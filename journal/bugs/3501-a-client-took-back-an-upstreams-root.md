# 3501. A client took back a trusted upstream's root, for good

**Found** by an independent test of the core. A follower was ready and current with a quiet lane at slot 1 of 58.

**Cause.** After a restart the follower's client named its last known cut with `last`, which took back the upstream's later cut. Each tip is given to the ledger once, so the upstream's repeats did nothing. The status took the refusal for a fork, and kept only one for all lanes.

**Fix.** A root that a trusted upstream has told is on that upstream's disk, so `last` leaves it. When a trusted upstream is removed, its roots can be taken back again, and the others' tips are taken anew. They are also taken anew after `StartFrom`, since the start that it replaces may have been such a tip. Each lane has its own refusal.

**Not chosen.** Letting `last` take the root back, and telling it again, would leave the node falsely ready for 100 ms, and begin the fetch anew at each call.

**Tests,** in `trusted_upstreams`: `a_client_that_knows_less_than_the_upstream_does_not_take_back_the_upstreams_root`, `an_upstreams_root_is_taken_again_after_it_has_been_replaced_as_a_start` and `a_client_can_take_back_the_root_of_an_upstream_that_has_been_removed`. The refusals of several lanes have no test of their own.
