# 3102. A slightly longer route made messages crawl

**Found by** an independent test on real networks, at `c58a1831`.

**How it showed.** After a round trip of 80 ms had grown by 2.2 ms, 16 MB took 28 to 52 s, where a new connection needed 2. The same test saw one of eight downloaders get a tenth of another's share.

**Cause.** The controller's base delay only fell, so the growth passed for a queue. And windows were only multiplied, so their ratios never changed.

**Fix.** The base is measured afresh every 2 s and after a pause, and each connection adds a packet of its own to the queue. [The base of a route](../the-base-of-a-route.md) has the design and the figures. The script now takes 1.8 s.

**Tests.** `a_route_that_grows_a_little_during_a_transfer_costs_under_a_fifth`, `a_transfer_after_a_route_has_grown_starts_as_on_a_new_connection`, `senders_that_begin_one_after_the_other_share_a_path_evenly_and_leave_a_short_queue`,
and for the opposite fault `senders_whose_clocks_disagree_do_not_raise_the_queue_for_ever`. Its script is in `tests/bugs/scripts.txt`.

**Cost.** Behind an undeclared bottleneck, a lone transfer loses 6% at a round trip of 5 ms, and 1% at 50 ms. Messages stop yielding to a queue of others that stands for 1 to 3 s on end.
