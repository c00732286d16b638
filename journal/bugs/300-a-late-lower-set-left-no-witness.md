# 300. A late lower set left no witness

## How it showed

The chain had halted in an open slot. A node got sets 0 and 2 to 8, then set 1 two seconds later, and was killed 3 s after that. It kept no witness of set 1, and a rival of two sets was never reported.
Found by an independent tester, on real processes at `cccee4d6`.

## Cause

An idle slot wrote its lower witnesses ([bug 187](187-versions-whose-witnesses-were-far-apart-never-met.md)) only along with a new highest set.

## Fix

It writes them without one too. Such a write counts among the slot's eight, so the most syncs and witnesses that a leader can cause are unchanged ([bug 258](258-lower-witnesses-took-many-syncs-and-the-last-inodes.md)). No format changes.

## Tests

In `unproved_versions.rs`, `a_lower_set_that_comes_after_a_pause_is_written_in_the_next` and `pauses_that_write_only_lower_sets_count_among_the_eight` fail without the fix.

On real processes, one run of each, of that case and of set 8 before all others. Before, only set 8 was kept, and no node had a proof. Now sets 1, 3, 7 and 8 are kept, and all three nodes had one within 1.3 s.

## Cost

A pause with a new lower witness alone takes a write, where it took none. So a slot can reach its ninth sooner, and a kill then forgets what came later ([bug 189](189-a-restart-forgot-an-unfinished-version.md)).
If a slow disk stores the lower sets only after the slot has fallen idle, one pause takes several of the eight.

## Failed tries

None was built. Not counting these writes would give a leader up to seven more for each slot.

## Review

An independent tester reran both cases on real processes at `1ef9e49`, and attacked the fix. It found nothing.
