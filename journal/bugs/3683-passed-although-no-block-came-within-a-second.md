# 3683. PASSED, although no block came within a second of its last byte

**Found** by an independent test of the new verdict.

**Cause.** Leaving and arriving each had a second of their own, so up to two passed.

**Fix.** A judged block also counts as slow to leave if it kept the promise, and yet most nodes lacked it a second after its last byte.

**Tests.** `a_run_with_a_block_that_left_within_a_second_too_late_to_arrive_within_it_fails`, and `cases/limits/3683_…`.

**Left.** A block that misses that second at under half of the nodes still passes. An unjudged block that the scenario allows may be late without limit.
