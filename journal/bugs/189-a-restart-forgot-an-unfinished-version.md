# 189. A restart forgot an unfinished version

## How it showed

Slots follow consensus. A leader streamed two sets and died, and the chain halted in its slot. Half a minute later its peers were stopped and started, one at a time. The leader then
published the slot again, and nobody had a proof. Found by an independent tester of the core, on real processes.

## Cause

An unfinished version's witnesses were written only when its slot left memory. A slot that consensus has not passed never does, and a stop wrote none.

## Fix

They are also written at the first sweep after the slot has had no useful shred for a second, and at a stop. The slot stays in memory.
What an idle slot writes are [lower witnesses](187-versions-whose-witnesses-were-far-apart-never-met.md), so a trickle cannot use up the spare pages, and nothing more is sent. On a full disk they wait in memory (bug 86).

## What is left

A node that is killed before that sweep, which is up to 1.5 s after the latest shred, forgets the sets that came since the slot was last idle. It matters only if no other node keeps them.
`an_unfinished_version_survives_a_crash_just_after_its_latest_shred` is expected to fail.

Some such time must remain, since a node can die between taking a shred and any write. Shrinking it to a sync would take a synced witness of every set of every honest block,
and a way to remove those again. That was not tried.

## Tests

In `unproved_versions.rs`: `a_version_that_stays_unfinished_in_a_live_slot_survives_a_crash` and `an_unfinished_version_survives_a_stop_at_any_moment`.
The node has `a_stop_leaves_a_witness_of_each_set_of_an_unfinished_block`.

## Cost

A block that stands unfinished for a second, or is on its way at a stop, leaves witnesses for ever even if it is then rooted: 4 kB for each set that had come, and a file.
So a leader that streams less than a set a second costs each node 3% more disk, which no limit counts and no archive takes, and two syncs for each set. A stop takes up to two more syncs for each unfinished slot.

## Failed tries

At first an idle slot's witnesses were shown in turn at once. That added packets to every run with much loss, and `it_finds_the_loss_that_is_too_much_for_a_first_wave_alone` then had five late blocks of eight
where it demands six. That test seems to have little margin. It was left as it is, and a block that may yet be completed is no longer shown.
