# 128. A stop lost the notes of skipped slots

## How it showed

A node opened 301 slots that were skipped, told of a later root, and was stopped cleanly. It had 14 notes on disk, and after the restart did not report the first slot's equivocation. On a full disk one skipped slot was enough.
Found by an independent tester of the fixes of bugs 80, 86 and 107, on real processes.

## Cause

Notes were made only after the root was told. They waited in the protocol's memory, went to the store one at a time at two syncs each, and not at all during a disk fault.

## Fix

The protocol keeps no notes. It hands each to the store when the slot is opened, so the note is ahead of any later root in the one queue, which a stop drains.
The store writes it into [a table](../../docs/storage.md#the-index) whose room is set aside, and notes that follow each other share a sync. A rooted slot's cell is freed, and the others move to their buckets many at a time.
A note that fails is tried again before each root, and is no disk fault, so an unwritable `leaders` cannot make that come and go.

That also ends [bug 122](122-an-old-opening-left-no-note.md), and the case of [bug 80](80-the-leader-of-a-skipped-slot-is-unknown.md) in which nodes restart before the root. Bug 80 says when a note can still be lost.

## Tests

`a_node_that_stops_as_it_tells_of_a_root_has_noted_every_slot_before_that` and `a_note_that_cannot_be_written_is_no_disk_fault`, in `unproved_versions.rs`. The store has `notes.rs`,
and the script of its power cuts now has notes and checks them. The store's contract had a rule that a slot keeps every noted key. It now demands the latest note, and no other.

## Cost

If slots follow consensus, one more sync in every slot, on the thread that writes blocks. The call does not wait for it. A file of 256 KiB, and for ever 64 bytes for each skipped slot, in pages of 4 kB, in place of an empty file.
The empty files of an earlier folder are not read.

## Failed tries

At first a page of the table that a start could not read counted as free, and the next note overwrote it. The store's test of failed writes and reads in any order found that. Such a page is now left alone.

Two designs were weighed, and not built. Taking room from the reserve would let the notes of a long halt spend what it takes to free the disk. Failing a root whose notes cannot be written would halt a node for the sake of data that peers can mostly replace.
