# Bug 1526: a step of the clock leaves a `Publish` open (open)

- **Found by** an independent test of the fixes of signing, from their author's lead.
- **Seen:** A leader's disk hung after it had sent a block, and its clock then stepped back by an hour. The call was still open after 30 s, and otherwise ends after 13 s.
- **Cause:** `Leader::follow_clock` discards the sent blocks that `drop_slots` returns, so they get no deadline.
- **Fix:** None yet.
- **Test:** `just bugs -k 1526` is expected to fail.
