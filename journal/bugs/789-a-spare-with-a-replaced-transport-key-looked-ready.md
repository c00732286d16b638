# Bug 789: a spare with a replaced transport key looked ready

- **Found by** an independent test of keys and spares.
- **Seen:** It was ready and current, and `take-over` was refused.
- **Cause:** Readiness checked only a member's key.
- **Fix:** A spare checks its validator's entry, and says `WrongTransportKey`.
- **Test:** `a_takeover_that_could_not_work_is_refused_before_the_validator_is_disturbed`
