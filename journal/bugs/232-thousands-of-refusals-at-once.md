# 232. Thousands of refusals at once did not all reach a subscriber

**Seen** by an independent tester of the fix of bug 216, on real processes. Of 16,000 roots that were taken back at once, a subscriber that resumed when it was cut off got 6,898 refusals, and no error.
It outlasted bug 216, as part of which it was listed: the script below got 7,997 of 60,000.

**Cause.** A subscriber may be 4,096 events behind, and a replay had only the refusals among the latest 2,048 events. Any 2,048 other events also pushed out a single refusal.

**Fix.** Each lane remembers its refusals, each with the root that followed it. A replay first gives all those after the subscriber's root.
Beyond 131,072, which lanes share down to 8,192 each, a new refusal drops the oldest that a root has followed. A replay that needs one of those fails with `OUT_OF_RANGE`.
Refusing a few hundred at a time was not built, since it would not help a subscriber that is away.

**Tests.** `tests/bugs/clients/taken_back_roots_go_untold.py` failed before. `a_replay_has_every_refusal_since_the_subscribers_root_or_learns_that_it_has_not` checks the bound.

**Cost.** 56 bytes for each refusal, [without a bound while the root stands still](1470-waiting-roots-have-no-bound.md), and 40 in each replay that needs it.
A subscriber that cannot name a later root gets them all again whenever it resumes. A restart forgets the refusals, as it does the requests.
