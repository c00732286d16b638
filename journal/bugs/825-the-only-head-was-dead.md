# The only head was dead

An independent test of the wire found this. Two of ten members had stake, and one was killed. Every block then needed repair.

**Cause.** All waves went through the dead member. The leader was the only partner left, and never pushed its own sets.

**Fix.** A leader with under two live peers with stake keeps its own sets for its wards, and pushes them once the first wave has had its time.

**Test.** `a_leader_serves_everyone_if_the_only_other_member_with_stake_is_dead`.

**Cost.** Such a block takes about 300 ms longer than with a live head, and every copy leaves on the leader's link.
