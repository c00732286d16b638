# 195. A page that could be read again brought back an old note of a leader

## How it showed

A start could not read a page of `latest-leaders`. The node then noted another leader for a slot in that page, as after a late epoch. The next start could read the page, took the old note, and erased the new one.
Found by a developer who followed up a review's remark that such a page is never written again, and shown by a test of the store.

## Cause

Of two cells of one slot the first in the file counted, and any cell counted before the slot's bucket.

## Fix

Each cell that is written while a page cannot be read names that page. A start that can read it again lets its notes give way to those of other pages. If the slot's bucket has another note, either may be the later, so both are taken back.

The page is still never written while it cannot be read. It may be sound, and a read that fails must delete nothing. That costs 64 of the table's 65,536 places. A second such page stops the start, as for `dropped`, and
[the storage guide](../../docs/storage.md#the-folder) now says how to replace the file and keep its other notes.

## Tests

`a_page_that_can_be_read_again_has_kept_its_notes_and_brings_back_none_that_was_replaced` fails without the fix.

## Cost

Two bytes of a cell that were zeros, and up to 64 reads of buckets at the start that can read the page again. A note that was replaced and has moved meanwhile is lost, like a damaged one.
The page and the cells that name it are written again in one sync, so a power cut within that sync can still bring the old note back.

## Failed tries

None was built. Writing over the page would mend a bad sector too, but would lose up to 64 sound notes to a fault that passes.

## Review

An independent tester reran the original case on real processes. It failed before the fix, and held at `7360ec3`. Folders of `cfd07c8` and `d1fd3b9` opened. The changed tests are as strict as before.
