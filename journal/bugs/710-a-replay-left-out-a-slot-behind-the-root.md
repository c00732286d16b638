# Bug 710: a replay left out a missing slot that was opened behind the root

**Found** by the explorer. It has the cause, the fix and the cost of [775](775-a-replay-leaves-out-missing-slots.md).

**Test.** `a_replay_has_a_missing_slot_that_was_opened_behind_the_subscribers_root`
