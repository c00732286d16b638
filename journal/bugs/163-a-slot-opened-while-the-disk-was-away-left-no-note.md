# 163. A slot that was opened while the data disk was away left no note

## How it showed

Something was mounted over the data disk for 1.5 s, and the client opened a slot meanwhile. The disk came back, and three more blocks were rooted. Once the node had forgotten the opening, by a restart, by
70 epochs or by 16,400 openings, it never reported one peer's proof of that slot. Found by an independent tester of the fixes of bugs 122 and 128, on real processes.

## Cause

Those fixes moved the duty of trying a note again from the protocol to the store. But a store whose folder is away refused every write at the door, so the note never reached its table.

## Fix

The store still reports the write as failed, but puts the note into its table in memory. Readers have it at once, and it is saved with the next note or root.

## Tests

`a_note_that_is_made_changed_or_taken_back_while_the_folder_is_away_is_saved_with_the_next_root`. The tester's three trials were run again, and passed.

## Cost

None. A restart that comes before the next note or root still loses the note, as it does one that a full disk has refused (bug 80).
Since [bug 194](194-a-failed-note-was-not-tried-again.md) it is also tried again every 2 s.

## Failed tries

None.

## Review

An independent tester reran the case on real processes at `dc5bd0c`, attacked the fix, and found no new fault in it.
