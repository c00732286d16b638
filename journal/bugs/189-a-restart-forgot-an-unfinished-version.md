# 189. A restart forgot an unfinished version

## How it showed

Slots follow consensus. A leader streamed two sets and died, and the chain halted in its slot. Half a minute later its peers were stopped and started, one at a time. The leader then
published the slot again, and nobody had a proof. Found by an independent tester of the core, on real processes.

## Cause

An unfinished version's witnesses were written only when its slot left memory. A slot that consensus has not passed never does, and a stop wrote none.

## Fix

They are also written at the first sweep after the slot has had no useful shred for a second, if it is open, and at most eight times. The slot stays in memory.
What an idle slot writes are *lower* witnesses, so a trickle cannot use up the spare pages, and nothing more is sent. On a full disk they wait in memory until there is room (bug 229).

## What is left

A node that is killed or stopped before that sweep, which is up to 1.5 s after the latest shred, forgets the sets that came since the slot was last idle. It matters only if no other node keeps them.
`an_unfinished_version_survives_a_crash_just_after_its_latest_shred` is expected to fail. A slot that is not open, or has stalled eight times, is written only when it leaves memory (bugs 226 and 227).

Some such time must remain, since a node can die between taking a shred and any write. Shrinking it to a sync would take a synced witness of every set of every honest block,
and a way to remove those again. That was not tried.

## Tests

In `unproved_versions.rs`: `a_version_that_stays_unfinished_in_a_live_slot_survives_a_crash`.

## Cost

A block that stands unfinished for a second leaves a witness. At first they stayed even if it was then rooted, which was [bug 226](226-lower-witnesses-filled-the-disk-for-ever.md).
A leader that streams less than a set a second costs each node up to sixteen syncs for a slot.

## Failed tries

A stop wrote the witnesses too. That was undone ([bug 230](230-a-stop-waited-for-a-hung-disk.md)).

At first an idle slot's witnesses were shown in turn at once. That added packets to every run with much loss, and `it_finds_the_loss_that_is_too_much_for_a_first_wave_alone` then had five late blocks of eight
where it demands six. That test seems to have little margin. It was left as it is, and a block that may yet be completed is no longer shown.

## Review

An independent review noted that a ninth pause, a slot that is not opened, and the fix of bug 230 have no tests of their own. Another tester had found bugs 226 to 230 in the first form of this fix.
