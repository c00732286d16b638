# A damaged index held up every read

## How it showed

With a damaged page of `chain` and a hanging archive, one request for an old block stopped all reads, and SIGTERM did not end the node. With the archive down,
a local block of a sound page gave `UNAVAILABLE`. With the file lost, naming one recent block took 937 requests to the archive.

## Cause

The binary search rebuilt every damaged page that it passed, on whichever thread made it.

## Fix

- The search steps round damaged pages, and rebuilds only back to its slot. Part of a page will do, so a local block never needs the archive.
- The threads that others depend on use a *prompt* reader. It fails rather than call the archive, and after every four pages that it has mended.
  A client's read then goes to the archive's threads, or to the end of the queue.
- The writer never calls the archive. It leaves the slot to the archiver, and its write is tried again.

## Tests

- `one_damaged_page_of_the_chain_hides_no_local_block_of_another_page_while_the_archive_is_down` and
  `after_the_chain_file_is_lost_naming_a_recent_block_does_not_read_half_of_the_archive`.
- `a_read_that_needs_a_lost_index_and_a_hung_archive_holds_up_neither_other_reads_nor_a_stop`, with a real node.
- `with_the_chain_file_lost_only_the_archiver_and_a_reader_that_may_wait_call_the_archive`, `a_prompt_reader_mends_a_long_local_index_a_few_pages_at_a_time` and
  `every_range_of_the_chain_is_found_whichever_pages_are_damaged`.

## Cost

A write that needs an archived part of a damaged index shows as a disk fault until the archiver has rebuilt it. On a disk that takes no writes, a long rebuilding from local blocks does not give way.

## Failed tries

None.

## Review

An independent review read the search and its callers for loops without progress, and for calls to the archive on the writer's thread, and found none. The two older tests only lost their marks.
