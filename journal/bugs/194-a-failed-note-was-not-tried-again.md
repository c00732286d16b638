# 194. A note of a leader that had failed was not tried again while nothing was opened or rooted

## How it showed

The fix of bug 128 had made every note succeed in `ModelStore`, the store of the protocol's tests. An independent review called that weaker than before, since the real store fails a note if its folder is away, or if its disk
has been full since before the first note. With that fault back, `a_slot_that_was_opened_after_the_root_had_passed_it_or_on_a_full_disk_is_noted_too` failed: a restart 5 s after the disk had room again lost the note, and the slot's proof went unreported.

## Cause

The store tried a failed note again only with the next note or root. In a halt neither comes.

## Fix

The protocol writes the latest note again 2 s after it has failed, and the store saves the earlier ones with it. Only the latest is repeated, so no older note can replace a newer one.

`ModelStore` now fails every note while it is full, which is harsher than the real store. Like that, it lets such a note be read, saves it with the next note or root, and loses it in a restart.

## Tests

The test above, which is unchanged, and `notes_that_have_failed_are_saved_once_the_disk_has_room_although_nothing_else_is_written`. Both fail without the fix.

## Cost

One write every 2 s while notes fail, and a line in the log unless there is a disk fault. A restart within those 2 s still loses the notes that wait (bug 80).

## Failed tries

None.

## Review

An independent tester reran the original case on real processes. It failed before the fix, and held at `7360ec3`. `ModelStore` is stricter than it was, and the other changed tests are as strict.
