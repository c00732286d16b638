# 3700. After a failover, each look for a successor cut off the follower's calls and votes

**Found by** an independent test of the fixes of messages, at `e2cb1930`. The fix of 3264 had brought it.

**How it showed.** On a sound network, 7 of 97 questions failed and 61 of 1,000 votes were lost in 30 s.

**Cause.** A look asked for the validator, so the new host accepted it as one of the follower's two connections. Votes and calls already had one each, and the older was closed.

**Fix.** A look asks for the follower's own transport key. The upstream shows the key under which it runs, as for any key but its spare key, and never accepts the connection. That holds for spares of the last release too.

Skipping the look while a connection is open would leave the first call after an idle minute, which dials beside its look. Counting a connection only from its first stream would leave idle ones unbounded.

**Tests.** `looks_for_a_successor_cut_off_nothing_at_a_follower_that_calls_it_and_reads_votes`. Its script is in `tests/bugs/scripts.txt`.

**Cost.** A spare of the last release counts the looks as refused strangers after its takeover too, and not only before.
