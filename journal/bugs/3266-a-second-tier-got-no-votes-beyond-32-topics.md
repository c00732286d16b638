# 3266. A second tier got no votes once its feeder read 32 topics

**Found by** an independent test of the clients and connectors, at `c58a1831`.

**How it showed.** The lower follower got 0 of 20 votes, and no error.

**Cause.** The 32 topics for followers were counted together with those of the node's own client.

**Fix.** Only feeds that no client reads count against them.

An upstream that has truly reached a limit stops the stream with code 3, and the readers below it get `RESOURCE_EXHAUSTED`. One of the last release gives no reason, and is asked again as before.
Votes that were dropped because the messenger's thread was behind now count in `missed` too.

**Tests.** `the_topics_of_a_followers_own_client_leave_some_for_its_followers`, `a_reader_whose_upstream_has_no_place_for_its_topic_gets_an_error` and `votes_that_find_the_messengers_thread_behind_are_counted_as_missed`. Its script is in `tests/bugs/scripts.txt`.

**Cost.** None.
