# 189. A restart forgot an unfinished version

## How it showed

Slots follow consensus. A leader streamed two sets and died, and the chain halted in its slot. Half a minute later its peers were stopped and started, one at a time. The leader then
published the slot again, and nobody had a proof. Found by an independent tester of the core, on real processes.

## Cause

An unfinished version's witnesses were written only when its slot left memory. A slot that consensus has not passed never does, and a stop wrote none.

## Fix

They are also written at the first sweep after the slot has had no useful shred for a second, if it is open, and at most eight times. The slot stays in memory.
What an idle slot writes are *lower* witnesses, so a trickle cannot use up the spare pages, and nothing more is sent. On a full disk they wait in memory until there is room (bug 229).

A slot that is not open does the same after ten idle seconds, if it is still live. Any other has been given up by then, and has left its witness that way.

A clean stop writes the witness of each unfinished version's highest set, also after a ninth pause and in a slot that is not open, and then its lower ones (bug 187). They are written after all others, in a thread of its own,
and the stop waits a second for them at most ([bug 230](230-a-stop-waited-for-a-hung-disk.md)). The highest go to the file `witnesses`, so a full disk takes them in the spare pages.

## What is left

Each case matters only if no other node keeps the sets, and each has a test that is expected to fail. A stop forgets what a kill does if its disk fails, or takes over a second.

**A kill before the sweep**, which is up to 1.5 s after the latest shred, forgets the sets that came since the slot was last idle. Some such time must remain, since a node can die between taking a shred and any write.
Shrinking it to a sync would take a synced witness of every set of every honest block, where E1 promises at most eight such writes for a slot. That was not tried.
The test is `an_unfinished_version_survives_a_crash_just_after_its_latest_shred`.

**A kill after a ninth pause.** A node cannot know which pause is the last, and a rival may differ in the latest set alone. So it would have to write at every pause, and the leader chooses how many there are, up to one for each set.
No rule keeps the promised eight writes and mends this, and any other limit is beaten by one more pause. The test is `the_sets_before_a_ninth_pause_survive_a_crash`.

**A kill within 10.5 s in a slot that is not open.** With gaps in the numbering, a listed leader has up to sixteen such slots after each one that is opened. A shorter wait lets it buy a file and its syncs with one shred in each, while the chain moves.
The test is `a_version_of_a_slot_that_is_not_open_survives_a_crash_after_two_idle_seconds`.

**The slot's leader is not known yet**, since leaders are not listed and the slot is not open. Its shreds wait unchecked, and neither a pause nor a stop saves them. Any member could sign them, for any slot and with any key,
and the threat model promises witnesses only of slots that the signer led. The test is `a_version_whose_leader_is_not_known_yet_survives_a_stop`.

## Tests

In `unproved_versions.rs`: `a_version_that_stays_unfinished_in_a_live_slot_survives_a_crash`, `the_sets_before_an_eighth_pause_survive_a_crash`, `an_unfinished_version_survives_a_stop_just_after_its_latest_shred`
and `a_ninth_pause_and_a_slot_that_is_not_open_survive_a_stop`. In the node: `a_stop_leaves_a_witness_of_an_unfinished_version_whether_or_not_its_slot_is_open`.
`a_stop_leaves_a_witness_of_each_set_of_an_unfinished_block` is still expected to fail: most lower sets have no witness, which is bug 187.
On real processes, a node got SIGTERM half a second after two sets. It had no proof of a second version before the write at a stop, and has one now. The stop took 0.02 s.

For a slot that is not open, `an_idle_version_of_a_slot_that_is_not_open_survives_a_crash` was expected to fail, and is otherwise unchanged. `slots_that_a_moving_chain_skips_leave_no_witness_by_falling_idle` guards the bound.
In `a_ninth_pause_and_a_slot_that_is_not_open_survive_a_stop`, the stop after 32 s now has nothing left to write of that slot, and the test no longer demands that it has.
`a_version_of_a_slot_that_is_not_open_survives_a_stop_just_after_its_latest_shred` demands it in its place. On real processes, a node was killed 14 s after two sets of such a slot. It had no proof before, and has one now.

## Cost

A block that stands unfinished for a second leaves a witness. At first they stayed even if it was then rooted, which was [bug 226](226-lower-witnesses-filled-the-disk-for-ever.md).
A leader that streams less than a set a second costs each node up to sixteen syncs for a slot.
A listed leader can now do the same in its slots among the sixteen after the latest opening, but only in those that consensus has not passed 6 s after the shred, and with one write in 10 s for each.

A stop in the middle of a block takes a sync more, and up to a second more on a hung disk. `Node::shutdown` then returns while the folder is still locked, and a start in the same process waits for it.

## Failed tries

Without the limit of eight, the test of a ninth pause passed. But 22 pauses in 270 kB of sets then left 22 witnesses, or 88 kB for ever, which is bug 226 again.
Letting each later witness replace the one before was weighed, and not built. It would bound the pages but not the syncs (bug 258), and a hostile leader need not pause at all: one useful shred a second keeps a slot from falling idle.

With a wait of one second in a slot that is not open, a slot that a moving chain skipped had its file 2 s after a single shred. That makes bug 258 cheaper to cause, so the wait is ten.

At first a stop waited for its witnesses without a limit. That was undone ([bug 230](230-a-stop-waited-for-a-hung-disk.md)).

At first an idle slot's witnesses were shown in turn at once. That added packets to every run with much loss, and `it_finds_the_loss_that_is_too_much_for_a_first_wave_alone` then had five late blocks of eight
where it demands six. That test seems to have little margin. It was left as it is, and a block that may yet be completed is no longer shown.

## Review

An independent review noted that a ninth pause, a slot that is not opened, and the fix of bug 230 had no tests of their own. They have now. Another tester had found bugs 226 to 230 in the first form of this fix.

Later an independent tester reran the case on real processes at `80af9fd9`, and attacked the fix. By reading, the tester found the changed tests as strict as before.
That review of the fixes of bugs 187, 189, 212, 229, 240 and 243 found bugs [258](258-lower-witnesses-took-many-syncs-and-the-last-inodes.md) and [259](259-a-stop-on-a-full-disk-lost-an-idle-version.md).

## The last case: a leader that is not known yet

An independent test showed it again on real processes, with a clean stop. Such a shred is now checked and kept at once if its signer has stake in the slot's epoch, within [a ration for each signer](../evidence-by-signer.md).
So a member can have 360 kB kept, and 200 kB more a day, and cannot spend another's ration. `a_version_whose_leader_is_not_known_yet_survives_a_stop` has lost its mark, and is otherwise unchanged.
The case passes on real processes. It costs a second signature check, and a few reads of headers, for each set that outruns its opening. What a crash loses is bug 709.
