# Healthy nodes seemed starved

A review of the code found this. Lightly loaded nodes dropped sets as if they were short of processor time.

**Cause.** When a shred began to wait for its map, the timer for asking was due at a time long past.

**Fix.** That timer is due no earlier than the wait begins.

**Test.** `a_shred_that_waits_for_its_map_makes_no_timer_seem_overdue`.

**Cost.** None.
