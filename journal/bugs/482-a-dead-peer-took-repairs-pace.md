# A dead peer takes repair's pace (open)

A sweep of the test of bug 481 found this, on `NET_SEED=31`. On links of 8 Mbit/s, a request to a dead peer and its retry take 1.2 s of the pace.

**Cause.** The pace is charged for the answer that never comes, and then for both copies of the retry.

**Tried.** A first request that brought nothing paid for one copy of its retry. On three seeds, asking for four sets then took 2.26, 1.84 and 2.66 s, against 2.25, 2.25 and 2.67.
That is too little for one more rule. Even with no lost request it takes 1.4 to 2.3 s where 1.2 would do, so other requests are repeated too. Trace those first.

**Test.** `a_request_that_nobody_answers_does_not_hold_up_repair_on_a_slow_link`, which is marked.
