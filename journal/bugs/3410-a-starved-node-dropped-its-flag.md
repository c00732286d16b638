# 3410. A starved node kept dropping its `overloaded` flag

**Found** by an independent test of the system's limits. With 1% of a core, a node fell 70 slots behind, and over half of its statuses denied the overload.

**Cause.** A run of overloaded periods ended after 0.9 s without one. A starved node ends a period only every 0.4 to 0.9 s, and hears nothing in some.

**Fix.** Only a period with a clear reading ends the run that soon. Silence ends it after a slot and 3 s.

**Test.** `a_starved_node_stays_overloaded_through_long_periods_in_which_it_hears_nothing`. In the script, 18 statuses of 18 had the flag.

**Cost.** If all traffic stops at once, the flag stays for 2.5 s longer.
