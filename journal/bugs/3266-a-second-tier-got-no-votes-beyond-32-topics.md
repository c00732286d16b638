# 3266. A second tier got no votes once its feeder read 32 topics

**Found by** an independent test of the clients and connectors, at `c58a1831`.

**How it showed.** The lower follower got 0 of 20 votes, and no error.

**Cause.** The 32 topics for followers were counted together with those of the node's own client.

**Fix.** Only feeds that no client reads count against them.

A reader whose upstream has truly reached a limit still waits without an error.

**Tests.** `the_topics_of_a_followers_own_client_leave_some_for_its_followers`. Its script is in `tests/bugs/scripts.txt`.

**Cost.** None.
