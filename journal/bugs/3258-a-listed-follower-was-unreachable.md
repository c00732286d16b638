# 3258. A follower could not be called once a coming epoch listed it elsewhere

**Found by** an independent test of the clients and connectors, at `c58a1831`.

**How it showed.** Each reply to a follower that was being fed failed after 10 s.

**Cause.** The listed address came first, even 11 hours before its epoch.

**Fix.** A neighbour's own address comes first, unless the running epoch lists it.

**Tests.** `a_follower_is_reached_where_it_is_while_a_coming_epoch_lists_it_elsewhere`. Its script is in `tests/bugs/scripts.txt`.

**Cost.** None.
