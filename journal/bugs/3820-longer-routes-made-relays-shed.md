# 3820 and 3822. Routes that grew in two steps were taken for queues

**Fixed,** before any release had it. Found by an independent test of the changes for speed, on real processes.

**How it showed.** When all routes grew in two steps, healthy relays dropped what they owed, and blocks took over a second (3820). When one node's did, its blocks were late for as long as the run lasted (3822).

**Cause.** Two rises made a delay a lag for as long as it stayed over the flow's floor, which takes up to 20 s. A node whose witnesses had not answered in 150 ms stood out, though a far round trip is longer.
It compared its present lag with answers from before theirs had grown. And it added its lag to round trips that already showed it, so pushes waited.

**Fix.** A lag ends 2 s after the delay has stopped moving. Without an answer a node stands out only if its delay goes on growing. Answers are compared with its delay when it asked.
It tells no lag that most witnesses share.

**Tests.** `no_node_stops_relaying_or_loses_its_duty_while_all_lag_alike` failed before. `no_node_stops_relaying_because_all_routes_have_grown_in_two_steps` and two tests in `link/src/lag/tests.rs` were written with the fix. Both scripts pass, in one run each.

**Cost.** None was seen among uneven machines. A node whose own routes alone grow in two steps still sheds for up to 2 s, and is pushed later meanwhile. It has no duty for 5 s more.

**Taken out.** Adding to a round trip only what it does not yet show failed `leaders_of_an_overloaded_network_are_told_a_rate_that_it_does_carry`. That test is close to its bar by chance:
on six seeds of a like run the nodes completed 448 to 512 blocks with the lag, and 455 to 523 without.
