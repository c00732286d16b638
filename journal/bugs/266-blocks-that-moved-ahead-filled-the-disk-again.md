# 266. Blocks that had moved ahead filled the disk again

It was at first fixed only in part. It broke P73, and followed from the fix of [bug 242](242-a-disk-filled-while-the-index-was-rebuilt.md).

## How it showed

An independent tester found it on real processes. A node had 340 blocks of 100 kB and a limit of 3 MB. Its `chain` was zeroed, and one early block was lacking while its peer
was down. About 300 blocks moved ahead. Then the peer returned, and the chain grew by 2.3 blocks a second. Nothing was lost, and the node recovered by itself.

| one run each | before | after |
| --- | --- | --- |
| A. A restart; S3 at 100 ms, a disk of 8 MB | full, and the root 77 blocks behind | 1.15 times the limit, never behind |
| A. A restart with the archive down for 12 s | full until the archive is back | never full; only new blocks add to it |
| B. No restart; S3 at 100 ms | 3.58 times the limit and rising | 1.11 times |
| B. No restart; S3 at 200 ms | 3.58 times and rising | 2.36 times and rising (1.11 if none has moved ahead) |

## Cause

- A. A restart forgets which blocks have moved ahead. The scrub reported each as damaged, and peers sent them whatever the room.
- B. When their turn came, the archiver verified them four at a time, and removed no file meanwhile.

## Fix

- A. Once any block has moved, a block whose file only the scrub has missed waits for room. A report by the index, the archiver or a read still overrides that.
- B. If the eight oldest blocks have no file, a step verifies up to 16 of them. If that succeeds and room is short, four later blocks move ahead, by the usual steps.

## Tests

- A: `after_a_restart_the_blocks_that_the_scrub_finds_without_a_file_wait_for_room`
- B: `files_go_while_the_blocks_that_moved_ahead_are_verified_again_and_that_comes_to_an_end`

Both fail without the fix. `a_block_that_the_index_needs_does_not_wait_for_room_although_the_scrub_finds_it_too` guards what must not change.

## What is left

Each has a test that is expected to fail.

- A step that also verifies takes about twice as many calls in a row, and frees no more. So a slow archive falls behind sooner, as in the table's last row. The last seven blocks
  are verified with no move at all. `room_is_freed_at_the_usual_pace_while_the_blocks_that_moved_ahead_are_verified_again`
- After a restart, a search of a damaged index has blocks that moved ahead fetched whatever the limit. It cannot tell them from one that is lacking.
  `after_a_restart_a_search_of_a_damaged_index_fetches_no_block_that_has_moved_ahead`

## Cost

- A block that is really lacking, and that nothing has asked for, is not fetched while the node is at its limit. That lasts as long as an outage of the archive.
- More recent blocks move ahead, also after the record was lost. Each is downloaded once more.
- The scrub passes over every missing file between the first and the last block that this process has moved ahead. Such a loss is found by a read, or when its turn comes.
- No format changes.

## Failed tries

None was built. Moving four blocks ahead for every four that are verified was rejected: each must be verified again, so on a fast chain they would never become fewer.

## Review

An independent tester reran the case on real processes at `0a78825`, checked the changed tests, attacked the fix, and found bug 275.

## Outcome

Obsolete since [the archive takes whole segments](../archive-of-segments.md), and no block moves ahead. Both marked tests were removed in `94145361`, so neither shows a fix.
