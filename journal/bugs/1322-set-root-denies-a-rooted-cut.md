# 1322. `set-root` denies a rooted cut

**Seen** on real processes, by an independent test of the clients. A restarted node whose archive was down was given a cut with one tip to fetch, and an idle lane's archived tip. It rooted the cut and was ready. The command exited with 1 after 10 s, said that the cut was not rooted and the node not ready, and advised `--last`.

**Cause.** The command learns which tips are rooted already by opening their blocks, and takes any error for "not rooted". It then waits for an event that never comes.

**Fix.** The command reads the lanes' roots before it names the cut. A node takes a tip that its root has reached only if that tip is rooted. That costs one call of `GetStatus`, and saves a read for each lane.

**Test.** `just bugs -k 1322`, which fails without the fix.

**The script's own race.** It failed in about half of its runs on a loaded machine, on `cc66ecaa` too: see [the run of all scripts](../scripts-after-the-bookings.md#scripts-that-were-wrong).
