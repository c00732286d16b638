# Bugs 775 and 710: a replay leaves out missing slots

**Found** on real processes by three independent tests (775), and by the explorer (710). If slots follow consensus, a resumed subscriber got no verdict and no error
for a slot beyond the latest 1,024 openings of 16 lanes (775), or for one that was opened behind its root over 2,048 events ago (710).

**Cause.** The replay took those slots from two bounded tables, and read what they had dropped as never opened.

**Fix.** The node keeps its verdicts by themselves, as runs of opened slots, with the root behind which each late one came. An engine that leaves no gaps needs next to no runs.
Beyond 131,072 runs or late verdicts, shared by up to 16 lanes, a replay that needs a dropped one fails with `OUT_OF_RANGE`.

Runs of all openings were not chosen: an engine with gaps between its heights would make one for each block, and reach the bound in minutes.

**Cost.** A few MB at the bound. A subscriber from slot 0 at such a node must read the early blocks with `GetBlocks`.

**Tests.** `a_replay_has_every_missing_slot_that_was_opened_however_long_ago`, `a_replay_has_a_missing_slot_that_was_opened_behind_the_subscribers_root`,
`a_replay_learns_that_it_needs_a_verdict_which_has_been_dropped`. The explorer no longer excuses 710.
