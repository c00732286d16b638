# Bug 1526: a step of the clock leaves a `Publish` open

- **Found by** an independent test of the fixes of signing, from their author's lead.
- **Seen:** A leader's disk hung after it had sent a block, and its clock then stepped back by an hour. The call was still open after 30 s, and otherwise ends after 13 s.
- **Cause:** `Leader::follow_clock` discards the sent blocks that `drop_slots` returns, so they get no deadline.
- **Fix:** `drop_slots` itself gives notice of each sent block that it forgets, so no caller can lose one. `forget_before` had the same mistake.
- **Cost:** None.
- **Test:** `a_publisher_gets_an_end_although_the_clock_steps_back_while_the_disk_hangs`, which fails without the fix, and `just bugs -k 1526`.
