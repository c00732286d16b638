# Bug 1205: a copy that had the old port signed

- **Found by** an independent test of the fix of bug 1101.
- **Seen:** After an epoch had moved a validator, a copy started on the first port, opened slot 0, caught up, and signed beside it.
- **Cause:** That fix excused a process that had once had the port of a running epoch. If slots follow consensus, any old epoch can seem to be running.
- **Fix:** The exception is gone.
- **Test:** `just bugs -k 1205`, seen to fail without the fix.
- **Cost:** Two validators of one machine that exchange their ports sign nothing for about 5 s.
